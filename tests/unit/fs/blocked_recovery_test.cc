// One damaged page keeps the journal of a dead node from being replayed.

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

  // Kills node 0 while the block at `address` has `damaged_block`. Returns whether node 1 can then
  // use another directory whose lock node 0 has. Restores the block, which ends the stall.
  bool does_recovery_finish_with(uint64_t address, const Bytes& damaged_block) {
    expect_faults();
    cluster.kill_process({Role::kNode, 0});
    const Bytes intact_block = disk.read_immediately(address, kBlockBytes);
    EXPECT_NE(intact_block, damaged_block);
    disk.write_immediately(address, damaged_block);
    const PendingCall call = start_call(1, get_node(1).lookup(caller, unrelated, "file"));
    const bool has_returned = wait_for_call(call, 1min);

    disk.write_immediately(address, intact_block);
    EXPECT_TRUE(wait_for_call(call));
    EXPECT_EQ(read_path(1, unrelated, "file"), "content");
    return has_returned;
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
  EXPECT_KNOWN_BUG(737, does_recovery_finish_with(header_address, Bytes(kBlockBytes, 0xee)));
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
  EXPECT_KNOWN_BUG(737, does_recovery_finish_with(root_address, stale_page));
}

}  // namespace
}  // namespace tandemfs
