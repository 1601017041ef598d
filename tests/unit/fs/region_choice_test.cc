// The choice of regions on a large volume whose first regions are full.

#include <set>

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 8;

class RegionChoiceTest : public FileSystemTest {
 protected:
  RegionChoiceTest()
      : FileSystemTest({.node_count = kNodeCount,
                        .disk_bytes = 64 * kGibibyte,
                        .format = {.slot_count = kNodeCount,
                                   .journal_bytes = kMebibyte,
                                   .chunk_bytes = 64 * kKibibyte}}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    const InodeId filler = create_file(0, root, "filler");
    const uint64_t region_bytes = kChunksPerRegion * cluster.get_superblock().chunk_bytes;
    ASSERT_TRUE(
        run(0, get_node(0).allocate_range(caller, filler, 0, 0, kNodeCount * region_bytes)));
  }

  uint64_t get_region(InodeId inode) const {
    return cluster.get_superblock().get_chunk_index(inode.number * kSectorBytes) / kChunksPerRegion;
  }
};

TEST_F(RegionChoiceTest, NodesMoveToDifferentRegions) {
  std::set<uint64_t> regions;
  for (uint32_t node = 1; node < kNodeCount; ++node) {
    regions.insert(get_region(create_file(node, root, std::to_string(node))));
  }
  EXPECT_EQ(regions.size(), kNodeCount - 1);
}

TEST_F(RegionChoiceTest, RejoinedNodeDoesNotReadTheRegionTable) {
  const InodeId directory = create_directory(1, root, "directory");
  expect_faults();
  cluster.kill_process(kBlockServerHost);
  cluster.start_process(kBlockServerHost);
  simulator.run_for(5s);  // The reservation has been returned by then.
  const uint64_t read_bytes = cluster.get_disk().get_statistics().read_bytes;
  EXPECT_EQ(get_region(create_file(1, directory, "file", "content")), get_region(directory));
  EXPECT_LT(cluster.get_disk().get_statistics().read_bytes - read_bytes, 256 * kKibibyte);
}

}  // namespace
}  // namespace tandemfs
