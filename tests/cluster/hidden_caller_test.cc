// Races of callers in containers, and of 32-bit programs.

#include <sched.h>

#include <atomic>

#include "cluster/caller_32.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

class HiddenCallerTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2, .lock_server_count = 1}); }

  const uint64_t round_count = select_size(100, 2000);
};

TEST_F(HiddenCallerTest, LockingByMkdirInContainersGivesNoEstale) {
  run_in_parallel(6, [&](size_t index) {
    const Path lock = get_mount(index % 2) / "lock";
    ASSERT_EQ(unshare(CLONE_NEWPID), 0);
    const auto repeat_locking = [&] {
      int error = 0;
      for (uint64_t round = 0; round < 3 * round_count && (error == 0 || error == EEXIST);
           ++round) {
        error = get_errno(mkdir(lock.c_str(), 0755) == 0 ? rmdir(lock.c_str()) : -1);
      }
      return error;
    };
    EXPECT_THAT(run_in_child(repeat_locking), AnyOf(0, EEXIST));
  });
}

#ifdef __x86_64__
TEST_F(HiddenCallerTest, WritesOfA32BitProgramAtTheEndGiveNoEintr) {
  if (!Caller32::is_supported()) {
    GTEST_SKIP() << "the kernel runs no 32-bit programs";
  }
  write_file(get_mount(0) / "file", "");
  std::atomic<uint32_t> next_offset = 0;
  run_in_parallel(2, [&](size_t node) {
    const FileDescriptor file = open_file(get_mount(node) / "file", O_WRONLY);
    const Caller32 caller;
    for (uint64_t round = 0; round < 5 * round_count && !HasFailure(); ++round) {
      EXPECT_EQ(caller.write_at_offset(file.get(), "x", next_offset++), 1);
    }
  });
  EXPECT_EQ(read_file(get_mount(0) / "file"), std::string(next_offset, 'x'));
}
#endif

}  // namespace
}  // namespace tandemfs
