#include "fuse/restart/overflow_file.h"

#include <sys/uio.h>
#include <unistd.h>

#include "base/detached_thread.h"
#include "fs/buffer/temporary_file_writer.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr Duration kTruncationPollInterval = std::chrono::milliseconds(1);

TemporaryFileWrite make_disk_write(int descriptor, off_t offset, ByteSpan bytes) {
  return [descriptor, offset, copy = Bytes(bytes.begin(), bytes.end())] {
    return pwrite(descriptor, copy.data(), copy.size(), offset) == std::ssize(copy);
  };
}

}  // namespace

Task<OverflowFile::Location> OverflowFile::write_range(off_t offset, Bytes bytes) {
  while (*is_truncating_) {
    co_await sleep_for(kTruncationPollInterval);
  }
  const bool is_written = co_await run_temporary_file_write(make_disk_write(disk_, offset, bytes));
  co_return is_written ? Location::kDisk : write_range_to_memory(offset, bytes);
}

OverflowFile::Location OverflowFile::write_range_now(off_t offset, ByteSpan bytes) {
  return !*is_truncating_ && try_temporary_file_write(make_disk_write(disk_, offset, bytes))
             ? Location::kDisk
             : write_range_to_memory(offset, bytes);
}

OverflowFile::Location OverflowFile::write_range_to_memory(off_t offset, ByteSpan bytes) const {
  const iovec range{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  return pwritev(memory_, &range, 1, offset) == std::ssize(bytes) ? Location::kMemory
                                                                  : Location::kNone;
}

Result<Bytes> OverflowFile::read_range(Location location, off_t offset, size_t byte_count) const {
  Bytes bytes(byte_count);
  if (location == Location::kNone || pread(location == Location::kDisk ? disk_ : memory_,
                                           bytes.data(), byte_count, offset) != std::ssize(bytes)) {
    return make_error(EIO);
  }
  return bytes;
}

// The disk can block, which would stop the event loop. The node's next process starts only after
// the truncating thread has exited.
void OverflowFile::truncate_files() {
  std::ignore = ftruncate(memory_, 0);
  // No write to the disk has started since the running truncation.
  if (is_truncating_->exchange(true)) {
    return;
  }
  const auto truncate_disk = [descriptor = disk_, is_truncating = is_truncating_] {
    std::ignore = ftruncate(descriptor, 0);
    *is_truncating = false;
  };
  if (!start_detached_thread(truncate_disk)) {
    truncate_disk();
  }
}

}  // namespace tandemfs
