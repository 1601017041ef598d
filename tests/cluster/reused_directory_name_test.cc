// Moves of directories whose old names are given to other directories.

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/kernel_directory_lock.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;

// The first of `directories` stays where it is.
void move_random_directories(const std::vector<FileDescriptor>& directories, uint64_t seed) {
  std::mt19937_64 random(seed);
  for (int step = 0; step < 40; ++step) {
    const Path source = get_path(directories[1 + random() % (directories.size() - 1)]);
    const Path parent = get_path(directories[random() % directories.size()]);
    EXPECT_THAT(try_rename(source, parent / (random() % 2 == 0 ? "a" : "b"), RENAME_NOREPLACE),
                testing::AnyOf(0, EEXIST, EINVAL));
  }
}

class ReusedDirectoryNameTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (!can_read_kernel_stacks()) {
      GTEST_SKIP() << "cannot read /proc/self/stack";
    }
    start_cluster({.node_count = 3, .lock_server_count = 1});
    for (const char* name : {"a", "b"}) {
      create_directories(get_parent(0) / name / "inner");
      write_file(get_parent(0) / name / "content", name);
    }
  }

  Path get_parent(size_t node) const { return get_mount(node) / "parent"; }
};

TEST_F(ReusedDirectoryNameTest, MountSurvivesALookupDuringAnExchange) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(get_parent(0) / "a/inner");
    write_file(get_parent(0) / "a/inner/file", "");
    std::future<int> exchange;
    std::future<std::string> content;
    {
      const KernelDirectoryLock lock(get_parent(0));
      const timespec old_time = get_status(get_parent(2)).st_mtim;
      exchange = std::async(std::launch::async, [&] {
        return try_rename(get_parent(1) / "a", get_parent(1) / "b", RENAME_EXCHANGE);
      });
      ASSERT_TRUE(wait_until(
          [&] { return get_status(get_parent(2)).st_mtim.tv_nsec != old_time.tv_nsec; }));
      content =
          std::async(std::launch::async, [&] { return read_file(get_parent(0) / "a/content"); });
      EXPECT_TRUE(
          wait_until([&] { return query_counter("node-0", "fuse.deferred_lookup_errors") > 0; }));
    }
    EXPECT_EQ(exchange.get(), 0);
    EXPECT_EQ(content.get(), "b");
    EXPECT_EQ(try_open(get_parent(0) / "b/inner/file", O_RDONLY), 0);
  });
}

// Each thread's lookups of the other's former names make the helper thread check both dentries.
TEST_F(ReusedDirectoryNameTest, MountsSurviveLocalExchangesByAlternatingThreads) {
  run_in_parallel(1, [&](size_t) {
    const std::array<Path, 2> paths = {get_parent(0) / "a", get_parent(0) / "b"};
    for (const Path& path : paths) {
      mount_private_tmpfs(path / "inner");
      write_file(path / "inner/file", "");
    }
    for (uint64_t round = 0; round < select_size(500, 10000); ++round) {
      ASSERT_EQ(
          std::async(std::launch::async, try_rename, paths[0], paths[1], RENAME_EXCHANGE).get(), 0);
    }
    for (const Path& path : paths) {
      EXPECT_EQ(try_open(path / "inner/file", O_RDONLY), 0);
    }
  });
}

TEST_F(ReusedDirectoryNameTest, MountsSurviveLocalExchangesDuringLookups) {
  run_in_parallel(1, [&](size_t) {
    const std::array<Path, 2> paths = {get_parent(0) / "a", get_parent(0) / "b"};
    for (const Path& path : paths) {
      mount_private_tmpfs(path / "inner");
      write_file(path / "inner/file", "");
    }
    std::atomic<bool> is_finished = false;
    run_in_parallel(1 + paths.size(), [&](size_t thread) {
      if (thread < paths.size()) {
        do {
          ASSERT_EQ(try_open(paths[thread], O_PATH), 0);
          ASSERT_EQ(try_open(paths[thread] / "inner/file", O_RDONLY), 0);
        } while (!is_finished);
        return;
      }
      for (uint64_t round = 0; round < select_size(200, 5000); ++round) {
        EXPECT_EQ(try_rename(paths[0], paths[1], RENAME_EXCHANGE), 0);
      }
      is_finished = true;
    });
  });
}

TEST_F(ReusedDirectoryNameTest, MountSurvivesRestartsDuringLocalRenamesAndLookups) {
  constexpr size_t kWalkerCount = 8;
  run_in_parallel(1, [&](size_t) {
    const std::array<Path, 2> paths = {get_parent(0) / "a", get_parent(0) / "c"};
    mount_private_tmpfs(paths[0] / "inner");
    write_file(paths[0] / "inner/file", "");
    std::atomic<uint64_t> rename_count = 0;
    std::atomic<bool> is_finished = false;
    run_in_parallel(kWalkerCount + 2, [&](size_t thread) {
      while (thread < kWalkerCount && !is_finished) {
        ASSERT_THAT(try_open(paths[thread % 2] / "inner", O_PATH), testing::AnyOf(0, ENOENT));
      }
      for (; thread == kWalkerCount && !is_finished; ++rename_count) {
        ASSERT_EQ(try_rename(paths[rename_count % 2], paths[1 - rename_count % 2]), 0);
      }
      for (uint64_t round = 0; !is_finished; is_finished = ++round == select_size(6, 100)) {
        const uint64_t min_count = rename_count + 3;
        EXPECT_TRUE(wait_until([&] { return rename_count >= min_count; }));
        crash_node_process("node-0");
      }
    });
    EXPECT_EQ(try_open(paths[rename_count % 2] / "inner/file", O_RDONLY), 0);
  });
}

TEST_F(ReusedDirectoryNameTest, MountBelowAnEqualNameRestartsNoCall) {
  run_in_parallel(1, [&](size_t) {
    for (const Path& path : {get_mount(0) / "other/a/inner", get_mount(0) / "a/inner"}) {
      create_directories(path);
      mount_private_tmpfs(path);
    }
    const std::jthread walker([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(try_open(get_parent(0) / "a/content", O_RDONLY), 0);
      }
    });
    for (size_t round = 0; round < 100; ++round) {
      const Path parent = get_parent(round % 2);
      ASSERT_EQ(try_rename(parent / "a", parent / "b", RENAME_EXCHANGE), 0);
    }
  });
  EXPECT_EQ(query_counter("node-0", "fuse.deferred_lookup_errors"), 0);
}

TEST_F(ReusedDirectoryNameTest, MountsSurviveRandomMovesOnAPausedNode) {
  run_in_parallel(1, [&](size_t) {
    std::vector<FileDescriptor> local_directories;
    std::vector<FileDescriptor> remote_directories;
    for (const char* name : {"a", "a/inner", "a/inner/a", "b", "b/inner"}) {
      create_directories(get_parent(0) / name / "mounted");
      mount_private_tmpfs(get_parent(0) / name / "mounted");
      write_file(get_parent(0) / name / "mounted/file", "");
    }
    for (const char* name : {".", "a", "a/inner", "a/inner/a", "b", "b/inner"}) {
      local_directories.push_back(open_file(get_parent(0) / name, O_PATH));
      remote_directories.push_back(open_file(get_parent(1) / name, O_PATH));
    }
    const auto get_expected_path = [&](size_t index) {
      return get_parent(0) / get_path(remote_directories[index]).lexically_relative(get_parent(1));
    };
    for (uint64_t seed = 0; seed < select_size(4, 100); ++seed) {
      pause_process("node-0");
      if (seed == 0) {
        for (const auto& [source, target] : {std::pair{"a/inner", "c"}, {"a", "c/b"}, {"c", "a"}}) {
          EXPECT_EQ(try_rename(get_parent(1) / source, get_parent(1) / target), 0);
        }
      } else {
        move_random_directories(remote_directories, seed);
      }
      signal_process("node-0", SIGCONT);
      for (size_t index = 1; index < local_directories.size(); ++index) {
        ASSERT_TRUE(wait_until([&] {
          return get_path(local_directories[index]) == get_expected_path(index);
        })) << "seed "
            << seed;
      }
      for (size_t index = 1; index < local_directories.size(); ++index) {
        ASSERT_EQ(try_open(get_expected_path(index) / "mounted/file", O_PATH), 0)
            << "seed " << seed;
      }
    }
  });
}

TEST_F(ReusedDirectoryNameTest, FirstWalkAfterAFaultReachesTheMountBelowAMovedDirectory) {
  run_in_parallel(1, [&](size_t) {
    std::array<Path, 2> names = {"a", "c"};
    mount_private_tmpfs(get_parent(0) / "a/inner");
    write_file(get_parent(0) / "a/inner/file", "");
    for (const int signal_number : {SIGCONT, SIGKILL, SIGCONT, SIGKILL}) {
      pause_process("node-0");
      EXPECT_EQ(try_rename(get_parent(1) / names[0], get_parent(1) / names[1]), 0);
      auto error = std::async(std::launch::async, [&] {
        return try_open(get_parent(0) / names[1] / "inner/file", O_RDONLY);
      });
      if (signal_number == SIGKILL) {
        crash_node_process("node-0");
      } else {
        signal_process("node-0", signal_number);
      }
      EXPECT_EQ(error.get(), 0) << "signal " << signal_number;
      std::swap(names[0], names[1]);
    }
  });
}

TEST_F(ReusedDirectoryNameTest, WalkAfterARejoinDoesNotWaitForOtherMovesWithoutASubmount) {
  write_file(get_mount(0) / "unrelated", "");
  std::future<int> error;
  {
    const KernelDirectoryLock lock(get_parent(0));
    pause_process("node-0");
    EXPECT_EQ(try_rename(get_parent(1) / "a", get_parent(1) / "b", RENAME_EXCHANGE), 0);
    signal_process("node-0", SIGCONT);
    error = std::async(std::launch::async,
                       [&] { return try_open(get_mount(0) / "unrelated", O_RDONLY); });
    EXPECT_TRUE(wait_until(
        [&] { return error.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }));
  }
  EXPECT_EQ(error.get(), 0);
}

TEST_F(ReusedDirectoryNameTest, DescriptorsGetTheirPathsAfterConcurrentMovesOnTwoNodes) {
  std::vector<FileDescriptor> directories;  // Alternately of node 0 and node 1.
  for (const char* name : {"a/a", "a/b", "b/a", "b/b", "c/a", "c/b"}) {
    create_directories(get_parent(0) / name);
    directories.push_back(open_file(get_parent(0) / name, O_PATH));
    directories.push_back(open_file(get_parent(1) / name, O_PATH));
  }
  run_in_parallel(6, [&](size_t thread) {
    std::mt19937_64 random(thread);
    const auto generate_path = [&] {
      Path path = get_parent(thread % 2);
      for (uint64_t depth = 1 + random() % 3; depth > 0; --depth) {
        path /= std::string(1, "abc"[random() % 3]);
      }
      return path;
    };
    for (int step = 0; step < 150; ++step) {
      const Path source = generate_path();
      EXPECT_THAT(try_rename(source, generate_path(), RENAME_EXCHANGE),
                  testing::AnyOf(0, ENOENT, EINVAL));
    }
  });
  for (size_t index = 0; index < directories.size(); ++index) {
    const ino_t inode_number = get_status(directories[index]).st_ino;
    ASSERT_TRUE(wait_until([&] {
      const Path name = get_path(directories[index]).lexically_relative(get_parent(index % 2));
      struct stat status{};
      return stat((get_parent(2) / name).c_str(), &status) == 0 && status.st_ino == inode_number;
    })) << get_path(directories[index]);
  }
}

// Makes equal renames below both roots. Returns the first seed before which the paths of their open
// directories differ, and expects that difference to end.
std::optional<uint64_t> find_seed_with_wrong_path(const std::array<Path, 2>& roots,
                                                  std::launch policy) {
  std::array<std::vector<FileDescriptor>, 2> directories;
  for (size_t index = 0; index < roots.size(); ++index) {
    for (const char* name : {"", "a", "a/inner", "a/inner/a", "b", "b/inner"}) {
      create_directories(roots[index] / name);
      directories[index].push_back(open_file(roots[index] / name, O_PATH));
    }
  }
  const auto list_paths = [&](size_t index) {
    std::vector<Path> paths;
    for (const FileDescriptor& directory : directories[index]) {
      paths.push_back(get_path(directory).lexically_relative(roots[index]));
    }
    return paths;
  };
  for (uint64_t seed = 0; seed < select_size(4000, 100000); ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<Path> paths = list_paths(1);
    if (list_paths(0) != paths) {
      EXPECT_TRUE(wait_until([&] { return list_paths(0) == paths; })) << "seed " << seed;
      return seed;
    }
    const Path& source = paths[1 + random() % (paths.size() - 1)];
    const Path& parent = paths[random() % paths.size()];
    const Path target = parent / (random() % 2 == 0 ? "a" : "b");
    const unsigned flags = random() % 4 == 0 ? RENAME_EXCHANGE : RENAME_NOREPLACE;
    EXPECT_EQ(std::async(policy, try_rename, roots[0] / source, roots[0] / target, flags).get(),
              try_rename(roots[1] / source, roots[1] / target, flags))
        << "seed " << seed;
  }
  return std::nullopt;
}

TEST_F(ReusedDirectoryNameTest, DescriptorsFollowRandomLocalMoves) {
  EXPECT_EQ(find_seed_with_wrong_path({get_parent(0), get_directory() / "reference"},
                                      std::launch::deferred),
            std::nullopt);
}

// Another thread's lookup of a former name makes the helper thread check a dentry, which later
// renames move.
TEST_F(ReusedDirectoryNameTest, DescriptorsFollowRandomMovesByManyThreads) {
  EXPECT_EQ(
      find_seed_with_wrong_path({get_parent(0), get_directory() / "reference"}, std::launch::async),
      std::nullopt);
}

}  // namespace
}  // namespace tandemfs
