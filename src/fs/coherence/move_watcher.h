#pragma once

// Lets every mount that knows a directory follow its rename or removal before that call returns
// (fuse/names/move_follower.h).
//
// A watch keeps a shared guard on the directory's inode lock, which a lookup has cached anyway, so
// it costs no message and no task. When that lock is revoked, a task first requests the directory's
// move lock shared, and keeps it until it has checked the changed inode. The node that has
// committed a move then takes the move lock in kSharedWrite. No other lock stays held for its
// grant, so that lock is outside the lock order.
//
// A new session has no guards. It restores them in the background, and calls the followers only for
// the inodes whose version has changed. Meanwhile the node holds one further lock, on which every
// move is broadcast. See journal/moved-directories.md and journal/rejoin-cost.md.

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>

#include "base/result.h"
#include "fs/types.h"
#include "lock/lock_client.h"
#include "runtime/task_scope.h"
#include "runtime/wait.h"

namespace tandemfs {

struct CoherenceContext;
class SessionProvider;

// The entries of watched directories that one kernel uses without a request.
class DirectoryEntryCache {
 public:
  virtual ~DirectoryEntryCache() = default;

  // These two precede each release of the inode lock of `directory`, and so each of its moves. The
  // wait must end without any cluster lock.
  virtual void start_revocation(InodeId directory) = 0;
  virtual Task<> wait_for_revocation() = 0;
  // The session has ended, so any directory may move without those calls.
  virtual void handle_lost_locks() = 0;
};

class MoveWatcher {
 public:
  // Checks whether the directory has moved, and returns when its mount has followed.
  using Follower = std::function<Task<>(InodeId directory)>;

  explicit MoveWatcher(SessionProvider& sessions) : sessions_(sessions) {}

  // `follower` must be removed before its destruction, which cancels its calls.
  void add_follower(const Follower& follower);
  void remove_follower(const Follower& follower);
  // The same for `cache`, which needs a follower.
  void add_entry_cache(DirectoryEntryCache& cache) { entry_caches_.emplace_back().cache = &cache; }
  void remove_entry_cache(const DirectoryEntryCache& cache);
  // Whether the followers have seen every move, and the caches are called before the next one.
  bool has_all_guards() const {
    return session_ != nullptr && state_ == State::kChecked &&
           session_tasks_->get_task_count() == 0;
  }

  // Until as many calls of remove_watch, calls all followers after each change of the inode of
  // `directory`, which must be referenced. With `is_restored`, a change may have preceded the call.
  void add_watch(InodeId directory, bool is_restored);
  void remove_watch(InodeId directory);
  // After a rejoin, returns when every move waits for this node again. That takes one round trip.
  Task<> wait_for_resumed_watches();
  // Whether the followers may not have seen a move from before the latest rejoin.
  bool may_have_missed_moves() const { return state_ != State::kChecked; }
  // The caller must hold nothing that a follower needs.
  Task<> wait_for_missed_moves();
  // Follows a rename or removal through the mount of `origin`. Waits for the other mounts of all
  // nodes.
  Task<> announce_move(InodeId directory, const Follower& origin);

  // These implement LockOwner. `resource` is the inode lock of a directory.
  void handle_contention(ResourceId resource);
  Task<bool> handle_announcement(ResourceId resource);

  // Fails with ENOENT for a removed directory.
  Task<Result<InodeId>> find_parent(InodeId directory);

 private:
  enum class State : uint8_t {
    kUnsubscribed,  // Moves do not wait for the watches without a guard.
    kChecking,      // They do, by the broadcast.
    kChecked,
  };
  struct Watch {
    LockGuard guard;               // Empty while a task has it, or has yet to acquire it.
    uint64_t checked_version = 0;  // Of the inode that the mounts have followed, or 0.
    uint32_t count = 0;
  };
  struct RegisteredFollower {
    const Follower* function = nullptr;
    TaskScope calls;
  };
  struct RegisteredCache {
    DirectoryEntryCache* cache = nullptr;
    TaskScope waits;
  };

  Watch* find_watch(ResourceId resource);
  void set_state(State state);
  Task<> watch_in_all_sessions();
  Task<Status> watch_in_session(CoherenceContext& session);
  Task<> check_pending_watches();
  void keep_guard(ResourceId resource, LockGuard guard);
  // `guard` is empty or contended.
  Task<> follow_changes(ResourceId resource, LockGuard guard);
  Task<> revoke_cached_entries(ResourceId resource);
  Task<> check_directory(ResourceId resource, bool skips_checked_version);
  Task<> call_followers(std::vector<InodeId> directories, const Follower* omitted = nullptr);
  Task<> call_follower(const Follower* follower, InodeId directory);
  Task<> wait_for_followers(InodeId directory, const Follower& origin);

  SessionProvider& sessions_;
  std::list<RegisteredFollower> followers_;
  std::list<RegisteredCache> entry_caches_;
  boost::unordered_flat_map<ResourceId, Watch> watches_;
  State state_ = State::kUnsubscribed;
  WaitQueue state_changed_;
  // These three belong to watch_in_session, and are empty without it.
  CoherenceContext* session_ = nullptr;
  std::optional<TaskScope> session_tasks_;
  std::vector<ResourceId> pending_checks_;
  TaskScope tasks_;
};

}  // namespace tandemfs
