// Node 0 removes more files than it keeps in memory, while the paused node 2 may have them open.

#include "format/space_pages.h"
#include "fsck/repair/repair.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class UnloadedOrphanTest : public FaultInjectionTest {
 protected:
  static constexpr size_t kFileCount = 6000;
  static constexpr size_t kOpenFileIndex = 4000;

  UnloadedOrphanTest()
      : FaultInjectionTest(
            {.node_count = 3,
             .disk_bytes = 64 * kMebibyte,
             .format = {.journal_bytes = 64 * kKibibyte, .chunk_bytes = 256 * kKibibyte}}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    filler = create_file(0, root, "filler");
    directory = create_directory(0, root, "directory");
    for (size_t index = 0; index < kFileCount; ++index) {
      if (index == kOpenFileIndex) {
        open_file = create_file(2, directory, std::to_string(index), "content");
      } else {
        drop_reference(0, create_file(0, directory, std::to_string(index), block));
      }
    }
    expect_faults();
    get_process(2).pause();
    simulator.run_for(30s);
    const uint64_t page_count = get_counter("fs.orphan_overflow_pages_added");
    std::vector<int> errors;
    const auto unlink_file = [&](size_t index) -> Task<> {
      const std::string name = std::to_string(index);
      errors.push_back(get_error(co_await get_node(0).unlink(caller, directory, name)));
    };
    // Concurrently, so that the links of some are outdated at their commit.
    while (errors.size() < kFileCount) {
      const size_t end_index = errors.size() + 50;
      for (size_t index = errors.size(); index < end_index; ++index) {
        cluster.spawn_client(0, unlink_file(index));
      }
      ASSERT_TRUE(simulator.run_until([&] { return errors.size() == end_index; }, 1h));
    }
    ASSERT_EQ(std::ranges::count(errors, 0), kFileCount);
    ASSERT_EQ(check_crash_image().orphan_count, kFileCount);
    // Without a bound on the table, it reaches its largest size, and removals fail.
    ASSERT_LT((get_counter("fs.orphan_overflow_pages_added") - page_count) * OrphanPage::kCapacity,
              kFileCount / 2);
  }

  void expect_only_open_file_stays() {
    get_process(2).resume();
    simulator.run_for(1min);
    EXPECT_EQ(read(2, open_file), "content");
    EXPECT_EQ(check_crash_image().orphan_count, 1U);
    drop_reference(2, open_file);
    simulator.run_for(10s);
    EXPECT_EQ(check_crash_image().orphan_count, 0U);
  }

  const std::string block = std::string(kBlockBytes, 'x');
  InodeId filler;
  InodeId directory;
  InodeId open_file;
};

TEST_F(UnloadedOrphanTest, FilesAreFreedAfterThePause) { expect_only_open_file_stays(); }

TEST_F(UnloadedOrphanTest, YoungerFilesAreFreedDuringThePause) {
  for (int count = 0; count < 500; ++count) {
    drop_reference(0, create_file(0, directory, "young"));
    ASSERT_TRUE(unlink(0, directory, "young"));
  }
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, kFileCount);
}

TEST_F(UnloadedOrphanTest, FilesSurviveARejoinOfTheRemover) {
  isolate_first_node();
  end_isolation();
  simulator.run_for(30s);
  EXPECT_EQ(check_crash_image().orphan_count, kFileCount);
  expect_only_open_file_stays();
}

TEST_F(UnloadedOrphanTest, AnotherNodeFreesTheFilesOfADeadRemover) {
  cluster.kill_process({Role::kNode, 0});
  simulator.run_for(30s);
  expect_only_open_file_stays();
}

TEST_F(UnloadedOrphanTest, PowerLossWhileTheyAreLoadedLeaksNone) {
  const uint64_t freed_count = get_counter("fs.orphans_freed");
  get_process(2).resume();
  ASSERT_TRUE(simulator.run_until(
      [&] { return get_counter("fs.orphans_freed") > freed_count + kFileCount / 2; }));
  restart_after_power_loss();
  simulator.run_for(2min);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

TEST_F(UnloadedOrphanTest, ShortageWaitsForTheirSpaceOnlyAfterThePause) {
  const auto fill_volume = [&] {
    return get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte)));
  };
  ASSERT_EQ(fill_volume(), ENOSPC);
  const uint64_t allocated_bytes = get_attributes(0, filler).allocated_bytes;
  cluster.kill_process({Role::kNode, 2});
  simulator.run_for(3s);
  ASSERT_EQ(fill_volume(), ENOSPC);
  EXPECT_GE(get_attributes(0, filler).allocated_bytes,
            allocated_bytes + (kFileCount - 1) * kBlockBytes);
}

TEST_F(UnloadedOrphanTest, RepairKeepsThem) {
  const auto image = cluster.get_disk().create_crash_image();
  simulator.run_for(20s);
  const RepairReport report = simulator.run(repair_volume(*image, {})).value();
  EXPECT_THAT(report.check.errors, testing::IsEmpty());
  EXPECT_EQ(report.check.orphan_count, kFileCount);
}

}  // namespace
}  // namespace tandemfs
