#pragma once

// Lets the kernel use the entries of busy directories without LOOKUP. See
// journal/directory-cache.md.
//
// - A timeout starts when its caller runs again, which can be any time after the reply. So only a
//   helper thread is given one, and reports when its call has returned. Other replies have timeout
//   0, which can only shorten it.
// - A timeout ends before the directory's inode lock leaves MoveWatcher, and so before any rename
//   or removal. Those of its ancestors and descendants end too, because the kernel compares their
//   dentries for a rename. None is granted until this mount has followed every move.
// - The dentry of a removed directory keeps its ancestors. They get no timeout from its next
//   permission check until the kernel forgets it, so RenameGuard sees their lookups.
// - open_by_handle_at ends a timeout, with no kernel lock and no cluster lock (fuse_get_dentry). If
//   that call is impossible, the node waits for the expiry.
// - No timeout depends on the lease. The kernel checks the parent's permissions before it uses an
//   entry. After the loss of a session or of the process, that GETATTR waits until all have ended.
//
// Nothing is renewed: the lookups that follow an expiry start the next helper.

#include <atomic>
#include <boost/noncopyable.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "fuse/names/move_follower.h"
#include "fuse/process/coarse_clock.h"

namespace tandemfs {

class EntryCache final : DirectoryEntryCache, boost::noncopyable {
 public:
  using TimePoint = CoarseClock::time_point;

  struct Entry {
    NodeId node = 0;
    NodeId parent = 0;
    std::string name;
    int64_t change_time_ns = 0;  // Of the inode, when the entry got its timeout. 0 if unknown.
  };

  EntryCache(MoveWatcher& watcher, const NodeTable& nodes, const MountRoot& root,
             const MoveFollower& follower);
  ~EntryCache() override;

  // Precedes each reply with a timeout. Nothing is cached while it is unset.
  std::function<void(NodeId)> on_grant;

  // Follows the reply to a caller's LOOKUP that has returned the directory `id`.
  void count_lookup(pid_t thread_id, NodeId id);
  // Any further request shows that its thread has applied that reply.
  void record_request(pid_t thread_id);

  bool is_helper(pid_t thread_id) const { return helper_ && helper_->thread_id == thread_id; }
  // Precedes the helper's lookup. A caller that has the reply for `entry` and waits for a CPU would
  // end the new timeout as soon as it runs.
  Task<> wait_for_callers(EntryName entry);
  // Directly precedes the reply to the helper's LOOKUP whose result is `found`. Returns its node,
  // and the timeout. Fails with EINTR, which leaves the dentry unchanged.
  Result<std::pair<NodeId, Duration>> grant_timeout(EntryName entry, const Attributes& found);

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
  // Whether it may have done so, at or after `start_time`, for a directory that may have moved
  // since.
  bool has_revoked_entry(TimePoint start_time) const {
    return is_revoking_ || revoked_end_time_ >= start_time;
  }
  std::vector<Entry> list_revoked_entries(TimePoint start_time) const;

 private:
  // One call of the helper, and the timeout that it may have received.
  // Without a parent, the helper opens the node by its ID, only to continue from it.
  struct Grant : Entry {
    std::atomic<TimePoint> end_time = TimePoint::max();  // Until the call has returned.
    bool is_revoked = false;                             // It is in revoked_grants_.
  };
  using Grants = std::vector<std::shared_ptr<Grant>>;
  struct Helper {
    Grants calls;  // A parent precedes its children.
    std::atomic<pid_t> thread_id = -1;
    std::atomic<bool> is_finished = false;
    bool is_cancelled = false;
  };

  void start_revocation(InodeId directory) override;
  void handle_lost_locks() override;

  uint32_t get_min_lookup_count(NodeId id, TimePoint now) const;
  bool is_cacheable(const KernelNode& node) const;
  bool has_removed_descendant(NodeId id) const;
  bool may_grant_timeouts() const;
  void start_helper(TimePoint now);
  // Appends the calls that lead to `id`, unless `calls` has them. Returns false if it is full.
  bool plan_calls(NodeId id, TimePoint now, size_t depth, Grants& calls) const;
  static void run_helper(const MountRoot& root, Helper& helper);

  void erase_forgotten_directories();
  void record_revoked_grant(const std::shared_ptr<Grant>& grant);
  void end_timeout(const std::shared_ptr<Grant>& grant);
  void end_all_timeouts();
  Task<> end_pending_timeouts();
  Task<> end_timeouts(Grants grants);

  MoveWatcher& watcher_;
  const NodeTable& nodes_;
  const MountRoot& root_;
  const MoveFollower& follower_;

  boost::unordered_flat_map<NodeId, uint32_t> lookup_counts_;
  boost::unordered_flat_map<pid_t, NodeId> unapplied_replies_;  // Of the counted lookups.
  TimePoint count_end_time_;
  WaitQueue reply_applied_;
  TimePoint next_helper_time_;
  std::shared_ptr<Helper> helper_;
  boost::unordered_flat_set<NodeId> removed_directories_;

  boost::unordered_flat_map<NodeId, std::shared_ptr<Grant>> grants_;  // The latest of each node.
  std::deque<std::shared_ptr<Grant>> revoked_grants_;
  TimePoint revoked_end_time_ = TimePoint::min();  // The latest of those, unless is_revoking_.
  Grants pending_grants_;  // Whose timeouts end_pending_timeouts has yet to end.
  bool is_revoking_ = false;
  bool has_unlocked_entries_ = false;
  WaitQueue revocation_finished_;
  TaskScope tasks_;
};

}  // namespace tandemfs
