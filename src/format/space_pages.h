#pragma once

// The pages that account for space. Each allocated unit has exactly one owner: a file, a
// directory, a slot's reservation or a slot's free queue.

#include "format/page.h"

namespace tandemfs {

// What a block of a chunk is divided into. A chunk in use has a *default* kind, which all its
// blocks have until they are converted.
enum class ChunkKind : uint16_t { kFree, kInodes, kPages, kData };

inline constexpr uint64_t kInodesPerBlock = kBlockBytes / kSectorBytes;

constexpr uint64_t get_unit_bytes(ChunkKind kind) {
  return kind == ChunkKind::kInodes ? kSectorBytes : kBlockBytes;
}
// Unit i is at the chunk's address + kBlockBytes + i * get_unit_bytes(kind).
constexpr uint64_t get_units_per_chunk(ChunkKind kind, uint64_t chunk_bytes) {
  return (chunk_bytes - kBlockBytes) / get_unit_bytes(kind);
}
constexpr uint64_t get_blocks_per_chunk(uint64_t chunk_bytes) {
  return get_units_per_chunk(ChunkKind::kData, chunk_bytes);
}
// `kind` is kInodes or kPages.
constexpr PageType get_tombstone_type(ChunkKind kind) {
  return kind == ChunkKind::kInodes ? PageType::kFreedInode : PageType::kFreedPage;
}

// A *spare* inode is a free sector of a block that also has an allocated one. All fields are 0 for
// a free chunk.
struct ChunkSummary {
  ChunkKind kind : 2 = ChunkKind::kFree;  // The default kind.
  uint16_t free_block_count : 11 = 0;     // Of any kind.
  uint16_t spare_inode_level : 3 = 0;     // See get_min_spare_inode_count.

  bool operator==(const ChunkSummary&) const = default;
};

// Sums over the region's chunks.
struct RegionFields {
  uint32_t used_inode_count = 0;
  uint32_t spare_inode_count = 0;
};

// One summary for each chunk of the region. A chunk with no allocated unit is kFree, and its
// header page is then meaningless to the allocator and may never have been written.
using RegionPage = Page<PageType::kRegion, RegionFields, ChunkSummary>;

struct ReservedFields {
  uint64_t reserved = 0;
};

struct Version1ChunkSummary {
  ChunkKind kind : 2 = ChunkKind::kFree;
  uint16_t free_unit_count : 14 = 0;
};

using Version1RegionPage = Page<PageType::kVersion1Region, ReservedFields, Version1ChunkSummary>;

struct ChunkHeaderFields {
  // The version of the region page before the chunk got this kind. A page in the chunk whose
  // version is not greater belongs to an earlier use of the chunk.
  uint64_t version_floor = 0;
  ChunkKind kind = ChunkKind::kFree;  // The default kind.
  uint16_t is_mixed = 0;              // 1 if a block has been converted.
  uint16_t reserved[2] = {};
};

// The items end with the allocation bitmap, least significant bit first; 1 is allocated. It has a
// bit for each unit of `kind`. In a mixed chunk it has one for each sector, and follows the
// conversion floor and the blocks' kinds. chunk_map.h has the decoded form.
using ChunkHeaderPage = Page<PageType::kChunkHeader, ChunkHeaderFields, uint64_t>;
inline constexpr uint64_t kBitmapWordBits = 64;

// Consecutive units of one kind in one chunk.
struct Run {
  uint64_t address = 0;
  uint32_t unit_count = 0;
  ChunkKind kind = ChunkKind::kFree;
  uint16_t reserved = 0;

  uint64_t get_end() const { return address + unit_count * get_unit_bytes(kind); }
};

struct ReservationFields {
  uint64_t orphan_page_count = 0;  // Pages of the slot's orphan table that have been written.
};

// Units that a node has taken from the bitmaps and not yet used.
using ReservationPage = Page<PageType::kReservation, ReservationFields, Run>;

struct FreeQueueFields {
  // The inode of the newest *linked* orphan, or 0. Those are the orphans for which the slot's table
  // has no entry. See InodeFields::get_orphan_link.
  uint64_t linked_orphan_address = 0;
};

// Units that a node has freed and not yet returned to the bitmaps.
using FreeQueuePage = Page<PageType::kFreeQueue, FreeQueueFields, Run>;

// An inode with no link, which is freed when no node references it, or an unfinished truncation.
struct Orphan {
  uint64_t address = 0;
  uint32_t generation = 0;
  uint16_t is_directory = 0;
  // 1: only the blocks beyond the size of a file are to be freed, whatever its links. The entry
  // may be a duplicate, and may outlive the truncation and the inode.
  uint16_t is_truncation = 0;

  bool operator==(const Orphan&) const = default;
};

struct OrphanFields {
  // In a table's first page and in overflow pages: the next older overflow page, or 0.
  uint64_t overflow_address = 0;
};

using OrphanPage = Page<PageType::kOrphans, OrphanFields, Orphan>;
// Extends an orphan table of which all pages have been written. It is allocated like an inode.
using OrphanOverflowPage = Page<PageType::kOrphanOverflow, OrphanFields, Orphan>;
// Bounds a node's memory, and the reads when it joins.
inline constexpr size_t kMaxOrphanOverflowPageCount = 8192;

}  // namespace tandemfs
