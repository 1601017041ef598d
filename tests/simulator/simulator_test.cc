#include "simulator/simulator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/simulated_disk.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Task<> serve_echo(Network& network) {
  const auto listener = *network.listen({"", 7});
  while (true) {
    const auto stream = co_await listener->accept();
    if (!co_await stream->start_tls()) {
      continue;
    }
    while (const auto bytes = co_await stream->receive(4)) {
      stream->send(*bytes);
    }
  }
}

class NetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    server.spawn(serve_echo(server));
    stream = *simulator.run(simulator.get_main_process().connect({"server", 7}));
    ASSERT_TRUE(simulator.run(stream->start_tls()));
  }

  // Returns the echo, "timeout" or "closed".
  std::string receive_echo() {
    const auto result = simulator.run(run_with_timeout(stream->receive(4), 1s));
    if (!result) {
      return "timeout";
    }
    return *result ? std::string(as_string_view(**result)) : "closed";
  }

  Simulator simulator;
  SimulatedProcess& server = simulator.create_process("server");
  std::unique_ptr<Stream> stream;
};

TEST_F(NetworkTest, OneWayPartitionHoldsBytesUntilHealed) {
  simulator.get_network().partition_one_way("server", "main");
  stream->send(as_byte_span("abcdefgh"));
  EXPECT_EQ(receive_echo(), "timeout");
  simulator.get_network().heal_all();
  EXPECT_EQ(receive_echo(), "abcd");
  EXPECT_EQ(receive_echo(), "efgh");
}

TEST_F(NetworkTest, PausedProcessAnswersAfterResume) {
  server.pause();
  stream->send(as_byte_span("abcd"));
  EXPECT_EQ(receive_echo(), "timeout");
  server.resume();
  EXPECT_EQ(receive_echo(), "abcd");
}

TEST_F(NetworkTest, KilledProcessResetsAndRefusesConnections) {
  server.kill();
  EXPECT_EQ(receive_echo(), "closed");
  EXPECT_EQ(simulator.run(simulator.get_main_process().connect({"server", 7})).error().code,
            ECONNREFUSED);
}

TEST_F(NetworkTest, PoweredOffHostIsSilentUntilItRestarts) {
  server.kill(KillMode::kHost);
  EXPECT_EQ(receive_echo(), "timeout");
  simulator.create_process("server");
  EXPECT_EQ(receive_echo(), "closed");
}

TEST_F(NetworkTest, ResetClosesConnection) {
  simulator.get_network().reset_connections("server", "main");
  EXPECT_EQ(receive_echo(), "closed");
}

TEST_F(NetworkTest, DifferentKeyFailsHandshake) {
  SimulatedProcess& client = simulator.create_process("client", {.cluster_key = 1});
  stream.reset();
  stream = *client.run(client.connect({"server", 7}));
  EXPECT_EQ(client.run(stream->start_tls()).error().code, EACCES);
}

TEST(SimulatorTest, FastClockExpiresTimersEarly) {
  Simulator simulator;
  SimulatedProcess& process = simulator.create_process("fast", {.clock_drift_ppm = 20'000});
  process.run([]() -> Task<> { co_await sleep_for(102s); }());
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(simulator.get_elapsed_time()), 100s);
}

TEST(SimulatedDiskTest, PowerLossKeepsOnlyFlushedAndDurableWrites) {
  Simulator simulator;
  SimulatedDisk disk(simulator, kMebibyte);
  const Bytes ones(kSectorBytes, 1);
  ASSERT_TRUE(simulator.run(disk.write(0, ones, Durability::kVolatile)));
  ASSERT_TRUE(simulator.run(disk.flush()));
  ASSERT_TRUE(simulator.run(disk.write(kSectorBytes, ones, Durability::kVolatile)));
  ASSERT_TRUE(simulator.run(disk.write(2 * kSectorBytes, ones, Durability::kDurable)));
  EXPECT_EQ(*simulator.run(disk.read(kSectorBytes, kSectorBytes)), ones);
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), ones);
  EXPECT_EQ(disk.read_immediately(kSectorBytes, kSectorBytes), Bytes(kSectorBytes));
  EXPECT_EQ(disk.read_immediately(2 * kSectorBytes, kSectorBytes), ones);
}

TEST(SimulatedDiskTest, RandomPowerLossKeepsDropsAndTearsBySector) {
  Simulator simulator;
  SimulatedDisk disk(simulator, kMebibyte);
  ASSERT_TRUE(simulator.run(disk.write(0, Bytes(kBlockBytes, 1), Durability::kVolatile)));
  std::set<uint64_t> surviving_byte_counts;
  for (int index = 0; index < 50; ++index) {
    const uint64_t count =
        std::ranges::count(disk.create_crash_image()->read_immediately(0, kBlockBytes), 1);
    EXPECT_EQ(count % kSectorBytes, 0U);
    surviving_byte_counts.insert(count);
  }
  EXPECT_TRUE(surviving_byte_counts.contains(0));
  EXPECT_TRUE(surviving_byte_counts.contains(kBlockBytes));
  EXPECT_GT(surviving_byte_counts.size(), 2U);
}

TEST(SimulatedDiskTest, PowerLossAtRequestFailsThatRequest) {
  Simulator simulator;
  SimulatedDisk disk(simulator, kMebibyte);
  disk.schedule_after_requests(2, [&] { disk.lose_power(); });
  const Bytes ones(kSectorBytes, 1);
  EXPECT_TRUE(simulator.run(disk.write(0, ones, Durability::kDurable)));
  EXPECT_FALSE(simulator.run(disk.write(0, ones, Durability::kDurable)));
}

}  // namespace
}  // namespace tandemfs
