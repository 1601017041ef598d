// A node's process dies at each step of a call, or of the move of a dentry.

#include <sched.h>

#include <boost/scope_exit.hpp>

#include "cluster/cpu_occupation.h"
#include "cluster/crash_injector.h"
#include "cluster/kernel_directory_lock.h"
#include "cluster/random_directory_changes.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::filesystem::create_directories;
using Kind = CrashPoint::Kind;

bool is_reply(const CrashPoint& point) {
  return point.kind == Kind::kBeforeReply || point.kind == Kind::kAfterReply;
}

bool is_rename(const CrashPoint& point) {
  return point.request.opcode == FUSE_RENAME || point.request.opcode == FUSE_RENAME2;
}

// Selects the point with `index` among those for which `filter` returns true.
CrashInjector::Selector select_point(CrashInjector::Selector filter, size_t index) {
  return [filter = std::move(filter), index](const CrashPoint& point) mutable {
    return filter(point) && index-- == 0;
  };
}

// Returns 0 after an error.
ino_t get_parent_inode_number(const FileDescriptor& directory) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstatat(directory.get(), "..", &status, 0)), 0);
  return status.st_ino;
}

class CrashPointTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 3, .lock_server_count = 1}); }

  pid_t get_node_process_id() const {
    return std::stoi(read_file(get_directory() / "run/node-0.pid"));
  }

  // Runs `function` while `selector` can kill the process of node 0. Returns whether it did, when
  // the next process serves.
  bool run_with_crash(CrashInjector::Selector selector, const std::function<void()>& function) {
    CrashInjector injector(get_node_process_id(), std::move(selector));
    function();
    const bool has_killed = injector.detach();
    get_status(local);
    return has_killed;
  }

  // The same, but `function` runs on another thread, and the next process starts only after
  // `run_during_outage`, which needs the dead one's lease to expire.
  bool run_with_outage(CrashInjector::Selector selector, const std::function<void()>& function,
                       const std::function<void()>& run_during_outage) {
    const std::string supervisor = *find_supervisor_name("node-0");
    pause_process(supervisor);
    std::future<void> call;
    BOOST_SCOPE_EXIT_ALL(&) { signal_process(supervisor, SIGCONT); };
    CrashInjector injector(get_node_process_id(), std::move(selector));
    call = std::async(std::launch::async, function);
    EXPECT_TRUE(wait_until(
        [&] { return injector.has_killed() || call.wait_for(0s) == std::future_status::ready; }));
    const bool has_killed = injector.detach();
    run_during_outage();
    return has_killed;
  }

  // Calls `run_round` with 0, 1 and so on, until a round ends without a crash.
  static void run_at_each_point(const std::function<bool(size_t)>& run_round) {
    size_t index = 0;
    for (; !HasFailure(); ++index) {
      const testing::ScopedTrace trace(__FILE__, __LINE__, fmt::format("crash point {}", index));
      if (!run_round(index)) {
        EXPECT_GT(index, 0);
        break;
      }
    }
  }

  // Starts a rename on node 1, and returns once it has taken effect.
  std::future<int> start_remote_rename(const Path& source, const Path& target, unsigned flags = 0) {
    const ino_t inode_number = get_status(observer / source).st_ino;
    auto result =
        std::async(std::launch::async, try_rename, remote / source, remote / target, flags);
    EXPECT_TRUE(wait_until([&] {
      struct stat status{};
      return stat((observer / target).c_str(), &status) == 0 && status.st_ino == inode_number;
    }));
    return result;
  }

  // Calls `function` while node 0 follows no move, because an exchange in `base` blocks its helper.
  void run_with_blocked_helper(const Path& base, const std::function<void()>& function) {
    create_directories(local / base / "locked/a");
    create_directories(local / base / "locked/b");
    std::future<int> exchange;
    {
      const KernelDirectoryLock lock(local / base / "locked");
      exchange = start_remote_rename(base / "locked/a", base / "locked/b", RENAME_EXCHANGE);
      EXPECT_TRUE(wait_for_thread('D', "rename", std::to_string(get_node_process_id())));
      function();
    }
    EXPECT_EQ(exchange.get(), 0);
  }

  void expect_location(const FileDescriptor& directory, const Path& path) {
    EXPECT_EQ(get_status(directory).st_ino, get_status(observer / path).st_ino);
    EXPECT_EQ(get_parent_inode_number(directory), get_status(observer / path.parent_path()).st_ino);
    EXPECT_TRUE(wait_until([&] { return get_path(directory) == local / path; }, 10s))
        << get_path(directory);
  }

  // `start_move` must end in a RENAME on node 0, whose thread gets no CPU after the reply.
  void expect_new_parent_before_thread_has_run(const std::function<int()>& start_move) {
    const int cpu = sched_getcpu();
    if (!occupy_cpu(cpu).joinable()) {
      GTEST_SKIP() << "SCHED_FIFO is not permitted";
    }
    create_directories(local / "a/x");
    create_directories(local / "b/y");
    const FileDescriptor directory = open_file(local / "a/x", O_PATH);
    const ino_t new_parent = get_status(local / "b").st_ino;
    cpu_set_t cpus;
    ASSERT_EQ(sched_getaffinity(0, sizeof(cpus), &cpus), 0);
    CPU_CLR(cpu, &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    BOOST_SCOPE_EXIT_ALL(&) {
      CPU_SET(cpu, &cpus);
      sched_setaffinity(0, sizeof(cpus), &cpus);
    };
    ASSERT_EQ(sched_setaffinity(get_node_process_id(), sizeof(cpus), &cpus), 0);
    std::jthread occupant;
    std::atomic<bool> has_replied = false;
    const CrashInjector tracer(get_node_process_id(), [&](const CrashPoint& point) {
      if (is_rename(point) && point.kind == Kind::kBeforeReply) {
        cpu_set_t occupied_cpus{};
        CPU_SET(cpu, &occupied_cpus);
        sched_setaffinity(static_cast<pid_t>(point.request.pid), sizeof(cpus), &occupied_cpus);
        occupant = occupy_cpu(cpu);
      } else if (is_rename(point) && point.kind == Kind::kAfterReply) {
        has_replied = true;
      }
      return false;
    });
    auto move = std::async(std::launch::async, start_move);
    ASSERT_TRUE(wait_until([&] { return has_replied.load(); }));
    EXPECT_EQ(get_parent_inode_number(directory), new_parent);
    EXPECT_EQ(move.get(), 0);
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
  const Path observer = get_mount(2);
};

TEST_F(CrashPointTest, OldNameOfAMovedDirectoryTakesNoFile) {
  run_at_each_point([&](size_t index) {
    const Path base = std::to_string(index);
    create_directories(local / base / "old");
    const FileDescriptor parent = open_file(local / base, O_PATH);
    bool has_crashed = false;
    std::future<int> move;
    run_with_blocked_helper(base, [&] {
      move = start_remote_rename(base / "old", base / "new");
      has_crashed = run_with_crash(select_point(is_reply, index), [&] {
        EXPECT_EQ(get_errno(mknodat(parent.get(), "old/file", 0644, 0)), ENOENT);
      });
    });
    EXPECT_EQ(move.get(), 0);
    EXPECT_THAT(list_names(observer / base / "new"), testing::IsEmpty());
    return has_crashed;
  });
}

TEST_F(CrashPointTest, DirectoryThatReturnsDuringTheOutageHasItsFirstParent) {
  const auto is_helper_call = [](const CrashPoint& point) {
    return point.kind == Kind::kAfterHelperCall && point.request.opcode == FUSE_LOOKUP;
  };
  run_at_each_point([&](size_t index) {
    const Path base = std::to_string(index);
    create_directories(local / base / "queue/job");
    create_directories(local / base / "active");
    const FileDescriptor directory = open_file(local / base / "queue/job", O_PATH);
    const auto move_directory = [&](const Path& source, const Path& target) {
      return try_rename(remote / base / source / "job", remote / base / target / "job");
    };
    const bool has_crashed = run_with_outage(
        select_point(is_helper_call, index),
        [&] { EXPECT_EQ(move_directory("queue", "active"), 0); },
        [&] { EXPECT_EQ(move_directory("active", "queue"), 0); });
    expect_location(directory, base / "queue/job");
    return has_crashed;
  });
}

// The kernel applies the exchange after the second one has restored the volume.
TEST_F(CrashPointTest, ExchangeChangesTheNodeTableOnce) {
  create_directories(local / "a/x");
  create_directories(local / "b/y");
  const FileDescriptor first = open_file(local / "a/x", O_PATH);
  const FileDescriptor second = open_file(local / "b/y", O_PATH);
  const auto exchange_directories = [](const Path& mount) {
    EXPECT_EQ(try_rename(mount / "a/x", mount / "b/y", RENAME_EXCHANGE), 0);
  };
  run_at_each_point([&](size_t index) {
    const bool has_crashed = run_with_outage(
        select_point([](const auto& point) { return is_rename(point) && is_reply(point); }, index),
        [&] { exchange_directories(local); }, [&] { exchange_directories(remote); });
    expect_location(first, "a/x");
    expect_location(second, "b/y");
    return has_crashed;
  });
}

TEST_F(CrashPointTest, RenameOntoAVacatedNameLeavesTheMovedDirectoryItsParent) {
  run_at_each_point([&](size_t index) {
    const Path base = std::to_string(index);
    for (const char* const path : {"open/job", "open/next", "closed"}) {
      create_directories(local / base / path);
    }
    const FileDescriptor directory = open_file(local / base / "open/job", O_PATH);
    bool has_crashed = false;
    std::future<int> move;
    run_with_blocked_helper(base, [&] {
      move = start_remote_rename(base / "open/job", base / "closed/job");
      has_crashed = run_with_crash(select_point(is_rename, index), [&] {
        EXPECT_EQ(try_rename(local / base / "open/next", local / base / "open/job"), 0);
      });
    });
    EXPECT_EQ(move.get(), 0);
    expect_location(directory, base / "closed/job");
    return has_crashed;
  });
}

// The kernel fails the rename by itself if both of its lookups succeed.
TEST_F(CrashPointTest, LoserOfAClaimFindsNoSource) {
  const auto is_lookup_reply = [](const CrashPoint& point) {
    return point.kind == Kind::kAfterReply && point.request.opcode == FUSE_LOOKUP;
  };
  run_at_each_point([&](size_t index) {
    const std::string name = std::to_string(index);
    write_file(local / name, "");
    const auto claim_file = [&](const Path& mount) {
      return try_rename(mount / name, mount / (name + ".claimed"), RENAME_NOREPLACE);
    };
    std::array<int, 2> errors{};
    const bool has_crashed = run_with_outage(
        select_point(is_lookup_reply, index), [&] { errors[0] = claim_file(local); },
        [&] { errors[1] = claim_file(remote); });
    EXPECT_THAT(errors, testing::UnorderedElementsAre(0, ENOENT));
    return has_crashed;
  });
}

// The first exchange restarts the call, and the second follows a lookup of the restarted call.
TEST_F(CrashPointTest, RmdirSucceedsAfterTwoExchangesOfItsDirectory) {
  static constexpr const char* kVictim = "0";  // Also the name of an unrelated mount point.
  run_at_each_point([&](size_t index) {
    const Path base = std::to_string(index);
    std::vector<FileDescriptor> directories;
    for (const char* const name : {kVictim, "first", "second"}) {
      create_directories(local / base / name);
      directories.push_back(open_file(local / base / name, O_PATH));
    }
    const FileDescriptor parent = open_file(local / base, O_PATH);
    const auto remove_during_exchange = [&] {
      // The kernel takes this lock after the call's lookups, and before it sends RMDIR.
      std::optional<KernelDirectoryLock> lock(local / base / kVictim);
      auto removal = std::async(std::launch::async, [&] {
        return get_errno(unlinkat(parent.get(), kVictim, AT_REMOVEDIR));
      });
      EXPECT_TRUE(wait_for_thread('D', "rmdir"));
      auto exchange = start_remote_rename(base / "first", base / kVictim, RENAME_EXCHANGE);
      lock.reset();
      EXPECT_EQ(removal.get(), 0);
      EXPECT_EQ(exchange.get(), 0);
    };
    const auto is_restarted_lookup = [caller = uint32_t{0}](const CrashPoint& point) mutable {
      caller = point.request.opcode == FUSE_RMDIR ? point.request.pid : caller;
      return point.kind == Kind::kAfterReply && point.request.opcode == FUSE_LOOKUP &&
             point.request.pid == caller;
    };
    const bool has_crashed =
        run_with_outage(select_point(is_restarted_lookup, index), remove_during_exchange, [&] {
          EXPECT_THAT(
              try_rename(remote / base / "second", remote / base / kVictim, RENAME_EXCHANGE),
              testing::AnyOf(0, ENOENT));
        });
    const auto is_usable = [](const FileDescriptor& directory) {
      return mkdirat(directory.get(), "child", 0755) == 0;
    };
    EXPECT_EQ(std::ranges::count_if(directories, is_usable), 2);
    return has_crashed;
  });
}

// The source's outdated dentry makes the kernel look it up twice, and the node is stopped in
// between. The kernel takes a rename of one node onto itself for a success.
TEST_F(CrashPointTest, RenameFailsIfItsSourceIsExchangedWithTheDirectoryAtItsTarget) {
  create_directories(local / "a");
  create_directories(local / "b/name");
  write_file(local / "a/name", "");
  write_file(local / "file", "");
  const std::array files = {open_file(local / "a/name", O_PATH), open_file(local / "file", O_PATH)};
  ASSERT_EQ(try_rename(remote / "file", remote / "a/name"), 0);
  const FileDescriptor source_parent = open_file(local / "a", O_PATH);
  const FileDescriptor target_parent = open_file(local / "b", O_PATH);
  std::optional<int> exchange_error;
  const auto exchange_after_lookup = [&](const CrashPoint& point) {
    if (point.kind == Kind::kAfterReply && point.request.opcode == FUSE_LOOKUP && !exchange_error) {
      exchange_error = try_rename(remote / "a/name", remote / "b/name", RENAME_EXCHANGE);
    }
    return false;
  };
  run_with_crash(exchange_after_lookup, [&] {
    EXPECT_THAT(get_errno(renameat(source_parent.get(), "name", target_parent.get(), "name")),
                testing::AnyOf(EISDIR, ENOTDIR));
  });
  EXPECT_EQ(exchange_error, 0);
}

TEST_F(CrashPointTest, RenameOfAFileSucceedsWithACrashAfterEachLookup) {
  write_file(local / "source", "new");
  write_file(local / "target", "old");
  std::atomic<uint32_t> caller_id = 0;
  const auto is_after_lookup = [&](const CrashPoint& point) {
    return point.kind == Kind::kAfterReply && point.request.opcode == FUSE_LOOKUP &&
           point.request.pid == caller_id;
  };
  std::future<int> rename;
  int crash_count = 0;
  for (bool has_crashed = true; has_crashed; crash_count += has_crashed ? 1 : 0) {
    const pid_t process_id = get_node_process_id();
    CrashInjector injector(process_id, is_after_lookup);
    if (!rename.valid()) {
      rename = std::async(std::launch::async, [&] {
        caller_id = gettid();
        return try_rename(local / "source", local / "target");
      });
    }
    ASSERT_TRUE(wait_until(
        [&] { return injector.has_killed() || rename.wait_for(0s) == std::future_status::ready; }));
    has_crashed = injector.detach();
    ASSERT_TRUE(wait_until([&] { return !has_crashed || get_node_process_id() != process_id; }));
  }
  EXPECT_GT(crash_count, 0);
  EXPECT_EQ(rename.get(), 0);
  EXPECT_EQ(read_file(remote / "target"), "new");
}

TEST_F(CrashPointTest, ParentIsNewOnceTheHelperHasItsReply) {
  expect_new_parent_before_thread_has_run(
      [&] { return try_rename(remote / "a/x", remote / "b/y", RENAME_EXCHANGE); });
}

TEST_F(CrashPointTest, ParentIsNewOnceALocalRenameHasItsReply) {
  expect_new_parent_before_thread_has_run([&] { return try_rename(local / "a/x", local / "b/x"); });
}

// Each seed decides the calls and the crash point of one round.
TEST_F(CrashPointTest, RandomDirectoryChangesKeepTheirResultsAndParents) {
  constexpr size_t kThreadCount = 4;
  uint64_t crash_count = 0;
  for (uint64_t seed = 0; seed < select_size(8, 500) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const Path base = std::to_string(seed);
    create_directories(local / base);
    std::array<std::vector<FileDescriptor>, kThreadCount> descriptors;
    const size_t point_index = std::mt19937(seed)() % 2000;
    crash_count += run_with_crash(select_point([](const auto&) { return true; }, point_index), [&] {
      run_in_parallel(kThreadCount, [&](size_t thread) {
        EXPECT_THAT(change_random_directories(get_mount(thread % 2) / base,
                                              seed * kThreadCount + thread, descriptors[thread]),
                    testing::IsEmpty());
      });
    });
    std::map<ino_t, ino_t> parents;
    for (const Path& path : std::filesystem::recursive_directory_iterator(observer / base)) {
      parents[get_status(path).st_ino] = get_status(path.parent_path()).st_ino;
    }
    for (const FileDescriptor& directory : descriptors | std::views::join) {
      if (struct stat status{};
          directory && fstat(directory.get(), &status) == 0 && status.st_nlink != 0) {
        EXPECT_EQ(get_parent_inode_number(directory), parents.at(status.st_ino));
      }
    }
  }
  EXPECT_GT(crash_count, 0);
}

}  // namespace
}  // namespace tandemfs
