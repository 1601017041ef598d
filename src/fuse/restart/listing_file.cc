#include "fuse/restart/listing_file.h"

#include <unistd.h>

#include "base/detached_thread.h"
#include "fs/buffer/temporary_file_writer.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxBatchCount = size_t{1} << 17;
constexpr Duration kTruncationPollInterval = std::chrono::milliseconds(1);

}  // namespace

ListingFile::ListingFile(SharedMemory& memory, int descriptor) : batches_(memory, kMaxBatchCount) {
  file_->descriptor = descriptor;
}

Task<bool> ListingFile::write_batch(Batch batch, Bytes bytes) {
  while (file_->is_truncating) {
    co_await sleep_for(kTruncationPollInterval);
  }
  const Batch* const record = batches_.insert_record(batch);
  if (record == nullptr) {
    co_return false;
  }
  co_return co_await run_temporary_file_write(
      [descriptor = file_->descriptor, offset = get_offset(*record), bytes = std::move(bytes)] {
        return pwrite(descriptor, bytes.data(), bytes.size(), offset) == std::ssize(bytes);
      });
}

Result<Bytes> ListingFile::read_batch(const Batch& batch) const {
  Bytes bytes(batch.byte_count);
  if (pread(file_->descriptor, bytes.data(), bytes.size(), get_offset(batch)) !=
      std::ssize(bytes)) {
    return make_error(EIO);
  }
  return bytes;
}

// Freeing the pages of a large file would stop the event loop. The node's next process starts only
// after the truncating thread has exited.
void ListingFile::erase_pass(uint64_t handle) {
  if (erase_pass_records(batches_, handle) && batches_.count_used_slots() == 0) {
    file_->is_truncating = true;
    const auto truncate_file = [file = file_] {
      std::ignore = ftruncate(file->descriptor, 0);
      file->is_truncating = false;
    };
    if (!start_detached_thread(truncate_file)) {
      truncate_file();
    }
  }
}

}  // namespace tandemfs
