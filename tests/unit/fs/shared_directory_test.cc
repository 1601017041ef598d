// Directories that many nodes change at once.

#include "counters.h"
#include "file_system_fixture.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class SharedDirectoryTest : public FileSystemTest {
 protected:
  static constexpr uint32_t kNodeCount = 12;

  SharedDirectoryTest()
      : FileSystemTest({.node_count = kNodeCount, .disk_bytes = 4 * kGibibyte, .format = {}}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    directory = create_directory(0, root, "directory");
  }

  static std::string get_name(uint32_t node, size_t index, size_t name_bytes = 0) {
    return fmt::format("{:x>{}}-{}", node, name_bytes + 1, index);
  }

  // Runs `change(file_system, node, index)` for each index below `count`, on all nodes at once.
  template <typename Change>
  void change_on_all_nodes(size_t count, Change change) {
    uint32_t finished_count = 0;
    const auto run_changes = [&](uint32_t node) -> Task<> {
      for (size_t index = 0; index < count; ++index) {
        co_await change(get_node(node), node, index);
      }
      ++finished_count;
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.spawn_client(node, run_changes(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return finished_count == kNodeCount; }));
  }

  void create_entries(size_t count, uint32_t mode, size_t name_bytes = 0) {
    change_on_all_nodes(count, [&](FileSystem& file_system, uint32_t node, size_t index) -> Task<> {
      const std::string name = get_name(node, index, name_bytes);
      const auto created = co_await file_system.create(caller, directory, name, {.mode = mode});
      file_system.drop_references(created.value().id, 1);
      EXPECT_TRUE(co_await file_system.sync(directory));
    });
  }

  void remove_entries(size_t count, bool are_directories, size_t name_bytes = 0) {
    change_on_all_nodes(count, [&](FileSystem& file_system, uint32_t node, size_t index) -> Task<> {
      const std::string name = get_name(node, index, name_bytes);
      const Status status =
          co_await (are_directories ? file_system.remove_directory(caller, directory, name)
                                    : file_system.unlink(caller, directory, name));
      EXPECT_TRUE(status);
    });
  }

  InodeId directory;
};

TEST_F(SharedDirectoryTest, FewSubdirectoriesAreCounted) {
  create_entries(20, S_IFDIR | 0755);
  EXPECT_EQ(get_attributes(0, directory).link_count, 2 + 20 * kNodeCount);
}

TEST_F(SharedDirectoryTest, OneNodeCountsAnyNumberOfSubdirectories) {
  for (size_t index = 0; index < 600; ++index) {
    create_directory(0, directory, get_name(0, index));
  }
  EXPECT_EQ(get_attributes(1, directory).link_count, 602);
}

TEST_F(SharedDirectoryTest, ManySubdirectoriesAreCreatedWithoutRevokingTheRoot) {
  constexpr size_t kCount = 400;
  const uint64_t initial_count = get_counter("lock.client.revocations");
  create_entries(kCount, S_IFDIR | 0755);
  // The 256 counted ones revoke most other nodes.
  EXPECT_LT(get_counter("lock.client.revocations") - initial_count, 2 * kCount * kNodeCount);
  EXPECT_EQ(get_attributes(0, directory).link_count, 1);
  EXPECT_EQ(list(1, directory).size(), 2 + kCount * kNodeCount);
  EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
  EXPECT_EQ(get_error(remove_directory(0, root, "directory")), ENOTEMPTY);
  remove_entries(kCount, /*are_directories=*/true);
  EXPECT_TRUE(remove_directory(0, root, "directory"));
}

// Each name costs one wait, and a bucket needs four of its own to split.
TEST_F(SharedDirectoryTest, WaitsSpreadOverManyBucketsSplitThem) {
  // More entries can split the buckets down to their minimum width.
  create_entries(10, S_IFREG | 0644, /*name_bytes=*/5);
  // A bucket's contention count returns to 0 after a second without a change.
  simulator.run_for(1100ms);
  const uint64_t initial_count = get_counter("fs.directory_contention_splits");
  for (size_t index = 0; index < 12; ++index) {
    ASSERT_TRUE(create(0, directory, get_name(0, index)));
    ASSERT_TRUE(unlink(1, directory, get_name(0, index)));
    simulator.run_for(150ms);
  }
  EXPECT_GT(get_counter("fs.directory_contention_splits"), initial_count);
}

// Long names fill the index pages below the root, which then add a level.
TEST_F(SharedDirectoryTest, GrowsAndShrinksThroughSeveralLevels) {
  constexpr size_t kCount = 3000;
  constexpr size_t kNameBytes = 245;
  const uint64_t initial_count = get_counter("fs.directory_levels_added_below_root");
  create_entries(kCount, S_IFREG | 0644, kNameBytes);
  EXPECT_GT(get_counter("fs.directory_levels_added_below_root"), initial_count);
  EXPECT_TRUE(get_attributes(0, directory).is_large_directory);
  EXPECT_FALSE(get_attributes(0, root).is_large_directory);
  EXPECT_EQ(list(1, directory).size(), 2 + kCount * kNodeCount);
  EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
  remove_entries(kCount, /*are_directories=*/false, kNameBytes);
  EXPECT_TRUE(remove_directory(0, root, "directory"));
}

TEST_F(SharedDirectoryTest, OnlyListingsDuringWritesDelayTheNext) {
  const auto list_and_get_delay = [&] {
    EXPECT_EQ(list(0, directory).size(), 2 + 50 * kNodeCount);
    const Scheduler::Activation activation(get_process(0));
    return std::max(get_node(0).get_next_listing_time(directory), get_time()) - get_time();
  };
  create_entries(50, S_IFREG | 0644);
  const Duration delay = list_and_get_delay();
  EXPECT_GT(delay, 0ms);
  EXPECT_LE(delay, 400ms);
  simulator.run_for(1s);
  EXPECT_EQ(list_and_get_delay(), 0ms);
}

TEST_F(SharedDirectoryTest, ModificationTimeIsThatOfTheLastChangeOfALongSharedPeriod) {
  create_entries(20, S_IFREG | 0644, /*name_bytes=*/5);
  const uint64_t ended_count = get_counter("fs.shared_periods_ended");
  int64_t last_start_time_ns = 0;
  int64_t last_return_time_ns = 0;
  change_on_all_nodes(300, [&](FileSystem& file_system, uint32_t node, size_t index) -> Task<> {
    co_await sleep_for(10ms);
    const std::string name = get_name(node, index);
    last_start_time_ns = get_wall_time_ns();
    EXPECT_TRUE(co_await file_system.create(caller, directory, name, {.mode = S_IFREG | 0644}));
    last_return_time_ns = get_wall_time_ns();
  });
  const int64_t time_ns = get_attributes(0, directory).modification_time_ns;
  EXPECT_EQ(get_counter("fs.shared_periods_ended"), ended_count);
  EXPECT_GE(time_ns, last_start_time_ns);
  EXPECT_LE(time_ns, last_return_time_ns + int64_t{320} * kNodeCount);  // 1 ns for each change.
  simulator.run_for(1s);
  EXPECT_EQ(get_counter("fs.shared_periods_ended"), ended_count + 1);
  EXPECT_EQ(get_attributes(1, directory).modification_time_ns, time_ns);
}

}  // namespace
}  // namespace tandemfs
