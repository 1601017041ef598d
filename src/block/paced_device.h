#pragma once

#include "block/block_device.h"
#include "runtime/wait.h"

namespace tandemfs {

// Limits the bytes of the reads and volatile writes in flight on `device`, so that they delay other
// traffic on its link by about `max_queue_delay`. It splits the requests that exceed that limit.
class PacedDevice final : public BlockDevice {
 public:
  // `device` must outlive this object.
  PacedDevice(BlockDevice& device, Duration max_queue_delay)
      : device_(device), max_queue_delay_(max_queue_delay) {}

  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override;

  uint64_t get_size() const override { return device_.get_size(); }
  Task<Result<bool>> compare_and_write(uint64_t offset, ByteSpan expected, ByteSpan replacement,
                                       Durability durability) override {
    return device_.compare_and_write(offset, expected, replacement, durability);
  }
  Task<Status> flush() override { return device_.flush(); }
  Task<Status> discard(uint64_t offset, uint64_t length) override {
    return device_.discard(offset, length);
  }
  Task<Status> extend(uint64_t size) override { return device_.extend(size); }

 private:
  using PartFunction = std::function<Task<Status>(DiskRange)>;

  // Calls `transfer_part` for consecutive parts of `range`, each once the window has room for it.
  // Returns the first error.
  Task<Status> transfer_range(DiskRange range, PartFunction transfer_part);
  void update_window(uint64_t part_bytes, uint64_t delivered_bytes, Duration latency);

  BlockDevice& device_;
  const Duration max_queue_delay_;
  uint64_t window_bytes_ = 128 * kKibibyte;
  uint64_t bytes_in_flight_ = 0;
  uint64_t completed_bytes_ = 0;
  Duration min_latency_ = Duration::max();
  WaitQueue completions_;
};

}  // namespace tandemfs
