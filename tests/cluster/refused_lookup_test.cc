// Linux 6.1 and 6.12 unhash a dentry whose revalidation fails, and detach the mounts below it.

#include <sys/file.h>

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using RefusedLookupTest = ClusterTest;
using FormerHolderRefusedLookupTest = FaultFixture;

TEST_F(RefusedLookupTest, MountsSurviveWalksThatRaceAChangeOfTheMode) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::array<std::string, 2> files = {"home/box/mounted/file", "home/mounted/file"};
  run_in_parallel(1, [&](size_t) {
    for (const std::string& file : files) {
      create_directories((get_mount(0) / file).parent_path());
      mount_private_tmpfs((get_mount(0) / file).parent_path());
      write_file(get_mount(0) / file, "");
    }
    const FileDescriptor root = open_file(get_mount(0), O_PATH);
    std::atomic<bool> is_finished = false;
    run_in_parallel(1 + files.size(), [&](size_t thread) {
      if (thread < files.size()) {
        run_as_user({1000, 1000, {}}, [&] {
          while (!is_finished) {
            ASSERT_THAT(get_errno(faccessat(root.get(), files[thread].c_str(), F_OK, AT_EACCESS)),
                        testing::AnyOf(0, EACCES));
          }
        });
        return;
      }
      for (int round = 0; round < 40; ++round) {
        EXPECT_EQ(chmod((get_mount(1) / "home").c_str(), round % 2 == 0 ? 0700 : 0755), 0);
      }
      is_finished = true;
    });
    for (const std::string& file : files) {
      EXPECT_EQ(try_open(get_mount(0) / file, O_RDONLY), 0) << file;
    }
  });
}

// The test is outside the PID namespace of node 1, which therefore refuses the holder's calls
// instead of killing it. The pause leaves some of its threads with an unread LOOKUP.
TEST_F(FormerHolderRefusedLookupTest, MountSurvivesWalksDuringTheLossOfALock) {
  if (!can_create_pid_namespace()) {
    GTEST_SKIP() << "cannot create a PID namespace";
  }
  constexpr size_t kWalkerCount = 16;
  const User holder{1000, 1000, {}};
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1, {}, {"unshare", "--pid", "--fork", "--kill-child"});
  ASSERT_TRUE(wait_for_mount(1));
  const Path file = "a/b/c/mounted/file";
  create_directories((get_mount(0) / file).parent_path());
  write_file(get_mount(0) / "lock", "");
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs((get_mount(1) / file).parent_path());
    write_file(get_mount(1) / file, "");
    const FileDescriptor root = open_file(get_mount(1), O_PATH);
    FileDescriptor lock;
    run_as_user(holder, [&] {
      lock = FileDescriptor(openat(root.get(), "lock", O_RDONLY | O_CLOEXEC));
      ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    });
    std::atomic<size_t> walk_count = 0;
    run_in_parallel(1 + kWalkerCount, [&](size_t thread) {
      if (thread < kWalkerCount) {
        run_as_user(holder, [&] {
          int error = 0;
          for (; (error == 0 || error == EINTR) && !HasFailure(); ++walk_count) {
            error = get_errno(faccessat(root.get(), file.c_str(), F_OK, AT_EACCESS));
          }
          EXPECT_EQ(error, EIO);
        });
        return;
      }
      EXPECT_TRUE(wait_until([&] { return walk_count > 4 * kWalkerCount; }));
      // The process group contains unshare and the daemon.
      EXPECT_EQ(kill(-get_process_id("node-1"), SIGSTOP), 0);
      EXPECT_EQ(get_errno(flock(open_file(get_mount(0) / "lock", O_RDONLY).get(), LOCK_EX)), 0);
      EXPECT_EQ(kill(-get_process_id("node-1"), SIGCONT), 0);
    });
    EXPECT_EQ(try_open(get_mount(1) / file, O_RDONLY), 0);
  });
  // Killing the daemon kills its whole namespace, with the watchdog that would end blocked calls.
  umount2(get_mount(1).c_str(), MNT_FORCE | MNT_DETACH);
}

}  // namespace
}  // namespace tandemfs
