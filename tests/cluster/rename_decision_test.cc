// Rename errors that the kernel would derive from its own dentries, without sending RENAME.

#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <barrier>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::AnyOf;
using testing::ElementsAre;

// Returns 0 or errno.
using Renamer = int (*)(int, const char*, int, const char*, unsigned);

int rename_directly(int from, const char* source, int to, const char* target, unsigned flags) {
  return get_errno(renameat2(from, source, to, target, flags));
}

int rename_with_io_uring(int from, const char* source, int to, const char* target, unsigned flags) {
  return -run_with_io_uring([&](io_uring_sqe* entry) {
    io_uring_prep_renameat(entry, from, source, to, target, static_cast<int>(flags));
  });
}

// Changes the namespace of the calling thread's future children.
int rename_in_pid_namespace(int from, const char* source, int to, const char* target,
                            unsigned flags) {
  EXPECT_EQ(unshare(CLONE_NEWPID), 0);
  const pid_t child = fork();
  if (child == 0) {
    _exit(rename_directly(from, source, to, target, flags));
  }
  int status = 0;
  waitpid(child, &status, 0);
  return WEXITSTATUS(status);
}

// A node keeps the lock of a directory that it has changed this many times in a row.
void take_directory_lock(const Path& directory) {
  for (int count = 0; count < 16; ++count) {
    write_file(directory / std::to_string(count), "");
  }
}

class RenameDecisionTest : public ClusterTest {
 protected:
  struct Race {
    std::string target_name = "source";
    mode_t source_type = S_IFREG;
    mode_t target_type = S_IFREG;
    unsigned flags = 0;
    bool has_bare_names = false;
    Renamer rename = rename_directly;
  };

  void SetUp() override {
    start_cluster({.node_count = 3});
    local = get_mount(0);
    remote = get_mount(1);
    // A lock server that joins later would wait for a paused node's report, and stall every node.
    ASSERT_TRUE(wait_until([&] {
      return std::ranges::all_of(query_status()["lock_servers"], [](const nlohmann::json& server) {
        return server.value("shards", 0) > 0 && server.value("rebuilding_shards", 1) == 0;
      });
    }));
  }

  // Renames "from/source" to "to/`target_name`" and returns the errno. Between the kernel's two
  // lookups, the source is removed and then the target is created.
  int rename_across_remote_changes(const Race& race) {
    const auto create = [](const Path& path, mode_t type) {
      EXPECT_EQ(type == S_IFDIR ? mkdir(path.c_str(), 0755) : mknod(path.c_str(), type, 0), 0);
    };
    const Path base = make_directory_name();
    const Path source = base / "from/source";
    const Path target = base / "to" / race.target_name;
    create_directories(remote / base / "from");
    create_directories(remote / base / "to");
    create(remote / source, race.source_type);
    const FileDescriptor from = open_file(local / base / "from", O_PATH);
    const FileDescriptor to = open_file(local / base / "to", O_PATH);
    // The target's lookup waits for the lock that node 2 holds, and runs again after the rejoin.
    take_directory_lock(get_mount(2) / base / "to");
    pause_process("node-2");
    auto result = std::async(std::launch::async, [&] {
      const auto get_argument = [&](const Path& path) {
        return race.has_bare_names ? path.filename() : local / path;
      };
      return race.rename(from.get(), get_argument(source).c_str(), to.get(),
                         get_argument(target).c_str(), race.flags);
    });
    EXPECT_EQ(result.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
    EXPECT_EQ(get_errno(remove((remote / source).c_str())), 0);
    pause_process("node-0");
    signal_process("node-2", SIGCONT);
    EXPECT_TRUE(wait_until_node_is_absent(0));
    create(remote / target, race.target_type);
    signal_process("node-0", SIGCONT);
    return result.get();
  }

  // Both moves are invalid until another node has moved "inner" out. `name` is relative to it.
  void check_moves_with_former_descendant(const Path& name, int open_flags, Renamer rename) {
    const Path base = make_directory_name();
    const Path outer = local / base / "outer";
    const Path replaced = local / base / "replaced";
    create_directories(outer / "inner/child");
    create_directories(replaced / "inner" / name);
    const FileDescriptor first = open_file(outer / "inner", open_flags);
    const FileDescriptor second = open_file(replaced / "inner", open_flags);
    const auto move_inward = [&] {
      return rename(AT_FDCWD, outer.c_str(), first.get(), name.c_str(), 0);
    };
    const auto move_outward = [&] {
      return rename(second.get(), name.c_str(), AT_FDCWD, replaced.c_str(), 0);
    };
    const uint64_t renewed_count = query_counter("node-0", "fuse.renewed_directories");
    EXPECT_EQ(std::async(std::launch::async, move_inward).get(), EINVAL);
    EXPECT_EQ(std::async(std::launch::async, move_outward).get(), ENOTEMPTY);
    EXPECT_EQ(query_counter("node-0", "fuse.renewed_directories"), renewed_count);

    ASSERT_EQ(try_rename(remote / base / "outer/inner", remote / base / "first"), 0);
    ASSERT_EQ(try_rename(remote / base / "replaced/inner", remote / base / "second"), 0);
    // New threads have no earlier lookups that would reveal the descriptors.
    EXPECT_EQ(std::async(std::launch::async, move_inward).get(), 0) << name;
    EXPECT_EQ(std::async(std::launch::async, move_outward).get(), 0) << name;
    EXPECT_TRUE(std::filesystem::is_directory(remote / base / "first" / name));
    EXPECT_THAT(list_names(local / base), ElementsAre("first", "replaced", "second"));
  }

  // Two callers on `local` and one on `remote` claim a file by RENAME_NOREPLACE. Its names recur.
  void check_racing_claims(Renamer rename) {
    const Path base = make_directory_name();
    const std::array names = {"new/a", "cur/a", "cur/b", "new/b"};
    create_directories(remote / base / "new");
    create_directories(remote / base / "cur");
    write_file(remote / base / names[0], "");
    std::barrier step(3);
    int results[3] = {};
    run_in_parallel(3, [&](size_t thread) {
      const Path directory = (thread == 0 ? remote : local) / base;
      for (uint64_t round = 0; round < round_count; ++round) {
        const Path source = directory / names[round % names.size()];
        const Path target = directory / names[(round + 1) % names.size()];
        step.arrive_and_wait();
        results[thread] =
            rename(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE);
        step.arrive_and_wait();
        if (thread == 0) {
          EXPECT_THAT(results, testing::UnorderedElementsAre(0, ENOENT, ENOENT))
              << "round " << round;
        }
        if (thread == 0 && round % 7 == 0) {
          EXPECT_EQ(unlink(target.c_str()), 0);
          EXPECT_EQ(try_write_file(target, ""), 0);
        }
      }
    });
  }

  Path make_directory_name() { return std::to_string(next_directory_number_++); }

  const uint64_t round_count = select_size(500, 10000);
  Path local;
  Path remote;

 private:
  int next_directory_number_ = 0;
};

TEST_F(RenameDecisionTest, DirectoryMovesIntoAndOutOfAFormerDescendant) {
  for (const char* name : {"moved", "./moved", "child/moved", "child/../moved"}) {
    check_moves_with_former_descendant(name, O_DIRECTORY, rename_directly);
    check_moves_with_former_descendant(name, O_PATH, rename_directly);
  }
}

TEST_F(RenameDecisionTest, DirectoryMovesRelativeToAMovedWorkingDirectory) {
  create_directories(local / "a/c/existing");
  create_directories(local / "b/c/d");
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    // The target's dentry is cached, so its revalidation consumes the first ESTALE.
    ASSERT_EQ(chdir((local / "a/c").c_str()), 0);
    const FileDescriptor cached = open_file("existing", O_DIRECTORY);
    ASSERT_EQ(try_rename(remote / "a/c", remote / "first"), 0);
    EXPECT_EQ(try_rename(local / "a", "existing"), 0);
    // This thread's latest lookups descended to the directory that has moved since.
    const FileDescriptor parent = open_file(local, O_PATH);
    const FileDescriptor inner = open_file(local / "b/c", O_PATH);
    ASSERT_EQ(try_rename(remote / "b/c", remote / "second"), 0);
    EXPECT_EQ(get_errno(renameat(inner.get(), "d", parent.get(), "b")), 0);
  });
  EXPECT_THAT(list_names(remote), ElementsAre("b", "first", "second"));
}

TEST_F(RenameDecisionTest, DirectoryMovesIntoADescendantOfItsRemovedChild) {
  create_directories(local / "a/b/c");
  const FileDescriptor moved = open_file(local / "a/b/c", O_DIRECTORY);
  ASSERT_EQ(try_rename(remote / "a/b/c", remote / "c"), 0);
  ASSERT_EQ(rmdir((local / "a/b").c_str()), 0);
  EXPECT_EQ(get_errno(renameat(AT_FDCWD, (local / "a").c_str(), moved.get(), "a")), 0);
}

TEST_F(RenameDecisionTest, DirectoryStaysUsableAfterARenameOntoItselfThroughAMovedParent) {
  create_directories(local / "old/name");
  const FileDescriptor parent = open_file(local / "old", O_PATH);
  ASSERT_EQ(try_rename(remote / "old", remote / "new"), 0);
  const FileDescriptor directory = open_file(local / "new/name", O_PATH);
  ASSERT_EQ(get_errno(renameat(parent.get(), "name", AT_FDCWD, (local / "new/name").c_str())), 0);
  EXPECT_EQ(get_errno(mkdirat(directory.get(), "child", 0755)), 0);
  EXPECT_THAT(list_names(local / "new/name"), ElementsAre("child"));
}

// Each mount keeps descriptors of all directories, under ancestors that have long been outdated.
TEST_F(RenameDecisionTest, RandomMovesByDescriptorFailExactlyIfTheyFormACycle) {
  constexpr size_t kDirectoryCount = 7;  // Number 0 is the root.
  std::array<size_t, kDirectoryCount> parents{};
  std::array<std::array<FileDescriptor, kDirectoryCount>, 2> descriptors;
  const auto get_path = [&](size_t directory) {
    Path path = ".";
    for (; directory != 0; directory = parents[directory]) {
      path = std::to_string(directory) / path;
    }
    return path;
  };
  const auto is_inside = [&](size_t directory, size_t ancestor) {
    while (directory != ancestor && directory != 0) {
      directory = parents[directory];
    }
    return directory == ancestor;
  };
  for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
    create_directories(local / get_path(directory));
    for (size_t node = 0; node < 2; ++node) {
      descriptors[node][directory] = open_file(get_mount(node) / get_path(directory), O_PATH);
    }
  }
  std::mt19937 random(1);
  for (uint64_t round = 0; round < 4 * round_count; ++round) {
    const size_t node = random() % 2;
    const size_t reopened = random() % kDirectoryCount;
    descriptors[node][reopened] = open_file(get_mount(node) / get_path(reopened), O_PATH);
    const size_t moved = 1 + random() % (kDirectoryCount - 1);
    const size_t other = random() % kDirectoryCount;
    const bool is_exchange = other != 0 && other != moved && random() % 4 == 0;
    const size_t target = is_exchange ? parents[other] : other;
    const bool is_cycle = is_inside(target, moved) || (is_exchange && is_inside(moved, other));
    const auto rename = [&](size_t from, size_t source_name, size_t to, size_t target_name,
                            unsigned flags) {
      return rename_directly(descriptors[node][from].get(), std::to_string(source_name).c_str(),
                             descriptors[node][to].get(), std::to_string(target_name).c_str(),
                             flags);
    };
    ASSERT_EQ(rename(parents[moved], moved, target, is_exchange ? other : moved,
                     is_exchange ? RENAME_EXCHANGE : 0),
              is_cycle ? EINVAL : 0)
        << "round " << round;
    if (!is_cycle && is_exchange) {
      // The two names stay where they are, and now denote each other's directory.
      for (auto& of_node : descriptors) {
        std::swap(of_node[moved], of_node[other]);
      }
      for (size_t& parent : parents) {
        parent = parent == moved ? other : (parent == other ? moved : parent);
      }
    } else if (!is_cycle) {
      parents[moved] = target;
    }
  }
  EXPECT_GT(query_counter("node-0", "fuse.dentries_moved_by_lookup"), 0);
}

// "d" is never inside "a", because "c" leaves "a" before "d" enters "c".
TEST_F(RenameDecisionTest, ConcurrentDirectoryMovesGiveNoSpuriousError) {
  std::mt19937 random(1);
  for (uint64_t round = 0; round < 2 * round_count; ++round) {
    const Path base = local / std::to_string(round);
    const char* const target = round % 2 == 0 ? "d" : "e/d";
    create_directories(base / "a/c/e");
    create_directories(base / "b/d");
    const FileDescriptor moved = open_file(base / "a/c", O_DIRECTORY);
    const FileDescriptor inner = open_file(base / "b/d", O_DIRECTORY);
    ASSERT_EQ(try_rename(remote / base.filename() / "a/c", remote / base.filename() / "b/c"), 0);
    const bool has_bare_name = round % 4 < 2;
    const std::chrono::microseconds delay(random() % 500);
    std::barrier start(2);
    int results[2] = {};
    run_in_parallel(2, [&](size_t index) {
      start.arrive_and_wait();
      if (index == 0) {
        results[0] = get_errno(renameat(AT_FDCWD, (base / "b/d").c_str(), moved.get(), target));
      } else {
        std::this_thread::sleep_for(delay);
        results[1] = has_bare_name
                         ? get_errno(renameat(AT_FDCWD, (base / "a").c_str(), inner.get(), "a"))
                         : try_rename(base / "a", base / "b/d/a");
      }
    });
    ASSERT_THAT(results, ElementsAre(0, AnyOf(0, has_bare_name ? 0 : ENOENT))) << "round " << round;
  }
}

TEST_F(RenameDecisionTest, RenameNeverFailsOnATargetThatAppearedAfterItsSourceVanished) {
  EXPECT_EQ(rename_across_remote_changes({"target", S_IFREG, S_IFREG, RENAME_NOREPLACE}), ENOENT);
  EXPECT_EQ(rename_across_remote_changes({"source", S_IFREG, S_IFDIR}), ENOENT);
  EXPECT_EQ(rename_across_remote_changes({"target", S_IFDIR, S_IFREG}), ENOENT);
}

TEST_F(RenameDecisionTest, RenameWithEqualBareNamesNeverFailsOnATargetThatAppeared) {
  EXPECT_EQ(rename_across_remote_changes({.flags = RENAME_NOREPLACE, .has_bare_names = true}),
            ENOENT);
  EXPECT_EQ(rename_across_remote_changes({.target_type = S_IFDIR, .has_bare_names = true}), ENOENT);
  EXPECT_EQ(query_counter("node-0", "fuse.hidden_rename_targets"), 2);
}

// The first lookups are those of a rename onto "from/name", and the file changes after them.
TEST_F(RenameDecisionTest, SourceIsNotMistakenForTheTargetOfAnEarlierLookup) {
  for (const char* name : {"from", "to", "other"}) {
    create_directories(local / name);
    write_file(local / name / "name", name);
  }
  const FileDescriptor to = open_file(local / "to", O_PATH);
  const FileDescriptor other = open_file(local / "other", O_PATH);
  const FileDescriptor from = open_file(local / "from", O_PATH);
  const FileDescriptor earlier(openat(other.get(), "name", O_PATH | O_CLOEXEC));
  ASSERT_EQ(chmod((remote / "other/name").c_str(), 0600), 0);
  EXPECT_EQ(get_errno(renameat(from.get(), "name", to.get(), "name")), 0);
  EXPECT_EQ(read_file(remote / "to/name"), "from");

  write_file(local / "from/name", "again");
  const FileDescriptor latest(openat(other.get(), "name", O_PATH | O_CLOEXEC));
  ASSERT_EQ(chmod((remote / "other/name").c_str(), 0644), 0);
  const Path link = "/proc/self/fd/" + std::to_string(from.get());
  EXPECT_EQ(try_rename(link / "name", link / "name"), 0);
}

TEST_F(RenameDecisionTest, CallerInAChildPidNamespaceGetsNoSpuriousError) {
  check_moves_with_former_descendant("moved", O_PATH, rename_in_pid_namespace);
  EXPECT_EQ(
      rename_across_remote_changes(
          {.flags = RENAME_NOREPLACE, .has_bare_names = true, .rename = rename_in_pid_namespace}),
      ENOENT);
}

TEST_F(RenameDecisionTest, IoUringGetsNoSpuriousError) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is disabled";
  }
  check_moves_with_former_descendant("moved", O_PATH, rename_with_io_uring);
  EXPECT_EQ(
      rename_across_remote_changes(
          {.flags = RENAME_NOREPLACE, .has_bare_names = true, .rename = rename_with_io_uring}),
      ENOENT);
  check_racing_claims(rename_with_io_uring);
}

TEST_F(RenameDecisionTest, ClaimsThroughASymbolicLinkGiveNoSpuriousError) {
  for (Path* mount : {&local, &remote}) {
    const Path link = get_directory() / ("link" + mount->filename().string());
    std::filesystem::create_directory_symlink(std::exchange(*mount, link), link);
  }
  check_racing_claims(rename_directly);
  EXPECT_EQ(query_counter("node-0", "fuse.restarted_lookups"), 0);
}

TEST_F(RenameDecisionTest, RenameOntoItselfSucceedsWhileTheNameChangesItsType) {
  write_file(local / "x", "");
  create_directories(local / "y");
  const std::jthread renamer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(try_rename(local / "x", local / "x"), 0);
    }
  });
  for (uint64_t round = 0; round < round_count / 2; ++round) {
    ASSERT_EQ(try_rename(remote / "x", remote / "y", RENAME_EXCHANGE), 0);
  }
}

// The other thread's lookups unhash the source's dentry, and the name is absent at times.
TEST_F(RenameDecisionTest, RenameOntoItselfGivesNoTypeErrorBesideOtherLookups) {
  write_file(local / "file", "");
  create_directories(local / "directory");
  const std::jthread renamer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_THAT(try_rename(local / "x", local / "x"), AnyOf(0, ENOENT));
    }
  });
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_THAT(try_open(local / "x", O_PATH), AnyOf(0, ENOENT));
    }
  });
  for (uint64_t round = 0; round < round_count / 2; ++round) {
    for (const char* const name : {"file", "directory"}) {
      ASSERT_EQ(try_rename(remote / name, remote / "x"), 0);
      ASSERT_EQ(try_rename(remote / "x", remote / name), 0);
    }
  }
}

TEST_F(RenameDecisionTest, OpenWithCreateIsRestartedOnlyOnceWhileASymbolicLinkRecurs) {
  write_file(local / "target", "");
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  run_in_parallel(6, [&](size_t thread) {
    while (std::chrono::steady_clock::now() < deadline) {
      if (thread < 2) {
        ASSERT_EQ(try_open(local / "name", O_WRONLY | O_CREAT), 0);
      } else {
        ASSERT_THAT(get_errno(unlink((remote / "name").c_str())), AnyOf(0, ENOENT));
        ASSERT_THAT(get_errno(symlink("target", (remote / "name").c_str())), AnyOf(0, EEXIST));
      }
    }
  });
}

// The link leads out of the volume, so no request shows the end of a restarted call.
TEST_F(RenameDecisionTest, OpenWithCreateFollowsNoLinkThatWasRemovedBeforeTheCall) {
  const Path path = local / "name";
  // Every call has the same argument registers.
  const auto create_file = [&] {
    return FileDescriptor(static_cast<int>(
        syscall(SYS_openat, AT_FDCWD, path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0644, 0L, 0L)));
  };
  std::barrier step(2);
  run_in_parallel(2, [&](size_t thread) {
    for (uint64_t round = 0; round < round_count / 2; ++round) {
      if (thread == 0) {
        std::this_thread::sleep_for(std::chrono::microseconds(round % 10 * 50));
        EXPECT_TRUE(create_file());
        step.arrive_and_wait();
        step.arrive_and_wait();
        EXPECT_TRUE(create_file());
        EXPECT_EQ(get_errno(unlink((remote / "name").c_str())), 0) << "round " << round;
      } else {
        EXPECT_THAT(get_errno(symlink("/dev/null", (remote / "name").c_str())), AnyOf(0, EEXIST));
        step.arrive_and_wait();
        EXPECT_EQ(get_errno(unlink((remote / "name").c_str())), 0);
        step.arrive_and_wait();
      }
      step.arrive_and_wait();
    }
  });
}

// mv makes this call before it moves a file into a directory.
TEST_F(RenameDecisionTest, MountBelowTheTargetSurvivesAChangeOfTheSource) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  for (const bool removes_source : {false, true}) {
    const Path base = make_directory_name();
    create_directories(local / base / "from");
    create_directories(local / base / "to/target/mounted");
    write_file(remote / base / "from/source", "");
    run_in_parallel(1, [&](size_t) {
      mount_private_tmpfs(local / base / "to/target/mounted");
      write_file(local / base / "to/target/mounted/file", "");
      if (!removes_source) {
        ASSERT_EQ(chmod((remote / base / "to/target").c_str(), 0700), 0);
      }
      take_directory_lock(get_mount(2) / base / "to");
      pause_process("node-2");
      auto result = std::async(std::launch::async, try_rename, local / base / "from/source",
                               local / base / "to/target", RENAME_NOREPLACE);
      result.wait_for(std::chrono::milliseconds(200));
      const Path source = remote / base / "from/source";
      EXPECT_EQ(removes_source ? unlink(source.c_str()) : truncate(source.c_str(), 1), 0);
      signal_process("node-2", SIGCONT);
      EXPECT_THAT(result.get(), AnyOf(EEXIST, removes_source ? ENOENT : EEXIST));
      EXPECT_EQ(try_open(local / base / "to/target/mounted/file", O_PATH), 0) << removes_source;
    });
  }
}

TEST_F(RenameDecisionTest, PlainDeliveryInspectsNoSystemCall) {
  create_directories(local / "mail/tmp");
  create_directories(local / "mail/new");
  run_in_parallel(4, [&](size_t thread) {
    const Path directory = get_mount(thread % 2) / "mail";
    for (uint64_t round = 0; round < round_count; ++round) {
      const std::string name = std::to_string(thread) + "." + std::to_string(round);
      write_file(directory / "tmp" / name, name);
      ASSERT_EQ(try_rename(directory / "tmp" / name, directory / "new" / name), 0);
    }
  });
  EXPECT_EQ(query_counter("node-0", "fuse.inspected_system_calls"), 0);
}

}  // namespace
}  // namespace tandemfs
