// More open, unlinked files than the orphan table holds, on a volume with no space to extend it.

#include "format/space_pages.h"
#include "fsck/repair/repair.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kDirectoryCount = 12;  // Each has one page, so no unlink frees one.
constexpr size_t kFileCount = 600;      // More than the tables of both slots hold.
constexpr uint64_t kLargeFileBytes = kMebibyte;

// Node 0 unlinks the files. The parameter is the node that keeps them open.
class LinkedOrphanTest : public FaultInjectionTest, public testing::WithParamInterface<uint32_t> {
 protected:
  LinkedOrphanTest()
      : FaultInjectionTest(
            {.node_count = 2,
             .disk_bytes = 16 * kMebibyte,
             .format = {.journal_bytes = 64 * kKibibyte, .chunk_bytes = 256 * kKibibyte}}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      directories_.push_back(create_directory(0, root, std::to_string(index)));
    }
    for (size_t index = 0; index < kFileCount; ++index) {
      files.push_back(create_file(GetParam(), get_directory(index), std::to_string(index),
                                  index % 50 == 0 ? "content" : ""));
    }
    ASSERT_TRUE(run(GetParam(),
                    get_node(GetParam())
                        .allocate_range(caller, files[kLargeFileIndex], 0, 0, kLargeFileBytes)));
    fill_volume();
    // All at once, so that the links of some are outdated at their commit.
    std::vector<int> errors;
    const auto unlink_file = [&](size_t index) -> Task<> {
      const std::string name = std::to_string(index);
      errors.push_back(get_error(co_await get_node(0).unlink(caller, get_directory(index), name)));
    };
    for (const size_t end_index : {kLargeFileIndex, kLargeFileIndex + 1, kFileCount}) {
      for (size_t index = errors.size(); index < end_index; ++index) {
        cluster.spawn_client(0, unlink_file(index));
      }
      ASSERT_TRUE(simulator.run_until([&] { return errors.size() == end_index; }, 1h));
    }
    ASSERT_EQ(std::ranges::count(errors, 0), kFileCount);
    ASSERT_NE(read_required_features() & kFeatureLinkedOrphans, 0);
    ASSERT_EQ(check_crash_image().orphan_count, kFileCount);
  }

  void expect_no_orphans() {
    simulator.run_for(2min);
    EXPECT_EQ(check_crash_image().orphan_count, 0U);
  }

  // It is linked, and not the newest.
  static constexpr size_t kLargeFileIndex = 401;

  std::vector<InodeId> files;
  InodeId filler;

 private:
  InodeId get_directory(size_t index) const { return directories_[index % kDirectoryCount]; }

  void fill_volume() {
    filler = create_file(0, root, "filler");
    while (write(0, filler, std::nullopt, std::string(kBlockBytes, 'x'))) {
    }
    for (size_t index = 0; create(0, root, "empty" + std::to_string(index));) {
      ++index;
    }
  }

  std::vector<InodeId> directories_;
};

INSTANTIATE_TEST_SUITE_P(Holders, LinkedOrphanTest, testing::Values(0, 1));

TEST_P(LinkedOrphanTest, FilesSurviveARejoinAndAreFreedOnClose) {
  isolate_first_node();
  end_isolation();
  simulator.run_for(20s);
  EXPECT_EQ(read(GetParam(), files[450]), "content");
  EXPECT_EQ(check_crash_image().orphan_count, kFileCount);
  for (const InodeId file : files) {
    drop_reference(GetParam(), file);
  }
  expect_no_orphans();
}

TEST_P(LinkedOrphanTest, ClosedFileReturnsItsSpaceWhileNewerOnesAreOpen) {
  drop_reference(GetParam(), files[kLargeFileIndex]);
  const std::string data(kLargeFileBytes / 2, 'y');
  EXPECT_EQ(write(0, filler, std::nullopt, data).value().byte_count, data.size());
  simulator.run_for(2min);
  EXPECT_EQ(check_crash_image().orphan_count, kFileCount - 1);
}

TEST_P(LinkedOrphanTest, FilesAreFreedAfterAPowerLoss) {
  restart_after_power_loss();
  expect_no_orphans();
}

TEST_P(LinkedOrphanTest, AnotherNodeFreesTheFilesOfADeadNode) {
  expect_faults();
  cluster.kill_process({Role::kNode, 0});
  for (const InodeId file : GetParam() == 1 ? files : std::vector<InodeId>()) {
    drop_reference(1, file);
  }
  expect_no_orphans();
}

TEST_P(LinkedOrphanTest, RepairFindsTheFilesOfABrokenList) {
  simulator.run_for(20s);
  const auto image = cluster.get_disk().create_crash_image();
  image->write_immediately(cluster.get_superblock().get_free_queue_address(0), Bytes(kBlockBytes));
  const RepairReport report = simulator.run(repair_volume(*image, {})).value();
  EXPECT_TRUE(report.is_repaired);
  EXPECT_THAT(report.check.errors, testing::IsEmpty());
  EXPECT_EQ(report.check.orphan_count, kFileCount);
}

}  // namespace
}  // namespace tandemfs
