#include "fs/entry_lock.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/inode.h"
#include "fs/session_supervisor.h"

namespace tandemfs {
namespace {

// Bounds the wait of a change whose invalidation is blocked. A busy directory costs one lookup in
// each such period.
constexpr Duration kMaxEntryTimeout = std::chrono::milliseconds(100);

Counter request_count("fs.entry_lock_requests");
Counter contention_count("fs.contended_entry_locks");

ResourceId get_entry_resource(InodeId directory) {
  return make_resource(ResourceClass::kPageCache, get_inode_address(directory));
}

}  // namespace

EntryLock::EntryLock(SessionSupervisor& supervisor, InodeId directory, std::function<void()> on_end)
    : supervisor_(supervisor), directory_(directory), on_end_(std::move(on_end)) {
  request_count.add();
  tasks_.spawn(run_in_one_session());
}

EntryLock::~EntryLock() {
  is_destroyed_ = true;
  tasks_.close();
  LocalNode& node = supervisor_.get_node();
  if (was_held_ && --node.entry_lock_count == 0) {
    node.entry_locks_destroyed.notify_all();
  }
}

Task<> EntryLock::run_in_one_session() {
  // It fails only on a node that fails every request.
  std::ignore = co_await supervisor_.run_in_session(std::bind_front(&EntryLock::hold_lock, this));
}

Task<Status> EntryLock::hold_lock(Session& session) {
  if (std::exchange(has_started_, true)) {
    co_return {};
  }
  BOOST_SCOPE_EXIT_ALL(&) {
    snapshot_.reset();
    if (!is_destroyed_) {
      on_end_();
    }
  };
  const LockGuard guard =
      co_await session.locks->acquire(get_entry_resource(directory_), LockMode::kShared);
  // A cached lock would cost this node's own changes of the directory a round trip.
  guard.return_when_idle();
  const Result<Inode> inode = co_await run_transaction(session, [this](Transaction& transaction) {
    return load_inode(transaction, directory_, LockMode::kShared);
  });
  if (inode && inode->link_count != 0) {
    was_held_ = true;
    ++session.node.entry_lock_count;
    snapshot_ = {get_time(), inode->parent_address / kSectorBytes};
    co_await guard.wait_until_contended();
    contention_count.add();
  }
  on_end_();
  co_await sleep_until(Instant::max());
  co_return {};
}

// A hold that this node has only requested so far reads the inode after the transaction.
Task<Status> EntryLock::prepare_change(Transaction& transaction, const Inode& inode) {
  if (!inode.id.is_directory) {
    co_return {};
  }
  const Session& session = transaction.get_session();
  const ResourceId resource = get_entry_resource(inode.id);
  const bool is_root = inode.parent_address == inode.get_address();  // It has no references.
  if (!is_root && transaction.get_guard(inode.get_resource()).is_sole_holder() &&
      session.locks->get_cached_mode(resource) == LockMode::kNone) {
    co_return {};
  }
  co_return co_await transaction.lock(resource, LockMode::kSharedWrite);
}

std::unique_ptr<EntryLock> EntryLocks::request_lock(InodeId directory,
                                                    std::function<void()> on_end) {
  return std::make_unique<EntryLock>(supervisor_, directory, std::move(on_end));
}

Duration EntryLocks::get_max_timeout() const {
  const LocalNode& node = supervisor_.get_node();
  const Duration lease = node.options.cluster.lease;
  const bool is_permitted = !node.options.optimizations.disables_directory_cache && has_lease() &&
                            node.membership->get_lease_end() - get_time() > lease / 4;
  return is_permitted ? std::min(kMaxEntryTimeout, lease / 20) : Duration::zero();
}

bool EntryLocks::has_lease() const { return supervisor_.get_node().membership->has_lease(); }

Task<Status> EntryLocks::wait_for_lease() {
  return supervisor_.run_in_session([](Session& session) -> Task<Status> {
    co_await session.node.membership->wait_for_lease();
    co_return {};
  });
}

std::optional<uint64_t> EntryLocks::find_cached_parent(InodeId directory) const {
  const Session* session = supervisor_.find_session();
  if (session == nullptr) {
    return std::nullopt;
  }
  const LockGuard guard =
      session->locks->try_acquire(get_inode_resource(directory), LockMode::kShared);
  const auto inode =
      guard && guard.get_cache().value ? InodePage::decode(*guard.get_cache().value) : std::nullopt;
  if (!inode || inode->generation != directory.generation || inode->link_count == 0) {
    return std::nullopt;
  }
  return inode->parent_address / kSectorBytes;
}

}  // namespace tandemfs
