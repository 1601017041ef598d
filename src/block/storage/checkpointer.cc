#include "block/storage/checkpointer.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <future>

#include "base/check.h"
#include "base/counter.h"
#include "base/injected_delay.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

Counter checkpoint_counter("block.storage.checkpoints");
Counter slice_counter("block.storage.checkpoint_slices");

// A commit may wait behind one slice: 0.1 ms for the smallest at 1.5 GB/s, or 0.3 ms if its blocks
// are scattered. Slices grow only when the sweep falls behind its plan.
constexpr size_t kMinSliceBlockCount = 32;
constexpr size_t kMaxSliceBlockCount = 256;
// One thread copies, submits and waits in turn, and so cannot keep the disk busy.
constexpr size_t kMaxWorkerCount = 4;
// A checkpoint starts at these fill levels. The rest takes the writes until it ends.
constexpr double kLogStartFraction = 0.45;
constexpr double kCacheStartFraction = 0.5;
// The sweep plans to end when this part of that rest is used.
constexpr double kPlannedFraction = 0.8;
// Under a light load, these bound the time for which the image lags behind the log.
constexpr auto kMaxStartInterval = 10s;
constexpr auto kMaxSweepTime = 5s;
// Replaces both for a log that a standby replays while all callers wait. The device has written its
// groups, their parity and their blocks within twice this time, so whatever its bandwidth is, it
// reads the groups in about this time.
constexpr auto kSharedLogInterval = 600ms;
constexpr auto kRetryInterval = 1s;

// Spreads a sweep evenly over the log space, the cache space or the time that it may use.
class SweepPacer {
 public:
  SweepPacer(const BlockCache& cache, const LogWriter& log, Duration max_time)
      : cache_(cache),
        log_(log),
        max_time_(max_time),
        start_position_(log.get_head_position()),
        free_log_bytes_(log.get_tail_position() + log.get_ring_bytes() - start_position_) {}

  // Returns the fraction of the sweep that should be complete by now, at most 1.
  double compute_due_fraction() const {
    if (free_log_bytes_ <= kMaxLogGroupBytes + kLogReserveBytes) {
      return 1;
    }
    const double space_fraction =
        std::max(double(log_.get_head_position() - start_position_) /
                     double(free_log_bytes_ - kLogReserveBytes),
                 cache_.get_queued_fraction() / (1 - kCacheStartFraction));
    const double time_fraction =
        std::chrono::duration<double>(Clock::now() - start_time_) / max_time_;
    return std::min(std::max(space_fraction / kPlannedFraction, time_fraction), 1.0);
  }

 private:
  const BlockCache& cache_;
  const LogWriter& log_;
  const Duration max_time_;
  const uint64_t start_position_;
  const uint64_t free_log_bytes_;
  const Clock::time_point start_time_ = Clock::now();
};

}  // namespace

struct Checkpointer::Sweep {
  // Returns the next blocks that are due, or none if fewer than `min_lag` are overdue.
  std::span<const uint64_t> take_slice(size_t min_lag, bool takes_all) {
    const auto due_count =
        static_cast<size_t>(pacer.compute_due_fraction() * double(offsets.size()));
    const std::lock_guard lock(mutex);
    if (due_count < taken_count + min_lag && !takes_all) {
      return {};
    }
    const size_t max_count =
        takes_all ? offsets.size()
                  : std::min(due_count + kMinSliceBlockCount, taken_count + kMaxSliceBlockCount);
    const size_t count = std::min(max_count, offsets.size()) - taken_count;
    taken_count += count;
    return std::span(offsets).subspan(offsets.size() - taken_count, count);
  }

  const std::vector<uint64_t> offsets;
  const SweepPacer pacer;
  std::mutex mutex;  // Guards the changes of the other members.
  std::atomic<size_t> taken_count = 0;
  Status stamp_status;
  Status write_status;
  std::vector<uint64_t> failed_offsets;
};

Checkpointer::Checkpointer(BlockCache& cache, LogWriter& log, GroupCommitter& committer,
                           bool has_shared_log)
    : cache_(cache),
      log_(log),
      committer_(committer),
      max_start_interval_(has_shared_log ? kSharedLogInterval : kMaxStartInterval),
      max_sweep_time_(has_shared_log ? kSharedLogInterval : kMaxSweepTime),
      helper_pool_(kMaxWorkerCount - 1),
      thread_([this] { run_checkpoints(); }) {}

Status Checkpointer::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

bool Checkpointer::sleep_briefly(Duration duration) const {
  std::this_thread::sleep_for(duration);
  return !is_stopping_;
}

void Checkpointer::run_checkpoints() {
  prctl(PR_SET_NAME, "block-writeback");
  const auto start_bytes = static_cast<uint64_t>(kLogStartFraction * double(log_.get_ring_bytes()));
  bool has_failed = false;
  for (auto start_time = Clock::now(); sleep_briefly(5ms);) {
    const uint64_t used_bytes = log_.get_head_position() - log_.get_tail_position();
    const auto interval = Clock::now() - start_time;
    const bool is_due = used_bytes >= (interval < max_start_interval_ ? start_bytes : 1) ||
                        cache_.get_queued_fraction() >= kCacheStartFraction;
    if (has_failed ? interval < kRetryInterval : !is_due) {
      continue;
    }
    start_time = Clock::now();
    const Status status = run_checkpoint();
    if (!status && !has_failed) {
      spdlog::error("checkpoint failed, and is retried: {}", status.error().to_string());
    } else if (status && has_failed && !is_stopping_) {
      spdlog::info("checkpoints have resumed");
    }
    has_failed = !status;
    const std::lock_guard lock(status_mutex_);
    status_ = status;
  }
}

std::vector<uint64_t> Checkpointer::write_blocks_separately(
    std::span<const uint64_t> block_offsets) {
  std::vector<uint64_t> failed_offsets;
  for (const uint64_t offset : block_offsets) {
    if (failed_offsets.size() > kMaxUnwritableBlockCount ||
        !cache_.write_back(std::array{offset})) {
      failed_offsets.push_back(offset);
    }
  }
  return failed_offsets;
}

Result<bool> Checkpointer::keep_blocks_in_log(std::span<const uint64_t> block_offsets) {
  for (const uint64_t offset : block_offsets) {
    if (!cache_.try_log_block(offset, log_)) {
      TRY(committer_.run_commit());  // Makes room, unless the ring is full.
      if (!cache_.try_log_block(offset, log_)) {
        return false;
      }
    }
  }
  TRY(committer_.run_commit());
  return true;
}

void Checkpointer::run_sweep_worker(Sweep& sweep, size_t worker_index) {
  std::vector<std::future<void>> helpers;
  while (sweep.taken_count < sweep.offsets.size() && !is_abandoned_) {
    // The blocks have left the queue, so a stop must complete the sweep.
    const auto slice = sweep.take_slice(worker_index * kMaxSliceBlockCount, is_stopping_);
    if (slice.empty()) {
      std::this_thread::sleep_for(worker_index == 0 ? 500us : 2ms);
      continue;
    }
    if (worker_index == 0 && slice.size() == kMaxSliceBlockCount &&
        helpers.size() + 1 < kMaxWorkerCount) {
      helpers.push_back(boost::asio::post(
          helper_pool_, std::packaged_task<void()>([this, &sweep, index = helpers.size() + 1] {
            run_sweep_worker(sweep, index);
          })));
    }
    slice_counter.add();
    inject_delay();
    const Status stamp_status = log_.stamp_head_position();
    std::vector<uint64_t> failed_offsets;
    const Status write_status = cache_.write_back(cache_.add_gap_blocks(slice), &failed_offsets);
    const std::lock_guard lock(sweep.mutex);
    sweep.stamp_status = stamp_status ? sweep.stamp_status : stamp_status;
    sweep.write_status = write_status ? sweep.write_status : write_status;
    sweep.failed_offsets.insert(sweep.failed_offsets.end(), failed_offsets.begin(),
                                failed_offsets.end());
  }
  std::ranges::for_each(helpers, &std::future<void>::wait);
}

Status Checkpointer::run_checkpoint() {
  const uint64_t start_position = log_.get_head_position();
  inject_delay();
  Sweep sweep{cache_.take_queued_offsets(), SweepPacer(cache_, log_, max_sweep_time_)};
  run_sweep_worker(sweep, 0);
  if (is_abandoned_) {
    return {};
  }
  TRY(sweep.stamp_status);
  const Status& write_status = sweep.write_status;
  // One unwritable block fails the whole write into which it was merged.
  const std::vector<uint64_t> failed_offsets = write_blocks_separately(sweep.failed_offsets);
  if (!failed_offsets.empty()) {
    if (failed_offsets.size() > kMaxUnwritableBlockCount ||
        !TRY(keep_blocks_in_log(failed_offsets))) {
      return write_status;
    }
    spdlog::error("{} unwritable blocks stay in the intent log, the first at offset {}: {}",
                  failed_offsets.size(), failed_offsets.front(), write_status.error().to_string());
  }
  // The log has the only durable copy of a dirty block, so no record of one may precede the tail.
  CHECK(cache_.find_first_log_position() >= start_position);
  inject_delay();
  TRY(log_.advance_tail(start_position));
  checkpoint_counter.add();
  return {};
}

}  // namespace tandemfs
