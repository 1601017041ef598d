#include "fs/operations/seek.h"

#include "fs/inode/extent_tree.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

// Lets each run of the body continue where the previous one had to read a node.
struct SeekPosition {
  uint64_t offset = 0;
  uint64_t block = 0;
};

}  // namespace

Result<uint64_t> seek_in_inode(Transaction& transaction, InodeId id, uint64_t offset,
                               SeekTarget target) {
  const Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  TRY(require_regular_file(inode));
  if (offset >= inode.size) {
    return make_error(ENXIO);
  }
  const uint64_t end_block = divide_rounding_up(inode.size, kBlockBytes);
  auto& position = transaction.get_state<SeekPosition>();
  offset = std::max(offset, position.offset);
  for (uint64_t block = std::max(offset / kBlockBytes, position.block); block < end_block;) {
    const auto extents = TRY(find_extents(transaction, inode, block, end_block, kExtentsPerSearch));
    for (const Extent& extent : extents) {
      const uint64_t extent_offset = extent.file_block * kBlockBytes;
      if (target == SeekTarget::kData) {
        if (!extent.is_unwritten()) {
          return std::max(offset, extent_offset);
        }
      } else if (extent.is_unwritten() || extent_offset > offset) {
        return offset;
      } else {
        offset = extent.get_end_block() * kBlockBytes;
      }
    }
    block = extents.empty() ? end_block : extents.back().get_end_block();
    position = {offset, block};
    transaction.unpin_pages();
  }
  if (target == SeekTarget::kData) {
    return make_error(ENXIO);
  }
  return std::min(offset, inode.size);
}

}  // namespace tandemfs
