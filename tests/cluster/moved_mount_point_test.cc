// The path on which a node has mounted no longer leads to its mount.

#include <sys/mount.h>
#include <sys/stat.h>

#include <boost/scope_exit.hpp>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

using MovedMountPointTest = FaultFixture;

TEST_F(MovedMountPointTest, MountBelowARenamedDirectoryOutlivesTheNodeProcess) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "");
  const Path old_parent = get_mount(0).parent_path();
  const Path new_parent = get_directory() / "moved";
  const Path path = new_parent / get_mount(0).filename() / "file";
  fs::rename(old_parent, new_parent);
  BOOST_SCOPE_EXIT_ALL(&) { EXPECT_EQ(try_rename(new_parent, old_parent), 0); };
  crash_node_process("node-0");
  EXPECT_EQ(wait_for_result(start_write(path), 60s), 0);
}

// The parameter is the source of the bind mount, relative to the volume's root.
class SoleBindMountTest : public FaultFixture, public testing::WithParamInterface<const char*> {};

TEST_P(SoleBindMountTest, AnswersAfterARemoteChmodOfItsRoot) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path path = get_directory() / "bind";
  fs::create_directory(path);
  fs::create_directory(get_mount(0) / "directory");
  ASSERT_EQ(mount((get_mount(0) / GetParam()).c_str(), path.c_str(), nullptr, MS_BIND, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { umount2(path.c_str(), MNT_FORCE | MNT_DETACH); };
  ASSERT_EQ(umount2(get_mount(0).c_str(), MNT_DETACH), 0);
  ASSERT_EQ(chmod((get_mount(1) / GetParam()).c_str(), 0711), 0);
  EXPECT_EQ(wait_for_result(start_write(path / "file"), 60s), 0);
  kill_processes({"node-0"});
}

INSTANTIATE_TEST_SUITE_P(Sources, SoleBindMountTest, testing::Values(".", "directory"));

}  // namespace
}  // namespace tandemfs
