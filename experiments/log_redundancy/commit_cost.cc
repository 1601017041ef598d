// Times one commit of the intent log with each kind of redundancy, alternately, on one file.
// Usage: commit_cost FILE
#include <fcntl.h>
#include <liburing.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

constexpr size_t kKibibyte = 1024;
constexpr size_t kMebibyte = 1024 * kKibibyte;
constexpr size_t kLaneBytes = 32 * kMebibyte;
constexpr size_t kLaneCount = 4;

int main(int, char** arguments) {
  const int fd = open(arguments[1], O_RDWR | O_CREAT | O_DIRECT, 0600);
  char* const buffer = static_cast<char*>(aligned_alloc(4096, kLaneBytes));
  memset(buffer, 1, kLaneBytes);
  io_uring ring;
  io_uring_queue_init(16, &ring, 0);
  const auto write_durably = [&](size_t offset, size_t length) {
    const iovec vector{buffer, length};
    if (pwritev2(fd, &vector, 1, offset, RWF_DSYNC) != ssize_t(length)) {
      abort();
    }
  };
  const auto write_and_sync = [&](size_t offset, size_t length, size_t write_count) {
    for (size_t index = 0; index < write_count; ++index) {
      io_uring_prep_write(io_uring_get_sqe(&ring), fd, buffer, length,
                          index + 1 == write_count ? 4096 : offset + index * kLaneBytes);
    }
    io_uring_submit_and_wait(&ring, write_count);
    for (size_t index = 0; index < write_count; ++index) {
      io_uring_cqe* completion;
      io_uring_wait_cqe(&ring, &completion);
      if (completion->res != int(length)) {
        abort();
      }
      io_uring_cqe_seen(&ring, completion);
    }
    if (fdatasync(fd) != 0) {
      abort();
    }
  };
  for (size_t lane = 0; lane <= kLaneCount; ++lane) {
    write_durably(lane * kLaneBytes, kLaneBytes);
  }
  puts("KiB: median microseconds of no redundancy, commit record, copy, 2 lanes, 4 lanes");
  for (const size_t kibibytes : {16, 64, 128, 256, 512, 1024, 2048}) {
    const size_t length = kibibytes * kKibibyte;
    std::vector<double> times[5];
    for (size_t index = 0, offset = 0; index < 5 * 150; ++index) {
      offset = (offset + length) % kLaneBytes;
      const size_t start = kLaneBytes + offset;
      const auto start_time = std::chrono::steady_clock::now();
      switch (index % 5) {
        case 0:
          write_durably(start, length);
          break;
        case 1:
          write_durably(start, length);
          write_durably(0, 4096);
          break;
        case 2:
          write_and_sync(start, length, 2);
          break;
        case 3:
          write_and_sync(start, length / 2, 3);
          break;
        case 4:
          write_and_sync(start, length / 4, 5);
          break;
      }
      times[index % 5].push_back((std::chrono::steady_clock::now() - start_time).count() / 1e3);
    }
    printf("%zu:", kibibytes);
    for (auto& series : times) {
      std::ranges::sort(series);
      printf(" %.0f", series[series.size() / 2]);
    }
    puts("");
  }
}
