#include "fs/coherence/attribute_period.h"

#include "base/planted_bug.h"
#include "fs/coherence/session_provider.h"
#include "fs/directory/cached_times.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

Task<> close_when_contended(TaskScope& scope, const LockGuard& guard) {
  co_await guard.wait_until_contended();
  scope.close();
}

// Returns the lock of the root page, or 0 if the times of `id` can change under that lock.
Task<ResourceId> find_root_resource(CoherenceContext& session, InodeId id) {
  const auto find_resource = [=](Transaction& transaction) -> Result<ResourceId> {
    const Directory directory(transaction, TRY(load_inode(transaction, id, LockMode::kShared)));
    return directory.inode.link_count != 0 && has_cached_times(directory)
               ? directory.get_root_resource()
               : 0;
  };
  co_return (co_await run_transaction(session, find_resource)).value_or(0);
}

Task<> run_period(CoherenceContext& session, InodeId directory, const AttributePeriodUser& user) {
  LockGuard inode_guard =
      session.locks->try_acquire(get_inode_resource(directory), LockMode::kShared);
  if (!inode_guard) {
    co_return;
  }
  LockGuard root_guard;
  TaskScope period;
  TaskScope watchers;
  watchers.spawn(close_when_contended(period, inode_guard));
  const ResourceId root = (co_await period.run(find_root_resource(session, directory))).value_or(0);
  root_guard = root != 0 ? session.locks->try_acquire(root, LockMode::kShared) : LockGuard();
  if (!root_guard) {
    co_return;
  }
  watchers.spawn(close_when_contended(period, root_guard));
  // A shared period may have started before the root was held.
  if (co_await period.run(find_root_resource(session, directory)) != root) {
    co_return;
  }
  if (is_bug_planted(PlantedBug::kKeepCachedAttributes)) {
    watchers.close();
    root_guard = {};
    inode_guard = {};
  }
  // The margin covers the kernel's ticks, and the wakeup of the process that invalidates.
  const Duration margin = session.node.options.cluster.lease / 10;
  if (const Instant lease_end = session.node.membership->get_trusted_lease_end();
      lease_end > get_time() + 3 * margin) {
    co_await period.run(user({lease_end - 2 * margin, lease_end - margin}));
  }
}

}  // namespace

Task<> run_attribute_period(SessionProvider& sessions, InodeId directory,
                            AttributePeriodUser user) {
  if (CoherenceContext* const session = sessions.find_session();
      session != nullptr && session->node.membership->get_trusted_lease_end() > get_time()) {
    co_await session->scope.run(run_period(*session, directory, user));
  }
}

}  // namespace tandemfs
