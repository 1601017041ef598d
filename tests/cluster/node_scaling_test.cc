// The work and the memory of a node whose kernel knows many inodes, or that has had many callers.

#include <fmt/format.h>
#include <sys/inotify.h>

#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class NodeScalingTest : public ClusterTest {
 protected:
  static constexpr uint64_t kThreadCount = 8;

  // Each watch keeps an inode in the kernel, as that of an idle IMAP session does.
  FileDescriptor create_watched_directories(uint64_t count) {
    FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    run_in_parallel(kThreadCount, [&](size_t thread) {
      for (uint64_t index = 0; index < count / kThreadCount; ++index) {
        const Path path = get_mount(0) / fmt::format("{}/{}", thread, index);
        std::filesystem::create_directories(path);
        ASSERT_GE(inotify_add_watch(watcher.get(), path.c_str(), IN_CREATE), 0);
      }
    });
    return watcher;
  }

  uint64_t read_resident_bytes() const {
    const int process_id = std::stoi(read_file(get_directory() / "run/node-0.pid"));
    const std::string status = read_file(fmt::format("/proc/{}/status", process_id));
    const std::string key = "RssAnon:";
    return std::stoull(status.substr(status.find(key) + key.size())) * kKibibyte;
  }
};

TEST_F(NodeScalingTest, RejoinFollowsOnlyTheDirectoryThatHasMoved) {
  constexpr uint64_t kCount = 1000;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const FileDescriptor watcher = create_watched_directories(kCount);
  const FileDescriptor moved = open_file(get_mount(0) / "0/0", O_PATH);
  const uint64_t followed_count = query_counter("node-0", "fs.followed_directory_changes");
  pause_process("node-0");
  EXPECT_EQ(try_rename(get_mount(1) / "0/0", get_mount(1) / "moved"), 0);
  signal_process("node-0", SIGCONT);
  EXPECT_TRUE(wait_until([&] {
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", moved.get())) ==
           get_mount(0) / "moved";
  }));
  ASSERT_TRUE(wait_until(
      [&] { return query_counter("node-0", "fs.restored_directory_watches") >= kCount; }));
  EXPECT_LT(query_counter("node-0", "fs.followed_directory_changes") - followed_count, 10);
}

// An eviction has made the kernel forget the parents.
TEST_F(NodeScalingTest, RestartMovesNoDentryOfAWatchedDirectory) {
  constexpr uint64_t kCount = 4400;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const FileDescriptor watcher = create_watched_directories(kCount);
  ASSERT_TRUE(wait_until([&] { return query_counter("node-0", "fuse.removed_nodes") > 0; }));
  crash_node_process("node-0");
  get_status(get_mount(0));
  ASSERT_TRUE(wait_until(
      [&] { return query_counter("node-0", "fs.restored_directory_watches") >= kCount; }));
  EXPECT_EQ(query_counter("node-0", "fuse.dentries_moved_by_lookup"), 0);
  write_file(get_mount(0) / "0/0/message", "");
  std::array<char, 4096> events{};
  EXPECT_GT(read(watcher.get(), events.data(), events.size()), 0);
}

TEST_F(NodeScalingTest, WatchedDirectoriesDoNotMakeEachNewInodeStartAnEviction) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const FileDescriptor watcher = create_watched_directories(5600);  // The limit is 4,096 inodes.
  const uint64_t eviction_count = query_counter("node-0", "fuse.excess_node_evictions");
  ASSERT_GT(eviction_count, 0);
  for (int index = 0; index < 20; ++index) {
    write_file(get_mount(0) / fmt::format("file{}", index), "");
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  // One may have been due, and one may have been running.
  EXPECT_LE(query_counter("node-0", "fuse.excess_node_evictions"), eviction_count + 2);
}

TEST_F(NodeScalingTest, ExitedThreadsKeepNoMemory) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer keeps freed memory";
#endif
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const auto run_short_lived_threads = [&](uint64_t count) {
    run_in_parallel(kThreadCount, [&](size_t) {
      for (uint64_t index = 0; index < count / kThreadCount; ++index) {
        std::thread([&] { EXPECT_EQ(try_open(get_mount(0) / "absent", O_PATH), ENOENT); }).join();
      }
    });
  };
  run_short_lived_threads(1000);
  const uint64_t initial_bytes = read_resident_bytes();
  run_short_lived_threads(16'000);
  EXPECT_LT(read_resident_bytes(), initial_bytes + 4 * kMebibyte);
}

}  // namespace
}  // namespace tandemfs
