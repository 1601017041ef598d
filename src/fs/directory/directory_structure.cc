#include "fs/directory/directory_structure.h"

#include "fs/directory/directory_split.h"

namespace tandemfs {

Task<Status> restructure_directory(DirectoryContext& session, InodeId id, RestructuringStep step,
                                   uint64_t page_count) {
  const auto body = [&](Transaction& transaction) -> Result<bool> {
    TRY(transaction.claim_units(ChunkKind::kPages, page_count));
    const Directory directory = TRY(Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      return true;
    }
    return step(directory);
  };
  Result<bool> is_done = false;
  while (is_done && !*is_done) {
    is_done = co_await run_transaction(session, body);
  }
  if (!is_done && is_done.error().code != ESTALE) {
    co_return tl::unexpected(is_done.error());
  }
  co_return {};
}

Task<Status> split_full_bucket(DirectoryContext& session, InodeId id, uint64_t hash,
                               size_t name_bytes) {
  const size_t entry_bytes = DirectoryEntry().get_encoded_bytes() + name_bytes;
  bool was_root_full = false;
  const auto step = [&](const Directory& directory) -> Result<bool> {
    Transaction& transaction = directory.get_transaction();
    // If another split came first, leave the root's queue without waiting for any other page.
    if (std::exchange(was_root_full, false)) {
      const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
      if (root.has_children != 0) {
        return false;
      }
    }
    std::vector<DirectoryNode> path = TRY(directory.read_path(hash));
    DirectoryNode& bucket = path.back();
    if (bucket.items.size() + entry_bytes <= DirectoryPage::kCapacity) {
      return true;
    }
    const auto indexes = std::span(path).first(path.size() - 1);
    was_root_full = indexes.empty();
    if (!indexes.empty()) {
      const bool has_capacity =
          TRY(ensure_index_capacity(directory, indexes, 1, SplitCause::kCapacity));
      if (!has_capacity) {
        return false;
      }
    }
    TRY(split_node(transaction, indexes.empty() ? bucket : indexes.back(), bucket, 2,
                   SplitCause::kCapacity));
    return true;
  };
  co_return co_await restructure_directory(session, id, step);
}

}  // namespace tandemfs
