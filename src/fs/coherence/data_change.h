#pragma once

// Orders a change of a file's data or size with what kernels cache of the file: its pages
// (page_cache.h) and its size (size_subscriber.h). The same for its owner and ACLs
// (permission_subscriber.h).

#include "fs/coherence/permission_subscriber.h"
#include "fs/types.h"
#include "lock/file_lock_protocol.h"
#include "runtime/wait.h"

namespace tandemfs {

class PageCache;
class SessionSupervisor;
class Transaction;
struct Inode;

// While it is in a PageCache, the pages of its range are not filled.
class FillBarrier : public ListHook {
 public:
  FillBarrier() = default;
  FillBarrier(const FillBarrier&) = delete;
  FillBarrier& operator=(const FillBarrier&) = delete;
  ~FillBarrier() { remove_from_cache(); }

  ByteRange get_range() const { return range_; }
  // The change keeps its file open, so `cache` outlives the barrier.
  void add_to_cache(PageCache& cache, ByteRange range);
  void remove_from_cache();

 private:
  PageCache* cache_ = nullptr;
  ByteRange range_;
};

// The state of one change, which outlives the runs of its transaction.
struct DataChange {
  OpenFile file;

  // Set by prepare_data_change.
  InodeId inode;
  bool must_announce_size = false;
  FillBarrier barrier;
  bool must_announce_owner = false;  // Set by prepare_owner_change.

  bool needs_finishing() const { return must_announce_size || must_announce_owner; }
};

// Precedes a change of the bytes of `range`, after which `inode` has `new_size`. For a truncation,
// `range` is everything from `new_size` on. The transaction holds `inode` exclusively.
Task<Status> prepare_data_change(Transaction& transaction, const Inode& inode, ByteRange range,
                                 uint64_t new_size);

void prepare_owner_change(Transaction& transaction, InodeId inode);

// Precedes the return of a change that has succeeded, if it needs_finishing.
Task<Status> finish_data_change(SessionSupervisor& supervisor, const DataChange& change);

}  // namespace tandemfs
