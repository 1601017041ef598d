// Damage and misconfiguration get a clear error, and nothing crashes or is lost.

#include <fmt/format.h>

#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "format/superblock.h"
#include "net/event_loop.h"
#include "net/frame.h"

namespace tandemfs {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

Task<> read_until_closed(Stream& stream) {
  while (co_await stream.receive(1)) {
  }
}

// Connects, sends `bytes`, and returns whether the peer then closes the connection.
Task<bool> is_input_refused(Task<Result<std::unique_ptr<Stream>>> connection, std::string bytes) {
  const std::unique_ptr<Stream> stream = (co_await connection).value();
  stream->send(as_byte_span(bytes));
  co_return (co_await run_with_timeout(read_until_closed(*stream), std::chrono::seconds(30)))
      .has_value();
}

class RefusalTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2});
    write_file(get_mount(0) / "intact", "intact");
  }

  void expect_cluster_works() {
    EXPECT_EQ(read_file(get_mount(1) / "intact"), "intact");
    write_file(get_mount(0) / "temporary", "probe");
    EXPECT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "probe"), 0);
    EXPECT_EQ(read_file(get_mount(1) / "probe"), "probe");
  }

  // Returns the error message.
  std::string expect_mount_is_refused(const CommandLine& options) {
    const Path mount_point = get_directory() / "extra";
    std::filesystem::create_directory(mount_point);
    CommandLine command =
        make_tandemfs_command({"mount", mount_point, "--config", get_config_path()});
    command.insert(command.end(), options.begin(), options.end());
    const ProcessResult result = Subprocess(command).wait_for_exit(std::chrono::seconds(60));
    EXPECT_EQ(result.exit_code, 1) << result.error_output;
    EXPECT_NE(run_command({"fusermount3", "-uz", mount_point}).exit_code, 0) << "it was mounted";
    return result.error_output;
  }

  // Expects `cluster up` and fsck to refuse the image with `sector` as its first sector.
  void expect_superblock_is_refused(std::string_view sector, const std::string& message) {
    const FileDescriptor image = open_file(get_image_path(), O_RDWR);
    const std::string original = read_range(image, 0, kSectorBytes);
    write_range(image, 0, sector);
    const int64_t modification_time_ns = get_modification_time_ns(get_image_path());
    const ProcessResult up = run_command(make_tandemfs_command({"cluster", "up", get_directory()}));
    EXPECT_EQ(up.exit_code, 1);
    EXPECT_THAT(up.error_output, HasSubstr(message));
    const ProcessResult fsck = run_fsck();
    EXPECT_EQ(fsck.exit_code, 8);
    EXPECT_THAT(fsck.error_output, HasSubstr(message));
    EXPECT_EQ(get_modification_time_ns(get_image_path()), modification_time_ns);
    write_range(image, 0, original);
    restart_processes();
    expect_cluster_works();
  }
};

TEST_F(RefusalTest, CorruptInodeGivesEioAndALogLineWithItsAddress) {
  write_file(get_mount(0) / "damaged", "data");
  const uint64_t address = get_status(get_mount(0) / "damaged").st_ino * kSectorBytes;
  stop_cluster();
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const std::string original = read_range(image, address, kSectorBytes);
  std::string corrupted = original;
  corrupted[40] ^= 1;
  write_range(image, address, corrupted);

  const ProcessResult fsck = run_fsck();
  EXPECT_EQ(fsck.exit_code, 4);
  EXPECT_THAT(fsck.output, HasSubstr(fmt::format("{:#x}", address)));
  restart_processes();
  EXPECT_EQ(try_open(get_mount(1) / "damaged", O_RDONLY), EIO);
  EXPECT_THAT(read_log("node-1"), HasSubstr(fmt::format("{:#x}", address)));
  expect_cluster_works();

  stop_cluster();
  write_range(image, address, original);
}

TEST_F(RefusalTest, WrongKey) {
  const Path key_path = get_directory() / "wrong.key";
  run_checked_command(make_tandemfs_command({"keygen", key_path}));
  EXPECT_THAT(expect_mount_is_refused({"--id", "2", "--key-file", key_path}), HasSubstr("key"));
  expect_cluster_works();
}

TEST_F(RefusalTest, DuplicateNodeId) {
  EXPECT_THAT(expect_mount_is_refused({"--id", "1"}), ContainsRegex("node id 1 .*in use"));
  expect_cluster_works();
}

TEST_F(RefusalTest, MalformedFramesCloseOnlyTheirConnection) {
  const Settings settings = load_settings({.config_file = get_config_path()}).value();
  EventLoop loop(load_cluster_key(settings).value());
  const std::string random_bytes = generate_data(20'000, 1);
  // A frame starts with its payload length (4 bytes) and type (2 bytes), in a header of 8 bytes.
  const std::string oversized_frame(8, '\xff');
  const std::string unknown_frame("\1\0\0\0\xff\x7f\0\0x", 9);
  EXPECT_TRUE(
      loop.run(is_input_refused(loop.connect(settings.cluster.block_server), random_bytes)));
  for (const Endpoint& server : settings.cluster.lock_servers) {
    EXPECT_TRUE(loop.run(is_input_refused(loop.connect(server), random_bytes)));
    for (const Service service : {Service::kMembership, Service::kLock}) {
      for (const std::string& bytes : {random_bytes, oversized_frame, unknown_frame}) {
        EXPECT_TRUE(loop.run(is_input_refused(connect_to_service(loop, server, service), bytes)));
      }
    }
  }
  expect_cluster_works();
}

TEST_F(RefusalTest, ForeignImage) {
  stop_cluster();
  expect_superblock_is_refused(generate_data(kSectorBytes, 1), "not a tandemfs volume");
}

TEST_F(RefusalTest, NewerFormat) {
  stop_cluster();
  const std::string sector = read_range(open_file(get_image_path(), O_RDONLY), 0, kSectorBytes);
  Superblock superblock = decode_superblock(as_byte_span(sector), UINT64_MAX).value();
  ++superblock.format_version;
  expect_superblock_is_refused(as_string_view(encode_superblock(superblock)), "unsupported format");
}

}  // namespace
}  // namespace tandemfs
