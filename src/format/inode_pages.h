#pragma once

#include "base/checksum.h"
#include "format/page.h"

namespace tandemfs {

inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 62;
inline constexpr uint64_t kMaxFileBlockCount = kMaxFileBytes / kBlockBytes;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr uint16_t kMaxExtentDepth = 8;

// The blocks are preallocated, and read as zeros. They may lie beyond the file's size.
inline constexpr uint32_t kExtentFlagUnwritten = 1;

// An entry of an extent tree; entries are sorted by file_block. At depth 0 it maps block_count
// file blocks to consecutive blocks of one chunk. At a greater depth `address` is an extent node
// of the next lower depth, block_count is 0, and file_block is that of the subtree's first extent.
struct Extent {
  uint64_t file_block = 0;
  uint64_t address = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;

  uint64_t get_end_block() const { return file_block + block_count; }
  bool is_unwritten() const { return (flags & kExtentFlagUnwritten) != 0; }
};

// Blocks beyond `size` are still mapped, and must be freed before the file grows.
inline constexpr uint16_t kInodeFlagTruncating = 1;
// The extended attributes include an ACL, so a permission check must read them.
inline constexpr uint16_t kInodeFlagHasAcl = 2;
inline constexpr uint16_t kKnownInodeFlags = kInodeFlagTruncating | kInodeFlagHasAcl;
// The change time of an orphan of which some blocks have been freed. No call may use it any more.
inline constexpr int64_t kFreeingChangeTimeNs = 0;

// The inode number is the address divided by kSectorBytes. Times are nanoseconds since the Unix
// epoch. A symbolic link's target is its file data. A directory keeps its modification time and
// subdirectory count in its root page, and has link_count 1, or 0 once removed.
struct InodeFields {
  uint32_t generation = 0;  // Random; distinguishes the inodes that have had this address.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint16_t flags = 0;
  uint16_t extent_depth = 0;
  uint64_t size = 0;
  uint64_t block_count = 0;  // Data blocks, extent nodes and xattr pages.
  uint64_t device_number = 0;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  int64_t birth_time_ns = 0;
  // Replay applies journaled file data only if it carries this random value. 0: there is none.
  uint64_t data_epoch = 0;
  uint64_t data_journal_id = 0;    // The journal that holds the data of data_epoch.
  uint64_t data_change_count = 0;  // Incremented by each change of the content or its extents.
  uint64_t directory_root_address = 0;
  uint64_t parent_address = 0;  // Of a directory. The root directory is its own parent.
  uint64_t xattr_address = 0;   // The first XattrPage, or 0.
  uint64_t unused_flag = 0;     // Ignored. It can be 1 in an inode of format 1 or 2.
  // The XOR of compute_data_checksum over the written blocks. Only a repair verifies it.
  uint64_t data_checksum = 0;
  // data_change_count + 1 while data_checksum is valid. Earlier releases do not advance it.
  uint64_t data_checksum_version = 0;
  uint64_t reserved = 0;

  bool has_data_checksum() const { return data_checksum_version == data_change_count + 1; }
  void invalidate_data_checksum() { data_checksum_version = 0; }
};

// `blocks` holds whole blocks, the first of which is block `file_block` of its file.
inline uint64_t compute_data_checksum(uint64_t file_block, ByteSpan blocks) {
  uint64_t checksum = 0;
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    checksum ^= compute_checksum(blocks.first(kBlockBytes), file_block++);
  }
  return checksum;
}

// The items are the root of the extent tree.
using InodePage = Page<PageType::kInode, InodeFields, Extent>;

struct ExtentNodeFields {
  uint64_t inode_address = 0;
  uint64_t depth = 0;
};

// Never empty.
using ExtentNodePage = Page<PageType::kExtentNode, ExtentNodeFields, Extent>;

}  // namespace tandemfs
