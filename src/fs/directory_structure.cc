#include "fs/directory_structure.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter split_count("fs.directory_splits");
Counter index_split_count("fs.directory_index_splits");
Counter contention_split_count("fs.directory_contention_splits");
Counter added_level_count("fs.directory_levels_added_below_root");
Counter two_level_split_count("fs.directory_two_level_splits");

constexpr uint64_t kContentionSplitWays = 16;
static_assert(kContentionSplitWays <= Ledger::kMaxPageRunCount);
// Once the root is split, a further split waits for every writer in its bucket's queue. A root with
// this many writers in its queue therefore gets two levels at once, with an index for each of them.
constexpr uint32_t kTwoLevelSplitWriterCount = 8;
constexpr uint64_t kMaxSplitIndexCount = 32;
constexpr uint64_t kAddedLevelWays = 4;
// Enough for 10^9 buckets. Merges can leave a deep and narrow tree, which must not grow deeper.
constexpr size_t kMaxSharedIndexDepth = 6;
// An upper bound of the journal space for a page without entries, or with kContentionSplitWays
// children.
constexpr uint64_t kNewPageRecordBytes = 512;
// A split keeps the root's lock while it waits for pages, which is against the lock order. This
// timeout ends a deadlock.
constexpr Duration kRootHoldTimeout = std::chrono::milliseconds(200);
// Each bucket costs a page, and work in each listing, so contention alone creates no more than this
// many. The chance of a wait follows the number of nodes for each bucket.
constexpr uint64_t kMaxContentionBucketsPerNode = 384;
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

enum class SplitCause : uint8_t { kCapacity, kContention };

// Gives an address to each of `parts` that has none, and requests its lock.
Result<Children> allocate_parts(Transaction& transaction, std::span<DirectoryNode> parts) {
  Children children;
  for (DirectoryNode& part : parts) {
    const uint64_t address =
        part.resource != 0 ? part.get_address() : TRY(transaction.allocate_unit(ChunkKind::kPages));
    children.push_back({part.first_hash, address, part.has_children});
    part.resource = get_child_resource(children.back());
    transaction.get_session().locks->prefetch(part.resource, LockMode::kExclusive);
  }
  return children;
}

Task<Status> store_parts(Transaction& transaction, std::span<const DirectoryNode> parts,
                         SplitCause cause) {
  for (const DirectoryNode& part : parts) {
    CO_TRY(co_await transaction.lock(part.resource, LockMode::kExclusive));
    part.store(transaction);
    if (cause == SplitCause::kContention) {  // Other nodes are waiting for these pages.
      transaction.return_after_commit(part.resource);
    }
  }
  co_return {};
}

// Divides `node` among new pages and its own, and adds those to `parent`, which has room. If `node`
// is `parent`, its content moves one level down instead.
Task<Status> split_node(Transaction& transaction, DirectoryNode& parent, DirectoryNode& node,
                        uint64_t part_count, SplitCause cause) {
  CHECK(part_count <= Ledger::kMaxPageRunCount);
  const bool adds_level = &node == &parent;
  CO_TRY(co_await transaction.lock(parent.resource, LockMode::kExclusive));
  CO_TRY(co_await transaction.lock(node.resource, LockMode::kExclusive));
  auto parts = CO_TRY(divide_node(node, part_count));
  CO_TRY(transaction.claim_units(ChunkKind::kPages, adds_level ? part_count : part_count - 1));
  parts.front().resource = adds_level ? 0 : node.resource;
  Children children = CO_TRY(allocate_parts(transaction, parts));
  CO_TRY(co_await store_parts(transaction, parts, cause));
  transaction.run_after_commit(
      [is_index = node.has_children != 0] { (is_index ? index_split_count : split_count).add(); });
  if (adds_level) {
    parent.has_children = 1;
    parent.rename_count = 0;
  } else {
    Children siblings = CO_TRY(parent.get_children());
    const auto index = static_cast<ptrdiff_t>(find_child_index(siblings, node.first_hash));
    siblings.insert(siblings.begin() + index + 1, children.begin() + 1, children.end());
    children = std::move(siblings);
  }
  parent.items = encode_children(children);
  parent.store(transaction);
  if (cause == SplitCause::kContention) {
    transaction.return_after_commit(parent.resource);
  }
  co_return {};
}

// Moves the entries of `root` into kContentionSplitWays buckets under each of `index_count` index
// pages. The transaction has claimed all of those pages.
Task<Status> split_root_into_two_levels(Transaction& transaction, DirectoryNode& root,
                                        uint64_t index_count) {
  auto indexes = CO_TRY(divide_node(root, index_count));
  std::vector<DirectoryNode> buckets;
  for (DirectoryNode& index : indexes) {
    auto parts = CO_TRY(divide_node(index, kContentionSplitWays));
    index.items = encode_children(CO_TRY(allocate_parts(transaction, parts)));
    index.role = DirectoryRole::kIndex;
    index.has_children = 1;
    index.rename_count = 0;
    std::ranges::move(parts, std::back_inserter(buckets));
  }
  root.items = encode_children(CO_TRY(allocate_parts(transaction, indexes)));
  root.has_children = 1;
  root.rename_count = 0;
  root.store(transaction);
  transaction.return_after_commit(root.resource);
  transaction.run_after_commit([] { two_level_split_count.add(); });
  CO_TRY(co_await store_parts(transaction, indexes, SplitCause::kContention));
  co_return co_await store_parts(transaction, buckets, SplitCause::kContention);
}

size_t count_children(const DirectoryNode& node) {
  return node.items.size() / sizeof(DirectoryChild);
}

// Returns true if the last of `indexes`, which start at the root, can take `child_count` more
// children. Otherwise it splits one of them.
//
// Every writer of a shared directory holds the root's lock, so a change of the root stalls them
// all. The pages directly below it therefore become indexes, which add a level when they are full.
Task<Result<bool>> ensure_index_capacity(const Directory& directory,
                                         std::span<DirectoryNode> indexes, size_t child_count,
                                         SplitCause cause) {
  size_t end = indexes.size();
  while (end > 0 && count_children(indexes[end - 1]) + child_count > kMaxDirectoryChildCount) {
    --end;
    child_count = 1;
  }
  DirectoryNode& root = indexes.front();
  const bool is_shared = root.write_window_end_ns != 0;
  Transaction& transaction = directory.get_transaction();
  if (is_shared && end == 1 && indexes.size() > 1 && indexes.size() < kMaxSharedIndexDepth) {
    CO_TRY(co_await split_node(transaction, indexes[1], indexes[1], kAddedLevelWays, cause));
    transaction.run_after_commit([] { added_level_count.add(); });
    co_return false;
  }
  if (is_shared && end <= 1) {
    CO_TRY(co_await directory.upgrade_shared_root());
  }
  if (end < indexes.size()) {
    CO_TRY(co_await split_node(transaction, indexes[std::max<size_t>(end, 1) - 1], indexes[end], 2,
                               cause));
    co_return false;
  }
  const Children children = CO_TRY(root.get_children());
  if (is_shared && children.size() >= 4 &&
      std::ranges::none_of(children, [](const DirectoryChild& child) { return child.is_index; })) {
    CO_TRY(co_await split_node(transaction, root, root,
                               std::min(children.size(), kContentionSplitWays) / 2, cause));
    co_return false;
  }
  co_return true;
}

uint64_t get_min_contention_bucket_width(const Session& session) {
  const View& view = session.node.membership->get_view_tracker().get_view();
  const uint64_t node_count = std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state);
  return kMaxNameHash / std::clamp(node_count * kMaxContentionBucketsPerNode,
                                   kMaxContentionBucketsPerNode, kMaxContentionBucketCount);
}

// Splits the bucket of `hash` several ways, if last_hash - first_hash is still `width` or more. The
// indexes show that, so only the split itself waits in the bucket's queue.
Task<> split_contended_bucket(Session& session, InodeId id, uint64_t hash, uint64_t width) {
  const uint64_t ways = std::clamp<uint64_t>(width / get_min_contention_bucket_width(session), 2,
                                             kContentionSplitWays);
  const auto step = [=](const Directory& directory) -> Task<Result<bool>> {
    Path indexes;
    indexes.push_back(CO_TRY(co_await directory.read_root(LockMode::kShared)));
    if (indexes.front().has_children == 0) {
      co_return true;
    }
    DirectoryChild child;
    for (;;) {
      const Children children = CO_TRY(indexes.back().get_children());
      const size_t index = find_child_index(children, hash);
      child = children[index];
      const uint64_t last_hash = index + 1 < children.size() ? children[index + 1].first_hash - 1
                                                             : indexes.back().last_hash;
      if (last_hash - child.first_hash < width) {
        co_return true;
      }
      if (!child.is_index) {
        break;
      }
      indexes.push_back(CO_TRY(co_await directory.read_child(child, LockMode::kShared)));
      if (!indexes.back().covers_hash(hash) || indexes.size() == kMaxDirectoryDepth) {
        co_return report_corrupt_page(child.address);
      }
    }
    const bool has_capacity = CO_TRY(
        co_await ensure_index_capacity(directory, indexes, ways - 1, SplitCause::kContention));
    if (!has_capacity) {
      co_return false;
    }
    Transaction& transaction = directory.get_transaction();
    CO_TRY(co_await transaction.lock(indexes.back().resource, LockMode::kExclusive));
    DirectoryNode bucket = CO_TRY(co_await directory.read_child(child, LockMode::kExclusive));
    CO_TRY(co_await split_node(transaction, indexes.back(), bucket, ways, SplitCause::kContention));
    transaction.run_after_commit([] { contention_split_count.add(); });
    co_return true;
  };
  // Without space for the new pages, the bucket stays as it is.
  std::ignore = co_await restructure_directory(session, id, step, ways);
}

Task<> release_after_timeout(LockGuard& guard) {
  co_await sleep_for(kRootHoldTimeout);
  guard = {};
}

// Splits a directory of one page. With `root_guard`, that precedes the `writer_count` nodes in the
// root's queue, each of which would take a flush and two round trips.
Task<> split_contended_root(Session& session, InodeId id, LockGuard root_guard,
                            uint32_t writer_count) {
  constexpr uint64_t kPagesPerIndex = 1 + kContentionSplitWays;
  const uint64_t max_index_count = std::min(
      {uint64_t{writer_count < kTwoLevelSplitWriterCount ? 0 : writer_count}, kMaxSplitIndexCount,
       session.superblock.get_max_write_bytes() / kNewPageRecordBytes / kPagesPerIndex});
  const auto body = [&](Transaction& transaction) -> Task<Status> {
    // Scattered free pages give a smaller claim.
    const uint64_t page_count = CO_TRY(transaction.claim_units(
        ChunkKind::kPages, std::max(max_index_count * kPagesPerIndex, kContentionSplitWays)));
    const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      co_return {};
    }
    if (root_guard) {
      transaction.adopt_guard(directory.get_root_resource(), std::move(root_guard));
    }
    DirectoryNode root = CO_TRY(co_await directory.read_root(LockMode::kExclusive));
    if (root.has_children != 0) {
      co_return {};
    }
    transaction.run_after_commit([] { contention_split_count.add(); });
    if (const uint64_t index_count = page_count / kPagesPerIndex; index_count >= 2) {
      co_return co_await split_root_into_two_levels(transaction, root, index_count);
    }
    co_return co_await split_node(transaction, root, root, kContentionSplitWays,
                                  SplitCause::kContention);
  };
  TaskScope timer;
  timer.spawn(release_after_timeout(root_guard));
  // Without space for the new pages, the root stays as it is.
  std::ignore = co_await run_transaction(session, body);
}

}  // namespace

Task<Status> restructure_directory(Session& session, InodeId id, RestructuringStep step,
                                   uint64_t page_count) {
  const auto body = [&](Transaction& transaction) -> Task<Result<bool>> {
    CO_TRY(transaction.claim_units(ChunkKind::kPages, page_count));
    const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      co_return true;
    }
    co_return co_await step(directory);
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

Task<Status> split_full_bucket(Session& session, InodeId id, uint64_t hash, size_t name_bytes) {
  const size_t entry_bytes = DirectoryEntry().get_encoded_bytes() + name_bytes;
  bool was_root_full = false;
  const auto step = [&](const Directory& directory) -> Task<Result<bool>> {
    Transaction& transaction = directory.get_transaction();
    // If another split came first, leave the root's queue without waiting for any other page.
    if (std::exchange(was_root_full, false)) {
      const DirectoryNode root = CO_TRY(co_await directory.read_root(LockMode::kShared));
      if (root.has_children != 0) {
        co_return false;
      }
    }
    Path path = CO_TRY(co_await directory.read_path(hash, LockMode::kShared));
    DirectoryNode& bucket = path.back();
    if (bucket.items.size() + entry_bytes <= DirectoryPage::kCapacity) {
      co_return true;
    }
    const auto indexes = std::span(path).first(path.size() - 1);
    was_root_full = indexes.empty();
    if (!indexes.empty()) {
      const bool has_capacity =
          CO_TRY(co_await ensure_index_capacity(directory, indexes, 1, SplitCause::kCapacity));
      if (!has_capacity) {
        co_return false;
      }
    }
    CO_TRY(co_await split_node(transaction, indexes.empty() ? bucket : indexes.back(), bucket, 2,
                               SplitCause::kCapacity));
    co_return true;
  };
  co_return co_await restructure_directory(session, id, step);
}

bool schedule_contention_split(const Directory& directory, DirectoryNode& bucket, uint64_t hash) {
  Transaction& transaction = directory.get_transaction();
  Session& session = transaction.get_session();
  const bool is_root = bucket.role == DirectoryRole::kRoot;
  const uint64_t width = bucket.last_hash - bucket.first_hash;
  const uint32_t writer_count = transaction.get_guard(bucket.resource).get_waiting_writer_count();
  const bool has_long_queue = is_root && writer_count >= kTwoLevelSplitWriterCount;
  const uint16_t previous_count = bucket.contention_count;
  const uint16_t count = update_contention(transaction, bucket);
  // Behind a long queue, a second wait suffices. So does the first if the page is filling up,
  // because each node then makes so many changes in its turn that the count returns to 0.
  const bool is_filling = bucket.items.size() > DirectoryPage::kCapacity / 4;
  bool is_contended = count >= kSplitContentionLevel || (has_long_queue && count > previous_count &&
                                                         (previous_count > 0 || is_filling));
  // Names spread evenly, so waits at the other buckets are evidence for this one. With hundreds of
  // buckets, its own count takes tens of seconds to rise. See journal/separate-machines.md.
  if (uint16_t* const directory_count =
          session.hints.find_contention_count(directory.inode.directory_root_address)) {
    const bool has_waited = count > previous_count;
    *directory_count = advance_contention_count(*directory_count, has_waited);
    is_contended = is_contended || (has_waited && *directory_count >= kSplitContentionLevel);
  }
  if (!is_contended || width < 2 * get_min_contention_bucket_width(session) ||
      session.node.options.optimizations.disables_contention_split) {
    return false;
  }
  bucket.contention_count = 0;
  transaction.run_after_commit([=, &transaction, &session, id = directory.inode.id,
                                resource = bucket.resource] {
    session.scope.spawn(
        is_root ? split_contended_root(session, id, transaction.take_guard(resource), writer_count)
                : split_contended_bucket(session, id, hash, width));
  });
  return true;
}

}  // namespace tandemfs
