#pragma once

// Covers the directory entries that a kernel follows without a request (fuse/entry_cache.h).
//
// A directory's entry lock is its page cache lock, which is below every other lock. While a node
// holds it shared, the directory keeps its name, parent and owner, and nobody loses search
// permission. A transaction that changes one of these takes the lock in kSharedWrite, unless no
// other node references the directory and this node does not have the lock. A holder must be able
// to release it without waiting for any lock. See journal/directory-entries.md.

#include <functional>

#include "base/result.h"
#include "fs/types.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class Session;
class SessionSupervisor;
class Transaction;
struct Inode;

// A shared hold, which is requested on construction and lasts for one session at most.
class EntryLock {
 public:
  // The directory as of `time`, at which the lock was already held.
  struct Snapshot {
    Instant time;
    uint64_t parent_number = 0;
  };

  // `on_end` tells the holder, at least once, to destroy the object when the kernel's entries have
  // expired. It must not do so inline. A node does not rejoin before that.
  EntryLock(SessionSupervisor& supervisor, InodeId directory, std::function<void()> on_end);
  EntryLock(const EntryLock&) = delete;
  EntryLock& operator=(const EntryLock&) = delete;
  ~EntryLock();

  // nullopt while the lock is not held.
  const std::optional<Snapshot>& get_snapshot() const { return snapshot_; }

  // Precedes such a change of `inode`, which the transaction holds exclusively. Ignores a file.
  static Task<Status> prepare_change(Transaction& transaction, const Inode& inode);

 private:
  Task<> run_in_one_session();
  Task<Status> hold_lock(Session& session);

  SessionSupervisor& supervisor_;
  const InodeId directory_;
  const std::function<void()> on_end_;
  std::optional<Snapshot> snapshot_;
  bool has_started_ = false;
  bool was_held_ = false;
  bool is_destroyed_ = false;
  TaskScope tasks_;
};

// The entry locks of one node.
class EntryLocks {
 public:
  explicit EntryLocks(SessionSupervisor& supervisor) : supervisor_(supervisor) {}

  // Destroy it before the filesystem.
  std::unique_ptr<EntryLock> request_lock(InodeId directory, std::function<void()> on_end);

  // The longest timeout of an entry. It is zero if the lease would not outlast the entry by a wide
  // margin.
  Duration get_max_timeout() const;
  bool has_lease() const;
  // Waits until the node serves operations and has a lease. Fails if it has been refused for good.
  Task<Status> wait_for_lease();

  // Returns the inode number of the parent of `directory`, if that needs no wait.
  std::optional<uint64_t> find_cached_parent(InodeId directory) const;

 private:
  SessionSupervisor& supervisor_;
};

}  // namespace tandemfs
