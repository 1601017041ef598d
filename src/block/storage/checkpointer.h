#pragma once

// Frees the intent log and the cache by writing dirty blocks to the image.
//
// Writing them all at once would queue hundreds of megabytes in front of the log's next commit. A
// checkpoint instead sweeps them by descending address, a small slice at a time, just fast enough
// to finish before the log or the cache is full. It then moves the log's tail to where the head was
// when the sweep began. It logs a few unwritable blocks again, so that they stop nothing. If there
// are more, the tail stays, and the sweep is repeated.
//
// The journals have the lowest addresses, so most of their blocks are released before their turn.

#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "block/storage/block_cache.h"
#include "block/storage/group_committer.h"

namespace tandemfs {

// Each may take a group of its own, which has two blocks.
inline constexpr size_t kMaxUnwritableBlockCount = kLogReserveBytes / (2 * kBlockBytes) - 1;

// Thread-safe.
class Checkpointer {
 public:
  // With `has_shared_log`, the log holds about a second of writes at most.
  Checkpointer(BlockCache& cache, LogWriter& log, GroupCommitter& committer, bool has_shared_log);
  ~Checkpointer() { is_stopping_ = true; }

  // Ends the running sweep without moving the log's tail. The cache can then no longer be written
  // back whole, so the log must be kept.
  void abandon_sweep() { is_abandoned_ = true; }

  // The result of the latest checkpoint.
  Status get_status() const;

 private:
  struct Sweep;

  void run_checkpoints();
  // Writes slices until none is left. Worker 0 starts the others, which work only while it lags.
  void run_sweep_worker(Sweep& sweep, size_t worker_index);
  Status run_checkpoint();
  // Returns the blocks that are still unwritten. It skips the rest once too many have failed.
  std::vector<uint64_t> write_blocks_separately(std::span<const uint64_t> block_offsets);
  // Commits the blocks at the head of the log. Returns false if it has no room.
  Result<bool> keep_blocks_in_log(std::span<const uint64_t> block_offsets);
  // Returns false if the checkpointer is stopping.
  bool sleep_briefly(Duration duration) const;

  BlockCache& cache_;
  LogWriter& log_;
  GroupCommitter& committer_;
  const Duration max_start_interval_;
  const Duration max_sweep_time_;
  mutable std::mutex status_mutex_;
  Status status_;  // Guarded by status_mutex_.
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_abandoned_ = false;
  // Its threads outlast a sweep, because a new thread's buffer takes milliseconds.
  boost::asio::thread_pool helper_pool_;
  std::jthread thread_;
};

}  // namespace tandemfs
