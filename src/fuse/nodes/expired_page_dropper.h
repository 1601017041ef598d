#pragma once

// Drops the pages of files whose lease has ended, although the daemon may be paused.
//
// An invalidation stops at the first page whose fill waits for the daemon, and leaves
// all later pages readable. A range that blocks is therefore split, and a new thread continues with
// its parts. Each locked page ends up blocking one thread and no other page.

#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "fuse/nodes/node_table.h"
#include "lock/file_lock_protocol.h"

namespace tandemfs {

class ExpiredPageDropper {
 public:
  explicit ExpiredPageDropper(int device);

  // Returns at once. Destruction waits until the pages of `node` are dropped.
  void add_node(NodeId node);

 private:
  struct Invalidation {
    NodeId node = 0;
    ByteRange range;  // Its length is a power of 2, and its start a multiple of that.
  };

  void supervise_workers(const std::stop_token& stop);
  void run_worker(uint64_t worker_id);
  void split_invalidation(const Invalidation& invalidation);

  const int device_;
  std::mutex mutex_;
  std::condition_variable_any node_added_;
  std::deque<Invalidation> queue_;
  // The only worker that takes from queue_, or 0. The others are blocked, and exit afterwards.
  uint64_t active_worker_id_ = 0;
  std::optional<Invalidation> active_invalidation_;
  uint64_t started_count_ = 0;
  size_t worker_count_ = 0;
  std::jthread supervisor_;
};

}  // namespace tandemfs
