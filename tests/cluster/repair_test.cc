// `tandemfs fsck --repair` on real images. tests/unit/repair covers the kinds of damage.

#include <fmt/format.h>

#include "block/storage/reserved_area.h"
#include "cluster/local_cluster.h"
#include "format/inode_pages.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class RepairCommandTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
    std::filesystem::create_directory(get_mount(0) / "inbox");
    write_file(get_mount(0) / "inbox" / "message", "body");
  }

  ProcessResult run_repair(const CommandLine& options = {}) const {
    CommandLine command = make_tandemfs_command({"fsck", "--repair", get_image_path()});
    command.insert(command.end(), options.begin(), options.end());
    return run_command(command);
  }

  void zero_range(uint64_t offset, uint64_t length) const {
    write_range(open_file(get_image_path(), O_RDWR), offset, std::string(length, 0));
  }

  void expect_message_after_restart() {
    restart_processes();
    EXPECT_EQ(read_file(get_mount(1) / "inbox" / "message"), "body");
  }
};

TEST_F(RepairCommandTest, RefusesAVolumeInUse) {
  const ProcessResult result = run_repair();
  EXPECT_EQ(result.exit_code, 8);
  EXPECT_THAT(result.error_output, HasSubstr("in use"));
  EXPECT_EQ(read_file(get_mount(1) / "inbox" / "message"), "body");
}

TEST_F(RepairCommandTest, ReplaysTheIntentLogAndTheJournalsOfACrash) {
  ASSERT_EQ(try_rename(get_mount(0) / "inbox", get_mount(0) / "moved"), 0);
  ASSERT_EQ(try_rename(get_mount(0) / "moved", get_mount(0) / "inbox"), 0);
  kill_processes(list_process_names());
  EXPECT_THAT(run_fsck().output, HasSubstr("2 unreplayed journals"));
  const ProcessResult result = run_repair();
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("0 unreplayed journals"));
  EXPECT_FALSE(std::filesystem::exists(get_image_path().string() + ".log"));
  expect_message_after_restart();
}

TEST_F(RepairCommandTest, LinksFilesOfALostDirectoryPageIntoLostAndFound) {
  const uint64_t directory_address = get_status(get_mount(0) / "inbox").st_ino * kSectorBytes;
  const std::string lost_name =
      fmt::format("lost+found/#{}", get_status(get_mount(0) / "inbox" / "message").st_ino);
  stop_cluster();
  const std::string fields =
      read_range(open_file(get_image_path(), O_RDONLY), directory_address + sizeof(PageHeader),
                 sizeof(InodeFields));
  zero_range(ByteReader(as_byte_span(fields)).read_struct<InodeFields>()->directory_root_address,
             kBlockBytes);
  EXPECT_EQ(run_fsck().exit_code, 4);
  const ProcessResult result = run_repair();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("\"/inbox\": rebuilt"));
  EXPECT_THAT(result.output, HasSubstr(lost_name));
  EXPECT_EQ(run_repair().exit_code, 0);
  restart_processes();
  ASSERT_EQ(try_rename(get_mount(0) / lost_name, get_mount(0) / "inbox" / "message"), 0);
  EXPECT_EQ(read_file(get_mount(1) / "inbox" / "message"), "body");
}

TEST_F(RepairCommandTest, RestoresTheSuperblockOfAGrownVolume) {
  run_checked_command(
      make_tandemfs_command({"grow", "--config", get_config_path(), "--size", "600M"}));
  stop_cluster();
  const std::string summary = run_fsck().output;
  zero_range(0, kMebibyte);
  EXPECT_EQ(run_repair().exit_code, 8);
  EXPECT_EQ(run_repair({"--restore-superblock"}).exit_code, 1);
  EXPECT_EQ(run_fsck().output, summary);
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  expect_message_after_restart();
}

// A copy through NBD has zeros in the reserved area, so its age is unknown.
TEST_F(RepairCommandTest, ImageWithoutAnOwnerRecordNeedsARestore) {
  stop_cluster();
  zero_range(kReservedAreaBegin, kReservedAreaEnd - kReservedAreaBegin);
  EXPECT_EQ(run_repair().exit_code, 0);
  const ProcessResult start =
      run_command(make_tandemfs_command({"cluster", "up", get_directory()}));
  ASSERT_NE(start.exit_code, 0);
  EXPECT_THAT(start.output + start.error_output, HasSubstr("earlier copy"));
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  expect_message_after_restart();
}

TEST_F(RepairCommandTest, RestoresAGrowthThatTheSuperblockHasLost) {
  stop_cluster();
  const std::string sector = read_range(open_file(get_image_path(), O_RDONLY), 0, kSectorBytes);
  restart_processes();
  run_checked_command(
      make_tandemfs_command({"grow", "--config", get_config_path(), "--size", "600M"}));
  stop_cluster();
  const std::string summary = run_fsck().output;
  write_range(open_file(get_image_path(), O_WRONLY), 0, sector);
  EXPECT_EQ(run_repair().exit_code, 1);
  EXPECT_EQ(run_fsck().output, summary);
  expect_message_after_restart();
}

TEST_F(RepairCommandTest, NamesACorruptIntentLogAndATruncatedImage) {
  stop_cluster();
  const Path log_path = get_image_path().string() + ".log";
  write_file(log_path, generate_data(kMebibyte, 1));
  EXPECT_THAT(run_repair().error_output, HasSubstr(log_path.string()));
  std::filesystem::remove(log_path);
  const uint64_t size = std::filesystem::file_size(get_image_path());
  std::filesystem::resize_file(get_image_path(), size - kMebibyte);
  EXPECT_THAT(run_repair().error_output, HasSubstr("smaller than the volume"));
  std::filesystem::resize_file(get_image_path(), size);
  expect_message_after_restart();
}

TEST_F(RepairCommandTest, RestoreSuperblockNeedsRepair) {
  EXPECT_EQ(run_command(make_tandemfs_command({"fsck", "--restore-superblock", get_image_path()}))
                .exit_code,
            16);
}

}  // namespace
}  // namespace tandemfs
