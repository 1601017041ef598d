#pragma once

// Frees the intent log by making the image durable, without delaying the log's commits.
//
// One fdatasync of the image would queue hundreds of megabytes in front of the next commit. A
// checkpoint instead sweeps the dirty extents in address order, a small slice at a time, just
// fast enough to finish before the log is full. It then moves the log's tail to where the head
// was when the sweep began.

#include <functional>
#include <map>
#include <thread>

#include "block/storage/log_writer.h"
#include "block/storage/sync_guard.h"

namespace tandemfs {

// The unit in which the image is locked and its dirty data is tracked.
inline constexpr uint64_t kExtentBytes = 128 * kKibibyte;

// Thread-safe.
class Checkpointer {
 public:
  // `wait_for_writes` returns once mark_dirty has been called for every appended record.
  Checkpointer(File& image, LogWriter& log, SyncGuard& sync_guard,
               std::function<void()> wait_for_writes);
  ~Checkpointer();

  // Call it after writing the range, which lies within one extent, to the image.
  void mark_dirty(uint64_t offset, uint64_t length);

 private:
  using Clock = std::chrono::steady_clock;

  // Adjacent dirty extents, with the clean ones between them.
  struct Slice {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t cost_bytes = 0;
  };

  struct Write {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  // Moves new_writes_ into the map, whose cache misses the event loops are thus spared.
  void collect_writes();
  void run_checkpoints();
  Status run_checkpoint();
  // Advances the sweep over dirty extents that cost at most `max_cost_bytes`, and removes them
  // from the map. The cost is 0 at the end of the sweep.
  Slice take_slice(uint64_t max_cost_bytes);
  // Returns false if the checkpointer is stopping.
  bool sleep_briefly(Clock::duration duration);

  File& image_;
  LogWriter& log_;
  SyncGuard& sync_guard_;
  const std::function<void()> wait_for_writes_;
  uint64_t tail_position_ = 0;

  AdaptiveMutex writes_mutex_;
  std::vector<Write> new_writes_;  // Guarded by writes_mutex_.

  // By offset, a bitmap of the dirty blocks of each extent.
  std::map<uint64_t, uint32_t> dirty_blocks_;
  uint64_t total_cost_bytes_ = 0;
  // The range that the current sweep has yet to cover, and the cost of its dirty extents.
  uint64_t sweep_begin_ = 0;
  uint64_t sweep_end_ = 0;
  uint64_t sweep_cost_bytes_ = 0;

  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace tandemfs
