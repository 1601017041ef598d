#include "fs/directory/rename_absorption.h"

#include <fmt/format.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter absorbed_rename_count("fs.absorbed_renames");
Counter abandoned_wait_count("fs.abandoned_absorption_waits");

// The key names the directory too, because a stale hint can lead to another directory's bucket.
std::string encode_key(const OverwrittenName& target) {
  return fmt::format("{:x}/{}", target.directory.number, target.name.text);
}

// After the kernel's lookup of the target, the node often has the bucket shared. It then knows the
// inode that it will replace, and can request both upgrades at once.
void prefetch_replaced_file(LockClient& locks, ResourceId bucket, HashedName name) {
  const LockGuard guard = locks.try_acquire(bucket, LockMode::kShared);
  if (!guard || !guard.get_cache().value) {
    return;
  }
  const auto page = DirectoryPage::decode(*guard.get_cache().value);
  const auto position = page && page->has_children == 0 ? locate_entry(*page, name) : std::nullopt;
  const auto entry = position ? position->entry : std::nullopt;
  if (entry && !EntryTarget{.type = entry->type}.is_directory()) {
    locks.prefetch(make_resource(ResourceClass::kFile, entry->inode_address), LockMode::kExclusive);
  }
}

Task<> close_when_contended(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

Task<Status> Transaction::lock_unless_absorbed(ResourceId resource) {
  const std::string key = encode_key(*absorbable_name);
  prefetch_replaced_file(*session_.locks, resource, absorbable_name->name);
  TaskScope wait_scope;
  TaskScope watchers;
  for (const HeldLock& held : locks_) {
    if (held.resource > resource) {
      watchers.spawn(close_when_contended(held.guard, wait_scope));
    }
  }
  std::optional<LockGuard> guard =
      co_await wait_scope.run(session_.locks->acquire_unless_overwritten(resource, key));
  watchers.close();
  if (!guard) {
    abandoned_wait_count.add();
    locks_.push_back({resource, LockMode::kExclusive});
    co_return make_error(kRestart);
  }
  if (!*guard) {
    absorbed_rename_count.add();
    co_return make_error(kAbsorbed);
  }
  locks_.push_back({resource, LockMode::kExclusive, std::move(*guard)});
  co_return {};
}

Task<Status> announce_overwrite(const Directory& directory, HashedName name) {
  Transaction& transaction = directory.get_transaction();
  const DirectoryNode bucket =
      CO_TRY(co_await directory.find_bucket(name.hash, LockMode::kExclusive));
  transaction.run_after_commit(
      [&transaction, resource = bucket.resource, key = encode_key({directory.inode.id, name})] {
        transaction.get_guard(resource).record_overwrite(key);
      });
  co_return {};
}

}  // namespace tandemfs
