#pragma once

#include <boost/container/small_vector.hpp>
#include <set>

#include "block/block_device.h"
#include "format/journal_format.h"

namespace tandemfs {

// The header and the ring of one slot on the device. A ring position is taken modulo the ring's
// size. A transfer is split into concurrent requests where it, or its mirror, wraps.
class JournalArea {
 public:
  // One request: `length` bytes at `offset` of the caller's buffer.
  struct RingPart {
    uint64_t address = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t mirror_address = 0;
  };
  using RingParts = boost::container::small_vector<RingPart, 2>;

  JournalArea(BlockDevice& device, const Superblock& superblock, uint32_t slot)
      : device_(device), superblock_(superblock), slot_(slot) {}

  const Superblock& get_superblock() const { return superblock_; }
  uint32_t get_slot() const { return slot_; }
  uint64_t get_ring_bytes() const { return superblock_.journal_bytes; }
  uint64_t get_ring_address(uint64_t position) const {
    return superblock_.get_journal_ring_offset(slot_) + position % get_ring_bytes();
  }

  // From a record to its second copy, and from that to the record.
  uint64_t get_mirror_distance() const { return get_ring_bytes() / 2; }
  // Leaves an eighth of the ring, at least two blocks, between the copies of a record.
  bool can_mirror(uint64_t record_bytes) const { return record_bytes <= get_ring_bytes() * 3 / 8; }

  RingParts split_transfer(uint64_t position, uint64_t length,
                           uint64_t max_part_bytes = BlockDevice::kMaxTransferBytes) const;

  Task<Result<JournalHeader>> read_header() const;
  Task<Status> write_header(JournalHeader header,
                            Durability durability = Durability::kDurable) const;

  Task<Status> read_ring(uint64_t position, std::span<uint8_t> output) const;
  // Fills each block that the disk cannot read with zeros, and adds its position, a multiple of
  // kBlockBytes, to `unreadable_positions`.
  Task<Status> read_available_blocks(uint64_t position, std::span<uint8_t> output,
                                     std::set<uint64_t>& unreadable_positions) const;
  Task<Status> write_ring(uint64_t position, ByteSpan bytes, Durability durability) const;

 private:
  BlockDevice& device_;
  Superblock superblock_;
  uint32_t slot_;
};

}  // namespace tandemfs
