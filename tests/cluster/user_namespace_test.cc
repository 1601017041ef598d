#include <sys/xattr.h>

#include "cluster/capabilities.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using UserNamespaceTest = ClusterTest;

TEST_F(UserNamespaceTest, RootRemovesFileCapabilities) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "setting file capabilities requires root";
  }
  start_cluster({.node_count = 1});
  const FileDescriptor file = open_file(get_mount(0) / "program", O_CREAT | O_WRONLY);
  const vfs_cap_data capabilities{.magic_etc = VFS_CAP_REVISION_2};
  ASSERT_EQ(fsetxattr(file.get(), "security.capability", &capabilities, XATTR_CAPS_SZ_2, 0), 0);
  const auto error = run_in_user_namespace(
      [&] { return get_errno(fremovexattr(file.get(), "security.capability")); });
  if (!error) {
    GTEST_SKIP() << "user namespaces are unavailable";
  }
  EXPECT_EQ(error, 0);
  EXPECT_EQ(get_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), ENODATA);
}

TEST_F(UserNamespaceTest, WriteKeepsTheSetGroupIdBitOnlyIfTheOwnerIsMapped) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "chown requires root";
  }
  start_cluster({.node_count = 1});
  const FileDescriptor file = open_file(get_mount(0) / "file", O_CREAT | O_WRONLY);
  for (const auto& [gid, expected_mode] : {std::pair{5000U, 02666U}, {70000U, 0666U}}) {
    ASSERT_EQ(fchown(file.get(), 5000, gid), 0);
    ASSERT_EQ(fchmod(file.get(), 02666), 0);
    const auto error = run_in_user_namespace([&] { return try_write(file, "x"); });
    if (!error) {
      GTEST_SKIP() << "user namespaces are unavailable";
    }
    EXPECT_EQ(error, 0);
    EXPECT_EQ(get_status(get_mount(0) / "file").st_mode & ALLPERMS, expected_mode);
  }
}

}  // namespace
}  // namespace tandemfs
