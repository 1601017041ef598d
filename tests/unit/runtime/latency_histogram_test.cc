#include "runtime/latency_histogram.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

LatencyHistogram test_latency("test");

TEST(LatencyHistogramTest, BoundsAreInclusive) {
  for (const Duration duration : std::array<Duration, 6>{0ns, 8us, 8001ns, 16us, 1ms, 1h}) {
    test_latency.record(duration);
  }
  const auto snapshots = LatencyHistogram::take_all_snapshots();
  const auto snapshot =
      std::ranges::find(snapshots, std::string_view("test"), &LatencyHistogram::Snapshot::name);
  ASSERT_NE(snapshot, snapshots.end());
  decltype(snapshot->bucket_counts) expected_counts = {2, 2};
  expected_counts[7] = 1;
  expected_counts.back() = 1;
  EXPECT_EQ(LatencyHistogram::get_bound(7), 1024us);
  EXPECT_EQ(snapshot->bucket_counts, expected_counts);
  EXPECT_EQ(snapshot->sum, 1h + 1ms + 32001ns);
}

}  // namespace
}  // namespace tandemfs
