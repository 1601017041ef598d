#pragma once

// The superblock, at offset 0, and the volume geometry that follows from it. See docs/format.md.

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/result.h"
#include "format/log_area.h"

namespace tandemfs {

// Every structure of an earlier version stays valid, so an upgrade changes only this number.
inline constexpr uint32_t kMinFormatVersion = 1;
inline constexpr uint32_t kFormatVersion = 3;
inline constexpr std::array<char, 8> kSuperblockMagic = {'t', 'a', 'n', 'd', 'e', 'm', 'f', 's'};
inline constexpr uint64_t kChunksPerRegion = 224;
// The block count of a chunk must fit in ChunkSummary::free_block_count.
inline constexpr uint64_t kMaxChunkBytes = 8 * kMebibyte;
inline constexpr uint64_t kMinChunkBytes = 16 * kKibibyte;
// One chunk each of inodes, pages and data.
inline constexpr uint64_t kMinChunkCount = 3;
inline constexpr uint64_t kMinJournalBytes = 64 * kKibibyte;
inline constexpr uint64_t kMaxJournalBytes = kGibibyte;
inline constexpr uint32_t kMaxSlotCount = 256;
// Leaves the high bits of a lock resource for its class.
inline constexpr uint64_t kMaxVolumeBytes = uint64_t{1} << 56;

// The bits of Superblock::required_features.
inline constexpr uint64_t kFeatureXattrs = 1;
inline constexpr uint64_t kFeatureUnwrittenExtents = 2;
// A region page may omit its last chunks, which are then free.
inline constexpr uint64_t kFeatureGrown = 4;
// A directory may have kUnknownSubdirectoryCount.
inline constexpr uint64_t kFeatureUncountedSubdirectories = 8;
// An orphan table may have entries with is_truncation.
inline constexpr uint64_t kFeatureTruncationEntries = 16;
// An inode or an extent node may be packed. See format/extent.h.
inline constexpr uint64_t kFeaturePackedExtents = 32;
// A directory may have kInodeFlagTimeSlices.
inline constexpr uint64_t kFeatureTimeSlices = 0x40;
// The space between the region table's capacity and the chunks is a quarantine; see quarantine.h.
inline constexpr uint64_t kFeatureQuarantine = 0x80;
// The slots fill the space up to the region table, and each ends with a part of the LogArea.
inline constexpr uint64_t kFeatureLogArea = 0x100;
// A free queue page may start a list of orphans.
inline constexpr uint64_t kFeatureLinkedOrphans = 0x200;
inline constexpr uint64_t kKnownFeatures =
    kFeatureLinkedOrphans | kFeatureLogArea | kFeatureQuarantine | kFeatureTimeSlices |
    kFeaturePackedExtents | kFeatureTruncationEntries | kFeatureUncountedSubdirectories |
    kFeatureGrown | kFeatureXattrs | kFeatureUnwrittenExtents;
// Set while the volume is inconsistent because of a repair in progress.
inline constexpr uint64_t kFeatureRepairPending = uint64_t{1} << 63;

// Occupies one sector. All offsets and addresses are in bytes from the start of the volume.
struct Superblock {
  std::array<char, 8> magic = kSuperblockMagic;
  uint32_t format_version = kFormatVersion;
  uint32_t slot_count = 0;
  uint64_t checksum = 0;           // Of the sector with this field zero, seed 0.
  uint64_t required_features = 0;  // A reader refuses a volume with a bit that it does not know.
  uint64_t volume_id = 0;          // Random; the seed of every other checksum.
  std::array<uint8_t, 16> name_hash_key{};
  uint64_t slots_offset = 0;
  uint64_t orphan_table_bytes = 0;
  uint64_t journal_bytes = 0;
  uint64_t region_table_offset = 0;
  uint64_t region_table_capacity = 0;  // In regions; the excess is room for growth.
  uint64_t chunks_offset = 0;
  uint64_t chunk_bytes = 0;
  uint64_t chunk_count = 0;
  uint64_t root_inode_address = 0;
  uint64_t root_inode_generation = 0;

  // A slot is: journal header, reservation page, free-queue page, orphan table, journal ring, and
  // possibly a part of the log area.
  bool has_log_area() const { return (required_features & kFeatureLogArea) != 0; }
  uint64_t get_min_slot_bytes() const {
    return 3 * kBlockBytes + orphan_table_bytes + journal_bytes;
  }
  uint64_t get_slot_bytes() const {
    return has_log_area() ? (region_table_offset - slots_offset) / slot_count
                          : get_min_slot_bytes();
  }
  LogArea get_log_area() const {
    return has_log_area()
               ? LogArea{slots_offset + get_min_slot_bytes(),
                         get_slot_bytes() - get_min_slot_bytes(), get_slot_bytes(), slot_count}
               : LogArea();
  }
  // The part of each slot that a log area of the default size needs.
  uint64_t get_default_log_part_bytes(uint64_t device_bytes) const {
    return round_up(divide_rounding_up(get_default_log_bytes(device_bytes), uint64_t{slot_count}),
                    kBlockBytes);
  }
  uint64_t get_journal_header_address(uint32_t slot) const {
    return slots_offset + slot * get_slot_bytes();
  }
  uint64_t get_reservation_address(uint32_t slot) const {
    return get_journal_header_address(slot) + kBlockBytes;
  }
  uint64_t get_free_queue_address(uint32_t slot) const {
    return get_journal_header_address(slot) + 2 * kBlockBytes;
  }
  uint64_t get_orphan_table_page_count() const { return orphan_table_bytes / kSectorBytes; }
  uint64_t get_orphan_page_address(uint32_t slot, uint64_t index) const {
    return get_journal_header_address(slot) + 3 * kBlockBytes + index * kSectorBytes;
  }
  uint64_t get_journal_ring_offset(uint32_t slot) const {
    return get_orphan_page_address(slot, 0) + orphan_table_bytes;
  }

  uint64_t get_region_count() const { return divide_rounding_up(chunk_count, kChunksPerRegion); }
  uint64_t get_region_address(uint64_t region) const {
    return region_table_offset + region * kSectorBytes;
  }
  // The chunk's first block is its header page.
  uint64_t get_chunk_address(uint64_t chunk) const { return chunks_offset + chunk * chunk_bytes; }
  uint64_t get_chunk_index(uint64_t address) const {
    return (address - chunks_offset) / chunk_bytes;
  }
  uint64_t get_volume_bytes() const { return get_chunk_address(chunk_count); }

  // Whether [address, address + length) lies within one chunk, after its header.
  bool is_allocatable_range(uint64_t address, uint64_t length) const {
    if (address < chunks_offset || address >= get_volume_bytes()) {
      return false;
    }
    const uint64_t offset = (address - chunks_offset) % chunk_bytes;
    return offset >= kBlockBytes && length <= chunk_bytes - offset;
  }

  // The largest write that is one transaction; its record must fit in the journal with room left.
  uint64_t get_max_write_bytes() const {
    return std::min(kMebibyte, round_down(journal_bytes / 4, kBlockBytes));
  }
};

// Check that a value is within the format's limits. The error is EINVAL and names the field.
Status validate_sizes(uint32_t slot_count, uint64_t journal_bytes, uint64_t chunk_bytes);
Status validate_geometry(const Superblock& superblock);

Bytes encode_superblock(const Superblock& superblock);

// Fails with a message that distinguishes a foreign image, a newer format, a corrupt superblock
// and a device that is smaller than the volume. The code is EINPROGRESS for a pending repair.
Result<Superblock> decode_superblock(ByteSpan sector, uint64_t device_bytes);

// Also accepts a pending repair and a newer format, so that their log is not overlooked. Returns
// nullopt for an invalid superblock, and for a volume with a log area that exceeds `device_bytes`.
std::optional<LogArea> decode_log_area(ByteSpan sector, uint64_t device_bytes);

// How many of a volume's `chunk_count` chunks belong to `region`; 0 beyond the volume.
constexpr uint64_t count_region_chunks(uint64_t chunk_count, uint64_t region) {
  return std::min(kChunksPerRegion, chunk_count - std::min(chunk_count, region * kChunksPerRegion));
}

}  // namespace tandemfs
