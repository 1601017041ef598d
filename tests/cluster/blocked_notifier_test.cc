// On Linux 6.1 and 6.12, a notifier that waits for a locked page survives SIGKILL, and keeps the
// FUSE connection alive.

#include <fmt/format.h>
#include <sys/mount.h>

#include "cluster/kernel_directory_lock.h"
#include "cluster/kernel_version.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

pid_t get_only_child_id(pid_t process_id) {
  return std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
}

class BlockedNotifierTest : public FaultFixture {
 protected:
  // Pauses node 0 during a page fault. At the end of the lease, its notifier waits for that page.
  void SetUp() override {
    constexpr const char* kScript = R"py(
import mmap, os, sys, time
path, mapped_marker, paused_marker = sys.argv[1:]
mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping[0]
os.mkdir(mapped_marker)
while not os.path.exists(paused_marker):
    time.sleep(0.01)
mapping[-1]
)py";
    FaultFixture::SetUp();
    write_file(get_config_path(), "lease = '4s'\n");
    start_cluster({.node_count = 1, .lock_server_count = 1});
    notifier_id = get_only_child_id(get_process_id("node-0"));
    watchdog_id = get_only_child_id(notifier_id);
    write_file(path, "data");
    std::filesystem::resize_file(path, 64 * kMebibyte);
    reader_.emplace(CommandLine{"python3", "-c", kScript, path, get_directory() / "mapped",
                                get_directory() / "paused"});
    ASSERT_TRUE(wait_until([&] { return exists(get_directory() / "mapped"); }));
    pause_process("node-0");
    write_file(get_directory() / "paused", "");
    ASSERT_TRUE(wait_for_thread('D', "fuse_reverse_inval_inode", std::to_string(notifier_id)));
    call = start_write(get_mount(0) / "other");
  }

  void TearDown() override {
    umount2(get_mount(0).c_str(), MNT_FORCE | MNT_DETACH);
    FaultFixture::TearDown();
  }

  const Path path = get_mount(0) / "file";
  pid_t notifier_id = 0;
  pid_t watchdog_id = 0;
  BackgroundCall call;

 private:
  std::optional<Subprocess> reader_;
};

TEST_F(BlockedNotifierTest, WatchdogEndsTheCallsIfTheOtherProcessesAreKilled) {
  ASSERT_EQ(kill(notifier_id, SIGKILL), 0);
  kill_processes({"node-0"});
  EXPECT_THAT(wait_for_result(call, 30s), testing::AnyOf(ENOTCONN, ECONNABORTED));
}

TEST_F(BlockedNotifierTest, NextMountEndsTheCallsIfAllProcessesAreKilled) {
  ASSERT_EQ(kill(watchdog_id, SIGKILL), 0);
  ASSERT_EQ(kill(notifier_id, SIGKILL), 0);
  kill_processes({"node-0"});
  if (is_kernel_older_than("6.13")) {
    EXPECT_EQ(wait_for_result(call, 1s), kStillBlocked);
  }
  write_file(get_directory() / "log/node-0.log", "");
  start_daemon("node-0", {"mount", get_mount(0), "--id", "0"});
  ASSERT_TRUE(wait_for_mount(0));
  EXPECT_THAT(wait_for_result(call, 30s), testing::AnyOf(ENOTCONN, ECONNABORTED));
  EXPECT_EQ(read_range(open_file(path, O_RDONLY), 0, 4), "data");
}

}  // namespace
}  // namespace tandemfs
