#include "counters.h"
#include "file_system_fixture.h"
#include "format/page.h"
#include "fs/coherence/file_locks.h"
#include "fsck/repair/repair.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The longest stall of a survivor with the default lease, in simulated time.
constexpr Duration kMaxStall = 3s;

class RecoveryTest : public FileSystemTest {
 protected:
  // Cuts node 0 off before its open journal record is written, until it has been recovered.
  void isolate_first_node() {
    expect_faults();
    simulator.get_network().isolate("node0");
    simulator.run_for(kMaxStall);
  }
  void end_isolation() { simulator.get_network().heal_all(); }

  void lose_all_power() {
    expect_faults();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
    cluster.get_disk().lose_power(PowerLossMode::kDropAll);
  }
};

TEST_F(RecoveryTest, RenameWithoutSyncSurvivesPowerLoss) {
  const std::string large_content(200'000, 'x');
  create_file(0, root, "small.tmp", "content");
  create_file(0, root, "large.tmp", large_content);
  ASSERT_TRUE(rename(0, root, "small.tmp", root, "small"));
  ASSERT_TRUE(rename(0, root, "large.tmp", root, "large"));
  lose_all_power();
  mount_all_nodes();
  EXPECT_EQ(read_path(1, root, "small"), "content");
  EXPECT_TRUE(read_path(1, root, "large") == large_content);
  EXPECT_EQ(get_error(lookup(1, root, "small.tmp")), ENOENT);
}

TEST_F(RecoveryTest, SurvivorContinuesAfterNodeIsKilled) {
  expect_faults();
  ASSERT_TRUE(sync(0, create_file(0, root, "file", "content")));
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  const Duration kill_time = simulator.get_elapsed_time();
  EXPECT_EQ(read_path(1, root, "file"), "content");
  EXPECT_LT(simulator.get_elapsed_time() - kill_time, kMaxStall);
}

TEST_F(RecoveryTest, LockServerFailureExpelsNoNode) {
  for (uint32_t index = 0; index < 4; ++index) {
    const std::string name = std::to_string(index);
    create_file(0, root, name, "content");
    cluster.kill_process({Role::kLockServer, cluster.get_coordinator()}, KillMode::kHost);
    const Duration kill_time = simulator.get_elapsed_time();
    EXPECT_EQ(read_path(1, root, name), "content");
    EXPECT_LT(simulator.get_elapsed_time() - kill_time, kMaxStall);
    simulator.run_for(kMaxStall);
    mount_all_nodes();
    simulator.run_for(kMaxStall);
  }
  EXPECT_THAT(cluster.get_fault_log().failures, testing::IsEmpty());
}

TEST_F(RecoveryTest, FileWrittenAcrossFenceIsDeliveredWhole) {
  const InodeId file = create_file(0, root, "temporary", "first ");
  isolate_first_node();
  EXPECT_EQ(read_path(1, root, "temporary"), "first ");
  end_isolation();
  EXPECT_TRUE(write(0, file, std::nullopt, "second"));
  EXPECT_TRUE(rename(0, root, "temporary", root, "message"));
  EXPECT_EQ(read_path(1, root, "message"), "first second");
}

TEST_F(RecoveryTest, FileThatAnotherNodeExtendsDuringAFenceKeepsEveryWrite) {
  const InodeId file = create_file(0, root, "temporary", "first ");
  ASSERT_TRUE(lookup(1, root, "temporary"));
  ASSERT_TRUE(write(0, file, std::nullopt, "second "));
  ASSERT_TRUE(write(0, file, std::nullopt, "third "));
  isolate_first_node();
  ASSERT_TRUE(write(1, file, std::nullopt, "other "));
  end_isolation();
  EXPECT_TRUE(write(0, file, std::nullopt, "last"));
  EXPECT_TRUE(sync(0, file));
  EXPECT_TRUE(link(0, file, root, "link"));
  EXPECT_TRUE(rename(0, root, "temporary", root, "message"));
  EXPECT_EQ(read(1, file), "first second third other last");
}

TEST_F(RecoveryTest, OrphanOfDeadNodeIsFreed) {
  expect_faults();
  const InodeId file = create_file(0, root, "file", "content");
  ASSERT_TRUE(unlink(0, root, "file"));
  ASSERT_TRUE(sync(0, file));
  cluster.kill_process({Role::kNode, 0});
  EXPECT_EQ(check_crash_image().orphan_count, 1U);
  simulator.run_for(30s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

// The returning node may reuse the freed inode at once, so no write to it may be pending.
TEST_F(RecoveryTest, AdopterWritesFreedInodesHomeBeforeItReturnsTheSlotAllocator) {
  expect_faults();
  const InodeId freed_file = create_file(1, root, "freed");
  create_file(1, root, "kept");
  ASSERT_TRUE(unlink(0, root, "freed"));
  ASSERT_TRUE(unlink(0, root, "kept"));
  ASSERT_TRUE(sync(0, root));
  cluster.kill_process({Role::kNode, 0});
  simulator.run_for(30s);

  const auto get_freed_count = [] { return get_counter("fs.orphans_freed"); };
  const uint64_t initial_count = get_freed_count();
  drop_reference(1, freed_file);
  ASSERT_TRUE(simulator.run_until([&] { return get_freed_count() > initial_count; }));
  mount_all_nodes();
  const Bytes page =
      cluster.get_disk().read_immediately(freed_file.number * kSectorBytes, kSectorBytes);
  EXPECT_EQ(get_page_header(page).type, PageType::kFreedInode);
}

TEST_F(RecoveryTest, CorruptInodeFailsOnlyItsFile) {
  const InodeId file = create_file(0, root, "corrupt", "content");
  create_file(0, root, "intact", "content");
  cluster.request_unmount(0);
  cluster.request_unmount(1);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.has_node_processes(); }));
  lose_all_power();
  SimulatedDisk& disk = cluster.get_disk();
  const uint64_t address = file.number * kSectorBytes;
  const Bytes original = disk.read_immediately(address, kSectorBytes);
  Bytes corrupted = original;
  corrupted[60] ^= 1;
  disk.write_immediately(address, corrupted);
  mount_all_nodes();
  EXPECT_EQ(get_error(lookup(1, root, "corrupt")), EIO);
  EXPECT_EQ(read_path(1, root, "intact"), "content");
  EXPECT_THAT(check_crash_image().errors, testing::Not(testing::IsEmpty()));
  disk.write_immediately(address, original);
}

TEST_F(RecoveryTest, DamagedSlotAllocatorPageCostsOnlyItsSpace) {
  const Superblock& superblock = cluster.get_superblock();
  SimulatedDisk& disk = cluster.get_disk();
  for (const uint64_t address :
       {superblock.get_reservation_address(0), superblock.get_free_queue_address(0),
        superblock.get_orphan_page_address(0, 0)}) {
    const std::string name = std::to_string(address);
    create_file(0, root, "before-" + name, "before");
    create_file(0, root, "orphan", "referenced");
    ASSERT_TRUE(unlink(0, root, "orphan"));
    lose_all_power();
    // Replay would replace a page of which the journal has a whole image.
    ASSERT_TRUE(simulator.run(replay_journals(disk, std::nullopt)));
    disk.write_immediately(address, Bytes(kSectorBytes, 0xee));
    mount_all_nodes();
    for (const uint32_t node : {0, 1}) {
      create_file(node, root, fmt::format("after-{}-{}", node, name), "after");
    }
    lose_all_power();
    mount_all_nodes();
    EXPECT_EQ(read_path(1, root, "before-" + name), "before");
    EXPECT_EQ(read_path(1, root, "after-0-" + name), "after");
  }
  EXPECT_THAT(check_crash_image().errors, testing::Not(testing::IsEmpty()));

  lose_all_power();
  ASSERT_TRUE(simulator.run(repair_volume(disk, {})));
  mount_all_nodes();
  EXPECT_EQ(list(1, root).size(), 2 + 9);  // With "." and "..", and without lost+found.
}

TEST_F(RecoveryTest, MountRefusesDuplicateNodeIdAndWrongKey) {
  SimulatedProcess& duplicate = simulator.create_process("duplicate");
  const MountOptions options{.cluster = cluster.get_config(), .node_id = 0};
  EXPECT_EQ(get_error(duplicate.run(FileSystem::mount(duplicate, options))), EEXIST);
  SimulatedProcess& outsider = simulator.create_process("outsider", {.cluster_key = 1});
  EXPECT_EQ(get_error(outsider.run(FileSystem::mount(outsider, options))), EACCES);
  EXPECT_TRUE(create(0, root, "file"));
}

}  // namespace
}  // namespace tandemfs
