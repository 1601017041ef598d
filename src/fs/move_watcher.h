#pragma once

// Lets every mount that knows a directory follow its rename or removal before that call returns
// (fuse/move_follower.h).
//
// A watch keeps a shared guard on the directory's inode lock, which a lookup has cached anyway, so
// it costs no message. When that lock is revoked, the watch first requests the directory's move
// lock shared, and keeps it until it has checked the changed inode. The node that has committed a
// move then takes the move lock in kSharedWrite. No other lock stays held for its grant, so that
// lock is outside the lock order. See journal/moved-directories.md.

#include <functional>
#include <list>

#include "base/result.h"
#include "fs/types.h"
#include "runtime/task_scope.h"
#include "runtime/wait.h"

namespace tandemfs {

class Session;
class SessionSupervisor;

class MoveWatcher {
 public:
  // Checks whether the directory has moved, and returns when its mount has followed.
  using Follower = std::function<Task<>(InodeId directory)>;

  explicit MoveWatcher(SessionSupervisor& supervisor) : supervisor_(supervisor) {}

  // `follower` must be removed before its destruction, and not during announce_move.
  void add_follower(const Follower& follower) { followers_.push_back(&follower); }
  void remove_follower(const Follower& follower) { followers_.remove(&follower); }

  // Until the task is cancelled, calls `follower` after each change of the directory's inode and
  // each rejoin. With `is_restored`, the start counts as a rejoin.
  Task<> watch_directory(InodeId directory, const Follower& follower, bool is_restored);
  // After a rejoin, returns when every move waits for this node again.
  Task<> wait_for_resumed_watches();
  // Whether a follower has not returned since the latest rejoin.
  bool may_have_missed_moves() const { return unchecked_count_ != 0; }
  // The caller must hold nothing that a follower needs.
  Task<> wait_for_missed_moves();
  // Follows a rename or removal through the mount of `origin`. Waits for the other mounts of all
  // nodes.
  Task<> announce_move(InodeId directory, const Follower& origin);

  // Calls `before_change`, and returns, when a change of `inode` is about to begin or may have
  // happened already.
  Task<> intercept_change(InodeId inode, std::function<Task<>()> before_change);

  // Fails with ENOENT for a removed directory.
  Task<Result<InodeId>> find_parent(InodeId directory);

 private:
  Task<Status> watch_in_session(Session& session, InodeId directory, const Follower& follower,
                                bool has_rejoined);
  Task<> wait_for_followers(InodeId directory, const Follower& origin);

  SessionSupervisor& supervisor_;
  std::list<const Follower*> followers_;
  size_t resuming_count_ = 0;  // The watches that have not had their lock since a rejoin.
  WaitQueue watches_resumed_;
  size_t unchecked_count_ = 0;
  WaitQueue watches_checked_;
};

}  // namespace tandemfs
