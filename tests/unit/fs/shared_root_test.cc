// Rare states of the root page of a directory that many nodes write.

#include <fmt/format.h>

#include "format/directory_page.h"
#include "fsck/repair/repair.h"
#include "known_bugs/known_bug.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class SharedRootTest : public FaultInjectionTest {
 protected:
  static constexpr uint32_t kNodeCount = 8;

  SharedRootTest()
      : FaultInjectionTest({.node_count = kNodeCount, .disk_bytes = 4 * kGibibyte, .format = {}}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    directory = create_directory(0, root, "directory");
  }

  // All nodes create `count` entries at once, and remove each again if it is a file. Returns the
  // longest time that one entry took.
  Duration create_entries(size_t count, uint32_t mode) {
    uint32_t finished_count = 0;
    Duration longest_time{};
    const auto run_node = [&](uint32_t node) -> Task<> {
      FileSystem& file_system = get_node(node);
      for (size_t index = 0; index < count; ++index) {
        const std::string name = std::to_string(next_name_++);
        const Instant start_time = get_time();
        const auto created = co_await file_system.create(caller, directory, name, {.mode = mode});
        file_system.drop_references(created.value().id, 1);
        EXPECT_TRUE(co_await file_system.sync(directory));
        if (S_ISREG(mode)) {
          EXPECT_TRUE(co_await file_system.unlink(caller, directory, name));
        }
        longest_time = std::max(longest_time, get_time() - start_time);
      }
      ++finished_count;
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.spawn_client(node, run_node(node));
    }
    EXPECT_TRUE(simulator.run_until([&] { return finished_count == kNodeCount; }));
    return longest_time;
  }

  Superblock read_superblock() {
    const Bytes sector = cluster.get_disk().read_immediately(0, kSectorBytes);
    return decode_superblock(sector, kMaxVolumeBytes).value();
  }

  InodeId directory;

 private:
  uint64_t next_name_ = 0;
};

TEST_F(SharedRootTest, LinkCountStaysExactWithManySubdirectories) {
  create_entries(50, S_IFDIR | 0755);
  const uint32_t link_count = get_attributes(0, directory).link_count;
  EXPECT_KNOWN_BUG(731, link_count == 2 + 50 * kNodeCount) << link_count;
}

// An older program would add to the unknown count, and report too few links.
TEST_F(SharedRootTest, UnknownSubdirectoryCountNeedsItsFeature) {
  create_entries(20, S_IFDIR | 0755);
  EXPECT_EQ(read_required_features(), 0U);
  create_entries(30, S_IFDIR | 0755);
  restart_after_power_loss();
  ASSERT_EQ(get_attributes(0, directory).link_count, 1);
  EXPECT_EQ(read_required_features(), kFeatureUncountedSubdirectories);

  for (const HostId host : cluster.list_hosts()) {
    cluster.kill_process(host, KillMode::kHost);
  }
  Superblock superblock = read_superblock();
  superblock.required_features = 0;
  cluster.get_disk().write_immediately(0, encode_superblock(superblock));
  EXPECT_THAT(check_crash_image().errors,
              testing::ElementsAre(testing::HasSubstr("subdirectory_count")));
  EXPECT_TRUE(simulator.run(repair_volume(cluster.get_disk(), {})).value().is_repaired);
  EXPECT_EQ(read_required_features(), kFeatureUncountedSubdirectories);
}

// The node is fenced just after the end of a shared period.
TEST_F(SharedRootTest, ChangeAdvancesATimeThatAFencedNodeHasReported) {
  const uint64_t period_count = get_counter("fs.shared_periods_started");
  create_entries(10, S_IFREG | 0644);
  ASSERT_GT(get_counter("fs.shared_periods_started"), period_count);
  const uint64_t ended_count = get_counter("fs.shared_periods_ended");
  int64_t reported_time_ns = 0;
  while (get_counter("fs.shared_periods_ended") == ended_count) {
    simulator.run_for(1ms);
    reported_time_ns = get_attributes(0, directory).modification_time_ns;
  }
  expect_faults();
  simulator.get_network().reset_connections("node0", "block");
  // This stat would end a restored period while the creation runs.
  const auto read_times = [&]() -> Task<> {
    EXPECT_TRUE(co_await get_node(2).get_attributes(directory));
  };
  cluster.spawn_client(2, read_times());
  create_file(1, directory, "message");
  EXPECT_GT(get_attributes(1, directory).modification_time_ns, reported_time_ns);
}

// In a shared period, each stat costs messages.
TEST_F(SharedRootTest, OneWriterAndManyReadersStartNoSharedPeriod) {
  create_entries(10, S_IFREG | 0644);
  simulator.run_for(3s);
  create_file(1, directory, "earlier");
  simulator.run_for(3s);
  const uint64_t period_count = get_counter("fs.shared_periods_started");
  uint32_t reader_count = kNodeCount - 1;
  const auto poll_directory = [&](uint32_t node) -> Task<> {
    for (int index = 0; index < 200; ++index) {
      EXPECT_TRUE(co_await get_node(node).get_attributes(directory));
      co_await sleep_for(100us);
    }
    --reader_count;
  };
  for (uint32_t node = 1; node < kNodeCount; ++node) {
    cluster.spawn_client(node, poll_directory(node));
  }
  for (int index = 0; index < 8; ++index) {
    create_file(0, directory, fmt::format("message-{}", index));
    simulator.run_for(2ms);
  }
  ASSERT_TRUE(simulator.run_until([&] { return reader_count == 0; }));
  EXPECT_EQ(get_counter("fs.shared_periods_started"), period_count);
}

// Every writer of one page needs the root exclusively.
TEST_F(SharedRootTest, WritersProceedAfterTheDirectoryShrinksToOnePageInASharedPeriod) {
  // A failing rmdir merges the empty buckets before the first entry, so that is in the last one.
  std::string last_name = "0";
  const Superblock superblock = read_superblock();
  for (uint64_t index = 0;
       hash_name(superblock, last_name) < kMaxNameHash - (kMaxNameHash >> 14);) {
    last_name = fmt::format("last-{}", ++index);
  }
  create_file(0, directory, last_name);
  const uint64_t period_count = get_counter("fs.shared_periods_started");
  create_entries(10, S_IFREG | 0644);
  ASSERT_GT(get_counter("fs.shared_periods_started"), period_count);
  const uint64_t merge_count = get_counter("fs.directory_merges");
  EXPECT_EQ(get_error(remove_directory(0, root, "directory")), ENOTEMPTY);
  ASSERT_GT(get_counter("fs.directory_merges"), merge_count);
  EXPECT_LT(create_entries(10, S_IFREG | 0644), 200ms);
}

class SharedRootOnFullVolumeTest : public FileSystemTest {
 protected:
  static constexpr uint32_t kNodeCount = 4;

  SharedRootOnFullVolumeTest()
      : FileSystemTest({.node_count = kNodeCount,
                        .disk_bytes = 32 * kMebibyte,
                        .optimizations = {.disables_contention_split = true}}) {}
};

// The split of a shared root waits in turn for its pages and for the lock that upgrades the root.
TEST_F(SharedRootOnFullVolumeTest, SplitFailsIfItGetsOnlySomeOfItsPages) {
  const InodeId directory = create_directory(0, root, "directory");
  uint64_t name_count = 0;
  const auto make_name = [&] { return fmt::format("{:0250}", ++name_count); };
  while (name_count < 100) {
    create_file(0, directory, make_name());
  }
  // The files keep free inodes available, and each directory takes a page.
  const InodeId filler = create_directory(0, root, "filler");
  const InodeId large_file = create_file(0, filler, "large");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, large_file, 0, 0, 16 * kMebibyte)));
  uint64_t directory_count = 0;
  while (const auto created = create(0, filler, std::to_string(directory_count), S_IFDIR | 0755)) {
    drop_reference(0, created->id);
    ++directory_count;
  }
  for (const char* name : {"0", "1"}) {
    ASSERT_TRUE(remove_directory(0, filler, name));
  }
  simulator.run_for(10s);

  uint32_t finished_count = 0;
  const auto create_until_full = [&](uint32_t node) -> Task<> {
    Result<Attributes> created;
    for (uint32_t index = 0; created; ++index) {
      const std::string name = index < 20 ? fmt::format("{}-{}", node, index) : make_name();
      created = co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG | 0644});
      if (created && index < 20) {
        get_node(node).drop_references(created->id, 1);
        EXPECT_TRUE(co_await get_node(node).unlink(caller, directory, name));
      }
    }
    EXPECT_EQ(get_error(created), ENOSPC);
    ++finished_count;
  };
  const uint64_t period_count = get_counter("fs.shared_periods_started");
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    cluster.spawn_client(node, create_until_full(node));
  }
  simulator.run_for(30s);
  EXPECT_GT(get_counter("fs.shared_periods_started"), period_count);
  EXPECT_EQ(finished_count, kNodeCount);
}

}  // namespace
}  // namespace tandemfs
