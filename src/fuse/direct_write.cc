#include "fuse/direct_write.h"

#include "base/counter.h"
#include "fuse/system_call.h"
#include "fuse/vectored_write.h"

namespace tandemfs {
namespace {

Counter ambiguous_write_count("fuse.ambiguous_writes");

// Requires that write.offset is not the end of the file.
Task<Result<bool>> is_append(KernelSize& kernel_size, const DirectWrite& write) {
  const SystemCall call = co_await inspect_system_call(write.thread_id);
  if (call.kind == SystemCall::Kind::kWrite) {
    co_return write.has_append_flag ? call.flags != kWriteFlagNoAppend
                                    : call.flags == kWriteFlagAppend;
  }
  const bool may_be_append = co_await kernel_size.confirm_append_offset(write.offset);
  if (may_be_append && !write.has_append_flag) {
    ambiguous_write_count.add();
    co_return make_error(kernel_size.can_update() ? EINTR : EIO);
  }
  co_return may_be_append;
}

// Writes what follows the first `written_count` bytes, which are at write.offset.
Task<Result<WriteResult>> write_remainder(FileSystem& file_system, KernelSize& kernel_size,
                                          const DirectWrite& write, uint64_t written_count) {
  const bool appends = CO_TRY(co_await is_append(kernel_size, write));
  const WriteResult result = CO_TRY(co_await file_system.write(
      write.caller, write.inode,
      appends ? std::nullopt : std::optional(write.offset + written_count),
      write.data.subspan(written_count), write.file));
  if (appends) {
    co_await kernel_size.raise_size(result.end_offset);
  }
  co_return WriteResult{written_count + result.byte_count, result.end_offset};
}

// Returns the data from write.offset on that is in the file because the call has been written
// whole. That is empty unless `write` is part of a split call.
Task<Result<Bytes>> write_split_call(FileSystem& file_system, KernelSize& kernel_size,
                                     const DirectWrite& write) {
  WrittenSuffix suffix = std::exchange(kernel_size.written_suffix, {});
  if (write.has_append_flag) {
    co_return Bytes();
  }
  if (suffix.thread_id == write.thread_id && suffix.offset == write.offset &&
      as_string_view(suffix.data).starts_with(as_string_view(write.data))) {
    co_return std::move(suffix.data);
  }
  Bytes data = co_await read_split_write(write.thread_id, write.offset, write.data);
  if (!data.empty()) {
    const WriteResult result = CO_TRY(
        co_await file_system.write(write.caller, write.inode, write.offset, data, write.file));
    data.resize(result.byte_count);
    // The caller may be killed before its next request.
    co_await kernel_size.raise_size(result.end_offset);
  }
  co_return data;
}

}  // namespace

Task<Result<WriteResult>> run_direct_write(FileSystem& file_system, KernelSize& kernel_size,
                                           const DirectWrite& write) {
  if (Bytes data = CO_TRY(co_await write_split_call(file_system, kernel_size, write));
      !data.empty()) {
    const size_t byte_count = std::min(data.size(), write.data.size());
    data.erase(data.begin(), data.begin() + static_cast<ptrdiff_t>(byte_count));
    kernel_size.written_suffix = {write.thread_id, write.offset + byte_count, data};
    co_return WriteResult{byte_count, write.offset + byte_count};
  }
  // At the end of the file, an append and a write at an offset are the same.
  OpenFile file = write.file;
  file.requires_end_of_file =
      write.has_append_flag || kernel_size.may_be_append_offset(write.offset);
  const Result<WriteResult> result =
      co_await file_system.write(write.caller, write.inode, write.offset, write.data, file);
  if (!file.requires_end_of_file ||
      (result ? result->byte_count == write.data.size() : result.error().code != kNotAtEndOfFile)) {
    co_return result;
  }
  const Result<WriteResult> total =
      co_await write_remainder(file_system, kernel_size, write, result ? result->byte_count : 0);
  co_return total || !result ? total : result;
}

}  // namespace tandemfs
