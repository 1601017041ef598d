#include "fs/directory/rename_coalescing.h"

#include <fmt/format.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

// From the lookup of a target to the rename. The kernel looks a changed name up twice.
constexpr Duration kMaxRenameDelay = std::chrono::milliseconds(1);

Counter held_bucket_count("fs.buckets_held_for_renames");

// The key names the directory too, because a stale hint can lead to another directory's bucket.
std::string encode_key(InodeId directory, HashedName name) {
  return fmt::format("{:x}/{}", directory.number, name.text);
}

// After the kernel's lookup of the target, the node often has the bucket shared. It then knows the
// inode that it will replace, and can request both upgrades at once. After a wait for the bucket,
// the rename is more likely to be coalesced.
void prefetch_replaced_file(LockClient& locks, ResourceId bucket, HashedName name) {
  const LockGuard guard = locks.try_acquire(bucket, LockMode::kShared);
  if (!guard || !guard.get_cache().value || guard.has_contention_flag()) {
    return;
  }
  const auto page = DirectoryView::decode(*guard.get_cache().value, bucket);
  const auto position =
      page && page->has_children == 0 ? locate_entry(page->items, name) : std::nullopt;
  const auto entry = position ? position->entry : std::nullopt;
  if (entry && !EntryTarget{.type = entry->type}.is_directory()) {
    locks.prefetch(make_resource(ResourceClass::kFile, entry->inode_address), LockMode::kExclusive);
  }
}

// The next holder needs `file` exclusively, and would otherwise have to revoke it.
Task<> hold_bucket(LockClient& locks, LockGuard bucket, ResourceId file) {
  held_bucket_count.add();
  co_await bucket.postpone_revocation(kMaxRenameDelay);
  if (const LockGuard guard = locks.try_acquire(file, LockMode::kShared)) {
    guard.return_when_idle();
  }
}

}  // namespace

Status hold_bucket_for_rename(const Directory& directory, HashedName name, ResourceId file) {
  Transaction& transaction = directory.get_transaction();
  const DirectoryView bucket = TRY(directory.find_bucket(name.hash, LockMode::kShared));
  const LockGuard& guard = transaction.get_guard(bucket.resource);
  if (bucket.role == DirectoryRole::kBucket &&
      (guard.is_revoked() || guard.has_contention_flag()) &&
      directory.get_session().locks->get_cached_mode(bucket.resource) == LockMode::kShared) {
    transaction.run_after_commit([&transaction, resource = bucket.resource, file] {
      auto& session = transaction.get_session<DirectoryContext>();
      session.scope.spawn_inline(
          hold_bucket(*session.locks, transaction.take_guard(resource), file));
    });
  }
  return {};
}

std::string OverwrittenName::prepare_wait(LockClient& locks, ResourceId bucket) const {
  prefetch_replaced_file(locks, bucket, name_);
  return encode_key(directory_, name_);
}

Status announce_overwrite(const Directory& directory, HashedName name) {
  Transaction& transaction = directory.get_transaction();
  const DirectoryView bucket = TRY(directory.find_bucket(name.hash, LockMode::kExclusive));
  transaction.run_after_commit(
      [&transaction, resource = bucket.resource, key = encode_key(directory.inode.id, name)] {
        transaction.get_guard(resource).record_overwrite(key);
      });
  return {};
}

}  // namespace tandemfs
