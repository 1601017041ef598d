#include "fs/directory/directory_writer.h"

#include "fs/directory/directory_contention.h"
#include "fs/directory/directory_merge.h"
#include "fs/directory/directory_structure.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/shared_period.h"
#include "fs/directory/slice_review.h"

namespace tandemfs {
namespace {

// Above this level, the next node probably asks for a bucket before a deferred return.
constexpr uint16_t kMaxDeferredReturnContention = 3 * kContentionStep;
// In a shared period, a node keeps a bucket whose previous changes, this many, were its own.
constexpr uint8_t kOwnBucketChangeCount = 2;

void record_inserter(const DirectoryContext& session, DirectoryFields& bucket) {
  const auto inserter = static_cast<uint16_t>(session.node.options.node_id + 1);
  bucket.has_several_inserters = bucket.last_inserter != 0 && bucket.last_inserter != inserter;
  bucket.last_inserter = inserter;
}

// Returns whether this node is likely to make the next change of `bucket` too.
bool record_bucket_writer(const DirectoryContext& session, DirectoryFields& bucket) {
  const uint32_t writer = session.node.options.node_id + 1;
  if (std::exchange(bucket.last_writer, writer) != writer) {
    bucket.migration_count = kOwnBucketChangeCount;
  } else if (bucket.migration_count > 0) {
    --bucket.migration_count;
  }
  return bucket.migration_count == 0 && bucket.contention_count < kContentionStep;
}

}  // namespace

Status set_directory_entry(const Directory& directory, HashedName name,
                           std::optional<EntryTarget> target, EntryChangeKind kind) {
  Transaction& transaction = directory.get_transaction();
  DirectoryContext& session = directory.get_session();
  const uint64_t hash = name.hash;
  const InodeId id = directory.inode.id;
  if (target) {
    TRY(withdraw_conflicting_proposal(directory, name));
  }
  DirectoryView bucket = TRY(directory.find_bucket(hash, LockMode::kExclusive));
  const EntryPosition position = TRY(bucket.find_position(name));
  CHECK(position.entry || target);
  const size_t entry_bytes = DirectoryEntry::kHeaderBytes + name.text.size();
  const size_t added_bytes = position.entry ? 0 : entry_bytes;
  if (bucket.items.size() + added_bytes > DirectoryPage::kCapacity) {
    if (bucket.role == DirectoryRole::kRoot) {
      split_full_root_before_its_queue(directory);
    }
    sample_split_for_review(directory, name, SplitCause::kCapacity);
    return transaction.restart_after(std::bind_front(split_full_bucket, std::ref(session), id, hash,
                                                     bucket.last_hash - bucket.first_hash,
                                                     name.text.size()));
  }

  const DirectoryView root =
      bucket.role == DirectoryRole::kRoot ? bucket : TRY(directory.read_root(LockMode::kShared));
  const bool is_shared = root.is_shared();
  if (is_shared) {
    record_shared_change(directory, root.change_time_ns, bucket);
  }
  if (target) {
    record_inserter(session, bucket);
  }
  if (!schedule_contention_split(directory, bucket, name, kind,
                                 /*is_overwrite=*/position.entry && target) &&
      kind != EntryChangeKind::kCreation && !(is_shared && record_bucket_writer(session, bucket))) {
    if (is_shared) {
      transaction.return_after_commit(
          bucket.resource, /*may_defer=*/bucket.contention_count <= kMaxDeferredReturnContention);
    } else if (is_written_by_several_nodes(session, root)) {
      // All writers need the root, so one recent wait predicts the next.
      const bool may_defer =
          (bucket.role == DirectoryRole::kRoot ? bucket : root).contention_count < kContentionStep;
      transaction.return_after_commit(bucket.resource, may_defer);
      transaction.return_after_commit(root.resource, may_defer);
    } else if (!target && bucket.items.size() == entry_bytes &&
               bucket.role == DirectoryRole::kBucket) {
      transaction.run_after_commit(
          [&session, id, hash] { schedule_bucket_merge(session, id, hash); });
    }
  }
  Bytes image = bucket.encode(transaction, added_bytes);
  if (target) {
    store_entry(image, bucket.items.size(), position,
                {hash, target->inode_address, target->type, name.text});
  } else {
    remove_entry(image, bucket.items.size(), position);
  }
  transaction.write_image(bucket.resource, bucket.get_address(), std::move(image));
  transaction.record_name_change(directory.make_name_key(name));
  // A watch can start between this run of the body and the commit.
  transaction.run_after_commit([&session, id, text = name.text, is_addition = target.has_value()] {
    session.name_event_publisher.record_change(id, text, is_addition);
  });
  return {};
}

void remove_directory_link(Transaction& transaction, Inode& directory) {
  remove_link(transaction, directory);
  transaction.run_after_commit(
      [&session = transaction.get_session<DirectoryContext>(), id = directory.id] {
        session.name_event_publisher.record_removal(id);
      });
}

}  // namespace tandemfs
