// A node's memory with many callers and open files.

#include <dirent.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <latch>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxNodeBytes = 256 * kMebibyte;

class NodeMemoryTest : public FaultFixture {
 protected:
  uint64_t get_peak_bytes() const { return get_memory_bytes("node-0", "VmHWM"); }
};

TEST_F(NodeMemoryTest, IsBoundedWithManyWriters) {
  constexpr size_t kWriterCount = 400;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  struct SharedState {
    const std::string data = generate_data(kMebibyte + kWriterCount, 1);
    std::latch opened_files{kWriterCount};
    std::latch start_signal{1};
  };
  const auto state = std::make_shared<SharedState>();
  std::vector<BackgroundCall> calls(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    calls[index] = start_call([state, index, path = get_mount(0) / std::to_string(index)] {
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0644));
      EXPECT_TRUE(file);
      state->opened_files.count_down();
      state->start_signal.wait();
      return try_write(file, std::string_view(state->data).substr(index, kMebibyte));
    });
  }
  state->opened_files.wait();
  pause_process("block");  // Stands for a disk that is slower than the writers.
  state->start_signal.count_down();
  wait_until([&] { return get_peak_bytes() > kMaxNodeBytes; }, kHangTimeout);
  signal_process("block", SIGCONT);
  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_EQ(wait_for_result(calls[index], 120s), 0);
  }
  EXPECT_LE(get_peak_bytes(), kMaxNodeBytes);
  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_TRUE(read_file(get_mount(0) / std::to_string(index)) ==
                state->data.substr(index, kMebibyte));
  }
}

TEST_F(NodeMemoryTest, IsBoundedWithManyDirectoryStreams) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  for (int index = 0; index < 2000; ++index) {
    write_file(get_mount(0) / fmt::format("{:0250}", index), "");
  }
  std::vector<std::filesystem::directory_iterator> streams;
  while (streams.size() < 800 && get_peak_bytes() <= kMaxNodeBytes) {
    streams.emplace_back(get_mount(0));
  }
  EXPECT_LE(get_peak_bytes(), kMaxNodeBytes) << streams.size() << " streams";
  const auto read_paths = [](const std::filesystem::directory_iterator& stream) {
    return std::vector<Path>(begin(stream), end(stream));
  };
  const std::vector<Path> paths = read_paths(streams.front());
  EXPECT_EQ(paths.size(), 2000U);
  EXPECT_TRUE(read_paths(streams.back()) == paths);
}

TEST_F(NodeMemoryTest, ListingNeedsNoSpaceForATemporaryFile) {
  constexpr size_t kNameCount = 5000;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  // Stands for a full /tmp: the node's writes beyond 64 KiB of a local file fail.
  start_node(1, {}, {"env", "--ignore-signal=XFSZ", "prlimit", "--fsize=65536"});
  ASSERT_TRUE(wait_for_mount(1));
  for (size_t index = 0; index < kNameCount; ++index) {
    write_file(get_mount(0) / fmt::format("{:0250}", index), "");
  }
  ASSERT_EQ(list_names(get_mount(0)).size(), kNameCount);
  // Together they exceed the memory that the node uses while the file is writable.
  std::vector<std::filesystem::directory_iterator> streams;
  while (streams.size() < 20) {
    streams.emplace_back(get_mount(1));
  }
  EXPECT_EQ(list_names(get_mount(1)).size(), kNameCount);
}

TEST_F(NodeMemoryTest, IsBoundedInARejoinWithManyOpenFiles) {
  constexpr size_t kHolderCount = 32;
  constexpr size_t kFilesPerHolder = 900;
  start_cluster({.node_count = 1});
  std::promise<void> release_signal;  // Its destruction ends the holders' wait.
  const std::shared_future<void> is_released = release_signal.get_future();
  const auto ready_count = std::make_shared<std::atomic<size_t>>();
  for (size_t holder = 0; holder < kHolderCount; ++holder) {
    start_call([=, directory = get_mount(0) / std::to_string(holder)] {
      std::filesystem::create_directory(directory);
      std::vector<FileDescriptor> files;
      while (files.size() < kFilesPerHolder) {
        files.push_back(open_file(directory / std::to_string(files.size()), O_RDONLY | O_CREAT));
      }
      ++*ready_count;
      is_released.wait();
      return 0;
    });
  }
  ASSERT_TRUE(wait_until([&] { return *ready_count == kHolderCount; }, 240s));
  const uint64_t initial_bytes = get_peak_bytes();
  terminate_process("block");
  restart_processes();
  wait_until([&] { return get_peak_bytes() > kMaxNodeBytes; }, kHangTimeout);
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
  const uint64_t peak_bytes = get_peak_bytes();
  kill_processes({"node-0"});
  EXPECT_LE(peak_bytes, kMaxNodeBytes) << initial_bytes / kMebibyte << " MiB before the restart, "
                                       << peak_bytes / kMebibyte << " MiB after it";
}

}  // namespace
}  // namespace tandemfs
