// The volume on dm-thin, which the host's kernel may lack.

#include <gtest/gtest.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr int kEmulatorCrashExitCode = 75;

TEST(ThinDeviceTest, RemovalOfAFileReturnsItsBlocksToThePool) {
  const Path directory = TANDEMFS_GUEST_DIRECTORY;
  const CommandLine command = {directory / "run-command", "6.1", "--",
                               directory / "check-thin-discard", make_tandemfs_command({}).front()};
  ProcessResult result = run_command(command);
  if (result.exit_code == kEmulatorCrashExitCode) {
    result = run_command(command);
  }
  EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
}

}  // namespace
}  // namespace tandemfs
