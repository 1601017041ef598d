// What a node loses while it is fenced.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using AbsentNodeTest = FaultFixture;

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
  EXPECT_EQ(get_errno(read(file.get(), &byte, 1)), 0);
  EXPECT_EQ(byte, 'd');
}

TEST_F(AbsentNodeTest, UnlinkedFileSurvivesAPauseAcrossARestartOfTheLockServer) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", "data");
  const Path marker = get_directory() / "open";
  Subprocess reader(
      {"sh", "-c", R"(exec 9<"$1"; : >"$0"; read line; cat <&9)", marker, get_mount(1) / "file"});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  std::filesystem::remove(get_mount(0) / "file");
  pause_process("node-1");
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(reader.wait_for_exit().output, "data");
}

// No server has a connection to the node, as if it were cut off.
TEST_F(AbsentNodeTest, UnlinkedFileWhoseSpaceWasNeededGivesEstaleAndChangesNothing) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", std::string(4 * kMebibyte, 'o'));
  std::promise<void> resume_signal;
  const auto is_open = std::make_shared<std::atomic<bool>>();
  const BackgroundCall call = start_call([=, this, resumed = resume_signal.get_future().share()] {
    const FileDescriptor file = open_file(get_mount(1) / "file", O_RDWR);
    *is_open = true;
    resumed.wait();
    char byte = 0;
    EXPECT_EQ(get_errno(read(file.get(), &byte, 1)), ESTALE);
    EXPECT_EQ(try_write(file, "late"), ESTALE);
    return get_errno(ftruncate(file.get(), 0));
  });
  ASSERT_TRUE(wait_until([&] { return is_open->load(); }));
  std::filesystem::remove(get_mount(0) / "file");
  pause_process("node-1");
  kill_processes({"block", "lock-0"});
  start_daemon("block", {"block-server", get_image_path()});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  const std::string block(256 * kKibibyte, 'n');
  size_t filler_bytes = 0;
  while (try_write(filler, block) == 0) {
    filler_bytes += block.size();
  }
  signal_process("node-1", SIGCONT);
  resume_signal.set_value();
  EXPECT_EQ(wait_for_result(call, 60s), ESTALE);
  EXPECT_TRUE(read_file(get_mount(1) / "filler") == std::string(filler_bytes, 'n'));
}

// The parameter is whether the other node has taken the lock before it crashes with the lock
// server.
class UnprovableLockTest : public ClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(UnprovableLockTest, HolderIsKilledOnlyIfItsLockWasTaken) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .lease = kShortLease});
  const Path marker = get_directory() / "locked";
  Subprocess holder({"flock", get_mount(0) / "lock", "sh", "-c", R"(touch "$0"; cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  if (GetParam()) {
    run_checked_command({"flock", get_mount(1) / "lock", "true"});
  }
  kill_processes({"lock-0", "node-1"});
  std::optional<Subprocess> server(make_tandemfs_command(
      {"lock-server", "--id", "0", "--config", get_config_path(), "--metrics-address", "off"}));
  signal_process("node-0", SIGCONT);
  write_file(get_mount(0) / "file", "served");
  const int exit_code = holder.wait_for_exit().exit_code;
  run_checked_command({"flock", get_mount(0) / "lock", "true"});
  server.reset();
  restart_processes();
  EXPECT_EQ(exit_code, GetParam() ? 128 + SIGKILL : 0);
}

INSTANTIATE_TEST_SUITE_P(Contention, UnprovableLockTest, testing::Bool());

}  // namespace
}  // namespace tandemfs
