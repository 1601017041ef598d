// A pass over a directory reads its buckets in hash order, one moment for each, so creations,
// unlinks and renames between directories continue.
//
// A rename within the directory could move an entry across the scan's position. The scan therefore
// holds the listing lock, which excludes only those renames, and runs ahead of its reader into a
// spool, so that they wait for the scan and never for the reader.
//
// A node that is fenced loses that lock, and scans again from the start. Until a scan has ended,
// the reader therefore gets only a prefix that the next scan can be reconciled with: entries that
// were seen to be the only name of their inode. Any other name of such an inode is newer than the
// pass, and can be left out. See journal/listings.md.

#include "fs/directory_listing.h"

#include <dirent.h>

#include "base/counter.h"
#include "fs/bucket_reader.h"
#include "fs/directory_structure.h"
#include "fs/entry_spool.h"

namespace tandemfs {
namespace {

Counter resumed_scan_count("fs.listings_resumed");
Counter omitted_name_count("fs.listed_names_reconciled");

constexpr uint64_t kFirstNameCookie = 3;  // "." and ".." have 1 and 2.
// Each entry of the prefix costs a lock and an inode. A directory that is not much larger than this
// is scanned entirely in less time.
constexpr size_t kMaxPrefixEntryCount = 4096;
constexpr size_t kMinPrefixBatchSize = 16;
constexpr size_t kMaxPrefixBatchSize = 256;
// The kernel blocks the mount's renames during each read of the directory, so no read may wait for
// the rest of a long scan. After its first entries, the prefix is therefore given one entry at a
// time, at intervals that grow with the scan's age. It then lasts for several minutes.
constexpr ptrdiff_t kUnpacedEntryCount = 256;
constexpr Duration kMinEntryInterval = std::chrono::milliseconds(1);
constexpr int kScanAgeToEntryIntervalRatio = 512;
// Each step of the node's other operations waits for this many, which take about 50 us.
constexpr uint64_t kMaxEntriesBetweenPolls = 256;
// Covers all buckets that contention creates, so that they merge evenly.
constexpr size_t kMaxMergesPerScan = 32768;

// Sets `link_count` to that of the inode of `entry`, or to 0 if its name no longer refers to it.
Task<> read_link_count(Session& session, InodeId id, const ListedEntry& entry,
                       Result<uint32_t>& link_count) {
  link_count =
      co_await run_transaction(session, [&](Transaction& transaction) -> Task<Result<uint32_t>> {
        const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
        const auto target = CO_TRY(co_await directory.find_entry(
            directory.make_hashed_name(entry.name), LockMode::kShared));
        if (!target || target->inode_address / kSectorBytes != entry.inode_number) {
          co_return 0;
        }
        const Inode inode = CO_TRY(co_await load_linked_inode(
            transaction, target->inode_address, target->is_directory(), LockMode::kShared));
        co_return inode.link_count;
      });
}

// Removes what the reader already has from a repeated scan.
class PrefixFilter {
 public:
  // `prefix` omits "." and "..", and outlives the filter.
  explicit PrefixFilter(std::span<const ListedEntry> prefix) {
    for (const ListedEntry& entry : prefix) {
      inodes_by_name_[entry.name] = entry.inode_number;
      new_names_[entry.inode_number] = {};
    }
  }

  // Returns whether the entry is unrelated to the prefix.
  bool accept_entry(std::string_view name, uint64_t inode_number, uint8_t type) {
    if (const auto listed = inodes_by_name_.find(name); listed != inodes_by_name_.end()) {
      if (listed->second != inode_number) {
        successors_[listed->second] = inode_number;
      }
      return false;
    }
    if (const auto names = new_names_.find(inode_number); names != new_names_.end()) {
      omitted_name_count.add();
      names->second.push_back({std::string(name), inode_number, type});
      return false;
    }
    return true;
  }

  // A name of the prefix that an unlisted inode has taken stands for that inode, so the inode that
  // had the name is listed again. The same holds along a chain of renames.
  std::vector<ListedEntry> list_displaced_entries() const {
    std::vector<ListedEntry> entries;
    for (const auto& [inode_number, successor] : successors_) {
      if (!new_names_.contains(follow_successors(successor))) {
        std::ranges::copy(new_names_.at(inode_number), std::back_inserter(entries));
      }
    }
    return entries;
  }

 private:
  // Exchanges can form a cycle.
  uint64_t follow_successors(uint64_t inode_number) const {
    for (size_t step = 0; step < successors_.size() && successors_.contains(inode_number); ++step) {
      inode_number = successors_.at(inode_number);
    }
    return inode_number;
  }

  boost::unordered_flat_map<std::string_view, uint64_t> inodes_by_name_;
  boost::unordered_flat_map<uint64_t, std::vector<ListedEntry>> new_names_;
  std::map<uint64_t, uint64_t> successors_;  // The inode that now has the name of each inode.
};

// One pass.
class Scan {
 public:
  Scan(SessionSupervisor& supervisor, InodeId directory) : directory_(directory) {
    scope_.spawn(run(supervisor));
  }

  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count) {
    is_reader_at_prefix_end_ = cookie == get_prefix_cookie();
    prefix_demand_.notify_all();
    while (!outcome_ && cookie >= get_prefix_cookie()) {
      co_await progress_.wait();
    }
    if (cookie < get_prefix_cookie()) {
      co_return co_await read_prefix(cookie, max_count);
    }
    CO_TRY(*outcome_);
    const bool is_read_ahead =
        next_batch_ && next_batch_->cookie == cookie && next_batch_->entries.size() <= max_count;
    auto entries = is_read_ahead ? std::move(next_batch_->entries)
                                 : CO_TRY(spool_.read_entries(cookie, max_count));
    next_batch_.reset();
    if (!entries.empty() && entries.back().cookie < spool_.get_last_cookie()) {
      scope_.spawn(read_next_batch(entries.back().cookie, max_count));
    }
    co_return entries;
  }

 private:
  struct Batch {
    uint64_t cookie = 0;
    std::vector<ListedEntry> entries;
  };

  Task<std::vector<ListedEntry>> read_prefix(uint64_t cookie, size_t max_count) {
    const ptrdiff_t index =
        std::ranges::upper_bound(prefix_, cookie, {}, &ListedEntry::cookie) - prefix_.begin();
    if (index >= kUnpacedEntryCount && !outcome_) {
      co_await sleep_until(last_read_time_ +
                           std::max(kMinEntryInterval, (last_read_time_ - start_time_) /
                                                           kScanAgeToEntryIntervalRatio));
      max_count = 1;
    }
    last_read_time_ = get_time();
    const auto entries = std::span(prefix_).subspan(index);
    co_return std::vector(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(std::min(
                                                                 max_count, entries.size())));
  }

  // Runs after the reply, while the reader is busy with it. A failure is repeated on demand.
  Task<> read_next_batch(uint64_t cookie, size_t max_count) {
    if (auto entries = spool_.read_entries(cookie, max_count)) {
      next_batch_ = {cookie, std::move(*entries)};
    }
    co_return;
  }

  uint64_t get_prefix_cookie() const { return prefix_.empty() ? 0 : prefix_.back().cookie; }

  Task<> run(SessionSupervisor& supervisor) {
    outcome_ =
        co_await supervisor.run_in_session([this](Session& session) { return scan(session); });
    progress_.notify_all();
  }

  Task<Status> scan(Session& session) {
    const Instant start_time = get_time();
    spool_ = {};
    file_numbers_.clear();
    next_hash_ = 0;
    is_fetching_first_batch_ = false;
    filter_.reset();
    if (!prefix_.empty()) {
      resumed_scan_count.add();
      filter_.emplace(std::span(prefix_).subspan(kFirstNameCookie - 1));
    }
    Inode inode;
    const DirectoryNode root = CO_TRY(co_await run_transaction(
        session, [&](Transaction& transaction) -> Task<Result<DirectoryNode>> {
          const Directory directory = CO_TRY(co_await Directory::open(transaction, directory_));
          inode = directory.inode;
          co_return co_await directory.read_root(LockMode::kShared);
        }));
    if (inode.link_count == 0) {
      co_return make_error(ENOENT);
    }
    session.prefetcher.record_listing(inode.id);
    if (!filter_) {
      CO_TRY(spool_.append_entry(".", inode.id.number, DT_DIR, 1));
      CO_TRY(spool_.append_entry("..", inode.parent_address / kSectorBytes, DT_DIR, 2));
    }
    if (root.has_children == 0) {
      CO_TRY(append_bucket(root));
    } else {
      CO_TRY(co_await scan_buckets(session, inode, root));
      // A large directory is not listed in a tight loop, and its first entry must not wait.
      if (root.is_shared() && !is_directory_large() &&
          !session.node.options.optimizations.disables_listing_pacing) {
        session.node.listing_pacer.record_scan(directory_, start_time);
      }
    }
    if (filter_) {
      for (const ListedEntry& entry : filter_->list_displaced_entries()) {
        CO_TRY(spool_.append_entry(entry.name, entry.inode_number, entry.type,
                                   get_prefix_cookie() + 1));
      }
    }
    co_return {};
  }

  Task<Status> scan_buckets(Session& session, const Inode& inode, const DirectoryNode& root) {
    const LockGuard guard =
        co_await session.locks->acquire(get_listing_resource(inode.id), LockMode::kShared);
    BucketReader reader(session, inode, root);
    TaskScope prefix_scope;
    if (!filter_) {
      prefix_scope.spawn(extend_prefix(session));
    }
    std::vector<uint64_t> quiet_hashes;
    const int64_t quiet_time_ns = get_mergeable_change_time_ns(session, root).value_or(INT64_MIN);
    for (uint64_t polled_entry_count = 0; next_hash_ <= kMaxNameHash;) {
      if (spool_.get_entry_count() >= polled_entry_count + kMaxEntriesBetweenPolls) {
        polled_entry_count = spool_.get_entry_count();
        co_await sleep_for(Duration::zero());
      }
      const DirectoryNode bucket = CO_TRY(co_await reader.read_bucket(next_hash_));
      if (bucket.items.empty() && bucket.contention_time_ns < quiet_time_ns &&
          quiet_hashes.size() < kMaxMergesPerScan) {
        quiet_hashes.push_back(next_hash_);
      }
      CO_TRY(append_bucket(bucket));
      prefix_demand_.notify_all();
      // Each of the first batch's round trips would otherwise queue behind a full window.
      while (is_fetching_first_batch_) {
        co_await progress_.wait();
      }
    }
    // The snapshots and the listing lock were valid if the node still has its lease.
    while (!session.node.membership->has_lease()) {
      co_await session.node.membership->wait_for_lease();
    }
    session.prefetcher.record_listed_files(inode.id, std::move(file_numbers_));
    for (const uint64_t hash : quiet_hashes) {
      schedule_bucket_merge(session, inode.id, hash, quiet_time_ns);
    }
    co_return {};
  }

  Status append_bucket(const DirectoryNode& bucket) {
    const uint64_t first_cookie = filter_ ? get_prefix_cookie() + 1 : 0;
    const auto entries = TRY(bucket.get_entries());
    for (const DirectoryEntry& entry : entries) {
      const uint64_t inode_number = entry.inode_address / kSectorBytes;
      if (entry.hash >= next_hash_ &&
          (!filter_ || filter_->accept_entry(entry.name, inode_number, entry.type))) {
        TRY(spool_.append_entry(entry.name, inode_number, entry.type,
                                std::max(entry.hash + kFirstNameCookie, first_cookie)));
        if (entry.type != DT_DIR && file_numbers_.size() <= Prefetcher::kMaxOrderedFileCount) {
          file_numbers_.push_back(inode_number);
        }
      }
    }
    next_hash_ = bucket.last_hash + 1;
    return {};
  }

  // Estimates the size from the share of the hash range that has been scanned.
  bool is_directory_large() const {
    return spool_.get_entry_count() >= kMinPrefixBatchSize &&
           spool_.get_entry_count() > next_hash_ / (kMaxNameHash / (4 * kMaxPrefixEntryCount));
  }

  // Moves entries from the spool to the prefix while the reader waits for them. Ends at the first
  // that has several links, or cannot be read.
  Task<> extend_prefix(Session& session) {
    for (uint64_t cookie = 0; prefix_.size() < kMaxPrefixEntryCount;) {
      while (!is_reader_at_prefix_end_ || spool_.get_last_cookie() <= cookie ||
             !is_directory_large()) {
        co_await prefix_demand_.wait();
      }
      const auto batch = spool_.read_entries(
          cookie, std::clamp(prefix_.size(), kMinPrefixBatchSize, kMaxPrefixBatchSize));
      if (!batch) {
        co_return;
      }
      std::vector<Result<uint32_t>> link_counts(batch->size(), 1);
      TaskScope readers;
      for (size_t index = 0; index < batch->size(); ++index) {
        if ((*batch)[index].cookie >= kFirstNameCookie) {
          readers.spawn(read_link_count(session, directory_, (*batch)[index], link_counts[index]));
        }
      }
      is_fetching_first_batch_ = cookie == 0;
      co_await readers.join();
      is_fetching_first_batch_ = false;
      progress_.notify_all();
      for (size_t index = 0; index < batch->size(); ++index) {
        if (!link_counts[index] || *link_counts[index] > 1) {
          co_return;
        }
        if (*link_counts[index] == 1) {
          prefix_.push_back((*batch)[index]);
          is_reader_at_prefix_end_ = false;
        }
      }
      cookie = batch->back().cookie;
    }
  }

  InodeId directory_;
  const Instant start_time_ = get_time();
  Instant last_read_time_ = start_time_;  // Of the prefix.
  // What the reader may get before the scan has ended. Empty, or starts with "." and "..".
  std::vector<ListedEntry> prefix_;
  std::optional<PrefixFilter> filter_;  // Set if the prefix is from an earlier scan.
  EntrySpool spool_;
  std::optional<Batch> next_batch_;
  std::vector<uint64_t> file_numbers_;  // For the prefetcher.
  uint64_t next_hash_ = 0;
  bool is_reader_at_prefix_end_ = false;
  bool is_fetching_first_batch_ = false;
  std::optional<Status> outcome_;
  WaitQueue prefix_demand_;
  WaitQueue progress_;
  TaskScope scope_;
};

class Listing final : public DirectoryListing {
 public:
  Listing(SessionSupervisor& supervisor, InodeId directory)
      : supervisor_(supervisor), directory_(directory) {}

  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count) override {
    if (cookie == 0 || !scan_) {
      scan_.emplace(supervisor_, directory_);
    }
    return scan_->read_entries(cookie, max_count);
  }

 private:
  SessionSupervisor& supervisor_;
  InodeId directory_;
  std::optional<Scan> scan_;
};

}  // namespace

std::unique_ptr<DirectoryListing> create_directory_listing(SessionSupervisor& supervisor,
                                                           InodeId directory) {
  return std::make_unique<Listing>(supervisor, directory);
}

}  // namespace tandemfs
