// A caller that has its reply, but no CPU to apply it, while another node changes the same name.

#include <future>
#include <thread>

#include "cluster/blocked_write.h"
#include "cluster/cpu_occupation.h"
#include "cluster/hidden_callers.h"
#include "cluster/kernel_directory_lock.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

using PreemptedCallerTest = ClusterTest;

TEST_F(PreemptedCallerTest, MkdirOfANameWhoseDirectoryMovesAfterTheLookupGivesNoEstale) {
  const int cpu = sched_getcpu();
  if (!occupy_cpu(cpu).joinable() || !BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "SCHED_FIFO or userfaultfd is not permitted";
  }
  write_file(get_config_path(), "lease = '20s'\ndisable = ['cpu_placement']\n");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path local = get_mount(0);
  const Path remote = get_mount(1);
  for (const char* name : {"from", "to", "locked"}) {
    std::filesystem::create_directory(local / name);
  }
  const FileDescriptor parent = open_file(local / "from", O_PATH);
  for (const char* name : {"0", "1", "2"}) {
    std::filesystem::create_directory(remote / "from" / name);
    std::optional<KernelDirectoryLock> lock(local / "locked");
    pause_process("node-1");  // It has the new inode's lock, so the lookup waits.
    auto result = std::async(std::launch::async, [&] {
      pin_thread(cpu);
      return get_errno(mkdirat(parent.get(), name, 0755));
    });
    EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
    std::jthread occupant = occupy_cpu(cpu);
    signal_process("node-1", SIGCONT);
    std::this_thread::sleep_for(100ms);
    auto move =
        std::async(std::launch::async, try_rename, remote / "from" / name, remote / "to" / name, 0);
    move.wait_for(200ms);
    // It waits with the rename mutex, without which the kernel cannot move a dentry back.
    auto blocked_rename =
        std::async(std::launch::async, try_rename, local / "locked/absent", local / "absent", 0);
    blocked_rename.wait_for(100ms);
    occupant = {};
    result.wait_for(1s);
    lock.reset();
    EXPECT_THAT(result.get(), testing::AnyOf(EEXIST, 0));
    EXPECT_EQ(move.get(), 0);
    EXPECT_EQ(blocked_rename.get(), ENOENT);
  }
}

// The node table has the exchange and the dentries do not, while the helper follows a remote rename
// in one of the two directories. A failed revalidation then has no effect on Linux 7.3, so
// .ci/run also runs this test on 6.1 and 6.12.
TEST_F(PreemptedCallerTest, DirectoryKeepsItsPathAndMountsWhileItsExchangeIsNotYetApplied) {
  const int cpu = sched_getcpu();
  if (!occupy_cpu(cpu).joinable()) {
    GTEST_SKIP() << "SCHED_FIFO is not permitted";
  }
  write_file(get_config_path(), "lease = '20s'\ndisable = ['cpu_placement']\n");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  run_in_parallel(1, [&](size_t) {
    for (const char* name : {"0", "1", "2"}) {
      const Path local = get_mount(0) / name;
      const Path remote = get_mount(1) / name;
      std::filesystem::create_directories(local / "a/old");
      std::filesystem::create_directories(local / "b/mounted");
      mount_private_tmpfs(local / "b/mounted");
      write_file(local / "b/mounted/file", "");
      const FileDescriptor remote_directory = open_file(remote / "a", O_PATH);
      const FileDescriptor parent = open_file(local, O_PATH);
      const FileDescriptor exchanged = open_file(local / "b", O_PATH);
      const FileDescriptor renamed = open_file(local / "a/old", O_PATH);
      pause_process("node-1");  // It knows one of the directories, so RENAME waits.
      auto exchange = std::async(std::launch::async, [&] {
        pin_thread(cpu);
        return get_errno(renameat2(parent.get(), "a", parent.get(), "b", RENAME_EXCHANGE));
      });
      EXPECT_TRUE(wait_for_thread('S', "fuse_rename"));
      std::jthread occupant = occupy_cpu(cpu);
      signal_process("node-1", SIGCONT);
      EXPECT_TRUE(wait_until([&] { return get_path(remote_directory) == remote / "b"; }));
      auto rename = std::async(std::launch::async, [&] {
        return get_errno(renameat(remote_directory.get(), "old", remote_directory.get(), "new"));
      });
      rename.wait_for(400ms);
      EXPECT_THAT(get_path(exchanged), testing::AnyOf(local / "b", local / "a"));
      occupant = {};
      EXPECT_EQ(exchange.get(), 0);
      EXPECT_EQ(rename.get(), 0);
      EXPECT_EQ(get_path(exchanged), local / "a");
      EXPECT_EQ(get_path(renamed), local / "b/new");
      EXPECT_EQ(try_open(local / "a/mounted/file", O_RDONLY), 0);
    }
  });
}

}  // namespace
}  // namespace tandemfs
