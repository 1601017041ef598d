#include "cli/local/process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

namespace tandemfs {
namespace {

class ProcessTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(pid_path_); }

  const std::string pid_path_ = testing::TempDir() + "tandemfs-pid-" + std::to_string(getpid());
};

TEST_F(ProcessTest, StoppedProcessIsRunningAndZombieIsDead) {
  const pid_t pid = spawn_daemon({"sleep", "60"}, "/dev/null", pid_path_).value();
  signal_process(pid_path_, SIGSTOP);
  EXPECT_EQ(get_process_state(pid_path_), ProcessState::kRunning);
  EXPECT_FALSE(spawn_daemon({"true"}, "/dev/null", pid_path_));

  signal_process(pid_path_, SIGKILL);
  EXPECT_NE(get_process_state(pid_path_), ProcessState::kRunning);
  siginfo_t exit_information{};
  ASSERT_EQ(waitid(P_PID, pid, &exit_information, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(get_process_state(pid_path_), ProcessState::kDead);
  EXPECT_EQ(reap_child(pid), "was killed by signal 9");
}

TEST_F(ProcessTest, ReusedPidIsDeadAndIsNotSignalled) {
  const pid_t pid = spawn_process({"sleep", "60"}, "/dev/null").value();
  std::ofstream(pid_path_) << pid << '\n';
  EXPECT_EQ(get_process_state(pid_path_), ProcessState::kDead);
  signal_process(pid_path_, SIGKILL);
  kill(pid, SIGTERM);
  EXPECT_EQ(reap_child(pid), "was killed by signal 15");
}

}  // namespace
}  // namespace tandemfs
