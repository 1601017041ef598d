#pragma once

// The second sector of each slot holds a copy of the superblock, for a repair. Its
// required_features may be outdated, and so may chunk_count after an interrupted growth.

#include "format/superblock.h"

namespace tandemfs {

// From first_chunk on, a page below min_version is one that a restore has left on the device.
struct Growth {
  uint64_t first_chunk = 0;  // 0 in an unused element.
  uint64_t min_version = 0;
};

struct GrowthHistory {
  std::array<Growth, 16> growths{};  // Ascending.

  // A growth for which there is no room counts as a part of the previous one.
  void add_growth(Growth growth);
  uint64_t get_min_version(uint64_t chunk) const;
};

struct SuperblockCopy {
  Superblock superblock;
  // Tells the volume's copies from those that an earlier volume has left on the device.
  int64_t write_time_ns = 0;
  GrowthHistory history;  // Follows the checksum of the other fields, and has one of its own.
};

inline uint64_t get_superblock_copy_address(const Superblock& superblock, uint32_t slot) {
  return superblock.get_journal_header_address(slot) + kSectorBytes;
}

Bytes encode_superblock_copy(const SuperblockCopy& copy);

// Returns nullopt unless `sector` is an intact copy that belongs at `address`.
std::optional<SuperblockCopy> decode_superblock_copy(ByteSpan sector, uint64_t address);

}  // namespace tandemfs
