// Permission checks that need the caller's true credentials, which only the kernel has.

#include <sys/syscall.h>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;

constexpr gid_t kGroupId = 6002;
const User kMember{5001, 6001, {kGroupId}};
const User kOutsider{5001, 6001};

class CredentialsTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 1});
    ASSERT_EQ(chmod(get_mount(0).c_str(), 0755), 0);
    create_group_file("granted", 0060);
    create_group_file("denied", 0006);
  }

  void create_group_file(const Path& name, mode_t mode, uid_t uid = 0) {
    const FileDescriptor file = open_file(get_mount(0) / name, O_CREAT);
    ASSERT_EQ(fchown(file.get(), uid, kGroupId), 0);
    ASSERT_EQ(fchmod(file.get(), mode), 0);
  }
};

// The worker thread keeps the groups that its process had when it started.
TEST_F(CredentialsTest, IoUringUsesTheGroupsOfEachSubmission) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is disabled";
  }
  run_in_parallel(1, [&](size_t) {
    // Unlike the functions of libc, these change only the calling thread, which keeps CAP_SETGID.
    syscall(SYS_setfsuid, kMember.uid);
    IoUring ring;
    const auto try_open_by_ring = [&](const Path& path) {
      const int result = ring.run_operation([&](io_uring_sqe* entry) {
        io_uring_prep_openat(entry, AT_FDCWD, path.c_str(), O_RDWR | O_CLOEXEC, 0);
      });
      return FileDescriptor(result) ? 0 : -result;
    };
    for (const bool is_member : {true, false, true}) {
      ASSERT_EQ(syscall(SYS_setgroups, is_member ? 1 : 0, &kGroupId), 0);
      EXPECT_EQ(try_open_by_ring(get_mount(0) / "granted"), is_member ? 0 : EACCES);
      EXPECT_EQ(try_open_by_ring(get_mount(0) / "denied"), is_member ? EACCES : 0);
    }
  });
}

// Up to Linux 6.12, the kernel invalidates a dentry whose LOOKUP fails with EACCES.
TEST_F(CredentialsTest, DeniedStatKeepsMountsAndWorkingDirectories) {
  const Path base = get_mount(0) / "private";
  create_directories(base / "mounted");
  create_directories(base / "working");
  ASSERT_EQ(chmod(base.c_str(), 0700), 0);
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(base / "mounted");
    write_file(base / "mounted/file", "data");
    ASSERT_EQ(chdir((base / "working").c_str()), 0);
    run_as_user(kOutsider, [&] {
      struct stat status{};
      EXPECT_EQ(get_errno(stat((base / "mounted").c_str(), &status)), EACCES);
      EXPECT_EQ(get_errno(stat((base / "working").c_str(), &status)), EACCES);
    });
    EXPECT_EQ(std::filesystem::current_path(), base / "working");
    EXPECT_EQ(read_file(base / "mounted/file"), "data");
  });
}

using PermissionCheckTest = ClusterTest;

// The nodes alternate, so that neither has the times in its cache.
TEST_F(PermissionCheckTest, DeliveryIntoASharedDirectoryFetchesNoDirectoryTimes) {
  start_cluster({.node_count = 2});
  const Path mailbox = get_mount(0) / "mailbox";
  create_directories(mailbox / "tmp");
  create_directories(mailbox / "new");
  const uint64_t stat_count = query_counter("node-0", "fuse.busy_directory_stats");
  for (int index = 0; index < 50; ++index) {
    const Path base = get_mount(index % 2) / "mailbox";
    write_file(base / "tmp/message", "body");
    ASSERT_EQ(try_rename(base / "tmp/message", base / "new" / std::to_string(index)), 0);
  }
  EXPECT_EQ(query_counter("node-0", "fuse.busy_directory_stats"), stat_count);
  EXPECT_GT(query_counter("node-0", "fuse.directory_permission_checks"), 0);
}

}  // namespace
}  // namespace tandemfs
