#include "fs/directory/directory_contention.h"

#include <ranges>

#include "base/counter.h"
#include "fs/directory/directory_split.h"
#include "fs/directory/directory_structure.h"
#include "fs/directory/slice_review.h"

namespace tandemfs {
namespace {

Counter contention_split_count("fs.directory_contention_splits");
Counter two_level_split_count("fs.directory_two_level_splits");

// Once the root is split, a further split waits for every writer in its bucket's queue. A root with
// this many writers in its queue therefore gets two levels at once, with an index for each of them.
constexpr uint64_t kTwoLevelSplitWriterCount = 8;
constexpr uint64_t kMaxSplitIndexCount = 32;
constexpr uint64_t kPagesPerIndex = 1 + kContentionSplitWays;
// So do the buckets of this width directly below the root, if one has a queue of this length.
constexpr uint64_t kMinWideBucketWidth = kMaxNameHash / kMaxSplitIndexCount;
constexpr uint32_t kLongBucketQueueLength = 4;
// An upper bound of the journal space for a page without entries, or with kContentionSplitWays
// children.
constexpr uint64_t kNewPageRecordBytes = 512;
// A split keeps the root's lock while it waits for pages, which is against the lock order. This
// timeout ends a deadlock that release_when_blocked does not detect.
constexpr Duration kRootHoldTimeout = std::chrono::milliseconds(200);
// Each bucket costs a page, and work in each listing, so contention alone creates no more than this
// many. The chance of a wait follows the number of nodes for each bucket.
constexpr uint64_t kMaxContentionBucketsPerNode = 384;
constexpr uint64_t kMaxContentionBucketCount = 4096;
// A creation keeps its bucket until the rename, so each collision costs up to three handoffs. The
// directories of temporary files are also rarely listed.
constexpr uint64_t kMaxCreationBucketCount = 16384;

// Narrower buckets give up a host group only if they are contended, so that names with ever new
// hosts add a bounded number of pages.
constexpr uint64_t kMinSeparatedWidth = kMaxNameHash / 8192;
constexpr uint64_t kMinDivisibleWidth = kMaxSplitIndexCount * kContentionSplitWays;

using Children = std::vector<DirectoryChild>;

// A split of the bucket of `hash`, if its last_hash - first_hash is still `width` or more.
struct BucketSplit {
  uint64_t hash = 0;
  uint64_t width = 0;
  // How many such buckets cover the directory, or else the host group of `hash`.
  uint64_t bucket_count = 0;
  uint64_t ways = 0;
  bool splits_siblings = false;
  bool separates_group = false;  // The bucket extends beyond the host group of `hash`.
};

uint64_t count_active_nodes(const DirectoryContext& session) {
  const View& view = session.node.membership->get_view_tracker().get_view();
  return std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state);
}

uint64_t get_max_bucket_count(const DirectoryContext& session, EntryChangeKind kind) {
  return std::clamp(
      count_active_nodes(session) * kMaxContentionBucketsPerNode, kMaxContentionBucketsPerNode,
      kind == EntryChangeKind::kCreation ? kMaxCreationBucketCount : kMaxContentionBucketCount);
}

// A small cluster has a long queue when most of its nodes wait.
bool is_long_root_queue(const DirectoryContext& session, uint64_t writer_count) {
  return writer_count >= kLongBucketQueueLength &&
         writer_count >= std::min(kTwoLevelSplitWriterCount, count_active_nodes(session) * 3 / 4);
}

// How many full buckets one journal record can split into `page_count` pages each.
uint64_t get_max_split_count(const DirectoryContext& session, uint64_t page_count) {
  return session.superblock.get_max_write_bytes() /
         (kBlockBytes + page_count * kNewPageRecordBytes);
}

// The widths of the buckets directly below `parent` that have at least `min_width`, by child index.
std::map<size_t, uint64_t> list_bucket_widths(const DirectoryNode& parent, uint64_t min_width) {
  const Children children = decode_children(parent).value_or(Children());
  std::map<size_t, uint64_t> widths;
  for (size_t index = 0; index < children.size(); ++index) {
    const uint64_t width = get_child_width(parent, children, index);
    if (!children[index].is_index && width >= min_width) {
      widths[index] = width;
    }
  }
  return widths;
}

// Returns the indexes of the buckets below `root` that may each have a large share of the names.
// Their widths do not show that if the names are in one host group.
std::vector<size_t> list_wide_buckets(const DirectoryNode& root) {
  const bool has_few_children = root.items.size() < kMaxSplitIndexCount * sizeof(DirectoryChild);
  const auto widths =
      list_bucket_widths(root, has_few_children ? kMinDivisibleWidth : kMinWideBucketWidth);
  const auto indexes = std::views::keys(widths);
  return {indexes.begin(), indexes.end()};
}

// Splits child `index` of `parent`, and its siblings of about the same width. Names spread
// evenly, so those would follow, and each change of an index makes every node read it again.
Status split_with_siblings(const Directory& directory, DirectoryNode& parent, size_t index,
                           const BucketSplit& split) {
  const uint64_t ways = split.ways;
  Transaction& transaction = directory.get_transaction();
  const auto& session = transaction.get_session<DirectoryContext>();
  const Children children = TRY(parent.get_children());
  // A root with few buckets may serve few writers, and split_contended_root serves many.
  auto siblings = list_bucket_widths(
      parent, parent.role == DirectoryRole::kRoot || !split.splits_siblings ? UINT64_MAX
                                                                            : split.width / 4 * 3);
  siblings.erase(index);
  // Those lie between host groups.
  std::erase_if(siblings, [&](const auto& sibling) {
    return split.width < kHostGroupWidth && sibling.second >= kHostGroupWidth;
  });
  const uint64_t max_count = std::max<uint64_t>(
      1, std::min({siblings.size() + 1, kContentionSplitWays, get_max_split_count(session, ways),
                   (kMaxDirectoryChildCount - children.size()) / (ways - 1)}));
  const uint64_t page_count =
      TRY(transaction.claim_units(ChunkKind::kPages, max_count * (ways - 1)));
  std::map<size_t, uint64_t> part_counts = {{index, ways}};
  for (const size_t sibling : std::views::keys(siblings)) {
    if (part_counts.size() < page_count / (ways - 1)) {
      part_counts[sibling] = ways;
    }
  }
  TRY(transaction.acquire_lock(parent.resource, LockMode::kExclusive));
  return split_buckets(directory, parent, part_counts, /*buckets_per_part=*/0,
                       split.separates_group ? std::optional(split.hash) : std::nullopt);
}

// The indexes show the bucket's width, so only the split itself waits in its queue.
Task<> split_bucket(DirectoryContext& session, InodeId id, BucketSplit split) {
  const auto step = [=](const Directory& directory) -> Result<bool> {
    IndexPath path = TRY(read_index_path(directory, split.hash));
    if (path.indexes.empty() || path.bucket_width < split.width) {
      return true;
    }
    const bool has_capacity = TRY(
        ensure_index_capacity(directory, path.indexes, split.ways - 1, SplitCause::kContention));
    if (!has_capacity) {
      return false;
    }
    TRY(split_with_siblings(directory, path.indexes.back(), path.child_index, split));
    directory.get_transaction().run_after_commit([] { contention_split_count.add(); });
    return true;
  };
  // Without space for the new pages, the bucket stays as it is.
  std::ignore = co_await restructure_directory(session, id, step, split.ways);
}

// Divides at most `index_count` new indexes among the wide buckets directly below `root`. While the
// transaction holds the root exclusively, no node uses a bucket or waits for one.
Status split_wide_buckets(const Directory& directory, DirectoryNode& root, uint64_t index_count) {
  std::map<size_t, uint64_t> part_counts;
  uint64_t remaining_count =
      std::min(index_count, kMaxDirectoryChildCount - TRY(root.get_children()).size());
  const std::vector<size_t> indexes = list_wide_buckets(root);
  for (size_t position = 0; position < indexes.size() && remaining_count > 0; ++position) {
    const uint64_t part_count = divide_rounding_up(remaining_count, indexes.size() - position);
    part_counts[indexes[position]] = part_count;
    remaining_count -= part_count;
  }
  return split_buckets(directory, root, part_counts, kContentionSplitWays);
}

// The pages cannot come while the claims of other transactions block the reservation, and those
// may be queued for the root.
Task<> release_when_blocked(SlotAllocator& slot_allocator, LockGuard& guard) {
  const auto is_blocked = [&slot_allocator] {
    return !slot_allocator.claim_requests.empty() &&
           slot_allocator.get_run_capacity(slot_allocator.claim_requests.front().kind) == 0;
  };
  co_await slot_allocator.reservation_changed.wait_for_condition(is_blocked,
                                                                 get_time() + kRootHoldTimeout);
  guard = {};
}

// Splits a directory of one page, or the wide buckets directly below its root. With `root_guard`,
// that precedes the `writer_count` nodes in the root's queue, each of which would take a flush and
// two round trips.
Task<> split_contended_root(DirectoryContext& session, InodeId id, LockGuard root_guard,
                            uint64_t writer_count) {
  const uint64_t max_index_count =
      std::min({is_long_root_queue(session, writer_count) ? writer_count : 0, kMaxSplitIndexCount,
                get_max_split_count(session, kPagesPerIndex)});
  const auto claim_pages = [&](Transaction& transaction) {
    // Scattered free pages give a smaller claim.
    return transaction.claim_units(
        ChunkKind::kPages, std::max(max_index_count * kPagesPerIndex, kContentionSplitWays));
  };
  const auto body = [&](Transaction& transaction) -> Status {
    const Directory directory = TRY(Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      return {};
    }
    if (root_guard) {
      TRY(claim_pages(transaction));
      transaction.adopt_guard(directory.get_root_resource(), std::move(root_guard));
    }
    DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
    if (root.has_children != 0 && (max_index_count < 2 || list_wide_buckets(root).empty())) {
      return {};
    }
    const uint64_t index_count = TRY(claim_pages(transaction)) / kPagesPerIndex;
    // A bucket that stayed beside the new indexes would change the root with each of its splits.
    if (root.has_children != 0 &&
        index_count < std::max<size_t>(2, list_wide_buckets(root).size())) {
      return {};
    }
    TRY(directory.upgrade_shared_root());
    transaction.run_after_commit([] { contention_split_count.add(); });
    if (index_count < 2) {
      return split_node(transaction, root, root, kContentionSplitWays, SplitCause::kContention);
    }
    transaction.run_after_commit([] { two_level_split_count.add(); });
    return (root.has_children != 0 ? split_wide_buckets(directory, root, index_count)
                                   : split_node(transaction, root, root, index_count,
                                                SplitCause::kContention, kContentionSplitWays));
  };
  TaskScope timer;
  timer.spawn(release_when_blocked(*session.slot_allocator, root_guard));
  // Without space for the new pages, the root stays as it is.
  std::ignore = co_await run_transaction(session, body);
}

void split_root_after_commit(const Directory& directory, uint32_t writer_count) {
  Transaction& transaction = directory.get_transaction();
  transaction.run_after_commit([&transaction, writer_count, id = directory.inode.id,
                                resource = directory.get_root_resource()] {
    auto& session = transaction.get_session<DirectoryContext>();
    session.scope.spawn(
        split_contended_root(session, id, transaction.take_guard(resource), writer_count));
  });
}

// The `writer_count` nodes at one wide bucket imply as many at each of the others.
Task<> split_contended_bucket(DirectoryContext& session, InodeId id, BucketSplit split,
                              uint32_t writer_count) {
  const uint64_t bucket_count = split.width >= kMinWideBucketWidth
                                    ? std::max(kMaxNameHash / split.width, split.bucket_count)
                                    : split.bucket_count;
  if (bucket_count <= kMaxSplitIndexCount && writer_count >= kLongBucketQueueLength) {
    co_await split_contended_root(session, id, {}, writer_count * bucket_count);
  }
  co_await split_bucket(session, id, split);
}

// Leaves `ways` and `splits_siblings` unset.
BucketSplit measure_bucket(const DirectoryFields& bucket, HashedName name) {
  const HashRange whole_range{bucket.first_hash, bucket.last_hash};
  const bool has_group = name.has_host_group && bucket.role == DirectoryRole::kBucket;
  const uint64_t width = (has_group ? get_group_range(bucket, name.hash) : whole_range).get_width();
  return {.hash = name.hash,
          .width = bucket.last_hash - bucket.first_hash,
          .bucket_count = (has_group ? kHostGroupWidth : kMaxNameHash + 1) / width,
          .separates_group = width < whole_range.get_width()};
}

// Whether `root` will have the two entries from which a split can tell that all names have one
// host. Otherwise it divides the whole hash range, and leaves all those names in one bucket.
bool shows_host_groups(const DirectoryView& root, HashedName name, EntryChangeKind kind) {
  // Any other change may be a removal.
  const size_t entry_bytes = DirectoryEntry::kHeaderBytes + name.text.size();
  return root.items.size() > (kind == EntryChangeKind::kCreation ? 0 : 2 * entry_bytes) ||
         find_group_host(name.text, NameHashVersion::kHostGroups).empty();
}

// All nodes may have one host name, so a group gets the share of a directory's buckets that it has
// of the node's names. If one node adds all its names, only the consumers wait, at any width.
// All writers use one time slice at a time, so each may get the buckets that would hold
// min_slice_bytes if they were half full.
uint64_t choose_split_ways(const Directory& directory, const DirectoryFields& bucket,
                           HashedName name, EntryChangeKind kind, uint64_t bucket_count) {
  const DirectoryContext& session = directory.get_session();
  const uint32_t slice_bit_count = directory.get_slice_bit_count(name);
  const uint64_t slice_bucket_count =
      std::min(get_max_bucket_count(session, EntryChangeKind::kOther),
               2 * session.node.options.min_slice_bytes / kBlockBytes);
  uint64_t max_count =
      std::max(get_max_bucket_count(session, kind), slice_bucket_count << slice_bit_count);
  if (name.has_host_group && bucket.role == DirectoryRole::kBucket) {
    const uint64_t host_count = session.name_hashes.estimate_host_count(session.superblock, name);
    max_count = std::max(bucket.has_several_inserters != 0 ? max_count / host_count : 0,
                         kContentionSplitWays << slice_bit_count);
  }
  return std::min(max_count / bucket_count, kContentionSplitWays);
}

}  // namespace

bool schedule_contention_split(const Directory& directory, DirectoryView& bucket, HashedName name,
                               EntryChangeKind kind, bool is_overwrite) {
  Transaction& transaction = directory.get_transaction();
  auto& session = transaction.get_session<DirectoryContext>();
  const bool is_root = bucket.role == DirectoryRole::kRoot;
  BucketSplit split = measure_bucket(bucket, name);
  const uint32_t writer_count = transaction.get_guard(bucket.resource).get_waiting_writer_count();
  const bool has_long_queue = split.bucket_count <= kMaxSplitIndexCount &&
                              (is_root ? is_long_root_queue(session, writer_count)
                                       : writer_count >= kLongBucketQueueLength);
  const uint16_t previous_count = bucket.contention_count;
  const uint16_t count = update_contention(transaction, bucket);
  const bool has_waited = count > previous_count;
  // Behind a long queue, a second wait suffices. So does the first if the page is filling up,
  // because each node then makes so many changes in its turn that the count returns to 0.
  const bool is_filling = bucket.items.size() > DirectoryPage::kCapacity / 4;
  bool is_contended = count >= kSplitContentionLevel ||
                      (has_long_queue && has_waited && (previous_count > 0 || is_filling) &&
                       (!is_root || is_overwrite || shows_host_groups(bucket, name, kind)));
  // Names spread evenly, so waits at the other buckets are evidence for this one. With hundreds of
  // buckets, its own count takes tens of seconds to rise. See journal/separate-machines.md.
  if (uint16_t* const directory_count =
          session.hints.find_contention_count(directory.inode.directory_root_address)) {
    *directory_count = advance_contention_count(*directory_count, has_waited);
    is_contended = is_contended || (has_waited && *directory_count >= kSplitContentionLevel);
  }
  if (is_contended) {
    split.ways = choose_split_ways(directory, bucket, name, kind, split.bucket_count);
  }
  // Hosts that share a bucket meet at every delivery, but make so many changes in each turn that it
  // does not look contended. A single wait therefore separates them.
  if (split.separates_group &&
      (is_contended || (has_waited && split.width >= kMinSeparatedWidth))) {
    split.ways = std::max<uint64_t>(split.ways, 3);
  }
  if (split.ways < 2 || session.node.options.optimizations.disables_contention_split) {
    return false;
  }
  split.splits_siblings = !is_overwrite && !split.separates_group &&
                          (!name.has_host_group || bucket.has_several_inserters != 0);
  bucket.contention_count = 0;
  sample_split_for_review(directory, name, SplitCause::kContention);
  if (is_root) {
    split_root_after_commit(directory, writer_count);
  } else {
    transaction.run_after_commit([=, &session, id = directory.inode.id] {
      session.scope.spawn(split_contended_bucket(session, id, split, writer_count));
    });
  }
  return true;
}

void split_full_root_before_its_queue(const Directory& directory) {
  Transaction& transaction = directory.get_transaction();
  DirectoryContext& session = directory.get_session();
  const ResourceId resource = directory.get_root_resource();
  const uint32_t writer_count = transaction.get_guard(resource).get_waiting_writer_count();
  if (is_long_root_queue(session, writer_count) &&
      !session.node.options.optimizations.disables_contention_split) {
    session.scope.spawn(split_contended_root(session, directory.inode.id,
                                             transaction.take_guard(resource), writer_count));
  }
}

void schedule_root_split(const Directory& directory, const DirectoryView& root,
                         uint32_t writer_count) {
  const DirectoryContext& session = directory.get_session();
  if (is_long_root_queue(session, writer_count) && !list_wide_buckets(root).empty() &&
      !session.node.options.optimizations.disables_contention_split) {
    split_root_after_commit(directory, writer_count);
  }
}

}  // namespace tandemfs
