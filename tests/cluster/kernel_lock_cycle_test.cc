// Calls that hold a kernel lock while their request waits for an update of a kernel's attributes.

#include <sys/mount.h>

#include <atomic>

#include "cluster/blocked_write.h"

namespace tandemfs {
namespace {

class KernelLockCycleTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "chown and mount require root";
    }
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(remote / "file", "");
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
};

// The lookup of unlink holds the root's i_rwsem.
TEST_F(KernelLockCycleTest, UnlinkOfAnOpenFileInTheRootFollowsARemoteChmod) {
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  ASSERT_EQ(chmod((remote / "file").c_str(), 0600), 0);
  EXPECT_EQ(get_errno(unlink((local / "file").c_str())), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.failed_permission_updates"), 0);
}

// link holds the root's i_rwsem and waits for the file's, which lseek holds. A remount drops the
// unused dentries, as memory pressure does.
TEST_F(KernelLockCycleTest, SeekBesideALinkInTheRootFollowsRemoteTruncations) {
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  std::atomic<int> round = 0;
  const std::vector<std::function<void()>> calls = {
      [&] { EXPECT_EQ(truncate((remote / "file").c_str(), ++round % 2), 0); },
      [&] { EXPECT_THAT(lseek(file.get(), 0, SEEK_END), testing::AnyOf(0, 1)); },
      [&] {
        EXPECT_EQ(
            mount(nullptr, local.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV, nullptr), 0);
        EXPECT_EQ(get_errno(link((local / "file").c_str(), (local / "link").c_str())), 0);
        EXPECT_EQ(unlink((local / "link").c_str()), 0);
      }};
  run_in_parallel(calls.size(), [&](size_t index) {
    while (round < 100 && !HasFailure()) {
      calls[index]();
    }
  });
}

TEST_F(KernelLockCycleTest, RemoteTruncationDoesNotWaitForTheRootLock) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  truncate_while_root_is_locked(local, remote);
  EXPECT_EQ(query_counter("node-0", "fuse.size_update_timeouts"), 0);
}

// link holds the root's i_rwsem and can wait for a fill, which reads the kernel's size.
TEST_F(KernelLockCycleTest, SendfileBesideALinkInTheRootCausesNoTimeout) {
  const FileDescriptor writer = open_file(remote / "file", O_CREAT | O_WRONLY);
  const FileDescriptor reader = open_file(local / "file", O_RDONLY);
  const FileDescriptor sink = open_file("/dev/null", O_WRONLY);
  const std::vector<std::function<void()>> calls = {
      [&] {
        EXPECT_EQ(ftruncate(writer.get(), 20000), 0);
        EXPECT_EQ(ftruncate(writer.get(), 5000), 0);
      },
      [&] {
        off_t offset = 0;
        EXPECT_EQ(get_errno(sendfile(sink.get(), reader.get(), &offset, 20000)), 0);
      },
      [&] {
        EXPECT_EQ(
            mount(nullptr, local.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV, nullptr), 0);
      },
      [&] {
        EXPECT_EQ(get_errno(link((local / "file").c_str(), (local / "link").c_str())), 0);
        EXPECT_EQ(unlink((local / "link").c_str()), 0);
      }};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  run_in_parallel(calls.size(), [&](size_t index) {
    while (std::chrono::steady_clock::now() < deadline && !HasFailure()) {
      calls[index]();
    }
  });
  EXPECT_EQ(query_counter("node-0", "fuse.size_update_timeouts"), 0);
}

// The kernel accepts no new owner during fallocate, whose new size waited for chown's i_rwsem.
TEST_F(KernelLockCycleTest, ChownBesideARemoteAllocationCausesNoTimeout) {
  constexpr int kRoundCount = 50;
  const FileDescriptor local_file = open_file(local / "file", O_RDWR);
  const FileDescriptor remote_file = open_file(remote / "file", O_RDWR);
  run_in_parallel(2, [&](size_t thread) {
    for (int round = 0; round < kRoundCount; ++round) {
      ASSERT_EQ(get_errno(thread == 0 ? fchown(local_file.get(), 5000 + round, 0)
                                      : fallocate(remote_file.get(), 0, round, 1)),
                0);
    }
  });
  EXPECT_EQ(lseek(local_file.get(), 0, SEEK_END), kRoundCount);
  EXPECT_EQ(query_counter("node-0", "fuse.size_update_timeouts"), 0);
}

}  // namespace
}  // namespace tandemfs
