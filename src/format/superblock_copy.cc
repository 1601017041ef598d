#include "format/superblock_copy.h"

#include "base/checksum.h"

namespace tandemfs {
namespace {

ByteSpan get_required_bytes(const SuperblockCopy& copy) {
  return get_struct_bytes(copy).first(offsetof(SuperblockCopy, history));
}

}  // namespace

void GrowthHistory::add_growth(Growth growth) {
  for (Growth& element : growths) {
    if (element.first_chunk == 0 || element.first_chunk == growth.first_chunk) {
      element = growth;
      return;
    }
  }
  growths.back().min_version = std::min(growths.back().min_version, growth.min_version);
}

uint64_t GrowthHistory::get_min_version(uint64_t chunk) const {
  uint64_t version = 0;
  for (const Growth& growth : growths) {
    if (growth.first_chunk != 0 && growth.first_chunk <= chunk) {
      version = growth.min_version;
    }
  }
  return version;
}

Bytes encode_superblock_copy(const SuperblockCopy& copy) {
  Bytes sector;
  for (const ByteSpan part : {get_required_bytes(copy), get_struct_bytes(copy.history)}) {
    append_bytes(sector, part);
    append_struct(sector, compute_checksum(part, 0));
  }
  sector.resize(kSectorBytes);
  return sector;
}

std::optional<SuperblockCopy> decode_superblock_copy(ByteSpan sector, uint64_t address) {
  ByteReader reader(sector);
  SuperblockCopy copy{reader.read_struct<Superblock>().value_or(Superblock()),
                      reader.read_struct<int64_t>().value_or(0)};
  if (copy.superblock.magic != kSuperblockMagic ||
      reader.read_struct<uint64_t>() != compute_checksum(get_required_bytes(copy), 0) ||
      !validate_geometry(copy.superblock)) {
    return std::nullopt;
  }
  if (const auto history = reader.read_struct<GrowthHistory>();
      history &&
      reader.read_struct<uint64_t>() == compute_checksum(get_struct_bytes(*history), 0)) {
    copy.history = *history;
  }
  for (uint32_t slot = 0; slot < copy.superblock.slot_count; ++slot) {
    if (get_superblock_copy_address(copy.superblock, slot) == address) {
      return copy;
    }
  }
  return std::nullopt;
}

}  // namespace tandemfs
