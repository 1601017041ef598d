// Handwritten frames to a server and to a client, and the lock-server process's status service.

#include "lock_fixture.h"

namespace tandemfs {
namespace {

using enum LockFrameType;

struct RawFrame {
  LockFrameType type;
  Bytes payload;
};

template <PackedStruct... Parts>
RawFrame make_frame(LockFrameType type, const Parts&... parts) {
  RawFrame frame{type};
  (append_struct(frame.payload, parts), ...);
  return frame;
}

Task<> wait_until_closed(Stream& stream) {
  while (co_await receive_frame(stream)) {
  }
}

// Node 0 holds kResource in kExclusive. The test itself is the member in kRawSlot.
class ServerWireTest : public testing::Test {
 protected:
  static constexpr uint32_t kRawSlot = 7;

  ServerWireTest() {
    cluster_.write_version(0, kResource, 1);
    cluster_.view.nodes[kRawSlot] = {NodeState::kActive, 1};
    cluster_.publish_view();
  }

  uint32_t get_epoch() const { return cluster_.view.shards[0].epoch; }
  LockMessage make_message(LockMode mode, ResourceId resource = kResource) const {
    return {resource, get_epoch(), mode};
  }
  ReportHeader make_header(ResourceId resource = kResource) const {
    return {get_shard_index(resource), get_epoch(), 1};
  }
  static RawFrame make_admission(uint64_t sequence, uint32_t generation = 1) {
    return make_frame(kAdmission, AdmissionMessage{{1, kRawSlot, generation}, sequence});
  }

  std::unique_ptr<Stream> connect_and_send(const std::vector<RawFrame>& frames) {
    auto stream = *cluster_.simulator.run(connect_to_service(
        cluster_.simulator.get_main_process(), cluster_.config.lock_servers[0], Service::kLock));
    for (const RawFrame& frame : frames) {
      send_lock_frame(*stream, frame.type, frame.payload);
    }
    cluster_.run_until_quiescent();
    return stream;
  }

  bool is_closed_within(Stream& stream, Duration timeout) {
    return cluster_.simulator.run(run_with_timeout(wait_until_closed(stream), timeout)).has_value();
  }

  TestCluster cluster_;
};

TEST_F(ServerWireTest, InvalidFrameClosesOnlyItsConnection) {
  View invalid_view = cluster_.view;
  ++invalid_view.epoch;
  invalid_view.shards[3].lock_server = kMaxLockServerCount;
  const std::array<uint8_t, kMaxValueBytes + 1> oversized_value{};
  const RawFrame request = make_frame(kRequest, make_message(kShared));
  const RawFrame reference =
      make_frame(kReport, make_header(), ReportedHold{kResource, kReference});
  ASSERT_NE(get_shard_index(kResource), get_shard_index(kResource + kShardGroupSize));
  const std::vector<std::vector<RawFrame>> cases = {
      {make_frame(static_cast<LockFrameType>(999), make_message(kShared))},
      {make_frame(kView, invalid_view)},
      {make_frame(kView, uint64_t{1})},
      {make_admission(1000)},
      {make_frame(kReport, ReportHeader{kShardCount, get_epoch(), 1})},
      {make_frame(kReport, make_header(), ReportedHold{kResource, kNone})},
      {make_frame(kReport, make_header(), ReportedHold{kResource + kShardGroupSize, kShared})},
      {make_frame(kReport, make_header(), uint32_t{0})},
      {make_frame(kRequest, kResource)},
      {make_frame(kRequest, make_message(kReference))},
      {make_frame(kRequest, make_message(static_cast<LockMode>(9)))},
      {make_frame(kRequest, make_message(kShared, kResource + kShardGroupSize))},
      {make_frame(kRelease, make_message(kNone), uint64_t{666})},
      {reference, make_frame(kRelease, make_message(kNone), uint64_t{666})},
      {reference, make_frame(kRelease, make_message(kShared))},
      {make_frame(kRelease, make_message(kNone), oversized_value)},
      {make_frame(kSoleHolderQuery, make_message(kNone))},
      {make_frame(kGrant, make_message(kShared))},
      {make_frame(kOverwrite, make_message(kNone), uint64_t{1})},
      {make_frame(kRequest, make_message(kShared), uint64_t{1})},
      {make_frame(kRequest, make_message(kExclusive), oversized_value)},
      {request, request},
  };
  Acquisition holder(*cluster_.nodes[0], kResource, kExclusive);
  for (size_t index = 0; index < cases.size(); ++index) {
    std::vector frames = {make_admission(index + 1), make_frame(kReport, make_header())};
    frames.insert(frames.end(), cases[index].begin(), cases[index].end());
    EXPECT_TRUE(is_closed_within(*connect_and_send(frames), 100ms)) << "case " << index;
  }
  EXPECT_EQ(cluster_.get_counts().value_count, 0);
  EXPECT_EQ(cluster_.servers[0]->views.get_view().epoch, cluster_.view.epoch);
  holder.release();
  EXPECT_EQ(cluster_.read_version(1, kResource), 1);
}

TEST_F(ServerWireTest, NonMemberAndOtherEpochAreIgnored) {
  const RawFrame report = make_frame(kReport, make_header());
  const auto non_member = connect_and_send(
      {make_admission(1, /*generation=*/2), report, make_frame(kRequest, make_message(kShared))});
  const auto other_epoch =
      connect_and_send({make_admission(1), report,
                        make_frame(kRequest, LockMessage{kResource, get_epoch() + 1, kShared})});
  EXPECT_EQ(cluster_.get_mode(0, kResource), kExclusive);
  EXPECT_FALSE(is_closed_within(*non_member, 100ms) || is_closed_within(*other_epoch, 100ms));
}

TEST_F(ServerWireTest, DelayedOlderConnectionCannotReplaceTheReport) {
  constexpr ResourceId kOtherResource = kResource + kShardGroupSize;
  const ReportHeader header = make_header(kOtherResource);
  const auto newer = connect_and_send(
      {make_admission(2), make_frame(kReport, header, ReportedHold{kOtherResource, kExclusive})});
  const auto older = connect_and_send({make_admission(1), make_frame(kReport, header)});
  const Acquisition waiter(*cluster_.nodes[1], kOtherResource, kShared);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(waiter.is_granted());

  const auto newest = connect_and_send({make_admission(3), make_frame(kReport, header)});
  EXPECT_TRUE(waiter.is_granted());
  EXPECT_TRUE(is_closed_within(*newer, 100ms));
}

TEST_F(ServerWireTest, IdleConnectionIsClosed) {
  EXPECT_TRUE(is_closed_within(*connect_and_send({}), cluster_.config.lease * 5));
  EXPECT_EQ(cluster_.get_counts().connected_node_count, 3);
}

TEST_F(ServerWireTest, StatusNamesTheMostContendedResource) {
  for (uint32_t round = 1; round <= 6; ++round) {
    cluster_.write_version(round % 2, kResource, round);
    cluster_.write_version(round / 4, kResource + kShardGroupSize, round);
  }
  const LockServerStatus status = cluster_.servers[0]->service->get_status();
  EXPECT_THAT(status.contended_resources,
              testing::ElementsAre(testing::FieldsAre(kResource, 6, 0),
                                   testing::FieldsAre(kResource + kShardGroupSize, 1, 0)));
  EXPECT_EQ(status.counts.lock_count, 2);
}

Task<> send_frame_until_closed(Listener& listener, RawFrame frame) {
  const std::unique_ptr<Stream> stream = co_await listener.accept();
  EXPECT_TRUE(co_await accept_service(*stream));
  send_lock_frame(*stream, frame.type, frame.payload);
  co_await wait_until_closed(*stream);
}

TEST(ClientWireTest, InvalidFrameClosesTheConnectionAndGrantsNothing) {
  TestCluster cluster({.node_count = 1});
  const uint32_t epoch = cluster.view.shards[0].epoch;
  cluster.kill_server(0);
  SimulatedProcess& mock_server = cluster.simulator.create_process("server0");
  const auto listener = *mock_server.listen(cluster.config.lock_servers[0]);
  const Acquisition waiter(*cluster.nodes[0], kResource, kShared);
  const CounterDelta errors("lock.client.protocol_errors");
  const std::vector frames = {
      make_frame(kGrant, kResource),
      make_frame(kGrant, LockMessage{kResource, epoch, kExclusive}),
      make_frame(kGrant, LockMessage{kResource + kShardGroupSize, epoch, kShared}),
      make_frame(kRequest, LockMessage{kResource, epoch, kShared}),
      make_frame(kCoalescing, LockMessage{kResource, epoch}),
  };
  for (const RawFrame& frame : frames) {
    mock_server.run(send_frame_until_closed(*listener, frame));
  }
  EXPECT_EQ(errors.get_value(), frames.size());
  mock_server.run(send_frame_until_closed(
      *listener, make_frame(kGrant, LockMessage{kResource, epoch + 1, kShared})));
  EXPECT_FALSE(waiter.is_granted());
}

// No block server runs, so the process learns its view only from the node.
TEST(LockServerProcessTest, ServesLocksAndStatusAndLimitsConnections) {
  TestCluster cluster({.node_count = 1});
  cluster.kill_server(0);
  cluster.config.block_server = {"block", 7000};
  SimulatedProcess& process = cluster.simulator.create_process("server0");
  SimulatedProcess& client = cluster.simulator.get_main_process();
  const Endpoint endpoint = cluster.config.lock_servers[0];
  const BackgroundTask server(
      process, run_lock_server(process, cluster.config, 0, {.max_connection_count = 2}));
  cluster.view.lock_server_instances[0] = client.run(query_lock_server(client, endpoint))->instance;
  cluster.publish_view();
  cluster.write_version(0, kResource, 1);

  const LockServerStatus status = *client.run(query_lock_server(client, endpoint));
  EXPECT_EQ(status.view.epoch, cluster.view.epoch);
  EXPECT_EQ(status.counts.shard_count, kShardCount);
  EXPECT_EQ(status.counts.lock_count, 1);

  cluster.run_until_quiescent();
  const auto second_connection = client.run(connect_to_service(client, endpoint, Service::kLock));
  EXPECT_TRUE(second_connection);
  EXPECT_FALSE(client.run(query_lock_server(client, endpoint)));
  EXPECT_EQ(client.run(run_lock_server(client, cluster.config, 1, {})).error().code, EINVAL);
  EXPECT_EQ(process.run(run_lock_server(process, cluster.config, 0, {})).error().code, EADDRINUSE);
}

}  // namespace
}  // namespace tandemfs
