// The node's helper threads use its own mount.

#include <sys/inotify.h>
#include <sys/mount.h>

#include <thread>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using BusyMountTest = FaultFixture;

TEST_F(BusyMountTest, RemoteUnlinksOfWatchedFilesDoNotFailAnUnmount) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "umount2 requires root";
  }
  constexpr int kFileCount = 100;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const FileDescriptor watch(inotify_init1(IN_CLOEXEC));
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    write_file(get_mount(1) / name, "");
    ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(0) / name).c_str(), IN_DELETE_SELF), 0);
  }
  bool is_busy = false;
  for (int index = 0; index < kFileCount && !is_busy; ++index) {
    std::filesystem::remove(get_mount(1) / std::to_string(index));
    const auto deadline = std::chrono::steady_clock::now() + 30ms;
    while (!is_busy && std::chrono::steady_clock::now() < deadline) {
      // MNT_EXPIRE only marks an unused mount, and the open removes that mark.
      is_busy = get_errno(umount2(get_mount(0).c_str(), MNT_EXPIRE)) == EBUSY;
      ASSERT_EQ(try_open(get_mount(0), O_PATH), 0);
    }
  }
  EXPECT_INTERMITTENT_BUG(141, !is_busy);
}

// The helper thread that delivers the new owner outlives the descriptor.
TEST_F(BusyMountTest, RemoteChownDoesNotFailAnUnmountAfterTheLastClose) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "umount2 requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::jthread changer([path = get_mount(1)](const std::stop_token& stop) {
    for (uid_t uid = 5000; !stop.stop_requested(); ++uid) {
      ASSERT_EQ(chown(path.c_str(), uid, 0), 0);
    }
  });
  bool is_busy = false;
  for (int round = 0; round < 200 && !is_busy; ++round) {
    ASSERT_EQ(try_open(get_mount(0), O_DIRECTORY), 0);
    is_busy = get_errno(umount2(get_mount(0).c_str(), MNT_EXPIRE)) == EBUSY;
  }
  EXPECT_INTERMITTENT_BUG(141, !is_busy);
}

}  // namespace
}  // namespace tandemfs
