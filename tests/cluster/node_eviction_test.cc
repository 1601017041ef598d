// The inodes that a mount's kernel holds: their limit, and those that have lost their last name.

#include <poll.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>

#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxNodeCount = 4096;
constexpr uint64_t kExcessCount = 200;
constexpr uint64_t kThreadCount = 8;

class NodeEvictionTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 1, .lock_server_count = 1}); }

  void create_inodes_until_eviction(const std::function<void(const Path&)>& create_inode) {
    run_in_parallel(kThreadCount, [&](size_t thread) {
      const Path parent = get_mount(0) / std::to_string(thread);
      std::filesystem::create_directory(parent);
      for (uint64_t index = 0; index < (kMaxNodeCount + kExcessCount) / kThreadCount; ++index) {
        create_inode(parent / std::to_string(index));
      }
    });
    EXPECT_TRUE(
        wait_until([&] { return query_counter("node-0", "fuse.removed_nodes") >= kExcessCount; }));
  }
};

TEST_F(NodeEvictionTest, EvictsDirectoriesWithAFailedLookup) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "dropping the dentry of a missing name requires root";
  }
  create_inodes_until_eviction([](const Path& path) {
    EXPECT_EQ(get_errno(mkdir(path.c_str(), 0755)), 0);
    EXPECT_EQ(try_open(path / "missing", O_PATH), ENOENT);
  });
}

// A watch keeps its inode, but neither its dentry nor its ancestors.
TEST_F(NodeEvictionTest, InotifyWatchSurvivesTheEvictionOfItsParent) {
  const Path watched = get_mount(0) / "user/Maildir/new";
  std::filesystem::create_directories(watched);
  const FileDescriptor watch(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watch.get(), watched.c_str(), IN_CREATE), 0);
  create_inodes_until_eviction([](const Path& path) { EXPECT_EQ(try_open(path, O_CREAT), 0); });
  write_file(watched / "message", "");
  std::array<char, 4096> events{};
  EXPECT_GT(read(watch.get(), events.data(), events.size()), 0);
}

TEST_F(NodeEvictionTest, KeepsABindMountOnAFile) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  const Path source = get_directory() / "private/source";
  const Path covered = get_mount(0) / "covered";
  std::filesystem::create_directory(source.parent_path());
  write_file(covered, "covered");
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(source.parent_path());
    write_file(source, "mounted");
    ASSERT_EQ(mount(source.c_str(), covered.c_str(), nullptr, MS_BIND, nullptr), 0);
    create_inodes_until_eviction([](const Path& path) { EXPECT_EQ(try_open(path, O_CREAT), 0); });
    EXPECT_EQ(read_file(covered), "mounted");
  });
}

using UnlinkedNodeEvictionTest = ClusterTest;

TEST_F(UnlinkedNodeEvictionTest, InotifyWatchDoesNotKeepTheSpaceOfARemovedFile) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "open_by_handle_at requires root";
  }
  constexpr uint64_t kFileSize = 64 << 20;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const uint64_t initial_free_bytes = get_free_bytes(get_mount(1));
  write_file(get_mount(1) / "file", std::string(kFileSize, 'x'));
  const auto is_space_free = [&] {
    return get_free_bytes(get_mount(1)) + kFileSize / 2 > initial_free_bytes;
  };
  ASSERT_TRUE(wait_until(std::not_fn(is_space_free)));
  const FileDescriptor watch(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(0) / "file").c_str(), IN_DELETE_SELF), 0);
  ASSERT_EQ(get_errno(unlink((get_mount(1) / "file").c_str())), 0);
  EXPECT_TRUE(wait_until(is_space_free));
}

TEST_F(UnlinkedNodeEvictionTest, SpaceOfAWatchedFileCanBeAllocatedRightAfterItsRemoval) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  const FileDescriptor target = open_file(get_mount(0) / "target", O_WRONLY | O_CREAT);
  ASSERT_EQ(
      posix_fallocate(open_file(get_mount(0) / "file", O_WRONLY | O_CREAT).get(), 0, kGibibyte),
      ENOSPC);
  const FileDescriptor watch(inotify_init1(IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(1) / "file").c_str(), IN_DELETE_SELF), 0);
  std::filesystem::remove(get_mount(0) / "file");
  EXPECT_EQ(posix_fallocate(target.get(), 0, kMebibyte), 0);
}

// A shortage of space takes an inode that the node's helper thread holds as being in use. That
// thread opens the root directory first. The closes span the interval of the node's periodic
// evictions.
TEST_F(UnlinkedNodeEvictionTest, CloseDuringAnEvictionDoesNotMakeTheNodeHoldTheInode) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  // Any scan of /proc can also make an inode survive its eviction, so one round has to pass.
  EXPECT_TRUE(wait_until([&] {
    std::vector<FileDescriptor> files;
    while (files.size() < 200) {
      const std::string name = std::to_string(files.size());
      files.push_back(open_file(get_mount(0) / name, O_WRONLY | O_CREAT));
      std::filesystem::remove(get_mount(1) / name);
    }
    const FileDescriptor watch(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    EXPECT_GE(inotify_add_watch(watch.get(), get_mount(0).c_str(), IN_OPEN), 0);
    for (pollfd event{.fd = watch.get(), .events = POLLIN}; !files.empty(); files.pop_back()) {
      if (poll(&event, 1, /*timeout=*/5) != 0) {
        return false;
      }
    }
    return true;
  }));
}

TEST_F(UnlinkedNodeEvictionTest, EvictionOfAWatchedFileDoesNotKeepTheMountBusy) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const FileDescriptor group(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY));
  // The node's helper thread blocks in its open of the root directory until `group` is closed.
  if (fanotify_mark(group.get(), FAN_MARK_ADD, FAN_OPEN_PERM | FAN_ONDIR, AT_FDCWD,
                    get_mount(0).c_str()) != 0) {
    GTEST_SKIP() << "FAN_OPEN_PERM requires root and CONFIG_FANOTIFY_ACCESS_PERMISSIONS";
  }
  write_file(get_mount(1) / "file", "");
  const FileDescriptor watch(inotify_init1(IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(0) / "file").c_str(), IN_DELETE_SELF), 0);
  std::filesystem::remove(get_mount(1) / "file");
  pollfd event{.fd = group.get(), .events = POLLIN};
  ASSERT_TRUE(wait_until([&] { return poll(&event, 1, 0) == 1; }));
  // MNT_EXPIRE only marks an unused mount, and gives EBUSY for one that is in use.
  EXPECT_EQ(get_errno(umount2(get_mount(0).c_str(), MNT_EXPIRE)), EAGAIN);
}

}  // namespace
}  // namespace tandemfs
