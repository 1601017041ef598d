#include "fs/operations/seek.h"

#include "fs/inode/extent_tree.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {

Task<Result<uint64_t>> seek_in_inode(Transaction& transaction, InodeId id, uint64_t offset,
                                     SeekTarget target) {
  const Inode inode = CO_TRY(co_await load_inode(transaction, id, LockMode::kShared));
  CO_TRY(require_regular_file(inode));
  if (offset >= inode.size) {
    co_return make_error(ENXIO);
  }
  const uint64_t end_block = divide_rounding_up(inode.size, kBlockBytes);
  for (uint64_t block = offset / kBlockBytes; block < end_block;) {
    const auto extents =
        CO_TRY(co_await find_extents(transaction, inode, block, end_block, kExtentsPerSearch));
    for (const Extent& extent : extents) {
      const uint64_t extent_offset = extent.file_block * kBlockBytes;
      if (target == SeekTarget::kData) {
        if (!extent.is_unwritten()) {
          co_return std::max(offset, extent_offset);
        }
      } else if (extent.is_unwritten() || extent_offset > offset) {
        co_return offset;
      } else {
        offset = extent.get_end_block() * kBlockBytes;
      }
    }
    block = extents.empty() ? end_block : extents.back().get_end_block();
  }
  if (target == SeekTarget::kData) {
    co_return make_error(ENXIO);
  }
  co_return std::min(offset, inode.size);
}

}  // namespace tandemfs
