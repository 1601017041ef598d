#pragma once

// Checksums of file data, for reads, fsck and repairs. Each written block has either its own
// checksum in its extent, or, if format 1 or 2 has written it, a share in
// InodeFields::legacy_checksum. See journal/data-checksums.md.

#include "base/checksum.h"
#include "format/inode_pages.h"

namespace tandemfs {

// The share of block `file_block` of a file in InodeFields::legacy_checksum. Its low half is the
// block's own checksum.
inline uint64_t hash_block(uint64_t file_block, ByteSpan block) {
  return compute_checksum(block, file_block);
}

// Returns the blocks of `extent` as a written extent with the checksums of `content`.
Extent add_checksums(const Extent& extent, ByteSpan content);

// Accumulates the comparison of a file's blocks with their checksums.
class DataCheck {
 public:
  // These two require a written extent.
  void add_extent(const Extent& extent, ByteSpan content);
  void add_unreadable_extent(const Extent& extent);
  // Call it after all of the file's extents. If `legacy_checksum` does not match, all blocks that
  // it covers count as damaged.
  void compare_legacy_checksum(std::optional<uint64_t> legacy_checksum);

  bool is_damaged() const { return damaged_block_count_ > 0; }
  uint64_t get_damaged_block_count() const { return damaged_block_count_; }
  // Requires is_damaged.
  uint64_t get_first_damaged_offset() const { return first_damaged_block_ * kBlockBytes; }
  // Whether a block has been compared with no checksum.
  bool has_unverified_blocks() const { return legacy_block_count_ > 0; }

 private:
  void add_damage(uint64_t first_block, uint64_t block_count);

  uint64_t damaged_block_count_ = 0;
  uint64_t first_damaged_block_ = UINT64_MAX;
  uint64_t legacy_block_count_ = 0;
  uint64_t first_legacy_block_ = UINT64_MAX;
  uint64_t legacy_checksum_ = 0;
};

}  // namespace tandemfs
