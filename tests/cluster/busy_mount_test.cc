// The node's helper threads must not use the mount that umount2(2) checks.

#include <sys/inotify.h>
#include <sys/mount.h>

#include <boost/scope_exit.hpp>

#include "cluster/blocked_write.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class BusyMountTest : public FaultFixture {
 protected:
  // MNT_EXPIRE only marks an unused mount, and the open removes that mark.
  bool is_busy_after_open(int flags) const {
    EXPECT_EQ(try_open(get_mount(0), flags), 0);
    return get_errno(umount2(get_mount(0).c_str(), MNT_EXPIRE)) == EBUSY;
  }

  // Counts a period in which the mount is busy once.
  void count_busy_period(int flags) {
    if (is_busy_after_open(flags)) {
      ++busy_period_count;
      EXPECT_TRUE(wait_until([&] { return !is_busy_after_open(O_PATH); }));
    }
  }

  // Any other program of the machine can use the mount for a moment, as df does.
  static constexpr int kMaxForeignUseCount = 2;
  int busy_period_count = 0;
};

// The helper that delivers the new size waits for the i_rwsem of a file of the bind mount.
TEST_F(BusyMountTest, BlockedHelperDoesNotFailAnUnmount) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(1) / "file", "data");
  const Path path = get_directory() / "bind";
  std::filesystem::create_directory(path);
  ASSERT_EQ(mount(get_mount(0).c_str(), path.c_str(), nullptr, MS_BIND, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { umount2(path.c_str(), MNT_DETACH); };
  const FileDescriptor file = open_file(path / "file", O_WRONLY);
  const BlockedWrite write(file);
  ASSERT_EQ(truncate((get_mount(1) / "file").c_str(), 1), 0);
  EXPECT_GT(query_counter("node-0", "fuse.size_updates"), 0);
  EXPECT_TRUE(wait_until([&] { return !is_busy_after_open(O_PATH); }));
}

TEST_F(BusyMountTest, RemoteUnlinksOfWatchedFilesDoNotFailAnUnmount) {
  constexpr int kFileCount = 100;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const FileDescriptor watch(inotify_init1(IN_CLOEXEC));
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    write_file(get_mount(1) / name, "");
    ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(0) / name).c_str(), IN_DELETE_SELF), 0);
  }
  for (int index = 0; index < kFileCount; ++index) {
    std::filesystem::remove(get_mount(1) / std::to_string(index));
    const auto deadline = std::chrono::steady_clock::now() + 30ms;
    while (std::chrono::steady_clock::now() < deadline) {
      count_busy_period(O_PATH);
    }
  }
  EXPECT_LE(busy_period_count, kMaxForeignUseCount);
}

// The helper thread that delivers the new owner outlives the descriptor.
TEST_F(BusyMountTest, RemoteChownDoesNotFailAnUnmountAfterTheLastClose) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::jthread changer([path = get_mount(1)](const std::stop_token& stop) {
    for (uid_t uid = 5000; !stop.stop_requested(); ++uid) {
      ASSERT_EQ(chown(path.c_str(), uid, 0), 0);
    }
  });
  for (int round = 0; round < 200; ++round) {
    count_busy_period(O_DIRECTORY);
  }
  EXPECT_LE(busy_period_count, kMaxForeignUseCount);
}

}  // namespace
}  // namespace tandemfs
