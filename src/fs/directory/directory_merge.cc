#include "fs/directory/directory_merge.h"

#include "base/counter.h"
#include "fs/directory/directory_structure.h"
#include "fs/directory/merge_policy.h"
#include "fs/directory/shared_period.h"

namespace tandemfs {
namespace {

Counter merge_count("fs.directory_merges");

// Of one transaction that empties a directory for its removal. Their reads run in parallel.
constexpr size_t kMaxMergedBucketCount = 48;
static_assert(kMaxMergedBucketCount + 1 <= SlotAllocator::kMaxFreedRunCount);

using Path = std::vector<DirectoryNode>;
using Children = std::vector<DirectoryChild>;

// Extends the subtree `child` over the adjacent range of the empty bucket `removed`.
Status merge_range(const Directory& directory, const DirectoryNode& root, DirectoryChild child,
                   const DirectoryNode& removed) {
  for (size_t depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    DirectoryNode node = TRY(directory.read_child(child, LockMode::kExclusive));
    const bool is_after_removed = node.first_hash > removed.last_hash;
    if (node.has_children != 0) {
      Children children = TRY(node.get_children());
      child = is_after_removed ? children.front() : children.back();
      children.front().first_hash = std::min(node.first_hash, removed.first_hash);
      node.items = encode_children(children);
    } else {
      ChangeSummary changes{root.change_time_ns};
      changes.add_changes(get_bucket_changes(node));
      changes.add_changes(get_bucket_changes(removed));
      set_bucket_changes(node, changes);
    }
    node.first_hash = std::min(node.first_hash, removed.first_hash);
    node.last_hash = std::max(node.last_hash, removed.last_hash);
    node.store_page(directory.get_transaction());
    if (node.has_children == 0) {
      return {};
    }
  }
  return report_corrupt_page(child.address);
}

// Removes the level of path[level], which has only `child` left.
Status collapse_index(const Directory& directory, Path& path, size_t level, DirectoryChild child) {
  Transaction& transaction = directory.get_transaction();
  DirectoryNode& index = path[level];
  if (level > 0) {
    DirectoryNode& parent = path[level - 1];
    TRY(transaction.acquire_lock(parent.resource, LockMode::kExclusive));
    Children siblings = TRY(parent.get_children());
    siblings[find_child_index(siblings, index.first_hash)] = child;
    parent.items = encode_children(siblings);
    parent.store_page(transaction);
    transaction.free_page(index.resource, index.get_address(), ChunkKind::kPages);
    return {};
  }
  // Renames in a directory of one page do not take the listing lock, so no scan may span this.
  TRY(transaction.acquire_lock(get_listing_resource(directory.inode.id), LockMode::kSharedWrite));
  DirectoryNode node = TRY(directory.read_child(child, LockMode::kExclusive));
  if (index.is_shared() && node.has_children == 0) {
    ChangeSummary changes{index.change_time_ns};
    changes.add_changes(get_bucket_changes(node));
    end_shared_period(transaction, index, changes);
  }
  index.has_children = node.has_children;
  index.items = std::move(node.items);
  index.store_page(transaction);
  transaction.free_page(node.resource, node.get_address(), ChunkKind::kPages);
  return {};
}

// Frees the empty buckets at the start of `siblings`, and extends the range and the changes of
// their predecessor `removed` over them. Returns their count.
Result<size_t> free_empty_siblings(const Directory& directory, const DirectoryNode& root,
                                   std::span<const DirectoryChild> siblings,
                                   DirectoryNode& removed) {
  Transaction& transaction = directory.get_transaction();
  siblings = {siblings.begin(), std::ranges::find_if(siblings, [](const DirectoryChild& child) {
                return child.is_index;
              })};
  Status status;
  for (const DirectoryChild& child : siblings) {
    const auto image =
        transaction.read_locked_image(get_child_resource(child), LockMode::kExclusive, kBlockBytes);
    if (!image && image.error().code == kRestart) {
      status = make_error(kRestart);
    }
  }
  TRY(status);
  size_t freed_count = 0;
  for (const DirectoryChild& child : siblings) {
    const DirectoryView bucket = TRY(directory.read_child(child, LockMode::kExclusive));
    if (!bucket.items.empty()) {
      break;
    }
    if (bucket.first_hash != removed.last_hash + 1) {
      return report_corrupt_page(child.address);
    }
    ChangeSummary changes{root.change_time_ns};
    changes.add_changes(get_bucket_changes(removed));
    changes.add_changes(get_bucket_changes(bucket));
    set_bucket_changes(removed, changes);
    removed.last_hash = bucket.last_hash;
    transaction.free_page(bucket.resource, child.address, ChunkKind::kPages);
    ++freed_count;
  }
  return freed_count;
}

// Merges the bucket at the end of `path` and the empty ones after it, at most `max_count` in all.
// Returns false if that bucket is the root or is not empty.
Result<bool> merge_buckets(const Directory& directory, Path& path, size_t max_count) {
  DirectoryNode& bucket = path.back();
  if (path.size() == 1 || !bucket.items.empty()) {
    return false;
  }
  Transaction& transaction = directory.get_transaction();
  if (path.front().is_shared()) {  // No scan for the sum of the buckets' changes may span a merge.
    TRY(transaction.acquire_lock(directory.get_root_upgrade_resource(), LockMode::kShared));
  }
  const size_t parent_level = path.size() - 2;
  DirectoryNode& parent = path[parent_level];
  TRY(transaction.acquire_lock(parent.resource, LockMode::kExclusive));
  TRY(transaction.acquire_lock(bucket.resource, LockMode::kExclusive));
  Children children = TRY(parent.get_children());
  if (children.size() < 2) {
    return report_corrupt_page(parent.get_address());
  }
  const size_t index = find_child_index(children, bucket.first_hash);
  // The parent keeps at least one child.
  const size_t sibling_count =
      std::min({max_count - 1, children.size() - index - 1, children.size() - 2});
  const size_t merged_count =
      1 + TRY(free_empty_siblings(directory, path.front(),
                                  std::span(children).subspan(index + 1, sibling_count), bucket));
  const auto first_merged = children.begin() + static_cast<ptrdiff_t>(index);
  children.erase(first_merged, first_merged + static_cast<ptrdiff_t>(merged_count));
  children.front().first_hash = parent.first_hash;
  TRY(merge_range(directory, path.front(), children[index == 0 ? 0 : index - 1], bucket));
  transaction.free_page(bucket.resource, bucket.get_address(), ChunkKind::kPages);
  if (children.size() == 1) {
    TRY(collapse_index(directory, path, parent_level, children.front()));
  } else {
    parent.items = encode_children(children);
    parent.store_page(transaction);
  }
  transaction.run_after_commit([merged_count] { merge_count.add(merged_count); });
  return true;
}

Task<Status> merge_empty_buckets(DirectoryContext& session, InodeId id, uint64_t hash,
                                 int64_t max_change_time_ns, bool merges_run,
                                 size_t max_step_count) {
  return restructure_directory(session, id, [=](const Directory& directory) -> Result<bool> {
    // A listing's merges take seconds. They end if other nodes have begun to write meanwhile.
    if (max_change_time_ns != INT64_MAX) {
      const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
      const auto limit_ns = get_mergeable_change_time_ns(directory.get_session(), root);
      if (!limit_ns || *limit_ns < max_change_time_ns) {
        return true;
      }
    }
    Path path = TRY(directory.read_path(hash));
    if (path.back().contention_time_ns > max_change_time_ns) {
      return true;
    }
    const bool has_merged = TRY(merge_buckets(directory, path, max_step_count));
    return !has_merged || !merges_run;
  });
}

// One at a time: concurrent merges of one run of empty buckets all need the same next neighbor,
// so each step would restart all of them. A listing's are in random order, because a sweep leaves
// one bucket with much of the hash range, at which all writers queue if they return before its end.
Task<> run_pending_merges(DirectoryContext& session, InodeId id) {
  std::map<uint64_t, int64_t>& hashes = session.pending_merges.at(id);
  LockGuard merge_guard;
  while (!hashes.empty()) {
    // The successor of a random hash would favor the neighbor of the widest bucket.
    const auto index = static_cast<ptrdiff_t>(generate_random() % hashes.size());
    const auto merge = hashes.extract(std::next(hashes.begin(), index));
    // Nodes that merge at once queue for the root, and returning writers would wait for them all.
    if (merge.mapped() != INT64_MAX && !merge_guard) {
      merge_guard = co_await session.locks->acquire(
          make_resource(ResourceClass::kMerge, get_inode_address(id)), LockMode::kExclusive);
    }
    const bool merges_run = merge.mapped() == INT64_MAX || hashes.empty();
    // The only failure is corruption, which has been logged.
    std::ignore = co_await merge_empty_buckets(session, id, merge.key(), merge.mapped(), merges_run,
                                               /*max_step_count=*/1);
  }
  session.pending_merges.erase(id);
}

}  // namespace

void schedule_bucket_merge(DirectoryContext& session, InodeId id, uint64_t hash,
                           int64_t max_change_time_ns) {
  const auto [entry, is_new] = session.pending_merges.try_emplace(id);
  entry->second[hash] = max_change_time_ns;
  if (is_new) {
    session.scope.spawn(run_pending_merges(session, id));
  }
}

Status require_empty_directory(const Directory& directory) {
  const Path path = TRY(directory.read_path(0));
  if (!path.back().items.empty()) {
    return make_error(ENOTEMPTY);
  }
  if (path.size() == 1) {
    return {};
  }
  Transaction& transaction = directory.get_transaction();
  return transaction.restart_after(
      [&session = transaction.get_session<DirectoryContext>(), id = directory.inode.id] {
        return merge_empty_buckets(session, id, 0, INT64_MAX, /*merges_run=*/true,
                                   kMaxMergedBucketCount);
      });
}

}  // namespace tandemfs
