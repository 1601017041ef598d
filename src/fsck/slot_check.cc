#include "fsck/slot_check.h"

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

Task<Status> read_orphans(CheckContext& context, uint32_t slot, uint64_t page_count,
                          std::vector<Orphan>& orphans) {
  const Superblock& superblock = context.superblock;
  if (page_count > superblock.orphan_table_bytes / kSectorBytes) {
    context.add_error("reservation {:#x} has orphan_page_count {}, more than the table holds",
                      superblock.get_reservation_address(slot), page_count);
    co_return Status();
  }
  std::vector<DiskRange> ranges;
  ranges.reserve(page_count);
  for (uint64_t index = 0; index < page_count; ++index) {
    ranges.push_back({superblock.get_orphan_page_address(slot, index), kSectorBytes});
  }
  co_return co_await read_ranges(context.device, ranges, [&](size_t index, ByteSpan page) {
    if (const auto decoded =
            context.decode_page<OrphanPage>(page, ranges[index].address, "orphan page")) {
      orphans.insert(orphans.end(), decoded->items.begin(), decoded->items.end());
    }
  });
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
      CO_TRY(co_await read_orphans(context, slot, reservation->orphan_page_count, orphans));
    }
    const UnitOwner queue_owner{"free queue", context.superblock.get_free_queue_address(slot)};
    const auto queue = CO_TRY(
        co_await context.read_page<FreeQueuePage>(queue_owner.address, queue_owner.description));
    if (queue) {
      claim_reserved_runs(context, space, queue->items, queue_owner);
    }
  }
  co_return orphans;
}

}  // namespace tandemfs
