#include <fmt/format.h>

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = 300'000;

class PutTest : public FaultInjectionTest {
 protected:
  PutTest()
      : FaultInjectionTest({.node_count = 6, .disk_bytes = 256 * kMebibyte, .flush_latency = 1ms}) {
  }

  // Stores `part_count` parts as root/name. Waits for `may_continue` before the part
  // `paused_index`.
  Task<> put_in_parts(uint64_t part_count, uint64_t paused_index = UINT64_MAX) {
    const FileSystem::PartReader read_part = [&](uint64_t offset) -> Task<Result<ByteSpan>> {
      start_count += offset == 0 ? 1 : 0;
      while (offset / kPartBytes == paused_index && !may_continue) {
        is_paused = true;
        co_await sleep_for(1ms);
      }
      if (offset != 0 && read_error != 0) {
        co_return make_error(read_error);
      }
      co_return as_byte_span(part);
    };
    const PutRequest request{root, "name", 0644};
    error = get_error(
        co_await get_node(0).put_in_parts(caller, request, part_count * kPartBytes, read_part));
  }

  void start_paused_put() {
    cluster.spawn_client(0, put_in_parts(4, 2));
    ASSERT_TRUE(simulator.run_until([this] { return is_paused; }));
  }

  void expect_only_inodes(uint64_t expected_count) {
    simulator.run_for(20s);
    const FsckReport report = check_crash_image();
    EXPECT_EQ(report.orphan_count, 0);
    EXPECT_EQ(report.file_count, expected_count);
  }

  const std::string part = std::string(kPartBytes, 'p');
  bool is_paused = false;
  bool may_continue = false;
  int read_error = 0;
  int start_count = 0;
  std::optional<int> error;
};

TEST_F(PutTest, ReturnedPutSurvivesAPowerLoss) {
  const PutRequest request{root, "small", 0644};
  ASSERT_TRUE(run(0, get_node(0).put(caller, request, as_byte_span("content"))));
  run(0, put_in_parts(3));
  EXPECT_EQ(error, 0);
  restart_after_power_loss();
  EXPECT_EQ(read_path(1, root, "small"), "content");
  EXPECT_EQ(read_path(1, root, "name"), part + part + part);
  expect_only_inodes(2);
}

TEST_F(PutTest, StagedFileHasNoNameAndIsFreedAfterACrash) {
  start_paused_put();
  simulator.run_for(10s);
  EXPECT_EQ(list(1, root).size(), 2);
  EXPECT_EQ(check_crash_image().orphan_count, 1);
  restart_after_power_loss();
  expect_only_inodes(0);
}

TEST_F(PutTest, StagingStartsAgainAfterAFence) {
  start_paused_put();
  isolate_first_node();
  end_isolation();
  may_continue = true;
  ASSERT_TRUE(simulator.run_until([this] { return error.has_value(); }));
  EXPECT_EQ(error, 0);
  EXPECT_EQ(start_count, 2);
  EXPECT_EQ(read_path(1, root, "name"), part + part + part + part);
  expect_only_inodes(1);
}

TEST_F(PutTest, FailedPutKeepsTheOldFileAndFreesTheStagedOne) {
  create_file(1, root, "name", "old");
  run(0, put_in_parts(1000));
  EXPECT_EQ(error, ENOSPC);
  read_error = EFAULT;
  run(0, put_in_parts(2));
  EXPECT_EQ(error, EFAULT);
  EXPECT_EQ(read_path(1, root, "name"), "old");
  expect_only_inodes(1);
}

TEST_F(PutTest, RacingPutsAreCoalescedUnlessTheyAreExclusive) {
  constexpr int kRoundCount = 40;
  uint32_t finished_count = 0;
  uint32_t coalesced_count = 0;
  const auto put_files = [&](uint32_t node) -> Task<> {
    const PutRequest replacing{root, "name", 0644};
    const PutRequest exclusive{root, "name", 0644, /*may_replace=*/false};
    for (int round = 0; round < kRoundCount; ++round) {
      const std::string content = fmt::format("{}.{}", node, round);
      coalesced_count += (co_await get_node(node).put(caller, replacing, as_byte_span(content)))
                                 .value()
                                 .is_coalesced
                             ? 1
                             : 0;
      if (node == 0) {
        EXPECT_EQ(get_error(co_await get_node(node).put(caller, exclusive, {})), EEXIST);
      }
    }
    ++finished_count;
  };
  for (uint32_t node = 0; node < 6; ++node) {
    cluster.spawn_client(node, put_files(node));
  }
  ASSERT_TRUE(simulator.run_until([&] { return finished_count == 6; }));
  EXPECT_GT(coalesced_count, 0);
  EXPECT_THAT(read_path(1, root, "name"), testing::EndsWith(fmt::format(".{}", kRoundCount - 1)));
  expect_only_inodes(1);
}

}  // namespace
}  // namespace tandemfs
