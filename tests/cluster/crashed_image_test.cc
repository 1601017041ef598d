// An operator's commands on the image of a crashed cluster, whose latest writes are only in the
// intent log. A refused command changes no byte, and a repair reports every loss.

#include <fmt/ranges.h>

#include "block/block_client.h"
#include "block/storage/log_reader.h"
#include "cli/image.h"
#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "membership/view_record.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class CrashedImageTest : public ClusterTest {
 protected:
  static constexpr size_t kMessageCount = 20;

  void SetUp() override {
    run_checked_command(make_tandemfs_command(
        {"cluster", "up", get_directory(), "--nodes", "1", "--lock-servers", "1",
         "--clock-mode=stoppable", "--size", "32M", "--durability-mode", "intent_log"}));
    for (size_t index = 0; index < kMessageCount; ++index) {
      write_file(get_mount(0) / "temporary", std::to_string(index));
      ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / std::to_string(index)), 0);
    }
    kill_processes(list_process_names());
  }

  // By name, the hashes of the image, its logs and the key.
  std::map<std::string, size_t> hash_files() const {
    std::map<std::string, size_t> hashes;
    for (const std::string& name : list_names(get_directory())) {
      if (name.starts_with("disk.img") || name == "cluster.key") {
        std::string content = read_file(get_directory() / name);
        if (is_image_served && name == "disk.img") {
          content.erase(kRunProgressOffset, kSectorBytes);
        }
        hashes[name] = std::hash<std::string>()(content);
      }
    }
    return hashes;
  }

  void expect_refusal(const CommandLine& arguments, const std::string& message) {
    SCOPED_TRACE(fmt::format("{}", fmt::join(arguments, " ")));
    const auto hashes = hash_files();
    const ProcessResult result =
        Subprocess(make_tandemfs_command(arguments)).wait_for_exit(std::chrono::seconds(60));
    EXPECT_EQ(result.exit_code, arguments.front() == "fsck" ? 8 : 1) << result.output;
    EXPECT_THAT(result.error_output, HasSubstr(message));
    EXPECT_EQ(hash_files(), hashes);
  }

  void expect_mkfs_refusals() {
    expect_refusal({"mkfs", image_path}, "--force destroys it");
    expect_refusal({"mkfs", image_path, "--force", "--size", "1G"}, "omit --size");
    expect_refusal({"mkfs", image_path, "--force", "--nodes", "200"}, "too small");
  }

  void expect_server_and_fsck_refusals(const std::string& message) {
    expect_refusal({"fsck", image_path}, message);
    expect_refusal({"block-server", image_path, "--config", get_config_path(), "--listen",
                    "127.0.0.1:0", "--metrics-address", "off"},
                   message);
    expect_refusal({"cluster", "up", get_directory()}, message);
    expect_refusal({"fsck", "--repair", image_path}, message);
  }

  void expect_all_messages() {
    restart_processes();
    for (size_t index = 0; index < kMessageCount; ++index) {
      EXPECT_EQ(read_file(get_mount(0) / std::to_string(index)), std::to_string(index));
    }
  }

  void expect_salvage_reports(const std::string& message) const {
    const ProcessResult result =
        run_command(make_tandemfs_command({"fsck", "--repair", "--salvage-log", image_path}));
    EXPECT_EQ(result.exit_code, 1) << result.error_output;
    EXPECT_THAT(result.output, HasSubstr(message));
    EXPECT_THAT(result.output, HasSubstr(": repaired"));
  }

  void flush_block_server() const {
    const Settings settings = load_settings({.config_file = get_config_path()}).value();
    EventLoop loop(load_cluster_key(settings).value());
    const auto client =
        loop.run(BlockClient::connect(loop, settings.cluster.block_server, std::chrono::minutes(1)))
            .value();
    for (const uint32_t slot : {uint32_t{0}, kFirstLockServerSlot}) {
      ASSERT_TRUE(loop.run(client->register_writer(loop.run(client->fence(slot)).value())));
    }
    ASSERT_TRUE(loop.run(client->flush()));
  }

  static void flip_bit(const Path& path, uint64_t offset) {
    const FileDescriptor file = open_file(path, O_RDWR);
    std::string byte = read_range(file, offset, 1);
    byte[0] ^= 1;
    write_range(file, offset, byte);
  }

  bool is_image_served = false;
  const Path image_path = get_image_path();
  const Path log_path = image_path.string() + ".log";
  const Path moved_path = get_directory() / "moved";
};

TEST_F(CrashedImageTest, RefusalsKeepTheLog) {
  expect_mkfs_refusals();
  expect_refusal({"keygen", get_directory() / "cluster.key"}, "exists");
  expect_refusal({"cluster", "up", get_directory(), "--nodes", "200"}, "formatted for at most");
  // The log in place of the image.
  expect_refusal({"mkfs", log_path}, "other data");
  expect_refusal({"take-over", log_path}, "not a tandemfs volume");
  expect_refusal({"fsck", "--repair", log_path}, "not a tandemfs volume");
  expect_all_messages();
}

TEST_F(CrashedImageTest, LogFitsAgainAfterRefusalsInItsAbsence) {
  std::filesystem::rename(log_path, moved_path);
  expect_mkfs_refusals();
  ASSERT_FALSE(HasFailure());
  expect_server_and_fsck_refusals("incomplete without its intent log");
  std::filesystem::rename(moved_path, log_path);
  expect_all_messages();
}

TEST_F(CrashedImageTest, NoNewImageReplacesTheLogOfAnAbsentOne) {
  std::filesystem::rename(image_path, moved_path);
  for (const char* size : {"1M", "32M"}) {
    expect_refusal({"mkfs", image_path, "--size", size}, "intent log of an earlier image");
  }
  expect_refusal({"cluster", "up", get_directory()}, "intent log of an earlier image");
  std::filesystem::rename(moved_path, image_path);
  expect_all_messages();
}

TEST_F(CrashedImageTest, CorruptOwnerRecordNeedsATakeover) {
  flip_bit(image_path, kOwnerRecordOffset + 8);
  const std::string message = "owner record is corrupt";
  expect_refusal({"fsck", "--repair", image_path}, message);
  expect_refusal({"mkfs", "--force", image_path}, message);
  expect_refusal({"cluster", "up", get_directory()}, message);
  run_checked_command(make_tandemfs_command({"take-over", image_path}));
  expect_all_messages();
}

TEST_F(CrashedImageTest, RefusalsOfAServedImageChangeNothing) {
  // With no other process and no log, the server writes only its progress sector.
  is_image_served = true;
  run_checked_command(
      make_tandemfs_command({"cluster", "up", get_directory(), "--durability-mode", "group_sync"}));
  kill_processes({"node-0", "lock-0"});
  const auto make_grow_arguments = [this](const std::string& size) {
    return CommandLine{"grow", "--config", get_config_path(), "--size", size};
  };
  flush_block_server();
  expect_refusal(make_grow_arguments("16M"), "cannot shrink");
  expect_refusal(make_grow_arguments("1T"), "allows at most");
  expect_refusal({"mkfs", "--force", image_path}, "in use");
  expect_refusal({"fsck", "--repair", "--salvage-log", image_path}, "in use");
  expect_refusal({"take-over", image_path}, "in use");
  expect_all_messages();
}

TEST_F(CrashedImageTest, RefusedRepairOfAnInvalidSuperblockKeepsTheLog) {
  flip_bit(image_path, 0);
  expect_refusal({"fsck", "--repair", image_path}, "--restore-superblock");
  flip_bit(image_path, 0);
  expect_all_messages();
}

TEST_F(CrashedImageTest, TruncatedImageIsRefused) {
  run_checked_command(make_tandemfs_command({"fsck", "--repair", image_path}));
  const std::string content = read_file(image_path);
  std::filesystem::resize_file(image_path, content.size() - kMebibyte);
  expect_server_and_fsck_refusals("smaller than the volume");
  write_file(image_path, content);
}

TEST_F(CrashedImageTest, LogOfAnotherStateIsNeverApplied) {
  flip_bit(image_path, kImageStampOffset);
  flip_bit(image_path, kImageStampOffset + 1);
  const std::string message = "earlier or later state";
  expect_server_and_fsck_refusals(message);
  expect_refusal({"fsck", "--repair", "--salvage-log", image_path}, message);
  expect_refusal({"mkfs", "--force", image_path}, message);
  flip_bit(image_path, kImageStampOffset);
  flip_bit(image_path, kImageStampOffset + 1);
  expect_all_messages();
}

TEST_F(CrashedImageTest, FlippedBitInTheStampLosesNothing) {
  flip_bit(image_path, kImageStampOffset);
  expect_all_messages();
}

TEST_F(CrashedImageTest, ZeroedStampLosesNothing) {
  write_range(open_file(image_path, O_RDWR), kImageStampOffset, std::string(kSectorBytes, '\0'));
  expect_server_and_fsck_refusals("--restore-stamp");
  const ProcessResult result =
      run_command(make_tandemfs_command({"fsck", "--repair", "--restore-stamp", image_path}));
  EXPECT_EQ(result.exit_code, 1) << result.error_output;
  EXPECT_THAT(result.output, HasSubstr("stamp was lost"));
  expect_all_messages();
}

TEST_F(CrashedImageTest, ZeroedStartOfTheImageLosesNothing) {
  write_range(open_file(image_path, O_RDWR), 0, std::string(kReservedAreaEnd, '\0'));
  const ProcessResult result = run_command(make_tandemfs_command(
      {"fsck", "--repair", "--restore-superblock", "--restore-stamp", image_path}));
  EXPECT_EQ(result.exit_code, 1) << result.error_output;
  run_checked_command(make_tandemfs_command({"restore", image_path}));
  expect_all_messages();
}

TEST_F(CrashedImageTest, IntactStampOfAnotherLogIsNotRestored) {
  const auto image = open_file(image_path, FileAccess::kReadWrite).value();
  const ImageStamp stamp = read_image_stamp(*image).value();
  ImageStamp other_stamp = stamp;
  ++other_stamp.log_id;
  ASSERT_TRUE(write_image_stamp(*image, other_stamp, Durability::kDurable));
  const auto log = open_file(log_path, FileAccess::kReadOnly).value();
  const auto reader = LogReader::open(*log, *image, /*restores_stamp=*/true);
  EXPECT_EQ(reader ? 0 : reader.error().code, EXDEV);
  ASSERT_TRUE(write_image_stamp(*image, stamp, Durability::kDurable));
}

TEST_F(CrashedImageTest, ZeroedLogHeaderLosesNothing) {
  write_range(open_file(log_path, O_WRONLY), 0, std::string(kSectorBytes, 0));
  const std::string log = read_file(log_path);
  expect_server_and_fsck_refusals(log_path);
  expect_mkfs_refusals();
  expect_salvage_reports("is corrupt");
  EXPECT_TRUE(read_file(log_path.string() + ".damaged") == log);
  expect_all_messages();
}

TEST_F(CrashedImageTest, RepairWithOnlyTheHeaderOfTheLogReportsTheLoss) {
  std::filesystem::resize_file(log_path, kBlockBytes);
  expect_refusal({"fsck", "--repair", image_path}, "--salvage-log");
  expect_salvage_reports("writes are lost");
}

TEST_F(CrashedImageTest, RepairWithoutTheLogReportsTheLoss) {
  std::filesystem::remove(log_path);
  expect_refusal({"fsck", "--repair", image_path}, "--salvage-log");
  expect_salvage_reports("is missing; its writes are lost");
}

}  // namespace
}  // namespace tandemfs
