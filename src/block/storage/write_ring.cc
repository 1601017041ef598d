#include "block/storage/write_ring.h"

#include <linux/aio_abi.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"

namespace tandemfs {
namespace {

constexpr size_t kQueueDepth = 128;
constexpr size_t kRefillCount = kQueueDepth / 4;

// No context is destroyed, because io_destroy waits for the kernel's RCU for tens of milliseconds.
std::mutex unused_contexts_mutex;
std::vector<aio_context_t> unused_contexts;

class WriteRing {
 public:
  WriteRing() {
    const std::lock_guard lock(unused_contexts_mutex);
    if (!unused_contexts.empty()) {
      context_ = unused_contexts.back();
      unused_contexts.pop_back();
    } else if (syscall(SYS_io_setup, kQueueDepth, &context_) != 0) {
      spdlog::warn("writing at queue depth 1, because io_setup failed: {}",
                   Error{errno}.to_string());
    }
  }
  WriteRing(const WriteRing&) = delete;
  WriteRing& operator=(const WriteRing&) = delete;
  ~WriteRing() {
    if (is_available()) {
      const std::lock_guard lock(unused_contexts_mutex);
      unused_contexts.push_back(context_);
    }
  }

  bool is_available() const { return context_ != 0; }

  // Refills the queue as writes complete, so that the disk does not drain between them.
  void run_writes(int fd, std::span<RangeWrite> writes) {
    for (size_t next_index = 0, pending_count = 0;
         pending_count > 0 || next_index < writes.size();) {
      const size_t count = std::min(kQueueDepth - pending_count, writes.size() - next_index);
      const long submitted_count = submit_writes(fd, writes, next_index, count);
      // A write that the kernel refuses stays unwritten.
      next_index += submitted_count < 0 ? 1 : submitted_count;
      pending_count += std::max(submitted_count, 0L);
      pending_count -=
          reap_writes(writes, next_index == writes.size() ? pending_count
                                                          : std::min(pending_count, kRefillCount));
    }
  }

 private:
  // Returns the result of io_submit for `count` writes from `first_index`.
  long submit_writes(int fd, std::span<const RangeWrite> writes, size_t first_index,
                     size_t count) const {
    std::array<iocb, kQueueDepth> requests;
    std::array<iocb*, kQueueDepth> request_pointers{};
    for (size_t index = 0; index < count; ++index) {
      const RangeWrite& write = writes[first_index + index];
      iocb& request = requests[index] = {};
      request.aio_data = first_index + index;
      request.aio_lio_opcode = IOCB_CMD_PWRITE;
      request.aio_fildes = fd;
      request.aio_buf = reinterpret_cast<uintptr_t>(write.data.data());
      request.aio_nbytes = write.data.size();
      request.aio_offset = static_cast<int64_t>(write.offset);
      request_pointers[index] = &request;
    }
    return count > 0 ? syscall(SYS_io_submit, context_, count, request_pointers.data()) : 0;
  }

  // Returns the number of completed writes, which is below `min_count` only after a signal.
  size_t reap_writes(std::span<RangeWrite> writes, size_t min_count) const {
    if (min_count == 0) {
      return 0;
    }
    std::array<io_event, kQueueDepth> events;
    const long result =
        syscall(SYS_io_getevents, context_, min_count, events.size(), events.data(), nullptr);
    CHECK(result >= 0 || errno == EINTR);
    const size_t count = std::max(result, 0L);
    for (const io_event& event : std::span(events).first(count)) {
      RangeWrite& write = writes[event.data];
      write.is_written = event.res == std::ssize(write.data);
    }
    return count;
  }

  aio_context_t context_ = 0;
};

}  // namespace

void write_concurrently(int fd, std::span<RangeWrite> writes) {
  thread_local WriteRing ring;
  if (ring.is_available()) {
    ring.run_writes(fd, writes);
  }
}

}  // namespace tandemfs
