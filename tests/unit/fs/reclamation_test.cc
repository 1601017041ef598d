// Space that a returned call has released becomes free after any fault, and before any ENOSPC.

#include "format/inode_pages.h"
#include "fsck/repair/repair.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node 1 has filled the volume with `filler`, which one transaction cannot free.
class ReclamationTest : public FaultInjectionTest {
 protected:
  explicit ReclamationTest(const std::function<Task<bool>(InodeId)>& is_inode_open = {})
      : FaultInjectionTest({.node_count = 3, .is_inode_open = is_inode_open}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    file = create_file(0, root, "file");
    filler = create_file(1, root, "filler", "content");
    ASSERT_EQ(get_error(allocate(1, filler, kGibibyte)), ENOSPC);
    simulator.run_for(5s);
  }

  Status allocate(uint32_t node, InodeId inode, uint64_t length) {
    return run(node, get_node(node).allocate_range(caller, inode, 0, 0, length));
  }
  void kill_process(HostId host) {
    expect_faults();
    cluster.kill_process(host, KillMode::kHost);
  }
  void unmount_node(uint32_t node) {
    cluster.request_unmount(node);
    ASSERT_TRUE(simulator.run_until([&] { return !cluster.find_process({Role::kNode, node}); }));
  }
  void fail_reads_for(Duration duration) {
    expect_faults();
    cluster.get_disk().set_failing_read_range(cluster.get_superblock().slots_offset, UINT64_MAX);
    simulator.run_for(duration);
    cluster.get_disk().set_failing_read_range(0, 0);
  }
  void expect_space_returns() {
    simulator.run_for(30s);
    EXPECT_LT(check_crash_image().used_bytes, kMebibyte);
    EXPECT_GT(get_statistics(0).free_bytes, kFillerBytes);
  }

  static constexpr uint64_t kFillerBytes = 240 * kMebibyte;  // A lower bound.
  InodeId file;
  InodeId filler;
};

TEST_F(ReclamationTest, TruncationResumesAfterAPowerLoss) {
  ASSERT_TRUE(set_attributes(1, filler, {.size = 4}));
  restart_after_power_loss();
  expect_space_returns();
  EXPECT_EQ(read_path(0, root, "filler"), "cont");
}

TEST_F(ReclamationTest, AnotherNodeFinishesTheTruncationOfADeadNode) {
  ASSERT_TRUE(set_attributes(1, filler, {.size = 0}));
  kill_process({Role::kNode, 1});
  expect_space_returns();
}

TEST_F(ReclamationTest, TruncationEntryOfAFreedInodeLeavesItsSuccessorIntact) {
  ASSERT_TRUE(set_attributes(1, filler, {.size = 0}));
  kill_process({Role::kNode, 1});
  ASSERT_TRUE(unlink(0, root, "filler"));
  expect_space_returns();
  mount_all_nodes();
  create_file(1, root, "successor", "content");
  simulator.run_for(5s);
  EXPECT_EQ(read_path(0, root, "successor"), "content");
}

TEST_F(ReclamationTest, FreeingIsRetriedAfterAReadError) {
  ASSERT_TRUE(unlink(2, root, "filler"));
  drop_reference(1, filler);
  fail_reads_for(2s);
  expect_space_returns();
}

TEST_F(ReclamationTest, AdoptionIsRetriedAfterAReadError) {
  ASSERT_TRUE(unlink(2, root, "filler"));
  unmount_node(2);
  drop_reference(1, filler);
  fail_reads_for(5s);
  expect_space_returns();
}

// The second release recorded a truncation only in the inode.
TEST_F(ReclamationTest, RepairFreesTheBlocksOfAnUnrecordedTruncation) {
  for (const uint32_t node : {0, 1, 2}) {
    unmount_node(node);
  }
  const auto disk = cluster.get_disk().create_crash_image();
  const uint64_t address = filler.number * kSectorBytes;
  const uint64_t volume_id = cluster.get_superblock().volume_id;
  const Bytes sector = disk->read_immediately(address, kSectorBytes);
  InodePage inode = InodePage::decode(extract_image(sector, address, volume_id).value()).value();
  inode.size = 7;
  inode.flags |= kInodeFlagTruncating;
  Bytes image = inode.encode();
  seal_page(image, address, get_page_header(sector).version, volume_id);
  disk->write_immediately(address, pad_image(image));

  EXPECT_THAT(simulator.run(check_volume(*disk)).value().errors,
              testing::ElementsAre(testing::HasSubstr("unfinished truncation")));
  const RepairReport report = simulator.run(repair_volume(*disk, {})).value();
  EXPECT_THAT(report.check.errors, testing::IsEmpty());
  EXPECT_LT(report.check.used_bytes, kMebibyte);
  const Bytes repaired = disk->read_immediately(address, kSectorBytes);
  inode = InodePage::decode(extract_image(repaired, address, volume_id).value()).value();
  EXPECT_EQ(inode.size, 7U);
  ASSERT_EQ(inode.block_count, 1U);
  EXPECT_EQ(as_string_view(disk->read_immediately(inode.items.front().address, 7)), "content");
}

TEST_F(ReclamationTest, ShortageWaitsForANodeThatIsStillJoining) {
  ASSERT_TRUE(unlink(1, root, "filler"));
  drop_reference(1, filler);
  kill_process({Role::kNode, 1});
  simulator.run_for(4s);
  const uint64_t admission_count = get_counter("membership.admissions");
  cluster.start_all_processes();
  ASSERT_TRUE(
      simulator.run_until([&] { return get_counter("membership.admissions") > admission_count; }));
  simulator.get_network().isolate("node1");
  const auto end_isolation_later = [&]() -> Task<> {
    co_await sleep_for(700ms);
    end_isolation();
  };
  get_process(0).spawn(end_isolation_later());
  simulator.run_for(300ms);
  EXPECT_TRUE(write(0, file, 0, "data"));
  simulator.run_for(1s);
}

class LastCloseTest : public ReclamationTest {
 protected:
  LastCloseTest() : ReclamationTest([this](InodeId) -> Task<bool> { co_return is_open; }) {}

  // The kernel drops its reference only after close has returned.
  void expect_space_after_close() {
    simulator.run_for(3s);
    ASSERT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
    const auto drop_reference_later = [&]() -> Task<> {
      co_await sleep_for(20ms);
      get_node(1).drop_references(filler, 1);
    };
    is_open = false;
    get_process(1).spawn(drop_reference_later());
    EXPECT_TRUE(write(0, file, 0, "data"));
    simulator.run_for(1s);
  }

  bool is_open = true;
};

TEST_F(LastCloseTest, SpaceIsUsableAtOnce) {
  ASSERT_TRUE(unlink(2, root, "filler"));
  expect_space_after_close();
}

TEST_F(LastCloseTest, SpaceOfAnAdoptedOrphanIsUsableAtOnce) {
  ASSERT_TRUE(unlink(2, root, "filler"));
  unmount_node(2);
  expect_space_after_close();
}

TEST_F(ReclamationTest, UnmountKeepsTheOpenFileOfAnIsolatedNode) {
  ASSERT_TRUE(lookup(0, root, "filler"));
  drop_reference(1, filler);
  ASSERT_TRUE(unlink(2, root, "filler"));
  isolate_first_node();
  unmount_node(2);
  end_isolation();
  simulator.run_for(20s);
  EXPECT_TRUE(run(0, get_node(0).read(filler, 0, 7)));
}

// Node 0 frees more runs in one chunk than its free queue holds.
class UnusableChunkTest : public FaultInjectionTest {
 protected:
  UnusableChunkTest()
      : FaultInjectionTest({.node_count = 2,
                            .disk_bytes = 4 * kGibibyte,
                            .format = {.journal_bytes = kMebibyte, .chunk_bytes = 4 * kMebibyte}}) {
  }

  void SetUp() override {
    FaultInjectionTest::SetUp();
    InodeId file;
    for (int index = 0; index < kFileCount; ++index) {
      file = create_file(0, root, std::to_string(index), "content");
      drop_reference(0, file);
    }
    simulator.run_for(10s);
    const uint64_t address = file.number * kSectorBytes;
    const Superblock& superblock = cluster.get_superblock();
    const Bytes sector = cluster.get_disk().read_immediately(address, kSectorBytes);
    const InodePage inode =
        InodePage::decode(extract_image(sector, address, superblock.volume_id).value()).value();
    header_address =
        superblock.get_chunk_address(superblock.get_chunk_index(inode.items.front().address));
  }

  void unlink_and_create_files() {
    for (int index = 0; index < kFileCount; index += 2) {
      ASSERT_TRUE(unlink(0, root, std::to_string(index)));
    }
    for (int index = 0; index < 5; ++index) {
      simulator.run_for(5s);
      create_file(0, root, fmt::format("new{}", index), "content");
    }
  }

  static constexpr int kFileCount = 900;
  uint64_t header_address = 0;
};

TEST_F(UnusableChunkTest, UnreadableHeaderBlocksNoCreationAndLeaksNothing) {
  cluster.get_disk().set_failing_read_range(header_address, header_address + kBlockBytes);
  unlink_and_create_files();
  cluster.get_disk().set_failing_read_range(0, 0);
  simulator.run_for(90s);
  const FsckReport report = check_crash_image();
  EXPECT_EQ(report.orphan_count, 0U);
  EXPECT_EQ(report.reserved_bytes, 0U);
}

TEST_F(UnusableChunkTest, CorruptHeaderBlocksNeitherCreationNorFreeing) {
  cluster.get_disk().write_immediately(header_address, Bytes(kSectorBytes));
  unlink_and_create_files();
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
  cluster.request_unmount(0);
  cluster.request_unmount(1);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.has_node_processes(); }));
  EXPECT_TRUE(simulator.run(repair_volume(cluster.get_disk(), {})).value().is_repaired);
}

class ReloadedOrphanTest : public FaultInjectionTest {
 protected:
  ReloadedOrphanTest()
      : FaultInjectionTest({.node_count = 2, .format = {.journal_bytes = 256 * kKibibyte}}) {}

  // Node 0 keeps the files open, and node 1 unlinks them.
  void create_orphans(size_t file_count) {
    while (files.size() < file_count) {
      files.push_back(create_file(0, root, "open"));
      ASSERT_TRUE(unlink(1, root, "open"));
    }
  }
  int64_t count_lost_files() {
    return std::ranges::count_if(
        files, [&](InodeId file) { return !run(0, get_node(0).get_attributes(file)); });
  }

  std::vector<InodeId> files;
};

TEST_F(ReloadedOrphanTest, OpenFilesSurviveABlockServerRestart) {
  create_orphans(2000);
  expect_faults();
  cluster.kill_process({Role::kBlockServer, 0}, KillMode::kHost);
  cluster.start_all_processes();
  isolate_first_node();
  simulator.run_for(4s);
  end_isolation();
  simulator.run_for(20s);
  EXPECT_EQ(count_lost_files(), 0);
}

TEST_F(ReloadedOrphanTest, OpenFilesSurviveARestorationThatOutlastsTheGracePeriod) {
  create_orphans(12000);
  isolate_first_node();
  simulator.get_network().set_latency({.minimum = 40ms, .maximum = 41ms});
  end_isolation();
  simulator.run_for(20s);
  simulator.get_network().set_latency({});
  EXPECT_EQ(count_lost_files(), 0);
}

}  // namespace
}  // namespace tandemfs
