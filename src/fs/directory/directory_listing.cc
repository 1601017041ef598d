// A pass over a directory reads its buckets in hash order, one moment for each, so creations,
// unlinks and renames between directories continue.
//
// A rename within the directory could move an entry across the scan's position. The scan therefore
// holds the listing lock, which excludes only those renames, and runs ahead of its reader into a
// spool, so that they wait for the scan and never for the reader.
//
// A node that is fenced loses that lock, and scans again from the start. Entries cannot be taken
// back, so the reader gets none until a scan has ended.
//
// A node runs one scan of a directory at a time. All passes that begin meanwhile share the next.

#include "fs/directory/directory_listing.h"

#include <dirent.h>

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/directory/bucket_reader.h"
#include "fs/directory/directory_merge.h"
#include "fs/directory/entry_spool.h"
#include "fs/directory/merge_policy.h"

namespace tandemfs {
namespace {

Counter resumed_scan_count("fs.listings_resumed");
Counter scan_count("fs.listing_scans");

// A larger directory is not listed in a tight loop.
constexpr uint64_t kMaxPacedEntryCount = 16384;
// Each step of the node's other operations waits for this many, which take about 50 us.
constexpr uint64_t kMaxEntriesBetweenPolls = 256;
// Covers all buckets that contention creates, so that they merge evenly.
constexpr size_t kMaxMergesPerScan = 32768;

}  // namespace

class DirectoryListings::Scan {
 public:
  Scan(DirectoryListings& listings, InodeId directory)
      : listings_(listings), directory_(directory) {}

  // Only before the scan has begun to read.
  void add_reader() {
    if (++reader_count_ == 1) {
      scope_.spawn_inline(run());
    }
  }

  Task<Result<Bytes>> read_packed_entries(uint64_t cookie) {
    while (!outcome_) {
      co_await progress_.wait();
    }
    CO_TRY(*outcome_);
    co_return spool_.read_packed_entries(cookie);
  }

 private:
  Task<> run() {
    ScanQueue& queue = listings_.queues_[directory_];
    ++queue.scan_count;
    bool is_running = false;
    BOOST_SCOPE_EXIT_ALL(&) {
      if (is_running) {
        queue.has_running_scan = false;
        queue.scan_ended.notify_all();
      }
      if (--queue.scan_count == 0) {
        listings_.queues_.erase(directory_);
      }
    };
    while (std::exchange(queue.has_running_scan, true)) {
      co_await queue.scan_ended.wait();
    }
    is_running = true;
    if (const Duration duration = listings_.pacer_.get_gathering_duration(directory_);
        duration > Duration::zero()) {
      co_await sleep_for(duration);
    }
    queue.next_scan.reset();
    scan_count.add();
    outcome_ = co_await listings_.runner_.run_in_session<DirectoryContext>(
        [this](DirectoryContext& session) { return scan(session); });
    progress_.notify_all();
  }

  Task<Status> scan(DirectoryContext& session) {
    co_await session.confirm_admission();
    const Instant start_time = get_time();
    if (std::exchange(next_hash_, 0) != 0) {
      resumed_scan_count.add();
    }
    spool_ = {};
    file_numbers_.clear();
    Inode inode;
    const DirectoryNode root = CO_TRY(
        co_await run_transaction(session, [&](Transaction& transaction) -> Result<DirectoryNode> {
          const Directory directory = TRY(Directory::open(transaction, directory_));
          inode = directory.inode;
          return directory.read_root(LockMode::kShared);
        }));
    if (inode.link_count == 0) {
      co_return make_error(ENOENT);
    }
    session.handle_listing_start(inode.id);
    CO_TRY(spool_.append_entry(".", inode.id.number, DT_DIR, 1));
    CO_TRY(spool_.append_entry("..", inode.parent_address / kSectorBytes, DT_DIR, 2));
    if (root.has_children == 0) {
      CO_TRY(append_bucket(root));
    } else {
      CO_TRY(co_await scan_buckets(session, inode, root));
      if (root.is_shared() && spool_.get_entry_count() <= kMaxPacedEntryCount &&
          !session.node.options.optimizations.disables_listing_pacing) {
        listings_.pacer_.record_scan(directory_, start_time, reader_count_);
      }
    }
    co_return {};
  }

  Task<Status> scan_buckets(DirectoryContext& session, const Inode& inode,
                            const DirectoryNode& root) {
    const LockGuard guard =
        co_await session.locks->acquire(get_listing_resource(inode.id), LockMode::kShared);
    BucketReader reader(session, inode, root);
    std::vector<uint64_t> idle_hashes;
    const int64_t idle_time_ns = get_mergeable_change_time_ns(session, root).value_or(INT64_MIN);
    for (uint64_t polled_entry_count = 0; next_hash_ <= kMaxNameHash;) {
      if (spool_.get_entry_count() >= polled_entry_count + kMaxEntriesBetweenPolls) {
        polled_entry_count = spool_.get_entry_count();
        co_await sleep_for(Duration::zero());
      }
      const DirectoryNode bucket = CO_TRY(co_await reader.read_bucket(next_hash_));
      if (bucket.items.empty() && bucket.contention_time_ns < idle_time_ns &&
          idle_hashes.size() < kMaxMergesPerScan) {
        idle_hashes.push_back(next_hash_);
      }
      CO_TRY(append_bucket(bucket));
    }
    // The snapshots and the listing lock were valid if the node still has its lease.
    while (!session.node.membership->has_lease()) {
      co_await session.node.membership->wait_for_lease();
    }
    session.handle_listed_files(inode.id, std::move(file_numbers_));
    for (const uint64_t hash : idle_hashes) {
      schedule_bucket_merge(session, inode.id, hash, idle_time_ns);
    }
    co_return {};
  }

  Status append_bucket(const DirectoryNode& bucket) {
    const auto entries = TRY(bucket.get_entries());
    for (const DirectoryEntry& entry : entries) {
      const uint64_t inode_number = entry.inode_address / kSectorBytes;
      if (entry.hash >= next_hash_) {
        TRY(spool_.append_entry(entry.name, inode_number, entry.type,
                                entry.hash + kFirstNameCookie));
        if (entry.type != DT_DIR && file_numbers_.size() <= kMaxListedFileCount) {
          file_numbers_.push_back(inode_number);
        }
      }
    }
    next_hash_ = bucket.last_hash + 1;
    return {};
  }

  DirectoryListings& listings_;
  InodeId directory_;
  size_t reader_count_ = 0;
  EntrySpool spool_;
  std::vector<uint64_t> file_numbers_;  // For the prefetcher.
  uint64_t next_hash_ = 0;
  std::optional<Status> outcome_;
  WaitQueue progress_;
  TaskScope scope_;
};

class DirectoryListings::Listing final : public DirectoryListing {
 public:
  Listing(DirectoryListings& listings, InodeId directory)
      : listings_(listings), directory_(directory) {}

  Task<Result<Bytes>> read_packed_entries(uint64_t cookie) override {
    if (cookie == 0 || !scan_) {
      scan_.reset();
      scan_ = listings_.request_scan(directory_);
    }
    return scan_->read_packed_entries(cookie);
  }

 private:
  DirectoryListings& listings_;
  InodeId directory_;
  std::shared_ptr<Scan> scan_;
};

std::unique_ptr<DirectoryListing> DirectoryListings::open_listing(InodeId directory) {
  return std::make_unique<Listing>(*this, directory);
}

std::shared_ptr<DirectoryListings::Scan> DirectoryListings::request_scan(InodeId directory) {
  std::weak_ptr<Scan>& next_scan = queues_[directory].next_scan;
  std::shared_ptr<Scan> scan = next_scan.lock();
  if (!scan) {
    next_scan = scan = std::make_shared<Scan>(*this, directory);
  }
  scan->add_reader();
  return scan;
}

}  // namespace tandemfs
