#include "format/superblock_copy.h"

#include "base/checksum.h"

namespace tandemfs {

Bytes encode_superblock_copy(const SuperblockCopy& copy) {
  Bytes sector;
  append_struct(sector, copy);
  append_struct(sector, compute_checksum(get_struct_bytes(copy), 0));
  sector.resize(kSectorBytes);
  return sector;
}

std::optional<SuperblockCopy> decode_superblock_copy(ByteSpan sector, uint64_t address) {
  ByteReader reader(sector);
  const auto copy = reader.read_struct<SuperblockCopy>();
  if (!copy || copy->superblock.magic != kSuperblockMagic ||
      reader.read_struct<uint64_t>() != compute_checksum(get_struct_bytes(*copy), 0) ||
      !validate_geometry(copy->superblock)) {
    return std::nullopt;
  }
  for (uint32_t slot = 0; slot < copy->superblock.slot_count; ++slot) {
    if (get_superblock_copy_address(copy->superblock, slot) == address) {
      return copy;
    }
  }
  return std::nullopt;
}

}  // namespace tandemfs
