// Checks that only the node makes, because the kernel has not seen the file or leaves them to it.

#include <sys/xattr.h>

#include <barrier>

#include "cluster/capabilities.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

const User kOwner{5001, 6001};

class CapabilityTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 2});
  }
};

TEST_F(CapabilityTest, RacingCreateOpensNoPrivateFileOfAnotherUser) {
  ASSERT_EQ(chmod(get_mount(0).c_str(), 0777), 0);
  std::barrier step(2);
  const auto open_files = [&](size_t node, int flags, int loser_error) {
    for (int round = 0; round < 500; ++round) {
      const Path path = get_mount(node) / std::to_string(round);
      step.arrive_and_wait();
      const FileDescriptor file(open(path.c_str(), O_CREAT | O_RDWR | flags, 0600));
      if (file) {
        EXPECT_EQ(get_status(file).st_uid, geteuid());
      } else {
        EXPECT_EQ(errno, loser_error);
      }
    }
  };
  run_in_parallel(2, [&](size_t node) {
    if (node == 0) {
      run_without_capabilities([&] { open_files(node, O_TRUNC, EACCES); });
    } else {
      run_as_user(kOwner, [&] { open_files(node, O_EXCL, EEXIST); });
    }
  });
}

TEST_F(CapabilityTest, WriteKeepsSetIdBitsOnlyWithTheCapability) {
  const FileDescriptor file = open_file(get_mount(0) / "program", O_CREAT | O_WRONLY);
  ASSERT_EQ(fchmod(file.get(), 06755), 0);
  ASSERT_EQ(try_write(file, "x"), 0);
  EXPECT_EQ(get_status(file).st_mode & ALLPERMS, 06755);
  run_without_capabilities([&] { ASSERT_EQ(try_write(file, "x"), 0); });
  EXPECT_EQ(get_status(file).st_mode & ALLPERMS, 0755);

  ASSERT_EQ(fchown(file.get(), 0, kOwner.gid), 0);
  ASSERT_EQ(fchmod(file.get(), 02666), 0);
  run_without_capabilities([&] { ASSERT_EQ(try_write(file, "x"), 0); });
  EXPECT_EQ(get_status(file).st_mode & ALLPERMS, 0666);
}

TEST_F(CapabilityTest, ChownClearsSetIdBitsOnlyWithPermissionToChangeTheMode) {
  const FileDescriptor file = open_file(get_mount(0) / "program", O_CREAT | O_WRONLY);
  const auto try_change_group = [&](uint32_t mask) {
    int error = 0;
    run_with_capabilities(mask, [&] { error = get_errno(fchown(file.get(), -1, 0)); });
    return error;
  };
  const vfs_cap_data capabilities{.magic_etc = VFS_CAP_REVISION_2};
  for (const mode_t mode : {04755, 02755, 02666}) {
    ASSERT_EQ(fchown(file.get(), kOwner.uid, kOwner.gid), 0);
    ASSERT_EQ(fchmod(file.get(), mode), 0);
    ASSERT_EQ(fsetxattr(file.get(), "security.capability", &capabilities, XATTR_CAPS_SZ_2, 0), 0);
    EXPECT_EQ(try_change_group(CAP_TO_MASK(CAP_CHOWN)), EPERM);
    EXPECT_EQ(get_status(file).st_mode & ALLPERMS, mode);
    EXPECT_EQ(get_status(file).st_gid, kOwner.gid);
    EXPECT_GT(fgetxattr(file.get(), "security.capability", nullptr, 0), 0);
    EXPECT_EQ(try_change_group(CAP_TO_MASK(CAP_CHOWN) | CAP_TO_MASK(CAP_FOWNER)), 0);
    EXPECT_EQ(get_status(file).st_mode & ALLPERMS, mode & ACCESSPERMS);
    EXPECT_EQ(get_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), ENODATA);
    EXPECT_EQ(try_change_group(CAP_TO_MASK(CAP_CHOWN)), 0);
  }
}

TEST_F(CapabilityTest, ChownThatChangesTheModeKeepsNoSetgidBitForAnotherGroup) {
  const FileDescriptor file = open_file(get_mount(0) / "program", O_CREAT | O_WRONLY);
  ASSERT_EQ(fchmod(file.get(), 06666), 0);
  run_with_capabilities(CAP_TO_MASK(CAP_CHOWN),
                        [&] { ASSERT_EQ(fchown(file.get(), -1, kOwner.gid), 0); });
  EXPECT_EQ(get_status(file).st_mode & ALLPERMS, 0666);
}

TEST_F(CapabilityTest, ChownInAnotherUserNamespaceClearsSetIdBits) {
  const FileDescriptor file = open_file(get_mount(0) / "program", O_CREAT | O_WRONLY);
  ASSERT_EQ(fchown(file.get(), kOwner.uid, kOwner.gid), 0);
  ASSERT_EQ(fchmod(file.get(), 06755), 0);
  const auto error = run_in_user_namespace([&] { return get_errno(fchown(file.get(), 0, 0)); });
  if (!error) {
    GTEST_SKIP() << "user namespaces are unavailable";
  }
  EXPECT_EQ(error, 0);
  EXPECT_EQ(get_status(file).st_mode & ALLPERMS, 0755);
}

TEST_F(CapabilityTest, TrustedAttributesAreListedOnlyWithTheCapability) {
  const FileDescriptor file = open_file(get_mount(0) / "file", O_CREAT | O_WRONLY);
  ASSERT_EQ(fsetxattr(file.get(), "trusted.name", "", 0, 0), 0);
  EXPECT_GT(flistxattr(file.get(), nullptr, 0), 0);
  run_without_capabilities([&] { EXPECT_EQ(flistxattr(file.get(), nullptr, 0), 0); });
}

}  // namespace
}  // namespace tandemfs
