// The threaded server on real files and loopback sockets.

#include "block/image_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/text_file.h"
#include "block/image_file.h"
#include "block/nbd_handshake.h"
#include "block/nbd_protocol.h"
#include "block/storage/boot_id_file.h"
#include "block/storage/log_layout.h"
#include "block/storage/volume_ownership.h"
#include "net/event_loop.h"
#include "test_support.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uint64_t kImageBytes = 48 * kMebibyte;
constexpr uint64_t kDataOffset = kReservedAreaEnd;

// A client with its own event loop and a blocking interface.
class Writer {
 public:
  Writer(const ClusterKey& key, const Endpoint& endpoint, uint32_t slot) : loop_(key) {
    client_ = require_value(run(BlockClient::connect(loop_, endpoint, std::chrono::minutes(1))));
    registration_ = require_value(run(client_->fence(slot)));
    require_value(run(client_->register_writer(registration_)));
  }

  template <typename T>
  T run(Task<T> task) {
    return loop_.run(std::move(task));
  }
  BlockClient& get_client() { return *client_; }
  Registration get_registration() const { return registration_; }
  Bytes read(uint64_t offset, uint64_t length) {
    return require_value(run(client_->read(offset, length)));
  }
  void write(uint64_t offset, ByteSpan data, Durability durability = Durability::kDurable) {
    require_value(run(client_->write(offset, data, durability)));
  }

 private:
  EventLoop loop_;
  std::unique_ptr<BlockClient> client_;
  Registration registration_;
};

Task<> write_durably(BlockClient& client, ByteSpan data) {
  std::ignore = co_await client.write(kDataOffset, data, Durability::kDurable);
}

Task<Status> write_after_unanswered_write(BlockClient& client, ByteSpan data) {
  TaskScope scope;
  scope.spawn(write_durably(client, data));
  co_await sleep_for(Duration::zero());
  co_return co_await client.write(kDataOffset, data.first(kSectorBytes), Durability::kVolatile);
}

class ImageServerTest : public testing::Test {
 protected:
  ImageServerTest() {
    require_value(create_image_file(image_path, kImageBytes));
    overwrite_image(0, create_volume_content(kSectorBytes));
  }

  void start_server() { server = require_value(ImageServer::start(options)); }
  Writer connect_writer(uint32_t slot = 0) { return {options.key, server->get_endpoint(), slot}; }

  static Bytes read_file(const fs::path& path, uint64_t offset, uint64_t length) {
    Bytes data(length);
    std::ifstream(path)
        .seekg(std::streamoff(offset))
        .read(reinterpret_cast<char*>(data.data()), std::ssize(data));
    return data;
  }

  void overwrite_image(uint64_t offset, ByteSpan data) {
    std::fstream(image_path).seekp(std::streamoff(offset)) << as_string_view(data);
  }

  Bytes read_offline(ImageAccess access, uint64_t offset) {
    const auto device = require_value(open_image_file(image_path, access));
    if (access != ImageAccess::kReadOnly) {
      require_value(EventLoop(options.key).run(device->flush()));
    }
    return require_value(EventLoop(options.key).run(device->read(offset, kBlockBytes)));
  }

  // Leaves a committed write of `ones` at kDataOffset in the log only, as a power loss may.
  void crash_with_logged_write() {
    start_server();
    connect_writer().write(kDataOffset, ones);
    server.reset();
    overwrite_image(kDataOffset, zeros);
  }

  void expect_refusal(int error_code) {
    EXPECT_EQ(get_error_code(ImageServer::start(options)), error_code);
    EXPECT_EQ(get_error_code(open_image_file(image_path, ImageAccess::kReadOnly)), error_code);
  }

  // Runs a shell command and returns whether it succeeded.
  bool run_command(const std::string& command) {
    const fs::path output_path = directory.get_path("output");
    const int status =
        std::system(fmt::format("timeout 60 {} >{} 2>&1", command, output_path.string()).c_str());
    command_output = require_value(read_text_file(output_path));
    return status == 0;
  }

  std::string create_uri(const ClusterKey& key, std::string_view file_name) {
    require_value(write_cluster_key(directory.get_path(file_name), key));
    return fmt::format("'nbds://tandemfs@{}/?tls-psk-file={}'", server->get_endpoint().to_string(),
                       directory.get_path(file_name).string());
  }

  TemporaryDirectory directory;
  const fs::path image_path = directory.get_path("disk.img");
  const fs::path log_path = directory.get_path("disk.img.log");
  BlockServerOptions options{.image_path = image_path,
                             .endpoint = {"127.0.0.1", 0},
                             .key = generate_cluster_key(),
                             .thread_count = 4,
                             .cache_bytes = kMinCacheBytes};
  std::unique_ptr<ImageServer> server;
  std::string command_output;
  const Bytes zeros = Bytes(kBlockBytes, 0);
  const Bytes ones = Bytes(kBlockBytes, 1);
};

class ImageServerModeTest : public ImageServerTest,
                            public testing::WithParamInterface<DurabilityMode> {};

TEST_P(ImageServerModeTest, LargestWriteReachesTheImageAndCleanStopLeavesNoLog) {
  options.durability_mode = GetParam();
  start_server();
  Bytes data(BlockDevice::kMaxTransferBytes);  // Twice the log and the cache.
  for (size_t index = 0; index < data.size(); index += 61) {
    data[index] = static_cast<uint8_t>(index / 251);
  }
  Writer writer = connect_writer();
  writer.write(kDataOffset + kSectorBytes, data);
  writer.write(40 * kMebibyte, ones);
  EXPECT_TRUE(writer.run(writer.get_client().discard(40 * kMebibyte, kMebibyte)));
  EXPECT_TRUE(writer.read(kDataOffset + kSectorBytes, data.size()) == data);
  ASSERT_TRUE(server->stop());
  EXPECT_TRUE(read_file(image_path, kDataOffset + kSectorBytes, data.size()) == data);
  EXPECT_EQ(fs::file_size(image_path), kImageBytes);
  EXPECT_FALSE(fs::exists(log_path));
}

INSTANTIATE_TEST_SUITE_P(Modes, ImageServerModeTest,
                         testing::Values(DurabilityMode::kIntentLog, DurabilityMode::kGroupSync));

TEST_F(ImageServerTest, EachDurableWriteTakesAtLeastTheFlushLatency) {
  options.flush_latency = std::chrono::milliseconds(5);
  start_server();
  Writer writer = connect_writer();
  for (uint64_t index = 1; index <= 20; ++index) {
    const auto start_time = std::chrono::steady_clock::now();
    writer.write(kDataOffset + index * kBlockBytes, ones);
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, options.flush_latency);
  }
}

TEST_F(ImageServerTest, StandardToolsNeedTheKey) {
  start_server();
  connect_writer().write(0, ones, Durability::kVolatile);
  connect_writer().write(kImageBytes - kBlockBytes, ones);
  const std::string uri = create_uri(options.key, "key");
  ASSERT_TRUE(run_command("nbdinfo " + uri)) << command_output;
  for (const std::string_view line :
       {"export-size: 50331648", "can_fua: true", "can_flush: true", "can_trim: true",
        "can_multi_conn: true", "block_size_minimum: 512"}) {
    EXPECT_THAT(command_output, HasSubstr(line));
  }
  EXPECT_TRUE(run_command("nbdinfo --list " + uri)) << command_output;
  const fs::path copy_path = directory.get_path("copy");
  ASSERT_TRUE(run_command(fmt::format("nbdcopy {} {}", uri, copy_path.string()))) << command_output;
  Bytes expected(kImageBytes);
  std::ranges::copy(ones, expected.begin());
  std::ranges::copy_backward(ones, expected.end());
  EXPECT_TRUE(read_file(copy_path, 0, kImageBytes) == expected);

  for (const std::string& refused_uri : {create_uri(generate_cluster_key(), "wrong-key"),
                                         "nbd://" + server->get_endpoint().to_string()}) {
    EXPECT_FALSE(run_command("nbdinfo " + refused_uri)) << command_output;
    EXPECT_FALSE(run_command("nbdcopy " + refused_uri + " null:")) << command_output;
  }
}

TEST_F(ImageServerTest, ConcurrentReaderSeesWholeBlocks) {
  start_server();
  std::vector<std::jthread> threads(4);
  for (uint8_t slot = 0; slot < 4; ++slot) {
    threads[slot] = std::jthread([this, slot] {
      Writer writer = connect_writer(slot);
      constexpr uint64_t kLength = 32 * kBlockBytes;
      for (int round = 0; round < 1000; ++round) {
        if (slot % 2 == 0) {
          writer.write(kDataOffset, Bytes(kLength, round + slot), Durability::kVolatile);
          continue;
        }
        const Bytes data = writer.read(kDataOffset, kLength);
        for (uint64_t offset = 0; offset < kLength; offset += kBlockBytes) {
          ASSERT_EQ(std::memcmp(&data[offset], &data[offset + 1], kBlockBytes - 1), 0);
        }
      }
    });
  }
}

TEST_F(ImageServerTest, CompareAndWriteCountsExactlyAcrossThreads) {
  start_server();
  std::vector<std::jthread> threads(4);
  for (uint32_t slot = 0; slot < 4; ++slot) {
    threads[slot] = std::jthread([this, slot] {
      Writer writer = connect_writer(slot);
      for (int success_count = 0; success_count < 60;) {
        const Bytes expected = writer.read(kDataOffset, kSectorBytes);
        const Bytes replacement(kSectorBytes, expected[0] + 1);
        success_count += require_value(writer.run(writer.get_client().compare_and_write(
            kDataOffset, expected, replacement, Durability::kDurable)));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(connect_writer().read(kDataOffset, kSectorBytes), Bytes(kSectorBytes, 240));
}

TEST_F(ImageServerTest, NoWriteLandsAfterAFenceFromAnotherThread) {
  start_server();
  Writer coordinator = connect_writer(0);
  constexpr uint64_t kLength = 8 * kMebibyte;  // Several log groups, so the write suspends.
  for (int round = 0; round < 5; ++round) {
    coordinator.write(kLength, zeros);
    std::jthread victim([this] {
      Writer writer = connect_writer(1);
      for (uint8_t value = 1; writer.run(
               writer.get_client().write(kLength, Bytes(kLength, value), Durability::kVolatile));) {
        value = value % 100 + 1;
      }
    });
    while (coordinator.read(kLength, kBlockBytes) == zeros) {
    }
    ASSERT_TRUE(coordinator.run(coordinator.get_client().fence(1)));
    const Bytes last_block = coordinator.read(2 * kLength - kBlockBytes, kBlockBytes);
    victim.join();
    EXPECT_TRUE(coordinator.read(kLength, kLength) == Bytes(kLength, last_block[0]));
  }
}

TEST_F(ImageServerTest, BootIdExceedsTheSavedOneAndInvalidatesRegistrations) {
  {
    const auto image = require_value(open_file(image_path, FileAccess::kReadWrite));
    require_value(
        require_value(VolumeOwnership::acquire(*image))->save_boot_id(9000000000000000000));
  }
  start_server();
  const Registration old_registration = connect_writer().get_registration();
  server.reset();
  start_server();
  Writer writer = connect_writer();
  EXPECT_GT(old_registration.boot_id, 9000000000000000000);
  EXPECT_GT(writer.get_client().get_boot_id(), old_registration.boot_id);
  EXPECT_EQ(get_error_code(writer.run(writer.get_client().register_writer(old_registration))),
            ESTALE);
}

TEST_F(ImageServerTest, ServedImageIsLocked) {
  start_server();
  EXPECT_EQ(get_error_code(ImageServer::start(options)), EBUSY);
  EXPECT_EQ(get_error_code(open_image_file(image_path, ImageAccess::kReadOnly)), EBUSY);
  EXPECT_EQ(get_error_code(open_image_file(image_path, ImageAccess::kExclusive)), EBUSY);
  EXPECT_TRUE(fs::exists(log_path));
}

TEST_F(ImageServerTest, ReadOnlyAccessOverlaysTheLogAndRestartReplaysIt) {
  crash_with_logged_write();
  EXPECT_EQ(read_offline(ImageAccess::kReadOnly, kDataOffset), ones);
  EXPECT_EQ(read_file(image_path, kDataOffset, kBlockBytes), zeros);
  start_server();
  EXPECT_EQ(connect_writer().read(kDataOffset, kBlockBytes), ones);
}

TEST_F(ImageServerTest, OfflineAccessReadsTheCorrectedLog) {
  crash_with_logged_write();
  const Bytes log = read_file(log_path, 0, 2 * kMebibyte);
  const size_t offset = as_string_view(log).find(as_string_view(ones), kSlotsEndOffset);
  std::fstream(log_path).seekp(std::streamoff(offset + 100)) << '\x03';
  EXPECT_EQ(read_offline(ImageAccess::kReadOnly, kDataOffset), ones);
}

TEST_F(ImageServerTest, CopyOfARunningServersImageIsRefusedAfterItsStop) {
  options.boot_id_path = directory.get_path("boot-id");
  options.durability_mode = DurabilityMode::kGroupSync;
  start_server();
  connect_writer();
  const Bytes old_content = read_file(image_path, 0, kReservedAreaEnd);
  require_value(server->stop());
  server.reset();
  overwrite_image(0, old_content);
  EXPECT_EQ(get_error_code(ImageServer::start(options)), ESTALE);
}

TEST_F(ImageServerTest, CopyOfARunningServersImageIsRefusedAfterItsCrash) {
  options.boot_id_path = directory.get_path("boot-id");
  options.durability_mode = DurabilityMode::kGroupSync;
  ASSERT_LE(options.progress_interval, std::chrono::milliseconds(500));
  start_server();
  connect_writer();
  const Bytes old_content = read_file(image_path, 0, kReservedAreaEnd);
  // The copy may already hold the id of the first update.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  for (int update = 0; update < 2; ++update) {
    const Bytes recorded_id = read_file(options.boot_id_path, 0, sizeof(uint64_t));
    while (read_file(options.boot_id_path, 0, sizeof(uint64_t)) == recorded_id) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "the boot id does not advance";
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  server.reset();
  const Bytes latest_content = read_file(image_path, 0, kReservedAreaEnd);
  overwrite_image(0, old_content);
  EXPECT_EQ(get_error_code(ImageServer::start(options)), ESTALE);
  overwrite_image(0, latest_content);
  start_server();
}

TEST_F(ImageServerTest, DisconnectIsFollowedByTheRepliesAndATlsShutdown) {
  start_server();
  EventLoop loop(options.key);
  const auto stream = require_value(loop.run(loop.connect(server->get_endpoint())));
  require_value(loop.run(nbd::negotiate_as_client(*stream)));
  stream->send(get_struct_bytes(nbd::Request{.command = nbd::kFlush}));
  stream->send(get_struct_bytes(nbd::Request{.command = nbd::kDisconnect}));
  EXPECT_EQ(require_value(loop.run(nbd::receive_struct<nbd::Reply>(*stream))).error, 0);
  EXPECT_THAT(loop.run(stream->receive(1)).error().message, HasSubstr("shut the TLS session down"));
}

Task<> accept_nbd_connection(Listener& listener, std::unique_ptr<Stream>& stream) {
  stream = co_await listener.accept();
  require_value(co_await nbd::negotiate_as_server(*stream, {.size = kImageBytes}));
}

TEST(BlockClientOnSockets, SendsADisconnectOnlyIfNoRequestIsInFlight) {
  for (const bool has_unsent_write : {false, true}) {
    EventLoop loop(generate_cluster_key());
    const auto listener = require_value(loop.listen({"127.0.0.1", 0}));
    std::unique_ptr<Stream> stream;
    const auto connect_and_close = [&]() -> Task<> {
      TaskScope scope;
      scope.spawn(accept_nbd_connection(*listener, stream));
      const auto client = require_value(
          co_await BlockClient::connect(loop, listener->get_endpoint(), std::chrono::minutes(1)));
      co_await scope.join();
      const Bytes data(kSectorBytes, 1);
      const auto close_client = [&]() -> Task<> {
        client->close();
        co_return;
      };
      if (has_unsent_write) {
        scope.spawn(write_durably(*client, data));
      }
      scope.spawn(close_client());
      co_await scope.join();
    };
    loop.run(connect_and_close());
    const Result<nbd::Request> request = loop.run(nbd::receive_struct<nbd::Request>(*stream));
    ASSERT_EQ(request.has_value(), !has_unsent_write);
    if (request) {
      EXPECT_EQ(request->command, nbd::kDisconnect);
      EXPECT_THAT(loop.run(stream->receive(1)).error().message,
                  HasSubstr("shut the TLS session down"));
    }
  }
}

TEST_F(ImageServerTest, BootWithoutANodeIsNotRecorded) {
  options.boot_id_path = directory.get_path("boot-id");
  start_server();
  connect_writer(kNodeSlotCount);
  require_value(server->stop());
  server.reset();
  EXPECT_FALSE(fs::exists(options.boot_id_path));
  start_server();
  connect_writer(kNodeSlotCount - 1);
  EXPECT_TRUE(fs::exists(options.boot_id_path));
}

TEST_F(ImageServerTest, CopyWithoutAnOwnerRecordIsRefused) {
  options.boot_id_path = directory.get_path("boot-id");
  start_server();
  connect_writer();
  require_value(server->stop());
  server.reset();
  overwrite_image(kReservedAreaBegin, Bytes(kReservedAreaEnd - kReservedAreaBegin));
  EXPECT_EQ(get_error_code(ImageServer::start(options)), ESTALE);
}

TEST_F(ImageServerTest, OnlyTheTakeoverOfALostRecordEndsARefusal) {
  start_server();
  require_value(server->stop());
  server.reset();
  options.boot_id_path = directory.get_path("boot-id");
  constexpr uint64_t kFutureBootId = uint64_t{1} << 62;
  require_value(update_boot_id_file(options.boot_id_path, kFutureBootId));
  require_value(take_over_image(image_path));
  EXPECT_EQ(get_error_code(ImageServer::start(options)), ESTALE);
  overwrite_image(kReservedAreaBegin, Bytes(kReservedAreaEnd - kReservedAreaBegin));
  EXPECT_EQ(get_error_code(ImageServer::start(options)), ESTALE);
  require_value(take_over_image(image_path));
  start_server();
  EXPECT_GT(connect_writer().get_registration().boot_id, kFutureBootId);
}

TEST_F(ImageServerTest, ExclusiveAccessAppliesAndRemovesTheLog) {
  crash_with_logged_write();
  EXPECT_EQ(read_offline(ImageAccess::kExclusive, kDataOffset), ones);
  EXPECT_FALSE(fs::exists(log_path));
}

TEST_F(ImageServerTest, LogIsNotAppliedToAReformattedImage) {
  crash_with_logged_write();
  overwrite_image(0, create_volume_content(kReservedAreaEnd));
  expect_refusal(EXDEV);
}

TEST_F(ImageServerTest, CopyFromBeforeAStreamedWriteIsRefused) {
  start_server();
  const Bytes old_content = read_file(image_path, 0, kImageBytes);
  connect_writer().write(kMebibyte, Bytes(kMebibyte, 1), Durability::kStreamed);
  server.reset();
  overwrite_image(0, old_content);
  expect_refusal(EXDEV);
  EXPECT_EQ(get_error_code(open_image_file(image_path, ImageAccess::kExclusive)), EXDEV);
  EXPECT_TRUE(read_file(image_path, 0, kImageBytes) == old_content);
}

TEST_F(ImageServerTest, ImageWithoutItsLogIsRefusedUntilARepair) {
  crash_with_logged_write();
  fs::remove(log_path);
  expect_refusal(ENOENT);
  EXPECT_EQ(get_error_code(open_image_file(image_path, ImageAccess::kExclusive)), ENOENT);
  EXPECT_EQ(read_offline(ImageAccess::kSalvage, kDataOffset), zeros);
  start_server();
}

TEST_F(ImageServerTest, SalvageAppliesTheGroupsAroundACorruptOne) {
  start_server();
  for (uint8_t value = 1; value <= 2 + kParitySlotCount; ++value) {
    connect_writer().write(value * kMebibyte, Bytes(kBlockBytes, value));
  }
  server.reset();
  const Bytes log = read_file(log_path, 0, 2 * kMebibyte);
  const size_t offset = as_string_view(log).find(std::string(kBlockBytes, 2), kSlotsEndOffset);
  std::fstream(log_path).seekp(std::streamoff(offset)) << std::string(kBlockBytes, 'x');
  for (uint8_t value = 1; value <= 3; ++value) {
    overwrite_image(value * kMebibyte, zeros);
  }
  expect_refusal(EUCLEAN);
  EXPECT_EQ(read_offline(ImageAccess::kSalvage, kMebibyte), ones);
  EXPECT_EQ(read_file(image_path, 2 * kMebibyte, kBlockBytes), zeros);
  EXPECT_EQ(read_file(image_path, 3 * kMebibyte, kBlockBytes), Bytes(kBlockBytes, 3));
  EXPECT_TRUE(fs::exists(log_path.string() + ".damaged"));
}

TEST_F(ImageServerTest, InterruptedSalvageLeavesTheImageRefused) {
  crash_with_logged_write();
  std::fstream(log_path) << "damage";
  auto device = require_value(open_image_file(image_path, ImageAccess::kSalvage));
  require_value(EventLoop(options.key).run(device->flush()));
  const Bytes interrupted_content = read_file(image_path, 0, kReservedAreaEnd);
  device.reset();
  overwrite_image(0, interrupted_content);
  expect_refusal(ENOENT);
  EXPECT_EQ(read_offline(ImageAccess::kSalvage, kDataOffset), ones);
  start_server();
}

TEST_F(ImageServerTest, RepeatedSalvageReportsALossOnlyIfTheInterruptedOneDid) {
  for (const bool is_log_removed : {false, true}) {
    crash_with_logged_write();
    std::fstream(log_path) << "damage";
    if (is_log_removed) {
      fs::remove(log_path);
    }
    auto device = require_value(open_image_file(image_path, ImageAccess::kSalvage));
    ASSERT_EQ(device->has_lost_writes(), is_log_removed);
    for (const bool is_log_renamed : {true, false, true}) {
      require_value(EventLoop(options.key).run(device->flush()));
      const Bytes interrupted_content = read_file(image_path, 0, kReservedAreaEnd);
      device.reset();
      overwrite_image(0, interrupted_content);
      if (!is_log_renamed && !is_log_removed) {
        fs::rename(log_path.string() + ".damaged", log_path);
      }
      device = require_value(open_image_file(image_path, ImageAccess::kSalvage));
      EXPECT_EQ(device->has_lost_writes(), is_log_removed);
    }
    require_value(EventLoop(options.key).run(device->flush()));
  }
}

TEST_F(ImageServerTest, RunningServerAnswersNothingAfterItsRecordIsReplaced) {
  start_server();
  Writer writer = connect_writer();
  overwrite_image(kOwnerRecordOffset, zeros);
  std::this_thread::sleep_for(kOwnerLeaseDuration);
  constexpr std::chrono::milliseconds kTimeout(100);
  BlockClient& client = writer.get_client();
  EXPECT_FALSE(writer.run(
      run_with_timeout(client.write(kDataOffset, ones, Durability::kVolatile), kTimeout)));
  EXPECT_FALSE(writer.run(run_with_timeout(client.read(kDataOffset, kBlockBytes), kTimeout)));
  EXPECT_FALSE(writer.run(run_with_timeout(client.fence(1), kTimeout)));
  EXPECT_EQ(get_error_code(server->stop()), EBUSY);
  EXPECT_EQ(read_file(image_path, kDataOffset, kBlockBytes), zeros);
}

TEST_F(ImageServerTest, ClientCannotChangeTheReservedArea) {
  start_server();
  const Bytes content = read_file(image_path, 0, kReservedAreaEnd);
  for (const Durability durability : {Durability::kDurable, Durability::kStreamed}) {
    Writer writer = connect_writer();
    EXPECT_FALSE(writer.run(writer.get_client().write(kOwnerRecordOffset, ones, durability)));
  }
  Writer writer = connect_writer();
  EXPECT_FALSE(writer.run(writer.get_client().discard(0, kMebibyte)));
  EXPECT_TRUE(read_file(image_path, 0, kReservedAreaEnd) == content);
}

TEST_F(ImageServerTest, ImageWithoutAVolumeIsServedReadOnly) {
  overwrite_image(0, ones);
  const Bytes content = read_file(image_path, 0, kMebibyte);
  start_server();
  Writer writer = connect_writer();
  EXPECT_EQ(writer.read(0, kBlockBytes), ones);
  EXPECT_FALSE(writer.run(writer.get_client().write(kDataOffset, ones, Durability::kDurable)));
  EXPECT_TRUE(server->stop());
  EXPECT_TRUE(read_file(image_path, 0, kMebibyte) == content);
}

// The large write waits for the disk many times, and the small one may overtake it.
TEST_P(ImageServerModeTest, AnsweredWriteImpliesThatEarlierOnesPrecedeAFenceAndACleanStop) {
  options.durability_mode = GetParam();
  start_server();
  const auto write_and_disconnect = [this](const Bytes& data) {
    Writer writer = connect_writer(1);
    require_value(writer.run(write_after_unanswered_write(writer.get_client(), data)));
  };
  Bytes data(BlockDevice::kMaxTransferBytes, 1);
  write_and_disconnect(data);
  EXPECT_TRUE(connect_writer(1).read(kDataOffset, data.size()) == data);
  std::ranges::fill(data, 2);
  write_and_disconnect(data);
  ASSERT_TRUE(server->stop());
  EXPECT_TRUE(read_file(image_path, kDataOffset, data.size()) == data);
}

TEST_F(ImageServerTest, SigtermStopsCleanly) {
  options.on_listening = [this](const Endpoint& endpoint) {
    Writer(options.key, endpoint, 0).write(kDataOffset, ones, Durability::kVolatile);
    std::raise(SIGTERM);
  };
  EventLoop server_loop(options.key);
  EXPECT_TRUE(run_block_server(server_loop, options));
  EXPECT_FALSE(fs::exists(log_path));
  EXPECT_EQ(read_file(image_path, kDataOffset, kBlockBytes), ones);
}

}  // namespace
}  // namespace tandemfs
