#include "fs/inode/inode.h"

#include "fs/allocation/features.h"
#include "fs/transaction/orphan_link.h"

namespace tandemfs {

bool are_valid_extents(const Superblock& superblock, std::span<const Extent> entries,
                       uint64_t depth) {
  uint64_t next_block = 0;
  for (const Extent& entry : entries) {
    const uint64_t block_count = depth == 0 ? entry.block_count : 1;
    if (block_count == 0 || entry.file_block < next_block ||
        entry.file_block > kMaxFileBlockCount - block_count || entry.address % kBlockBytes != 0 ||
        !superblock.is_allocatable_range(entry.address, block_count * kBlockBytes)) {
      return false;
    }
    next_block = entry.file_block + block_count;
  }
  return depth == 0 || (depth <= kMaxExtentDepth && !entries.empty());
}

bool is_valid_inode(const Superblock& superblock, const InodePage& inode) {
  return inode.size <= kMaxFileBytes &&
         are_valid_extents(superblock, inode.items, inode.extent_depth);
}

Attributes Inode::get_attributes() const {
  return {.id = id,
          .mode = mode,
          .link_count = link_count,
          .uid = uid,
          .gid = gid,
          .size = size,
          .allocated_bytes = (block_count - unreported_node_count) * kBlockBytes,
          .device_number = device_number,
          .access_time_ns = access_time_ns,
          .modification_time_ns = modification_time_ns,
          .change_time_ns = change_time_ns,
          .access_acl = access_acl,
          .parent_number = parent_address / kSectorBytes};
}

void Inode::advance_change_time() {
  const int64_t now_ns = get_wall_time_ns();
  change_time_ns = id.is_directory ? std::max(now_ns, change_time_ns) : now_ns;
}

void Inode::store_page(Transaction& transaction) const {
  transaction.write_image(get_resource(), get_address(), encode(transaction.take_image_buffer()));
}

void remove_link(Transaction& transaction, Inode& inode) {
  inode.advance_change_time();
  if (--inode.link_count == 0) {
    transaction.slot_allocator_changes.added_orphan = {inode.get_address(), inode.generation,
                                                       inode.id.is_directory};
    transaction.slot_allocator_changes.orphan_admission_hash = inode.creation_admission_hash;
    if (const std::optional<uint64_t> link = find_orphan_link(transaction)) {
      require_feature(transaction, kFeatureLinkedOrphans);
      transaction.slot_allocator_changes.orphan_link = link;
      inode.set_orphan_link(*link);
    }
  }
  inode.store_page(transaction);
}

Status require_complete_data(const Inode& inode) {
  return (inode.flags & kInodeFlagDataLost) != 0 ? make_error(EIO) : Status();
}

Status require_regular_file(const Inode& inode) {
  if (!S_ISREG(inode.mode)) {
    return make_error(inode.id.is_directory ? EISDIR : EINVAL);
  }
  return {};
}

}  // namespace tandemfs
