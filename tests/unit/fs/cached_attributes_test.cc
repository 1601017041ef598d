#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class CachedAttributesTest : public FileSystemTest {
 protected:
  CachedAttributesTest()
      : FileSystemTest({.node_count = 2, .flush_latency = 100ms, .continuous_node_mask = 1}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    directory = create_directory(0, root, "directory");
    create_directory(0, directory, "child");
  }

  Task<CachedAttributes> query_attributes(uint32_t node) {
    co_return (co_await get_node(node).get_cached_attributes(directory)).value();
  }
  CachedAttributes get_cached_attributes() { return run(0, query_attributes(0)); }

  void fill_cache() {
    simulator.run_for(2s);
    EXPECT_TRUE(get_cached_attributes().is_complete);
    const uint64_t miss_count = get_counter("fs.attribute_cache_misses");
    EXPECT_TRUE(get_cached_attributes().is_complete);
    EXPECT_EQ(get_counter("fs.attribute_cache_misses"), miss_count);
  }

  // Changes the mode while `node` is paused and isolated, and queries it there before a rejoin.
  void expect_new_mode_after_pause(uint32_t node, bool stops_clock) {
    expect_faults();
    run(node, query_attributes(node));
    simulator.get_network().isolate("node" + std::to_string(node));
    stops_clock ? get_process(node).pause_with_clock() : get_process(node).pause();
    ASSERT_TRUE(set_attributes(1 - node, directory, {.mode = 0700}));
    std::optional<CachedAttributes> result;
    get_process(node).resume();
    get_process(node).spawn(detail::store_task_result(query_attributes(node), result));
    simulator.run_for(100ms);
    simulator.get_network().heal_all();
    ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 1min));
    EXPECT_EQ(result.value().attributes.mode, S_IFDIR | 0700);
  }

  InodeId directory;
};

TEST_F(CachedAttributesTest, AreCompleteAfterALocalChange) {
  const auto [attributes, is_complete] = get_cached_attributes();
  EXPECT_TRUE(is_complete);
  EXPECT_EQ(attributes.link_count, 3);
  EXPECT_EQ(attributes.modification_time_ns, get_attributes(1, directory).modification_time_ns);
}

TEST_F(CachedAttributesTest, AreIncompleteAfterARemoteChange) {
  create_file(1, directory, "file");
  const auto [attributes, is_complete] = get_cached_attributes();
  EXPECT_FALSE(is_complete);
  EXPECT_EQ(attributes.mode, S_IFDIR | 0755);
}

TEST_F(CachedAttributesTest, RepeatedQueryShowsEachChange) {
  for (const uint32_t node : {0, 1}) {
    get_attributes(0, directory);
    fill_cache();
    ASSERT_TRUE(set_attributes(node, directory, {.mode = 0700 + node}));
    EXPECT_EQ(get_cached_attributes().attributes.mode, S_IFDIR | (0700 + node));
    get_attributes(0, directory);
    fill_cache();
    create_directory(node, directory, std::to_string(node));
    EXPECT_EQ(get_cached_attributes().is_complete, node == 0);
    get_attributes(0, directory);
    EXPECT_EQ(get_cached_attributes().attributes.link_count, 4 + node);
  }
}

TEST_F(CachedAttributesTest, ExpiredLeaseGivesNoOldMode) {
  fill_cache();
  expect_new_mode_after_pause(0, /*stops_clock=*/false);
}

TEST_F(CachedAttributesTest, StoppedClockGivesNoOldMode) {
  expect_new_mode_after_pause(1, /*stops_clock=*/true);
}

TEST_F(CachedAttributesTest, DoNotWaitForAFlush) {
  create_file(0, directory, "file");
  fill_cache();
  bool is_removed = false;
  const auto remove_file = [&]() -> Task<> {
    is_removed = (co_await get_node(0).unlink(caller, directory, "file")).has_value();
  };
  cluster.spawn_client(0, remove_file());
  simulator.run_for(10ms);
  EXPECT_FALSE(get_cached_attributes().is_complete);
  EXPECT_FALSE(is_removed);
  ASSERT_TRUE(simulator.run_until([&] { return is_removed; }));
  EXPECT_TRUE(get_cached_attributes().is_complete);
}

}  // namespace
}  // namespace tandemfs
