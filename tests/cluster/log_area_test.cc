// A crashed cluster on a raw device, whose latest writes are only in the volume's log area.

#include "block/image_file.h"
#include "block/storage/reserved_area.h"
#include "cli/image.h"
#include "cluster/loop_device.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;
using testing::Not;

class LogAreaTest : public ClusterTest {
 protected:
  static constexpr size_t kMessagesPerRound = 20;

  void SetUp() override {
    if (try_open("/dev/loop-control", O_RDWR) != 0) {
      GTEST_SKIP() << "loop devices are unavailable";
    }
    run_checked_command({"truncate", "--size", "256M", lun_path});
    device = attach_loop_device(lun_path, kSectorBytes, device_descriptors);
    std::filesystem::create_symlink(device, get_image_path());
  }

  void start_new_volume(const Path& formatted_path) {
    run_checked_command(make_tandemfs_command(
        {"mkfs", formatted_path, "--force", "--nodes", "4", "--journal-size", "8M"}));
    message_count = 0;
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
    deliver_messages();
  }

  void crash_new_volume() {
    start_new_volume(device);
    ASSERT_GT(query_counter("block", "block.storage.logged_bytes"), 0);
    kill_processes(list_process_names());
    area = read_image_superblock(device).value().get_log_area();
  }

  void deliver_messages() {
    for (size_t index = 0; index < kMessagesPerRound; ++index) {
      const std::string name = std::to_string(message_count++);
      write_file(get_mount(0) / "temporary", name);
      ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
    }
  }

  void expect_all_messages() {
    restart_processes();
    EXPECT_EQ(list_names(get_mount(1)).size(), message_count);
    for (size_t index = 0; index < message_count; ++index) {
      EXPECT_EQ(read_file(get_mount(1) / std::to_string(index)), std::to_string(index));
    }
  }

  void overwrite_range(uint64_t offset, uint64_t length, char value) const {
    write_range(open_file(lun_path, O_WRONLY | O_SYNC), offset, std::string(length, value));
  }

  ProcessResult run_repair(CommandLine options = {}) const {
    options.insert(options.begin(), {"fsck", "--repair", device});
    return run_command(make_tandemfs_command(options));
  }

  void expect_refusals(const std::string& message) const {
    const std::string content = read_file(lun_path);
    for (const ProcessResult& result :
         {run_repair(), run_command(make_tandemfs_command({"fsck", device})),
          run_command(make_tandemfs_command({"cluster", "up", get_directory()}))}) {
      EXPECT_GT(result.exit_code, 0);
      EXPECT_THAT(result.error_output, HasSubstr(message));
    }
    EXPECT_TRUE(read_file(lun_path) == content);
  }

  void expect_repair_reports(const CommandLine& options, const std::string& message) const {
    const ProcessResult result = run_repair(options);
    EXPECT_EQ(result.exit_code, 1) << result.error_output;
    EXPECT_THAT(result.output, HasSubstr(message));
  }

  void accept_older_volume() const {
    run_checked_command(make_tandemfs_command({"restore", device}));
  }

  const Path lun_path = get_directory() / "lun";
  Path device;
  std::vector<FileDescriptor> device_descriptors;
  LogArea area;
  size_t message_count = 0;
};

TEST_F(LogAreaTest, CheckReadsThroughTheLogAndARestartReplaysIt) {
  crash_new_volume();
  const std::string content = read_file(lun_path);
  EXPECT_THAT(run_fsck().output, HasSubstr("\n20 files"));
  EXPECT_TRUE(read_file(lun_path) == content);
  expect_all_messages();
  EXPECT_THAT(read_log("block"), HasSubstr("replayed"));
}

TEST_F(LogAreaTest, CopyOfTheDeviceIsServedAsAFileAndRestored) {
  crash_new_volume();
  std::filesystem::remove(get_image_path());
  run_checked_command({"cp", "--sparse=always", lun_path, get_image_path()});
  run_checked_command(
      make_tandemfs_command({"take-over", get_image_path(), "--fence-command", "/bin/true"}));
  expect_all_messages();
  const Path log_path = get_image_path().string() + ".log";
  EXPECT_FALSE(exists(log_path));

  stop_cluster();
  restart_processes();
  deliver_messages();
  kill_processes(list_process_names());
  EXPECT_TRUE(exists(log_path));
  expect_all_messages();

  stop_cluster();
  run_checked_command({"dd", "if=" + get_image_path().string(), "of=" + device.string(), "bs=1M",
                       "oflag=direct", "conv=fsync"});
  std::filesystem::remove(get_image_path());
  std::filesystem::create_symlink(device, get_image_path());
  expect_all_messages();
}

TEST_F(LogAreaTest, GroupSyncFirstAppliesTheLog) {
  crash_new_volume();
  write_file(get_config_path(),
             "durability_mode = \"group_sync\"\n" + read_file(get_config_path()));
  expect_all_messages();
  deliver_messages();
  EXPECT_EQ(query_counter("block", "block.storage.logged_bytes"), 0);
  kill_processes(list_process_names());
  expect_all_messages();
}

TEST_F(LogAreaTest, RepairFindsTheLogBehindALostSuperblockAndStamp) {
  crash_new_volume();
  overwrite_range(64, 8, 'x');
  overwrite_range(kImageStampOffset, kSectorBytes, 0);
  EXPECT_THAT(run_repair().error_output, HasSubstr("--restore-stamp"));
  expect_repair_reports({"--restore-stamp"}, "restored from its intent log");
  expect_all_messages();
}

TEST_F(LogAreaTest, CorruptHeaderIsRefusedUntilASalvageThatLosesNothing) {
  crash_new_volume();
  overwrite_range(area.first_address, kSectorBytes, 'x');
  expect_refusals("has a corrupt header");
  expect_repair_reports({"--salvage-log"}, "is corrupt; its intact groups");
  expect_all_messages();
}

TEST_F(LogAreaTest, CorruptHeaderOfAnUnusedAreaIsReplaced) {
  start_new_volume(device);
  stop_cluster();
  overwrite_range(read_image_superblock(device).value().get_log_area().first_address, kBlockBytes,
                  'x');
  expect_all_messages();
}

TEST_F(LogAreaTest, LogOfALaterStateIsRefusedUntilItIsGivenUp) {
  start_new_volume(device);
  stop_cluster();
  const std::string stamp =
      read_range(open_file(lun_path, O_RDONLY), kImageStampOffset, kSectorBytes);
  restart_processes();
  kill_processes(list_process_names());
  write_range(open_file(lun_path, O_WRONLY | O_SYNC), kImageStampOffset, stamp);
  expect_refusals("belongs to an earlier or later state");
  expect_repair_reports({"--salvage-log"}, "its writes are lost");
  accept_older_volume();
  expect_all_messages();
}

TEST_F(LogAreaTest, RepairReportsALogThatWasErasedWithTheSuperblock) {
  crash_new_volume();
  overwrite_range(0, area.first_address + kBlockBytes, 0);
  expect_repair_reports({"--restore-superblock"}, "its writes are lost");
}

TEST_F(LogAreaTest, InterruptedRepairRemembersTheErasedLog) {
  crash_new_volume();
  overwrite_range(0, area.first_address + kBlockBytes, 0);
  const Path copy_path = get_directory() / "copy";
  {
    EventLoop loop(generate_cluster_key());
    const auto image = open_image_file(device, ImageAccess::kExclusive,
                                       {.find_log_area = [&](BlockDevice&) { return area; }})
                           .value();
    ASSERT_TRUE(loop.run(image->flush()));  // Gives up the log, as a repair's first write does.
    run_checked_command({"cp", "--sparse=always", lun_path, copy_path});
  }
  run_checked_command({"dd", "if=" + copy_path.string(), "of=" + device.string(), "bs=1M",
                       "count=16", "oflag=direct"});
  expect_repair_reports({"--restore-superblock"}, "its writes are lost");
}

TEST_F(LogAreaTest, NewVolumeIgnoresTheLogOfAnErasedOne) {
  crash_new_volume();
  overwrite_range(0, kVolumeSignature.size(), 0);
  start_new_volume(device);
  kill_processes(list_process_names());
  expect_all_messages();
}

TEST_F(LogAreaTest, RepairGivesAnEarlierVolumeAnAreaUnderItsMountedNodes) {
  start_new_volume(lun_path);
  EXPECT_THAT(read_log("block"), HasSubstr("has no area for an intent log"));
  kill_processes({"block"});
  const ProcessResult result = run_repair();
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
  EXPECT_THAT(result.output, HasSubstr("reserved 16 MiB of the journals"));
  EXPECT_THAT(run_repair().output, Not(HasSubstr("of the journals")));
  restart_processes();
  deliver_messages();
  EXPECT_GT(query_counter("block", "block.storage.logged_bytes"), 0);
  kill_processes(list_process_names());
  expect_all_messages();
}

// Bug 927. On a device with 4 KiB sectors, a late write of the token would restore an earlier
// stamp.
TEST_F(LogAreaTest, ClaimTokenIsOutsideTheBlockOfTheStamp) {
  const auto read_token = [&](uint64_t offset) {
    return read_file(lun_path).substr(offset, sizeof(uint64_t));
  };
  crash_new_volume();
  const std::string shared_token = read_token(kClaimTokenOffset);
  const std::string separate_token = read_token(kSeparateClaimTokenOffset);
  expect_all_messages();
  EXPECT_EQ(read_token(kClaimTokenOffset), shared_token);
  EXPECT_NE(read_token(kSeparateClaimTokenOffset), separate_token);
}

}  // namespace
}  // namespace tandemfs
