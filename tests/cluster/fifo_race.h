#pragma once

#include <atomic>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Creates the FIFO "first/fifo" of `mount` with a reader and the hard link "second/fifo". Opens the
// former for writing while other threads look up the latter, lock its directory and call
// `change_remotely`. Returns how many opens gave ENXIO, and stops at the first.
inline int count_opens_without_reader(const Path& mount,
                                      const std::function<void()>& change_remotely) {
  std::filesystem::create_directory(mount / "first");
  std::filesystem::create_directory(mount / "second");
  EXPECT_EQ(mkfifo((mount / "first/fifo").c_str(), 0644), 0);
  std::filesystem::create_hard_link(mount / "first/fifo", mount / "second/fifo");
  const FileDescriptor reader = open_file(mount / "first/fifo", O_RDONLY | O_NONBLOCK);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(4);
  std::atomic<int> failure_count = 0;
  const std::array<std::function<void()>, 4> steps = {
      [&] {
        failure_count += try_open(mount / "first/fifo", O_WRONLY | O_NONBLOCK) == ENXIO ? 1 : 0;
      },
      [&] { try_open(mount / "second/fifo", O_PATH); },
      [&] {
        try_open(mount / "second/temporary", O_WRONLY | O_CREAT);
        try_rename(mount / "second/temporary", mount / "second/message");
      },
      change_remotely};
  run_in_parallel(steps.size(), [&](size_t index) {
    while (failure_count == 0 && std::chrono::steady_clock::now() < deadline) {
      steps.at(index)();
    }
  });
  return failure_count;
}

}  // namespace tandemfs
