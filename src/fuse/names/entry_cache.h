#pragma once

// Lets the kernel use the entries of directories without LOOKUP. See journal/entry-timeouts.md and
// journal/directory-cache.md.
//
// - A timeout starts when its caller runs again, which can be any time after the reply. The lookup
//   is pending until that thread's next GETATTR or LOOKUP, or until it is seen to have ended.
//   A revocation first waits for that.
// - A timeout ends before the directory's inode lock leaves MoveWatcher, and so before any rename
//   or removal. Those of its ancestors and descendants end too, because the kernel compares their
//   dentries for a rename. None is granted until this mount has followed every move.
// - The dentry of a removed directory keeps its ancestors. They get no timeout from its next
//   permission check until the kernel forgets it, so RenameGuard sees their lookups.
// - open_by_handle_at ends a timeout, with no kernel lock and no cluster lock (fuse_get_dentry). If
//   that call is impossible, the node waits for the expiry.
// - No timeout depends on the lease. The kernel checks the parent's permissions before it uses an
//   entry. After the loss of a session or of the process, that GETATTR waits until all have ended.

#include <boost/noncopyable.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "fuse/names/move_follower.h"
#include "fuse/nodes/pending_lookup.h"
#include "fuse/process/caller_filter.h"
#include "fuse/process/coarse_clock.h"

namespace tandemfs {

class EntryCache final : DirectoryEntryCache, boost::noncopyable {
 public:
  using TimePoint = CoarseClock::time_point;
  // Changes with each revocation.
  using Epoch = uint64_t;

  struct Entry {
    NodeId node = 0;
    NodeId parent = 0;
    std::string name;
    int64_t change_time_ns = 0;  // Of the inode, when the entry got its timeout. 0 if unknown.
  };
  // A time, and its order relative to the revocations. The default precedes all of them.
  struct Timestamp {
    TimePoint time;
    Epoch epoch = 0;
  };

  // `pending_lookups` must survive a restart of the process.
  EntryCache(MoveWatcher& watcher, const NodeTable& nodes, const MountRoot& root,
             const MoveFollower& follower, PendingLookups& pending_lookups);
  ~EntryCache() override;

  // Precedes each reply with a timeout. Nothing is cached while it is unset.
  std::function<void(NodeId)> on_grant;

  // Follows the arrival of each GETATTR and LOOKUP.
  void record_request(pid_t thread_id) {
    if (pending_lookups_[get_slot_index(thread_id)].thread_id == thread_id) {
      finish_lookup(get_slot_index(thread_id));
    }
  }
  void record_forget(NodeId id);

  // Returns nullopt if no lookup that starts now can get a timeout.
  std::optional<Epoch> get_grant_epoch() const;
  // Whether the directory has been unchanged for long enough to get a timeout at any lookup.
  static bool is_stable(const Attributes& directory);
  // Directly precedes the reply to a LOOKUP with the directory `id`, and returns its timeout.
  // `epoch` is from before the read of `found`, and the directory has had a watch since then.
  std::chrono::seconds grant_timeout(pid_t thread_id, NodeId id, const Attributes& found,
                                     std::optional<Epoch> epoch);

  // Declares that the node's previous process may have given `node` a timeout.
  void restore_grant(const KernelNode& node);
  // Ends the timeouts of the ancestors of the removed directory `id`, and grants them no other
  // while that node exists. Must be followed by wait_for_revocation.
  void record_removed_directory(NodeId id);
  // While this is true, no caller may get a directory's attributes.
  bool has_unlocked_entries() const { return has_unlocked_entries_; }
  Task<> wait_for_revocation() override;

  // Whether the kernel may have used the entry of `id` without a request.
  bool has_granted_timeout(NodeId id) const { return grants_.contains(id); }
  Timestamp get_timestamp() const { return {CoarseClock::now(), epoch_}; }
  // Whether it may have done so, after `start`, for a directory that may have moved since.
  bool has_revoked_entry(Timestamp start) const {
    return !revocations_.empty() && revocations_.back().end.epoch > start.epoch;
  }
  std::vector<Entry> list_revoked_entries(Timestamp start) const;

 private:
  struct Grant : Entry {
    bool is_live(TimePoint now) const { return pending_count != 0 || end_time > now; }

    TimePoint end_time;  // Of the timeouts whose lookups are no longer pending.
    uint32_t pending_count = 0;
    bool is_revoked = false;  // It has been added to revocations_.
    bool is_ending = false;   // It waits for end_timeouts.
  };
  using Grants = std::vector<std::shared_ptr<Grant>>;
  struct Revocation {
    std::shared_ptr<Grant> grant;
    Timestamp end;  // The maximum until its timeout has ended.
  };

  static size_t get_slot_index(pid_t thread_id) {
    return static_cast<size_t>(thread_id) % std::tuple_size_v<PendingLookups>;
  }

  void start_revocation(InodeId directory) override;
  void handle_lost_locks() override;

  // Counts a lookup of `id`.
  bool is_worth_caching(NodeId id, const Attributes& found, TimePoint now);
  bool is_cacheable(const KernelNode& node) const;
  bool has_removed_descendant(NodeId id) const;
  // Returns whether the slot is free.
  bool try_free_slot(size_t index);
  void finish_lookup(size_t index);
  void erase_expired_records(TimePoint now);

  void revoke_grant(const std::shared_ptr<Grant>& grant);
  void end_timeout(const std::shared_ptr<Grant>& grant);
  void end_all_timeouts();
  Task<> end_queued_timeouts();
  Task<> wait_for_pending_lookups();
  Task<> end_timeouts(Grants grants);

  MoveWatcher& watcher_;
  const NodeTable& nodes_;
  const MountRoot& root_;
  const MoveFollower& follower_;
  CallerFilter caller_filter_;
  PendingLookups& pending_lookups_;
  // The grant of each of those. Null for a lookup of an earlier process.
  std::array<std::shared_ptr<Grant>, std::tuple_size_v<PendingLookups>> slot_grants_;

  boost::unordered_flat_map<NodeId, uint32_t> lookup_counts_;
  TimePoint count_end_time_;
  TimePoint suspension_end_time_;  // No timeout is granted before it.
  boost::unordered_flat_set<NodeId> removed_directories_;

  boost::unordered_flat_map<NodeId, std::shared_ptr<Grant>> grants_;  // The latest of each node.
  Grants recent_grants_;                // Has every grant for which is_live is true.
  std::deque<Revocation> revocations_;  // Sorted by `end`.
  Grants queued_grants_;                // For end_queued_timeouts.
  Epoch epoch_ = 0;
  bool is_revoking_ = false;
  bool has_unlocked_entries_ = false;
  WaitQueue revocation_finished_;
  TaskScope tasks_;
};

}  // namespace tandemfs
