#pragma once

// The kernel uses its copy of an inode's user and group without a request. A change of either is
// therefore announced to every mount that knows the inode, with no lock held, before it returns.

#include "fs/types.h"
#include "lock/lock_types.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct CoherenceContext;
class SessionProvider;

// The kernel's side of a PermissionSubscriber.
class KernelPermissionCache {
 public:
  virtual ~KernelPermissionCache() = default;

  // Returns the inodes that may be open.
  virtual std::vector<InodeId> list_inodes() const = 0;
  // Omits the kernel inode whose OpenFile::kernel_inode_id is `skipped_id`.
  virtual Task<> update_owner(InodeId inode, uint64_t skipped_id) = 0;
};

// One for each mount.
class PermissionSubscriber {
 public:
  PermissionSubscriber(SessionProvider& sessions, KernelPermissionCache& kernel);
  PermissionSubscriber(const PermissionSubscriber&) = delete;
  PermissionSubscriber& operator=(const PermissionSubscriber&) = delete;
  ~PermissionSubscriber();

  static Task<> announce_change(CoherenceContext& session, InodeId inode, uint64_t skipped_id);
  // Implements LockOwner::handle_broadcast.
  static Task<bool> handle_broadcast(CoherenceContext& session, ResourceId resource);
  // Refreshes the open inodes now and after each change of the view, because a fenced node misses
  // announcements and a failed one omits them.
  static Task<> follow_views(CoherenceContext& session);

 private:
  static Task<> notify_local_subscribers(CoherenceContext& session, InodeId inode,
                                         uint64_t skipped_id);

  SessionProvider& sessions_;
  KernelPermissionCache& kernel_;
  TaskScope tasks_;
};

}  // namespace tandemfs
