// Races of the two kinds of rename that do not wait under the kernel's mutex.

#include <sys/wait.h>

#include <atomic>
#include <barrier>
#include <csignal>
#include <future>
#include <thread>

#include "cluster/local_cluster.h"
#include "cluster/preload_library.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::UnorderedElementsAre;

enum class Method : uint8_t { kIoctl, kTwoPhase };

class ConcurrentRenameTest : public ClusterTest, public testing::WithParamInterface<Method> {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .enabled_features = is_ioctl() ? "" : "two_phase_rename"});
    create_directories(get_mount(0) / "outer/mail/tmp");
    create_directories(get_mount(0) / "outer/mail/new");
  }

  static bool is_ioctl() { return GetParam() == Method::kIoctl; }

  static int rename_file(const Path& source, const Path& target, unsigned flags = 0) {
    return is_ioctl() ? try_preloaded_rename(source, target, flags)
                      : try_rename(source, target, flags);
  }

  uint64_t count_renames() {
    return query_counter("node-0", is_ioctl() ? "fuse.ioctl_renames" : "fuse.two_phase_renames");
  }

  Path get_mailbox(size_t node) const { return get_mount(node) / "outer/mail"; }

  const uint64_t round_count = select_size(200, 5000);
};

TEST_P(ConcurrentRenameTest, ExactlyOneCallerClaimsAName) {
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
      results[thread] = rename_file(mailbox / "tmp" / name, mailbox / "new" / name,
                                    round % 3 == 0 ? RENAME_NOREPLACE : 0);
      step.arrive_and_wait();
      EXPECT_THAT(results, UnorderedElementsAre(0, ENOENT, ENOENT, ENOENT)) << "round " << round;
    }
  });
  EXPECT_GT(count_renames(), 0);
}

TEST_P(ConcurrentRenameTest, RenamesOntoOneNameAllSucceedAndItStaysWhole) {
  run_in_parallel(8, [&](size_t thread) {
    const Path source = get_mailbox(thread % 2) / "tmp" / std::to_string(thread);
    const Path target = get_mailbox(thread % 2) / "new/name";
    for (uint64_t round = 0; round < round_count / 2; ++round) {
      write_file(source, std::string(5000, static_cast<char>('a' + thread)));
      ASSERT_EQ(rename_file(source, target), 0);
      ASSERT_EQ(try_open(source, O_RDONLY), ENOENT);
      const std::string data = read_file(target);
      ASSERT_EQ(std::ranges::count(data, data.at(0)), 5000);
    }
  });
  EXPECT_GT(count_renames(), 0);
}

TEST_P(ConcurrentRenameTest, ResultIsTrueWhileAnAncestorMoves) {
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
      const int error = rename_file(get_mailbox(0) / "tmp" / name, get_mailbox(0) / "new" / name);
      ASSERT_THAT(error, testing::AnyOf(0, ENOENT));
      ASSERT_EQ(try_open(stable / "new" / name, O_RDONLY), error);
      ASSERT_EQ(try_open(stable / "tmp" / name, O_RDONLY), error == 0 ? ENOENT : 0);
      success_count += error == 0 ? 1 : 0;
    }
  });
  EXPECT_GT(
      is_ioctl() ? count_renames() : query_counter("node-0", "fuse.replayed_directory_lookups"), 0);
}

// No rename can return while the block server is paused, so under the kernel's mutex the second
// would not reach the node.
TEST_P(ConcurrentRenameTest, SecondRenameCommitsWhileTheFirstWaitsForItsFlush) {
  const auto deliver = [&](const Path& name) {
    return std::async(std::launch::async, [=, this] {
      return rename_file(get_mount(0) / name / "tmp/file", get_mount(0) / name / "new/file");
    });
  };
  const auto count_commits = [&] { return query_counter("node-0", "fs.transaction_commits"); };
  for (const char* name : {"first", "second"}) {
    create_directories(get_mount(0) / name / "tmp");
    create_directories(get_mount(0) / name / "new");
    write_file(get_mount(0) / name / "tmp/file", name);
  }
  ASSERT_EQ(fsync(open_file(get_mount(0) / "second/tmp/file", O_RDONLY).get()), 0);
  const uint64_t commit_count = count_commits();
  pause_process("block");
  auto first = deliver("first");
  auto second = deliver("second");
  EXPECT_TRUE(
      wait_until([&] { return count_commits() >= commit_count + 2; }, std::chrono::seconds(20)));
  EXPECT_EQ(first.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  EXPECT_EQ(second.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  signal_process("block", SIGCONT);
  EXPECT_EQ(first.get(), 0);
  EXPECT_EQ(second.get(), 0);
}

using TwoPhaseRenameTest = ClusterTest;

TEST_F(TwoPhaseRenameTest, StateOfAKilledCallerIsRemoved) {
  start_cluster({.node_count = 1, .enabled_features = "two_phase_rename"});
  create_directories(get_mount(0) / "directory");
  const Path first = get_mount(0) / "directory/first";
  const Path second = get_mount(0) / "directory/second";
  write_file(first, "data");
  EXPECT_TRUE(wait_until([&] {
    const pid_t child = fork();
    if (child == 0) {
      while (true) {
        rename(first.c_str(), second.c_str());
        rename(second.c_str(), first.c_str());
      }
    }
    if (child < 0) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    return query_counter("node-0", "fuse.abandoned_two_phase_renames") > 0;
  }));
  EXPECT_EQ(list_names(get_mount(0) / "directory").size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Methods, ConcurrentRenameTest,
                         testing::Values(Method::kIoctl, Method::kTwoPhase), [](const auto& info) {
                           return info.param == Method::kIoctl ? "Ioctl" : "TwoPhase";
                         });

}  // namespace
}  // namespace tandemfs
