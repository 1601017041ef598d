#include "fs/operations/fallocate.h"

#include "fs/allocation/features.h"
#include "fs/coherence/data_change.h"
#include "fs/data/file_data.h"
#include "fs/inode/extent_tree.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {
namespace {

// Half of a full reservation, which leaves the other half to concurrent writes.
constexpr uint64_t kMaxAllocatedBlockCount = 2048;

Result<Inode> load_file_for_change(Transaction& transaction, const Credentials& caller, InodeId id,
                                   ByteRange changed_range, uint64_t min_size) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  TRY(require_regular_file(inode));
  TRY(require_finished_truncation(transaction, inode));
  TRY(prepare_data_change(transaction, inode, changed_range, std::max(inode.size, min_size)));
  if (is_verified_as_whole(inode)) {
    TRY(convert_legacy_checksum(transaction, inode));
  }
  inode.mode &= ~get_bits_cleared_by_write(caller, inode);
  TRY(remove_capabilities(transaction, inode));
  return inode;
}

}  // namespace

Result<uint64_t> allocate_inode_range(Transaction& transaction, const Credentials& caller,
                                      InodeId id, uint64_t offset, uint64_t end_offset,
                                      bool keeps_size) {
  require_feature(transaction, kFeatureUnwrittenExtents);
  Inode inode = TRY(load_file_for_change(transaction, caller, id, /*changed_range=*/{0, 0},
                                         keeps_size ? 0 : end_offset));
  const uint64_t end_block = divide_rounding_up(end_offset, kBlockBytes);
  uint64_t block = offset / kBlockBytes;
  const auto extents = TRY(find_extents(transaction, inode, block, end_block, kExtentsPerSearch));
  for (const Extent& extent : extents) {
    block = extent.file_block <= block ? extent.get_end_block() : block;
  }
  if (block < end_block) {
    // Each block can add an extent, and the changed nodes must fit in one journal record.
    const uint64_t max_block_count = std::min(
        kMaxAllocatedBlockCount,
        transaction.get_session().superblock.get_max_write_bytes() / (2 * Extent::kHeaderBytes));
    const uint64_t allocated_count = TRY(preallocate_blocks(
        transaction, inode, block, std::min(end_block, block + max_block_count)));
    block += allocated_count;
  }
  const uint64_t reached_offset = std::min(end_offset, block * kBlockBytes);
  if (!keeps_size) {
    inode.size = std::max(inode.size, reached_offset);
  }
  store_changed_data(transaction, inode);
  return reached_offset;
}

Result<uint64_t> punch_inode_range(Transaction& transaction, const Credentials& caller, InodeId id,
                                   uint64_t offset, uint64_t end_offset, bool keeps_blocks,
                                   bool keeps_size) {
  const uint64_t min_size = keeps_size ? 0 : end_offset;
  Inode inode = TRY(load_file_for_change(transaction, caller, id, {offset, end_offset}, min_size));
  inode.invalidate_legacy_checksum();
  const uint64_t head_end = std::min(round_up(offset, kBlockBytes), end_offset);
  const uint64_t tail_start = std::max(round_down(end_offset, kBlockBytes), head_end);
  const auto clear_range = keeps_blocks ? mark_range_unwritten : free_extent_range;
  const uint64_t reached_block =
      TRY(clear_range(transaction, inode, head_end / kBlockBytes, tail_start / kBlockBytes));
  if (keeps_blocks || !transaction.slot_allocator_changes.freed.empty()) {
    end_data_epoch(transaction, inode);
  }
  const bool is_done = reached_block == tail_start / kBlockBytes;
  TRY(zero_block_part(transaction, inode, offset, head_end));
  if (is_done) {
    TRY(zero_block_part(transaction, inode, tail_start, end_offset));
  }
  inode.size = std::max(inode.size, min_size);
  store_changed_data(transaction, inode);
  return is_done ? end_offset : reached_block * kBlockBytes;
}

}  // namespace tandemfs
