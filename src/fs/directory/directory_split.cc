#include "fs/directory/directory_split.h"

#include <deque>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter split_count("fs.directory_splits");
Counter index_split_count("fs.directory_index_splits");
Counter added_level_count("fs.directory_levels_added_below_root");
Counter partial_level_count("fs.directory_partial_levels");
Counter contended_index_count("fs.directory_contended_index_splits");

static_assert(kContentionSplitWays <= SlotAllocator::kMaxPageRunCount);
constexpr uint64_t kAddedLevelWays = 4;
// Enough for 10^9 buckets. Merges can leave a deep and narrow tree, which must not grow deeper.
constexpr size_t kMaxSharedIndexDepth = 6;
// An index for which this many other nodes are queued moves its buckets into several new ones.
constexpr uint32_t kLongIndexQueueLength = 3;
constexpr size_t kMinBucketsPerNewIndex = 4;

using Children = std::vector<DirectoryChild>;

// Divides the content of `node` into `part_count` pages that have no address yet.
Result<std::vector<DirectoryNode>> divide_node(const DirectoryNode& node, uint64_t part_count,
                                               SplitCause cause,
                                               std::optional<uint64_t> group_hash) {
  DirectoryNode blank;
  blank.inode_address = node.inode_address;
  blank.inode_generation = node.inode_generation;
  blank.has_children = node.has_children;
  blank.role = node.has_children != 0 ? DirectoryRole::kIndex : DirectoryRole::kBucket;
  blank.contention_time_ns = node.contention_time_ns;
  if (node.role == DirectoryRole::kBucket && cause == SplitCause::kCapacity) {
    blank.last_writer = node.last_writer;
    blank.migration_count = node.migration_count;
  }
  std::vector<DirectoryNode> parts(part_count, blank);
  if (node.role == DirectoryRole::kBucket) {
    set_bucket_changes(parts.front(), get_bucket_changes(node));
  }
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
  const auto entries = TRY(node.get_entries());
  const std::vector<uint64_t> boundaries =
      TRY(choose_split_boundaries(node, entries, part_count, cause, group_hash));
  auto first = entries.begin();
  for (size_t index = 0; index < part_count; ++index) {
    DirectoryNode& part = parts[index];
    part.first_hash = boundaries[index];
    part.last_hash = index + 1 < part_count ? boundaries[index + 1] - 1 : node.last_hash;
    const auto end = std::ranges::upper_bound(entries, part.last_hash, {}, &DirectoryEntry::hash);
    part.items = encode_entries({first, end});
    first = end;
  }
  return parts;
}

// The pages that one transaction adds to a directory.
class NewPages {
 public:
  NewPages(Transaction& transaction, SplitCause cause) : transaction_(transaction), cause_(cause) {}

  // Requests all locks at once, with those of `resources`, and then waits for them in lock order.
  Status allocate_and_lock(uint64_t index_count, uint64_t bucket_count,
                           std::vector<ResourceId> resources = {}) {
    for (uint64_t index = 0; index < index_count + bucket_count; ++index) {
      const bool is_index = index < index_count;
      const uint64_t address = TRY(transaction_.allocate_unit(ChunkKind::kPages));
      resources.push_back(get_child_resource({.address = address, .is_index = is_index}));
      (is_index ? indexes_ : buckets_).push_back(resources.back());
    }
    Status status;
    for (const ResourceId resource : resources) {
      if (!transaction_.acquire_lock(resource, LockMode::kExclusive)) {
        status = make_error(kRestart);
      }
    }
    return status;
  }

  // Stores the parts of `node`. The first page of its kind is `reused_page`, unless that is 0.
  Result<Children> store_parts(const DirectoryNode& node, ResourceId reused_page,
                               uint64_t part_count, uint64_t buckets_per_part,
                               std::optional<uint64_t> group_hash = {}) {
    Children children;
    auto parts = TRY(divide_node(node, part_count, cause_, group_hash));
    for (DirectoryNode& part : parts) {
      if (buckets_per_part != 0) {
        part.items = encode_children(
            TRY(store_parts(part, std::exchange(reused_page, 0), buckets_per_part, 0)));
        part.role = DirectoryRole::kIndex;
        part.has_children = 1;
        set_bucket_changes(part, {});
      }
      part.resource = std::exchange(reused_page, 0);
      if (part.resource == 0) {
        std::deque<ResourceId>& resources = part.has_children != 0 ? indexes_ : buckets_;
        part.resource = resources.front();
        resources.pop_front();
      }
      store_page(part);
      children.push_back({part.first_hash, part.get_address(), part.has_children});
    }
    return children;
  }

  void store_page(const DirectoryNode& page) {
    page.store_page(transaction_);
    if (cause_ == SplitCause::kContention) {  // Other nodes are waiting for it.
      transaction_.return_after_commit(page.resource);
    }
  }

 private:
  Transaction& transaction_;
  SplitCause cause_;
  std::deque<ResourceId> indexes_;
  std::deque<ResourceId> buckets_;
};

size_t count_children(const DirectoryNode& node) {
  return node.items.size() / sizeof(DirectoryChild);
}

// Whether the subtree `child`, `depth` levels below the root, stays within the limit one level
// lower.
Result<bool> can_move_down(const Directory& directory, DirectoryChild child, size_t depth) {
  if (depth + 1 >= kMaxDirectoryDepth) {
    return false;
  }
  if (child.is_index) {
    const DirectoryNode index = TRY(directory.read_child(child, LockMode::kShared));
    const Children children = TRY(index.get_children());
    TRY(directory.request_indexes(children));
    for (const DirectoryChild& descendant : children) {
      const bool can_move = TRY(can_move_down(directory, descendant, depth + 1));
      if (!can_move) {
        return false;
      }
    }
  }
  return true;
}

// Makes room in `node`, `depth` levels below the root, by moving its children into `part_count` new
// indexes. Merges leave narrow levels behind, so a subtree can already be at the depth limit. Then
// only the longest run of other children moves, into one index.
Status add_level(const Directory& directory, DirectoryNode& node, size_t depth, uint64_t part_count,
                 SplitCause cause) {
  Transaction& transaction = directory.get_transaction();
  Children children = TRY(node.get_children());
  TRY(directory.request_indexes(children));
  auto first = children.begin();
  auto end = first;
  for (auto run_start = first, child = first; child != children.end(); ++child) {
    const bool can_move = TRY(can_move_down(directory, *child, depth + 1));
    if (!can_move) {
      run_start = child + 1;
    } else if (child + 1 - run_start > end - first) {
      first = run_start;
      end = child + 1;
    }
  }
  if (end - first == std::ssize(children)) {
    return split_node(transaction, node, node, part_count, cause);
  }
  if (end - first < 2) {
    return make_error(ENOSPC);
  }
  TRY(transaction.acquire_lock(node.resource, LockMode::kExclusive));
  TRY(transaction.claim_units(ChunkKind::kPages, 1));
  NewPages pages(transaction, cause);
  TRY(pages.allocate_and_lock(1, 0));
  DirectoryNode run = node;
  run.items = encode_children({first, end});
  run.last_hash = end == children.end() ? node.last_hash : end->first_hash - 1;
  *first = TRY(pages.store_parts(run, 0, 1, 0)).front();
  children.erase(first + 1, end);
  node.items = encode_children(children);
  pages.store_page(node);
  transaction.run_after_commit([] { partial_level_count.add(); });
  return {};
}

// Acquires the last of `indexes`, which start at the root, for a change. A change of the tree can
// make the requests in its queue needless, so they accept a retry. A transaction that has been
// granted a higher index meanwhile would block that whole subtree, and restarts without it.
Status lock_index(const Directory& directory, std::span<const DirectoryNode> indexes) {
  Transaction& transaction = directory.get_transaction();
  for (size_t level = 1; level + 1 < indexes.size(); ++level) {
    const LockGuard& guard = transaction.get_guard(indexes[level].resource);
    if (guard.get_mode() == LockMode::kExclusive) {
      guard.record_overwrite(std::string(kRetryKey));
      return directory.restart_without_locks();
    }
  }
  transaction.allow_retry(indexes.back().resource);
  return transaction.acquire_lock(indexes.back().resource, LockMode::kExclusive);
}

// Buckets of equal width fill up, or become contended, at the same time. Their splits take several
// round trips each, and exclude each other and the readers of `index`. Returns whether it has
// divided them among new indexes. See journal/bugs/450-index-convoy.md.
Result<bool> split_contended_index(Transaction& transaction, DirectoryNode& index) {
  const LockGuard& guard = transaction.get_guard(index.resource);
  const Children children = TRY(index.get_children());
  const uint64_t max_part_count =
      std::min(children.size() / kMinBucketsPerNewIndex, kContentionSplitWays);
  if (guard.get_waiting_writer_count() < kLongIndexQueueLength ||
      max_part_count < kAddedLevelWays ||
      std::ranges::any_of(children, [](const DirectoryChild& child) { return child.is_index; })) {
    return false;
  }
  const uint64_t part_count = TRY(transaction.claim_units(ChunkKind::kPages, max_part_count));
  if (part_count < kAddedLevelWays) {
    return false;
  }
  TRY(split_node(transaction, index, index, part_count, SplitCause::kContention));
  transaction.get_guard(index.resource).record_overwrite(std::string(kRetryKey));
  transaction.run_after_commit([] { contended_index_count.add(); });
  return true;
}

}  // namespace

Status split_node(Transaction& transaction, DirectoryNode& parent, DirectoryNode& node,
                  uint64_t part_count, SplitCause cause, uint64_t buckets_per_part) {
  CHECK(part_count <= SlotAllocator::kMaxPageRunCount);
  const bool adds_level = &node == &parent;
  const bool is_index = node.has_children != 0;
  TRY(transaction.acquire_lock(parent.resource, LockMode::kExclusive));
  TRY(transaction.acquire_lock(node.resource, LockMode::kExclusive));
  const uint64_t new_part_count = adds_level ? part_count : part_count - 1;
  TRY(transaction.claim_units(ChunkKind::kPages, new_part_count));
  const uint64_t index_count = is_index || buckets_per_part != 0 ? new_part_count : 0;
  NewPages pages(transaction, cause);
  TRY(pages.allocate_and_lock(index_count,
                              new_part_count - index_count + part_count * buckets_per_part));
  Children children =
      TRY(pages.store_parts(node, adds_level ? 0 : node.resource, part_count, buckets_per_part));
  transaction.run_after_commit([=] { (is_index ? index_split_count : split_count).add(); });
  if (adds_level) {
    parent.has_children = 1;
  } else {
    Children siblings = TRY(parent.get_children());
    const auto index = static_cast<ptrdiff_t>(find_child_index(siblings, node.first_hash));
    siblings.insert(siblings.begin() + index + 1, children.begin() + 1, children.end());
    children = std::move(siblings);
  }
  parent.items = encode_children(children);
  pages.store_page(parent);
  return {};
}

Status split_buckets(const Directory& directory, DirectoryNode& parent,
                     const std::map<size_t, uint64_t>& part_counts, uint64_t buckets_per_part,
                     std::optional<uint64_t> group_hash) {
  Transaction& transaction = directory.get_transaction();
  const Children old_children = TRY(parent.get_children());
  std::vector<ResourceId> buckets;
  uint64_t total_count = 0;
  for (const auto& [index, part_count] : part_counts) {
    buckets.push_back(get_child_resource(old_children[index]));
    total_count += part_count;
  }
  NewPages pages(transaction, SplitCause::kContention);
  TRY(pages.allocate_and_lock(
      buckets_per_part != 0 ? total_count : 0,
      total_count * std::max<uint64_t>(buckets_per_part, 1) - buckets.size(), buckets));
  Children children;
  for (size_t index = 0; index < old_children.size(); ++index) {
    Children parts = {old_children[index]};
    if (const auto found = part_counts.find(index); found != part_counts.end()) {
      const DirectoryNode bucket = TRY(directory.read_child(parts.front(), LockMode::kExclusive));
      parts = TRY(
          pages.store_parts(bucket, bucket.resource, found->second, buckets_per_part, group_hash));
    }
    children.insert(children.end(), parts.begin(), parts.end());
  }
  parent.items = encode_children(children);
  pages.store_page(parent);
  transaction.run_after_commit([count = buckets.size()] { split_count.add(count); });
  return {};
}

// Every writer of a shared directory holds the root's lock, so a change of the root stalls them
// all. The pages directly below it therefore become indexes, which add a level when they are full.
Result<bool> ensure_index_capacity(const Directory& directory, std::span<DirectoryNode> indexes,
                                   size_t child_count, SplitCause cause) {
  size_t end = indexes.size();
  while (end > 0 && count_children(indexes[end - 1]) + child_count > kMaxDirectoryChildCount) {
    --end;
    child_count = 1;
  }
  DirectoryNode& root = indexes.front();
  const bool is_shared = root.is_shared();
  Transaction& transaction = directory.get_transaction();
  const bool adds_level_below_root =
      is_shared && end == 1 && indexes.size() > 1 && indexes.size() < kMaxSharedIndexDepth;
  if (const size_t depth = adds_level_below_root ? 2 : end; depth > 1) {
    TRY(lock_index(directory, indexes.first(depth)));
    if (depth == indexes.size() && depth + 1 < kMaxSharedIndexDepth) {
      const bool is_split = TRY(split_contended_index(transaction, indexes.back()));
      if (is_split) {
        return false;
      }
    }
  }
  if (adds_level_below_root) {
    TRY(add_level(directory, indexes[1], 1, kAddedLevelWays, cause));
    transaction.run_after_commit([] { added_level_count.add(); });
    return false;
  }
  if (is_shared && end <= 1) {
    TRY(directory.upgrade_shared_root());
  }
  if (end == 0) {
    TRY(add_level(directory, root, 0, 2, cause));
    return false;
  }
  if (end < indexes.size()) {
    TRY(split_node(transaction, indexes[end - 1], indexes[end], 2, cause));
    return false;
  }
  const Children children = TRY(root.get_children());
  if (is_shared && children.size() >= 4 &&
      std::ranges::none_of(children, [](const DirectoryChild& child) { return child.is_index; })) {
    TRY(split_node(transaction, root, root, std::min(children.size(), kContentionSplitWays) / 2,
                   cause));
    return false;
  }
  return true;
}

}  // namespace tandemfs
