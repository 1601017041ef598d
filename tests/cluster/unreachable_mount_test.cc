// A mount that no path of the node leads to, so that its helper threads cannot reach the kernel's
// inodes.

#include <sys/mount.h>

#include <boost/scope_exit.hpp>

#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using UnreachableMountTest = ClusterTest;

TEST_F(UnreachableMountTest, RemoteChangeOfTheModeFailsNoLookup) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "changed", "data");
  write_file(get_mount(0) / "unchanged", "data");
  const FileDescriptor root = open_file(get_mount(1), O_PATH);
  const FileDescriptor changed = open_file(get_mount(1) / "changed", O_RDONLY);
  int stat_error = 0;
  int lookup_error = 0;
  {
    ASSERT_EQ(mount("cover", get_mount(1).c_str(), "tmpfs", 0, nullptr), 0);
    BOOST_SCOPE_EXIT_ALL(&) { EXPECT_EQ(umount2(get_mount(1).c_str(), MNT_DETACH), 0); };
    ASSERT_EQ(chmod((get_mount(0) / "changed").c_str(), 0400), 0);
    struct stat status{};
    stat_error = get_errno(fstat(changed.get(), &status));
    EXPECT_TRUE(stat_error == EIO || status.st_mode == (S_IFREG | 0400)) << stat_error;
    lookup_error = get_errno(faccessat(root.get(), "changed", R_OK, 0));
    EXPECT_THAT(lookup_error, testing::AnyOf(0, EIO));
    EXPECT_EQ(get_errno(faccessat(root.get(), "unchanged", R_OK, 0)), 0);
  }
  EXPECT_EQ(get_status(changed).st_mode, S_IFREG | 0400);
  EXPECT_KNOWN_BUG(725, stat_error == 0 && lookup_error == 0);
}

TEST_F(UnreachableMountTest, SizeInTheKernelOnlyRisesAndReadsStayRight) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "old");
  const FileDescriptor writer = open_file(get_mount(0) / "file", O_WRONLY);
  const FileDescriptor reader = open_file(get_mount(1) / "file", O_RDONLY);
  ASSERT_EQ(mount("cover", get_mount(1).c_str(), "tmpfs", 0, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { EXPECT_EQ(umount2(get_mount(1).c_str(), MNT_DETACH), 0); };
  write_range(writer, 3, "new");
  EXPECT_EQ(get_kernel_size(reader), 6);
  ASSERT_EQ(ftruncate(writer.get(), 2), 0);
  EXPECT_EQ(get_kernel_size(reader), 6);
  EXPECT_EQ(read_range(reader, 0, 6), "ol");
}

}  // namespace
}  // namespace tandemfs
