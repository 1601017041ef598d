#pragma once

// The steps of LOOKUP and GETATTR for directories that another mount has moved.

#include "fuse/handlers/context.h"

namespace tandemfs {

// Whether the thread's or the node's namespace has a mount below the dentry at `entry`.
bool has_mount_below(const MountContext& context, pid_t thread_id, EntryName entry);

class MovedDirectories {
 public:
  explicit MovedDirectories(MountContext& context) : context_(context) {}

  Task<Status> look_up_for_mover(Request& request, EntryName entry);
  // For a lookup that has found no entry. Replies and returns true if ENOENT can be left to the
  // thread's next request (deferred_lookup_error.h).
  ReadyOrTask<bool> defer_lookup_error(Request& request, EntryName entry);
  // For a lookup that has failed with another `error`. Replies and returns true if the name has a
  // directory whose dentry can be kept.
  Task<bool> keep_refused_directory(Request& request, EntryName entry, int error);
  // For a lookup that has found `inode`, and at whose arrival the name had the directory `id`, or
  // 0. Replies and returns true if that has moved with a mount below it, and the thread's next
  // request can restart the call with ESTALE.
  ReadyOrTask<bool> defer_restart(Request& request, EntryName entry, InodeId inode, NodeId id);
  // For a lookup that has found `directory`. Returns its primary node if that has another name by
  // now and the lookup is a revalidation, in which any other node could unhash it. Else returns 0.
  Task<NodeId> find_moved_primary_node(pid_t thread_id, EntryName entry, InodeId directory);
  // For a lookup that has found a directory. Whether it must return a new node without a name,
  // which no other lookup returns, because its call cannot be restarted again and the kernel would
  // - treat the node as removed after RMDIR or a RENAME onto it, even if the directory has moved;
  // - or fail a rename because the node is an ancestor of the target, even if it has ceased to be.
  ReadyOrTask<bool> needs_private_node(pid_t thread_id, EntryName entry);
  // Precedes the reply to a lookup that arrived at `start_time`. `inode` is empty for an error.
  void record_lookup_result(pid_t thread_id, EntryName entry, InodeId inode,
                            NodeTable::Clock::time_point start_time);
  // Returns the error with which a GETATTR of the directory must fail.
  ReadyOrTask<Status> check_directory_node(pid_t thread_id, NodeId node);
  // Fails with ESTALE if the thread might otherwise follow an outdated "..".
  Task<Status> wait_for_current_parent(pid_t thread_id, NodeId id);

 private:
  using DeferredError = CallState::DeferredError;

  Task<bool> confirm_private_node(pid_t thread_id, EntryName entry);
  Task<bool> is_source_above_target(pid_t thread_id, EntryName entry);
  Task<Status> raise_deferred_error(DeferredError error);
  Task<bool> reply_and_defer_error(Request& request, EntryName entry, DeferredError error);

  MountContext& context_;
};

}  // namespace tandemfs
