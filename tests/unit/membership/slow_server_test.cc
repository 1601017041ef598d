// A lock server that is much slower than the others leaves the view until it has recovered.

#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class SlowServerTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint32_t kNodeCount = 5;

  void SetUp() override { ASSERT_TRUE(cluster.start_all(kNodeCount)); }
  void TearDown() override {
    for (uint32_t id = 0; id < kNodeCount; ++id) {
      EXPECT_EQ(cluster.get_node(id).admission_count, 1);
    }
  }

  // The servers run for about a tenth of the time, all at the same moments.
  void run_slowly(const std::vector<uint32_t>& server_ids, Duration duration) {
    for (Duration elapsed{}; elapsed < duration;) {
      const Duration pause = cluster.simulator.get_random().draw_duration(60ms, 120ms);
      for (const uint32_t id : server_ids) {
        cluster.get_server(id).process->pause();
      }
      cluster.run_for(pause);
      for (const uint32_t id : server_ids) {
        cluster.get_server(id).process->resume();
      }
      cluster.run_for(10ms);
      elapsed += pause + 10ms;
    }
  }

  // From now on, server 0 counts `message_rate` lock messages a second.
  void set_message_rate(int64_t message_rate) {
    const auto counter = [this, message_rate, initial_count = count_messages_(),
                          start_time = cluster.simulator.get_elapsed_time()] {
      return initial_count +
             (cluster.simulator.get_elapsed_time() - start_time) * message_rate / 1s;
    };
    count_messages_ = counter;
    cluster.get_server(0).membership->set_message_counter(counter);
  }

  // Server 0 runs on time, but its heartbeats take tens of milliseconds.
  void congest_link() { cluster.network.set_queue_delay(TestCluster::get_server_host(0), 20ms); }

  bool is_in_view(uint32_t server_id) const {
    return cluster.disk.get_view().lock_server_instances[server_id] != 0;
  }

  TestCluster cluster{3, GetParam()};

 private:
  std::function<uint64_t()> count_messages_ = [] { return uint64_t{0}; };
};

TEST_P(SlowServerTest, LeavesTheViewOnceAndReturnsWhenItIsFast) {
  for (const uint32_t offset : {0, 1}) {
    const uint32_t id = (cluster.disk.get_view().coordinator + offset) % 3;
    run_slowly({id}, 3s);
    EXPECT_FALSE(is_in_view(id));
    const uint64_t view_count = cluster.disk.get_view_count();
    run_slowly({id}, 30s);
    EXPECT_EQ(cluster.disk.get_view_count(), view_count);
    EXPECT_TRUE(cluster.run_until_stable(12s));
  }
}

TEST_P(SlowServerTest, StaysAfterTwoLateRepliesToTheOnlyNode) {
  for (uint32_t id = 1; id < kNodeCount; ++id) {
    cluster.get_node(id).process->kill();
  }
  cluster.run_for(5s);
  const uint32_t id = (cluster.disk.get_view().coordinator + 1) % 3;
  const std::string host = TestCluster::get_server_host(id);
  for (int reply = 0; reply < 2; ++reply) {
    // One heartbeat is sent in that time.
    cluster.network.set_link_delay(TestCluster::get_node_host(0), host, 100ms);
    cluster.run_for(200ms);
    cluster.network.set_link_delay(TestCluster::get_node_host(0), host, {});
    cluster.run_for(400ms);
  }
  EXPECT_FALSE(cluster.run_until([&] { return !is_in_view(id); }, 3s));
}

TEST_P(SlowServerTest, ServesAgainWhenTheOthersDie) {
  run_slowly({0}, 3s);
  ASSERT_FALSE(is_in_view(0));
  cluster.get_server(1).process->kill();
  cluster.get_server(2).process->kill();
  run_slowly({0}, 1500ms);
  EXPECT_TRUE(is_in_view(0));
  EXPECT_TRUE(cluster.run_until_stable(1s));
}

TEST_P(SlowServerTest, ServersThatAreEquallySlowAllStay) {
  cluster.run_for(1s);
  const uint64_t view_count = cluster.disk.get_view_count();
  run_slowly({0, 1, 2}, 30s);
  EXPECT_EQ(cluster.disk.get_view_count(), view_count);
}

TEST_P(SlowServerTest, SaturatedServerStays) {
  set_message_rate(1000);
  cluster.run_for(5s);
  const uint64_t view_count = cluster.disk.get_view_count();
  set_message_rate(20'000);
  congest_link();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.disk.get_view_count(), view_count);
}

TEST_P(SlowServerTest, ServerLeavesIfASlowLinkReducesItsRate) {
  set_message_rate(60'000);
  cluster.run_for(10s);
  set_message_rate(20'000);
  congest_link();
  cluster.run_for(3s);
  EXPECT_FALSE(is_in_view(0));
}

TEST_P(SlowServerTest, ServerWithLittleLoadLeavesIfItsLinkIsSlow) {
  set_message_rate(1000);
  congest_link();
  cluster.run_for(3s);
  EXPECT_FALSE(is_in_view(0));
}

TEST_P(SlowServerTest, ServerWithoutCpuLeavesAtAnyRate) {
  set_message_rate(20'000);
  cluster.run_for(5s);
  run_slowly({0}, 3s);
  EXPECT_FALSE(is_in_view(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowServerTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tandemfs
