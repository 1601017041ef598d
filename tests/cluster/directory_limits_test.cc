// The limits of docs/posix.md that concern the kernel's tree of directories.

#include <sys/wait.h>

#include <csignal>
#include <future>

#include "cluster/hidden_callers.h"
#include "cluster/kernel_directory_lock.h"
#include "cluster/kernel_version.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::ElementsAre;

// Sends no request.
bool has_tmpfs_below(const Path& directory) {
  std::ifstream table("/proc/thread-self/mounts");
  for (std::string line; std::getline(table, line);) {
    if (line.starts_with("none " + directory.string() + '/')) {
      return true;
    }
  }
  return false;
}

ino_t get_parent_inode_number(const FileDescriptor& directory) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstatat(directory.get(), "..", &status, 0)), 0);
  return status.st_ino;
}

class DirectoryLimitsTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 4, .lock_server_count = 1});
    for (const char* const path : {"parent/a/inner", "parent/b/inner", "old/inner"}) {
      create_directories(local / path);
    }
  }

  // Starts a rename on `node`, and returns once it has taken effect. It does not return to its
  // caller before node 0 has followed.
  std::future<int> start_rename(size_t node, const Path& source, const Path& target,
                                unsigned flags) {
    const ino_t inode_number = get_status(observer / source).st_ino;
    auto result = std::async(std::launch::async, try_rename, get_mount(node) / source,
                             get_mount(node) / target, flags);
    EXPECT_TRUE(wait_until([&] {
      struct stat status{};
      return stat((observer / target).c_str(), &status) == 0 && status.st_ino == inode_number;
    }));
    return result;
  }

  // Node 0 follows one move at a time. Calls `function` while another move delays that of "old" to
  // "new".
  void run_during_move(const std::function<void()>& function) {
    std::future<int> exchange;
    std::future<int> move;
    {
      const KernelDirectoryLock lock(local / "parent");
      exchange = start_rename(1, "parent/a", "parent/b", RENAME_EXCHANGE);
      EXPECT_TRUE(wait_for_thread('D', "rename", std::to_string(get_node_process_id())));
      move = start_rename(2, "old", "new", 0);
      function();
    }
    EXPECT_EQ(exchange.get(), 0);
    EXPECT_EQ(move.get(), 0);
  }

  pid_t get_node_process_id() const {
    return std::stoi(read_file(get_directory() / "run/node-0.pid"));
  }

  bool wait_for_deferred_errors(uint64_t count) {
    return wait_until(
        [&] { return query_counter("node-0", "fuse.deferred_lookup_errors") >= count; });
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
  const Path observer = get_mount(3);
};

TEST_F(DirectoryLimitsTest, WorkingDirectoryHasItsOldPathWhileTheNodeIsPaused) {
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    std::filesystem::current_path(local / "old");
    pause_process("node-0");
    EXPECT_EQ(try_rename(remote / "old", remote / "parent/new"), 0);
    EXPECT_EQ(std::filesystem::current_path(), local / "old");
    signal_process("node-0", SIGCONT);
    EXPECT_EQ(get_status("..").st_ino, get_status(remote / "parent").st_ino);
    EXPECT_EQ(std::filesystem::current_path(), local / "parent/new");
  });
}

// The lookup gives the directory a second dentry, and only one of the two can have the name.
TEST_F(DirectoryLimitsTest, DirectoryThatIsEnteredDuringItsMoveHasNoPathUntilItIsEnteredAgain) {
  const FileDescriptor older = open_file(local / "old", O_PATH);
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    run_during_move([&] { std::filesystem::current_path(local / "new"); });
    std::error_code error;
    EXPECT_TRUE(wait_until([&] { return get_path(older) == local / "new"; }));
    EXPECT_EQ(std::filesystem::current_path(error), "");
    EXPECT_EQ(error.value(), ENOENT);
    EXPECT_THAT(list_names("."), ElementsAre("inner"));
    EXPECT_EQ(get_parent_inode_number(open_file(".", O_PATH)), get_status(local).st_ino);
    std::filesystem::current_path(local / "new");
    EXPECT_EQ(std::filesystem::current_path(), local / "new");
  });
}

TEST_F(DirectoryLimitsTest, ParentOfAMovedAndRemovedDirectoryGivesEstaleAndChangesNothing) {
  const FileDescriptor directory = open_file(local / "old/inner", O_PATH);
  pause_process("node-0");
  EXPECT_EQ(try_rename(remote / "old/inner", remote / "parent/moved"), 0);
  EXPECT_EQ(get_errno(rmdir((remote / "parent/moved").c_str())), 0);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(get_errno(mkdirat(directory.get(), "../created", 0755)), ESTALE);
  EXPECT_THAT(list_names(remote / "old"), ElementsAre());
  EXPECT_THAT(list_names(remote / "parent"), ElementsAre("a", "b"));
}

// No request follows the lookup of the last component for O_PATH, so its reply must fail the
// revalidation.
TEST_F(DirectoryLimitsTest, LookupOfTheOldNameDuringAMoveDetachesTheMountsBelow) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "old/inner");
    write_file(local / "old/inner/file", "data");
    const FileDescriptor file = open_file(local / "old/inner/file", O_RDONLY);
    ASSERT_TRUE(has_tmpfs_below(local));
    run_during_move([&] { EXPECT_EQ(try_open(local / "old", O_PATH), ENOENT); });
    EXPECT_FALSE(has_tmpfs_below(local));
    EXPECT_THAT(list_names(local / "new/inner"), ElementsAre());
    EXPECT_EQ(read_contents(file), "data");
  });
}

TEST_F(DirectoryLimitsTest, WalkThroughTheNewNameDuringAMoveMissesTheMountsBelow) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "old/inner");
    write_file(local / "old/inner/file", "");
    run_during_move([&] { EXPECT_THAT(list_names(local / "new/inner"), ElementsAre()); });
    EXPECT_THAT(list_names(local / "new/inner"), ElementsAre("file"));
  });
}

// Each exchange of a directory with a mount below it restarts the call, which the kernel does once.
TEST_F(DirectoryLimitsTest, SecondExchangeOnAPathGivesEstaleAndChangesNothing) {
  create_directories(local / "parent/b/inner/x/mounted");
  create_directories(local / "parent/b/inner/y");
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "parent/a/inner");
    mount_private_tmpfs(local / "parent/b/inner/x/mounted");
    const Path path = local / "parent/a/inner/x/created";
    std::array<std::future<int>, 2> exchanges;
    std::future<int> creation;
    std::optional<KernelDirectoryLock> inner_lock(local / "parent/b/inner");
    std::optional<KernelDirectoryLock> outer_lock(local / "parent");
    exchanges[0] = start_rename(1, "parent/a", "parent/b", RENAME_EXCHANGE);
    creation = std::async(std::launch::async, try_open, path, O_CREAT | O_EXCL, 0644);
    EXPECT_TRUE(wait_for_deferred_errors(1));
    exchanges[1] = start_rename(2, "parent/a/inner/x", "parent/a/inner/y", RENAME_EXCHANGE);
    outer_lock.reset();
    EXPECT_TRUE(wait_for_deferred_errors(2));
    inner_lock.reset();
    EXPECT_EQ(creation.get(), ESTALE);
    EXPECT_EQ(exchanges[0].get(), 0);
    EXPECT_EQ(exchanges[1].get(), 0);
    EXPECT_THAT(list_names(remote / "parent/a/inner/x"), ElementsAre());
    EXPECT_THAT(list_names(remote / "parent/a/inner/y"), ElementsAre("mounted"));
    EXPECT_EQ(try_open(path, O_CREAT | O_EXCL), 0);
  });
}

TEST_F(DirectoryLimitsTest, WalkAfterARejoinWaitsForTheMissedMovesAndThenReachesTheMount) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "parent/a/inner");
    write_file(local / "parent/a/inner/file", "");
    std::future<int> error;
    {
      const KernelDirectoryLock lock(local / "parent");
      pause_process("node-0");
      EXPECT_EQ(try_rename(remote / "parent/a", remote / "parent/b", RENAME_EXCHANGE), 0);
      error = std::async(std::launch::async, try_open, local / "parent/b/inner/file", O_PATH, 0);
      signal_process("node-0", SIGCONT);
      EXPECT_EQ(error.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
    }
    EXPECT_EQ(error.get(), 0);
  });
}

// A fatal signal withdraws a request that the node has not read. Linux 6.1 and 6.12 then invalidate
// the dentry.
TEST_F(DirectoryLimitsTest, KilledRemovalLeavesTheDirectoryButCanDetachTheMountsBelow) {
  const Path directory = local / "old";
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(directory / "inner");
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      _exit(raise(SIGSTOP) == 0 ? rmdir(directory.c_str()) : 1);
    }
    ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
    {
      // The kernel takes this lock after the call's lookups, and before it sends RMDIR.
      const KernelDirectoryLock lock(directory);
      kill(child, SIGCONT);
      EXPECT_TRUE(wait_for_thread('D', "rmdir", std::to_string(child)));
      pause_process("node-0");
    }
    EXPECT_TRUE(wait_for_thread('S', "fuse_rmdir", std::to_string(child)));
    kill(child, SIGKILL);
    EXPECT_EQ(waitpid(child, nullptr, 0), child);
    signal_process("node-0", SIGCONT);
    if (is_kernel_older_than("6.13")) {
      EXPECT_FALSE(has_tmpfs_below(local));
    }
    EXPECT_THAT(list_names(directory), ElementsAre("inner"));
    EXPECT_EQ(get_status(directory).st_ino, get_status(remote / "old").st_ino);
  });
}

// Starts the removal of `victim` by another user's io_uring, and withdraws all access to `revoked`
// after the call's permission checks. Returns the call's errno.
int remove_during_chmod(const Path& victim, const Path& revoked) {
  create_directories(victim);
  EXPECT_EQ(chmod(victim.parent_path().c_str(), 0777), 0);
  const FileDescriptor start = open_file(victim.parent_path().parent_path(), O_PATH);
  const Path path = victim.parent_path().filename() / victim.filename();
  const auto remove = [&] {
    int result = 0;
    run_as_user({5001, 6001}, [&] {
      result = run_with_io_uring([&](io_uring_sqe* entry) {
        io_uring_prep_unlinkat(entry, start.get(), path.c_str(), AT_REMOVEDIR);
      });
    });
    return -result;
  };
  std::future<int> removal;
  {
    const KernelDirectoryLock lock(victim);
    removal = std::async(std::launch::async, remove);
    EXPECT_TRUE(wait_for_thread('D', "rmdir"));
    EXPECT_EQ(chmod(revoked.c_str(), 0700), 0);
  }
  const int error = removal.get();
  create_directories(victim);
  EXPECT_EQ(remove(), EACCES);
  return error;
}

TEST_F(DirectoryLimitsTest, CallThatOverlapsAChmodPassesUnderTheOldModeAsOnALocalFilesystem) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  const Path reference = get_directory() / "reference";
  EXPECT_EQ(remove_during_chmod(reference / "parent/victim", reference), 0);
  EXPECT_EQ(remove_during_chmod(local / "first/parent/victim", remote / "first"), 0);
  EXPECT_EQ(remove_during_chmod(local / "second/parent/victim", remote / "second/parent"), 0);
}

}  // namespace
}  // namespace tandemfs
