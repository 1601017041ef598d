#pragma once

// Computes the allocation state anew from the owners of the units. The old state only helps to tell
// the kind of a chunk and which of its pages are current. Reservations and free queues are emptied.

#include "format/space_pages.h"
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

  Task<Status> load();

  // `image` is the valid page at `address`, or nullopt for an allocated unit that is corrupt.
  using UnitVisitor =
      std::function<Task<Status>(uint64_t address, ByteSpan unit, std::optional<ByteSpan> image)>;
  // Visits the units in use, and those with a page that has not been freed, in chunks of `kind`.
  Task<Status> scan_units(ChunkKind kind, std::string_view pass, UnitVisitor visit);

  ClaimResult claim_run(const Run& run);
  bool is_claimed(uint64_t address) const;
  // Claims a unit that has no owner. Fails with ENOSPC.
  Result<uint64_t> allocate_unit(ChunkKind kind);
  // Ends the claim, if any, and marks the page as freed.
  void free_page(uint64_t address);

  uint64_t get_orphan_capacity() const;
  // Writes the chunk headers, the region pages and the slots' ledgers.
  Task<Status> store(std::span<const Orphan> orphans);

 private:
  struct Chunk {
    ChunkKind kind = ChunkKind::kFree;
    bool had_header = false;
    uint64_t version_floor = 0;
    std::vector<bool> was_in_use;  // Allocated, and in no ledger. Empty if that is unknown.
    std::vector<bool> is_claimed;
  };

  Task<Status> load_chunk(uint64_t chunk, std::optional<ChunkKind> summary_kind);
  Task<Result<ChunkKind>> detect_chunk_kind(uint64_t chunk);
  Task<Status> load_ledger(uint32_t slot);
  bool is_valid_run(const Run& run) const;
  void set_chunk_kind(Chunk& chunk, ChunkKind kind) const;
  uint64_t get_unit_index(uint64_t address, ChunkKind kind) const;
  Task<Result<ChunkSummary>> store_chunk_header(uint64_t chunk);
  Task<Status> store_region(uint64_t region);
  void store_ledgers(std::span<const Orphan> orphans);

  RepairContext& context_;
  std::vector<Chunk> chunks_;
  // For each kind, a chunk and a unit below which nothing is free.
  std::map<ChunkKind, std::pair<uint64_t, uint64_t>> cursors_;
};

}  // namespace tandemfs
