#pragma once

// Keeps path walks out of the parents of a local rename. A walk revalidates a dentry without a
// lock, and if the reply has the node from after the rename, the kernel detaches the mounts below
// it.
//
// A walk takes that dentry after the reply to its permission check of the parent. The barrier
// delays new replies, and the rename waits for the lookups that follow earlier ones. The rename has
// all of its kernel locks by then, so it never waits for a delayed caller.

#include <array>
#include <set>

#include "base/result.h"
#include "fuse/nodes/node_table.h"
#include "fuse/process/thread_map.h"
#include "runtime/ready_or_task.h"
#include "runtime/task_scope.h"
#include "runtime/wait.h"

namespace tandemfs {

class WalkBarrier {
 public:
  using Parents = std::array<NodeId, 2>;

  // Directly precedes the reply to a GETATTR of `directory`.
  ReadyOrTask<> enter_directory(pid_t thread_id, NodeId directory);
  // Follows the reply to a LOOKUP, and the arrival of any request that is not part of the same
  // step.
  void leave_directory(pid_t thread_id) { directories_.erase(thread_id); }

  // Runs the handler of the thread's RENAME.
  Task<Status> run_rename(pid_t thread_id, Parents parents, Task<Status> handler);

 private:
  Task<> wait_and_enter_directory(pid_t thread_id, NodeId directory);
  Task<> wait_for_threads(Parents parents);
  Task<> open_directories(Parents parents);

  // The directory in which each thread may be about to use a dentry.
  ThreadMap<NodeId> directories_;
  std::multiset<NodeId> closed_directories_;
  WaitQueue directories_opened_;
  TaskScope tasks_;
};

}  // namespace tandemfs
