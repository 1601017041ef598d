#include "fs/directory/rename_absorption.h"

#include <fmt/format.h>

namespace tandemfs {
namespace {

// The key names the directory too, because a stale hint can lead to another directory's bucket.
std::string encode_key(InodeId directory, HashedName name) {
  return fmt::format("{:x}/{}", directory.number, name.text);
}

// After the kernel's lookup of the target, the node often has the bucket shared. It then knows the
// inode that it will replace, and can request both upgrades at once.
void prefetch_replaced_file(LockClient& locks, ResourceId bucket, HashedName name) {
  const LockGuard guard = locks.try_acquire(bucket, LockMode::kShared);
  if (!guard || !guard.get_cache().value) {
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

}  // namespace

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
