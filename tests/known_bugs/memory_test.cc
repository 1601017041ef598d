// A node's memory grows with the number of callers and open files.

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
    const std::string data = std::string(kMebibyte, 'x');
    std::latch opened_files{kWriterCount};
    std::latch start_signal{1};
  };
  const auto state = std::make_shared<SharedState>();
  for (size_t index = 0; index < kWriterCount; ++index) {
    start_call([state, path = get_mount(0) / std::to_string(index)] {
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0644));
      EXPECT_TRUE(file);
      state->opened_files.count_down();
      state->start_signal.wait();
      return try_write(file, state->data);
    });
  }
  state->opened_files.wait();
  pause_process("block");  // Stands for a disk that is slower than the writers.
  state->start_signal.count_down();
  wait_until([&] { return get_peak_bytes() > kMaxNodeBytes; }, kHangTimeout);
  EXPECT_INTERMITTENT_BUG(34, get_peak_bytes() <= kMaxNodeBytes)
      << get_peak_bytes() / kMebibyte << " MiB";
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
  EXPECT_INTERMITTENT_BUG(34, get_peak_bytes() <= kMaxNodeBytes) << streams.size() << " streams";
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
  const uint64_t peak_bytes = get_peak_bytes();
  kill_processes({"node-0"});
  EXPECT_INTERMITTENT_BUG(68, peak_bytes <= kMaxNodeBytes)
      << initial_bytes / kMebibyte << " MiB before the restart, " << peak_bytes / kMebibyte
      << " MiB after it";
}

}  // namespace
}  // namespace tandemfs
