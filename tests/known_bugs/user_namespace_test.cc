#include <sys/xattr.h>

#include "cluster/capabilities.h"
#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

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
  EXPECT_KNOWN_BUG(152, error == 0);
}

}  // namespace
}  // namespace tandemfs
