#pragma once

// The second sector of each slot holds a copy of the superblock, which only a repair reads. It is
// not kept current: chunk_count and required_features can be inferred from other pages.

#include "format/superblock.h"

namespace tandemfs {

struct SuperblockCopy {
  Superblock superblock;
  // Tells the volume's copies from those that an earlier volume has left on the device.
  int64_t write_time_ns = 0;
};

inline uint64_t get_superblock_copy_address(const Superblock& superblock, uint32_t slot) {
  return superblock.get_journal_header_address(slot) + kSectorBytes;
}

Bytes encode_superblock_copy(const SuperblockCopy& copy);

// Returns nullopt unless `sector` is an intact copy that belongs at `address`.
std::optional<SuperblockCopy> decode_superblock_copy(ByteSpan sector, uint64_t address);

}  // namespace tandemfs
