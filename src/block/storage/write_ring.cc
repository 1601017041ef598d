#include "block/storage/write_ring.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include "base/check.h"

namespace tandemfs {
namespace {

constexpr size_t kQueueDepth = 128;
constexpr size_t kRefillCount = kQueueDepth / 4;

class WriteRing {
 public:
  WriteRing() : setup_result_(io_uring_queue_init(kQueueDepth, &ring_, 0)) {
    if (!is_available()) {
      spdlog::warn("writing at queue depth 1, because io_uring is unavailable: {}",
                   Error{-setup_result_}.to_string());
    }
  }
  WriteRing(const WriteRing&) = delete;
  WriteRing& operator=(const WriteRing&) = delete;
  ~WriteRing() {
    if (is_available()) {
      io_uring_queue_exit(&ring_);
    }
  }

  bool is_available() const { return setup_result_ == 0; }

  // Refills the queue as writes complete, so that the disk does not drain between them.
  void run_writes(int fd, std::span<RangeWrite> writes, int flags) {
    for (size_t pending_count = 0; pending_count > 0 || !writes.empty();) {
      for (; pending_count < kQueueDepth && !writes.empty(); writes = writes.subspan(1)) {
        RangeWrite& write = writes.front();
        io_uring_sqe* const submission = io_uring_get_sqe(&ring_);
        CHECK(submission != nullptr);
        io_uring_prep_write(submission, fd, write.data.data(), write.data.size(), write.offset);
        submission->rw_flags = flags;
        io_uring_sqe_set_data(submission, &write);
        ++pending_count;
      }
      const int result =
          io_uring_submit_and_wait(&ring_, writes.empty() ? pending_count : kRefillCount);
      CHECK(result >= 0 || result == -EINTR || result == -EAGAIN);
      for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
        auto& write = *static_cast<RangeWrite*>(io_uring_cqe_get_data(completion));
        write.is_written = completion->res == std::ssize(write.data);
        io_uring_cqe_seen(&ring_, completion);
        --pending_count;
      }
    }
  }

 private:
  io_uring ring_{};
  const int setup_result_;
};

}  // namespace

void write_concurrently(int fd, std::span<RangeWrite> writes, int flags) {
  thread_local WriteRing ring;
  if (ring.is_available()) {
    ring.run_writes(fd, writes, flags);
  }
}

}  // namespace tandemfs
