#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// The parameter is the file's block count. Its extents fit in the inode, or need nodes.
class PackedExtentRepairTest : public RepairTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(PackedExtentRepairTest, RepairKeepsTheFileAndRestoresTheFeature) {
  const InodeId file = create_file(0, root, "scattered");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, 0, 0, GetParam() * kBlockBytes)));
  for (uint64_t block = 0; block < GetParam(); block += 2) {
    ASSERT_TRUE(write(0, file, block * kBlockBytes, "data"));
  }
  stop_cleanly();
  Superblock stored =
      decode_superblock(disk.read_immediately(0, kSectorBytes), kMaxVolumeBytes).value();
  ASSERT_NE(stored.required_features & kFeaturePackedExtents, 0);
  stored.required_features &= ~kFeaturePackedExtents;
  disk.write_immediately(0, encode_superblock(stored));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, PackedExtentRepairTest, testing::Values(30, 400));

}  // namespace
}  // namespace tandemfs
