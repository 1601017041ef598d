#include "known_bugs/fault_fixture.h"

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

using PausedLaterNodeTest = FaultFixture;

TEST_F(PausedLaterNodeTest, OlderImageIsRefused) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  stop_cluster();
  const Path backup_path = get_directory() / "backup.img";
  run_checked_command({"cp", "--sparse=always", get_image_path(), backup_path});
  restart_processes();
  write_file(get_mount(0) / "message", "body");
  pause_process("node-0");
  terminate_process("lock-0");
  terminate_process("block");
  std::filesystem::rename(backup_path, get_image_path());
  run_checked_command(make_tandemfs_command({"take-over", get_image_path()}));
  start_daemon("block", {"block-server", get_image_path()});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  start_node(1);
  EXPECT_KNOWN_BUG(170, !wait_for_mount(1));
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
