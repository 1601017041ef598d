#pragma once

#include "fs/types.h"
#include "lock/file_lock_protocol.h"
#include "runtime/wait.h"

namespace tandemfs {

class PageCache;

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
  uint32_t thread_id = 0;  // Of the caller.

  // Set by prepare_data_change.
  InodeId inode;
  bool must_announce_size = false;
  FillBarrier barrier;
  bool must_announce_owner = false;  // Set by prepare_owner_change.
  // Set by SizeSubscriber once an append has needed it: the bytes of the whole call, or 0 if
  // unknown.
  std::optional<uint64_t> call_byte_count;

  bool needs_finishing() const { return must_announce_size || must_announce_owner; }
};

}  // namespace tandemfs
