#include "block/storage/checkpointer.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Counter checkpoint_counter("block.storage.checkpoints");
Counter slice_counter("block.storage.checkpoint_slices");
Counter swept_byte_counter("block.storage.checkpoint_cost_bytes");

// A commit may wait behind one slice: 0.1 ms for the smallest at 1.5 GB/s. Slices grow only when
// the sweep falls behind its plan.
constexpr uint64_t kMinSliceBytes = kExtentBytes;
// A disk request costs about as much time as transferring this much.
constexpr uint64_t kRequestCostBytes = 16 * kKibibyte;
// Each sync flushes the disk's cache and writes file metadata, so it covers many slices.
constexpr uint64_t kSyncBytes = 4 * kMebibyte;
// A checkpoint starts at this fill level. The rest of the ring absorbs writes until it ends.
constexpr double kStartFraction = 0.45;
// The sweep plans to end when this part of the free ring is used.
constexpr double kPlannedFraction = 0.8;
// Under a light load, these bound the work of a replay.
constexpr auto kMaxStartInterval = 10s;
constexpr auto kMaxSweepTime = 10s;

// The disk's work to write the blocks of one extent, with a request for each run of them.
uint64_t estimate_cost_bytes(uint32_t blocks) {
  static_assert(kExtentBytes == 32 * kBlockBytes);
  return std::min(std::popcount(blocks) * kBlockBytes +
                      std::popcount(blocks & ~(blocks << 1)) * kRequestCostBytes,
                  kExtentBytes);
}

// Spreads what remains of a sweep evenly over the log space, or the time, that remains for it.
class SweepPacer {
 public:
  SweepPacer(const LogWriter& log, uint64_t tail_position)
      : log_(log),
        start_position_(log.get_head_position()),
        // A commit blocks when less than its group is free.
        planned_log_bytes_(kPlannedFraction *
                           (double(tail_position + log.get_ring_bytes() - start_position_) -
                            double(kMaxLogGroupBytes))) {}

  // Returns the cost that the next slice should have, at most kSyncBytes.
  uint64_t compute_due_bytes(uint64_t remaining_bytes) {
    const double fraction =
        std::max(double(log_.get_head_position() - start_position_) / planned_log_bytes_,
                 std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_) /
                     kMaxSweepTime);
    if (planned_log_bytes_ <= 0 || fraction >= 1 || remaining_bytes <= kMinSliceBytes) {
      return kSyncBytes;
    }
    const double undue_bytes = std::max(double(remaining_bytes) - due_bytes_, 0.0);
    due_bytes_ += undue_bytes * (fraction - fraction_) / (1 - fraction_);
    fraction_ = fraction;
    return std::min(static_cast<uint64_t>(due_bytes_), kSyncBytes);
  }

  void add_progress(uint64_t cost_bytes) {
    due_bytes_ = std::max(due_bytes_ - double(cost_bytes), 0.0);
  }

 private:
  const LogWriter& log_;
  const uint64_t start_position_;
  const double planned_log_bytes_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  double fraction_ = 0;  // Of the plan that has elapsed.
  double due_bytes_ = 0;
};

}  // namespace

Checkpointer::Checkpointer(File& image, LogWriter& log, SyncGuard& sync_guard,
                           std::function<void()> wait_for_writes)
    : image_(image),
      log_(log),
      sync_guard_(sync_guard),
      wait_for_writes_(std::move(wait_for_writes)),
      thread_([this] { run_checkpoints(); }) {}

Checkpointer::~Checkpointer() { is_stopping_ = true; }

void Checkpointer::mark_dirty(uint64_t offset, uint64_t length) {
  const std::lock_guard lock(writes_mutex_);
  new_writes_.push_back({offset, length});
}

void Checkpointer::collect_writes() {
  std::vector<Write> writes;
  {
    const std::lock_guard lock(writes_mutex_);
    writes.swap(new_writes_);
  }
  for (const auto [offset, length] : writes) {
    const uint64_t extent_offset = round_down(offset, kExtentBytes);
    const uint64_t first_block = (offset - extent_offset) / kBlockBytes;
    const uint64_t end_block = divide_rounding_up(offset + length - extent_offset, kBlockBytes);
    uint32_t& blocks = dirty_blocks_[extent_offset];
    const uint64_t old_cost = estimate_cost_bytes(blocks);
    blocks |= (uint64_t{1} << end_block) - (uint64_t{1} << first_block);
    const uint64_t cost_change = estimate_cost_bytes(blocks) - old_cost;  // Modulo 2^64.
    total_cost_bytes_ += cost_change;
    if (extent_offset >= sweep_begin_ && extent_offset < sweep_end_) {
      sweep_cost_bytes_ += cost_change;
    }
  }
}

bool Checkpointer::sleep_briefly(Clock::duration duration) {
  std::this_thread::sleep_for(duration);
  collect_writes();
  return !is_stopping_;
}

void Checkpointer::run_checkpoints() {
  prctl(PR_SET_NAME, "block-writeback");
  const auto start_bytes = static_cast<uint64_t>(kStartFraction * double(log_.get_ring_bytes()));
  for (auto start_time = Clock::now(); sleep_briefly(10ms);) {
    const uint64_t used_bytes = log_.get_head_position() - tail_position_;
    if (used_bytes < (Clock::now() - start_time < kMaxStartInterval ? start_bytes : 1)) {
      continue;
    }
    start_time = Clock::now();
    if (const Status status = run_checkpoint(); !status) {
      spdlog::error("checkpoint failed: {}", status.error().to_string());
      sync_guard_.fail(status.error());
      break;
    }
  }
  log_.cancel_space_waits();
}

Checkpointer::Slice Checkpointer::take_slice(uint64_t max_cost_bytes) {
  collect_writes();
  Slice slice{.begin = sweep_begin_, .end = sweep_begin_};
  for (auto extent = dirty_blocks_.lower_bound(sweep_begin_);
       extent != dirty_blocks_.end() && extent->first < sweep_end_ &&
       slice.cost_bytes + estimate_cost_bytes(extent->second) <= max_cost_bytes;
       extent = dirty_blocks_.erase(extent)) {
    slice.begin = slice.cost_bytes == 0 ? extent->first : slice.begin;
    slice.end = extent->first + kExtentBytes;
    slice.cost_bytes += estimate_cost_bytes(extent->second);
  }
  sweep_begin_ = slice.end;
  sweep_cost_bytes_ -= slice.cost_bytes;
  total_cost_bytes_ -= slice.cost_bytes;
  return slice;
}

Status Checkpointer::run_checkpoint() {
  const uint64_t start_position = log_.get_head_position();
  wait_for_writes_();
  collect_writes();
  sweep_begin_ = 0;
  sweep_end_ = dirty_blocks_.empty() ? 0 : dirty_blocks_.rbegin()->first + kExtentBytes;
  sweep_cost_bytes_ = total_cost_bytes_;
  SweepPacer pacer(log_, tail_position_);
  Slice unsynced;
  for (bool has_more = true; has_more;) {
    uint64_t due_bytes = 0;
    while ((due_bytes = pacer.compute_due_bytes(sweep_cost_bytes_)) < kMinSliceBytes) {
      if (!sleep_briefly(200us)) {
        return {};
      }
    }
    const Slice slice = take_slice(due_bytes);
    pacer.add_progress(slice.cost_bytes);
    has_more = slice.cost_bytes > 0;
    unsynced = {.begin = unsynced.cost_bytes == 0 ? slice.begin : unsynced.begin,
                .end = slice.end,
                .cost_bytes = unsynced.cost_bytes + slice.cost_bytes};
    slice_counter.add();
    swept_byte_counter.add(slice.cost_bytes);
    if (unsynced.cost_bytes >= (has_more ? kSyncBytes : 1)) {
      TRY(sync_guard_.run_sync(
          [&] { return image_.sync_range(unsynced.begin, unsynced.end - unsynced.begin); }));
      unsynced.cost_bytes = 0;
    } else if (has_more) {
      TRY(sync_guard_.run_sync(
          [&] { return image_.write_back(slice.begin, slice.end - slice.begin); }));
    }
  }
  TRY(sync_guard_.run_sync([&] { return log_.advance_tail(start_position); }));
  tail_position_ = start_position;
  checkpoint_counter.add();
  return {};
}

}  // namespace tandemfs
