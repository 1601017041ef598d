#include "fs/directory/directory_writer.h"

#include "fs/directory/directory_contention.h"
#include "fs/directory/directory_merge.h"
#include "fs/directory/directory_structure.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/shared_period.h"

namespace tandemfs {
namespace {

// Above this level, the next node probably asks for a bucket before a deferred return.
constexpr uint16_t kMaxDeferredReturnContention = 3 * kContentionStep;

}  // namespace

Status set_directory_entry(const Directory& directory, HashedName name,
                           std::optional<EntryTarget> target, EntryChangeKind kind) {
  Transaction& transaction = directory.get_transaction();
  DirectoryContext& session = directory.get_session();
  const uint64_t hash = name.hash;
  DirectoryNode bucket = TRY(directory.find_bucket(hash, LockMode::kExclusive));
  const EntryPosition position = TRY(bucket.find_position(name));
  auto next = bucket.items.begin() + static_cast<ptrdiff_t>(position.offset);
  if (position.entry) {
    next = bucket.items.erase(next,
                              next + static_cast<ptrdiff_t>(position.entry->get_encoded_bytes()));
  }
  if (target) {
    const DirectoryEntry entry{hash, target->inode_address, target->type, name.text};
    const Bytes encoded = encode_entries({&entry, 1});
    bucket.items.insert(next, encoded.begin(), encoded.end());
  }
  const InodeId id = directory.inode.id;
  if (bucket.items.size() > DirectoryPage::kCapacity) {
    return transaction.restart_after([&session, id, hash, name_bytes = name.text.size()] {
      return split_full_bucket(session, id, hash, name_bytes);
    });
  }

  if (const std::optional<int64_t> period_id = directory.get_shared_period_id()) {
    record_shared_change(directory, *period_id, bucket);
  }
  if (!schedule_contention_split(directory, bucket, hash, kind,
                                 /*is_overwrite=*/position.entry && target) &&
      kind != EntryChangeKind::kCreation) {
    const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
    const bool is_shared = root.is_shared();
    if (is_shared || is_written_by_several_nodes(session, root)) {
      transaction.return_after_commit(
          bucket.resource,
          /*may_defer=*/is_shared && bucket.contention_count <= kMaxDeferredReturnContention);
      if (!is_shared) {
        transaction.return_after_commit(root.resource);
      }
    } else if (bucket.items.empty() && bucket.role == DirectoryRole::kBucket) {
      transaction.run_after_commit(
          [&session, id, hash] { schedule_bucket_merge(session, id, hash); });
    }
  }
  bucket.store_page(transaction);
  transaction.record_name_change({id.number, hash});
  return {};
}

}  // namespace tandemfs
