#include "block/storage/checkpointer.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Counter checkpoint_counter("block.storage.checkpoints");
Counter slice_counter("block.storage.checkpoint_slices");
Counter late_slice_counter("block.storage.late_checkpoint_slices");

// A commit waits behind at most one slice: about 0.1 ms at 1.5 GB/s.
constexpr uint64_t kSliceBytes = 128 * kKibibyte;
// A disk request costs about as much time as transferring this much.
constexpr uint64_t kRequestCostBytes = 16 * kKibibyte;
// Each sync flushes the disk's cache and writes file metadata, so it covers many slices.
constexpr uint64_t kSyncBytes = 4 * kMebibyte;
// A checkpoint starts at this fill level. The rest of the ring absorbs writes until it ends.
constexpr double kStartFraction = 0.45;
// The sweep plans to end when this part of the free ring is used, and is late beyond kLateMargin.
constexpr double kPlannedFraction = 0.8;
constexpr double kLateMargin = 0.1;
// Under a light load, these bound the work of a replay.
constexpr auto kMaxStartInterval = 10s;
constexpr auto kMaxSweepTime = 10s;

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
  const std::lock_guard lock(dirty_mutex_);
  uint64_t& cost = dirty_costs_[round_down(offset, kExtentBytes)];
  const uint64_t new_cost = std::min(std::max(cost, kRequestCostBytes) + length, kExtentBytes);
  total_cost_bytes_ += new_cost - std::exchange(cost, new_cost);
}

bool Checkpointer::sleep_briefly(Clock::duration duration) {
  std::this_thread::sleep_for(duration);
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

Checkpointer::Slice Checkpointer::take_slice(uint64_t begin, uint64_t end) {
  const std::lock_guard lock(dirty_mutex_);
  Slice slice{.begin = begin, .end = begin};
  for (auto extent = dirty_costs_.lower_bound(begin);
       extent != dirty_costs_.end() && extent->first < end &&
       slice.cost_bytes + extent->second <= kSliceBytes;
       extent = dirty_costs_.erase(extent)) {
    slice.begin = slice.cost_bytes == 0 ? extent->first : slice.begin;
    slice.end = extent->first + kExtentBytes;
    slice.cost_bytes += extent->second;
  }
  total_cost_bytes_ -= slice.cost_bytes;
  return slice;
}

Status Checkpointer::run_checkpoint() {
  static_assert(kSliceBytes >= kExtentBytes, "every extent must fit in a slice");
  const uint64_t start_position = log_.get_head_position();
  wait_for_writes_();
  std::unique_lock lock(dirty_mutex_);
  const auto planned_cost = static_cast<double>(total_cost_bytes_ + 1);
  const uint64_t sweep_end = dirty_costs_.empty() ? 0 : dirty_costs_.rbegin()->first + 1;
  lock.unlock();

  const auto start_time = Clock::now();
  const double free_bytes =
      double(log_.get_ring_bytes() - (start_position - tail_position_)) - double(kMaxLogGroupBytes);
  const auto get_due_fraction = [&] {
    const auto consumed_bytes = static_cast<double>(log_.get_head_position() - start_position);
    return std::max((consumed_bytes + 1) / std::max(kPlannedFraction * free_bytes, 1.0),
                    std::chrono::duration<double>(Clock::now() - start_time) / kMaxSweepTime);
  };

  Slice unsynced;
  uint64_t swept_cost = 0;
  for (bool has_more = true; has_more;) {
    // Extents that became dirty during the sweep add to its cost, so the plan may be exceeded.
    const double done_fraction = std::min(static_cast<double>(swept_cost) / planned_cost, 1.0);
    while (get_due_fraction() < done_fraction) {
      if (!sleep_briefly(100us)) {
        return {};
      }
    }
    const Slice slice = take_slice(unsynced.end, sweep_end);
    has_more = slice.cost_bytes > 0;
    swept_cost += slice.cost_bytes;
    unsynced = {.begin = unsynced.cost_bytes == 0 ? slice.begin : unsynced.begin,
                .end = slice.end,
                .cost_bytes = unsynced.cost_bytes + slice.cost_bytes};
    // A late sweep leaves the slice to the sync, which uses the disk better and delays commits.
    if (get_due_fraction() > done_fraction + kLateMargin) {
      late_slice_counter.add();
    } else if (has_more) {
      slice_counter.add();
      TRY(sync_guard_.run_sync(
          [&] { return image_.write_back(slice.begin, slice.end - slice.begin); }));
    }
    if (unsynced.cost_bytes >= (has_more ? kSyncBytes : 1)) {
      TRY(sync_guard_.run_sync(
          [&] { return image_.sync_range(unsynced.begin, unsynced.end - unsynced.begin); }));
      unsynced.cost_bytes = 0;
    }
  }
  TRY(log_.advance_tail(start_position));
  tail_position_ = start_position;
  checkpoint_counter.add();
  return {};
}

}  // namespace tandemfs
