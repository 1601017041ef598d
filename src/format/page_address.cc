#include "format/page_address.h"

namespace tandemfs {
namespace {

bool is_slot_page_address(const Superblock& superblock, PageType type, uint64_t address) {
  if (address < superblock.slots_offset ||
      address >= superblock.get_journal_header_address(superblock.slot_count)) {
    return false;
  }
  const auto slot =
      static_cast<uint32_t>((address - superblock.slots_offset) / superblock.get_slot_bytes());
  switch (type) {
    case PageType::kReservation:
      return address == superblock.get_reservation_address(slot);
    case PageType::kFreeQueue:
      return address == superblock.get_free_queue_address(slot);
    default:
      return type == PageType::kOrphans && address >= superblock.get_orphan_page_address(slot, 0) &&
             address < superblock.get_journal_ring_offset(slot);
  }
}

}  // namespace

std::optional<ChunkKind> get_required_chunk_kind(PageType type) {
  switch (type) {
    case PageType::kInode:
    case PageType::kFreedInode:
    case PageType::kOrphanOverflow:
      return ChunkKind::kInodes;
    case PageType::kExtentNode:
    case PageType::kDirectory:
    case PageType::kFreedPage:
    case PageType::kXattr:
      return ChunkKind::kPages;
    default:
      return std::nullopt;
  }
}

bool is_unit_address(const Superblock& superblock, ChunkKind kind, uint64_t address) {
  return address % get_unit_bytes(kind) == 0 &&
         superblock.is_allocatable_range(address, get_unit_bytes(kind));
}

bool is_valid_run(const Superblock& superblock, const Run& run) {
  return run.kind != ChunkKind::kFree && run.kind <= ChunkKind::kData && run.unit_count > 0 &&
         run.address % get_unit_bytes(run.kind) == 0 &&
         superblock.is_allocatable_range(run.address, run.get_end() - run.address);
}

bool is_page_address(const Superblock& superblock, PageType type, uint64_t address) {
  if (address % kSectorBytes != 0) {
    return false;
  }
  if (const auto kind = get_required_chunk_kind(type)) {
    return is_unit_address(superblock, *kind, address);
  }
  switch (type) {
    case PageType::kVersion1Region:
    case PageType::kRegion:
      return address >= superblock.region_table_offset &&
             address < superblock.get_region_address(superblock.get_region_count());
    case PageType::kChunkHeader:
      return address >= superblock.chunks_offset && address < superblock.get_volume_bytes() &&
             (address - superblock.chunks_offset) % superblock.chunk_bytes == 0;
    default:
      return is_slot_page_address(superblock, type, address);
  }
}

bool contains_valid_page(const Superblock& superblock, uint64_t address, ByteSpan block) {
  for (; !block.empty(); block = block.subspan(kSectorBytes), address += kSectorBytes) {
    const PageHeader header = get_page_header(block);
    if (header.address == address && get_page_bytes(header.type) <= block.size() &&
        extract_image(block.first(get_page_bytes(header.type)), address, superblock.volume_id)) {
      return true;
    }
  }
  return false;
}

}  // namespace tandemfs
