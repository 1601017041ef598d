// ".." and getcwd in a directory that another mount has moved or removed.

#include <atomic>
#include <csignal>
#include <future>
#include <map>
#include <random>
#include <thread>

#include "cluster/cached_paths.h"
#include "cluster/hidden_callers.h"
#include "cluster/random_directory_changes.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using std::filesystem::current_path;
using testing::ElementsAre;

void run_in_directory(const Path& directory, const std::function<void()>& function) {
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    current_path(directory);
    function();
  });
}

// Returns 0 on failure.
ino_t get_inode_number(const FileDescriptor& directory, const char* path) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstatat(directory.get(), path, &status, 0)), 0);
  return status.st_ino;
}

// Calls `function` until the result is destroyed.
std::jthread start_loop(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested() && !testing::Test::HasFailure()) {
      function();
    }
  });
}

class MovedDirectoryTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .mounts_per_node = 2});
    local = get_mount(0);
    remote = get_mount(1);
    other_mounts = {remote, local.string() + ".1"};
    create_directories(local / "old/d/inner");
    create_directories(local / "new");
  }

  // A create checks permissions under the directory's i_rwsem, which the mount's helper needs.
  void check_moves_during_creates(int round_count, const std::vector<const char*>& names,
                                  const testing::Matcher<int>& expected_result) {
    const FileDescriptor directory = open_file(local / "old/d", O_PATH);
    cache_directory(local / "old/d");
    std::future<void> moves;  // Destroyed after `loops`, whose end also ends a deadlock.
    std::vector<std::jthread> loops;
    for (const char* name : names) {
      loops.push_back(start_loop([&, name] {
        EXPECT_THAT(get_errno(mknodat(directory.get(), name, S_IFREG, 0)), expected_result);
        EXPECT_THAT(get_errno(unlinkat(directory.get(), name, 0)), expected_result);
      }));
      write_file(local / "old" / name, "");
      loops.push_back(start_loop([&, name] {
        EXPECT_EQ(try_rename(local / "old" / name, local / "new" / name), 0);
        EXPECT_EQ(try_rename(local / "new" / name, local / "old" / name), 0);
      }));
    }
    for (int index = 0; index < 12; ++index) {
      loops.push_back(start_loop([&, index] {
        write_range(open_file(local / std::to_string(index), O_CREAT | O_WRONLY | O_SYNC), 0, "x");
      }));
    }
    moves = std::async(std::launch::async, [&] {
      for (int round = 0; round < round_count; ++round) {
        EXPECT_EQ(try_rename(remote / "old/d", remote / "new/d"), 0);
        EXPECT_EQ(try_rename(remote / "new/d", remote / "old/d"), 0);
      }
    });
    EXPECT_EQ(moves.wait_for(std::chrono::seconds(120)), std::future_status::ready);
  }

  Path local;
  Path remote;
  std::vector<Path> other_mounts;
};

TEST_F(MovedDirectoryTest, RemovedDirectoryKeepsItsParentIfACachedSuccessorIsRenamed) {
  const FileDescriptor removed = open_file(local / "old/d/inner", O_PATH);
  create_directories(remote / "next");
  ASSERT_EQ(try_rename(remote / "next", remote / "old/d/inner"), 0);
  cache_directory(local / "old/d/inner");
  ASSERT_EQ(try_rename(local / "old/d/inner", local / "new/inner"), 0);
  EXPECT_EQ(get_inode_number(removed, ".."), get_status(remote / "old/d").st_ino);
}

TEST_F(MovedDirectoryTest, WalksFinishWhileBothMountsKeepMovingTheirDirectories) {
  constexpr size_t kDirectoryCount = 24;
  constexpr uint64_t kVersionCount = 20;
  constexpr uint64_t kMoveCount = kDirectoryCount * kVersionCount;
  const auto get_directory_path = [](size_t index, uint64_t version) {
    return fmt::format("queue-{}/{}-{}", version % 3, index, version);
  };
  for (const char* const name : {"queue-0", "queue-1", "queue-2"}) {
    create_directories(local / name);
  }
  std::vector<FileDescriptor> directories;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    create_directories(local / get_directory_path(index, 0));
    directories.push_back(open_file(local / get_directory_path(index, 0), O_PATH));
    directories.push_back(open_file(remote / get_directory_path(index, 0), O_PATH));
  }
  std::atomic<uint64_t> move_count = 0;
  run_in_parallel(kDirectoryCount + directories.size(), [&](size_t index) {
    std::mt19937 random(index);
    for (uint64_t version = 0; index < kDirectoryCount && version < kVersionCount; ++version) {
      const Path& mount = random() % 2 == 0 ? local : remote;
      EXPECT_EQ(try_rename(mount / get_directory_path(index, version),
                           mount / get_directory_path(index, version + 1)),
                0);
      ++move_count;
    }
    while (index >= kDirectoryCount && move_count < kMoveCount) {
      const uint64_t initial_count = move_count;
      get_inode_number(directories[index - kDirectoryCount], "..");
      EXPECT_LT(move_count - initial_count, kMoveCount / 2) << "moves during one walk";
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  });
}

TEST_F(MovedDirectoryTest, ParentFollowsAMoveBelowMoreThan4096Directories) {
  FileDescriptor local_base = open_file(local, O_PATH);
  FileDescriptor remote_base = open_file(remote, O_PATH);
  for (int depth = 0; depth < 4100; ++depth) {
    ASSERT_EQ(get_errno(mkdirat(remote_base.get(), "d", 0755)), 0);
    remote_base = FileDescriptor(openat(remote_base.get(), "d", O_PATH | O_CLOEXEC));
  }
  for (const char* const path : {"a", "b", "a/moved"}) {
    ASSERT_EQ(get_errno(mkdirat(remote_base.get(), path, 0755)), 0);
  }
  for (int depth = 0; depth < 4100; ++depth) {
    local_base = FileDescriptor(openat(local_base.get(), "d", O_PATH | O_CLOEXEC));
  }
  const FileDescriptor moved(openat(local_base.get(), "a/moved", O_PATH | O_CLOEXEC));
  ASSERT_EQ(get_errno(renameat(remote_base.get(), "a/moved", remote_base.get(), "b/moved")), 0);
  EXPECT_EQ(get_inode_number(moved, ".."), get_inode_number(remote_base, "b"));
}

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsItsMove) {
  write_file(local / "old/f", "");
  run_in_directory(local / "old/d", [&] {
    for (const Path& mount : other_mounts) {
      write_file(mount / "new/f", "");
      ASSERT_EQ(try_rename(mount / "old/d", mount / "new/d"), 0);
      EXPECT_EQ(current_path(), local / "new/d");
      EXPECT_EQ(get_errno(unlink("../f")), 0);
      EXPECT_THAT(list_names(local / "old"), ElementsAre("f"));
      EXPECT_EQ(try_open(local / "old/d", O_PATH), ENOENT);
      EXPECT_EQ(current_path(), local / "new/d");
      ASSERT_EQ(try_rename(mount / "new/d", mount / "old/d"), 0);
    }
  });
}

TEST_F(MovedDirectoryTest, WorkingDirectoryFollowsEachChangeOfItsAncestors) {
  run_in_directory(local / "old/d/inner", [&] {
    const auto expect_path_after_rename = [&](const Path& source, const Path& target,
                                              const Path& expected, unsigned flags = 0) {
      ASSERT_EQ(try_rename(remote / source, remote / target, flags), 0);
      EXPECT_EQ(current_path(), local / expected);
      EXPECT_EQ(get_status("../..").st_ino, get_status(remote / expected / "../..").st_ino);
    };
    create_directories(remote / "unseen/parent");
    expect_path_after_rename("old/d", "old/e", "old/e/inner");
    expect_path_after_rename("old", "new", "new/e/inner", RENAME_EXCHANGE);
    expect_path_after_rename("new/e", "unseen/parent/f", "unseen/parent/f/inner");
    expect_path_after_rename("unseen/parent/f", "old", "old/inner");
  });
}

TEST_F(MovedDirectoryTest, RemovedWorkingDirectoryHasNoPathAndKeepsItsLastParent) {
  for (const Path& mount : other_mounts) {
    for (const bool is_replaced : {false, true}) {
      create_directories(local / "old/empty");
      run_in_directory(local / "old/empty", [&] {
        const FileDescriptor directory = open_file(".", O_DIRECTORY);
        ASSERT_EQ(try_rename(mount / "old/empty", mount / "new/empty"), 0);
        create_directories(mount / "other");
        ASSERT_EQ(is_replaced ? try_rename(mount / "other", mount / "new/empty")
                              : rmdir((mount / "new/empty").c_str()),
                  0);
        std::error_code error;
        EXPECT_EQ(current_path(error), "");
        EXPECT_EQ(error.value(), ENOENT);
        EXPECT_EQ(try_open("file", O_CREAT), ENOENT);
        EXPECT_EQ(get_inode_number(directory, ".."), get_status(mount / "new").st_ino);
      });
    }
  }
}

TEST_F(MovedDirectoryTest, MountsMoveWithTheirDirectory) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "old/d/inner");
    write_file(local / "old/d/inner/file", "data");
    ASSERT_EQ(try_rename(remote / "old/d", remote / "new/d"), 0);
    EXPECT_EQ(read_file(local / "new/d/inner/file"), "data");
  });
}

TEST_F(MovedDirectoryTest, DirectoryMovesBelowABindMountThatOutlivesTheMountPoint) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  const Path bound = get_directory() / "bound";
  create_directories(bound);
  ASSERT_EQ(mount((local / "old").c_str(), bound.c_str(), nullptr, MS_BIND, nullptr), 0);
  EXPECT_EQ(umount2(local.c_str(), MNT_DETACH), 0);
  {
    const FileDescriptor inner = open_file(bound / "d/inner", O_PATH);
    EXPECT_EQ(try_rename(remote / "old/d/inner", remote / "old/moved"), 0);
    EXPECT_EQ(get_inode_number(inner, ".."), get_status(remote / "old").st_ino);
  }
  EXPECT_EQ(mount(bound.c_str(), local.c_str(), nullptr, MS_BIND, nullptr),
            0);  // For the teardown.
  EXPECT_EQ(umount2(bound.c_str(), MNT_DETACH), 0);
}

TEST_F(MovedDirectoryTest, WorkingDirectoryGetsItsPathAlthoughAThreadPollsTheNewName) {
  const std::jthread poller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_THAT(try_open(local / "new/d", O_PATH), testing::AnyOf(0, ENOENT));
    }
  });
  run_in_directory(local / "old/d", [&] {
    for (uint64_t round = 0; round < select_size(100, 2000); ++round) {
      ASSERT_EQ(try_rename(remote / "old/d", remote / "new/d"), 0);
      std::error_code error;
      ASSERT_TRUE(wait_until([&] { return current_path(error) == local / "new/d"; })) << round;
      ASSERT_EQ(try_rename(remote / "new/d", remote / "old/d"), 0);
    }
  });
}

// The directory and its parent change places, and the node learns of it only from the volume.
TEST_F(MovedDirectoryTest, ParentIsCurrentAfterMovesWhileTheNodeWasFenced) {
  run_in_directory(local / "old/d", [&] {
    const FileDescriptor inner = open_file("inner", O_PATH);
    pause_process("node-0");
    EXPECT_EQ(try_rename(remote / "old/d/inner", remote / "new/outer"), 0);
    EXPECT_EQ(try_rename(remote / "old/d", remote / "new/outer/d"), 0);
    signal_process("node-0", SIGCONT);
    EXPECT_EQ(get_status("..").st_ino, get_status(remote / "new/outer").st_ino);
    EXPECT_EQ(get_inode_number(inner, ".."), get_status(remote / "new").st_ino);
    EXPECT_EQ(current_path(), local / "new/outer/d");
  });
}

// The kernel's rename mutex is hardly ever free, and each mount announces moves to the other.
TEST_F(MovedDirectoryTest, ParentIsCurrentWhileBothMountsRenameAndWalk) {
  create_directories(local / "old/e");
  std::atomic<int> running_count = 2;
  run_in_parallel(8, [&](size_t thread) {
    const Path& mount = thread % 2 == 0 ? local : remote;
    const Path& other = thread % 2 == 0 ? remote : local;
    const Path name = thread % 2 == 0 ? "d" : "e";
    std::array<Path, 2> parents = {"old", "new"};
    if (thread >= 2) {
      const Path file = std::to_string(thread);
      for (write_file(mount / "old" / file, ""); running_count > 0;
           std::swap(parents[0], parents[1])) {
        EXPECT_EQ(try_rename(mount / parents[0] / file, mount / parents[1] / file), 0);
        EXPECT_THAT(try_open(mount / parents[0] / name, O_DIRECTORY), testing::AnyOf(0, ENOENT));
      }
      return;
    }
    const FileDescriptor directory = open_file(mount / "old" / name, O_PATH);
    for (uint64_t round = 0; round < select_size(100, 2000) && !HasFailure(); ++round) {
      EXPECT_EQ(try_rename(other / parents[0] / name, other / parents[1] / name), 0);
      EXPECT_EQ(get_inode_number(directory, ".."), get_status(other / parents[1]).st_ino);
      std::swap(parents[0], parents[1]);
    }
    --running_count;
  });
  EXPECT_GT(query_counter("node-0", "fuse.dentries_moved_by_rename"), 0);
}

// These promises need a node with CAP_SYS_ADMIN.
class PrivilegedMoveTest : public MovedDirectoryTest {
 protected:
  void SetUp() override {
    MovedDirectoryTest::SetUp();
    if (!can_read_kernel_stacks()) {
      GTEST_SKIP() << "cannot read /proc/self/stack";
    }
  }

  // Renames "old/d" to `other_name` and back, with a mount and the working directory below it.
  void check_renames_above_mount(const Path& other_name, bool has_lookups, unsigned flags = 0) {
    run_in_parallel(1, [&](size_t) {
      std::array<Path, 2> names = {"old/d", other_name};
      mount_private_tmpfs(local / "old/d/inner");
      write_file(local / "old/d/inner/file", "");
      current_path(local / "old/d");
      std::vector<std::jthread> loops;
      for (size_t index = 0; has_lookups && index < names.size(); ++index) {
        loops.push_back(start_loop([path = local / names[index]] {
          EXPECT_THAT(try_open(path / "inner", O_PATH), testing::AnyOf(0, ENOENT));
          EXPECT_THAT(try_open(path, O_DIRECTORY), testing::AnyOf(0, ENOENT));
        }));
      }
      for (uint64_t round = 0; round < select_size(100, 2000); ++round) {
        ASSERT_EQ(try_rename(remote / names[0], remote / names[1], flags), 0);
        std::error_code error;
        ASSERT_EQ(current_path(error), local / names[1]) << "round " << round;
        ASSERT_EQ(try_open(local / names[1] / "inner/file", O_RDONLY), 0) << "round " << round;
        std::swap(names[0], names[1]);
      }
    });
  }
};

TEST_F(PrivilegedMoveTest, MountAndWorkingDirectorySurviveQuickRenames) {
  check_renames_above_mount("new/d", /*has_lookups=*/false);
  check_renames_above_mount("old/e", /*has_lookups=*/false);
}

TEST_F(PrivilegedMoveTest, MountAndWorkingDirectorySurviveExchanges) {
  for (const char* name : {"new/d", "old/e"}) {
    create_directories(local / name);
    const FileDescriptor other_directory = open_file(local / name, O_PATH);
    check_renames_above_mount(name, /*has_lookups=*/false, RENAME_EXCHANGE);
  }
}

TEST_F(PrivilegedMoveTest, MountAndWorkingDirectorySurviveLookupsOfBothNames) {
  check_renames_above_mount("new/d", /*has_lookups=*/true);
  check_renames_above_mount("old/e", /*has_lookups=*/true);
}

TEST_F(PrivilegedMoveTest, MountsSurviveARotationOfNamesWhileTheNodeWasFenced) {
  run_in_parallel(1, [&](size_t) {
    std::vector<FileDescriptor> directories;
    for (const char* name : {"x", "y", "z"}) {
      create_directories(local / name / "inner");
      mount_private_tmpfs(local / name / "inner");
      write_file(local / name / "inner/file", "");
    }
    for (const char* name : {"x", "y", "z"}) {
      directories.push_back(open_file(local / name, O_PATH));
    }
    pause_process("node-0");
    for (const auto& [source, target] : {std::pair{"x", "t"}, {"y", "x"}, {"z", "y"}, {"t", "z"}}) {
      EXPECT_EQ(try_rename(remote / source, remote / target), 0);
    }
    signal_process("node-0", SIGCONT);
    const auto has_name = [&](size_t index, const char* name) {
      return std::filesystem::read_symlink(
                 "/proc/self/fd/" + std::to_string(directories[index].get())) == local / name;
    };
    ASSERT_TRUE(
        wait_until([&] { return has_name(0, "z") && has_name(1, "x") && has_name(2, "y"); }));
    for (const char* name : {"x", "y", "z"}) {
      EXPECT_EQ(try_open(local / name / "inner/file", O_PATH), 0) << name;
    }
  });
}

TEST_F(PrivilegedMoveTest, MountSurvivesAMoveJustAfterARejoinWithManyDirectories) {
  // The directory that moves is neither among the first nor among the last that the node knows.
  const auto create_many_directories = [&](const Path& parent) {
    create_directories(parent);
    run_in_parallel(8, [&](size_t thread) {
      for (int index = 0; index < 200; ++index) {
        create_directories(parent / std::to_string(thread) / std::to_string(index));
      }
    });
  };
  run_in_parallel(1, [&](size_t) {
    create_many_directories(local / "first");
    create_directories(local / "source/inner");
    mount_private_tmpfs(local / "source/inner");
    write_file(local / "source/inner/file", "");
    create_many_directories(local / "last");
    pause_process("node-0");
    EXPECT_TRUE(wait_until_node_is_absent(0));
    signal_process("node-0", SIGCONT);
    current_path(local / "source");
    ASSERT_EQ(try_rename(remote / "source", remote / "target"), 0);
    std::error_code error;
    EXPECT_EQ(current_path(error), local / "target");
    EXPECT_EQ(try_open(local / "target/inner/file", O_PATH), 0);
  });
}

TEST_F(PrivilegedMoveTest, MountSurvivesAMoveToTheNameOfARemovedDirectoryThatIsInUse) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "old/d/inner");
    write_file(local / "old/d/inner/file", "");
    current_path(local / "old/d");
    const FileDescriptor removed = open_file(local / "new", O_PATH);
    ASSERT_EQ(get_errno(rmdir((remote / "new").c_str())), 0);
    ASSERT_EQ(try_rename(remote / "old/d", remote / "new"), 0);
    // The node tries to evict the removed directory twice a second.
    std::this_thread::sleep_for(std::chrono::seconds(3));
    std::error_code error;
    EXPECT_EQ(current_path(error), local / "new");
    EXPECT_EQ(try_open(local / "new/inner/file", O_PATH), 0);
  });
}

TEST_F(PrivilegedMoveTest, WorkingDirectoryFollowsItsMoveBelowABindMountOfItsAncestor) {
  const Path bound = local / "old";
  ASSERT_EQ(mount(bound.c_str(), bound.c_str(), nullptr, MS_BIND, nullptr), 0);
  run_in_directory(bound / "d/inner", [&] {
    ASSERT_EQ(try_rename(remote / "old/d/inner", remote / "old/moved"), 0);
    std::error_code error;
    EXPECT_EQ(current_path(error), bound / "moved");
    EXPECT_EQ(try_open("../file", O_CREAT), 0);
  });
  EXPECT_EQ(umount2(bound.c_str(), MNT_DETACH), 0);
  EXPECT_THAT(list_names(remote / "old"), ElementsAre("d", "file", "moved"));
}

TEST_F(PrivilegedMoveTest, ParentFollowsAMoveIfNoPathLeadsToTheMount) {
  const FileDescriptor directory = open_file(local / "old/d", O_PATH);
  ASSERT_EQ(mount("none", local.c_str(), "tmpfs", 0, nullptr), 0);
  EXPECT_EQ(try_rename(remote / "old/d", remote / "new/d"), 0);
  EXPECT_EQ(get_errno(mkdirat(directory.get(), "child", 0755)), 0);
  EXPECT_EQ(get_errno(mkdirat(directory.get(), "../sibling", 0755)), 0);
  EXPECT_THAT(list_names(remote / "new"), testing::Contains("sibling"));
  EXPECT_EQ(umount2(local.c_str(), MNT_DETACH), 0);
}

TEST_F(PrivilegedMoveTest, MovesFinishWhileABusyMountCreatesFilesInTheDirectory) {
  check_moves_during_creates(15, {"a", "b", "c", "e"}, 0);
}

TEST_F(PrivilegedMoveTest, RacingMovesThroughTheParentGiveNoSpuriousError) {
  const std::array mounts = {local, remote, other_mounts[1], Path(remote.string() + ".1")};
  const std::array<std::string, 6> names = {".", "a", "b", "c", "d", "e"};
  std::array<std::array<FileDescriptor, names.size()>, mounts.size()> descriptors;
  for (size_t index = 0; index < names.size(); ++index) {
    create_directories(local / names[index]);
    for (size_t mount = 0; mount < mounts.size(); ++mount) {
      descriptors[mount][index] = open_file(mounts[mount] / names[index], O_PATH);
    }
  }
  for (const Path& mount : mounts) {
    for (const std::string& name : names) {
      cache_directory(mount / name);
    }
  }
  run_in_parallel(mounts.size(), [&](size_t mount) {
    std::mt19937 random(mount);
    for (uint64_t round = 0; round < select_size(250, 5000); ++round) {
      const size_t moved = 1 + random() % (names.size() - 1);
      const size_t target = random() % names.size();
      ASSERT_THAT(
          get_errno(renameat(descriptors[mount][moved].get(), ("../" + names[moved]).c_str(),
                             descriptors[mount][target].get(), names[moved].c_str())),
          testing::AnyOf(0, ENOENT, EINVAL));
    }
  });
}

TEST_F(PrivilegedMoveTest, NoParentIsWrongAfterMovesRaceWithReusesOfTheirNames) {
  const std::array mounts = {local, remote, other_mounts[1]};
  size_t checked_count = 0;
  for (uint64_t round = 0; round < select_size(6, 200); ++round) {
    const Path base = std::to_string(round);
    create_directories(local / base);
    for (const Path& mount : mounts) {
      cache_directory(mount / base);
    }
    std::array<std::vector<FileDescriptor>, 9> descriptors;
    run_in_parallel(descriptors.size(), [&](size_t thread) {
      change_random_directories(mounts[thread % mounts.size()] / base,
                                round * descriptors.size() + thread, descriptors[thread]);
    });
    std::map<ino_t, ino_t> parents;
    for (const Path& path :
         std::filesystem::recursive_directory_iterator(Path(remote.string() + ".1") / base)) {
      parents[get_status(path).st_ino] = get_status(path.parent_path()).st_ino;
    }
    for (const std::vector<FileDescriptor>& of_thread : descriptors) {
      for (const FileDescriptor& directory : of_thread) {
        if (const ino_t inode_number = directory ? get_status(directory).st_ino : 0;
            parents.contains(inode_number)) {
          ASSERT_EQ(get_inode_number(directory, ".."), parents[inode_number]);
          ++checked_count;
        }
      }
    }
  }
  EXPECT_GT(checked_count, 0);
}

// The kernel treats the directory that it has looked up as removed if the call succeeds.
TEST_F(MovedDirectoryTest, DirectoryStaysUsableIfItsMoveRacesARemovalOfItsName) {
  for (uint64_t round = 0; round < select_size(60, 1000); ++round) {
    const Path base = std::to_string(round);
    const bool is_exchange = round % 2 == 0;
    create_directories(remote / base / "spool/child");
    create_directories(remote / base / (is_exchange ? "rotated" : "staging"));
    const FileDescriptor directory = open_file(local / base / "spool", O_PATH);
    if (round % 7 == 0) {
      cache_directory(local / base / (is_exchange ? "rotated" : "staging"));
      cache_directory(local / base / "spool");
    }
    run_in_parallel(2, [&](size_t thread) {
      if (thread == 0) {
        std::this_thread::sleep_for(std::chrono::microseconds(round % 20 * 100));
        EXPECT_EQ(try_rename(remote / base / "spool", remote / base / "rotated",
                             is_exchange ? RENAME_EXCHANGE : 0),
                  0);
        return;
      }
      int error = ENOTEMPTY;
      while (error == ENOTEMPTY && !HasFailure()) {
        error = is_exchange ? get_errno(rmdir((local / base / "spool").c_str()))
                            : try_rename(local / base / "staging", local / base / "spool");
      }
      EXPECT_EQ(error, 0);
    });
    ASSERT_THAT(list_names(local / base / "rotated"), ElementsAre("child")) << "round " << round;
    ASSERT_EQ(get_errno(mkdirat(directory.get(), "new", 0755)), 0) << "round " << round;
  }
}

// Bug 421. The failed rename unhashes "outer", so a helper restores that entry during the next
// call.
TEST_F(MovedDirectoryTest, RenameIntoADescendantThatHasJustBeenReplacedGivesEnoent) {
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const Path base = std::to_string(round);
    create_directories(remote / base / "outer/inner/replaced");
    create_directories(remote / base / "parent/moved");
    const FileDescriptor parent = open_file(local / base, O_PATH);
    const FileDescriptor replaced = open_file(local / base / "outer/inner/replaced", O_PATH);
    const FileDescriptor moved = open_file(local / base / "parent/moved", O_PATH);
    auto move = std::async(std::launch::async, try_rename, remote / base / "parent/moved",
                           remote / base / "outer/inner/replaced", 0);
    int error = ENOTEMPTY;
    while (error == ENOTEMPTY) {
      error = try_rename(local / base / "parent/moved", local / base / "outer");
    }
    ASSERT_EQ(error, ENOENT) << "round " << round;
    EXPECT_EQ(get_errno(renameat(parent.get(), "outer", replaced.get(), "target")), ENOENT)
        << "round " << round;
    EXPECT_EQ(move.get(), 0);
  }
}

}  // namespace
}  // namespace tandemfs
