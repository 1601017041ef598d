#pragma once

// Gives the entries of busy directories a timeout, so that path walks pass them without a request.
// Entries of files and absent names have none. See journal/directory-entries.md.
//
// Invariants:
// 1. While the kernel may follow an entry, the node holds the entry locks (fs/entry_lock.h) of the
//    directory and of its parent, so no change can make the entry wrong.
// 2. A timeout is given only if the node holds the entry locks of all ancestors too, and their
//    dentries are nested as on the volume. RenameGuard relies on that.
// 3. The kernel starts a timeout when the caller's thread processes the reply. A lock is released
//    only after that is confirmed, and the entry has since been invalidated or has expired on the
//    kernel's own clock.
// 4. Releasing a lock waits for no kernel or cluster lock. An invalidation needs the parent's
//    i_rwsem, whose holder may be waiting for the release, so it only shortens the wait.
//
// The loss of the lease can break invariant 1; see stale_walk_guard.h.

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "fs/entry_lock.h"
#include "fuse/node_table.h"
#include "fuse/notifier.h"

namespace tandemfs {

class EntryCache {
 public:
  // A directory that the kernel may have found without a LOOKUP.
  struct Entry {
    NodeId node = 0;
    InodeId inode;
    NodeId parent = 0;
    std::string name;
    int64_t change_time_ns = 0;
  };

  EntryCache(EntryLocks& locks, NodeTable& nodes, Notifier& notifier)
      : locks_(locks), nodes_(nodes), notifier_(notifier) {}

  // Called before the rejoin for each entry whose expiry the node has not seen within its lease.
  std::function<void(const Entry&)> on_lock_lost;

  // Requires that the kernel supports FUSE_EXPIRE_ONLY.
  void enable_caching() { is_enabled_ = true; }

  // Returns the timeout for the reply to a LOOKUP that began at `start_time` and has found the
  // directory `id`. The reply must follow without a suspension.
  Duration choose_timeout(pid_t thread_id, NodeId id, const Attributes& attributes,
                          Instant start_time);
  // The thread has sent another synchronous request, so it has processed its previous reply.
  void confirm_reply(pid_t thread_id);
  // Follows each FORGET.
  void record_forget(NodeId id);

  // Begins to release the locks of `entry`, whose parent the calling request has locked in the
  // kernel. Returns whether this call began it, and the kernel may still follow the entry.
  bool stop_caching(EntryName entry);
  // Waits until the locks that stop_caching has named are released.
  Task<> wait_for_release(EntryName entry);

  // Invalidates the entry of `id`. Returns false if a rename that has found it may still be in
  // progress after `timeout`.
  Task<bool> drain_entry(NodeId id, Duration timeout);

  // Returns the cached entries above `directory`, unless the dentries between them are known to be
  // nested as on the volume.
  std::vector<Entry> list_doubtful_ancestors(NodeId directory) const;
  // Returns the entries that may be wrong by now, although a rename in progress has found them.
  std::vector<Entry> list_unprotected_entries() const;

 private:
  // Of CLOCK_MONOTONIC, which like jiffies does not count a suspension of the machine.
  using KernelTime = Duration;

  // A directory whose entry lock is requested or held, or has just been released.
  struct Directory {
    Entry entry;
    std::unique_ptr<EntryLock> lock;
    std::set<NodeId> children;
    Duration timeout{};               // The latest and longest; zero if it never had one.
    KernelTime expiry{};              // Of the confirmed replies.
    std::set<pid_t> pending_threads;  // Those with an unconfirmed reply that has a timeout.
    Instant last_eviction_time = Instant::min();
    bool is_ending = false;
    // Since the entry has become invalid, something else has held the parent's i_rwsem. No rename
    // that found the entry is then still in progress.
    bool is_drained = false;
    WaitQueue changed;

    bool had_timeout() const { return timeout != Duration::zero(); }
    bool is_usable_by_rename() const { return had_timeout() && !is_drained; }
  };
  struct PendingReply {
    NodeId node = 0;
    bool has_timeout = false;
  };

  Directory* find_directory(NodeId id) const;
  bool record_use(const KernelNode& node, Duration max_timeout);
  void request_locks(NodeId id);
  bool has_current_locks(const Directory& directory) const;
  static bool may_be_followed(const Directory& directory);

  void end_directory(Directory& directory);
  void mark_unprotected(const Directory& directory);
  Task<> release_directory(Directory& directory);
  Task<> confirm_by_procfs(Directory& directory, pid_t thread_id);
  Task<> invalidate_entry(Directory& directory);
  Task<> wait_for_expiry(NodeId id);

  EntryLocks& locks_;
  NodeTable& nodes_;
  Notifier& notifier_;
  bool is_enabled_ = false;
  boost::unordered_flat_map<NodeId, std::shared_ptr<Directory>> directories_;
  boost::unordered_flat_map<pid_t, PendingReply> pending_replies_;
  std::set<NodeId> unprotected_nodes_;
  size_t invalidation_count_ = 0;
  WaitQueue invalidation_finished_;
  TaskScope tasks_;
};

}  // namespace tandemfs
