#pragma once

// Computes the allocation state anew from the owners of the units. The old state only helps to tell
// the kind of a block and which pages are current. Reservations and free queues are emptied.
//
// A chunk's header is *trusted* if its summary confirms it and the check has found the chunk
// consistent. The summary alone also confirms an earlier version, which lacks later conversions. In
// any other chunk, a block has the kind of a live page in it, or else that of its first
// claim. It is data if a file's checksum says so, because earlier releases let data imitate a page.

#include "format/chunk_map.h"
#include "fsck/repair/repair_context.h"

namespace tandemfs {

enum class ClaimResult : uint8_t {
  kClaimed,
  kShared,   // A unit has an owner already. None was claimed.
  kInvalid,  // Not a range of one chunk that can have this kind.
};

class SpaceRebuilder {
 public:
  explicit SpaceRebuilder(RepairContext& context) : context_(context) {}

  // See FsckReport::inconsistent_chunks.
  Task<Status> load(const std::set<uint64_t>& inconsistent_chunks);

  // Whether the old state allows that `page` is a live page of its block's current use.
  bool may_be_live(const PageHeader& page) const;
  // Whether a trusted header or a slot allocator has the unit as free.
  bool is_stated_free(uint64_t address, ChunkKind kind) const;

  // `image` is the valid page at `address`, or nullopt for an allocated unit that is corrupt.
  using UnitVisitor =
      std::function<Task<Status>(uint64_t address, ByteSpan unit, std::optional<ByteSpan> image)>;
  // Visits the units in use, and those with a page that has not been freed, in blocks of `kind`.
  Task<Status> scan_units(ChunkKind kind, std::string_view pass, UnitVisitor visit);

  ChunkKind get_default_kind(uint64_t address) const { return get_chunk(address).map.default_kind; }
  // Whether a block holds inodes or a page only by the evidence of its content.
  bool is_kind_inferred(uint64_t block) const;
  ClaimResult claim_run(const Run& run);
  bool is_block_claimed(uint64_t address) const {
    return get_chunk(address).map.allocated.intersects_block(address);
  }
  bool has_free_blocks(uint64_t block_count) const;
  // Claims a unit that has no owner. Fails with ENOSPC.
  Result<uint64_t> allocate_unit(ChunkKind kind);
  // Ends the claim, if any, and marks the 4 KiB page as freed.
  void free_page(uint64_t address);

  uint64_t get_orphan_capacity() const;
  // Writes the chunk headers, the region pages and the slots' slot allocators.
  Task<Status> store(std::span<const Orphan> orphans);

 private:
  struct Chunk {
    ChunkMap map;  // The allocated units are those that have been claimed.
    UnitBitmap
        was_in_use;  // Allocated, and in no slot allocator. It has no bits if that is unknown.
    bool had_header = false;
    bool is_trusted = false;

    bool was_unit_in_use(uint64_t address, ChunkKind kind) const {
      return was_in_use.get_bit_count() > 0 && was_in_use.contains_any({address, 1, kind});
    }
  };

  Chunk& get_chunk(uint64_t address) {
    return chunks_[context_.superblock.get_chunk_index(address)];
  }
  const Chunk& get_chunk(uint64_t address) const {
    return chunks_[context_.superblock.get_chunk_index(address)];
  }
  Task<Status> load_chunk(uint64_t chunk, std::optional<ChunkKind> summary_kind,
                          uint64_t region_version, bool is_inconsistent);
  Task<Status> load_slot_allocator(uint32_t slot);
  Task<Status> detect_block_kinds(uint64_t chunk);
  Task<Status> scan_run(Run run, const UnitVisitor& visit);
  bool is_from_another_history(const PageHeader& page) const;
  bool can_change_kind(uint64_t block) const;
  void set_block_kind(uint64_t block, ChunkKind kind);
  std::optional<uint64_t> find_free_unit(ChunkKind kind, bool may_convert);
  Task<Result<ChunkUsage>> store_chunk(uint64_t chunk);
  Task<Status> store_region(uint64_t region);
  Status store_slot_allocators(std::span<const Orphan> orphans);

  RepairContext& context_;
  std::vector<Chunk> chunks_;
  // By index of a chunk that is not trusted, its blocks with a live page.
  std::map<uint64_t, UnitBitmap> live_blocks_;
  // For the arguments of find_free_unit, an address below which it finds nothing.
  std::map<std::pair<ChunkKind, bool>, uint64_t> cursors_;
};

}  // namespace tandemfs
