// The storage damages the journal of a node that has crashed.

#include <csignal>

#include "cli/image.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class DamagedJournalTest : public ClusterTest {
 protected:
  void SetUp() override {
    run_checked_command(make_tandemfs_command(
        {"cluster", "up", get_directory(), "--nodes", "1", "--lock-servers", "1",
         "--clock-mode=stoppable", "--size", "32M", "--durability-mode", "intent_log"}));
  }

  void deliver_and_crash(bool has_later_record = false) {
    write_file(get_mount(0) / "temporary", "body");
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
    if (has_later_record) {
      write_file(get_mount(0) / "later", "body");
    }
    kill_processes({"node-0", "lock-0"});
    signal_process("block", SIGTERM);
    wait_for_process_exit("block");
  }

  const std::string name = "delivered message";
};

TEST_F(DamagedJournalTest, DamageToOneCopyOfTheLastRecordIsCorrected) {
  deliver_and_crash();
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const size_t offset = read_contents(image).find(name);
  ASSERT_NE(offset, std::string::npos);
  write_range(image, round_down(offset, kBlockBytes), std::string(kBlockBytes, 0));
  EXPECT_EQ(run_fsck().exit_code, 0);
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / name), "body");
}

TEST_F(DamagedJournalTest, DamageToBothCopiesOfARecordIsReported) {
  deliver_and_crash(/*has_later_record=*/true);
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const std::string contents = read_contents(image);
  const size_t offset = contents.find(name);
  ASSERT_NE(offset, std::string::npos);
  write_range(image, offset, std::string(name.size(), 0));
  const uint64_t mirror_distance =
      read_image_superblock(get_image_path()).value().journal_bytes / 2;
  ASSERT_EQ(contents.substr(offset + mirror_distance, name.size()), name);
  write_range(image, offset + mirror_distance, std::string(name.size(), 0));
  const ProcessResult check = run_fsck();
  if (check.exit_code == 0) {  // Correct only if a checkpoint has followed the rename.
    restart_processes();
    EXPECT_EQ(read_file(get_mount(0) / name), "body");
    return;
  }
  write_range(image, offset, name);
  EXPECT_THAT(check.output, HasSubstr("states that it was durable"));
}

TEST_F(DamagedJournalTest, StaleHeaderIsReportedAndRepaired) {
  constexpr uint64_t kHeaderAddress = 64 * kKibibyte;  // Of slot 0.
  stop_cluster();
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const std::string earlier_block = read_range(image, kHeaderAddress, kBlockBytes);
  restart_processes();
  deliver_and_crash();
  write_range(image, kHeaderAddress, earlier_block);
  EXPECT_THAT(run_fsck().output, HasSubstr("is stale"));
  EXPECT_EQ(run_command(make_tandemfs_command({"fsck", "--repair", get_image_path()})).exit_code,
            1);
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / name), "body");
}

TEST_F(DamagedJournalTest, RepairOfATruncatedImageStatesItsSizeAndKeepsTheLog) {
  write_file(get_mount(0) / name, "body");
  kill_processes(list_process_names());
  const uint64_t size = std::filesystem::file_size(get_image_path());
  std::filesystem::resize_file(get_image_path(), size - kMebibyte);
  for (const CommandLine& arguments :
       {CommandLine{"fsck", "--repair", get_image_path()},
        CommandLine{"fsck", "--repair", "--salvage-log", get_image_path()}}) {
    const ProcessResult repair = run_command(make_tandemfs_command(arguments));
    EXPECT_EQ(repair.exit_code, 8);
    EXPECT_THAT(repair.error_output, HasSubstr(std::to_string(size)));
  }
  std::filesystem::resize_file(get_image_path(), size);
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / name), "body");
}

}  // namespace
}  // namespace tandemfs
