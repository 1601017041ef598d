#pragma once

// Copies from and to the memory of a thread that waits for its reply. A page fault can wait for
// this daemon, or for as long as the caller likes, so a helper thread copies.

#include <sys/types.h>

#include <boost/noncopyable.hpp>
#include <memory>
#include <optional>
#include <semaphore>

#include "base/bytes.h"
#include "runtime/task.h"

namespace tandemfs {

struct MemoryTransfer {
  // See CopyLock in fuse/protocol/batch_ioctl_protocol.h.
  struct LockFile {
    int32_t descriptor = -1;
    uint32_t inode_number = 0;
  };

  bool is_write = false;  // To the caller's memory.
  uint64_t address = 0;
  std::optional<LockFile> copy_lock;
  Bytes data;
  bool has_succeeded = false;
};

// The right to buffer get_capacity() bytes. The leases bound the memory and the helper threads of
// the process.
class CallerMemory : boost::noncopyable {
 public:
  static constexpr uint64_t kMaxCapacityBytes = 2 * kMebibyte;

  // The capacity is at least `byte_count`, or kMaxCapacityBytes. Returns null after a timeout,
  // since callers can keep all leases by page faults that never end.
  static Task<std::unique_ptr<CallerMemory>> acquire(pid_t thread_id, uint64_t byte_count);
  ~CallerMemory() { slots_.release(); }

  uint64_t get_capacity() const { return capacity_bytes_; }
  // Respects the protection of the caller's mappings. All `transfers` take the copy lock of the
  // first. After a cancellation, they run only if they have that lock already.
  Task<std::vector<MemoryTransfer>> run_transfers(std::vector<MemoryTransfer> transfers) const;

 private:
  CallerMemory(pid_t thread_id, std::counting_semaphore<>& slots, uint64_t capacity_bytes)
      : thread_id_(thread_id), slots_(slots), capacity_bytes_(capacity_bytes) {}

  pid_t thread_id_;
  std::counting_semaphore<>& slots_;
  uint64_t capacity_bytes_;
};

}  // namespace tandemfs
