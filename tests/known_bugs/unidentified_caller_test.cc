#include <sys/file.h>

#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using UnidentifiedCallerTest = FaultFixture;

TEST_F(UnidentifiedCallerTest, GetsNoEioForAnotherUsersLostLock) {
  if (!can_create_pid_namespace()) {
    GTEST_SKIP() << "cannot create a PID namespace";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  ASSERT_EQ(chmod(get_mount(0).c_str(), 0777), 0);
  start_node(1, {}, {"unshare", "--pid", "--fork", "--kill-child"});
  ASSERT_TRUE(wait_for_mount(1));
  const auto try_write_as_other_user = [&] {
    int error = 0;
    run_as_user({.uid = 5000, .gid = 5000},
                [&] { error = try_write_file(get_mount(1) / "message", "data"); });
    return error;
  };
  ASSERT_EQ(try_write_as_other_user(), 0);
  const Path marker = get_directory() / "locked";
  const Subprocess holder(
      {"flock", get_mount(1) / "lock", "sh", "-c", R"(touch "$0"; cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));

  // The process group contains unshare and the daemon.
  ASSERT_EQ(kill(-get_process_id("node-1"), SIGSTOP), 0);
  EXPECT_EQ(flock(open_file(get_mount(0) / "lock", O_RDONLY).get(), LOCK_EX), 0);
  ASSERT_EQ(kill(-get_process_id("node-1"), SIGCONT), 0);
  const int error = try_write_as_other_user();
  ASSERT_THAT(error, testing::AnyOf(0, EIO));
  EXPECT_INTERMITTENT_BUG(30, error == 0);
}

}  // namespace
}  // namespace tandemfs
