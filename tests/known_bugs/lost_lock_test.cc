#include <csignal>

#include "clients/shared_mappings.h"
#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using ExpiredLockTest = ClusterTest;

// The kernel reports the refused write-back to the file's next caller.
TEST_F(ExpiredLockTest, DiscardedPageOfAKilledHolderFailsNoLaterReader) {
  start_cluster({.node_count = 2, .allows_shared_mappings = true});
  if (!supports_shared_mappings(get_mount(0))) {
    GTEST_SKIP() << "shared mappings need Linux 6.6";
  }
  write_file(get_mount(0) / "data", "valid");
  const Path marker = get_directory() / "locked";
  constexpr const char* kScript = R"py(
import mmap, os, sys
descriptor = os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(descriptor, 1)
os.closerange(descriptor, 1024)
mapping[0] = 1
os.mkdir(sys.argv[1])
sys.stdin.read()
)py";
  Subprocess holder({"flock", "--no-fork", get_mount(0) / "lock", "python3", "-c", kScript, marker,
                     get_mount(0) / "data"});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  get_status(get_mount(0) / "lock");
  ASSERT_EQ(holder.wait_for_exit().exit_code, 128 + SIGKILL);
  EXPECT_INTERMITTENT_BUG(30, run_command({"cat", get_mount(0) / "data"}).exit_code == 0);
}

}  // namespace
}  // namespace tandemfs
