#include "fuse/coherence/direct_write.h"

#include "base/counter.h"
#include "fuse/process/system_call.h"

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
  if (appends && write.inherited_byte_count != 0) {
    co_return make_error(EINTR);
  }
  const WriteResult result = CO_TRY(co_await file_system.write(
      write.caller, write.inode,
      appends ? std::nullopt : std::optional(write.offset + written_count),
      write.data.subspan(written_count), write.file));
  if (appends) {
    co_await kernel_size.raise_size(result.end_offset);
  }
  co_return WriteResult{written_count + result.byte_count, result.end_offset};
}

}  // namespace

Task<Result<WriteResult>> run_direct_write(FileSystem& file_system, KernelSize& kernel_size,
                                           const DirectWrite& write) {
  // At the end of the file, an append and a write at an offset are the same.
  OpenFile file = write.file;
  file.requires_end_of_file =
      write.has_append_flag || kernel_size.may_be_append_offset(write.offset);
  const uint64_t inherited_count = write.inherited_byte_count;
  Result<WriteResult> result =
      co_await file_system.write(write.caller, write.inode, write.offset + inherited_count,
                                 write.data.subspan(inherited_count), file);
  if (result) {
    result->byte_count += inherited_count;
  }
  if (!file.requires_end_of_file ||
      (result ? result->byte_count == write.data.size() : result.error().code != kNotAtEndOfFile)) {
    co_return result;
  }
  const Result<WriteResult> total = co_await write_remainder(
      file_system, kernel_size, write, result ? result->byte_count : inherited_count);
  co_return total || !result ? total : result;
}

}  // namespace tandemfs
