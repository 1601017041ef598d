// The kernel's cache of the entries of directories, in both clock modes.
// busy_directory_test.cc has the results of single calls after each kind of change.

#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include <atomic>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <random>
#include <vector>

#include "cluster/cached_paths.h"
#include "cluster/cpu_occupation.h"
#include "cluster/hidden_callers.h"
#include "cluster/kernel_directory_lock.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::filesystem::create_directories;

const User kUser{1000, 1000};

class DirectoryCacheTest : public ClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    start_cluster(
        {.node_count = 3, .lock_server_count = 1, .mounts_per_node = 2, .clock_mode = GetParam()});
    local = get_mount(0);
    remote = get_mount(1);
  }

  // The requests of node 0 during `function`.
  uint64_t count_requests(const std::function<void()>& function) {
    const uint64_t initial_count = query_counter("node-0", "fuse.requests");
    function();
    return query_counter("node-0", "fuse.requests") - initial_count;
  }

  // Returns when an open of `relative_path` on the first mount needs no LOOKUP.
  void cache_local_directory(const Path& relative_path) { cache_directory(local / relative_path); }

  // Returns the error of a rename with RENAME_NOREPLACE by the thread of `caller`. The target's
  // lookup waits for node 2 while the source `name`, which has had no lookup, is removed. The
  // target appears afterwards.
  int rename_during_removal(boost::asio::thread_pool& caller, const std::string& name,
                            bool restores_source) {
    create_directories(local / name / "from" / name);
    create_directories(local / name / "to");
    const FileDescriptor from = open_file(local / name / "from", O_PATH);
    const FileDescriptor to = open_file(local / name / "to", O_PATH);
    const FileDescriptor remote_from = open_file(remote / name / "from", O_PATH);
    const FileDescriptor other_to = open_file(get_mount(2) / name / "to", O_PATH);
    cache_local_directory(Path(name) / "from" / name);
    EXPECT_EQ(get_errno(mknodat(other_to.get(), "other", S_IFREG | 0644, 0)), 0);
    pause_process("node-2");
    std::future<int> result =
        boost::asio::post(caller, std::packaged_task<int()>([&] {
                            return get_errno(renameat2(from.get(), name.c_str(), to.get(), "target",
                                                       RENAME_NOREPLACE));
                          }));
    EXPECT_EQ(result.wait_for(30ms), std::future_status::timeout);
    auto removal = std::async(std::launch::async, [&] {
      return get_errno(unlinkat(remote_from.get(), name.c_str(), AT_REMOVEDIR));
    });
    const Path second_mount = remote.string() + ".1";
    EXPECT_TRUE(wait_until([&] { return list_names(second_mount / name / "from").empty(); }));
    pause_process("node-0");
    signal_process("node-2", SIGCONT);
    EXPECT_TRUE(wait_until_node_is_absent(0));
    write_file(remote / name / "to/target", "");
    if (restores_source) {
      create_directories(second_mount / name / "from" / name);
    }
    signal_process("node-0", SIGCONT);
    EXPECT_EQ(removal.get(), 0);
    return result.get();
  }

  Path local;
  Path remote;
};

TEST_P(DirectoryCacheTest, IdleMountGetsNoRequestAndItsTimeoutsEnd) {
  create_directories(local / "a/b");
  EXPECT_FALSE(is_cached(local / "a/b"));
  cache_local_directory("a/b");
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(count_requests([] { std::this_thread::sleep_for(2500ms); }), 0);
  EXPECT_EQ(count_requests([&] { open_file(local / "a/b", O_PATH); }), 4);
}

TEST_P(DirectoryCacheTest, MoveEndsATimeoutWithoutWaitingForIt) {
  // An attempt is repeated only if, before the change, too little of the timeout was known to be
  // left. In an emulated guest the change itself can outlast it.
  const bool is_emulated = std::getenv("TANDEMFS_TEST_IN_GUEST") != nullptr;
  const auto is_revoked_by = [&](const Path& path, const std::function<int()>& change) {
    const uint64_t wait_count = query_counter("node-0", "fuse.waits_for_entry_expiry");
    const uint64_t revoked_count = query_counter("node-0", "fuse.revoked_entries");
    const auto start_time = std::chrono::steady_clock::now();
    cache_local_directory(path);
    const bool may_expire = is_emulated || std::chrono::steady_clock::now() - start_time > 500ms;
    EXPECT_EQ(change(), 0);
    EXPECT_EQ(try_open(local / path, O_PATH), ENOENT);
    const bool is_revoked = query_counter("node-0", "fuse.revoked_entries") > revoked_count &&
                            query_counter("node-0", "fuse.waits_for_entry_expiry") == wait_count;
    EXPECT_TRUE(is_revoked || may_expire) << path;
    return is_revoked;
  };
  const auto is_revoked_twice = [&](const Path& mount) {
    create_directories(local / "a/old");
    const bool is_revoked_by_move =
        is_revoked_by("a/old", [&] { return try_rename(mount / "a/old", mount / "a/new"); });
    return is_revoked_by("a/new", [&] { return get_errno(rmdir((mount / "a/new").c_str())); }) &&
           is_revoked_by_move;
  };
  for (const Path& mount : {remote, Path(local.string() + ".1"), local}) {
    EXPECT_TRUE(wait_until([&] { return is_revoked_twice(mount); })) << mount;
  }
}

TEST_P(DirectoryCacheTest, RemovalRevokesTheEntryIfNoPathLeadsToTheMount) {
  create_directories(local / "old");
  const FileDescriptor root = open_file(local, O_PATH);
  cache_local_directory("old");
  ASSERT_EQ(mount("none", local.c_str(), "tmpfs", 0, nullptr), 0);
  EXPECT_EQ(get_errno(rmdir((remote / "old").c_str())), 0);
  EXPECT_FALSE(FileDescriptor(openat(root.get(), "old", O_PATH | O_CLOEXEC)));
  EXPECT_EQ(umount2(local.c_str(), MNT_DETACH), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.waits_for_entry_expiry"), 0);
}

TEST_P(DirectoryCacheTest, RenameOfACachedSourceSeesNoTargetThatAppearedAfterItsRemoval) {
  boost::asio::thread_pool caller(1);
  EXPECT_EQ(rename_during_removal(caller, "source", /*restores_source=*/false), ENOENT);
}

// The first call is restarted, and then ends without a request.
TEST_P(DirectoryCacheTest, RenameOfACachedSourceIsRestartedAfterAnEarlierRestart) {
  boost::asio::thread_pool caller(1);
  EXPECT_EQ(rename_during_removal(caller, "first", /*restores_source=*/true), EEXIST);
  EXPECT_EQ(rename_during_removal(caller, "second", /*restores_source=*/false), ENOENT);
}

// The thread's latest lookup of the source's name has found another directory.
TEST_P(DirectoryCacheTest, DescriptorFollowsTheRenameOfACachedSource) {
  create_directories(local / "parent/source");
  create_directories(local / "parent/other");
  const FileDescriptor parent = open_file(local / "parent", O_PATH);
  const FileDescriptor renamed = open_file(local / "parent/other", O_PATH);
  const FileDescriptor former_source = open_file(local / "parent/source", O_PATH);
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(try_rename(remote / "parent/source", remote / "parent/other", RENAME_EXCHANGE), 0);
    cache_local_directory("parent/source");
  });
  ASSERT_EQ(get_errno(renameat(parent.get(), "source", parent.get(), "target")), 0);
  EXPECT_EQ(get_status(local / "parent/target").st_ino, get_status(renamed).st_ino);
  EXPECT_EQ(get_path(renamed), local / "parent/target");
}

// Bug 520. Node 1 moves "inner" out of "outer" just before node 0 sends the RENAME of "other" into
// "inner". The rename of "outer" then runs before the dentry of "inner" can follow, so the kernel
// has "other" below "outer". The volume never has that ancestry.
TEST_P(DirectoryCacheTest, RenameOfACachedSourceMeetsNoAncestryThatAQueuedRenameHasCreated) {
  for (const char* name : {"a/outer/middle/inner", "b/other", "c"}) {
    create_directories(local / name);
  }
  const FileDescriptor outer_parent = open_file(local / "a", O_PATH);
  const FileDescriptor other_parent = open_file(local / "b", O_PATH);
  const FileDescriptor inner = open_file(local / "a/outer/middle/inner", O_PATH);
  const FileDescriptor other = open_file(local / "b/other", O_PATH);
  // Another node's first use of a new directory would end its timeout. So would the helper that
  // follows the move, if "outer" were the parent.
  const FileDescriptor remote_inner = open_file(remote / "a/outer/middle/inner", O_PATH);
  std::vector<std::future<int>> results;
  const auto start_rename = [&](const FileDescriptor& from, const char* name,
                                const FileDescriptor& to) {
    results.push_back(std::async(std::launch::async, [name, from = from.get(), to = to.get()] {
      return get_errno(renameat(from, name, to, name));
    }));
  };
  {
    // The kernel locks a moved directory last, and holds the mount's rename mutex meanwhile.
    const KernelDirectoryLock lock(local / "b/other");
    start_rename(other_parent, "other", inner);
    EXPECT_TRUE(wait_for_thread('D', "vfs_rename"));
    start_rename(outer_parent, "outer", other);
    EXPECT_TRUE(wait_for_thread('D', "renameat", "self", /*thread_count=*/2));
    cache_local_directory("a/outer");
    results.push_back(std::async(std::launch::async, [&] {
      return try_rename(remote / "a/outer/middle/inner", remote / "c/inner");
    }));
    EXPECT_TRUE(
        wait_until([&] { return list_names(remote.string() + ".1/a/outer/middle").empty(); }));
  }
  for (std::future<int>& result : results) {
    EXPECT_EQ(result.get(), 0);
  }
  EXPECT_EQ(try_open(remote / "c/inner/other/outer", O_PATH), 0);
}

// The timeout of an entry then outlasts the node's locks.
class ShortLeaseDirectoryCacheTest : public DirectoryCacheTest {
 protected:
  void SetUp() override {
    write_file(get_config_path(), "lease = '1s'\n");
    DirectoryCacheTest::SetUp();
  }
};

TEST_P(ShortLeaseDirectoryCacheTest, FirstWalkAfterARejoinOrRestartUsesNoOldEntry) {
  for (const bool is_restart : {false, true}) {
    const Path name = is_restart ? "restart" : "rejoin";
    create_directories(local / name);
    cache_local_directory(name);
    pause_process("node-0");
    EXPECT_EQ(get_errno(rmdir((remote / name).c_str())), 0);
    auto result = std::async(std::launch::async, [&] { return try_open(local / name, O_PATH); });
    if (is_restart) {
      crash_node_process("node-0");
    } else {
      signal_process("node-0", SIGCONT);
    }
    EXPECT_EQ(result.get(), ENOENT) << name;
  }
}

// Each variable is a property of its own directory below "top". A call must show a version that is
// no older than one which any call had shown, or set, before its start.
class DirectoryHistory {
 public:
  enum Variable : uint8_t { kIdentity, kName, kMode, kLinkCount, kAccess, kVariableCount };

  explicit DirectoryHistory(const Path& mount) {
    for (const char* name : {"0", "exchanged", "1/old", "2", "3", "4/inner"}) {
      create_directories(mount / "top" / name);
    }
    for (const char* name : {"top", "top/2", "top/4"}) {
      std::filesystem::permissions(mount / name, std::filesystem::perms(0755));
    }
    first_inode_number_ = get_status(mount / "top/0").st_ino;
  }

  // The path that must be cached for a change of `variable` to meet the cache.
  Path get_used_path(Variable variable) const {
    const Path path = Path("top") / std::to_string(variable);
    if (variable == kName) {
      return path / (versions_[kName].started % 2 == 0 ? "old" : "new");
    }
    return variable == kAccess ? path / "inner" : path;
  }

  void change_variable(const Path& mount, Variable variable) {
    const Path path = mount / "top" / std::to_string(variable);
    const bool is_odd = ++versions_[variable].started % 2 != 0;
    if (variable == kIdentity) {
      EXPECT_EQ(try_rename(path, mount / "top/exchanged", RENAME_EXCHANGE), 0);
    } else if (variable == kName) {
      EXPECT_EQ(try_rename(path / (is_odd ? "old" : "new"), path / (is_odd ? "new" : "old")), 0);
    } else if (variable == kMode) {
      EXPECT_EQ(chmod(path.c_str(), is_odd ? 0711 : 0755), 0);
    } else if (variable == kLinkCount) {
      const Path child = path / "child";
      EXPECT_EQ(is_odd ? mkdir(child.c_str(), 0755) : rmdir(child.c_str()), 0);
    } else {
      run_checked_command({"setfacl", is_odd ? "-m" : "-x", is_odd ? "u:1000:r" : "u:1000", path});
    }
    versions_[variable].shown = versions_[variable].started.load();
  }

  // Requires the credentials of kUser.
  void check_variable(const Path& mount, Variable variable) {
    Versions& versions = versions_[variable];
    const uint64_t min_version = versions.shown;
    const bool is_odd = is_version_odd(mount / "top" / std::to_string(variable), variable);
    const uint64_t version = min_version + ((min_version % 2 != 0) != is_odd ? 1 : 0);
    ASSERT_LE(version, versions.started) << mount << ", variable " << int{variable};
    uint64_t expected = min_version;
    versions.shown.compare_exchange_strong(expected, version);
  }

 private:
  struct Versions {
    std::atomic<uint64_t> started = 0;
    std::atomic<uint64_t> shown = 0;
  };

  bool is_version_odd(const Path& path, Variable variable) const {
    if (variable == kName || variable == kAccess) {
      try_open(path / "new", O_PATH);  // Keeps that name cached while it exists.
      const int error = try_open(path / (variable == kName ? "old" : "inner"), O_PATH);
      EXPECT_THAT(error, testing::AnyOf(0, variable == kName ? ENOENT : EACCES));
      return error != 0;
    }
    const struct stat status = get_status(path);
    if (variable == kLinkCount) {
      EXPECT_THAT(status.st_nlink, testing::AnyOf(2, 3));
      return status.st_nlink == 3;
    }
    return variable == kMode ? (status.st_mode & 0777) == 0711
                             : status.st_ino != first_inode_number_;
  }

  ino_t first_inode_number_ = 0;
  std::array<Versions, kVariableCount> versions_;
};

TEST_P(DirectoryCacheTest, HistoryWithMovesStarvedCallersPausesAndRestartsIsLinearizable) {
  using Variable = DirectoryHistory::Variable;
  DirectoryHistory history(local);
  const std::array<Path, 4> mounts = {remote, local, local.string() + ".1", get_mount(2)};
  const int cpu = sched_getcpu();
  std::vector<std::jthread> observers;
  for (size_t index = 0; index <= mounts.size(); ++index) {
    observers.emplace_back([&, index](const std::stop_token& stop) {
      if (index == mounts.size()) {
        pin_thread(cpu);
      }
      const Path& mount = index == mounts.size() ? local : mounts[index];
      run_as_user(kUser, [&] {
        for (size_t step = 0; !stop.stop_requested() && !HasFailure(); ++step) {
          history.check_variable(mount, Variable(step % Variable::kVariableCount));
          std::this_thread::sleep_for(200us);
        }
      });
    });
  }
  std::mt19937 random(1);
  for (uint64_t round = 0; round < select_size(30, 900) && !HasFailure(); ++round) {
    const auto variable = Variable(round % Variable::kVariableCount);
    cache_local_directory(history.get_used_path(variable));
    if (round % 6 == 5) {
      pause_process("node-0");
      for (size_t other = 0; other < Variable::kVariableCount; ++other) {
        history.change_variable(remote, Variable(other));
      }
      if (round % 12 == 5) {
        signal_process("node-0", SIGCONT);
      } else {
        crash_node_process("node-0");
      }
      continue;
    }
    std::jthread occupant = round % 3 == 0 ? occupy_cpu(cpu) : std::jthread();
    auto change = std::async(std::launch::async, [&, index = random() % mounts.size()] {
      history.change_variable(mounts[index], variable);
    });
    change.wait_for(100ms);
    occupant = {};
  }
}

INSTANTIATE_TEST_SUITE_P(, DirectoryCacheTest, testing::Values("stoppable", "continuous"),
                         [](const auto& mode) { return mode.param; });
INSTANTIATE_TEST_SUITE_P(, ShortLeaseDirectoryCacheTest, testing::Values("stoppable", "continuous"),
                         [](const auto& mode) { return mode.param; });

class CachedPathTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    create_directories(get_mount(0) / "parent/directory");
    local = get_mount(0) / "parent/directory";
    remote = get_mount(1) / "parent/directory";
  }

  static int read_acl(const FileDescriptor& file) {
    return get_errno(fgetxattr(file.get(), "system.posix_acl_access", nullptr, 0));
  }

  // `exchange_names` exchanges "name" in its two directories, and returns 0 or errno.
  void check_exchange_into_former_descendant(const std::function<int(int, int)>& exchange_names);

  Path local;
  Path remote;
};

// The kernel's ACLs have no timeout.
TEST_F(CachedPathTest, DescriptorHasNoOldAclOnAPausedOrRestartedNode) {
  const FileDescriptor directory = open_file(local, O_DIRECTORY);
  for (const bool is_restart : {false, true}) {
    cache_directory(local / ".");
    EXPECT_EQ(read_acl(directory), is_restart ? 0 : ENODATA);
    pause_process("node-0");
    if (is_restart) {
      crash_node_process("node-0");
      run_checked_command({"setfacl", "-b", remote});
    } else {
      run_checked_command({"setfacl", "-m", "u:1000:r", remote});
    }
    auto result = std::async(std::launch::async, [&] { return read_acl(directory); });
    result.wait_for(100ms);
    signal_process("node-0", SIGCONT);
    EXPECT_EQ(result.get(), is_restart ? ENODATA : 0);
  }
}

// Only a permission check tells the lookups of two calls from those of a rename.
TEST_F(CachedPathTest, LookupAfterThatOfARemovedFileFindsItsName) {
  const FileDescriptor directory = open_file(local, O_PATH);
  const FileDescriptor parent = open_file(local.parent_path(), O_PATH);
  write_file(remote / "existing", "");
  write_file(remote / "../removed", "");
  cache_directory(local / ".");
  const FileDescriptor removed(openat(parent.get(), "removed", O_PATH | O_CLOEXEC));
  ASSERT_TRUE(removed);
  std::filesystem::remove(remote / "../removed");
  EXPECT_TRUE(FileDescriptor(openat(directory.get(), "existing", O_PATH | O_CLOEXEC)));
}

// Bug 301. The source has the target's name, and its lookup follows that of an earlier call.
TEST_F(CachedPathTest, RenameAfterTheLookupOfARemovedFileFindsItsSource) {
  create_directories(remote / "tmp");
  create_directories(remote / "new");
  const FileDescriptor source = open_file(local / "tmp", O_PATH);
  const FileDescriptor target = open_file(local / "new", O_PATH);
  const FileDescriptor parent = open_file(local, O_PATH);
  // The kernel completes a rename onto itself, so the next one follows a restarted call.
  for (const FileDescriptor* const target_parent : {&target, &source, &target}) {
    for (const std::string removed_name : {"other", "message"}) {
      // Another thread has another history of lookups.
      std::jthread([&] {
        write_file(remote / "tmp/replacement", "");
        std::filesystem::rename(remote / "tmp/replacement", remote / "tmp/message");
        write_file(remote / removed_name, "");
        for (const char* const name : {"tmp/.", "new/."}) {
          cache_directory(local / name);
        }
      }).join();
      const FileDescriptor removed(openat(parent.get(), removed_name.c_str(), O_PATH | O_CLOEXEC));
      ASSERT_TRUE(removed);
      std::filesystem::remove(remote / removed_name);
      EXPECT_EQ(get_errno(renameat(source.get(), "message", target_parent->get(), "message")), 0)
          << removed_name;
    }
  }
}

// Bug 301. The two lookups of "tmp/name" resemble those of a rename onto itself.
TEST_F(CachedPathTest, RenameSeesTheNewTypeOfASourceThatAnEarlierCallLookedUp) {
  create_directories(remote / "tmp");
  create_directories(remote / "new/name");
  write_file(remote / "tmp/name", "");
  const FileDescriptor source = open_file(local / "tmp", O_PATH);
  const FileDescriptor target = open_file(local / "new", O_PATH);
  const FileDescriptor removed(openat(source.get(), "name", O_PATH | O_CLOEXEC));
  ASSERT_TRUE(removed);
  std::jthread([&] {
    std::filesystem::remove(remote / "tmp/name");
    create_directories(remote / "tmp/name");
    for (const char* const name : {"tmp/.", "new/."}) {
      cache_directory(local / name);
    }
  }).join();
  EXPECT_EQ(get_errno(renameat(source.get(), "name", target.get(), "name")), 0);
}

// Bug 302. The source, which was cached, is replaced during the first attempt. During the second,
// the target's parent ceases to be a descendant of the new source. Each of these restarts the call.
void CachedPathTest::check_exchange_into_former_descendant(
    const std::function<int(int, int)>& exchange_names) {
  create_directories(local / "name");
  create_directories(local / "outer/child/to");
  write_file(local / "outer/child/to/name", "");
  const Path unrelated = get_mount(0) / "unrelated";
  create_directories(unrelated / "locked");
  write_file(unrelated / "file", "");
  const FileDescriptor from = open_file(local, O_PATH);
  const FileDescriptor to = open_file(local / "outer/child/to", O_PATH);
  const FileDescriptor remote_outer = open_file(remote / "outer", O_PATH);
  const FileDescriptor remote_root = open_file(get_mount(1), O_PATH);
  cache_directory(local / "name");
  std::optional<KernelDirectoryLock> first_lock(std::in_place, get_path(to));
  std::optional<KernelDirectoryLock> second_lock(std::in_place, unrelated / "locked");
  auto result = std::async(std::launch::async, exchange_names, from.get(), to.get());
  EXPECT_TRUE(wait_for_thread('D', "rename"));
  // This rename takes the mutex between the two attempts.
  auto blocker = std::async(std::launch::async, [&] {
    return try_rename(unrelated / "file", unrelated / "locked/file");
  });
  EXPECT_EQ(blocker.wait_for(100ms), std::future_status::timeout);
  const int64_t change_time_ns = get_status(remote_outer).st_ctim.tv_nsec;
  auto exchange = std::async(std::launch::async, [&] {
    return get_errno(renameat2(AT_FDCWD, (remote / "name").c_str(), AT_FDCWD,
                               (remote / "outer").c_str(), RENAME_EXCHANGE));
  });
  EXPECT_TRUE(
      wait_until([&] { return get_status(remote_outer).st_ctim.tv_nsec != change_time_ns; }));
  first_lock.reset();
  exchange.wait_for(3s);
  // The second attempt sometimes gets the mutex first, and then precedes the move.
  const int expected_error = result.wait_for(100ms) == std::future_status::ready ? EINVAL : 0;
  auto move = std::async(std::launch::async, [&] {
    return get_errno(renameat(remote_outer.get(), "child", remote_root.get(), "child"));
  });
  EXPECT_TRUE(wait_until([&] { return get_status(remote_outer).st_nlink == 2; }));
  second_lock.reset();
  EXPECT_EQ(result.get(), expected_error);
  EXPECT_EQ(blocker.get(), 0);
  EXPECT_EQ(exchange.get(), 0);
  EXPECT_EQ(move.get(), 0);
}

TEST_F(CachedPathTest, RenameOfAReplacedSourceIntoAFormerDescendantIsRestartedOnce) {
  check_exchange_into_former_descendant([](int from, int to) {
    return get_errno(renameat2(from, "name", to, "name", RENAME_EXCHANGE));
  });
}

// The node cannot read the descriptors of this call.
TEST_F(CachedPathTest, RestartedRenameByIoUringIntoAFormerDescendantSucceeds) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  check_exchange_into_former_descendant([](int from, int to) {
    return -run_with_io_uring([&](io_uring_sqe* entry) {
      io_uring_prep_renameat(entry, from, "name", to, "name", RENAME_EXCHANGE);
    });
  });
}

// Bug 303. A cached source has no lookup, which would have found that the ancestry is outdated.
TEST_F(CachedPathTest, RenameOfACachedSourceIntoARemovedDescendantGivesEnoent) {
  create_directories(local / "source/child/removed");
  const FileDescriptor from = open_file(local, O_PATH);
  const FileDescriptor removed = open_file(local / "source/child/removed", O_PATH);
  std::filesystem::remove(remote / "source/child/removed");
  cache_directory(local / "source");
  EXPECT_EQ(get_errno(renameat(from.get(), "source", removed.get(), "target")), ENOENT);
}

TEST_F(CachedPathTest, RenameOfACachedSourceIntoARemovedDirectoryThatMovedBelowItGivesEnoent) {
  local = get_mount(0);
  remote = get_mount(1);
  for (const Path& mount : {local, remote}) {
    create_directories(local / "child/removed");
    create_directories(local / "source");
    const FileDescriptor from = open_file(local, O_PATH);
    const FileDescriptor removed = open_file(local / "child/removed", O_PATH);
    std::filesystem::remove(remote / "child/removed");
    EXPECT_EQ(get_status(removed).st_nlink, 0);
    cache_directory(local / "source");
    ASSERT_EQ(try_rename(mount / "child", mount / "source/child"), 0);
    EXPECT_EQ(get_errno(renameat(from.get(), "source", removed.get(), "target")), ENOENT);
    std::filesystem::remove_all(local / "source");
  }
}

TEST_F(CachedPathTest, AncestorOfARemovedDirectoryIsCachedAgainAfterItsLastUse) {
  create_directories(local / "ancestor/removed");
  {
    const FileDescriptor removed = open_file(local / "ancestor/removed", O_PATH);
    std::filesystem::remove(remote / "ancestor/removed");
    cache_directory(local / "ancestor");
    EXPECT_EQ(get_status(removed).st_nlink, 0);
    for (int count = 0; count < 100; ++count) {
      ASSERT_FALSE(is_cached(local / "ancestor"));
    }
  }
  cache_directory(local / "ancestor");
}

}  // namespace
}  // namespace tandemfs
