// Calls that race with another node, and must not need more than the kernel's one restart.

#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/random_directory_changes.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::AnyOf;
using testing::ElementsAre;

class RestartedCallTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    local = get_mount(0);
    remote = get_mount(1);
  }

  Path local;
  Path remote;
};

// A mount on the mount point keeps the helper thread from following the moves, so each moved
// directory keeps two dentries.
TEST_F(RestartedCallTest, RenameBetweenEqualNamesOfMovedDirectoriesGivesNoEstale) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  for (const char* path : {"old/first/1", "old/second/2", "a", "b"}) {
    create_directories(local / path);
  }
  const FileDescriptor root = open_file(local, O_PATH);
  const std::array old_dentries = {open_file(local / "old/first", O_PATH),
                                   open_file(local / "old/second", O_PATH)};
  ASSERT_EQ(mount("none", local.c_str(), "tmpfs", 0, nullptr), 0);
  EXPECT_EQ(try_rename(remote / "old/first", remote / "a/d"), 0);
  EXPECT_EQ(try_rename(remote / "old/second", remote / "b/d"), 0);
  for (const char* path : {"a/d", "b/d"}) {
    EXPECT_TRUE(FileDescriptor(openat(root.get(), path, O_PATH | O_CLOEXEC)));
  }
  EXPECT_EQ(get_errno(renameat2(root.get(), "a/d", root.get(), "b/d", RENAME_EXCHANGE)), 0);
  EXPECT_EQ(umount2(local.c_str(), MNT_DETACH), 0);
  EXPECT_THAT(list_names(remote / "a/d"), ElementsAre("2"));
}

TEST_F(RestartedCallTest, RacingChangesOfFewDirectoryNamesGiveNoStaleError) {
  run_in_parallel(8, [&](size_t thread) {
    std::vector<FileDescriptor> descriptors;
    for (uint64_t round = 0; round < 4; ++round) {
      EXPECT_THAT(change_random_directories(get_mount(thread % 2), 8 * round + thread, descriptors),
                  testing::IsEmpty());
    }
  });
}

TEST_F(RestartedCallTest, RenameOfAContestedNameByIoUringGivesNoEstale) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  for (const char* name : {"tmp", "new", "cur"}) {
    create_directories(local / name);
  }
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  run_in_parallel(10, [&](size_t index) {
    const Path mount = get_mount(index % 2);
    while (std::chrono::steady_clock::now() < deadline && !HasFailure()) {
      Path source = mount / "new/message";
      Path target = mount / "cur/message";
      if (index < 4) {
        target = std::exchange(source, mount / "tmp" / std::to_string(index));
        write_file(source, "");
      } else {
        unlink(target.c_str());
      }
      const int rename_error = -run_with_io_uring([&](io_uring_sqe* entry) {
        io_uring_prep_renameat(entry, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), 0);
      });
      EXPECT_THAT(rename_error, AnyOf(0, ENOENT));
    }
  });
}

TEST_F(RestartedCallTest, DirectoryStaysUsableIfARemovalByIoUringRacesItsMove) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  IoUring ring;
  for (int round = 0; round < 30; ++round) {
    const Path base = std::to_string(round);
    const Path spool = local / base / "spool";
    create_directories(remote / base / "spool/child");
    create_directories(remote / base / "rotated");
    const FileDescriptor directory = open_file(spool, O_PATH);
    const std::jthread mover([&] {
      EXPECT_EQ(try_rename(remote / base / "spool", remote / base / "rotated", RENAME_EXCHANGE), 0);
    });
    int error = ENOTEMPTY;
    while (error == ENOTEMPTY && !HasFailure()) {
      error = -ring.run_operation([&](io_uring_sqe* entry) {
        io_uring_prep_unlinkat(entry, AT_FDCWD, spool.c_str(), AT_REMOVEDIR);
      });
    }
    ASSERT_EQ(error, 0) << "round " << round;
    ASSERT_EQ(get_errno(mkdirat(directory.get(), "new", 0755)), 0) << "round " << round;
  }
}

}  // namespace
}  // namespace tandemfs
