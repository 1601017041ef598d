#include "fuse/restart/listing_file.h"

#include <fcntl.h>

#include "base/detached_thread.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxBatchCount = size_t{1} << 17;
constexpr Duration kTruncationPollInterval = std::chrono::milliseconds(1);

// Returns an empty descriptor on failure. Unlike open, tmpfile works without O_TMPFILE.
FileDescriptor create_temporary_file() {
  std::FILE* const stream = std::tmpfile();
  if (stream == nullptr) {
    return FileDescriptor();
  }
  FileDescriptor file(fcntl(fileno(stream), F_DUPFD_CLOEXEC, 0));
  std::ignore = std::fclose(stream);
  return file;
}

}  // namespace

ListingFile::ListingFile() : batches_(kMaxBatchCount) {
  file_->descriptor = create_temporary_file();
}

Task<bool> ListingFile::write_batch(Batch batch, ByteSpan bytes) {
  while (file_->is_truncating) {
    co_await sleep_for(kTruncationPollInterval);
  }
  const Batch* const record = batches_.insert_record(batch);
  if (record == nullptr) {
    co_return false;
  }
  co_return pwrite(file_->descriptor.get(), bytes.data(), bytes.size(), get_offset(*record)) ==
      std::ssize(bytes);
}

Result<Bytes> ListingFile::read_batch(const Batch& batch) const {
  Bytes bytes(batch.byte_count);
  if (pread(file_->descriptor.get(), bytes.data(), bytes.size(), get_offset(batch)) !=
      std::ssize(bytes)) {
    return make_error(EIO);
  }
  return bytes;
}

// Freeing the pages of a large file would stop the event loop. The node's next process starts only
// after the truncating thread has exited.
void ListingFile::erase_pass(uint64_t handle) {
  if (erase_pass_records(batches_, handle) && batches_.are_all_slots_free()) {
    file_->is_truncating = true;
    const auto truncate_file = [file = file_] {
      std::ignore = ftruncate(file->descriptor.get(), 0);
      file->is_truncating = false;
    };
    if (!start_detached_thread(truncate_file)) {
      truncate_file();
    }
  }
}

}  // namespace tandemfs
