#include "fs/coherence/move_watcher.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/coherence/session_provider.h"
#include "fs/inode/inode.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

// The request need only reach its server before the announcement, which follows a commit. Waiting
// for the grant could close a cycle with an earlier announcement.
constexpr Duration kMoveLockHeadStart = std::chrono::milliseconds(5);
// It only ends a deadlock. A failed node is recovered, and a slow one answers, long before.
constexpr Duration kAnnouncementTimeout = std::chrono::seconds(60);
// At 4 ms for a lock and a read, 100,000 directories take 3 s. A caller's requests queue behind at
// most this many.
constexpr size_t kMaxConcurrentCheckCount = 128;
// A delivery needs about 30 iterations of the event loop, and waits for the checks of each.
constexpr size_t kChecksPerLoopIteration = 4;
// Held shared by the nodes that are restoring their guards. No inode has this address.
constexpr ResourceId kAllMovesResource = make_resource(ResourceClass::kMove, 0);

Counter timeout_count("fs.timed_out_move_announcements");
Counter restored_watch_count("fs.restored_directory_watches");
Counter followed_change_count("fs.followed_directory_changes");

ResourceId get_move_resource(ResourceId inode_resource) {
  return make_resource(ResourceClass::kMove, get_resource_address(inode_resource));
}

uint64_t get_image_version(ByteSpan image) {
  return image.empty() ? 0 : get_page_header(image).version;
}

// Returns 0 for an invalid page.
Task<uint64_t> read_inode_version(CoherenceContext& session, ResourceId resource) {
  const auto read_version = [=](Transaction& transaction) -> Result<uint64_t> {
    TRY(transaction.acquire_lock(resource, LockMode::kShared));
    return get_image_version(
        TRY(transaction.read_image(resource, get_resource_address(resource), kSectorBytes)));
  };
  co_return (co_await run_transaction(session, read_version)).value_or(0);
}

Task<> hold_move_lock(LockClient& locks, ResourceId resource, WaitQueue& granted) {
  const LockGuard guard = co_await locks.acquire(get_move_resource(resource), LockMode::kShared);
  guard.return_when_idle();
  granted.notify_all();
  co_await sleep_until(Instant::max());
}

Task<> close_when_contended(TaskScope& scope, const LockGuard& guard) {
  co_await guard.wait_until_contended();
  scope.close();
}

Task<> wait_for_move_lock_holders(LockClient& locks, ResourceId resource) {
  if (const LockGuard guard = locks.try_acquire(resource, LockMode::kShared);
      guard && guard.is_sole_holder()) {
    co_return;
  }
  (co_await locks.acquire(get_move_resource(resource), LockMode::kSharedWrite)).return_when_idle();
}

}  // namespace

void MoveWatcher::add_follower(const Follower& follower) {
  followers_.emplace_back().function = &follower;
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(watch_in_all_sessions());
  }
}

void MoveWatcher::remove_follower(const Follower& follower) {
  followers_.remove_if(
      [&](const RegisteredFollower& entry) { return entry.function == &follower; });
}

void MoveWatcher::remove_entry_cache(const DirectoryEntryCache& cache) {
  entry_caches_.remove_if([&](const RegisteredCache& entry) { return entry.cache == &cache; });
}

MoveWatcher::Watch* MoveWatcher::find_watch(ResourceId resource) {
  const auto found = watches_.find(resource);
  return found == watches_.end() ? nullptr : &found->second;
}

void MoveWatcher::add_watch(InodeId directory, bool is_restored) {
  const ResourceId resource = get_inode_resource(directory);
  Watch& watch = watches_[resource];
  const bool is_new = ++watch.count == 1;
  if (is_restored) {
    watch.checked_version = 0;
  }
  if (session_ == nullptr) {
    return;
  }
  if (is_restored) {
    pending_checks_.push_back(resource);
    set_state(state_ == State::kChecked ? State::kUnsubscribed : state_);
  } else if (!is_new) {
    return;
  } else if (LockGuard guard = session_->locks->try_acquire(resource, LockMode::kShared)) {
    const SharedBytes& image = guard.get_cache().value;
    watch.checked_version = image ? get_image_version(*image) : 0;
    keep_guard(resource, std::move(guard));
  } else {
    session_tasks_->spawn(follow_changes(resource, LockGuard()));
  }
}

void MoveWatcher::remove_watch(InodeId directory) {
  const auto found = watches_.find(get_inode_resource(directory));
  if (--found->second.count == 0) {
    const LockGuard guard = std::move(found->second.guard);  // Its release can call this object.
    watches_.erase(found);
  }
}

void MoveWatcher::set_state(State state) {
  state_ = state;
  state_changed_.notify_all();
}

Task<> MoveWatcher::watch_in_all_sessions() {
  // It fails only on a node that fails every request.
  std::ignore = co_await sessions_.run_in_session(
      [this](CoherenceContext& session) { return watch_in_session(session); });
  set_state(State::kChecked);
}

Task<Status> MoveWatcher::watch_in_session(CoherenceContext& session) {
  session_ = &session;
  session.move_watcher = this;
  session_tasks_.emplace();
  BOOST_SCOPE_EXIT_ALL(&) {
    session_ = nullptr;
    session.move_watcher = nullptr;
    state_ = State::kUnsubscribed;
    session_tasks_.reset();
    pending_checks_.clear();
    for (auto& [resource, watch] : watches_) {
      watch.guard = {};
    }
    for (const RegisteredCache& entry : entry_caches_) {
      entry.cache->handle_lost_locks();
    }
  };
  for (const auto& [resource, watch] : watches_) {
    pending_checks_.push_back(resource);
  }
  while (true) {
    if (!pending_checks_.empty()) {
      const LockGuard guard = co_await session.locks->acquire(kAllMovesResource, LockMode::kShared);
      guard.return_when_idle();
      set_state(State::kChecking);
      co_await check_pending_watches();
    }
    set_state(State::kChecked);
    co_await state_changed_.wait();
  }
}

Task<> MoveWatcher::check_pending_watches() {
  size_t running_count = 0;
  WaitQueue check_finished;
  const auto check_watch = [&](ResourceId resource) -> Task<> {
    if (find_watch(resource) != nullptr) {
      keep_guard(resource, co_await session_->locks->acquire(resource, LockMode::kShared));
      co_await check_directory(resource, /*skips_checked_version=*/true);
      restored_watch_count.add();
    }
    --running_count;
    check_finished.notify_all();
  };
  TaskScope checks;
  for (size_t started_count = 0; !pending_checks_.empty() || running_count > 0;) {
    if (pending_checks_.empty() || running_count == kMaxConcurrentCheckCount) {
      co_await check_finished.wait();
      continue;
    }
    ++running_count;
    checks.spawn(check_watch(pending_checks_.back()));
    pending_checks_.pop_back();
    if (++started_count % kChecksPerLoopIteration == 0) {
      co_await sleep_for(Duration::zero());
    }
  }
}

void MoveWatcher::keep_guard(ResourceId resource, LockGuard guard) {
  if (Watch* const watch = find_watch(resource); watch != nullptr && !watch->guard) {
    watch->guard = std::move(guard);
    watch->guard.request_contention_notice();
  }
}

void MoveWatcher::handle_contention(ResourceId resource) {
  if (Watch* const watch = find_watch(resource); watch != nullptr && watch->guard) {
    session_tasks_->spawn(follow_changes(resource, std::move(watch->guard)));
  }
}

Task<> MoveWatcher::follow_changes(ResourceId resource, LockGuard guard) {
  WaitQueue granted;
  TaskScope move_lock_scope;
  for (bool is_checked = false; !is_checked && find_watch(resource) != nullptr;) {
    if (guard && !is_bug_planted(PlantedBug::kKeepCachedEntries)) {
      co_await revoke_cached_entries(resource);
    }
    if (guard && guard.is_revoked() && move_lock_scope.get_task_count() == 0) {
      move_lock_scope.spawn(hold_move_lock(*session_->locks, resource, granted));
      co_await granted.wait_for(kMoveLockHeadStart);
    }
    guard = {};
    guard = co_await session_->locks->acquire(resource, LockMode::kShared);
    TaskScope check_scope;
    TaskScope contention_scope;
    contention_scope.spawn(close_when_contended(check_scope, guard));
    const auto result =
        co_await check_scope.run(check_directory(resource, /*skips_checked_version=*/false));
    is_checked = result.has_value();
  }
  if (guard) {
    keep_guard(resource, std::move(guard));
  }
}

Task<> MoveWatcher::revoke_cached_entries(ResourceId resource) {
  std::vector<const DirectoryEntryCache*> caches;
  for (const RegisteredCache& entry : entry_caches_) {
    for (const InodeId directory : session_->node.references.list_referenced_inodes(resource)) {
      entry.cache->start_revocation(directory);
    }
    caches.push_back(entry.cache);
  }
  for (const DirectoryEntryCache* const cache : caches) {
    if (const auto found = std::ranges::find(entry_caches_, cache, &RegisteredCache::cache);
        found != entry_caches_.end()) {
      co_await found->waits.run(found->cache->wait_for_revocation());
    }
  }
}

Task<> MoveWatcher::check_directory(ResourceId resource, bool skips_checked_version) {
  const uint64_t version = co_await read_inode_version(*session_, resource);
  Watch* watch = find_watch(resource);
  if (watch == nullptr ||
      (skips_checked_version && version != 0 && version == watch->checked_version)) {
    co_return;
  }
  const uint32_t count = watch->count;
  followed_change_count.add();
  co_await call_followers(session_->node.references.list_referenced_inodes(resource));
  // A mount that was restored meanwhile needs a check of its own.
  if (watch = find_watch(resource); watch != nullptr && watch->count == count) {
    watch->checked_version = version;
  }
}

Task<> MoveWatcher::call_followers(std::vector<InodeId> directories, const Follower* omitted) {
  TaskScope calls;
  for (const InodeId directory : directories) {
    for (const RegisteredFollower& follower : followers_) {
      if (follower.function != omitted) {
        calls.spawn(call_follower(follower.function, directory));
      }
    }
  }
  co_await calls.join();
}

Task<> MoveWatcher::call_follower(const Follower* follower, InodeId directory) {
  const auto found = std::ranges::find(followers_, follower, &RegisteredFollower::function);
  if (found != followers_.end()) {
    co_await found->calls.run((*follower)(directory));
  }
}

Task<> MoveWatcher::wait_for_resumed_watches() {
  while (state_ == State::kUnsubscribed) {
    co_await state_changed_.wait();
  }
}

Task<> MoveWatcher::wait_for_missed_moves() {
  while (may_have_missed_moves()) {
    co_await state_changed_.wait();
  }
}

Task<> MoveWatcher::announce_move(InodeId directory, const Follower& origin) {
  if (!co_await run_with_timeout(wait_for_followers(directory, origin), kAnnouncementTimeout)) {
    timeout_count.add();
  }
}

Task<> MoveWatcher::wait_for_followers(InodeId directory, const Follower& origin) {
  TaskScope local_followers;
  local_followers.spawn(call_followers({directory}, &origin));
  const ResourceId resource = get_inode_resource(directory);
  std::ignore = co_await sessions_.run_in_session([=](CoherenceContext& session) -> Task<Status> {
    TaskScope broadcast;
    broadcast.spawn(session.locks->broadcast_to_all_holders(kAllMovesResource, resource));
    co_await wait_for_move_lock_holders(*session.locks, resource);
    co_await broadcast.join();
    co_return {};
  });
  co_await local_followers.join();
}

Task<bool> MoveWatcher::handle_announcement(ResourceId resource) {
  if (find_watch(resource) != nullptr) {
    co_await tasks_.run(
        call_followers(sessions_.get_node().references.list_referenced_inodes(resource)));
  }
  co_return true;
}

Task<Result<InodeId>> MoveWatcher::find_parent(InodeId directory) {
  return sessions_.run_operation([=](Transaction& transaction) -> Result<InodeId> {
    const Inode inode = TRY(load_inode(transaction, directory, LockMode::kShared));
    if (inode.link_count == 0) {
      return make_error(ENOENT);
    }
    const Inode parent = TRY(load_linked_inode(transaction, inode.parent_address,
                                               /*is_directory=*/true, LockMode::kShared));
    return parent.id;
  });
}

}  // namespace tandemfs
