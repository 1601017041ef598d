#pragma once

#include <functional>

#include "block/block_device.h"
#include "runtime/wait.h"

namespace tandemfs {

// Records the writes to `base`, and blocks those that a predicate selects.
class GatedDevice final : public BlockDevice {
 public:
  struct Write {
    uint64_t offset = 0;
    uint64_t length = 0;
    Durability durability = Durability::kVolatile;
  };
  using Predicate = std::function<bool(const Write&)>;

  explicit GatedDevice(BlockDevice& base) : base_(base) {}

  uint64_t get_size() const override { return base_.get_size(); }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    return base_.read(offset, length);
  }
  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override {
    const Write request{offset, data.size(), durability};
    writes_.push_back(request);
    while (is_blocked_ && is_blocked_(request)) {
      co_await waiters_.wait();
    }
    co_return co_await base_.write(offset, data, durability);
  }
  Task<Status> write_sectors(uint64_t offset, ByteSpan block, SectorMask sectors,
                             Durability durability) override {
    last_partial_sectors_ = sectors;
    return BlockDevice::write_sectors(offset, block, sectors, durability);
  }
  Task<Status> flush() override { return base_.flush(); }
  Task<Status> discard(uint64_t offset, uint64_t length) override {
    return base_.discard(offset, length);
  }

  void block_writes(Predicate is_blocked) {
    is_blocked_ = std::move(is_blocked);
    waiters_.notify_all();
  }
  void unblock_writes() { block_writes(nullptr); }
  // The writes issued since the previous call, blocked or not.
  std::vector<Write> take_writes() { return std::exchange(writes_, {}); }
  // The sectors of the last write of a part of a block since the previous call, or kAllSectors.
  SectorMask take_written_sectors() { return std::exchange(last_partial_sectors_, kAllSectors); }

 private:
  BlockDevice& base_;
  Predicate is_blocked_;
  std::vector<Write> writes_;
  SectorMask last_partial_sectors_ = kAllSectors;
  WaitQueue waiters_;
};

}  // namespace tandemfs
