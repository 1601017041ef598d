// ENOSPC while several nodes are short of space.

#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

using ConcurrentShortageTest = ClusterTest;

// Occupies at most one block.
void repeat_writes(const std::stop_token& stop, const FileDescriptor& file) {
  while (!stop.stop_requested()) {
    const int error = get_errno(pwrite(file.get(), "data", 4, 0));
    ASSERT_THAT(error, testing::AnyOf(0, ENOSPC));
    if (error == 0) {
      ASSERT_EQ(ftruncate(file.get(), 0), 0);
      std::this_thread::sleep_for(20ms);
    }
  }
}

TEST_F(ConcurrentShortageTest, SpaceIsUsableAfterTheLastClose) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  constexpr int kMaxRoundCount = 150;
  // A later creation could get the spurious ENOSPC too.
  for (int round = 0; round < kMaxRoundCount; ++round) {
    write_file(get_mount(1) / std::to_string(round), "");
  }
  const FileDescriptor target = open_file(get_mount(0) / "target", O_WRONLY | O_CREAT);
  const std::jthread local_writer(repeat_writes, open_file(get_mount(0) / "a", O_WRONLY | O_CREAT));
  const std::jthread remote_writer(repeat_writes,
                                   open_file(get_mount(1) / "b", O_WRONLY | O_CREAT));
  const auto deadline = std::chrono::steady_clock::now() + 15s;
  int error = 0;
  for (int round = 0;
       round < kMaxRoundCount && error == 0 && std::chrono::steady_clock::now() < deadline;
       ++round) {
    {
      const FileDescriptor filler =
          open_file(get_mount(1) / std::to_string(round), O_WRONLY | O_CREAT);
      std::filesystem::remove(get_mount(round % 2) / std::to_string(round));
      ASSERT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
      std::this_thread::sleep_for(40ms);
    }
    error = get_errno(pwrite(target.get(), "data", 4, 0));
    ASSERT_THAT(error, testing::AnyOf(0, ENOSPC));
    std::this_thread::sleep_for(50ms);
    ASSERT_EQ(ftruncate(target.get(), 0), 0);
  }
  EXPECT_EQ(error, 0);
}

}  // namespace
}  // namespace tandemfs
