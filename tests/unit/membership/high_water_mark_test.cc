// The image is rolled back while no node that knows a later state survives, so only the lock
// servers' marks can expose it.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kRefusalTime = 10s;

class RollbackCluster : public TestCluster {
 public:
  using TestCluster::TestCluster;

  ServerMask get_all_servers() const { return (1U << config.lock_servers.size()) - 1; }
  MemoryMarkStore& get_store(uint32_t server_id) { return mark_stores[get_server_host(server_id)]; }

  void start_servers(ServerMask servers) {
    for (const uint32_t server_id : list_server_ids(servers)) {
      processes_.push_back(start_server(server_id).process);
    }
  }

  // Starts the array, `servers` and node 0.
  void power_on(ServerMask servers) {
    start_array();
    start_servers(servers);
    processes_.insert(processes_.end(), {&get_array(), start_node(0).process});
  }

  void power_off() {
    for (SimulatedProcess* process : std::exchange(processes_, {})) {
      process->kill(KillMode::kHost);
    }
    disk.get_simulated_disk().lose_power();
  }

  bool wait_for_admission(Duration timeout = kRefusalTime) {
    return run_until([this] { return get_node(0).admission_count > 0; }, timeout);
  }

  // Runs one boot, in which all of `servers` save a mark.
  bool run_boot(ServerMask servers) {
    power_on(servers);
    const bool is_admitted = wait_for_admission();
    run_for(3s);
    power_off();
    return is_admitted;
  }

  // The part of the image that membership uses.
  Bytes copy_image() { return disk.get_simulated_disk().read_immediately(0, 2 * kBlockBytes); }
  void replace_image(ByteSpan image) { disk.get_simulated_disk().write_immediately(0, image); }
  // As `tandemfs restore` does.
  void assign_incarnation() {
    disk.get_simulated_disk().write_immediately(
        kIncarnationOffset, encode_incarnation(disk.get_superblock(), ++incarnation_));
  }

  std::string get_problem(uint32_t server_id) {
    return get_server(server_id).membership->get_mark_problem().value_or(MarkProblem{}).message;
  }

 private:
  std::vector<SimulatedProcess*> processes_;
  uint64_t incarnation_ = 0;
};

// Each round rolls the image back, and may also empty or roll back one lock server's disk.
class RollbackSchedule {
 public:
  explicit RollbackSchedule(uint64_t seed)
      : server_count_(3 + seed % 3), cluster_(server_count_, seed) {}

  // Returns the first violation, or an empty string.
  std::string run_schedule() {
    for (uint32_t round = 0; round < 3 && violation_.empty(); ++round) {
      run_round();
    }
    return violation_;
  }

 private:
  void require(bool condition, std::string_view violation) {
    if (!condition && violation_.empty()) {
      violation_ = violation;
    }
  }

  ServerMask draw_servers(uint32_t count) {
    ServerMask servers = 0;
    while (list_server_ids(servers).size() < count) {
      servers |= get_server_bit(random_.draw_below(server_count_));
    }
    return servers;
  }

  void run_round() {
    const ServerMask all = cluster_.get_all_servers();
    for (uint32_t server_id = 0; server_id < server_count_; ++server_id) {
      cluster_.get_store(server_id).save_latency = random_.draw_duration({}, 1s);
    }
    require(cluster_.run_boot(all), "the accepted image is not served");
    const auto old_stores = cluster_.mark_stores;
    require(cluster_.run_boot(all), "the current image is not served");
    backups_.push_back(cluster_.copy_image());

    cluster_.power_on(draw_servers(random_.draw_between(server_count_ / 2 + 1, server_count_)));
    require(cluster_.wait_for_admission(), "a majority does not serve the current image");
    if (random_.draw_chance(0.5)) {
      cluster_.run_for(random_.draw_duration({}, 3s));
    }
    cluster_.power_off();
    const Bytes current_image = cluster_.copy_image();

    cluster_.replace_image(random_.draw_chance(0.7) ? backups_.back()
                                                    : random_.draw_element(backups_));
    const std::string host = TestCluster::get_server_host(random_.draw_below(server_count_));
    if (random_.draw_chance(0.7)) {
      cluster_.mark_stores[host] =
          random_.draw_chance(0.5) ? old_stores.at(host) : MemoryMarkStore();
    }
    for (uint64_t count = random_.draw_between(1, 4); count > 0; --count) {
      cluster_.power_on(draw_servers(random_.draw_between(1, server_count_)));
      require(!cluster_.wait_for_admission(), "a node is admitted to an older image");
      cluster_.power_off();
    }
    if (random_.draw_chance(0.5)) {
      cluster_.replace_image(current_image);
    } else {
      cluster_.assign_incarnation();
    }
  }

  const uint32_t server_count_;
  RollbackCluster cluster_;
  Random& random_ = cluster_.simulator.get_random();
  std::vector<Bytes> backups_;
  std::string violation_;
};

constexpr uint64_t kSeedCount = 100;

TEST(RandomRollbacks, AreRefusedUntilTheCurrentImageOrANewIncarnationIsServed) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    ASSERT_EQ(RollbackSchedule(seed).run_schedule(), "") << "seed " << seed;
  }
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(RandomRollbacks, DetectPlantedBugs) {
  for (const PlantedBug bug : {PlantedBug::kCountLostMark, PlantedBug::kAdmitBeforeMarksAreSaved}) {
    planted_bug = bug;
    std::string violation;
    for (uint64_t seed = 1; seed <= kSeedCount && violation.empty(); ++seed) {
      violation = RollbackSchedule(seed).run_schedule();
    }
    planted_bug = PlantedBug::kNone;
    EXPECT_EQ(violation, "a node is admitted to an older image") << fmt::underlying(bug);
  }
}
#endif

class HighWaterMarkTest : public testing::Test {
 protected:
  // Servers 3 and 4 are spare addresses.
  static constexpr ServerMask kVoters = 0b111;

  void SetUp() override { ASSERT_TRUE(cluster.run_boot(kVoters)); }

  RollbackCluster cluster{5};
};

TEST_F(HighWaterMarkTest, SpareAddressesDoNotCount) {
  cluster.power_on(0b011);
  EXPECT_TRUE(cluster.wait_for_admission());
  cluster.power_off();
  cluster.power_on(0b11001);
  EXPECT_FALSE(cluster.wait_for_admission());
  EXPECT_THAT(cluster.get_problem(0), HasSubstr("servers [0, 1, 2] have checked"));
  EXPECT_THAT(cluster.get_problem(0), HasSubstr("waiting for [1, 2]"));
  cluster.start_servers(0b100);
  EXPECT_TRUE(cluster.wait_for_admission());
  cluster.run_for(3s);
  EXPECT_EQ(cluster.disk.get_view().voter_mask, 0b11111);
  EXPECT_EQ(cluster.get_problem(0), "");
}

TEST_F(HighWaterMarkTest, RetiredServersAreNoLongerAwaited) {
  cluster.config.retired_server_mask = 0b110;
  EXPECT_TRUE(cluster.run_boot(0b001));
  cluster.start_server(1);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server(1).failure.value().code, EINVAL);
  cluster.config.retired_server_mask = 0;
  EXPECT_TRUE(cluster.run_boot(0b001));
}

TEST_F(HighWaterMarkTest, EmptyDiskCountsOnlyAfterItHasCaughtUp) {
  cluster.get_store(1).marks.clear();
  cluster.power_on(0b011);
  EXPECT_FALSE(cluster.wait_for_admission());
  EXPECT_THAT(cluster.get_problem(0), HasSubstr("without [1]"));
  cluster.power_off();
  EXPECT_TRUE(cluster.run_boot(kVoters));
  EXPECT_TRUE(cluster.run_boot(0b011));
}

TEST_F(HighWaterMarkTest, AllVotersWithEmptyDisksStart) {
  cluster.mark_stores.clear();
  EXPECT_TRUE(cluster.run_boot(kVoters));
}

TEST_F(HighWaterMarkTest, AdmissionWaitsForAMajorityOfSavedMarks) {
  cluster.get_store(1).save_latency = cluster.get_store(2).save_latency = 2 * kRefusalTime;
  cluster.power_on(kVoters);
  EXPECT_FALSE(cluster.wait_for_admission());
  EXPECT_THAT(cluster.get_problem(cluster.disk.get_view().coordinator),
              HasSubstr("have saved a new high-water mark; waiting for [1, 2]"));
  EXPECT_TRUE(cluster.wait_for_admission(2 * kRefusalTime));
}

TEST_F(HighWaterMarkTest, OneServerWithAHungDiskSufficesWhileTheBlockServerRuns) {
  cluster.get_store(2).save_latency = 1h;
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.get_server(0).process->kill();
  cluster.get_server(1).process->kill();
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until_stable(10s));
}

TEST_F(HighWaterMarkTest, RollbackOfOneSecondIsRefusedWithAnyLease) {
  for (const Duration lease : {500ms, 2000ms, 60000ms}) {
    cluster.config.lease = lease;
    cluster.power_on(kVoters);
    ASSERT_TRUE(cluster.wait_for_admission(5min));
    cluster.run_for(5s);
    const Bytes image = cluster.copy_image();
    cluster.run_for(1s);
    cluster.power_off();
    cluster.replace_image(image);
    cluster.power_on(0b110);
    EXPECT_FALSE(cluster.wait_for_admission(5min));
    EXPECT_THAT(cluster.get_problem(1), HasSubstr("`tandemfs restore IMAGE`"));
    cluster.power_off();
    cluster.assign_incarnation();
  }
}

TEST_F(HighWaterMarkTest, TornRecordOfAnOlderImageIsRefused) {
  Bytes image = cluster.copy_image();
  image.back() ^= 1;
  ASSERT_TRUE(cluster.run_boot(kVoters));
  cluster.replace_image(image);
  EXPECT_FALSE(cluster.run_boot(kVoters));
}

TEST_F(HighWaterMarkTest, ServersThatStoppedBeforeTheCopyWaitForOneThatRanThen) {
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.get_server(0).process->kill();
  cluster.get_server(1).process->kill();
  cluster.run_for(10s);
  const Bytes image = cluster.copy_image();
  cluster.run_for(5s);
  cluster.power_off();
  const Bytes current_image = cluster.copy_image();
  cluster.replace_image(image);
  cluster.power_on(0b011);
  EXPECT_FALSE(cluster.wait_for_admission());
  EXPECT_THAT(cluster.get_problem(0), HasSubstr("waiting for [2]"));
  cluster.power_off();
  cluster.replace_image(current_image);
  EXPECT_TRUE(cluster.run_boot(0b101));
}

TEST_F(HighWaterMarkTest, DiskThatIsOutdatedWithinOneBootDoesNotCount) {
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.run_for(3s);
  const MemoryMarkStore old_store = cluster.get_store(1);
  cluster.run_for(10s);
  cluster.power_off();
  const Bytes image = cluster.copy_image();
  ASSERT_TRUE(cluster.run_boot(0b011));
  cluster.replace_image(image);
  cluster.get_store(1) = old_store;
  cluster.power_on(0b110);
  EXPECT_FALSE(cluster.wait_for_admission());
  EXPECT_THAT(cluster.get_problem(1), HasSubstr("without [1]"));
}

TEST_F(HighWaterMarkTest, AnyMajorityStartsAfterAnOrderlyShutdown) {
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  for (const uint32_t server_id : list_server_ids(kVoters)) {
    cluster.run_for(10s);
    SimulatedProcess& process = *cluster.get_server(server_id).process;
    process.run(cluster.get_server(server_id).membership->hand_over());
    process.kill();
  }
  cluster.power_off();
  EXPECT_TRUE(cluster.run_boot(0b011));
}

TEST_F(HighWaterMarkTest, ImageWithoutVotersWaitsForTheOtherAddresses) {
  const uint64_t volume_id = cluster.disk.get_superblock().volume_id;
  Bytes image = cluster.copy_image();
  ViewRecord record = decode_view_record(ByteSpan(image).subspan(kBlockBytes), volume_id).value();
  record.view.voter_mask = record.view.marked_server_mask = 0;
  record.view.nodes = {};
  image.resize(kBlockBytes);
  append_bytes(image, encode_view_record(record, volume_id));
  ASSERT_TRUE(cluster.run_boot(kVoters));
  cluster.replace_image(image);
  cluster.power_on(0b1000);
  EXPECT_FALSE(cluster.wait_for_admission(cluster.config.lease / 4));
  cluster.start_servers(0b001);
  EXPECT_FALSE(cluster.wait_for_admission());
}

// The limit: servers 0 and 1 read the same bytes as after a power loss at the time of the copy.
TEST_F(HighWaterMarkTest, LateServerWithTheOnlyLaterMarkFencesTheNodes) {
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.run_for(5s);
  cluster.get_server(0).process->kill();
  cluster.get_server(1).process->kill();
  const Bytes image = cluster.copy_image();
  const std::pair marks_at_copy(cluster.get_store(0).marks, cluster.get_store(1).marks);
  cluster.run_for(10s);
  cluster.power_off();
  cluster.replace_image(image);
  ASSERT_EQ(std::pair(cluster.get_store(0).marks, cluster.get_store(1).marks), marks_at_copy);
  EXPECT_FALSE(cluster.run_boot(kVoters));

  cluster.power_on(0b011);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.start_servers(0b100);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_node(0).has_lease(); }, 1s));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.get_node(0).has_lease(); }, kRefusalTime));
  EXPECT_THAT(cluster.get_problem(2), HasSubstr("mark of lock server 2"));
}

TEST_F(HighWaterMarkTest, ImageThatOnlyANodeRefusesLeavesNoMark) {
  const Bytes older_image = cluster.copy_image();
  ASSERT_TRUE(cluster.run_boot(kVoters));
  const Bytes current_image = cluster.copy_image();
  cluster.replace_image(older_image);
  cluster.mark_stores.clear();
  cluster.power_on(kVoters);
  cluster.get_node(0).restoration_error_code = EUCLEAN;
  EXPECT_FALSE(cluster.wait_for_admission());
  cluster.power_off();
  cluster.replace_image(current_image);
  EXPECT_TRUE(cluster.run_boot(kVoters));
}

TEST_F(HighWaterMarkTest, NodeOfAnEarlierIncarnationIsRefusedAndStallsNobody) {
  const Bytes image = cluster.copy_image();
  cluster.power_on(kVoters);
  const TestNode& earlier_node = cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until_stable(10s));
  earlier_node.process->pause();
  cluster.power_off();
  cluster.replace_image(image);
  cluster.assign_incarnation();
  cluster.power_on(kVoters);
  ASSERT_TRUE(cluster.wait_for_admission());
  cluster.run_for(1s);
  earlier_node.process->resume();
  cluster.run_for(kRefusalTime);
  EXPECT_EQ(earlier_node.join_error.value().code, ESTALE);
  EXPECT_FALSE(cluster.get_node(0).has_lost_lease);
}

}  // namespace
}  // namespace tandemfs
