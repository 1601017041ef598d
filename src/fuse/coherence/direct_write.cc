#include "fuse/coherence/direct_write.h"

#include "base/counter.h"
#include "fs/reservation/slot_allocator.h"
#include "fuse/process/system_call.h"

namespace tandemfs {
namespace {

Counter ambiguous_write_count("fuse.ambiguous_writes");
Counter shortened_append_count("fuse.shortened_appends");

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

// Appends the rest of write.data directly after `progress`. The append lock keeps other appends
// from coming in between, unless a fence or a restart has ended it.
Task<Result<WriteResult>> continue_append(FileSystem& file_system, KernelSize& kernel_size,
                                          const DirectWrite& write, WriteResult progress) {
  OpenFile file = write.file;
  file.requires_end_of_file = true;
  while (progress.byte_count < write.data.size()) {
    Result<WriteResult> part =
        co_await file_system.write(write.caller, write.inode, progress.end_offset,
                                   write.data.subspan(progress.byte_count), file);
    if (!part && part.error().code == kNotAtEndOfFile) {
      const Result<Attributes> attributes = co_await file_system.get_attributes(write.inode);
      if (attributes && attributes->size <= progress.end_offset) {
        part = WriteResult{0, attributes->size};  // The file has been truncated.
      } else {
        shortened_append_count.add();
        part = make_error(EINTR);
      }
    }
    if (!part && progress.byte_count == 0) {
      co_return part;
    }
    if (!part) {
      break;
    }
    progress = {progress.byte_count + part->byte_count, part->end_offset};
  }
  if (progress.end_offset != write.offset + progress.byte_count) {
    co_await kernel_size.raise_size(progress.end_offset);
  }
  co_return progress;
}

// Writes what follows the first `written_count` bytes, which are at write.offset.
Task<Result<WriteResult>> write_remainder(FileSystem& file_system, KernelSize& kernel_size,
                                          const DirectWrite& write, uint64_t written_count) {
  const bool appends = CO_TRY(co_await is_append(kernel_size, write));
  WriteResult progress{written_count, write.offset + written_count};
  if (!appends) {
    const WriteResult result =
        CO_TRY(co_await file_system.write(write.caller, write.inode, progress.end_offset,
                                          write.data.subspan(written_count), write.file));
    co_return WriteResult{written_count + result.byte_count, result.end_offset};
  }
  if (write.inherited_byte_count != 0) {
    co_return make_error(EINTR);
  }
  if (written_count == 0) {
    const ByteSpan first_part = write.data.first(std::min(write.data.size(), kMaxAtomicWriteBytes));
    progress = CO_TRY(co_await file_system.write(write.caller, write.inode, std::nullopt,
                                                 first_part, write.file));
  }
  co_return co_await continue_append(file_system, kernel_size, write, progress);
}

}  // namespace

Task<Result<WriteResult>> run_direct_write(FileSystem& file_system, KernelSize& kernel_size,
                                           const DirectWrite& write) {
  const uint64_t inherited_count = write.inherited_byte_count;
  if (write.append_offset) {
    co_return co_await continue_append(file_system, kernel_size, write,
                                       {inherited_count, *write.append_offset + inherited_count});
  }
  // At the end of the file, an append and a write at an offset are the same.
  OpenFile file = write.file;
  file.requires_end_of_file =
      write.has_append_flag || kernel_size.may_be_append_offset(write.offset);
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
