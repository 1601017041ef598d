#include "format/data_checksum.h"

#include <utility>

namespace tandemfs {
namespace {

uint64_t hash_extent_block(const Extent& extent, ByteSpan content, size_t index) {
  return hash_block(extent.file_block + index, content.subspan(index * kBlockBytes, kBlockBytes));
}

}  // namespace

Extent add_checksums(const Extent& extent, ByteSpan content) {
  Extent written{extent.file_block, extent.address, extent.block_count, kExtentFlagChecksummed};
  written.checksums.resize(extent.block_count);
  for (size_t index = 0; index < extent.block_count; ++index) {
    written.checksums[index] =
        static_cast<BlockChecksum>(hash_extent_block(extent, content, index));
  }
  return written;
}

void DataCheck::add_extent(const Extent& extent, ByteSpan content) {
  for (size_t index = 0; index < extent.block_count; ++index) {
    const uint64_t hash = hash_extent_block(extent, content, index);
    if (!extent.has_checksums()) {
      legacy_checksum_ ^= hash;
      ++legacy_block_count_;
      first_legacy_block_ = std::min(first_legacy_block_, extent.file_block);
    } else if (static_cast<BlockChecksum>(hash) != extent.checksums[index]) {
      add_damage(extent.file_block + index, 1);
    }
  }
}

void DataCheck::add_unreadable_extent(const Extent& extent) {
  add_damage(extent.file_block, extent.block_count);
}

void DataCheck::compare_legacy_checksum(std::optional<uint64_t> legacy_checksum) {
  if (!legacy_checksum) {
    return;
  }
  const uint64_t block_count = std::exchange(legacy_block_count_, 0);
  if (*legacy_checksum != legacy_checksum_) {
    add_damage(first_legacy_block_, block_count);
  }
}

void DataCheck::add_damage(uint64_t first_block, uint64_t block_count) {
  damaged_block_count_ += block_count;
  first_damaged_block_ = std::min(first_damaged_block_, first_block);
}

}  // namespace tandemfs
