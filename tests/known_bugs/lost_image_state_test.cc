#include <csignal>

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

class LostImageStateTest : public ClusterTest {
 protected:
  void SetUp() override {
    run_checked_command(
        make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "1", "--lock-servers",
                               "1", "--size", "32M", "--durability-mode", "intent_log"}));
  }
};

TEST_F(LostImageStateTest, OlderImageIsRefusedOnAnotherHost) {
  stop_cluster();
  const std::string older_image = read_file(get_image_path());
  restart_processes();
  write_file(get_mount(0) / "message", "body");
  stop_cluster();
  write_file(get_image_path(), older_image);
  run_checked_command({"find", get_directory(), "-maxdepth", "1", "-name", "boot-id-*", "-delete"});
  const ProcessResult start =
      run_command(make_tandemfs_command({"cluster", "up", get_directory()}));
  EXPECT_KNOWN_BUG(11, start.exit_code != 0);
}

// The damage is reported if the journal's header is updated between the rename and the kill.
TEST_F(LostImageStateTest, DamageToTheLastJournalRecordIsReported) {
  const std::string name = "delivered message";
  write_file(get_mount(0) / "temporary", "body");
  ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
  kill_processes({"node-0", "lock-0"});
  signal_process("block", SIGTERM);
  wait_for_process_exit("block");
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const size_t offset = read_contents(image).find(name);
  ASSERT_NE(offset, std::string::npos);
  write_range(image, offset, std::string(name.size(), 0));
  const int exit_code = run_fsck().exit_code;
  write_range(image, offset, name);
  EXPECT_INTERMITTENT_BUG(10, exit_code != 0);
}

// The test stands in for a disk path that delivers a write of the previous owner late.
TEST_F(LostImageStateTest, WriteThatLandsAfterATakeoverUndoesNothing) {
  write_file(get_mount(0) / "message", "old");
  const uint64_t address = get_status(get_mount(0) / "message").st_ino * kSectorBytes;
  stop_cluster();
  const FileDescriptor old_path = open_file(get_image_path(), O_RDWR);
  const std::string delayed_sector = read_range(old_path, address, kSectorBytes);
  run_checked_command(make_tandemfs_command({"take-over", get_image_path()}));
  restart_processes();
  write_range(open_file(get_mount(0) / "message", O_WRONLY), 0, "new and longer");
  stop_cluster();
  write_range(old_path, address, delayed_sector);
  restart_processes();
  EXPECT_KNOWN_BUG(11, read_file(get_mount(0) / "message") == "new and longer");
}

}  // namespace
}  // namespace tandemfs
