// The kernel keeps watches and leases in its inode, so all names of a regular file need one node
// ID.

#include <sys/inotify.h>

#include <atomic>
#include <barrier>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::UnorderedElementsAre;

FileDescriptor watch_file(const Path& path, uint32_t mask) {
  FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  EXPECT_GE(inotify_add_watch(watcher.get(), path.c_str(), mask), 0);
  return watcher;
}

// Returns whether there was an event.
bool read_events(const FileDescriptor& watcher) {
  std::array<char, 4096> events{};
  return read(watcher.get(), events.data(), events.size()) > 0;
}

int try_rename_by_io_uring(const Path& source, const Path& target, unsigned flags) {
  return -run_with_io_uring([&](io_uring_sqe* entry) {
    io_uring_prep_renameat(entry, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags);
  });
}

class SharedFileNodeTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    fs::create_directory(local / "a");
    fs::create_directory(local / "b");
    write_file(local / "a/file", "");
  }

  // In each round, both nodes rename one file to one absent name. Node 1 uses no flags.
  void check_racing_renames(decltype(&try_rename) rename, unsigned flags) const {
    for (uint64_t round = 0; round < select_size(40, 3000) && !HasFailure(); ++round) {
      const std::string name = std::to_string(round) + "." + std::to_string(flags);
      write_file(local / "a" / name, "");
      if (round % 2 == 0) {  // Node 0 has seen the file at the target's name.
        fs::rename(remote / "a" / name, remote / "b" / name);
        get_status(local / "b" / name);
        fs::rename(remote / "b" / name, remote / "a" / name);
      }
      std::array<int, 2> errors{};
      std::barrier start(2);
      run_in_parallel(2, [&](size_t index) {
        start.arrive_and_wait();
        const Path& base = index == 0 ? local : remote;
        errors[index] = rename(base / "a" / name, base / "b" / name, index == 0 ? flags : 0);
      });
      EXPECT_THAT(errors, UnorderedElementsAre(0, ENOENT)) << name;
    }
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
};

TEST_F(SharedFileNodeTest, WatchReportsAWriteThroughEachName) {
  const FileDescriptor watcher = watch_file(local / "a/file", IN_CLOSE_WRITE);
  const auto expect_event = [&](const Path& path) {
    write_file(local / path, "data");
    EXPECT_TRUE(read_events(watcher)) << path;
  };
  fs::create_hard_link(local / "a/file", local / "b/link");
  expect_event("b/link");
  fs::rename(remote / "a/file", remote / "b/file");
  expect_event("b/file");
  fs::rename(local / "b/file", local / "a/file");
  expect_event("a/file");
  crash_node_process("node-0");
  fs::create_hard_link(remote / "a/file", remote / "remote-link");
  expect_event("remote-link");
}

TEST_F(SharedFileNodeTest, LeaseIsRefusedWhileAnotherNameIsOpenForWriting) {
  fs::create_hard_link(local / "a/file", local / "b/link");
  const FileDescriptor writer = open_file(local / "b/link", O_WRONLY);
  const FileDescriptor reader = open_file(local / "a/file", O_RDONLY);
  const int error = get_errno(fcntl(reader.get(), F_SETLEASE, F_RDLCK));
  if (error == EINVAL) {
    GTEST_SKIP() << "file leases are disabled";
  }
  EXPECT_EQ(error, EAGAIN);
}

TEST_F(SharedFileNodeTest, OnlyOneOfTwoRacingRenamesSucceeds) {
  for (const unsigned flags : {0, RENAME_NOREPLACE, RENAME_EXCHANGE}) {
    check_racing_renames(try_rename, flags);
  }
}

TEST_F(SharedFileNodeTest, OnlyOneOfTwoRacingRenamesSucceedsWithIoUring) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  check_racing_renames(try_rename_by_io_uring, 0);
  check_racing_renames(try_rename_by_io_uring, RENAME_EXCHANGE);
}

TEST_F(SharedFileNodeTest, RenameOntoAnotherNameOfTheFileKeepsBothNamesAndTheWatch) {
  fs::create_hard_link(local / "a/file", local / "b/link");
  const FileDescriptor watcher = watch_file(local / "b/link", IN_CLOSE_WRITE);
  EXPECT_EQ(try_rename(local / "a/file", local / "b/link"), 0);
  for (const char* const path : {"a/file", "b/link"}) {
    EXPECT_EQ(try_open(local / path, O_WRONLY), 0);
    EXPECT_TRUE(read_events(watcher)) << path;
  }
}

TEST_F(SharedFileNodeTest, RenameOntoAnotherNameOfTheFileKeepsAMountOnThatName) {
  fs::create_hard_link(local / "a/file", local / "b/link");
  fs::create_directory(local / "tmpfs");
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "tmpfs");
    write_file(local / "tmpfs/cover", "cover");
    ASSERT_EQ(mount((local / "tmpfs/cover").c_str(), (local / "b/link").c_str(), nullptr, MS_BIND,
                    nullptr),
              0);
    EXPECT_EQ(try_rename(local / "a/file", local / "b/link"), 0);
    EXPECT_EQ(read_file(local / "b/link"), "cover");
  });
}

TEST_F(SharedFileNodeTest, AppendsAndSeeksThroughEachNameSeeOneSize) {
  fs::create_hard_link(local / "a/file", local / "b/link");
  const std::array files{open_file(local / "a/file", O_RDWR | O_APPEND),
                         open_file(local / "b/link", O_RDWR | O_APPEND),
                         open_file(remote / "b/link", O_RDWR | O_APPEND)};
  for (off_t size = 1; size <= 60; ++size) {
    ASSERT_EQ(try_write(files.at(size % files.size()), "r"), 0);
    for (const FileDescriptor& file : files) {
      ASSERT_EQ(lseek(file.get(), 0, SEEK_END), size);
      ASSERT_EQ(get_status(file).st_size, size);
      ASSERT_EQ(get_status(file).st_nlink, 2);
    }
  }
}

// The kernel must accept the replies that lower its size for lseek.
TEST_F(SharedFileNodeTest, SeekFollowsRemoteTruncations) {
  fs::create_hard_link(local / "a/file", local / "b/link");
  const FileDescriptor file = open_file(local / "b/link", O_RDONLY);
  std::atomic<int> round = 0;
  const std::array<std::function<void()>, 3> calls = {
      [&] { EXPECT_EQ(truncate((remote / "a/file").c_str(), ++round % 2), 0); },
      [&] { EXPECT_THAT(lseek(file.get(), 0, SEEK_END), testing::AnyOf(0, 1)); },
      [&] { EXPECT_EQ(get_status(local / "a/file").st_nlink, 2); }};
  run_in_parallel(calls.size(), [&](size_t index) {
    while (round < 100 && !HasFailure()) {
      calls.at(index)();
    }
  });
}

TEST_F(SharedFileNodeTest, SpaceReturnsAfterARestartAndTheRemoteRemovalOfManyNames) {
  constexpr uint64_t kFileBytes = 64 * kMebibyte;
  ASSERT_EQ(fallocate(open_file(local / "a/file", O_WRONLY).get(), 0, 0, kFileBytes), 0);
  for (int index = 0; index < 40; ++index) {
    const Path path = local / "a" / std::to_string(index);
    fs::create_hard_link(local / "a/file", path);
    get_status(path);
  }
  crash_node_process("node-0");
  const uint64_t removed_count = query_counter("node-0", "fuse.removed_nodes");
  const uint64_t free_bytes = get_free_bytes(remote);
  for (const std::string& name : list_names(remote / "a")) {
    fs::remove(remote / "a" / name);
  }
  EXPECT_TRUE(wait_until([&] { return get_free_bytes(remote) > free_bytes + kFileBytes / 2; }));
  EXPECT_GT(query_counter("node-0", "fuse.removed_nodes"), removed_count);
}

TEST_F(SharedFileNodeTest, DeliveriesReadNoKernelStack) {
  for (int index = 0; index < 20; ++index) {
    const std::string name = std::to_string(index);
    write_file(local / "a" / name, "data");
    if (index % 2 == 0) {
      fs::rename(local / "a" / name, local / "b" / name);
    } else {
      fs::create_hard_link(local / "a" / name, local / "b" / name);
      fs::remove(local / "a" / name);
    }
    EXPECT_EQ(read_file(local / "b" / name), "data");
  }
  EXPECT_EQ(query_counter("node-0", "fuse.inspected_file_lookups"), 0);
  fs::create_hard_link(local / "a/file", local / "b/link");
  // Two consecutive lookups find one file, and it changes in between.
  const std::array directories{open_file(local / "a", O_PATH), open_file(local / "b", O_PATH)};
  const FileDescriptor file(openat(directories[0].get(), "file", O_PATH | O_CLOEXEC));
  write_file(remote / "a/file", "data");
  EXPECT_TRUE(FileDescriptor(openat(directories[1].get(), "link", O_PATH | O_CLOEXEC)));
  EXPECT_GT(query_counter("node-0", "fuse.inspected_file_lookups"), 0);
}

}  // namespace
}  // namespace tandemfs
