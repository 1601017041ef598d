#include "fs/attribute_lock.h"

#include "fs/directory.h"
#include "fs/inode_operations.h"
#include "fs/session_supervisor.h"

namespace tandemfs {
namespace {

// A directory that has changed this recently is expected to change again.
constexpr int64_t kMinIdleTimeNs = 100'000'000;

struct AttributeGuards {
  LockGuard inode;
  LockGuard root;
};

template <typename Page>
std::optional<Page> decode_cached_page(const LockGuard& guard) {
  return guard && guard.get_cache().value ? Page::decode(*guard.get_cache().value) : std::nullopt;
}

std::optional<AttributeGuards> try_lock_idle_directory(LockClient& locks, InodeId directory) {
  AttributeGuards guards{locks.try_acquire(get_inode_resource(directory), LockMode::kShared)};
  const auto inode = decode_cached_page<InodePage>(guards.inode);
  if (!inode) {
    return std::nullopt;
  }
  guards.root = locks.try_acquire(
      make_resource(ResourceClass::kRoot, inode->directory_root_address), LockMode::kShared);
  const auto root = decode_cached_page<DirectoryPage>(guards.root);
  if (!root || root->sharing_state == kInSharedPeriod ||
      std::abs(get_wall_time_ns() - root->change_time_ns) < kMinIdleTimeNs) {
    return std::nullopt;
  }
  return guards;
}

Task<> close_on_contention(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

bool AttributeLocks::is_idle(InodeId directory) const {
  const Session* const session = supervisor_.find_session();
  return session != nullptr && try_lock_idle_directory(*session->locks, directory);
}

Task<Status> AttributeLocks::hold_attributes(InodeId directory, AttributeUser use) {
  co_return co_await supervisor_.run_in_session([&](Session& session) -> Task<Status> {
    const auto guards = try_lock_idle_directory(*session.locks, directory);
    if (!guards) {
      co_return {};
    }
    // The transaction would queue behind a contender, so it is cancelled too.
    const auto read_and_use = [&]() -> Task<Status> {
      const Attributes attributes = CO_TRY(co_await run_transaction(
          session, [=](Transaction& reader) { return get_inode_attributes(reader, directory); }));
      co_await use(attributes);
      co_return {};
    };
    TaskScope user_scope;
    TaskScope contention_scope;
    contention_scope.spawn(close_on_contention(guards->inode, user_scope));
    contention_scope.spawn(close_on_contention(guards->root, user_scope));
    co_return (co_await user_scope.run(read_and_use())).value_or(Status());
  });
}

}  // namespace tandemfs
