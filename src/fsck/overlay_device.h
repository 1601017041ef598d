#pragma once

#include <array>
#include <map>

#include "block/block_device.h"

namespace tandemfs {

// Keeps writes in memory and only ever reads from `base`.
class OverlayDevice final : public BlockDevice {
 public:
  using Sectors = std::map<uint64_t, std::array<uint8_t, kSectorBytes>>;  // By offset.

  explicit OverlayDevice(BlockDevice& base) : base_(base) {}
  OverlayDevice(const OverlayDevice&) = delete;

  uint64_t get_size() const override { return base_.get_size(); }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Task<Status> write(uint64_t offset, ByteSpan data, Durability /*durability*/) override {
    store_sectors(offset, data);
    co_return Status();
  }
  Task<Status> flush() override { co_return Status(); }
  Task<Status> discard(uint64_t /*offset*/, uint64_t /*length*/) override { co_return Status(); }

  void store_sectors(uint64_t offset, ByteSpan data);
  // Forgets the sectors that equal those of `base`, such as the padding of most pages.
  Task<Status> drop_unchanged_sectors();
  BlockDevice& get_base() const { return base_; }
  const Sectors& get_sectors() const { return sectors_; }
  void set_sectors(Sectors sectors) { sectors_ = std::move(sectors); }

 private:
  BlockDevice& base_;
  Sectors sectors_;
};

}  // namespace tandemfs
