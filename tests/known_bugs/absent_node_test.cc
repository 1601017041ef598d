// What a node loses while it is fenced.

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using AbsentNodeTest = ClusterTest;

TEST_F(AbsentNodeTest, UnlinkedFileSurvivesALongPauseOnAFullVolume) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  std::filesystem::remove(get_mount(0) / "file");
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  pause_process("node-1");
  EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  signal_process("node-1", SIGCONT);
  char byte = 0;
  const int error = get_errno(read(file.get(), &byte, 1));
  ASSERT_THAT(error, testing::AnyOf(0, ESTALE));
  EXPECT_INTERMITTENT_BUG(23, error == 0);
}

TEST_F(AbsentNodeTest, UncontendedLockSurvivesACrashOfTheLockServerAndAnotherNode) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path marker = get_directory() / "locked";
  Subprocess holder({"flock", get_mount(0) / "lock", "sh", "-c", R"(touch "$0"; cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  kill_processes({"lock-0", "node-1"});
  std::optional<Subprocess> server(make_tandemfs_command(
      {"lock-server", "--id", "0", "--config", get_config_path(), "--metrics-address", "off"}));
  signal_process("node-0", SIGCONT);
  write_file(get_mount(0) / "file", "served");
  const int exit_code = holder.wait_for_exit().exit_code;
  server.reset();
  restart_processes();
  ASSERT_THAT(exit_code, testing::AnyOf(0, 128 + SIGKILL));
  EXPECT_INTERMITTENT_BUG(24, exit_code == 0);
}

}  // namespace
}  // namespace tandemfs
