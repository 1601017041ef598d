#include "fsck/slot_check.h"

#include <sys/stat.h>

#include <set>

#include "format/inode_pages.h"
#include "format/page_address.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

void claim_reserved_runs(CheckContext& context, SpaceMap& space, std::span<const Run> runs,
                         UnitOwner owner) {
  for (const Run& run : runs) {
    if (space.claim_run(run, owner)) {
      context.report.reserved_bytes += run.get_end() - run.address;
      context.report.used_bytes -= run.get_end() - run.address;
    }
  }
}

Task<Status> read_orphans(CheckContext& context, SpaceMap& space, uint32_t slot,
                          uint64_t page_count, std::vector<Orphan>& orphans) {
  const Superblock& superblock = context.superblock;
  if (page_count > superblock.get_orphan_table_page_count()) {
    context.add_error("reservation {:#x} has orphan_page_count {}, more than the table holds",
                      superblock.get_reservation_address(slot), page_count);
    co_return Status();
  }
  std::vector<DiskRange> ranges;
  ranges.reserve(page_count);
  for (uint64_t index = 0; index < page_count; ++index) {
    ranges.push_back({superblock.get_orphan_page_address(slot, index), kSectorBytes});
  }
  uint64_t address = 0;
  CO_TRY(co_await read_ranges(context.device, ranges, [&](size_t index, ByteSpan page) {
    if (const auto decoded =
            context.decode_page<OrphanPage>(page, ranges[index].address, "orphan page")) {
      orphans.insert(orphans.end(), decoded->items.begin(), decoded->items.end());
      address = index == 0 ? decoded->overflow_address : address;
    }
  }));
  const UnitOwner owner{"orphan table", superblock.get_orphan_page_address(slot, 0)};
  const size_t max_count =
      page_count == superblock.get_orphan_table_page_count() ? kMaxOrphanOverflowPageCount : 0;
  for (size_t count = 0; address != 0 && space.claim_run({address, 1, ChunkKind::kInodes}, owner);
       ++count) {
    if (count == max_count) {
      context.add_error("orphan table {:#x} has more than {} overflow pages", owner.address, count);
    }
    const Bytes sector = CO_TRY(co_await context.device.read(address, kSectorBytes));
    const auto page = space.decode_unit<OrphanOverflowPage>(sector, address, "orphan overflow page")
                          .value_or(OrphanOverflowPage());
    orphans.insert(orphans.end(), page.items.begin(), page.items.end());
    address = page.overflow_address;
  }
  co_return Status();
}

Task<Status> read_linked_orphans(CheckContext& context, uint64_t queue_address, uint64_t address,
                                 std::vector<Orphan>& orphans) {
  if (address != 0 && (context.superblock.required_features & kFeatureLinkedOrphans) == 0) {
    context.add_error("free queue {:#x} has linked orphans, but the superblock lacks that feature",
                      queue_address);
  }
  for (std::set<uint64_t> visited_addresses; address != 0;) {
    if (!visited_addresses.insert(address).second ||
        !is_unit_address(context.superblock, ChunkKind::kInodes, address)) {
      context.add_error("the linked orphans of free queue {:#x} have the invalid link {:#x}",
                        queue_address, address);
      break;
    }
    const auto inode = CO_TRY(co_await context.read_page<InodePage>(address, "linked orphan"));
    if (!inode) {
      break;
    }
    orphans.push_back({address, inode->generation, S_ISDIR(inode->mode)});
    address = inode->get_orphan_link();
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<Orphan>>> check_slots(CheckContext& context, SpaceMap& space) {
  std::vector<Orphan> orphans;
  for (uint32_t slot = 0; slot < context.superblock.slot_count; ++slot) {
    const UnitOwner reservation_owner{"reservation",
                                      context.superblock.get_reservation_address(slot)};
    const auto reservation = CO_TRY(co_await context.read_page<ReservationPage>(
        reservation_owner.address, reservation_owner.description));
    if (reservation) {
      claim_reserved_runs(context, space, reservation->items, reservation_owner);
      CO_TRY(co_await read_orphans(context, space, slot, reservation->orphan_page_count, orphans));
    }
    const UnitOwner queue_owner{"free queue", context.superblock.get_free_queue_address(slot)};
    const auto queue = CO_TRY(
        co_await context.read_page<FreeQueuePage>(queue_owner.address, queue_owner.description));
    if (queue) {
      claim_reserved_runs(context, space, queue->items, queue_owner);
      CO_TRY(co_await read_linked_orphans(context, queue_owner.address,
                                          queue->linked_orphan_address, orphans));
    }
  }
  co_return orphans;
}

}  // namespace tandemfs
