#pragma once

#include "block/block_device.h"
#include "format/journal_format.h"

namespace tandemfs {

// The header and the ring of one slot on the device. A ring position is taken modulo the ring's
// size, and a transfer that crosses the ring's end becomes two concurrent requests.
class JournalArea {
 public:
  JournalArea(BlockDevice& device, const Superblock& superblock, uint32_t slot)
      : device_(device), superblock_(superblock), slot_(slot) {}

  const Superblock& get_superblock() const { return superblock_; }
  uint32_t get_slot() const { return slot_; }
  uint64_t get_ring_bytes() const { return superblock_.journal_bytes; }
  uint64_t get_ring_address(uint64_t position) const {
    return superblock_.get_journal_ring_offset(slot_) + position % get_ring_bytes();
  }

  Task<Result<JournalHeader>> read_header() const;
  // Durable on return.
  Task<Status> write_header(JournalHeader header) const;

  Task<Status> read_ring(uint64_t position, std::span<uint8_t> output) const;
  Task<Status> write_ring(uint64_t position, ByteSpan bytes, Durability durability) const;

 private:
  BlockDevice& device_;
  Superblock superblock_;
  uint32_t slot_;
};

}  // namespace tandemfs
