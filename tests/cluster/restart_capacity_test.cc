// Calls and streams that exceed the shared memory of the restart state, or that depend on it.

#include <latch>
#include <map>

#include "cluster/directory_streams.h"
#include "known_bugs/fault_fixture.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

class RestartCapacityTest : public FaultFixture {
 protected:
  // Starts node 1, whose /tmp is full if `has_full_disk`.
  void start_cluster_with_child_node(bool has_full_disk) {
    // A write then reaches the node's queue while the block server is paused.
    start_cluster({.node_count = 1, .lock_server_count = 1, .clock_mode = "continuous"});
    // The cluster's directory may be below /tmp.
    constexpr const char* kScript = R"(
mkdir "$0/tmp" && mount -t tmpfs -o size=4k tmpfs "$0/tmp" && mkdir -p "$0/tmp/${0#/tmp/}" &&
mount --rbind "$0" "$0/tmp/${0#/tmp/}" && mount --rbind "$0/tmp" /tmp && exec "$@")";
    start_node(1, {},
               has_full_disk
                   ? CommandLine{"unshare", "--mount", "sh", "-c", kScript, get_directory()}
                   : CommandLine());
    ASSERT_TRUE(wait_for_mount(1));
    mount_point =
        fmt::format("/proc/{}/root{}", get_process_id("supervisor-1"), get_mount(1).string());
  }

  // Each call makes one request, and all of them are in progress at the crash.
  void check_writes_in_progress() {
    constexpr size_t kWriterCount = 80;
    constexpr size_t kWriteBytes = kMebibyte - kBlockBytes;
    const auto data = std::make_shared<std::string>(generate_data(kMebibyte, 1));
    const auto opened_files = std::make_shared<std::latch>(kWriterCount);
    const auto start_signal = std::make_shared<std::latch>(1);
    std::vector<BackgroundCall> calls(kWriterCount);
    for (size_t index = 0; index < kWriterCount; ++index) {
      calls[index] = start_call([=, path = mount_point / std::to_string(index)] {
        const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0644));
        opened_files->count_down();
        start_signal->wait();
        const ssize_t byte_count = write(file.get(), data->data() + index, kWriteBytes);
        return byte_count < 0 ? errno : std::cmp_equal(byte_count, kWriteBytes) ? 0 : EAGAIN;
      });
    }
    opened_files->wait();
    pause_process("block");
    start_signal->count_down();
    EXPECT_TRUE(wait_until([&] { return query_counter("node-1", "fuse.queued_writes") >= 45; }));
    crash_node_process("node-1");
    signal_process("block", SIGCONT);
    for (size_t index = 0; index < kWriterCount; ++index) {
      ASSERT_EQ(wait_for_result(calls[index], 120s), 0);
      ASSERT_TRUE(read_file(get_mount(0) / std::to_string(index)) ==
                  data->substr(index, kWriteBytes));
    }
  }

  Path mount_point;
};

TEST_F(RestartCapacityTest, WritesBeyondTheSharedMemorySucceed) {
  start_cluster_with_child_node(/*has_full_disk=*/false);
  check_writes_in_progress();
}

TEST_F(RestartCapacityTest, WritesSucceedIfTheTemporaryDirectoryIsFull) {
  start_cluster_with_child_node(/*has_full_disk=*/true);
  check_writes_in_progress();
}

TEST_F(RestartCapacityTest, PassContinuesIfTheTemporaryDirectoryIsFull) {
  start_cluster_with_child_node(/*has_full_disk=*/true);
  const std::vector<FileDescriptor> directories = fill_listing_table(mount_point);
  crash_node_process("node-1");
  EXPECT_EQ(read_names(directories.back()), read_names(directories.front()));
}

TEST_F(RestartCapacityTest, StreamThatWasOnlyPositionedContinues) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  for (int index = 0; index < 50; ++index) {
    write_file(get_mount(0) / std::to_string(index), "");
  }
  const FileDescriptor first = open_file(get_mount(0), O_RDONLY);
  const FileDescriptor second = open_file(get_mount(0), O_RDONLY);
  ASSERT_LT(read_names(first, 20).size(), 50);
  ASSERT_GT(lseek(second.get(), lseek(first.get(), 0, SEEK_CUR), SEEK_SET), 0);
  crash_node_process("node-0");
  EXPECT_EQ(read_names(second), read_names(first));
}

// In the reverse order, the limits would admit only 96 of the first user's watches.
TEST_F(RestartCapacityTest, WatchesKeepTheirAdmission) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
  ASSERT_EQ(chmod(get_mount(0).c_str(), 0755), 0);
  const FileDescriptor root = open_file(get_mount(0), O_PATH);
  std::map<uint32_t, std::vector<tandemfs_watch*>, std::greater<>> watches;
  for (const uint32_t uid : {5001U, 5002U}) {
    run_as_user({uid, 6001}, [&] {
      while (tandemfs_watch* const watch = tandemfs_open_watch(root.get())) {
        watches[uid].push_back(watch);
      }
    });
  }
  ASSERT_EQ(watches[5001].size(), 128);
  crash_node_process("node-0");
  for (const auto& entry : watches) {
    run_as_user({entry.first, 6001}, [&] {
      EXPECT_EQ(tandemfs_open_watch(root.get()), nullptr);
      for (tandemfs_watch* const watch : entry.second) {
        // The first event is from before the restart.
        for (int count = 0; count < 2; ++count) {
          tandemfs_event event{};
          EXPECT_EQ(get_errno(tandemfs_read_event(watch, &event, 0)), 0);
        }
      }
    });
  }
  for (const auto& [uid, user_watches] : watches) {
    std::ranges::for_each(user_watches, tandemfs_close_watch);
  }
}

}  // namespace
}  // namespace tandemfs
