#pragma once

// Bounds the memory of a mount's large writes in progress. The others wait in the MessageStore.
// They cannot stay unread in the kernel's queue, where they would delay requests that writes wait
// for.

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"
#include "runtime/ready_or_task.h"
#include "runtime/wait.h"

namespace tandemfs {

class WriteLimiter {
 public:
  explicit WriteLimiter(FileSystem& file_system) : file_system_(file_system) {}

  // The wait invalidates the views of the message of `request`. After a
  // success, the caller must call end_write. Once `is_awaited` is set, the write moves to a second
  // queue with a higher limit: the active writes of two mounts can be appends that wait for each
  // other's queued writes.
  ReadyOrTask<Status> begin_write(size_t byte_count, Request& request, Event& is_awaited);
  void end_write(size_t byte_count);

 private:
  struct QueuedWrite : ListHook {
    Event is_first;
  };

  Task<Status> queue_write(size_t byte_count, Request& request, Event& is_awaited);
  Task<> wait_for_turn(size_t byte_count, Event& is_awaited);
  // Returns when the caller is first in `queue`, and active_bytes_ is at most `max_active_bytes`.
  Task<> wait_in_queue(IntrusiveList<QueuedWrite>& queue, uint64_t max_active_bytes);

  FileSystem& file_system_;
  uint64_t active_bytes_ = 0;
  IntrusiveList<QueuedWrite> queue_;
  IntrusiveList<QueuedWrite> awaited_queue_;
  WaitQueue write_ended_;
};

}  // namespace tandemfs
