#include "fs/directory/attribute_cache.h"

#include "base/counter.h"
#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

Counter miss_count("fs.attribute_cache_misses");

// Returns null unless the image under `resource` is cached and durable.
SharedBytes find_durable_image(const TransactionContext& session, ResourceId resource) {
  const LockGuard guard = session.locks->try_acquire(resource, LockMode::kShared);
  return guard && guard.get_cache().visible_sequence <= session.journal->get_durable_sequence()
             ? guard.get_cache().value
             : nullptr;
}

// Returns null unless get_directory_attributes needs no message, no disk read and no flush.
SharedBytes find_root_with_times(const TransactionContext& session, ResourceId resource) {
  SharedBytes image = find_durable_image(session, resource);
  const auto root = image ? DirectoryView::decode(*image, resource) : std::nullopt;
  return root && root->sharing_state != kInSharedPeriod ? std::move(image) : nullptr;
}

}  // namespace

Result<CachedAttributes> AttributeCache::read_attributes(Transaction& transaction, InodeId id) {
  Directory directory(transaction);
  TRY(load_inode_into(transaction, id, LockMode::kShared, directory.inode));
  const ResourceId root_resource = directory.get_root_resource();
  SharedBytes root_image = find_root_with_times(transaction.get_session(), root_resource);
  Attributes attributes =
      TRY(root_image ? get_directory_attributes(directory) : directory.inode.get_attributes());
  miss_count.add();
  const bool is_complete = root_image != nullptr;
  Entry& entry = entries_[id.number % kEntryCount];
  entry = {transaction.get_guard(get_inode_resource(id)).get_cache().value,
           std::move(root_image),
           root_resource,
           {std::move(attributes), is_complete}};
  return entry.value;
}

const CachedAttributes* AttributeCache::find_attributes(const TransactionContext& session,
                                                        InodeId id) const {
  const Entry& entry = entries_[id.number % kEntryCount];
  return entry.inode_image && entry.value.attributes.id == id &&
                 find_durable_image(session, get_inode_resource(id)) == entry.inode_image &&
                 find_root_with_times(session, entry.root_resource) == entry.root_image
             ? &entry.value
             : nullptr;
}

}  // namespace tandemfs
