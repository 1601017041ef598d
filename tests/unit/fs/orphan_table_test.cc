// More open, unlinked files than the slot's orphan table holds.

#include "format/space_pages.h"
#include "fsck/repair/repair.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node 0 unlinks the files. The parameter is the node that keeps them open.
class OrphanOverflowTest : public FaultInjectionTest, public testing::WithParamInterface<uint32_t> {
 protected:
  OrphanOverflowTest()
      : FaultInjectionTest({.node_count = 2, .format = {.journal_bytes = 256 * kKibibyte}}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    empty_used_bytes = check_crash_image().used_bytes;
    // One transaction cannot free all of the overflow pages for these.
    const size_t count =
        6 * cluster.get_superblock().get_orphan_table_page_count() * OrphanPage::kCapacity;
    const InodeId directory = create_directory(0, root, "directory");
    while (files.size() < count) {
      files.push_back(create_file(GetParam(), directory, "open"));
      ASSERT_TRUE(unlink(0, directory, "open"));
    }
    drop_reference(0, directory);
    ASSERT_TRUE(remove_directory(0, root, "directory"));
    ASSERT_TRUE(write(GetParam(), files.back(), 0, "content"));
    simulator.run_for(10s);
    ASSERT_EQ(check_crash_image().orphan_count, count);
  }

  void expect_all_space_returns() {
    simulator.run_for(40s);
    const FsckReport report = check_crash_image();
    EXPECT_EQ(report.orphan_count, 0U);
    EXPECT_EQ(report.used_bytes + report.reserved_bytes, empty_used_bytes);
  }

  uint64_t empty_used_bytes = 0;
  std::vector<InodeId> files;
};

INSTANTIATE_TEST_SUITE_P(Holders, OrphanOverflowTest, testing::Values(0, 1));

TEST_P(OrphanOverflowTest, OtherDeliveriesDoNotWaitForTheTable) {
  const uint64_t wait_count = get_counter("fs.waits_for_orphan_table");
  for (int count = 0; count < 200; ++count) {
    drop_reference(0, create_file(0, root, "temporary", "message"));
    ASSERT_TRUE(rename(0, root, "temporary", root, "final"));
  }
  EXPECT_EQ(get_counter("fs.waits_for_orphan_table"), wait_count);
}

TEST_P(OrphanOverflowTest, FilesSurviveARejoinAndAreFreedOnClose) {
  isolate_first_node();
  end_isolation();
  simulator.run_for(20s);
  EXPECT_EQ(read(GetParam(), files.back()), "content");
  EXPECT_EQ(check_crash_image().orphan_count, files.size());
  for (const InodeId file : files) {
    drop_reference(GetParam(), file);
  }
  expect_all_space_returns();
}

TEST_P(OrphanOverflowTest, SpaceReturnsAfterAPowerLoss) {
  restart_after_power_loss();
  expect_all_space_returns();
}

TEST_P(OrphanOverflowTest, AnotherNodeFreesTheTableOfADeadNode) {
  expect_faults();
  cluster.kill_process({Role::kNode, 0});
  for (const InodeId file : GetParam() == 1 ? files : std::vector<InodeId>()) {
    drop_reference(1, file);
  }
  expect_all_space_returns();
}

TEST_P(OrphanOverflowTest, RepairRebuildsABrokenChain) {
  const auto image = cluster.get_disk().create_crash_image();
  image->write_immediately(cluster.get_superblock().get_orphan_page_address(0, 0),
                           Bytes(kSectorBytes));
  const RepairReport report = simulator.run(repair_volume(*image, {})).value();
  EXPECT_TRUE(report.is_repaired);
  EXPECT_THAT(report.check.errors, testing::IsEmpty());
  EXPECT_EQ(report.check.orphan_count, files.size());
}

class ReplacementTest : public FaultInjectionTest {
 protected:
  ReplacementTest()
      : FaultInjectionTest({.node_count = 3, .format = {.journal_bytes = 256 * kKibibyte}}) {}

  Task<Status> put_file(std::string name) {
    const PutRequest request{root, name, 0644};
    CO_TRY(co_await get_node(0).put(caller, request, {}));
    co_return Status();
  }

  // Returns within the grace period of the node.
  void crash_machine(uint32_t node) {
    expect_faults();
    cluster.kill_process({Role::kNode, node}, KillMode::kHost);
    simulator.run_for(3s);
  }
};

TEST_F(ReplacementTest, PutsThatWaitForTheTableDoNotPreventItsGrowth) {
  const size_t file_count =
      3 * cluster.get_superblock().get_orphan_table_page_count() * OrphanPage::kCapacity;
  for (size_t index = 0; index < file_count; ++index) {
    create_file(1, root, std::to_string(index));
  }
  const uint64_t wait_count = get_counter("fs.waits_for_orphan_table");
  std::vector<int> errors;
  const auto replace_file = [&](size_t index) -> Task<> {
    errors.push_back(get_error(co_await put_file(std::to_string(index))));
  };
  const Duration start_time = simulator.get_elapsed_time();
  for (size_t index = 0; index < file_count; ++index) {
    cluster.spawn_client(0, replace_file(index));
  }
  ASSERT_TRUE(simulator.run_until([&] { return errors.size() == file_count; }, 1h));
  EXPECT_GT(get_counter("fs.waits_for_orphan_table"), wait_count);
  EXPECT_EQ(std::ranges::count(errors, 0), file_count);
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 3000);
}

TEST_F(ReplacementTest, GracePeriodKeepsOnlyFilesThatAreOlderThanTheFailure) {
  ASSERT_TRUE(run(0, put_file("name")));
  crash_machine(2);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(run(0, put_file("name")));
  }
  simulator.run_for(2s);
  EXPECT_EQ(check_crash_image().orphan_count, 1U);
}

TEST_F(ReplacementTest, FileThatIsYoungerThanOneFailureSurvivesTheFailureOfItsHolder) {
  crash_machine(2);
  const InodeId file = create_file(1, root, "name", "content");
  ASSERT_TRUE(run(0, put_file("name")));
  simulator.get_network().isolate("node1");
  simulator.run_for(8s);
  end_isolation();
  simulator.run_for(20s);
  EXPECT_EQ(read(1, file), "content");
}

}  // namespace
}  // namespace tandemfs
