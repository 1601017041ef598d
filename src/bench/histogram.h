#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace tandemfs::bench {

// Counts values in log-linear buckets whose width is at most 1/64 of their lower bound.
class Histogram {
 public:
  // Safe from several threads and processes.
  void record_value(uint64_t value) {
    std::atomic_ref(counts_[get_bucket(value)]).fetch_add(1, std::memory_order_relaxed);
  }

  // `other` may be updated concurrently.
  void add_counts(Histogram& other) {
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      counts_[bucket] += std::atomic_ref(other.counts_[bucket]).load(std::memory_order_relaxed);
    }
  }

  void subtract_counts(const Histogram& other) {
    std::ranges::transform(counts_, other.counts_, counts_.begin(), std::minus());
  }

  uint64_t get_count() const { return std::reduce(counts_.begin(), counts_.end()); }

  // Omits the bucket that holds `value`.
  uint64_t count_values_above(uint64_t value) const {
    return std::reduce(counts_.begin() + get_bucket(value) + 1, counts_.end());
  }

  // Returns the upper bound of the percentile's bucket, or 0 for an empty histogram.
  uint64_t get_percentile(double percent) const {
    const auto rank =
        static_cast<uint64_t>(std::ceil(static_cast<double>(get_count()) * percent / 100));
    size_t bucket = 0;
    for (uint64_t total = counts_[0]; total < rank; total += counts_[bucket]) {
      ++bucket;
    }
    const size_t shift = std::max<size_t>(bucket / kSubbucketCount, 1) - 1;
    return ((bucket - shift * kSubbucketCount + 1) << shift) - 1;
  }

 private:
  static constexpr int kSubbucketBits = 6;
  static constexpr size_t kSubbucketCount = 1 << kSubbucketBits;
  static constexpr size_t kBucketCount = 30 * kSubbucketCount;

  static size_t get_bucket(uint64_t value) {
    const int shift =
        std::max<int>(static_cast<int>(std::bit_width(value)) - kSubbucketBits, 1) - 1;
    return std::min(shift * kSubbucketCount + (value >> shift), kBucketCount - 1);
  }

  std::array<uint64_t, kBucketCount> counts_{};
};

}  // namespace tandemfs::bench
