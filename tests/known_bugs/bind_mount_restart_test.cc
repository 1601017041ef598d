// A node's process dies while only a bind mount of its mount is left.

#include <sys/mount.h>

#include <boost/scope_exit.hpp>

#include "known_bugs/fault_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using BindMountRestartTest = FaultFixture;

TEST_F(BindMountRestartTest, BindMountOutlivesTheNodeProcess) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "a bind mount needs root";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path path = get_directory() / "bind";
  std::filesystem::create_directory(path);
  ASSERT_EQ(mkdir((get_mount(0) / "directory").c_str(), 0755), 0);
  ASSERT_EQ(mount(get_mount(0).c_str(), path.c_str(), nullptr, MS_BIND, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { umount2(path.c_str(), MNT_FORCE | MNT_DETACH); };
  ASSERT_EQ(umount2(get_mount(0).c_str(), MNT_DETACH), 0);
  crash_node_process("node-0");
  const int result = wait_for_result(start_write(path / "file"), 60s);
  ASSERT_THAT(result, testing::AnyOf(0, ENOTCONN, ECONNABORTED));
  EXPECT_KNOWN_BUG(150, result == 0) << "errno: " << result;
}

}  // namespace
}  // namespace tandemfs
