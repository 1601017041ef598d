#include "fs/directory/bucket_reader.h"

#include "base/counter.h"
#include "fs/buffer/block_io.h"
#include "fs/directory/merge_policy.h"

namespace tandemfs {
namespace {

Counter skipped_bucket_count("fs.empty_buckets_skipped");

constexpr uint64_t kMinSparseBucketCount = 8;
constexpr uint64_t kMaxSparseBucketCount = 32768;
constexpr size_t kMaxSparseDirectoryCount = 4096;
// If the node may merge, a scan of every bucket then finds those that can be merged.
constexpr Duration kSparseStateLifetime = std::chrono::seconds(10);
constexpr size_t kEmptyBucketBytes = sizeof(PageHeader) + sizeof(DirectoryFields);

// 2 MiB of pages. The scan runs at full speed while no bucket takes over 5 ms.
constexpr size_t kMaxWindowSize = 512;
// The heartbeats queue behind the pages, so each bucket that takes this part of a lease shrinks the
// window.
constexpr int kSlowBucketsPerLease = 8;
constexpr size_t kMinWindowSize = 16;
constexpr ptrdiff_t kPrefetchedIndexCount = 4;

// Consecutive buckets under one index page.
struct BucketRange {
  std::vector<DirectoryChild> children;
  uint64_t last_hash = kMaxNameHash;
  std::vector<DirectoryChild> next_indexes;  // A few siblings that follow the index page.
};

// Returns the buckets from that of `hash` up to the next index page. Reads none of them.
Result<BucketRange> find_buckets(Transaction& transaction, InodeId id, uint64_t hash) {
  const Directory directory = TRY(Directory::open(transaction, id));
  DirectoryNode node = TRY(directory.read_root(LockMode::kShared));
  if (node.has_children == 0) {
    return BucketRange();
  }
  std::vector<DirectoryChild> next_indexes;
  for (size_t depth = 0; depth < kMaxDirectoryDepth && node.covers_hash(hash); ++depth) {
    const std::vector<DirectoryChild> children = TRY(node.get_children());
    const auto first = children.begin() + static_cast<ptrdiff_t>(find_child_index(children, hash));
    const auto end = std::find_if(first, children.end(),
                                  [](const DirectoryChild& child) { return child.is_index; });
    if (first != end) {
      return BucketRange{{first, end},
                         end == children.end() ? node.last_hash : end->first_hash - 1,
                         std::move(next_indexes)};
    }
    next_indexes.assign(first + 1,
                        first + std::min(1 + kPrefetchedIndexCount, children.end() - first));
    std::erase_if(next_indexes, [](const DirectoryChild& child) { return !child.is_index; });
    node = TRY(directory.read_child(*first, LockMode::kShared));
  }
  return report_corrupt_page(node.get_address());
}

// The page may have been freed, and an error is found again when the page is needed. With
// `returns_lock`, the lock server keeps the page instead of this node.
Task<> prefetch_page(DirectoryContext& session, ResourceId resource, bool returns_lock) {
  std::ignore = co_await run_transaction(session, [&](Transaction& transaction) -> Status {
    TRY(transaction.read_locked_image(resource, LockMode::kShared, kBlockBytes));
    if (returns_lock) {
      transaction.return_after_commit(resource);
    }
    return {};
  });
}

// Appends the buckets below `node`, and leaves the index pages locked. Stops at a size limit.
Status collect_buckets(const Directory& directory, const DirectoryNode& node, size_t depth,
                       std::vector<DirectoryChild>& buckets) {
  if (depth == kMaxDirectoryDepth) {
    return report_corrupt_page(node.get_address());
  }
  const std::vector<DirectoryChild> children = TRY(node.get_children());
  TRY(directory.request_indexes(children));
  for (const DirectoryChild& child : children) {
    if (!child.is_index) {
      buckets.push_back(child);
    } else if (buckets.size() <= kMaxSparseBucketCount) {
      const DirectoryNode index = TRY(directory.read_child(child, LockMode::kShared));
      TRY(collect_buckets(directory, index, depth + 1, buckets));
    }
  }
  return {};
}

Task<> read_lengths(LockClient& locks, std::vector<ResourceId> resources,
                    std::vector<uint16_t>& lengths) {
  lengths = co_await locks.read_value_lengths(resources);
}

}  // namespace

BucketReader::BucketReader(DirectoryContext& session, const Inode& directory,
                           const DirectoryNode& root)
    : session_(session), directory_(directory.id) {
  const auto children = decode_children(root);
  uses_snapshots_ =
      !session.node.options.optimizations.disables_snapshot_listing && children &&
      (root.is_shared() ||
       std::ranges::any_of(*children, [](const DirectoryChild& child) { return child.is_index; }));
  const auto sparse = session.sparse_directories.find(directory_.number);
  is_sparse_ = uses_snapshots_ && sparse != session.sparse_directories.end() &&
               (get_time() < sparse->second || !get_mergeable_change_time_ns(session, root));
}

// While the index is locked no bucket changes its range, so its length shows whether it is empty.
Task<Status> BucketReader::skip_empty_buckets() {
  std::vector<DirectoryChild> buckets;
  std::vector<uint16_t> lengths;
  CO_TRY(co_await run_transaction(session_, [&](Transaction& transaction) -> Status {
    buckets.clear();
    lengths.clear();
    const Directory directory = TRY(Directory::open(transaction, directory_));
    const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
    if (root.has_children != 0) {
      TRY(collect_buckets(directory, root, 0, buckets));
    }
    if (buckets.size() <= kMaxSparseBucketCount) {
      std::vector<ResourceId> resources(buckets.size());
      std::ranges::transform(buckets, resources.begin(), get_child_resource);
      transaction.run_before_commit(read_lengths(*session_.locks, std::move(resources), lengths));
    }
    return {};
  }));
  for (size_t index = 0; index < lengths.size(); ++index) {
    PendingBucket& pending = unrequested_.emplace_back(buckets[index]);
    if (lengths[index] == kEmptyBucketBytes) {
      while (index + 1 < lengths.size() && lengths[index + 1] == kEmptyBucketBytes) {
        ++index;
      }
      DirectoryNode empty;
      empty.first_hash = pending.child.first_hash;
      empty.last_hash =
          index + 1 < buckets.size() ? buckets[index + 1].first_hash - 1 : kMaxNameHash;
      empty.contention_time_ns = INT64_MAX;  // Unknown, so not to be merged.
      pending.result = std::move(empty);
    }
    next_index_hash_ = kMaxNameHash + 1;
  }
  const size_t empty_count = std::ranges::count(lengths, kEmptyBucketBytes);
  skipped_bucket_count.add(empty_count);
  if (4 * empty_count <= lengths.size()) {
    session_.sparse_directories.erase(directory_.number);
  }
  max_window_size_ = kMaxWindowSize;
  co_return {};
}

void BucketReader::count_bucket(const DirectoryNode& bucket) {
  ++bucket_count_;
  empty_bucket_count_ += bucket.items.empty() ? 1 : 0;
  if (bucket.last_hash == kMaxNameHash && !is_sparse_ && bucket_count_ >= kMinSparseBucketCount &&
      2 * empty_bucket_count_ >= bucket_count_) {
    if (session_.sparse_directories.size() >= kMaxSparseDirectoryCount) {
      session_.sparse_directories.clear();
    }
    session_.sparse_directories[directory_.number] = get_time() + kSparseStateLifetime;
  }
}

Task<Result<DirectoryNode>> BucketReader::read_bucket(uint64_t hash) {
  if (hash == 0 && is_sparse_) {
    CO_TRY(co_await skip_empty_buckets());
  }
  for (;;) {
    // Refilling in bursts lets the requests share network packets.
    if (window_.size() <= max_window_size_ * 3 / 4) {
      CO_TRY(co_await fill_window());
    }
    // A split since the index was read leaves a gap before the next bucket.
    if (window_.empty() || window_.front().child.first_hash > hash) {
      co_return co_await read_locked_bucket(hash);
    }
    while (!window_.front().result) {
      co_await front_completed_.wait();
    }
    Result<DirectoryNode> bucket = std::move(*window_.front().result);
    window_.pop_front();
    max_window_size_ = std::min(max_window_size_ + 1, kMaxWindowSize);
    if (!bucket) {
      co_return bucket;
    }
    if (bucket->covers_hash(hash)) {
      count_bucket(*bucket);
      co_return bucket;
    }
  }
}

Task<Status> BucketReader::fill_window() {
  while (window_.size() < max_window_size_) {
    if (!unrequested_.empty()) {
      PendingBucket& pending = window_.emplace_back(std::move(unrequested_.front()));
      unrequested_.pop_front();
      if (!pending.result) {
        scope_.spawn(fetch_bucket(pending));
      }
    } else if (next_index_hash_ <= kMaxNameHash) {
      const BucketRange range =
          CO_TRY(co_await run_transaction(session_, [this](Transaction& transaction) {
            return find_buckets(transaction, directory_, next_index_hash_);
          }));
      for (const DirectoryChild& child : range.children) {
        unrequested_.emplace_back(child);
      }
      for (const DirectoryChild& child : range.next_indexes) {
        scope_.spawn(prefetch_page(session_, get_child_resource(child), /*returns_lock=*/false));
      }
      next_index_hash_ = range.last_hash + 1;
    } else {
      break;
    }
  }
  co_return {};
}

Task<> BucketReader::fetch_bucket(PendingBucket& pending) {
  const Instant start_time = get_iteration_time();
  const ResourceId resource = get_child_resource(pending.child);
  if (uses_snapshots_ && session_.locks->get_cached_mode(resource) == LockMode::kNone) {
    if (auto bucket = co_await read_snapshot(resource)) {
      pending.result = std::move(*bucket);
    }
  }
  if (!pending.result) {
    pending.result = co_await read_locked_bucket(pending.child.first_hash);
  }
  if (get_iteration_time() - start_time >
      session_.node.options.cluster.lease / kSlowBucketsPerLease) {
    max_window_size_ = std::max(max_window_size_ - 2, kMinWindowSize);  // read_bucket adds 1.
  }
  if (&pending == &window_.front()) {
    front_completed_.notify_all();
  }
}

Task<Result<DirectoryNode>> BucketReader::read_locked_bucket(uint64_t hash) {
  return run_transaction(session_, [this, hash](Transaction& transaction) -> Result<DirectoryNode> {
    const Directory directory = TRY(Directory::open(transaction, directory_));
    return directory.find_bucket(hash, LockMode::kShared);
  });
}

// A page that is read after the snapshot may be newer than it, but is whole and committed.
Task<std::optional<DirectoryNode>> BucketReader::read_snapshot(ResourceId resource) {
  const uint64_t address = get_resource_address(resource);
  std::optional<DirectoryNode> page;
  if (const SharedBytes value = co_await session_.locks->read_snapshot(resource)) {
    page = DirectoryView::decode(*value, resource);
  } else if (address % kBlockBytes == 0 &&
             session_.superblock.is_allocatable_range(address, kBlockBytes)) {
    const Result<Bytes> block = co_await read_blocks(session_, address, kBlockBytes);
    const auto image =
        block ? extract_image(*block, address, session_.superblock.volume_id) : std::nullopt;
    page = image ? DirectoryView::decode(*image, resource) : std::nullopt;
    // A length query skips an empty bucket only if its lock server has the page.
    if (is_sparse_ && page && page->items.empty()) {
      session_.scope.spawn(prefetch_page(session_, resource, /*returns_lock=*/true));
    }
  }
  if (!page || page->role != DirectoryRole::kBucket || page->has_children != 0 ||
      page->last_hash > kMaxNameHash || page->inode_address != get_inode_address(directory_) ||
      page->inode_generation != directory_.generation) {
    co_return std::nullopt;
  }
  co_return page;
}

}  // namespace tandemfs
