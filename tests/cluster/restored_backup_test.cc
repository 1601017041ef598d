// A backup is served while node 0, which has used a later state, stays mounted. The servers have
// lost their state directories, so only that node can tell.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class RestoredBackupTest : public FaultFixture {
 protected:
  static void copy_image(const Path& image_path, const Path& output_directory) {
    std::filesystem::create_directory(output_directory);
    run_checked_command(
        {"sh", "-c", R"(cp --sparse=always "$0"* "$1")", image_path, output_directory});
  }

  void serve_copy(const Path& directory) {
    copy_image(directory / get_image_path().filename(), get_directory());
    run_checked_command(
        {"sh", "-c", R"(rm "$0"/boot-id-* && rm --force "$0"/mark-*)", get_directory()});
    start_daemon("block", {"block-server", get_image_path()});
  }

  void expect_refusal_after_node_restart() {
    terminate_process("lock-0");
    terminate_process("block");
    crash_node_process("node-0");
    serve_copy(backup_directory);
    ASSERT_TRUE(wait_for_log("node-0", "has lost acknowledged writes"));
    start_daemon("lock-0", {"lock-server", "--id", "0"});
    ASSERT_TRUE(wait_for_log("lock-0", "writes that node 0 knows as durable"));
    start_node(1);
    EXPECT_FALSE(wait_for_mount(1, 4s));
  }

  const Path backup_directory = get_directory() / "backup";
};

TEST_F(RestoredBackupTest, RestartedNodeMakesTheClusterRefuseACopyFromACleanStop) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  stop_cluster();
  copy_image(get_image_path(), backup_directory);
  restart_processes();
  write_file(get_mount(0) / "message", "durable");
  expect_refusal_after_node_restart();
}

TEST_F(RestoredBackupTest, RestartedNodeMakesTheClusterRefuseASnapshotOfTheSameRun) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  pause_process("block");
  copy_image(get_image_path(), backup_directory);
  signal_process("block", SIGCONT);
  write_file(get_mount(0) / "message", "durable");
  expect_refusal_after_node_restart();
}

TEST_F(RestoredBackupTest, CurrentImageIsServedOnceTheNodeOfTheOlderOneHasStopped) {
  const Path current_directory = get_directory() / "current";
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  stop_cluster();
  copy_image(get_image_path(), backup_directory);
  restart_processes();
  write_file(get_mount(0) / "message", "durable");
  pause_process("node-0");
  terminate_process("lock-0");
  terminate_process("block");
  copy_image(get_image_path(), current_directory);
  serve_copy(backup_directory);
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  signal_process("node-0", SIGCONT);
  ASSERT_TRUE(wait_for_log("lock-0", "writes that node 0 knows as durable"));
  kill_processes({"node-1"});
  terminate_process("lock-0");  // Its mark is now that of the older image.
  terminate_process("block");
  serve_copy(current_directory);
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  ASSERT_EQ(wait_for_result(start_read(get_mount(0) / "message"), 60s), 0);
  EXPECT_EQ(read_file(get_mount(0) / "message"), "durable");
}

}  // namespace
}  // namespace tandemfs
