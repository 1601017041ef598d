// The volume on devices that the host's kernel may lack.

#include <gtest/gtest.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr int kEmulatorCrashExitCode = 75;

// Returns the script's output.
std::string expect_script_succeeds_in_guest(const std::string& script_name) {
  const Path directory = TANDEMFS_GUEST_DIRECTORY;
  const CommandLine command = {directory / "run-command", "6.1", "--", directory / script_name,
                               make_tandemfs_command({}).front()};
  ProcessResult result = run_command(command);
  if (result.exit_code == kEmulatorCrashExitCode) {
    result = run_command(command);
  }
  EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
  return result.output;
}

TEST(ThinDeviceTest, RemovalOfAFileReturnsItsBlocksToThePool) {
  expect_script_succeeds_in_guest("check-thin-discard");
}

TEST(ReservationTest, ArrayAcceptsOnlyTheWritesOfTheOwner) {
  expect_script_succeeds_in_guest("check-reservations");
}

// dm-delay refuses RWF_NOWAIT, as dm-multipath does.
TEST(QueueDepthTest, WritesOverlapOnADeviceThatRefusesNonblockingRequests) {
  const std::string label = "most writes in flight: ";
  const std::string output = expect_script_succeeds_in_guest("measure-queue-depth");
  ASSERT_THAT(output, testing::HasSubstr(label));
  const int queue_depth = std::stoi(output.substr(output.find(label) + label.size()));
  EXPECT_GE(queue_depth, 5);
}

}  // namespace
}  // namespace tandemfs
