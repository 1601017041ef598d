#include "format/superblock.h"

#include <fmt/format.h>

#include "base/checksum.h"

namespace tandemfs {
namespace {

static_assert(sizeof(Superblock) <= kSectorBytes);

uint64_t compute_superblock_checksum(ByteSpan sector) {
  Bytes copy(sector.begin(), sector.end());
  std::memset(copy.data() + offsetof(Superblock, checksum), 0, sizeof(Superblock::checksum));
  return compute_checksum(copy, 0);
}

Status validate_field(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum,
                      uint64_t alignment = 1) {
  if (value < minimum || value > maximum) {
    return make_error(EINVAL,
                      fmt::format("{} is {}, expected {} to {}", name, value, minimum, maximum));
  }
  if (value % alignment != 0) {
    return make_error(EINVAL,
                      fmt::format("{} is {}, expected a multiple of {}", name, value, alignment));
  }
  return {};
}

}  // namespace

Status validate_sizes(uint32_t slot_count, uint64_t journal_bytes, uint64_t chunk_bytes) {
  TRY(validate_field("slot_count", slot_count, 1, kMaxSlotCount));
  TRY(validate_field("journal_bytes", journal_bytes, kMinJournalBytes, kMaxJournalBytes,
                     kBlockBytes));
  return validate_field("chunk_bytes", chunk_bytes, kMinChunkBytes, kMaxChunkBytes, kBlockBytes);
}

// Each bound uses only fields that have already been checked, so no arithmetic overflows.
Status validate_geometry(const Superblock& superblock) {
  TRY(validate_sizes(superblock.slot_count, superblock.journal_bytes, superblock.chunk_bytes));
  TRY(validate_field("orphan_table_bytes", superblock.orphan_table_bytes, kBlockBytes,
                     kMaxJournalBytes, kBlockBytes));
  TRY(validate_field("slots_offset", superblock.slots_offset, 2 * kBlockBytes, kMaxVolumeBytes,
                     kBlockBytes));
  TRY(validate_field(
      "region_table_offset", superblock.region_table_offset,
      superblock.slots_offset + superblock.slot_count * superblock.get_min_slot_bytes(),
      kMaxVolumeBytes, kBlockBytes));
  if (superblock.has_log_area()) {
    TRY(validate_field("the size of the log area",
                       superblock.region_table_offset - superblock.slots_offset -
                           superblock.slot_count * superblock.get_min_slot_bytes(),
                       kMinLogAreaBytes, kMaxVolumeBytes, superblock.slot_count * kBlockBytes));
  }
  TRY(validate_field("region_table_capacity", superblock.region_table_capacity, 1,
                     kMaxVolumeBytes / kSectorBytes));
  TRY(validate_field("chunks_offset", superblock.chunks_offset,
                     superblock.get_region_address(superblock.region_table_capacity),
                     kMaxVolumeBytes, kBlockBytes));
  TRY(validate_field(
      "chunk_count", superblock.chunk_count, kMinChunkCount,
      std::min(superblock.region_table_capacity * kChunksPerRegion,
               (kMaxVolumeBytes - superblock.chunks_offset) / superblock.chunk_bytes)));
  if (superblock.root_inode_address % kSectorBytes != 0 ||
      !superblock.is_allocatable_range(superblock.root_inode_address, kSectorBytes)) {
    return make_error(EINVAL, fmt::format("root_inode_address {:#x} is not a sector of a chunk",
                                          superblock.root_inode_address));
  }
  return validate_field("root_inode_generation", superblock.root_inode_generation, 0, UINT32_MAX);
}

Bytes encode_superblock(const Superblock& superblock) {
  Bytes sector;
  append_struct(sector, superblock);
  sector.resize(kSectorBytes);
  const uint64_t checksum = compute_superblock_checksum(sector);
  std::memcpy(sector.data() + offsetof(Superblock, checksum), &checksum, sizeof(checksum));
  return sector;
}

Result<Superblock> decode_superblock(ByteSpan sector, uint64_t device_bytes) {
  const auto superblock = ByteReader(sector).read_struct<Superblock>();
  if (sector.size() < kSectorBytes || superblock->magic != kSuperblockMagic) {
    return make_error(EINVAL, "not a tandemfs volume: no superblock magic at offset 0");
  }
  if (superblock->checksum != compute_superblock_checksum(sector.first(kSectorBytes))) {
    return make_error(EIO, "corrupt superblock: checksum mismatch");
  }
  if ((superblock->required_features & kFeatureRepairPending) != 0) {
    return make_error(EINPROGRESS, "a repair was interrupted; run tandemfs fsck --repair");
  }
  if (superblock->format_version < kMinFormatVersion ||
      superblock->format_version > kFormatVersion ||
      (superblock->required_features & ~kKnownFeatures) != 0) {
    return make_error(
        ENOTSUP,
        fmt::format("unsupported format: the volume has format_version {} and required_features "
                    "{:#x}, and this program supports format_version {} to {} with features {:#x}",
                    superblock->format_version, superblock->required_features, kMinFormatVersion,
                    kFormatVersion, kKnownFeatures));
  }
  if (const Status status = validate_geometry(*superblock); !status) {
    return make_error(EIO, "corrupt superblock: " + status.error().message);
  }
  if (device_bytes < superblock->get_volume_bytes()) {
    return make_error(EINVAL,
                      fmt::format("the device ({} bytes) is smaller than the volume ({} bytes)",
                                  device_bytes, superblock->get_volume_bytes()));
  }
  return *superblock;
}

std::optional<LogArea> decode_log_area(ByteSpan sector, uint64_t device_bytes) {
  const Superblock superblock = *ByteReader(sector).read_struct<Superblock>();
  if (superblock.magic != kSuperblockMagic ||
      superblock.checksum != compute_superblock_checksum(sector) ||
      !validate_geometry(superblock) ||
      (superblock.has_log_area() && superblock.get_volume_bytes() > device_bytes)) {
    return std::nullopt;
  }
  return superblock.get_log_area();
}

}  // namespace tandemfs
