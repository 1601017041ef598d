#pragma once

#include <sys/uio.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Creates `path`, and reads it while another thread forks and stores next to the buffer. Returns
// the number of reads with wrong bytes.
inline size_t count_wrong_reads_during_forks(const Path& path) {
  constexpr size_t kLength = (1 << 20) + 3000;  // Two requests.
  constexpr off_t kReadCount = 24;
  std::string content(kLength + kReadCount, 0);
  for (size_t index = 0; index < content.size(); ++index) {
    content[index] = static_cast<char>(1 + index % 251);
  }
  write_file(path, content);
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::string memory(kLength + 2, 0);
  char* const buffer = &memory[1];
  const std::jthread forker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const pid_t child = fork();
      if (child == 0) {
        _exit(0);
      }
      ++std::atomic_ref(memory.front());
      ++std::atomic_ref(memory.back());
      waitpid(child, nullptr, 0);
    }
  });
  const std::array<iovec, 3> segments = {{{buffer, 10}, {nullptr, 0}, {buffer + 10, kLength - 10}}};
  const std::array<std::function<ssize_t(off_t)>, 4> reads = {
      [&](off_t) { return read(file.get(), buffer, kLength); },
      [&](off_t) { return readv(file.get(), segments.data(), segments.size()); },
      [&](off_t offset) { return pread(file.get(), buffer, kLength, offset); },
      [&](off_t offset) { return preadv(file.get(), segments.data(), segments.size(), offset); }};
  size_t wrong_count = 0;
  for (off_t offset = 0; offset < kReadCount; ++offset) {
    std::fill_n(buffer, kLength, 0);
    lseek(file.get(), offset % 4 < 2 ? offset : 0, SEEK_SET);
    EXPECT_EQ(reads[offset % 4](offset), kLength);
    wrong_count += content.compare(offset, kLength, buffer, kLength) != 0 ? 1 : 0;
  }
  return wrong_count;
}

}  // namespace tandemfs
