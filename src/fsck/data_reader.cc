#include "fsck/data_reader.h"

namespace tandemfs {

const char* describe_lost_data(const InodeFields& inode) {
  if ((inode.flags & kInodeFlagDataLost) != 0) {
    return "its buffered writes have been lost, or blocks in the repair of a full volume";
  }
  return (inode.flags & kInodeFlagBuffered) != 0 ? "its buffered writes have been lost, unless "
                                                   "their node is waiting and still stores them"
                                                 : nullptr;
}

Task<> verify_extents(BlockDevice& device, const Superblock& superblock, const InodeFields& inode,
                      std::span<const Extent> extents, DataCheck& check) {
  // Replay does not restore the blocks that a truncation has left.
  const uint64_t end_block = divide_rounding_up(inode.size, kBlockBytes);
  for (const Extent& extent : extents) {
    if (extent.is_unwritten() || extent.block_count == 0 || extent.file_block >= end_block ||
        !superblock.is_allocatable_range(extent.address, extent.block_count * kBlockBytes)) {
      continue;
    }
    const Extent part = clip_extent(extent, 0, end_block);
    if (const auto content = co_await device.read(part.address, part.block_count * kBlockBytes)) {
      check.add_extent(part, *content);
    } else {
      check.add_unreadable_extent(part);
    }
  }
}

}  // namespace tandemfs
