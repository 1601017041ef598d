#include "fs/directory_structure.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter split_count("fs.directory_splits");
Counter index_split_count("fs.directory_index_splits");
Counter contention_split_count("fs.directory_contention_splits");
Counter merge_count("fs.directory_merges");

// One transaction can claim at most 32 scattered pages (kMaxRunCounts in ledger.cc).
constexpr uint64_t kContentionSplitWays = 16;
// Each listing reads every bucket, so contention alone creates no more than this many.
constexpr uint64_t kMaxContentionBucketCount = 4096;

using Path = std::vector<DirectoryNode>;
using Children = std::vector<DirectoryChild>;

// Divides the content of `node` into `part_count` pages that have no address yet.
Result<std::vector<DirectoryNode>> divide_node(const DirectoryNode& node, uint64_t part_count) {
  DirectoryNode blank;
  blank.inode_address = node.inode_address;
  blank.inode_generation = node.inode_generation;
  blank.has_children = node.has_children;
  blank.role = node.has_children != 0 ? DirectoryRole::kIndex : DirectoryRole::kBucket;
  blank.contention_time_ns = node.contention_time_ns;
  std::vector<DirectoryNode> parts(part_count, blank);
  parts.front().rename_count = node.rename_count;
  if (node.has_children != 0) {
    const Children children = TRY(node.get_children());
    for (size_t index = 0; index < part_count; ++index) {
      const size_t first = children.size() * index / part_count;
      const size_t end = children.size() * (index + 1) / part_count;
      parts[index].first_hash = children[first].first_hash;
      parts[index].last_hash =
          end < children.size() ? children[end].first_hash - 1 : node.last_hash;
      parts[index].items = encode_children(std::span(children).subspan(first, end - first));
    }
    return parts;
  }
  // The hash is keyed, so equal ranges get equal shares whatever the names are.
  const uint64_t width = (node.last_hash - node.first_hash + 1) / part_count;
  if (width == 0) {
    return make_error(ENOSPC);
  }
  const auto entries = TRY(node.get_entries());
  auto first = entries.begin();
  for (size_t index = 0; index < part_count; ++index) {
    DirectoryNode& part = parts[index];
    part.first_hash = node.first_hash + index * width;
    part.last_hash = index + 1 < part_count ? part.first_hash + width - 1 : node.last_hash;
    const auto end = std::ranges::upper_bound(entries, part.last_hash, {}, &DirectoryEntry::hash);
    part.items = encode_entries({first, end});
    first = end;
  }
  return parts;
}

// Splits path[level], whose parent has room. The root instead moves its content one level down.
Task<Status> split_node(Transaction& transaction, Path& path, size_t level, uint64_t part_count) {
  DirectoryNode& node = path[level];
  DirectoryNode& parent = path[level == 0 ? 0 : level - 1];
  CO_TRY(co_await transaction.lock(parent.resource, LockMode::kExclusive));
  CO_TRY(co_await transaction.lock(node.resource, LockMode::kExclusive));
  auto parts = CO_TRY(divide_node(node, part_count));
  CO_TRY(transaction.claim_units(ChunkKind::kPages, level == 0 ? part_count : part_count - 1));

  Children new_children;
  for (const DirectoryNode& part : parts) {
    uint64_t address = node.get_address();
    if (level == 0 || !new_children.empty()) {
      address = CO_TRY(transaction.allocate_unit(ChunkKind::kPages));
    }
    new_children.push_back({part.first_hash, address, part.has_children});
  }
  for (const DirectoryChild& child : new_children) {
    transaction.get_session().locks->prefetch(get_child_resource(child), LockMode::kExclusive);
  }
  for (size_t index = 0; index < part_count; ++index) {
    parts[index].resource = get_child_resource(new_children[index]);
    CO_TRY(co_await transaction.lock(parts[index].resource, LockMode::kExclusive));
    parts[index].store(transaction);
  }

  if (level == 0) {
    parent.has_children = 1;
    parent.rename_count = 0;
    parent.items = encode_children(new_children);
  } else {
    Children children = CO_TRY(parent.get_children());
    const auto index = static_cast<ptrdiff_t>(find_child_index(children, node.first_hash));
    children.insert(children.begin() + index + 1, new_children.begin() + 1, new_children.end());
    parent.items = encode_children(children);
  }
  parent.store(transaction);
  if (part_count > 2) {  // Other nodes are waiting for these pages.
    for (const DirectoryNode& part : parts) {
      transaction.return_after_commit(part.resource);
    }
    transaction.return_after_commit(parent.resource);
  }
  co_return {};
}

// Every writer of a shared directory holds the root's lock, so splitting a bucket directly below
// the root stalls them all. Index pages are only hints, and can change without that.
bool should_move_buckets_from_root(const DirectoryNode& root) {
  const auto children = decode_children(root);
  return root.write_window_end_ns != 0 && children && children->size() >= 4 &&
         std::ranges::none_of(*children,
                              [](const DirectoryChild& child) { return child.is_index; });
}

// Splits the bucket at the end of `path` and returns true, or first makes room in an index.
Task<Result<bool>> split_next_node(Transaction& transaction, Path& path, uint64_t bucket_ways) {
  size_t level = path.size() - 1;
  uint64_t part_count = bucket_ways;
  while (level > 0 && path[level - 1].items.size() / sizeof(DirectoryChild) + part_count - 1 >
                          kMaxDirectoryChildCount) {
    --level;
    part_count = 2;
  }
  if (level == 1 && should_move_buckets_from_root(path.front())) {
    level = 0;
    part_count =
        std::min(path.front().items.size() / sizeof(DirectoryChild), kContentionSplitWays) / 2;
  }
  CO_TRY(co_await split_node(transaction, path, level, part_count));
  const bool is_bucket = level + 1 == path.size();
  transaction.run_after_commit(
      [is_bucket] { (is_bucket ? split_count : index_split_count).add(); });
  co_return is_bucket;
}

// Runs transactions on the path to the bucket of `hash` until `step` returns true. A directory
// that has been removed ends them too. Each restart queues again for a contended lock, which
// claiming `page_count` pages first and locking the root in `root_mode` at once can avoid.
template <typename Step>
Task<Status> restructure_path(Session& session, InodeId id, uint64_t hash, Step step,
                              uint64_t page_count = 0, LockMode root_mode = LockMode::kShared) {
  const auto body = [&](Transaction& transaction) -> Task<Result<bool>> {
    CO_TRY(transaction.claim_units(ChunkKind::kPages, page_count));
    const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      co_return true;
    }
    CO_TRY(co_await transaction.lock(directory.get_root_resource(), root_mode));
    Path path = CO_TRY(co_await directory.read_path(hash, LockMode::kShared));
    co_return co_await step(directory, path);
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

// Extends the subtree `child` over the adjacent range of the empty bucket `removed`.
Task<Status> absorb_range(const Directory& directory, DirectoryChild child,
                          const DirectoryNode& removed) {
  for (size_t depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    DirectoryNode node = CO_TRY(co_await directory.read_child(child, LockMode::kExclusive));
    const bool is_after_removed = node.first_hash > removed.last_hash;
    if (node.has_children != 0) {
      Children children = CO_TRY(node.get_children());
      child = is_after_removed ? children.front() : children.back();
      children.front().first_hash = std::min(node.first_hash, removed.first_hash);
      node.items = encode_children(children);
    } else {
      node.rename_count += removed.rename_count;
    }
    node.first_hash = std::min(node.first_hash, removed.first_hash);
    node.last_hash = std::max(node.last_hash, removed.last_hash);
    node.store(directory.get_transaction());
    if (node.has_children == 0) {
      co_return {};
    }
  }
  co_return report_corrupt_page(child.address);
}

// Removes the level of path[level], which has only `child` left.
Task<Status> collapse_index(const Directory& directory, Path& path, size_t level,
                            DirectoryChild child) {
  Transaction& transaction = directory.get_transaction();
  DirectoryNode& index = path[level];
  if (level > 0) {
    DirectoryNode& parent = path[level - 1];
    CO_TRY(co_await transaction.lock(parent.resource, LockMode::kExclusive));
    Children siblings = CO_TRY(parent.get_children());
    siblings[find_child_index(siblings, index.first_hash)] = child;
    parent.items = encode_children(siblings);
    parent.store(transaction);
    transaction.free_page(index.resource, index.get_address(), ChunkKind::kPages);
    co_return {};
  }
  // Renames in a directory of one page do not take the listing lock, so no scan may span this.
  CO_TRY(
      co_await transaction.lock(get_listing_resource(directory.inode.id), LockMode::kSharedWrite));
  DirectoryNode node = CO_TRY(co_await directory.read_child(child, LockMode::kExclusive));
  index.has_children = node.has_children;
  index.rename_count = node.rename_count;
  index.items = std::move(node.items);
  index.store(transaction);
  transaction.free_page(node.resource, node.get_address(), ChunkKind::kPages);
  co_return {};
}

// Returns false if the bucket at the end of `path` is the root or is not empty.
Task<Result<bool>> merge_bucket(const Directory& directory, Path& path) {
  const DirectoryNode& bucket = path.back();
  if (path.size() == 1 || !bucket.items.empty()) {
    co_return false;
  }
  Transaction& transaction = directory.get_transaction();
  const size_t parent_level = path.size() - 2;
  DirectoryNode& parent = path[parent_level];
  CO_TRY(co_await transaction.lock(parent.resource, LockMode::kExclusive));
  CO_TRY(co_await transaction.lock(bucket.resource, LockMode::kExclusive));
  Children children = CO_TRY(parent.get_children());
  if (children.size() < 2) {
    co_return report_corrupt_page(parent.get_address());
  }
  const size_t index = find_child_index(children, bucket.first_hash);
  children.erase(children.begin() + static_cast<ptrdiff_t>(index));
  children.front().first_hash = parent.first_hash;
  CO_TRY(co_await absorb_range(directory, children[index == 0 ? 0 : index - 1], bucket));
  transaction.free_page(bucket.resource, bucket.get_address(), ChunkKind::kPages);
  if (children.size() == 1) {
    CO_TRY(co_await collapse_index(directory, path, parent_level, children.front()));
  } else {
    parent.items = encode_children(children);
    parent.store(transaction);
  }
  transaction.run_after_commit([] { merge_count.add(); });
  co_return true;
}

Task<Status> merge_empty_buckets(Session& session, InodeId id, uint64_t hash,
                                 int64_t max_change_time_ns = INT64_MAX) {
  return restructure_path(
      session, id, hash,
      [max_change_time_ns](const Directory& directory, Path& path) -> Task<Result<bool>> {
        if (path.back().contention_time_ns > max_change_time_ns) {
          co_return true;
        }
        const bool has_merged = CO_TRY(co_await merge_bucket(directory, path));
        co_return !has_merged;
      });
}

// One at a time: concurrent merges of one run of empty buckets all need the same next neighbor,
// so each step would restart all of them.
Task<> run_pending_merges(Session& session, InodeId id) {
  std::map<uint64_t, int64_t>& hashes = session.pending_merges.at(id);
  while (!hashes.empty()) {
    const auto merge = hashes.extract(hashes.begin());
    // The only failure is corruption, which has been logged.
    std::ignore = co_await merge_empty_buckets(session, id, merge.key(), merge.mapped());
  }
  session.pending_merges.erase(id);
}

}  // namespace

Task<Status> split_full_bucket(Session& session, InodeId id, uint64_t hash, size_t name_bytes) {
  const size_t entry_bytes = DirectoryEntry().get_encoded_bytes() + name_bytes;
  return restructure_path(
      session, id, hash,
      [entry_bytes](const Directory& directory, Path& path) -> Task<Result<bool>> {
        if (path.back().items.size() + entry_bytes <= DirectoryPage::kCapacity) {
          co_return true;
        }
        co_return co_await split_next_node(directory.get_transaction(), path, 2);
      });
}

bool can_split_for_contention(const DirectoryNode& bucket) {
  return bucket.last_hash - bucket.first_hash >= 2 * (kMaxNameHash / kMaxContentionBucketCount);
}

Task<> split_contended_bucket(Session& session, InodeId id, uint64_t hash, uint64_t width) {
  const uint64_t ways =
      std::min(kContentionSplitWays, width / (kMaxNameHash / kMaxContentionBucketCount));
  const auto step = [width, ways](const Directory& directory, Path& path) -> Task<Result<bool>> {
    if (path.back().last_hash - path.back().first_hash < width) {
      co_return true;
    }
    contention_split_count.add();
    co_return co_await split_next_node(directory.get_transaction(), path, ways);
  };
  const LockMode root_mode = width == kMaxNameHash ? LockMode::kExclusive : LockMode::kShared;
  // Without space for the new pages, the bucket stays as it is.
  std::ignore = co_await restructure_path(session, id, hash, step, ways, root_mode);
}

void schedule_bucket_merge(Session& session, InodeId id, uint64_t hash,
                           int64_t max_change_time_ns) {
  const auto [entry, is_new] = session.pending_merges.try_emplace(id);
  entry->second[hash] = max_change_time_ns;
  if (is_new) {
    session.scope.spawn(run_pending_merges(session, id));
  }
}

Task<Status> require_empty_directory(const Directory& directory) {
  const Path path = CO_TRY(co_await directory.read_path(0, LockMode::kShared));
  if (!path.back().items.empty()) {
    co_return make_error(ENOTEMPTY);
  }
  if (path.size() == 1) {
    co_return {};
  }
  Transaction& transaction = directory.get_transaction();
  co_return transaction.restart_after(
      [&session = transaction.get_session(), id = directory.inode.id] {
        return merge_empty_buckets(session, id, 0);
      });
}

}  // namespace tandemfs
