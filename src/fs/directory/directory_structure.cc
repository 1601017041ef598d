#include "fs/directory/directory_structure.h"

#include "fs/directory/directory_split.h"

namespace tandemfs {
namespace {

// The callers of split_full_bucket would retry forever if a bucket contradicted its index.
Status check_cached_bucket(const Directory& directory, const IndexPath& path) {
  if (path.indexes.empty() || directory.get_session().locks->get_cached_mode(
                                  get_child_resource(path.child)) != LockMode::kExclusive) {
    return {};
  }
  const DirectoryView bucket = TRY(directory.read_child(path.child, LockMode::kShared));
  if (bucket.last_hash - bucket.first_hash != path.bucket_width) {
    return report_corrupt_page(path.child.address);
  }
  return {};
}

}  // namespace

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

uint64_t get_child_width(const DirectoryNode& parent, std::span<const DirectoryChild> children,
                         size_t index) {
  const bool is_last = index + 1 == children.size();
  return (is_last ? parent.last_hash : children[index + 1].first_hash - 1) -
         children[index].first_hash;
}

Result<IndexPath> read_index_path(const Directory& directory, uint64_t hash) {
  IndexPath path;
  DirectoryNode node = TRY(directory.read_root(LockMode::kShared));
  while (node.has_children != 0) {
    const std::vector<DirectoryChild> children = TRY(node.get_children());
    path.child_index = find_child_index(children, hash);
    path.child = children[path.child_index];
    path.bucket_width = get_child_width(node, children, path.child_index);
    path.indexes.push_back(std::move(node));
    if (!path.child.is_index) {
      break;
    }
    node = TRY(directory.read_child(path.child, LockMode::kShared));
    if (!node.covers_hash(hash) || path.indexes.size() + 1 == kMaxDirectoryDepth) {
      return report_corrupt_page(path.child.address);
    }
  }
  return path;
}

Task<Status> split_full_bucket(DirectoryContext& session, InodeId id, uint64_t hash,
                               uint64_t bucket_width, size_t name_bytes) {
  const size_t entry_bytes = DirectoryEntry().get_encoded_bytes() + name_bytes;
  const auto step = [&](const Directory& directory) -> Result<bool> {
    Transaction& transaction = directory.get_transaction();
    // For a contended index. A later wait for them would give up the turn at its lock.
    if (session.hints.is_shared(directory.inode.directory_root_address)) {
      TRY(transaction.claim_units(ChunkKind::kPages, kContentionSplitWays));
    }
    IndexPath path = TRY(read_index_path(directory, hash));
    // If another split came first, leave the queue without waiting for any other page.
    if (path.bucket_width != bucket_width) {
      TRY(check_cached_bucket(directory, path));
      return true;
    }
    const bool is_root = path.indexes.empty();
    if (!is_root) {
      const bool has_capacity =
          TRY(ensure_index_capacity(directory, path.indexes, 1, SplitCause::kCapacity));
      if (!has_capacity) {
        return false;
      }
    }
    DirectoryNode bucket = TRY(is_root ? directory.read_root(LockMode::kShared)
                                       : directory.read_child(path.child, LockMode::kExclusive));
    if (bucket.items.size() + entry_bytes > DirectoryPage::kCapacity) {
      TRY(split_node(transaction, is_root ? bucket : path.indexes.back(), bucket, 2,
                     SplitCause::kCapacity));
    }
    return true;
  };
  co_return co_await restructure_directory(session, id, step);
}

}  // namespace tandemfs
