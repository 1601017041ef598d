#include "fs/move_watcher.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/inode.h"
#include "fs/session_supervisor.h"

namespace tandemfs {
namespace {

// The request need only reach its server before the announcement, which follows a commit. Waiting
// for the grant could close a cycle with an earlier announcement.
constexpr Duration kMoveLockHeadStart = std::chrono::milliseconds(5);
// It only ends a deadlock. A failed node is recovered, and a slow one answers, long before.
constexpr Duration kAnnouncementTimeout = std::chrono::seconds(60);

Counter timeout_count("fs.timed_out_move_announcements");

ResourceId get_move_resource(InodeId directory) {
  return make_resource(ResourceClass::kMove, get_inode_address(directory));
}

Task<> hold_move_lock(LockClient& locks, InodeId directory, WaitQueue& granted) {
  const LockGuard guard = co_await locks.acquire(get_move_resource(directory), LockMode::kShared);
  guard.return_when_idle();
  granted.notify_all();
  co_await sleep_until(Instant::max());
}

Task<> follow_and_release(const MoveWatcher::Follower& follower, InodeId directory,
                          std::optional<TaskScope>& move_lock_scope) {
  co_await follower(directory);
  move_lock_scope.reset();
}

Task<> follow_and_notify(const MoveWatcher::Follower& follower, InodeId directory,
                         std::function<void()> on_return) {
  co_await follower(directory);
  on_return();
}

}  // namespace

Task<> MoveWatcher::watch_directory(InodeId directory, const Follower& follower, bool is_restored) {
  bool has_started = is_restored;
  // It fails only on a node that fails every request.
  std::ignore = co_await supervisor_.run_in_session([&](Session& session) {
    return watch_in_session(session, directory, follower, std::exchange(has_started, true));
  });
}

Task<Status> MoveWatcher::watch_in_session(Session& session, InodeId directory,
                                           const Follower& follower, bool has_rejoined) {
  const ResourceId resource = get_inode_resource(directory);
  LockGuard guard =
      has_rejoined ? LockGuard() : session.locks->try_acquire(resource, LockMode::kShared);
  size_t unchecked_increment = has_rejoined ? 1 : 0;
  unchecked_count_ += unchecked_increment;
  const auto record_check = [&] {
    unchecked_count_ -= std::exchange(unchecked_increment, 0);
    if (unchecked_count_ == 0) {
      watches_checked_.notify_all();
    }
  };
  BOOST_SCOPE_EXIT_ALL(&) { record_check(); };
  TaskScope check_scope;  // No revocation cancels it.
  WaitQueue granted;
  std::optional<TaskScope> move_lock_scope;
  while (true) {
    TaskScope follower_scope;
    if (!guard) {
      const size_t increment = std::exchange(has_rejoined, false) ? 1 : 0;
      resuming_count_ += increment;
      BOOST_SCOPE_EXIT_ALL(&) {
        resuming_count_ -= increment;
        if (resuming_count_ == 0) {
          watches_resumed_.notify_all();
        }
      };
      guard = co_await session.locks->acquire(resource, LockMode::kShared);
      follower_scope.spawn(follow_and_release(follower, directory, move_lock_scope));
      if (increment != 0) {
        check_scope.spawn(follow_and_notify(follower, directory, record_check));
      }
    }
    co_await guard.wait_until_contended();
    if (guard.is_revoked() && !move_lock_scope) {
      follower_scope.close();
      move_lock_scope.emplace().spawn(hold_move_lock(*session.locks, directory, granted));
      co_await granted.wait_for(kMoveLockHeadStart);
    }
    guard = {};
  }
}

Task<> MoveWatcher::wait_for_resumed_watches() {
  while (resuming_count_ != 0) {
    co_await watches_resumed_.wait();
  }
}

Task<> MoveWatcher::wait_for_missed_moves() {
  while (may_have_missed_moves()) {
    co_await watches_checked_.wait();
  }
}

Task<> MoveWatcher::announce_move(InodeId directory, const Follower& origin) {
  if (!co_await run_with_timeout(wait_for_followers(directory, origin), kAnnouncementTimeout)) {
    timeout_count.add();
  }
}

Task<> MoveWatcher::wait_for_followers(InodeId directory, const Follower& origin) {
  TaskScope local_followers;
  for (const Follower* follower : followers_) {
    if (follower != &origin) {
      local_followers.spawn((*follower)(directory));
    }
  }
  std::ignore = co_await supervisor_.run_in_session([=](Session& session) -> Task<Status> {
    if (const LockGuard guard =
            session.locks->try_acquire(get_inode_resource(directory), LockMode::kShared);
        guard && guard.is_sole_holder()) {
      co_return {};
    }
    const LockGuard guard =
        co_await session.locks->acquire(get_move_resource(directory), LockMode::kSharedWrite);
    guard.return_when_idle();
    co_return {};
  });
  co_await local_followers.join();
}

Task<> MoveWatcher::intercept_change(InodeId inode, std::function<Task<>()> before_change) {
  bool has_started = supervisor_.find_session() == nullptr;
  std::ignore = co_await supervisor_.run_in_session([&](Session& session) -> Task<Status> {
    const LockGuard guard =
        session.locks->try_acquire(get_inode_resource(inode), LockMode::kShared);
    if (!std::exchange(has_started, true) && guard) {
      co_await guard.wait_until_contended();
    }
    co_await before_change();
    co_return {};
  });
}

Task<Result<InodeId>> MoveWatcher::find_parent(InodeId directory) {
  return supervisor_.run_operation([=](Transaction& transaction) -> Task<Result<InodeId>> {
    const Inode inode = CO_TRY(co_await load_inode(transaction, directory, LockMode::kShared));
    if (inode.link_count == 0) {
      co_return make_error(ENOENT);
    }
    const Inode parent = CO_TRY(co_await load_linked_inode(
        transaction, inode.parent_address, /*is_directory=*/true, LockMode::kShared));
    co_return parent.id;
  });
}

}  // namespace tandemfs
