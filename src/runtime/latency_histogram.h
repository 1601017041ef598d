#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <vector>

#include "base/named_metric.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace tandemfs {

// A process-wide distribution of durations.
// Histograms that share `name` differ in `operation`. Any thread may record or read.
class LatencyHistogram : public NamedMetric<LatencyHistogram> {
 public:
  // The bounds double from 8 us to 16.8 s. One further bucket has no bound.
  static constexpr Duration kFirstBound = std::chrono::microseconds(8);
  static constexpr size_t kBoundCount = 22;

  struct Snapshot {
    const char* name = nullptr;
    const char* operation = nullptr;  // Null if the histogram is the only one of its name.
    std::array<uint64_t, kBoundCount + 1> bucket_counts{};
    Duration sum{};
  };

  explicit LatencyHistogram(const char* name, const char* operation = nullptr) noexcept
      : NamedMetric(name), operation_(operation) {}

  // The longest duration that bucket `index` counts.
  static constexpr Duration get_bound(size_t index) { return kFirstBound * (int64_t{1} << index); }

  void record(Duration duration) {
    const uint64_t multiple = std::max(duration - Duration(1), Duration::zero()) / kFirstBound;
    const size_t index = std::min<size_t>(std::bit_width(multiple), kBoundCount);
    bucket_counts_[index].fetch_add(1, std::memory_order_relaxed);
    sum_ns_.fetch_add(duration.count(), std::memory_order_relaxed);
  }

  // Runs `task` and records its duration, unless it is cancelled.
  template <typename T>
  Task<T> measure(Task<T> task) {
    const Instant start_time = get_time();
    T result = co_await task;
    record(get_time() - start_time);
    co_return result;
  }

  static std::vector<Snapshot> take_all_snapshots();

 private:
  const char* operation_;
  std::array<std::atomic<uint64_t>, kBoundCount + 1> bucket_counts_{};
  std::atomic<int64_t> sum_ns_ = 0;
};

}  // namespace tandemfs
