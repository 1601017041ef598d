// Changes of directories that another mount uses at a high rate.

#include <sched.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "cluster/cached_paths.h"
#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::filesystem::create_directories;
using testing::AnyOf;

const User kUser{1000, 1000};

int try_stat(const Path& path) {
  struct stat status{};
  return get_errno(stat(path.c_str(), &status));
}

int try_stat_as_user(const Path& path) {
  int result = 0;
  run_as_user(kUser, [&] { result = try_stat(path); });
  return result;
}

// Calls stat for `duration`. A recent move can keep the kernel from caching the path meanwhile.
void use_path_briefly(const Path& path, std::chrono::milliseconds duration) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  for (int count = 0; count < 20 || std::chrono::steady_clock::now() < deadline; ++count) {
    ASSERT_EQ(try_stat(path), 0) << path;
  }
}

// Also waits until the kernel has cached the directory `path`.
void use_path(const Path& path, std::chrono::milliseconds duration = 20ms) {
  use_path_briefly(path, duration);
  cache_directory(path);
}

std::jthread start_walker(std::vector<Path> paths) {
  return std::jthread([paths = std::move(paths)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const Path& path : paths) {
        EXPECT_THAT(try_stat(path), AnyOf(0, ENOENT)) << path;
      }
    }
  });
}

class BusyDirectoryTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3, .mounts_per_node = 2});
    local = get_mount(0);
    remote = get_mount(1);
    changing_mounts = {remote, local.string() + ".1", local};
    // A lock server that joins later would wait for a paused node's report, and stall every node.
    ASSERT_TRUE(wait_until([&] {
      return std::ranges::all_of(query_status()["lock_servers"], [](const nlohmann::json& server) {
        return server.value("shards", 0) > 0 && server.value("rebuilding_shards", 1) == 0;
      });
    }));
  }

  // Creates a directory with these subdirectories, and returns its path relative to a mount.
  Path create_tree(const std::vector<Path>& directories) {
    const Path base = std::to_string(next_tree_number_++);
    for (const Path& directory : directories) {
      create_directories(local / base / directory);
    }
    return base;
  }

  // Pauses node 2, and starts to rename "from/source" to "to/target". The target's
  // lookup waits for node 2, while the kernel holds the i_rwsem of both parents.
  std::future<int> start_stalled_rename(const Path& base) {
    FileDescriptor source_parent = open_file(local / base / "from", O_PATH);
    FileDescriptor target_parent = open_file(local / base / "to", O_PATH);
    const FileDescriptor remote_target_parent = open_file(get_mount(2) / base / "to", O_PATH);
    use_path(local / base / "from/source", 100ms);
    // Last and without a path walk, so that node 2 holds this directory's root page and no other.
    EXPECT_EQ(get_errno(mknodat(remote_target_parent.get(), "other", S_IFREG | 0644, 0)), 0);
    pause_process("node-2");
    auto result = std::async(std::launch::async,
                             [from = std::move(source_parent), to = std::move(target_parent)] {
                               return get_errno(renameat(from.get(), "source", to.get(), "target"));
                             });
    EXPECT_EQ(result.wait_for(30ms), std::future_status::timeout);
    return result;
  }

  Path local;
  Path remote;
  std::vector<Path> changing_mounts;

 private:
  int next_tree_number_ = 0;
};

TEST_F(BusyDirectoryTest, KernelCachesNoFileAndSkipsNoPermissionCheck) {
  const Path base = local / create_tree({"public/inner", "private/inner", "acl/inner"});
  write_file(base / "public/file", "");
  ASSERT_EQ(chmod((base / "private").c_str(), 0750), 0);
  run_checked_command({"setfacl", "-m", "u:1000:r", base / "acl"});
  use_path(base / "public/inner");
  use_path_briefly(base / "public/file", 50ms);
  const FileDescriptor parent = open_file(base / "public", O_PATH);
  const uint64_t request_count = query_counter("node-0", "fuse.requests");
  EXPECT_TRUE(FileDescriptor(openat(parent.get(), "file", O_PATH | O_CLOEXEC)));
  EXPECT_GE(query_counter("node-0", "fuse.requests"), request_count + 2);  // GETATTR and LOOKUP.
  for (const char* name : {"private/inner", "acl/inner"}) {
    use_path(base / name);
    run_as_user(kUser, [&] { EXPECT_EQ(try_open(base / name, O_PATH), EACCES) << name; });
  }
}

TEST_F(BusyDirectoryTest, NextLookupSeesEveryChangeOfAName) {
  for (const Path& mount : changing_mounts) {
    SCOPED_TRACE(mount);
    const Path base = create_tree({"moved/inner", "removed", "replaced", "source", "a/in_a", "b"});
    const Path here = local / base;
    const Path there = mount / base;

    use_path(here / "moved/inner");
    ASSERT_EQ(try_rename(there / "moved", there / "b/moved"), 0);
    EXPECT_EQ(try_stat(here / "moved/inner"), ENOENT);

    use_path(here / "removed");
    ASSERT_EQ(get_errno(rmdir((there / "removed").c_str())), 0);
    EXPECT_EQ(try_open(here / "removed", O_PATH), ENOENT);

    const ino_t source_number = get_status(there / "source").st_ino;
    use_path(here / "replaced");
    ASSERT_EQ(try_rename(there / "source", there / "replaced"), 0);
    EXPECT_EQ(get_status(here / "replaced").st_ino, source_number);

    use_path(here / "a/in_a");
    ASSERT_EQ(try_rename(there / "b", there / "a", RENAME_EXCHANGE), 0);
    EXPECT_EQ(try_stat(here / "a/in_a"), ENOENT);
    EXPECT_EQ(try_stat(here / "b/in_a"), 0);
  }
}

TEST_F(BusyDirectoryTest, NextLookupNeedsTheParentsCurrentSearchPermission) {
  for (const Path& mount : changing_mounts) {
    SCOPED_TRACE(mount);
    const Path base = create_tree({"mode/inner", "acl/inner", "moved", "private"});
    const auto expect_denial = [&](const Path& used, const Path& denied, auto change) {
      ASSERT_EQ(try_stat_as_user(local / base / used), 0);
      use_path(local / base / used, 100ms);
      change();
      EXPECT_EQ(try_stat_as_user(local / base / denied), EACCES) << denied;
    };
    expect_denial("mode/inner", "mode/inner",
                  [&] { chmod((mount / base / "mode").c_str(), 0750); });
    expect_denial("acl/inner", "acl/inner", [&] {
      run_checked_command({"setfacl", "-m", "u:1000:r", mount / base / "acl"});
    });
    ASSERT_EQ(chmod((mount / base / "private").c_str(), 0700), 0);
    expect_denial("moved", "private/moved", [&] {
      EXPECT_EQ(try_rename(mount / base / "moved", mount / base / "private/moved"), 0);
    });
    expect_denial("", "", [&] { chmod(mount.c_str(), 0700); });
    ASSERT_EQ(chmod(mount.c_str(), 0755), 0);
  }
}

TEST_F(BusyDirectoryTest, NoMountSeesAnOldNameAfterAnotherHasSeenTheNewOne) {
  for (uint64_t round = 0; round < select_size(30, 600); ++round) {
    const Path base = create_tree({"old"});
    const Path& mount = changing_mounts[round % changing_mounts.size()];
    use_path(local / base / "old", 5ms);
    const std::jthread walker = start_walker({local / base / "old"});
    run_in_parallel(2, [&](size_t index) {
      if (index == 0) {
        EXPECT_EQ(try_rename(mount / base / "old", mount / base / "new"), 0);
        return;
      }
      while (try_stat(get_mount(2) / base / "new") != 0) {
      }
      EXPECT_EQ(try_open(local / base / "old", O_PATH), ENOENT) << "round " << round;
    });
  }
}

TEST_F(BusyDirectoryTest, CrossedRenamesOfDirectoriesFinish) {
  for (uint64_t round = 0; round < select_size(15, 300); ++round) {
    const Path base = create_tree({"a/inner", "b/inner", "target"});
    const std::array mounts = {local / base, remote / base};
    const std::vector<Path> paths = {mounts[0] / "a/inner", mounts[0] / "b/inner",
                                     mounts[1] / "a/inner", mounts[1] / "b/inner"};
    const std::array walkers = {start_walker(paths), start_walker(paths)};
    for (const Path& path : paths) {
      use_path(path);
    }
    run_in_parallel(2, [&](size_t index) {
      const char* const name = index == 0 ? "a" : "b";
      EXPECT_EQ(try_rename(mounts[index] / name, mounts[index] / "target" / name), 0);
      EXPECT_EQ(try_stat(mounts[1 - index] / name), ENOENT);
    });
  }
}

TEST_F(BusyDirectoryTest, PausedNodeFollowsNoEntryPastItsLease) {
  const Path base = create_tree({"old/inner"});
  write_file(local / base / "old/file", "");
  const FileDescriptor inner = open_file(local / base / "old/inner", O_DIRECTORY);
  use_path(local / base / "old/inner", 100ms);
  pause_process("node-0");
  const auto start_call = [](auto call) { return std::async(std::launch::async, call); };
  const Path old_path = local / base / "old";
  const auto start_walks = [&](const std::string& name) {
    std::vector<std::future<int>> results;
    results.push_back(start_call([&] { return try_stat(old_path / "file"); }));
    results.push_back(start_call([&, name] { return try_open(old_path / name, O_CREAT); }));
    results.push_back(start_call(
        [&, name] { return get_errno(mkdir((old_path / (name + ".d")).c_str(), 0755)); }));
    results.push_back(start_call([&] {
      struct statx status{};
      return get_errno(
          statx(AT_FDCWD, (old_path / "inner").c_str(), AT_STATX_FORCE_SYNC, STATX_INO, &status));
    }));
    results.push_back(start_call([&] { return try_open(old_path, O_PATH); }));
    results.push_back(start_call([&] { return try_stat(old_path / "inner"); }));
    return results;
  };
  std::vector<std::future<int>> concurrent_results = start_walks("concurrent");
  auto descriptor_result = start_call([&] { return get_status(inner).st_nlink; });
  auto relative_result = start_call([&] { return get_errno(mkdirat(inner.get(), "made", 0755)); });

  ASSERT_EQ(try_rename(remote / base / "old", remote / base / "new"), 0);
  std::vector<std::future<int>> later_results = start_walks("later");
  std::this_thread::sleep_for(50ms);
  signal_process("node-0", SIGCONT);
  for (size_t index = 0; index < later_results.size(); ++index) {
    EXPECT_EQ(concurrent_results[index].get(), ENOENT) << index;
    EXPECT_EQ(later_results[index].get(), ENOENT) << index;
  }
  EXPECT_GT(descriptor_result.get(), 0);
  EXPECT_EQ(relative_result.get(), 0);
  use_path(local / base / "new/inner");
}

TEST_F(BusyDirectoryTest, RemoteChmodKeepsMountsAndWorkingDirectories) {
  const Path base = create_tree({"outer/mounted", "outer/working"});
  const Path outer = local / base / "outer";
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(outer / "mounted");
    write_file(outer / "mounted/file", "data");
    ASSERT_EQ(chdir((outer / "working").c_str()), 0);
    use_path(outer / "mounted");
    use_path(outer / "working");
    ASSERT_EQ(chmod((remote / base / "outer").c_str(), 0700), 0);
    EXPECT_EQ(std::filesystem::current_path(), outer / "working");
    EXPECT_EQ(read_file(outer / "mounted/file"), "data");
    EXPECT_EQ(umount((outer / "mounted").c_str()), 0);
  });
}

// The kernel does not look up the descriptor's path.
TEST_F(BusyDirectoryTest, DirectoryMovesIntoAFormerDescendant) {
  enum Variant { kAbsentTarget, kKnownTarget, kExchange, kReverseExchange, kIoUring };
  for (const Variant variant :
       {kAbsentTarget, kKnownTarget, kExchange, kReverseExchange, kIoUring}) {
    SCOPED_TRACE(variant);
    if (variant == kIoUring && !is_io_uring_permitted()) {
      continue;
    }
    const Path base = create_tree({"outer/inner/known"});
    const Path outer = local / base / "outer";
    const FileDescriptor inner = open_file(outer / "inner", O_PATH);
    const auto move_outer = [&] {
      const char* const name = variant == kAbsentTarget || variant == kIoUring ? "absent" : "known";
      if (variant == kIoUring) {
        return -run_with_io_uring([&](io_uring_sqe* entry) {
          io_uring_prep_renameat(entry, AT_FDCWD, outer.c_str(), inner.get(), name, 0);
        });
      }
      return get_errno(variant == kReverseExchange
                           ? renameat2(inner.get(), name, AT_FDCWD, outer.c_str(), RENAME_EXCHANGE)
                           : renameat2(AT_FDCWD, outer.c_str(), inner.get(), name,
                                       variant == kExchange ? RENAME_EXCHANGE : 0));
    };
    use_path(outer);
    EXPECT_EQ(std::async(std::launch::async, move_outer).get(), EINVAL);
    ASSERT_EQ(try_rename(remote / base / "outer/inner", remote / base / "inner"), 0);
    if (variant == kIoUring) {
      use_path(outer, 100ms);
      EXPECT_EQ(run_with_io_uring([&](io_uring_sqe* entry) {
                  io_uring_prep_mkdirat(entry, inner.get(), "made", 0755);
                }),
                0);
    }
    use_path(outer, 100ms);
    // With kReverseExchange, this thread's latest lookup looks like that of a source.
    if (variant == kReverseExchange) {
      ASSERT_EQ(try_open(outer, O_PATH), 0);
      EXPECT_EQ(move_outer(), 0);
    } else {
      EXPECT_EQ(std::async(std::launch::async, move_outer).get(), 0);
    }
  }
}

// Directory N is named "N". Each parent is given by its path or by an outdated descriptor.
TEST_F(BusyDirectoryTest, RandomMovesOfDirectoriesFailExactlyIfTheyFormACycle) {
  constexpr size_t kDirectoryCount = 6;  // Number 0 is the root.
  const std::array mounts = {local, changing_mounts[1], remote};
  std::array<size_t, kDirectoryCount> parents{};
  std::array<std::array<FileDescriptor, kDirectoryCount>, 3> descriptors;
  const auto get_path = [&](size_t mount, size_t directory) {
    Path path = ".";
    for (; directory != 0; directory = parents[directory]) {
      path = std::to_string(directory) / path;
    }
    return mounts[mount] / path;
  };
  const auto is_inside = [&](size_t directory, size_t ancestor) {
    while (directory != ancestor && directory != 0) {
      directory = parents[directory];
    }
    return directory == ancestor;
  };
  for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
    create_directories(local / (directory == 0 ? "" : std::to_string(directory)));
    for (size_t mount = 0; mount < mounts.size(); ++mount) {
      descriptors[mount][directory] = open_file(get_path(mount, directory), O_PATH);
    }
  }
  std::mt19937 random(1);
  for (uint64_t round = 0; round < select_size(400, 10000); ++round) {
    const size_t mount = random() % mounts.size();
    const size_t moved = 1 + random() % (kDirectoryCount - 1);
    const size_t other = random() % kDirectoryCount;
    if (round % 25 == 0) {
      cache_directory(get_path(mount, other));
      cache_directory(get_path(mount, moved));
    }
    for (const size_t user : {mount, random() % mounts.size()}) {
      const size_t used = random() % 2 == 0 ? moved : other;
      use_path_briefly(get_path(user, used), 2ms);
      if (random() % 8 == 0) {
        descriptors[user][used] = open_file(get_path(user, used), O_PATH);
      }
    }
    const bool is_exchange = other != 0 && other != moved && random() % 3 == 0;
    const size_t target = is_exchange ? parents[other] : other;
    const bool is_cycle = is_inside(target, moved) || (is_exchange && is_inside(moved, other));
    const auto get_argument = [&](size_t parent, size_t name) {
      return (random() % 2 == 0 ? get_path(mount, parent) : Path()) / std::to_string(name);
    };
    const Path source_path = get_argument(parents[moved], moved);
    const Path target_path = get_argument(target, is_exchange ? other : moved);
    ASSERT_EQ(get_errno(renameat2(descriptors[mount][parents[moved]].get(), source_path.c_str(),
                                  descriptors[mount][target].get(), target_path.c_str(),
                                  is_exchange ? RENAME_EXCHANGE : 0)),
              is_cycle ? EINVAL : 0)
        << "round " << round << ": " << source_path << " to " << target_path;
    if (!is_cycle && is_exchange) {
      // The two names stay where they are, and now denote each other's directory.
      for (auto& of_mount : descriptors) {
        std::swap(of_mount[moved], of_mount[other]);
      }
      for (size_t& parent : parents) {
        parent = parent == moved ? other : (parent == other ? moved : parent);
      }
    } else if (!is_cycle) {
      parents[moved] = target;
    }
    for (size_t observer = 0; observer < mounts.size(); ++observer) {
      if (random() % 4 == 0) {
        ASSERT_EQ(get_status(get_path(observer, moved)).st_ino,
                  get_status(descriptors[observer][moved]).st_ino);
      }
    }
  }
}

TEST_F(BusyDirectoryTest, NextStatSeesEveryChangeOfAttributes) {
  for (const Path& mount : changing_mounts) {
    SCOPED_TRACE(mount);
    const Path base = create_tree({"inner"});
    const auto get_status_after = [&](auto change) {
      use_path(local / base / "inner");
      EXPECT_EQ(change((mount / base).c_str()), 0);
      return get_status(local / base);
    };
    const int64_t time_ns = get_modification_time_ns(local / base);
    get_status_after([](const Path& path) { return try_write_file(path / "file", ""); });
    EXPECT_GT(get_modification_time_ns(local / base), time_ns);
    EXPECT_EQ(get_status_after([](const Path& path) {
                return mkdir((path / "new").c_str(), 0);
              }).st_nlink,
              4);
    EXPECT_EQ(get_status_after([](const char* path) { return chmod(path, 0777); }).st_mode,
              S_IFDIR | 0777);
  }
}

TEST_F(BusyDirectoryTest, RenameNeverFailsOnATargetThatAppearedAfterItsSourceVanished) {
  const Path base = create_tree({"from/source", "to"});
  std::future<int> result = start_stalled_rename(base);
  EXPECT_EQ(get_errno(rmdir((remote / base / "from/source").c_str())), 0);
  pause_process("node-0");
  signal_process("node-2", SIGCONT);
  EXPECT_TRUE(wait_until_node_is_absent(0));
  write_file(remote / base / "to/target", "");
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(result.get(), ENOENT);
}

TEST_F(BusyDirectoryTest, PathsLeadToTheExchangedDirectoriesDuringDeliveries) {
  const Path base = create_tree({"box/tmp", "box/new", "archive"});
  std::vector<std::jthread> deliverers;
  for (const char* name : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    deliverers.emplace_back([&, name](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(try_open(local / base / "box/tmp" / name, O_CREAT), 0);
        ASSERT_EQ(try_rename(local / base / "box/tmp" / name, local / base / "box/new" / name), 0);
      }
    });
  }
  for (uint64_t round = 0; round < select_size(15, 300) && !HasFailure(); ++round) {
    const Path archived = base / "archive" / std::to_string(round);
    create_directories(remote / archived);
    const ino_t new_number = get_status(remote / archived).st_ino;
    const ino_t old_number = get_status(remote / base / "box/new").st_ino;
    std::this_thread::sleep_for(150ms);
    cache_directory(local / base / "box/new");
    ASSERT_EQ(try_rename(remote / base / "box/new", remote / archived, RENAME_EXCHANGE), 0);
    EXPECT_EQ(get_status(local / archived).st_ino, old_number);
    EXPECT_EQ(get_status(local / base / "box/new").st_ino, new_number);
  }
}

// The reply to the lookup of mkdir has no current link count, size or time.
TEST_F(BusyDirectoryTest, StatIsStableDuringLookups) {
  const Path directory = remote / create_tree({"a", "b"});
  const int64_t expected_time_ns = get_modification_time_ns(directory);
  cache_directory(directory);
  const std::jthread creator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(get_errno(mkdir(directory.c_str(), 0755)), EEXIST);
    }
  });
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  run_in_parallel(2, [&](size_t) {
    while (std::chrono::steady_clock::now() < deadline) {
      ASSERT_EQ(get_status(directory).st_nlink, 4);
      ASSERT_EQ(get_modification_time_ns(directory), expected_time_ns);
    }
  });
}

// Each check by another user than the owner also reads the ACL.
TEST_F(BusyDirectoryTest, PermissionCheckUsesTheNewModeWhileTheTimesChange) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "switching users requires root";
  }
  const Path base = create_tree({"inner"});
  const FileDescriptor directory = open_file(local / base, O_DIRECTORY);
  std::atomic<int> step = 1;  // Odd during chmod, and a multiple of 4 while access is denied.
  const std::jthread checker([&](const std::stop_token& stop) {
    run_as_user(kUser, [&] {
      while (!stop.stop_requested()) {
        const int first_step = step;
        const int error =
            get_errno(faccessat(directory.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS));
        if (first_step == step && first_step % 2 == 0) {
          ASSERT_EQ(error, first_step % 4 == 0 ? EACCES : 0) << "step " << first_step;
        }
      }
    });
  });
  const std::jthread acl_reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(get_errno(fgetxattr(directory.get(), "system.posix_acl_access", nullptr, 0)),
                ENODATA);
    }
  });
  for (; step < 600 && !HasFailure(); ++step) {
    ASSERT_EQ(chmod((remote / base).c_str(), step % 4 == 1 ? 0755 : 0750), 0);
    ++step;
    if (step % 50 == 0) {
      cache_directory(local / base);
    }
    for (int count = 0; count < 3; ++count) {
      ASSERT_EQ(utimensat(AT_FDCWD, (remote / base).c_str(), nullptr, 0), 0);
    }
  }
}

TEST_F(BusyDirectoryTest, DescriptorSeesEachAclChangeOnItsOwnMount) {
  const auto read_acl = [](const FileDescriptor& file, const char* name) {
    std::string value(256, '\0');
    value.resize(std::max<ssize_t>(0, fgetxattr(file.get(), name, value.data(), value.size())));
    return value;
  };
  const Path base = create_tree({"directory"});
  write_file(local / base / "file", "");
  for (const auto& [path, name, prefix] :
       {std::tuple{base / "file", "system.posix_acl_access", "u:"},
        {base / "directory", "system.posix_acl_default", "d:u:"}}) {
    const FileDescriptor file = open_file(local / path, O_RDONLY);
    for (const int uid : {1000, 1001, 1002}) {
      const std::string old_value = read_acl(file, name);
      run_checked_command({"setfacl", "-m", prefix + std::to_string(uid) + ":r", local / path});
      const std::string new_value = read_acl(file, name);
      EXPECT_NE(new_value, old_value) << path;
      EXPECT_EQ(new_value, read_acl(open_file(remote / path, O_RDONLY), name));
    }
  }
}

}  // namespace
}  // namespace tandemfs
