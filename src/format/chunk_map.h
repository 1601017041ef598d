#pragma once

// The decoded form of a chunk header: the kind of each block, and which units are allocated.
//
// A free block can be *converted* to another kind. Each unit of a block that has been converted to
// inodes or pages always holds a valid page, at first a tombstone. journal/block-conversion.md
// says why that makes replay safe.

#include "base/result.h"
#include "format/unit_bitmap.h"

namespace tandemfs {

// The exact counts of which a ChunkSummary is the short form. All are 0 for a free chunk.
struct ChunkUsage {
  ChunkKind kind = ChunkKind::kFree;
  uint64_t free_block_count = 0;
  uint64_t used_inode_count = 0;
  uint64_t spare_inode_count = 0;

  uint64_t get_free_bytes() const {
    return free_block_count * kBlockBytes + spare_inode_count * kSectorBytes;
  }
};

// The part that replay needs. An address may be that of any byte of a block.
class ChunkLayout {
 public:
  // Fails with EIO and a message that completes "the chunk header has".
  static Result<ChunkLayout> decode(ByteSpan image, uint64_t chunk_bytes);

  bool is_mixed() const { return !kind_words_.empty(); }
  bool is_converted(uint64_t address) const {
    return get_converted_kind(address) != ChunkKind::kFree;
  }
  ChunkKind get_block_kind(uint64_t address) const {
    const ChunkKind kind = get_converted_kind(address);
    return kind == ChunkKind::kFree ? default_kind : kind;
  }
  bool is_converted_to_metadata(uint64_t address) const {
    return is_converted(address) && get_block_kind(address) != ChunkKind::kData;
  }

  ChunkKind default_kind = ChunkKind::kFree;
  uint64_t version_floor = 0;
  // At least the version of every page that a block has held before its latest conversion.
  uint64_t conversion_floor = 0;

 protected:
  static constexpr uint64_t kKindBits = 2;
  static constexpr uint64_t kKindMask = (1 << kKindBits) - 1;

  static size_t count_kind_words(uint64_t block_count) {
    return divide_rounding_up(block_count * kKindBits, kBitmapWordBits);
  }
  uint64_t get_kind_bit_index(uint64_t address) const {
    return ((address - chunk_address_) / kBlockBytes - 1) * kKindBits;
  }
  // Returns the words of the bitmap.
  Result<std::vector<uint64_t>> load_layout(ByteSpan image, uint64_t chunk_bytes);

  uint64_t chunk_address_ = 0;
  std::vector<uint64_t> kind_words_;  // kFree stands for a block that has not been converted.

 private:
  ChunkKind get_converted_kind(uint64_t address) const {
    if (!is_mixed()) {
      return ChunkKind::kFree;
    }
    const uint64_t index = get_kind_bit_index(address);
    return static_cast<ChunkKind>(
        kind_words_[index / kBitmapWordBits] >> (index % kBitmapWordBits) & kKindMask);
  }
};

class ChunkMap : public ChunkLayout {
 public:
  // A free chunk, which has no units.
  ChunkMap() = default;
  // A chunk with no allocated unit.
  ChunkMap(uint64_t chunk_address, uint64_t chunk_bytes, ChunkKind kind, uint64_t floor);

  // Fails like ChunkLayout::decode.
  static Result<ChunkMap> decode(ByteSpan image, uint64_t chunk_bytes);
  // Returns an unsealed image.
  Bytes encode() const;

  ChunkUsage compute_usage() const;
  // The ascending addresses of the blocks for which `predicate(address)` holds.
  template <typename Predicate>
  std::vector<uint64_t> find_blocks(Predicate predicate) const {
    std::vector<uint64_t> addresses;
    for (uint64_t address = allocated.get_start_address(); address < allocated.get_end_address();
         address += kBlockBytes) {
      if (predicate(address)) {
        addresses.push_back(address);
      }
    }
    return addresses;
  }
  // The first free units of `kind`, up to either limit.
  std::vector<Run> find_free_runs(ChunkKind kind, uint64_t max_unit_count = UINT64_MAX,
                                  size_t max_run_count = SIZE_MAX) const;
  // Whether all blocks of `run` have its kind.
  bool matches_kind(const Run& run) const;
  bool is_free_unit(uint64_t address, ChunkKind kind) const {
    return get_block_kind(address) == kind && !allocated.contains_any({address, 1, kind});
  }

  // The caller raises conversion_floor and writes the tombstones.
  void convert_block(uint64_t address, ChunkKind kind);

  UnitBitmap allocated;
};

}  // namespace tandemfs
