#include "bench/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "bench/histogram.h"
#include "bench/message.h"

namespace tandemfs::bench {
namespace {

constexpr uint64_t kSampleCount = 2'000'000;

std::vector<size_t> draw_sorted_sizes(SizeDistribution distribution) {
  const Workload workload({.run_id = 1, .sizes = distribution});
  std::vector<size_t> sizes(kSampleCount);
  for (uint64_t id = 0; id < kSampleCount; ++id) {
    sizes[id] = workload.get_size_bytes(id);
  }
  std::ranges::sort(sizes);
  return sizes;
}

TEST(Workload, MailSizesHaveTheDocumentedMedianMeanAndTail) {
  const auto sizes = draw_sorted_sizes(SizeDistribution::kMail);
  EXPECT_NEAR(sizes[kSampleCount / 2], 4096, 100);
  EXPECT_NEAR(std::accumulate(sizes.begin(), sizes.end(), 0.0) / kSampleCount, 50 * 1024, 1500);
  EXPECT_EQ(sizes.back(), 25'000'000);
  EXPECT_EQ(draw_sorted_sizes(SizeDistribution::kMixed).back(), 65536);
}

TEST(Workload, RacersShareTheirTargetAndNotTheirTemporaryName) {
  const Workload workload({.run_id = 1, .layout = Layout::kSpread, .race_percent = 2});
  int raced_count = 0;
  for (uint64_t id = 0; id < 100'000; id += 2) {
    const bool is_shared = workload.get_delivered_path(id) == workload.get_delivered_path(id + 1);
    ASSERT_EQ(is_shared, workload.is_raced(id));
    ASSERT_NE(workload.get_temporary_path(id), workload.get_temporary_path(id + 1));
    raced_count += is_shared ? 2 : 0;
  }
  EXPECT_NEAR(raced_count, 2000, 200);
}

TEST(Workload, MailboxFrequenciesFollowZipf) {
  const Workload workload({.run_id = 1, .layout = Layout::kSpread, .mailbox_count = 100});
  std::vector<double> counts(100);
  for (uint64_t id = 0; id < kSampleCount; ++id) {
    ++counts.at(workload.get_mailbox(id));
  }
  EXPECT_NEAR(counts[0] / counts[9], 10, 0.5);
  EXPECT_NEAR(counts[0] / counts[99], 100, 5);
}

TEST(Message, EveryChangedByteIsDetected) {
  Bytes buffer;
  const ByteSpan message = encode_message(7, 42, 101, buffer);
  ASSERT_EQ(decode_message(7, message), 42);
  for (size_t offset = 0; offset < message.size(); ++offset) {
    buffer[offset] ^= 1;
    EXPECT_FALSE(decode_message(7, message)) << offset;
    buffer[offset] ^= 1;
    EXPECT_FALSE(decode_message(7, message.first(offset))) << offset;
  }
  EXPECT_FALSE(decode_message(8, message));
}

TEST(Histogram, PercentilesAreUpperBoundsWithinTwoPercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(99), 0);
  for (uint64_t value = 1; value <= 100'000; ++value) {
    histogram.record_value(value);
  }
  for (const double percent : {0.01, 0.2, 50.0, 99.0, 100.0}) {
    EXPECT_GE(histogram.get_percentile(percent), percent * 1000);
    EXPECT_LE(histogram.get_percentile(percent), percent * 1020);
  }
}

}  // namespace
}  // namespace tandemfs::bench
