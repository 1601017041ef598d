// The node's helper threads use its own mount, which umount2(2) then finds busy.

#include <sys/inotify.h>
#include <sys/mount.h>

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
};

TEST_F(BusyMountTest, RemoteUnlinksOfWatchedFilesDoNotFailAnUnmount) {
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
      is_busy = is_busy_after_open(O_PATH);
    }
  }
  EXPECT_INTERMITTENT_BUG(725, !is_busy);
}

// The helper thread that delivers the new owner outlives the descriptor.
TEST_F(BusyMountTest, RemoteChownDoesNotFailAnUnmountAfterTheLastClose) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::jthread changer([path = get_mount(1)](const std::stop_token& stop) {
    for (uid_t uid = 5000; !stop.stop_requested(); ++uid) {
      ASSERT_EQ(chown(path.c_str(), uid, 0), 0);
    }
  });
  bool is_busy = false;
  for (int round = 0; round < 200 && !is_busy; ++round) {
    is_busy = is_busy_after_open(O_DIRECTORY);
  }
  EXPECT_INTERMITTENT_BUG(725, !is_busy);
}

}  // namespace
}  // namespace tandemfs
