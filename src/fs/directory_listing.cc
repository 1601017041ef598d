// A pass over a directory reads its buckets in hash order, each under its own brief lock, so
// creations, unlinks and renames between directories continue.
//
// A rename within the directory could move an entry across the scan's position. The scan therefore
// holds the listing lock, which excludes only those renames, and runs ahead of its reader into a
// spool, so that they wait for the scan and never for the reader.

#include "fs/directory_listing.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "fs/directory_structure.h"
#include "fs/entry_spool.h"

namespace tandemfs {
namespace {

Counter resumed_scan_count("fs.listings_resumed");

constexpr uint64_t kFirstNameCookie = 3;  // "." and ".." have 1 and 2.
// The reader gets nothing before this many entries or the end. Until then, a scan that loses its
// session can simply start again.
constexpr uint64_t kFirstDeliveryEntryCount = 4096;
constexpr int64_t kQuietBucketAgeNs = 10'000'000'000;
constexpr size_t kMaxMergesPerScan = 1024;

// Returns the first hashes of the buckets from that of `hash` to the end of their index page.
Task<Result<std::vector<uint64_t>>> find_next_buckets(Transaction& transaction, InodeId id,
                                                      uint64_t hash) {
  const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
  const auto path = CO_TRY(co_await directory.read_path(hash, LockMode::kShared));
  std::vector<uint64_t> hashes = {hash};
  if (path.size() > 1) {
    const auto children = CO_TRY(path[path.size() - 2].get_children());
    for (size_t index = find_child_index(children, hash) + 1;
         index < children.size() && !children[index].is_index; ++index) {
      hashes.push_back(children[index].first_hash);
    }
  }
  co_return hashes;
}

Task<> read_bucket(Session& session, InodeId id, uint64_t hash, Result<DirectoryNode>& bucket) {
  bucket = co_await run_transaction(
      session, [&](Transaction& transaction) -> Task<Result<DirectoryNode>> {
        const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
        DirectoryNode node = CO_TRY(co_await directory.find_bucket(hash, LockMode::kShared));
        if (session.hints.is_shared(directory.inode.directory_root_address)) {
          transaction.get_guard(node.resource).return_when_idle();
        }
        co_return node;
      });
}

// Calls `visit(bucket, first_hash)` for consecutive buckets that cover [first_hash, last_hash].
// Only the entries from the `first_hash` of the call on are new.
template <typename Visitor>
Task<Status> visit_buckets(Session& session, InodeId id, uint64_t first_hash, uint64_t last_hash,
                           Visitor visit) {
  while (first_hash <= last_hash) {
    const auto hashes = CO_TRY(co_await run_transaction(session, [&](Transaction& transaction) {
      return find_next_buckets(transaction, id, first_hash);
    }));
    std::vector<Result<DirectoryNode>> buckets(hashes.size());
    TaskScope readers;
    for (size_t index = 0; index < hashes.size(); ++index) {
      readers.spawn(read_bucket(session, id, hashes[index], buckets[index]));
    }
    co_await readers.join();
    for (size_t index = 0; index < buckets.size() && first_hash <= last_hash;) {
      Result<DirectoryNode> split_off = make_error(ENOENT);
      const bool has_gap = buckets[index] && buckets[index]->first_hash > first_hash;
      if (has_gap) {
        co_await read_bucket(session, id, first_hash, split_off);
      }
      const DirectoryNode bucket = CO_TRY(std::move(has_gap ? split_off : buckets[index++]));
      if (bucket.covers_hash(first_hash)) {
        CO_TRY(visit(bucket, first_hash));
        first_hash = bucket.last_hash + 1;
      }
    }
  }
  co_return {};
}

// One pass.
class Scan {
 public:
  Scan(SessionSupervisor& supervisor, InodeId directory) : directory_(directory) {
    scope_.spawn(run(supervisor));
  }

  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count) {
    while (!outcome_ && (spool_.get_entry_count() < kFirstDeliveryEntryCount ||
                         spool_.get_last_cookie() <= cookie)) {
      co_await progress_.wait();
    }
    if (outcome_) {
      CO_TRY(*outcome_);
    }
    has_delivered_ = true;
    co_return spool_.read_entries(cookie, max_count);
  }

 private:
  Task<> run(SessionSupervisor& supervisor) {
    outcome_ =
        co_await supervisor.run_in_session([this](Session& session) { return scan(session); });
    progress_.notify_all();
  }

  Task<Status> scan(Session& session) {
    if (!has_delivered_) {
      CO_TRY(co_await start_from_beginning(session));
    }
    if (next_hash_ > kMaxNameHash) {
      co_return {};
    }
    directory_ = session.node.references.resolve_alias(directory_);
    const LockGuard guard =
        co_await session.locks->acquire(get_listing_resource(directory_), LockMode::kShared);
    if (next_hash_ > 0) {
      CO_TRY(co_await verify_scanned_range(session));
    }
    std::vector<uint64_t> quiet_hashes;
    const int64_t quiet_time_ns = get_wall_time_ns() - kQuietBucketAgeNs;
    const auto visit = [&](const DirectoryNode& bucket, uint64_t first_hash) {
      if (bucket.items.empty() && bucket.contention_time_ns < quiet_time_ns &&
          quiet_hashes.size() < kMaxMergesPerScan) {
        quiet_hashes.push_back(first_hash);
      }
      return append_bucket(bucket);
    };
    CO_TRY(co_await visit_buckets(session, directory_, next_hash_, kMaxNameHash, visit));
    for (const uint64_t hash : quiet_hashes) {
      schedule_bucket_merge(session, directory_, hash);
    }
    co_return {};
  }

  // Spools "." and "..", and a directory of one page entirely.
  Task<Status> start_from_beginning(Session& session) {
    spool_ = {};
    next_hash_ = rename_count_ = 0;
    Inode inode;
    const DirectoryNode root = CO_TRY(co_await run_transaction(
        session, [&](Transaction& transaction) -> Task<Result<DirectoryNode>> {
          const Directory directory = CO_TRY(co_await Directory::open(transaction, directory_));
          inode = directory.inode;
          if (inode.link_count == 0) {
            co_return make_error(ENOENT);
          }
          co_return co_await directory.read_root(LockMode::kShared);
        }));
    CO_TRY(spool_.append_entry(".", inode.id.number, DT_DIR, 1));
    CO_TRY(spool_.append_entry("..", inode.parent_address / kSectorBytes, DT_DIR, 2));
    co_return root.has_children == 0 ? append_bucket(root) : Status();
  }

  Status append_bucket(const DirectoryNode& bucket) {
    const auto entries = TRY(bucket.get_entries());
    for (const DirectoryEntry& entry : entries) {
      if (entry.hash >= next_hash_) {
        TRY(spool_.append_entry(entry.name, entry.inode_address / kSectorBytes, entry.type,
                                entry.hash + kFirstNameCookie));
      }
    }
    next_hash_ = bucket.last_hash + 1;
    rename_count_ += bucket.rename_count;
    progress_.notify_all();
    return {};
  }

  // The listing lock was lost with the last session. The scan can continue only if no rename
  // within the directory has touched what the reader may have seen.
  Task<Status> verify_scanned_range(Session& session) {
    resumed_scan_count.add();
    uint64_t rename_count = 0;
    const auto visit = [&](const DirectoryNode& bucket, uint64_t /*first_hash*/) {
      rename_count += bucket.rename_count;
      return Status();
    };
    CO_TRY(co_await visit_buckets(session, directory_, 0, next_hash_ - 1, visit));
    if (rename_count != rename_count_) {
      spdlog::warn("a listing of directory inode {} overlapped a rename while this node was fenced",
                   directory_.number);
      co_return make_error(EIO);
    }
    co_return {};
  }

  InodeId directory_;
  EntrySpool spool_;
  uint64_t next_hash_ = 0;
  uint64_t rename_count_ = 0;  // The sum over the buckets below next_hash_.
  bool has_delivered_ = false;
  std::optional<Status> outcome_;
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
