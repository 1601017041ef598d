#pragma once

// Keeps the kernel's copy of an open file's size current, and a write call's appends together. See
// journal/kernel-size.md.
//
// A node whose kernel knows an inode holds its lock at least in kReference, so a broadcast on that
// lock reaches every kernel that has the file open, and an open sends no message.
//
// - A change of the size is announced to all other open kernel inodes before it returns, with no
//   lock held. Each reads the inode and updates its kernel.
// - The kernel splits a long write call into several requests. While the file is open elsewhere, a
//   kernel inode appends the parts of such a call only under the exclusive append lock, which it
//   releases between two calls. A kernel inode that was alone may be within a call without it, so
//   each other one waits for that call before its first append, unless the inode has
//   kInodeFlagLockedAppends.
// - A transaction that appends a whole call holds the append lock shared. Its announcement then
//   delays no other append, and each subscriber reads the inode once for all that were queued.

#include "base/result.h"
#include "fs/types.h"
#include "lock/lock_types.h"
#include "lock/mergeable_broadcast.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct CoherenceContext;
struct DataChange;
class SessionProvider;
class Transaction;
struct Inode;

// The kernel's side of a SizeSubscriber.
class KernelFile {
 public:
  virtual ~KernelFile() = default;

  // Gives the kernel the file's current size. Does not wait for a change through this kernel inode.
  virtual Task<> update_size() = 0;
  // Calls update_size unless the kernel is known to have the current size.
  virtual Task<> verify_size() = 0;
  // Returns at a moment at which no write call is in progress.
  virtual Task<> wait_for_write_call() = 0;
  // Called before a change through this kernel inode can wait for other kernels.
  virtual void record_announcing_change() = 0;
  // Returns how many bytes the system call of `thread_id` writes, if that is known.
  virtual Task<std::optional<uint64_t>> read_call_byte_count(uint32_t thread_id) = 0;

  // Set by the SizeSubscriber while an append through another kernel inode waits for that moment.
  Event is_write_call_awaited;
  // Incremented by the SizeSubscriber when an announcement may have been missed. verify_size
  // follows.
  uint64_t view_change_count = 0;
};

// Exists while a kernel inode has an open file. Create it before reading the size for the open.
class SizeSubscriber {
 public:
  // `kernel_inode_id` is the value of OpenFile::kernel_inode_id in changes through `kernel`.
  SizeSubscriber(SessionProvider& sessions, InodeId inode, KernelFile& kernel,
                 uint64_t kernel_inode_id);
  SizeSubscriber(const SizeSubscriber&) = delete;
  SizeSubscriber& operator=(const SizeSubscriber&) = delete;
  ~SizeSubscriber();

  // Sets DataChange::must_announce_size, and restarts an append that lacks the append lock.
  static Status prepare_change(Transaction& transaction, Inode& inode, uint64_t new_size,
                               bool is_append);
  // Updates every open kernel inode of the cluster, except `kernel_inode_id`.
  static Task<> announce_size(CoherenceContext& session, InodeId inode, uint64_t kernel_inode_id);
  // Updates LockGuard::may_have_subscribers, if this node holds the lock of `inode` exclusively.
  static Task<> query_subscribers(CoherenceContext& session, InodeId inode);
  // Whether `resource` has a subscriber whose inode is not known to have been freed.
  static bool has_live_subscriber(const CoherenceContext& session, ResourceId resource);
  // Implements LockOwner::handle_broadcast.
  static Task<bool> handle_broadcast(CoherenceContext& session, ResourceId resource,
                                     uint64_t argument);
  // Refreshes all sizes now and after each change of the view, because a fenced node misses
  // announcements and a failed one omits them.
  static Task<> follow_views(CoherenceContext& session);

 private:
  enum class Notice : uint8_t { kSizeChanged = kMergeableBroadcast, kFirstAppend };

  static SizeSubscriber* find_subscriber(const CoherenceContext& session, ResourceId resource,
                                         uint64_t kernel_inode_id);
  static Task<> notify_cluster(CoherenceContext& session, InodeId inode, Notice notice,
                               uint64_t skipped_id);
  static Task<> notify_local_subscribers(CoherenceContext& session, ResourceId resource,
                                         Notice notice, uint64_t skipped_id);

  Task<> handle_notice(Notice notice);
  Task<> wait_for_write_call();
  Status lock_append(Transaction& transaction, Inode& inode, uint64_t byte_count);
  Task<Status> read_call_byte_count(DataChange& change);
  Task<Status> wait_for_first_announcement();
  Task<Status> wait_for_append_lock();
  Task<> run_append_lock();
  Task<Status> hold_append_lock(CoherenceContext& session);

  SessionProvider& sessions_;
  const InodeId inode_;
  KernelFile& kernel_;
  const uint64_t kernel_inode_id_;

  bool has_appended_without_lock_ = false;
  bool uses_append_lock_ = false;
  bool has_announced_first_append_ = false;  // In the current session.
  bool has_append_lock_ = false;             // In kExclusive.
  uint32_t write_call_waiter_count_ = 0;
  Event is_append_lock_needed_;
  WaitQueue append_state_changed_;
  TaskScope tasks_;
};

}  // namespace tandemfs
