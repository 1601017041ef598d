#include "base/counter.h"
#include "block/nbd_protocol.h"
#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

using BlockClientTest = ProtocolFixture;

TEST_F(BlockClientTest, CallsShareAPingOnlyUntilItHasLeft) {
  const auto client = connect_writer(0);
  const auto count_pings = [] { return Counter::get_all_values().at("block.client.pings"); };
  const uint64_t initial_count = count_pings();
  server_process->pause();
  const auto first = start(client->confirm_registration());
  const auto second = start(client->confirm_registration());
  simulator.run_for(1ms);
  const auto late = start(client->confirm_registration());
  simulator.run_for(1ms);
  server_process->resume();
  ASSERT_TRUE(simulator.run_until([&] { return first->has_value(); }));
  EXPECT_TRUE(second->has_value());
  EXPECT_FALSE(late->has_value());
  ASSERT_TRUE(simulator.run_until([&] { return late->has_value(); }));
  EXPECT_EQ(count_pings() - initial_count, 2);
}

TEST_F(BlockClientTest, WrongKeyFailsWithEacces) {
  SimulatedProcess& other = simulator.create_process("other", {.cluster_key = 7});
  EXPECT_EQ(get_error_code(other.run(BlockClient::connect(other, endpoint, kTimeout))), EACCES);
}

Task<> send_foreign_greeting(Listener& listener) {
  const auto stream = co_await listener.accept();
  stream->send(as_byte_span("220 mail.example ESMTP ready\r\n"));
  co_await sleep_for(1h);
}

TEST_F(BlockClientTest, ForeignServerFailsWithEproto) {
  const auto listener = require_value(node.listen({"node", 25}));
  node.spawn(send_foreign_greeting(*listener));
  EXPECT_EQ(get_error_code(run(BlockClient::connect(node, {"node", 25}, kTimeout))), EPROTO);
  simulator.kill_all_processes();
}

TEST_F(BlockClientTest, ConnectTimesOut) {
  server_process->pause();
  EXPECT_EQ(get_error_code(run(BlockClient::connect(node, endpoint, kTimeout))), ETIMEDOUT);
}

TEST_F(BlockClientTest, SilentServerFailsPendingAndLaterCalls) {
  const auto client = connect_writer(0);
  server_process->pause();
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_EQ(get_error_code(run(client->read(0, kSectorBytes))), ENOTCONN);
  EXPECT_GE(simulator.get_elapsed_time() - start_time, kTimeout);
  EXPECT_LE(simulator.get_elapsed_time() - start_time, kTimeout * 13 / 10);
  EXPECT_EQ(run(client->wait_for_failure()).code, ETIMEDOUT);
  EXPECT_EQ(get_error_code(run(client->flush())), ENOTCONN);
}

TEST_F(BlockClientTest, OwnPauseIsNotATimeout) {
  const auto client = connect_writer(0);
  for (Duration phase = 0ms; phase < kTimeout; phase += 70ms) {
    simulator.run_for(phase);
    node.pause();
    simulator.run_for(10 * kTimeout);
    node.resume();
    simulator.run_for(2 * kTimeout);
    ASSERT_TRUE(run(client->flush()));
  }
}

TEST_F(BlockClientTest, StalledDiskWithFullPipelineIsNotATimeout) {
  const auto client = connect_writer(0);
  set_disk_latency(5 * kTimeout);
  std::vector<std::shared_ptr<std::optional<Status>>> results(2 * nbd::kMaxRequestsInFlight + 1);
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = start(client->write(index * kSectorBytes, ones, Durability::kVolatile));
  }
  simulator.run_for(60 * kTimeout);
  for (const auto& result : results) {
    ASSERT_TRUE(result->has_value() && result->value());
  }
  EXPECT_EQ(disk.read_immediately(0, results.size() * kSectorBytes),
            Bytes(results.size() * kSectorBytes, 1));
}

TEST_F(BlockClientTest, CancelledCallsLeaveTheClientUsable) {
  const auto client = connect_writer(0);
  disk.write_immediately(kBlockBytes, twos);
  set_disk_latency(50ms);
  // More than the pipeline holds, so some are cancelled before they are sent.
  for (uint32_t index = 0; index < 2 * nbd::kMaxRequestsInFlight; ++index) {
    start(run_with_timeout(client->read(0, kSectorBytes), 10ms));
  }
  simulator.run_for(20ms);
  EXPECT_EQ(run(client->read(kBlockBytes, kSectorBytes)).value_or(Bytes()), twos);
  EXPECT_EQ(disk.get_statistics().read_count, nbd::kMaxRequestsInFlight + 1);
}

TEST_F(BlockClientTest, DestructionFailsPendingCalls) {
  auto client = connect_writer(0);
  set_disk_latency(50ms);
  const auto flush = start(client->flush());
  const auto failure = start(client->wait_for_failure());
  simulator.run_for(10ms);
  client.reset();
  simulator.run_for(1ms);
  EXPECT_EQ(get_error_code(flush->value()), ENOTCONN);
  EXPECT_EQ(failure->value().code, ENOTCONN);
}

TEST_F(BlockClientTest, FailedReadIsTransientAndFailedWriteIsPermanent) {
  const auto client = connect_writer(0);
  disk.set_reads_failing(true);
  EXPECT_EQ(get_error_code(run(client->read(0, kSectorBytes))), EIO);
  disk.set_reads_failing(false);
  EXPECT_TRUE(run(client->read(0, kSectorBytes)));
  disk.set_writes_failing(true);
  EXPECT_EQ(get_error_code(run(client->write(0, ones, Durability::kDurable))), ENOTCONN);
  EXPECT_EQ(run(client->wait_for_failure()).code, EIO);
}

TEST_F(BlockClientTest, IdleClientLearnsThatItWasFenced) {
  const auto victim = connect_writer(3);
  const auto successor = connect_writer(3);
  EXPECT_EQ(run(victim->wait_for_failure()).code, ESTALE);
}

}  // namespace
}  // namespace tandemfs
