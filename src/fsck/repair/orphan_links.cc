#include "fsck/repair/orphan_links.h"

#include "format/inode_pages.h"

namespace tandemfs {

Task<Status> store_space_and_orphans(RepairContext& context, SpaceRebuilder& space,
                                     std::span<const Orphan> orphans) {
  Superblock& superblock = context.superblock;
  const size_t table_capacity =
      superblock.slot_count * superblock.get_orphan_table_page_count() * OrphanPage::kCapacity;
  const size_t excess_count = orphans.size() - std::min(orphans.size(), table_capacity);
  // Each slot can have a page that is not full.
  const uint64_t page_count = excess_count / OrphanPage::kCapacity + superblock.slot_count;
  if (excess_count == 0 ||
      (orphans.size() <= space.get_orphan_capacity() &&
       space.has_free_blocks(divide_rounding_up(page_count, kInodesPerBlock)))) {
    co_return co_await space.store(orphans);
  }
  CO_TRY(co_await space.store(orphans.first(table_capacity)));
  superblock.required_features |= kFeatureLinkedOrphans;
  orphans = orphans.subspan(table_capacity);
  for (uint32_t slot = 0; !orphans.empty(); ++slot) {
    const size_t count = divide_rounding_up(orphans.size(), superblock.slot_count - slot);
    uint64_t link = 0;
    for (const Orphan& orphan : orphans.first(count)) {
      CO_TRY(co_await context.edit_page<InodePage>(
          orphan.address, [link](InodePage& inode) { inode.set_orphan_link(link); }));
      link = orphan.address;
    }
    context.write_image(superblock.get_free_queue_address(slot), FreeQueuePage{{link}}.encode());
    orphans = orphans.subspan(count);
  }
  co_return Status();
}

}  // namespace tandemfs
