#include "fs/coherence/directory_watch.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

const NameEvent kRescan;
NameEvent make_addition(std::string name) { return {NameEvent::Kind::kAdded, std::move(name)}; }
NameEvent make_removal(std::string name) { return {NameEvent::Kind::kRemoved, std::move(name)}; }

constexpr uint32_t kWatcher = 2;

class WatchTest : public FaultInjectionTest {
 protected:
  explicit WatchTest(Duration flush_latency = 1ms)
      : FaultInjectionTest(
            {.node_count = 3, .disk_bytes = kGibibyte, .flush_latency = flush_latency}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    directory = create_directory(kWatcher, root, "watched");
    cluster.spawn_client(kWatcher, read_events());
    simulator.run_for(1s);
    ASSERT_THAT(std::exchange(events, {}),
                testing::AllOf(testing::Not(IsEmpty()), testing::Each(kRescan)));
  }

  Task<> read_events() {
    const auto watch = get_node(kWatcher).watch_directory(directory);
    while (is_watching) {
      while (is_reading && !watch->get_queue().empty()) {
        events.push_back(watch->get_queue().take_event());
      }
      co_await sleep_for(1ms);
    }
  }

  std::vector<NameEvent> take_events(Duration delay = 100ms) {
    simulator.run_for(delay);
    return std::exchange(events, {});
  }

  InodeId directory;
  bool is_watching = true;
  bool is_reading = true;
  std::vector<NameEvent> events;
};

TEST_F(WatchTest, EachKindOfChangeArrivesWithin100Milliseconds) {
  for (uint32_t node = 0; node < 3; ++node) {
    const InodeId file = create_file(node, directory, "created");
    create_file(node, root, "outside");
    ASSERT_TRUE(link(node, file, directory, "linked"));
    ASSERT_TRUE(rename(node, directory, "linked", directory, "renamed"));
    ASSERT_TRUE(rename(node, root, "outside", directory, "renamed"));
    ASSERT_TRUE(unlink(node, directory, "created"));
    ASSERT_FALSE(unlink(node, directory, "created"));
    const PutRequest put{directory, "put", 0644};
    ASSERT_TRUE(run(node, get_node(node).put(caller, put, {})));
    EXPECT_THAT(take_events(), ElementsAre(make_addition("created"), make_addition("linked"),
                                           make_removal("linked"), make_addition("renamed"),
                                           make_addition("renamed"), make_removal("created"),
                                           make_addition("put")));
  }
}

// The second change of node 0 waits for its next batch, and node 1 sends at once.
TEST_F(WatchTest, LastEventOfANameIsItsLatestChange) {
  create_file(0, directory, "first");
  create_file(0, directory, "name");
  ASSERT_TRUE(unlink(1, directory, "name"));
  EXPECT_THAT(take_events(), ElementsAre(make_addition("first"), make_removal("name"),
                                         make_addition("name"), make_removal("name")));
}

TEST_F(WatchTest, CrashOfAWriterCausesARescan) {
  create_file(0, directory, "first");
  create_file(0, directory, "unsent");
  expect_faults();
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  EXPECT_THAT(take_events(), ElementsAre(make_addition("first")));
  EXPECT_THAT(take_events(5s), testing::Contains(kRescan));
  mount_all_nodes();
  take_events(1s);
  create_file(0, directory, "later");
  EXPECT_THAT(take_events(), ElementsAre(make_addition("later")));
}

TEST_F(WatchTest, WritersDoNotWaitForAnUnreachableWatcher) {
  create_file(0, directory, "first");
  take_events();
  expect_faults();
  simulator.get_network().isolate("node2");
  const Duration start_time = simulator.get_elapsed_time();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(create(0, directory, std::to_string(index)));
  }
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 100ms);
  simulator.run_for(4s);
  end_isolation();
  EXPECT_THAT(take_events(5s), testing::Contains(kRescan));
  create_file(0, directory, "later");
  EXPECT_THAT(take_events(), ElementsAre(make_addition("later")));
}

TEST_F(WatchTest, WritersStopSendingAfterTheWatchHasEnded) {
  is_watching = false;
  simulator.run_for(11s);
  const uint64_t batch_count = get_counter("fs.watch_batches");
  create_file(0, directory, "name");
  simulator.run_for(11s);
  EXPECT_EQ(get_counter("fs.watch_batches"), batch_count);
}

TEST_F(WatchTest, IdleWatchCausesEverFewerMessages) {
  simulator.run_for(6min);
  const uint64_t batch_count = get_counter("fs.watch_batches");
  simulator.run_for(3min);
  EXPECT_EQ(get_counter("fs.watch_batches"), batch_count);
  create_file(0, directory, "name");
  EXPECT_THAT(take_events(), ElementsAre(make_addition("name")));
}

TEST_F(WatchTest, SlowReaderGetsOneRescan) {
  is_reading = false;
  const std::array names{std::string(255, 'a'), std::string(255, 'b')};
  create_file(0, directory, names[0]);
  for (size_t index = 0; index < 8000; ++index) {
    ASSERT_TRUE(rename(0, directory, names[index % 2], directory, names[1 - index % 2]));
  }
  simulator.run_for(100ms);
  is_reading = true;
  EXPECT_THAT(take_events(), ElementsAre(kRescan));
}

class SlowFlushWatchTest : public WatchTest {
 protected:
  SlowFlushWatchTest() : WatchTest(200ms) {}
};

TEST_F(SlowFlushWatchTest, EventFollowsTheFlush) {
  create_file(0, directory, "first");
  take_events(1s);
  const auto remove_name = [this]() -> Task<> {
    EXPECT_TRUE(co_await get_node(0).unlink(caller, directory, "first"));
  };
  cluster.spawn_client(0, remove_name());
  EXPECT_THAT(take_events(150ms), IsEmpty());
  EXPECT_THAT(take_events(400ms), ElementsAre(make_removal("first")));
}

}  // namespace
}  // namespace tandemfs
