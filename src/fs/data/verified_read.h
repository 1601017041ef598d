#pragma once

// Reads of file data. Each block is compared with its checksum before anything uses it.

#include "fs/inode/inode.h"

namespace tandemfs {

// What a read of whole blocks needs from the inode, so that it can continue without the lock.
struct BlockRange {
  InodeId inode;
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  ExtentList extents;  // Written ones, within the range. Other blocks read as zeros.
  std::optional<uint64_t> legacy_checksum;  // Set if the range is the whole file.
};

// Whether reads verify `inode` as a whole, by its legacy checksum.
bool is_verified_as_whole(const Inode& inode);

// Returns a range that includes [first_block, end_block), which lies within the file's size.
Result<BlockRange> map_block_range(Transaction& transaction, const Inode& inode,
                                   uint64_t first_block, uint64_t end_block);

// These require at least one block, and fail with EIO if one is damaged or unreadable.
// A transaction reads each range once, so equal bounds must imply equal extents.
Result<Bytes> read_block_range(Transaction& transaction, BlockRange range);
// Logs no damage, because without the inode's lock a concurrent change looks the same.
Task<Result<Bytes>> prefetch_block_range(BufferContext& session, BlockRange range);

// Returns the bytes [offset, offset + length) of `range`, which covers them.
Task<Result<Bytes>> read_byte_range(BufferContext& session, BlockRange range, uint64_t offset,
                                    uint64_t length);

Result<Bytes> read_file_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                             uint64_t length);

// Replaces the legacy checksum of an inode that is_verified_as_whole with one for each block. If
// the file is damaged, they all are wrong. It precedes any other change of the content, and leaves
// storing the inode to the caller.
Status convert_legacy_checksum(Transaction& transaction, Inode& inode);

}  // namespace tandemfs
