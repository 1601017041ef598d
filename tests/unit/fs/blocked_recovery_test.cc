// One damaged page does not keep the locks of a dead node held.

#include "format/inode_pages.h"
#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Exceeds the delays of the home writes and of a checkpoint.
constexpr Duration kCheckpointTime = 20s;

class BlockedRecoveryTest : public SimulatedStallTest {
 protected:
  void SetUp() override {
    SimulatedStallTest::SetUp();
    unrelated = create_directory(0, root, "unrelated");
    create_file(0, unrelated, "file", "content");
    directory = create_directory(0, root, "directory");
    simulator.run_for(kCheckpointTime);
  }

  uint64_t read_root_address(InodeId inode) {
    const uint64_t address = inode.number * kSectorBytes;
    const Bytes page = disk.read_immediately(address, kSectorBytes);
    return InodePage::decode(extract_image(page, address, superblock.volume_id).value())
        .value()
        .directory_root_address;
  }

  void TearDown() override { EXPECT_THAT(cluster.get_errors(), testing::IsEmpty()); }

  // Kills node 0 while the block at `address` has `damaged_block`. Node 1 then uses another
  // directory whose lock node 0 has.
  void expect_recovery_with(uint64_t address, const Bytes& damaged_block) {
    expect_faults();
    cluster.kill_process({Role::kNode, 0});
    EXPECT_NE(disk.read_immediately(address, kBlockBytes), damaged_block);
    disk.write_immediately(address, damaged_block);
    ASSERT_TRUE(wait_for_call(start_call(1, get_node(1).lookup(caller, unrelated, "file")), 1min));
    EXPECT_EQ(read_path(1, unrelated, "file"), "content");
    EXPECT_THAT(check_crash_image().errors,
                testing::Contains(testing::HasSubstr("the quarantine holds 1 pages")));
  }

  SimulatedDisk& disk = cluster.get_disk();
  const Superblock& superblock = cluster.get_superblock();
  InodeId unrelated;
  InodeId directory;
};

TEST_F(BlockedRecoveryTest, CorruptChunkHeaderStallsNoOtherDirectory) {
  // Until the journal has no image of the header. The last inode is then only in the journal.
  uint64_t header_address = 0;
  Bytes header;
  for (int index = 0, unchanged_count = 0; unchanged_count < 12; ++index) {
    simulator.run_for(1s);
    const InodeId file = create(0, directory, std::to_string(index)).value().id;
    header_address =
        superblock.get_chunk_address(superblock.get_chunk_index(file.number * kSectorBytes));
    const Bytes previous_header =
        std::exchange(header, disk.read_immediately(header_address, kBlockBytes));
    unchanged_count = header == previous_header ? unchanged_count + 1 : 0;
  }
  expect_recovery_with(header_address, Bytes(kBlockBytes, 0xee));
}

// The disk has lost a write of the page, so the journal's delta has no base.
TEST_F(BlockedRecoveryTest, DeltaThatDoesNotApplyStallsNoOtherDirectory) {
  const uint64_t root_address = read_root_address(directory);
  const Bytes stale_page = disk.read_immediately(root_address, kBlockBytes);
  for (int index = 0; index < 20; ++index) {
    create_file(0, directory, std::to_string(index));
  }
  simulator.run_for(kCheckpointTime);
  create_file(0, directory, "new");
  expect_recovery_with(root_address, stale_page);
}

}  // namespace
}  // namespace tandemfs
