#include "fs/operations/slot_allocator_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "format/inode_pages.h"
#include "format/page_address.h"
#include "fs/buffer/block_io.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {
namespace {

Counter corrupt_slot_allocator_count("fs.corrupt_slot_allocators");

// The version of a corrupt page is unknown, and the journal of a node that has adopted the slot
// allocator may still hold it. Its replacement must have a higher one.
constexpr uint64_t kLostVersionMargin = uint64_t{1} << 32;

template <typename PageT>
Result<PageT> decode_page(OperationContext& session, ByteSpan bytes, uint64_t address) {
  const auto image = extract_image(bytes, address, session.superblock.volume_id);
  auto page = image ? PageT::decode(*image) : std::nullopt;
  if (!page) {
    return report_corrupt_page(address);
  }
  session.highest_version = std::max(session.highest_version, get_page_header(*image).version);
  return std::move(*page);
}

template <typename PageT>
Result<PageT> decode_runs(OperationContext& session, ByteSpan bytes, uint64_t address) {
  PageT page = TRY(decode_page<PageT>(session, bytes, address));
  if (!std::ranges::all_of(page.items,
                           [&](const Run& run) { return is_valid_run(session.superblock, run); })) {
    return report_corrupt_page(address);
  }
  return page;
}

Task<Result<OrphanTable>> load_orphan_table(OperationContext& session, uint32_t slot,
                                            uint64_t page_count, uint64_t linked_orphan_address) {
  const Superblock& superblock = session.superblock;
  if (page_count > superblock.get_orphan_table_page_count()) {
    co_return report_corrupt_page(superblock.get_reservation_address(slot));
  }
  std::vector<OrphanPage> pages;
  if (page_count > 0) {
    const Bytes table = CO_TRY(co_await read_blocks(
        session, superblock.get_orphan_page_address(slot, 0), page_count * kSectorBytes));
    for (size_t index = 0; index < page_count; ++index) {
      pages.push_back(CO_TRY(decode_page<OrphanPage>(
          session, ByteSpan(table).subspan(index * kSectorBytes, kSectorBytes),
          superblock.get_orphan_page_address(slot, index))));
    }
  }
  // The chain starts with the newest page.
  std::vector<uint64_t> overflow_addresses;
  for (uint64_t next = pages.empty() ? 0 : pages.front().overflow_address; next != 0;
       next = pages.back().overflow_address) {
    if (page_count != superblock.get_orphan_table_page_count() ||
        overflow_addresses.size() == kMaxOrphanOverflowPageCount ||
        !is_unit_address(superblock, ChunkKind::kInodes, next)) {
      co_return report_corrupt_page(superblock.get_orphan_page_address(slot, 0));
    }
    const Bytes sector = CO_TRY(co_await read_blocks(session, next, kSectorBytes));
    OrphanOverflowPage page = CO_TRY(decode_page<OrphanOverflowPage>(session, sector, next));
    overflow_addresses.push_back(next);
    pages.push_back({{page.overflow_address}, std::move(page.items)});
  }
  std::ranges::reverse(overflow_addresses);
  std::ranges::reverse(std::span(pages).last(overflow_addresses.size()));
  co_return OrphanTable(superblock, slot, std::move(pages), std::move(overflow_addresses),
                        linked_orphan_address);
}

}  // namespace

// Needs no inode's lock, because no holder of one changes the link.
Task<Result<std::vector<LinkedOrphan>>> read_linked_orphans(OperationContext& session,
                                                            const OrphanTable& table,
                                                            uint64_t address, size_t max_count) {
  std::vector<LinkedOrphan> orphans;
  while (address != 0 && !table.is_loaded(address) && orphans.size() < max_count) {
    if (!is_unit_address(session.superblock, ChunkKind::kInodes, address) ||
        std::ranges::count(orphans, address,
                           [](const LinkedOrphan& linked) { return linked.orphan.address; }) != 0) {
      co_return report_corrupt_page(address);
    }
    const Bytes sector = CO_TRY(co_await read_blocks(session, address, kSectorBytes));
    const InodePage inode = CO_TRY(decode_page<InodePage>(session, sector, address));
    if (inode.link_count != 0) {
      co_return report_corrupt_page(address);
    }
    orphans.push_back({{address, inode.generation, S_ISDIR(inode.mode)}, inode.get_orphan_link()});
    address = inode.get_orphan_link();
  }
  co_return orphans;
}

Task<Result<std::unique_ptr<SlotAllocator>>> load_slot_allocator(OperationContext& session,
                                                                 uint32_t slot) {
  const Superblock& superblock = session.superblock;
  co_await session.journal->write_home(SlotAllocator::get_resource(superblock, slot));

  const uint64_t address = superblock.get_reservation_address(slot);
  const Bytes pages = CO_TRY(co_await read_blocks(session, address, 2 * kBlockBytes));
  const auto reservation =
      decode_runs<ReservationPage>(session, ByteSpan(pages).first(kBlockBytes), address);
  const auto free_queue = decode_runs<FreeQueuePage>(session, ByteSpan(pages).last(kBlockBytes),
                                                     superblock.get_free_queue_address(slot));
  Result<OrphanTable> orphans =
      co_await load_orphan_table(session, slot, reservation ? reservation->orphan_page_count : 0,
                                 reservation && free_queue ? free_queue->linked_orphan_address : 0);
  if (!orphans && !is_corruption(orphans.error())) {
    co_return tl::unexpected(orphans.error());
  }
  if (!reservation || !free_queue || !orphans) {
    if (slot != session.node.options.node_id) {
      co_return tl::unexpected(!reservation  ? reservation.error()
                               : !free_queue ? free_queue.error()
                                             : orphans.error());
    }
    corrupt_slot_allocator_count.add();
    spdlog::error("the space that the corrupt page lists stays unusable until a repair");
    session.highest_version += kLostVersionMargin;
  }
  co_return std::make_unique<SlotAllocator>(
      superblock, slot, reservation.value_or(ReservationPage()),
      free_queue.value_or(FreeQueuePage()),
      std::move(orphans).value_or(OrphanTable(superblock, slot, {}, {})));
}

}  // namespace tandemfs
