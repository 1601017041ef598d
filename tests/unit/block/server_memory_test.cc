// The buffers that the block server needs for the requests of many nodes.

#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Half of what docs/deployment.md grants the server in addition to its cache.
constexpr uint64_t kMaxBufferBytes = 512 * kMebibyte;

class ServerMemoryTest : public ProtocolFixture {
 protected:
  static constexpr size_t kNodeCount = 64;
  static constexpr uint64_t kReadCount = 64;

  // A read counts like a write, and the simulated disk allocates nothing until it ends.
  void start_reads_of_all_nodes() {
    readers.resize(kNodeCount);
    std::ranges::generate(readers, [&] { return connect_reader(); });
    set_disk_latency(1h);
    for (const auto& reader : readers) {
      for (uint64_t index = 0; index < kReadCount; ++index) {
        reads.push_back(start(reader->read(index * kMebibyte, kMebibyte)));
      }
    }
    simulator.run_for(100ms);
  }

  void TearDown() override { node.kill(); }

  std::vector<std::unique_ptr<BlockClient>> readers;
  std::vector<std::shared_ptr<std::optional<Result<Bytes>>>> reads;
};

TEST_F(ServerMemoryTest, RequestsInProgressOfAllConnectionsFitIntoItsMemory) {
  start_reads_of_all_nodes();
  EXPECT_GE(disk.get_statistics().read_bytes, kNodeCount * kMebibyte);
  EXPECT_LE(disk.get_statistics().read_bytes, kMaxBufferBytes);
}

TEST_F(ServerMemoryTest, RepliesThatNoClientReceivesFitIntoItsMemory) {
  constexpr size_t kPausedNodeCount = 12;
  readers.resize(kPausedNodeCount);
  std::ranges::generate(readers, [&] { return connect_reader(); });
  set_disk_latency(10ms);
  for (const auto& reader : readers) {
    for (uint64_t index = 0; index < kReadCount; ++index) {
      start(reader->read(index * kMebibyte, kMebibyte));
    }
  }
  simulator.run_for(5ms);
  node.pause();
  simulator.run_for(10s);
  EXPECT_LE(disk.get_statistics().read_bytes, kMaxBufferBytes);
}

TEST_F(ServerMemoryTest, ClientsThatWaitForBuffersDoNotTimeOut) {
  start_reads_of_all_nodes();
  simulator.run_for(5 * kTimeout);
  EXPECT_TRUE(std::ranges::none_of(reads, [](const auto& read) { return read->has_value(); }));
}

TEST_F(ServerMemoryTest, ExhaustedBuffersDelayNoPingFenceOrFirstWriteOfAnotherConnection) {
  start_reads_of_all_nodes();
  set_disk_latency(1ms);
  const Duration start_time = simulator.get_elapsed_time();
  const auto writer = connect_writer(/*slot=*/0);
  EXPECT_TRUE(run(writer->confirm_registration()));
  EXPECT_TRUE(run(writer->write(kDiskBytes / 2, Bytes(kMebibyte, 1), Durability::kVolatile)));
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 100ms);
}

TEST_F(ServerMemoryTest, ClientThatWaitsForBuffersLearnsOfItsFence) {
  const auto writer = connect_writer(/*slot=*/0);
  const auto coordinator = connect_reader();
  start_reads_of_all_nodes();
  for (uint64_t index = 0; index < kReadCount; ++index) {
    start(writer->read(index * kMebibyte, kMebibyte));
  }
  const auto failure = start(writer->wait_for_failure());
  simulator.run_for(100ms);
  require_value(run(coordinator->fence(0)));
  simulator.run_for(100ms);
  ASSERT_TRUE(failure->has_value());
  EXPECT_EQ((*failure)->code, ESTALE);
}

}  // namespace
}  // namespace tandemfs
