#pragma once

#include <map>
#include <set>

#include "fs/allocation/context.h"
#include "fs/directory/consumption_predictor.h"
#include "fs/directory/directory_hints.h"
#include "fs/directory/name_event_subscriber.h"
#include "fs/directory/name_hash_cache.h"

namespace tandemfs {

inline constexpr size_t kMaxListedFileCount = 131072;

struct DirectoryContext : AllocationContext {
  // A root's holder usually asks for retries because it has started a shared period.
  void handle_lock_retry(ResourceId resource) final {
    if (get_resource_class(resource) != ResourceClass::kIndex) {
      hints.set_shared(get_resource_address(resource), true);
    }
  }

  virtual void handle_listing_start(InodeId directory) = 0;
  // The files that a scan has found, in any order, or some more than kMaxListedFileCount of them.
  virtual void handle_listed_files(InodeId directory, std::vector<uint64_t> inode_numbers) = 0;

  DirectoryHints hints;
  NameHashCache name_hashes;
  ConsumptionPredictor consumption;
  NameEventPublisher name_event_publisher{
      *this, [this](ByteSpan batch) { return name_event_subscriber.handle_batch(batch); }};
  NameEventSubscriber name_event_subscriber{*this, name_event_publisher};
  // For each directory with a merge in progress, further arguments of schedule_bucket_merge.
  std::map<InodeId, std::map<uint64_t, int64_t>> pending_merges;
  std::set<InodeId> reviewed_directories;  // Those with a task of slice_review.h.
  // Until when each directory, by inode number, is expected to consist mostly of empty buckets.
  std::map<uint64_t, Instant> sparse_directories;

 protected:
  using AllocationContext::AllocationContext;
  ~DirectoryContext() = default;
};

}  // namespace tandemfs
