// State that the kernel keeps without asking the node.

#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;

class KernelDirectoryStateTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    local = get_mount(0);
    remote = get_mount(1);
    create_directories(local / "a/inner");
    create_directories(local / "b/inner");
  }

  Path local;
  Path remote;
};

TEST_F(KernelDirectoryStateTest, WorkingDirectoryHasNoOldPathOnAPausedNode) {
  Path path;
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    std::filesystem::current_path(local / "a");
    pause_process("node-0");
    EXPECT_EQ(try_rename(remote / "a", remote / "c"), 0);
    std::error_code error;
    path = std::filesystem::current_path(error);
    signal_process("node-0", SIGCONT);
  });
  EXPECT_KNOWN_BUG(30, path != local / "a");
}

// No further request follows the lookup of the last component for O_PATH.
TEST_F(KernelDirectoryStateTest, MountSurvivesAnExchangeDuringLookups) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  bool is_mounted = true;
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "a/inner");
    write_file(local / "a/inner/file", "");
    const std::jthread walker([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(try_open(local / "a", O_PATH), 0);
      }
    });
    for (int round = 0; round < 20 && is_mounted; ++round) {
      ASSERT_EQ(try_rename(remote / "a", remote / "b", RENAME_EXCHANGE), 0);
      is_mounted = std::filesystem::exists(local / (round % 2 == 0 ? "b" : "a") / "inner/file");
    }
  });
  EXPECT_INTERMITTENT_BUG(59, is_mounted);
}

}  // namespace
}  // namespace tandemfs
