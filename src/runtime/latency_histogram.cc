#include "runtime/latency_histogram.h"

#include <algorithm>
#include <utility>

namespace tandemfs {
namespace {
constinit LatencyHistogram* first_histogram = nullptr;
}  // namespace

LatencyHistogram::LatencyHistogram(const char* name, const char* operation) noexcept
    : name_(name), operation_(operation), next_(std::exchange(first_histogram, this)) {}

std::vector<LatencyHistogram::Snapshot> LatencyHistogram::take_all_snapshots() {
  std::vector<Snapshot> snapshots;
  for (const LatencyHistogram* histogram = first_histogram; histogram != nullptr;
       histogram = histogram->next_) {
    Snapshot snapshot{.name = histogram->name_,
                      .operation = histogram->operation_,
                      .sum = Duration(histogram->sum_ns_.load())};
    std::ranges::copy(histogram->bucket_counts_, snapshot.bucket_counts.begin());
    snapshots.push_back(snapshot);
  }
  return snapshots;
}

}  // namespace tandemfs
