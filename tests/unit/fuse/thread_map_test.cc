#include "fuse/process/thread_map.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <latch>
#include <thread>

namespace tandemfs {
namespace {

constexpr size_t kMinSweepSize = ThreadMap<int>::kMinSweepSize;

TEST(ThreadMapTest, ExitedThreadsDoNotAccumulate) {
  ThreadMap<int> map;
  map[gettid()] = 7;
  for (size_t index = 0; index < 8 * kMinSweepSize; ++index) {
    std::thread([&] { map[gettid()] = 1; }).join();
    ASSERT_LE(map.size(), kMinSweepSize);
  }
  EXPECT_EQ(map[gettid()], 7);
}

TEST(ThreadMapTest, KeepsEveryRunningThread) {
  constexpr size_t kThreadCount = 2 * kMinSweepSize + 1;
  ThreadMap<int> map;
  std::latch is_finished(1);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kThreadCount; ++index) {
    std::atomic<pid_t> thread_id = 0;
    threads.emplace_back([&] {
      thread_id = gettid();
      is_finished.wait();
    });
    while (thread_id == 0) {
      std::this_thread::yield();
    }
    map[thread_id] = 1;
  }
  EXPECT_EQ(map.size(), kThreadCount);
  is_finished.count_down();
}

}  // namespace
}  // namespace tandemfs
