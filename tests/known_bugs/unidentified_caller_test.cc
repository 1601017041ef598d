#include <sys/file.h>

#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using std::chrono::steady_clock;
using testing::AnyOf;

// The test is outside the PID namespace of node 1.
class UnidentifiedCallerTest : public FaultFixture {
 protected:
  void SetUp() override {
    if (!can_create_pid_namespace()) {
      GTEST_SKIP() << "cannot create a PID namespace";
    }
    start_cluster({.node_count = 1, .lock_server_count = 1});
    start_node(1, {}, {"unshare", "--pid", "--fork", "--kill-child"});
    ASSERT_TRUE(wait_for_mount(1));
  }

  // Killing the daemon kills its whole namespace, with the watchdog that would end blocked calls.
  void TearDown() override {
    umount2(get_mount(1).c_str(), MNT_FORCE | MNT_DETACH);
    FaultFixture::TearDown();
  }

  // Opens a name on node 1 for 5 s or until ESTALE, while node 0 unlinks it and calls
  // `create_name`.
  size_t count_stale_opens(int open_flags, const std::function<void(const Path&)>& create_name) {
    const Path remote_path = get_mount(0) / "name";
    const auto deadline = steady_clock::now() + 5s;
    std::atomic<size_t> estale_count = 0;
    run_in_parallel(6, [&](size_t index) {
      while (estale_count == 0 && steady_clock::now() < deadline) {
        if (index < 2) {
          const int error = try_open(get_mount(1) / "name", open_flags);
          ASSERT_THAT(error, AnyOf(0, ESTALE));
          estale_count += error == ESTALE ? 1 : 0;
        } else {
          ASSERT_THAT(get_errno(unlink(remote_path.c_str())), AnyOf(0, ENOENT));
          create_name(remote_path);
        }
      }
    });
    return estale_count;
  }
};

TEST_F(UnidentifiedCallerTest, GetsNoEioForAnotherUsersLostLock) {
  ASSERT_EQ(chmod(get_mount(0).c_str(), 0777), 0);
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
  ASSERT_THAT(error, AnyOf(0, EIO));
  EXPECT_INTERMITTENT_BUG(30, error == 0);
}

TEST_F(UnidentifiedCallerTest, CreatingOpenGivesNoEstaleWhileASymbolicLinkRecurs) {
  write_file(get_mount(0) / "target", "");
  const size_t estale_count = count_stale_opens(O_WRONLY | O_CREAT, [](const Path& path) {
    ASSERT_THAT(get_errno(symlink("target", path.c_str())), AnyOf(0, EEXIST));
  });
  EXPECT_INTERMITTENT_BUG(57, estale_count == 0);
}

TEST_F(UnidentifiedCallerTest, TruncatingOpenGivesNoEstaleWhileAHardLinkRecurs) {
  const Path target = get_mount(0) / "target";
  write_file(target, "");
  const size_t estale_count =
      count_stale_opens(O_WRONLY | O_CREAT | O_TRUNC, [&](const Path& path) {
        ASSERT_THAT(get_errno(link(target.c_str(), path.c_str())), AnyOf(0, EEXIST));
      });
  EXPECT_INTERMITTENT_BUG(57, estale_count == 0);
}

}  // namespace
}  // namespace tandemfs
