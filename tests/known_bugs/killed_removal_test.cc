#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using KilledRemovalTest = ClusterTest;

// The bug needs Linux 6.1 or 6.12, and a kill while RMDIR is queued.
TEST_F(KilledRemovalTest, MountSurvivesKillsOfFailingRemovals) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path directory = get_mount(0) / "box";
  create_directories(directory / "mounted");
  bool is_mounted = true;
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(directory / "mounted");
    write_file(directory / "mounted/file", "");
    for (int round = 0; round < 40 && is_mounted; ++round) {
      const pid_t child = fork();
      ASSERT_GE(child, 0);
      if (child == 0) {
        while (rmdir(directory.c_str()) != 0) {
        }
        _exit(1);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10 + round));
      pause_process("node-0");
      kill(child, SIGKILL);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      signal_process("node-0", SIGCONT);
      ASSERT_EQ(waitpid(child, nullptr, 0), child);
      is_mounted = exists(directory / "mounted/file");
    }
  });
  EXPECT_INTERMITTENT_BUG(171, is_mounted);
}

}  // namespace
}  // namespace tandemfs
