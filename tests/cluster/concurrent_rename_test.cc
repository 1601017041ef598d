// Races of the rename ioctl, which does not wait under the kernel's mutex.

#include <atomic>
#include <barrier>
#include <csignal>
#include <future>

#include "cluster/local_cluster.h"
#include "cluster/preload_library.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::UnorderedElementsAre;

class ConcurrentRenameTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .serves_rename_ioctl = true});
    create_directories(get_mount(0) / "outer/mail/tmp");
    create_directories(get_mount(0) / "outer/mail/new");
  }

  uint64_t count_renames() { return query_counter("node-0", "fuse.ioctl_renames"); }

  Path get_mailbox(size_t node) const { return get_mount(node) / "outer/mail"; }

  const uint64_t round_count = select_size(200, 5000);
};

TEST_F(ConcurrentRenameTest, ExactlyOneCallerClaimsAName) {
  std::barrier step(4);
  int results[4] = {};
  run_in_parallel(4, [&](size_t thread) {
    const Path mailbox = get_mailbox(thread % 2);
    for (uint64_t round = 0; round < round_count; ++round) {
      const std::string name = std::to_string(round);
      if (thread == round % 4) {
        EXPECT_EQ(try_write_file(mailbox / "tmp" / name, name), 0);
      }
      step.arrive_and_wait();
      results[thread] = try_preloaded_rename(mailbox / "tmp" / name, mailbox / "new" / name,
                                             round % 3 == 0 ? RENAME_NOREPLACE : 0);
      step.arrive_and_wait();
      EXPECT_THAT(results, UnorderedElementsAre(0, ENOENT, ENOENT, ENOENT)) << "round " << round;
    }
  });
  EXPECT_GT(count_renames(), 0);
}

TEST_F(ConcurrentRenameTest, RenamesOntoOneNameAllSucceedAndItStaysWhole) {
  run_in_parallel(8, [&](size_t thread) {
    const Path source = get_mailbox(thread % 2) / "tmp" / std::to_string(thread);
    const Path target = get_mailbox(thread % 2) / "new/name";
    for (uint64_t round = 0; round < round_count / 2; ++round) {
      write_file(source, std::string(5000, static_cast<char>('a' + thread)));
      ASSERT_EQ(try_preloaded_rename(source, target), 0);
      ASSERT_EQ(try_open(source, O_RDONLY), ENOENT);
      const std::string data = read_file(target);
      ASSERT_EQ(std::ranges::count(data, data.at(0)), 5000);
    }
  });
  EXPECT_GT(count_renames(), 0);
}

TEST_F(ConcurrentRenameTest, ResultIsTrueWhileAnAncestorMoves) {
  const FileDescriptor mailbox = open_file(get_mailbox(0), O_DIRECTORY);
  const Path stable = "/proc/self/fd/" + std::to_string(mailbox.get());
  std::atomic<uint64_t> success_count = 0;
  run_in_parallel(4, [&](size_t thread) {
    for (uint64_t round = 0; success_count < round_count && !HasFailure(); ++round) {
      if (thread == 0) {
        const Path mount = get_mount(round % 2);
        ASSERT_EQ(try_rename(mount / "outer", mount / "moved"), 0);
        ASSERT_EQ(try_rename(mount / "moved", mount / "outer"), 0);
        continue;
      }
      const std::string name = std::to_string(thread) + "." + std::to_string(round);
      write_file(stable / "tmp" / name, name);
      const int error =
          try_preloaded_rename(get_mailbox(0) / "tmp" / name, get_mailbox(0) / "new" / name);
      ASSERT_THAT(error, testing::AnyOf(0, ENOENT));
      ASSERT_EQ(try_open(stable / "new" / name, O_RDONLY), error);
      ASSERT_EQ(try_open(stable / "tmp" / name, O_RDONLY), error == 0 ? ENOENT : 0);
      success_count += error == 0 ? 1 : 0;
    }
  });
  EXPECT_GT(count_renames(), 0);
}

using BlockedRenameTest = ClusterTest;

// Under the kernel's mutex, a rename would reach the node only after the previous one's flush.
TEST_F(BlockedRenameTest, OtherRenamesCommitWhileTheFirstWaitsForItsFlush) {
  constexpr size_t kRenameCount = 4;
  write_file(get_config_path(), "flush_latency = '200ms'\nlease = '120s'\n");
  start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
  const auto get_mailbox = [&](size_t index) { return get_mount(0) / std::to_string(index); };
  const auto count_commits = [&] { return query_counter("node-0", "fs.transaction_commits"); };
  Path source = "tmp/file";
  Path target = "new/file";
  run_in_parallel(kRenameCount, [&](size_t index) {
    create_directories(get_mailbox(index) / "tmp");
    create_directories(get_mailbox(index) / "new");
    write_file(get_mailbox(index) / source, "");
  });
  // A round shows nothing if a flush ends before this thread has read the counter.
  EXPECT_TRUE(wait_until([&] {
    const uint64_t initial_count = count_commits();
    std::atomic<bool> has_returned = false;
    bool is_overlapping = false;
    run_in_parallel(kRenameCount + 1, [&](size_t index) {
      if (index == kRenameCount) {
        is_overlapping =
            wait_until([&] { return count_commits() >= initial_count + kRenameCount; }) &&
            !has_returned;
      } else {
        EXPECT_EQ(try_preloaded_rename(get_mailbox(index) / source, get_mailbox(index) / target),
                  0);
        has_returned = true;
      }
    });
    std::swap(source, target);
    return is_overlapping;
  }));
}

// The first rename cannot return while node 1 is paused, so under the kernel's mutex the second
// would not reach the node.
TEST_F(BlockedRenameTest, SecondRenameReturnsWhileTheFirstWaitsForALock) {
  write_file(get_config_path(), "lease = '120s'\n");
  start_cluster({.node_count = 2, .lock_server_count = 1, .serves_rename_ioctl = true});
  const auto deliver = [&](const Path& name) {
    return std::async(std::launch::async, [=, this] {
      return try_preloaded_rename(get_mount(0) / name / "tmp/file",
                                  get_mount(0) / name / "new/file");
    });
  };
  const auto count_lock_requests = [&] { return query_counter("node-0", "lock.client.requests"); };
  for (const char* name : {"first", "second"}) {
    create_directories(get_mount(0) / name / "tmp");
    create_directories(get_mount(0) / name / "new");
    write_file(get_mount(0) / name / "tmp/file", name);
  }
  write_file(get_mount(1) / "first/new/file", "old");
  ASSERT_EQ(try_open(get_mount(0) / "first/new/absent", O_RDONLY), ENOENT);
  pause_process("node-1");
  const uint64_t request_count = count_lock_requests();
  auto first = deliver("first");
  EXPECT_TRUE(wait_until([&] { return count_lock_requests() > request_count; }));
  auto second = deliver("second");
  EXPECT_EQ(second.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  EXPECT_EQ(first.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(first.get(), 0);
  EXPECT_EQ(second.get(), 0);
}

}  // namespace
}  // namespace tandemfs
