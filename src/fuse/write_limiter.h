#pragma once

// Bounds the memory of a mount's large writes in progress. The others wait in SpooledBytes. They
// cannot stay unread in the kernel's queue, where they would delay requests that writes wait for.

#include "fs/file_system.h"
#include "runtime/wait.h"

namespace tandemfs {

class WriteLimiter {
 public:
  explicit WriteLimiter(FileSystem& file_system) : file_system_(file_system) {}

  // `data` is empty during the wait. After a success, the caller must call end_write.
  Task<Status> begin_write(Bytes& data);
  void end_write(size_t byte_count);

 private:
  struct QueuedWrite : ListHook {
    Event is_first;
  };

  Task<> wait_for_turn(size_t byte_count);

  FileSystem& file_system_;
  uint64_t active_bytes_ = 0;
  IntrusiveList<QueuedWrite> queue_;
  WaitQueue write_ended_;
};

}  // namespace tandemfs
