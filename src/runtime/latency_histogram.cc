#include "runtime/latency_histogram.h"

#include <algorithm>

namespace tandemfs {

std::vector<LatencyHistogram::Snapshot> LatencyHistogram::take_all_snapshots() {
  std::vector<Snapshot> snapshots;
  visit_all([&](const LatencyHistogram& histogram) {
    Snapshot snapshot{.name = histogram.get_name(),
                      .operation = histogram.operation_,
                      .sum = Duration(histogram.sum_ns_.load())};
    std::ranges::copy(histogram.bucket_counts_, snapshot.bucket_counts.begin());
    snapshots.push_back(snapshot);
  });
  return snapshots;
}

}  // namespace tandemfs
