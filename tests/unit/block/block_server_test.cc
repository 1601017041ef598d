#include <algorithm>

#include "block/nbd_handshake.h"
#include "block/nbd_protocol.h"
#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class BlockServerTest : public ProtocolFixture {
 protected:
  // Completes the greeting, and leaves the options to the test.
  std::unique_ptr<Stream> connect_for_options() {
    auto stream = require_value(run(node.connect(endpoint)));
    require_value(run(nbd::receive_struct<nbd::Greeting>(*stream)));
    stream->send(get_struct_bytes(nbd::Big32(nbd::kHandshakeFixedNewstyle)));
    return stream;
  }

  std::unique_ptr<Stream> connect_for_requests() {
    auto stream = require_value(run(node.connect(endpoint)));
    require_value(run(nbd::negotiate_as_client(*stream)));
    return stream;
  }

  // Returns the type of the first reply.
  uint32_t send_option(Stream& stream, uint32_t option, ByteSpan payload = {}) {
    stream.send(get_struct_bytes(
        nbd::OptionHeader{.option = option, .length = static_cast<uint32_t>(payload.size())}));
    stream.send(payload);
    const auto reply = require_value(run(nbd::receive_struct<nbd::OptionReplyHeader>(stream)));
    require_value(run(nbd::receive_payload(stream, reply.length)));
    return reply.type;
  }

  // Returns the error of the reply.
  uint32_t send_request(Stream& stream, nbd::Request request, ByteSpan payload = {}) {
    stream.send(get_struct_bytes(request));
    stream.send(payload);
    return require_value(run(nbd::receive_struct<nbd::Reply>(stream))).error;
  }

  bool is_closed_by_server(Stream& stream) {
    const auto result = run(run_with_timeout(stream.receive(1), kTimeout));
    return result && !*result;
  }
};

TEST_F(BlockServerTest, DurableAndFlushedWritesSurvivePowerLoss) {
  const auto client = connect_writer(0);
  ASSERT_TRUE(run(client->write(0, ones, Durability::kVolatile)));
  ASSERT_TRUE(run(client->flush()));
  ASSERT_TRUE(run(client->write(kBlockBytes, twos, Durability::kDurable)));
  ASSERT_TRUE(run(client->write(2 * kBlockBytes, twos, Durability::kVolatile)));
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), ones);
  EXPECT_EQ(disk.read_immediately(kBlockBytes, kSectorBytes), twos);
  EXPECT_EQ(disk.read_immediately(2 * kBlockBytes, kSectorBytes), zeros);
}

TEST_F(BlockServerTest, UnregisteredConnectionMayOnlyRead) {
  const auto stream = connect_for_requests();
  EXPECT_EQ(send_request(*stream, {.command = nbd::kWrite, .length = 512}, ones), EPERM);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kTrim, .length = 512}), EPERM);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kCompareAndWrite, .length = 1024}, Bytes(1024)),
            EPERM);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kRead, .length = 512}), 0);
  EXPECT_EQ(disk.get_statistics().write_count + disk.get_statistics().discard_count, 0);
}

TEST_F(BlockServerTest, OnlyTheLatestIssuedRegistrationIsCurrent) {
  const auto client = connect_reader();
  const uint64_t boot_id = client->get_boot_id();
  const Registration first = require_value(run(client->fence(1)));
  const Registration second = require_value(run(client->fence(1)));
  for (const Registration& stale :
       {first, Registration{boot_id, 2, 0}, Registration{boot_id, 1, second.generation + 1},
        Registration{boot_id, kRegistrationSlotCount, 1}}) {
    EXPECT_EQ(get_error_code(run(client->register_writer(stale))), ESTALE);
  }
  EXPECT_EQ(get_error_code(run(client->fence(kRegistrationSlotCount))), EINVAL);
  EXPECT_TRUE(run(client->register_writer(second)));
}

TEST_F(BlockServerTest, FenceRejectsOnlyItsSlot) {
  const auto victim = connect_writer(1);
  const auto other = connect_writer(2);
  ASSERT_TRUE(run(other->fence(1)));
  EXPECT_EQ(get_error_code(run(victim->write(0, ones, Durability::kDurable))), ENOTCONN);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), zeros);
  EXPECT_TRUE(run(other->write(0, twos, Durability::kDurable)));
}

TEST_F(BlockServerTest, FenceDrainsWritesOfAClosedConnection) {
  const auto victim = connect_writer(1);
  const auto coordinator = connect_reader();
  set_disk_latency(200ms);
  start(victim->write(0, ones, Durability::kVolatile));
  simulator.run_for(30ms);
  victim->close();
  simulator.run_for(30ms);
  ASSERT_EQ(disk.read_immediately(0, kSectorBytes), zeros);
  ASSERT_TRUE(run(coordinator->fence(1)));
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), ones);
}

TEST_F(BlockServerTest, FenceSurvivesRestartWithAClockStepBack) {
  const Registration old_registration = require_value(run(connect_reader()->fence(1)));
  restart_server({}, -24h);
  const auto client = connect_writer(1);
  EXPECT_GT(client->get_boot_id(), old_registration.boot_id);
  EXPECT_EQ(get_error_code(run(client->register_writer(old_registration))), ESTALE);
}

TEST_F(BlockServerTest, OneOfRacingCompareAndWritesSucceeds) {
  const auto first = connect_writer(1);
  const auto second = connect_writer(2);
  set_disk_latency(50ms);
  const auto first_result = start(first->compare_and_write(0, zeros, ones, Durability::kDurable));
  const auto second_result = start(second->compare_and_write(0, zeros, twos, Durability::kDurable));
  simulator.run_for(1s);
  const bool has_first_won = require_value(first_result->value());
  EXPECT_NE(has_first_won, require_value(second_result->value()));
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), has_first_won ? ones : twos);
}

TEST_F(BlockServerTest, PlainWriteCannotSplitACompareAndWrite) {
  const auto client = connect_writer(1);
  set_disk_latency(50ms);
  const auto swap = start(client->compare_and_write(0, zeros, ones, Durability::kVolatile));
  simulator.run_for(20ms);
  ASSERT_TRUE(run(client->write(0, twos, Durability::kVolatile)));
  simulator.run_for(1s);
  EXPECT_TRUE(require_value(swap->value()));
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), twos);
}

TEST_F(BlockServerTest, LazyWriteIsAnsweredWithADurableOneOrElseAtOnce) {
  restart_server({.flush_latency = 100ms});
  const auto client = connect_writer(0);
  const std::array segments = {WriteSegment{0, kSectorBytes, 0, kSectorBytes}};
  const auto write_lazily = [&](ByteSpan data) {
    return client->write_batch({segments, data}, BatchMode::kLazy, Instant::min());
  };
  const auto alone = start(write_lazily(ones));
  simulator.run_for(50ms);
  EXPECT_TRUE(alone->has_value());
  const std::array shared = {start(write_lazily(twos)),
                             start(client->write(kBlockBytes, ones, Durability::kDurable))};
  simulator.run_for(99ms);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), twos);
  EXPECT_FALSE(shared[0]->has_value());
  simulator.run_for(50ms);
  EXPECT_TRUE(shared[0]->value() && shared[1]->value());
}

TEST_F(BlockServerTest, FlushLatencyHoldsDurableRequestsConcurrently) {
  restart_server({.flush_latency = 100ms});
  const auto client = connect_writer(0);
  const std::array held = {start(client->flush()),
                           start(client->write(0, ones, Durability::kDurable)),
                           start(client->write(kBlockBytes, ones, Durability::kDurable))};
  const auto plain = start(client->write(2 * kBlockBytes, ones, Durability::kVolatile));
  simulator.run_for(99ms);
  EXPECT_TRUE(plain->has_value());
  EXPECT_EQ(std::ranges::count_if(held, [](auto& result) { return result->has_value(); }), 0);
  simulator.run_for(50ms);
  EXPECT_EQ(std::ranges::count_if(held, [](auto& result) { return result->has_value(); }), 3);
}

TEST_F(BlockServerTest, InvalidRequestsGetErrors) {
  const auto stream = connect_for_requests();
  const Registration registration = require_value(run(connect_reader()->fence(0)));
  const nbd::RegistrationPayload payload{registration.boot_id, 0, registration.generation};
  ASSERT_EQ(
      send_request(*stream, {.command = nbd::kRegister, .length = 16}, get_struct_bytes(payload)),
      0);
  EXPECT_EQ(send_request(*stream, {.command = 99}), EINVAL);
  EXPECT_EQ(send_request(*stream, {.flags = 2, .command = nbd::kFlush}), EINVAL);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kRead, .offset = 1, .length = 512}), EINVAL);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kRead, .offset = -512ULL, .length = 1024}),
            EINVAL);
  EXPECT_EQ(
      send_request(*stream, {.command = nbd::kWrite, .offset = kDiskBytes, .length = 512}, ones),
      ENOSPC);
  EXPECT_EQ(send_request(*stream, {.command = nbd::kRegister, .length = 512}, ones), EINVAL);
  EXPECT_EQ(
      send_request(*stream, {.command = nbd::kCompareAndWrite, .offset = 3584, .length = 2048},
                   Bytes(2048)),
      EINVAL);
  EXPECT_EQ(disk.get_statistics().write_count, 0);
}

// Fails every request with `error_code`.
class FailingDevice final : public BlockDevice {
 public:
  uint64_t get_size() const override { return kMebibyte; }
  Task<Result<Bytes>> read(uint64_t /*offset*/, uint64_t /*length*/) override {
    co_return make_error(error_code);
  }
  Task<Status> write(uint64_t /*offset*/, ByteSpan /*data*/, Durability /*durability*/) override {
    return flush();
  }
  Task<Status> discard(uint64_t /*offset*/, uint64_t /*length*/) override { return flush(); }
  Task<Status> flush() override { co_return make_error(error_code); }

  int error_code = 0;
};

Task<> serve_device(SimulatedProcess& process, Endpoint endpoint, BlockDevice& device) {
  MemoryFenceStore fence_store;
  const auto server = require_value(BlockServer::create(device, fence_store));
  const auto listener = require_value(process.listen(endpoint));
  co_await server->serve_listener(*listener);
}

TEST_F(BlockServerTest, QuotaAndFileSizeErrorsBecomeEnospcAndOthersEio) {
  FailingDevice device;
  server_process->kill();
  server_process = &simulator.create_process(endpoint.host);
  server_process->spawn(serve_device(*server_process, endpoint, device));
  simulator.run_for(1ms);
  for (const int error_code : {ENOSPC, EDQUOT, EFBIG, ESTALE}) {
    device.error_code = error_code;
    const auto client = connect_writer(0);
    EXPECT_FALSE(run(client->write(0, ones, Durability::kDurable)));
    EXPECT_EQ(run(client->wait_for_failure()).code, error_code == ESTALE ? EIO : ENOSPC);
  }
  server_process->kill();
}

TEST_F(BlockServerTest, MalformedRequestClosesOnlyItsConnection) {
  const auto client = connect_writer(0);
  for (const nbd::Request& request :
       {nbd::Request{.magic = 1}, nbd::Request{.command = nbd::kWrite, .length = 1 << 30}}) {
    const uint64_t count = get_counter("block.server.malformed_requests");
    const auto stream = connect_for_requests();
    stream->send(get_struct_bytes(request));
    EXPECT_TRUE(is_closed_by_server(*stream));
    EXPECT_EQ(get_counter("block.server.malformed_requests"), count + 1);
  }
  EXPECT_TRUE(run(client->write(0, ones, Durability::kDurable)));
}

TEST_F(BlockServerTest, BatchIsOneRequestAndAllSegmentsSurvivePowerLoss) {
  const auto client = connect_writer(0);
  disk.write_immediately(0, Bytes(5 * kBlockBytes, 1));
  Bytes data(700, 2);
  std::fill_n(data.begin(), 100, 3);
  const std::array segments = {WriteSegment{2 * kBlockBytes, kBlockBytes, 0, 700},
                               WriteSegment{0, kBlockBytes, 0, 700},
                               WriteSegment{4 * kBlockBytes, kBlockBytes, 100, 600, 0b10000101}};
  const uint64_t request_count = get_counter("block.client.requests");
  const uint64_t byte_count = get_counter("block.server.written_bytes");
  ASSERT_TRUE(run(client->write_batch({segments, data}, BatchMode::kDurable, Instant::min())));
  EXPECT_EQ(get_counter("block.client.requests"), request_count + 1);
  EXPECT_EQ(get_counter("block.server.written_bytes"), byte_count + sizeof(segments) + 700);
  disk.lose_power(PowerLossMode::kDropAll);
  data.resize(kBlockBytes);
  EXPECT_EQ(disk.read_immediately(0, kBlockBytes), data);
  EXPECT_EQ(disk.read_immediately(2 * kBlockBytes, kBlockBytes), data);
  Bytes expected(kBlockBytes, 1);
  std::fill_n(expected.data(), kSectorBytes, 2);
  std::fill_n(&expected[2 * kSectorBytes], kSectorBytes, 0);
  std::fill_n(&expected[2 * kSectorBytes], 600 - kSectorBytes, 2);
  std::fill_n(&expected[7 * kSectorBytes], kSectorBytes, 0);
  EXPECT_EQ(disk.read_immediately(4 * kBlockBytes, kBlockBytes), expected);
}

TEST_F(BlockServerTest, InvalidOrFencedBatchChangesNothing) {
  const WriteSegment valid{0, kBlockBytes, 0, kSectorBytes};
  const auto write_pair = [&](BlockClient& client, const WriteSegment& segment) {
    const std::array segments = {valid, segment};
    const Bytes data(2 * kSectorBytes, 2);
    return run(client.write_batch({segments, data}, BatchMode::kDurable, Instant::min()));
  };
  const uint64_t write_count = disk.get_statistics().write_count;
  for (const WriteSegment& segment : std::initializer_list<WriteSegment>{
           {kBlockBytes + 1, kSectorBytes},
           {kBlockBytes, 0},
           {kBlockBytes - kSectorBytes, 2 * kSectorBytes},
           {0, kBlockBytes, 0, 0, /*sectors=*/4},
           {0, kBlockBytes, 0, 0, kReleasedSectors},
           {kBlockBytes, 100},
           {kDiskBytes, kSectorBytes},
           {UINT64_MAX - 511, 2 * kSectorBytes},
           {kBlockBytes, WriteBatch::kMaxTotalLength},
           {kBlockBytes, kSectorBytes, 0, kSectorBytes + 1},
           {kBlockBytes, kSectorBytes, UINT32_MAX, 2},
           {kBlockBytes, kBlockBytes, 0, 1, kReleasedSectors},
           {kBlockBytes, kSectorBytes, 0, 0, kReleasedSectors},
           {kBlockBytes, kBlockBytes, 0, kSectorBytes + 1, /*sectors=*/2},
           {kBlockBytes, kSectorBytes, 0, 0, /*sectors=*/1},
           {kBlockBytes + kSectorBytes, kBlockBytes, 0, 0, /*sectors=*/1}}) {
    EXPECT_FALSE(write_pair(*connect_writer(0), segment));
  }
  const auto fenced_client = connect_writer(0);
  const auto successor = connect_writer(0);
  EXPECT_FALSE(write_pair(*fenced_client, {kBlockBytes, kSectorBytes}));
  EXPECT_FALSE(write_pair(*connect_reader(), {kBlockBytes, kSectorBytes}));
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  EXPECT_TRUE(write_pair(*successor, {kBlockBytes, kSectorBytes}));
}

struct CountedWrite final : PostedWrite {
  void handle_completion(const Status& status) override {
    error_codes.push_back(get_error_code(status));
  }

  std::vector<int> error_codes;
};

Task<> post_writes(BlockDevice& device, std::span<CountedWrite> writes) {
  for (CountedWrite& write : writes) {
    device.post_write(write);
  }
  co_return;
}

TEST_F(BlockServerTest, PostedWritesBeyondTheWindowCompleteOnceEach) {
  const auto client = connect_writer(0);
  const std::array segments = {WriteSegment{0, kSectorBytes, 0, kSectorBytes}};
  std::vector<CountedWrite> writes(nbd::kMaxRequestsInFlight + 10);
  for (CountedWrite& write : writes) {
    write.batch = {segments, ones};
  }
  {
    CountedWrite cancelled;
    cancelled.batch = {segments, twos};
    run(post_writes(*client, {&cancelled, 1}));
  }
  simulator.run_for(100ms);
  run(post_writes(*client, writes));
  simulator.run_for(100ms);
  EXPECT_EQ(disk.read_immediately(0, kSectorBytes), ones);
  server_process->pause();
  run(post_writes(*client, writes));
  simulator.run_for(2 * kTimeout);
  for (const CountedWrite& write : writes) {
    ASSERT_EQ(write.error_codes, (std::vector{0, ENOTCONN}));
  }
}

TEST_F(BlockServerTest, OptionsRequireTls) {
  const auto stream = connect_for_options();
  for (const uint32_t option :
       {nbd::kOptionGo, nbd::kOptionInfo, nbd::kOptionList, nbd::kOptionIdentify}) {
    EXPECT_EQ(send_option(*stream, option), nbd::kReplyErrorTlsRequired);
  }
  stream->send(get_struct_bytes(nbd::OptionHeader{.option = nbd::kOptionExportName}));
  EXPECT_TRUE(is_closed_by_server(*stream));
}

TEST_F(BlockServerTest, ExportNameFollowsRejectedOptions) {
  const auto stream = connect_for_options();
  ASSERT_EQ(send_option(*stream, nbd::kOptionStartTls), nbd::kReplyAck);
  ASSERT_TRUE(run(stream->start_tls()));
  EXPECT_EQ(send_option(*stream, nbd::kOptionStartTls), nbd::kReplyErrorInvalid);
  EXPECT_EQ(send_option(*stream, 12345), nbd::kReplyErrorUnsupported);
  EXPECT_EQ(send_option(*stream, nbd::kOptionGo, Bytes(6, 0xff)), nbd::kReplyErrorInvalid);
  EXPECT_EQ(send_option(*stream, nbd::kOptionGo, Bytes{0, 0, 0, 1, 'x', 0, 0}),
            nbd::kReplyErrorUnknownExport);
  stream->send(get_struct_bytes(nbd::OptionHeader{.option = nbd::kOptionExportName}));
  EXPECT_EQ(require_value(run(nbd::receive_struct<nbd::ExportDescription>(*stream))).size,
            kDiskBytes);
  EXPECT_EQ(run(nbd::receive_payload(*stream, 124)).value_or(ones), Bytes(124));
  EXPECT_EQ(send_request(*stream, {.command = nbd::kPing}), 0);
}

TEST_F(BlockServerTest, OversizedOptionClosesTheConnection) {
  const auto stream = connect_for_options();
  stream->send(get_struct_bytes(nbd::OptionHeader{.option = nbd::kOptionGo, .length = 1 << 30}));
  EXPECT_TRUE(is_closed_by_server(*stream));
}

TEST_F(BlockServerTest, HandshakeTimesOutAndDoesNotCountAgainstTheConnectionLimit) {
  restart_server({.handshake_timeout = 500ms, .max_connection_count = 1});
  const auto idle = connect_for_options();
  auto first = connect_for_requests();
  const auto second = run(BlockClient::connect(node, endpoint, kTimeout));
  EXPECT_FALSE(second && run((*second)->read(0, kSectorBytes)));
  EXPECT_TRUE(is_closed_by_server(*idle));
  EXPECT_FALSE(is_closed_by_server(*first));
  first.reset();
  simulator.run_for(100ms);
  EXPECT_TRUE(run(connect_reader()->read(0, kSectorBytes)));
}

TEST_F(BlockServerTest, RequestsInFlightAreBounded) {
  const auto stream = connect_for_requests();
  set_disk_latency(1s);
  for (uint32_t index = 0; index <= nbd::kMaxRequestsInFlight; ++index) {
    stream->send(get_struct_bytes(nbd::Request{.command = nbd::kRead, .length = 512}));
  }
  simulator.run_for(900ms);
  EXPECT_EQ(disk.get_statistics().read_count, nbd::kMaxRequestsInFlight);
  simulator.run_for(5s);
  EXPECT_EQ(disk.get_statistics().read_count, nbd::kMaxRequestsInFlight + 1);
}

TEST_F(BlockServerTest, BytesInFlightAreBounded) {
  constexpr uint32_t kRequestBytes = 256 * kKibibyte;
  constexpr uint64_t kAdmittedCount = nbd::kMaxBytesInFlight / kRequestBytes;
  static_assert(kAdmittedCount < nbd::kMaxRequestsInFlight);
  const auto stream = connect_for_requests();
  set_disk_latency(1s);
  for (uint32_t index = 0; index <= kAdmittedCount; ++index) {
    stream->send(get_struct_bytes(nbd::Request{.command = nbd::kRead, .length = kRequestBytes}));
  }
  simulator.run_for(900ms);
  EXPECT_EQ(disk.get_statistics().read_count, kAdmittedCount);
  simulator.run_for(5s);
  EXPECT_EQ(disk.get_statistics().read_count, kAdmittedCount + 1);
}

}  // namespace
}  // namespace tandemfs
