#pragma once

// The allocation bitmaps. One region lock covers a region page and its chunks' header pages. The
// lock is returned after each transaction, which writes the pages home, so the region table on
// the disk is a prompt, lock-free hint of where space is.

#include <set>

#include "fs/allocation/context.h"

namespace tandemfs {

// How much of a chunk must be free for it to be used.
enum class ChunkChoice : uint8_t {
  kContiguous,  // An eighth or more, which keeps runs long.
  kAny,         // As a last resort, also one block of another kind.
};

struct RegionCandidate {
  uint64_t region = 0;
  ChunkChoice choice = ChunkChoice::kContiguous;
};

// Searches the region table, from `first_region` around the volume, for units of `kind`. If
// `expected_choice` is kAny, a fragmented region ends the search after one read of the table.
// It passes over `skip_count` suitable regions, modulo their number, so that the nodes do not all
// queue for the lock of the first one. See journal/scale.md.
Task<Result<std::optional<RegionCandidate>>> find_region(
    AllocationContext& session, uint64_t first_region, ChunkKind kind, ChunkChoice expected_choice,
    size_t skip_count, const std::set<uint64_t>& excluded_regions);

// Moves up to `unit_count` units of a few chunks into the session's reservation. Returns false if
// the region has no suitable chunk.
Task<Result<bool>> reserve_units(AllocationContext& session, RegionCandidate candidate,
                                 ChunkKind kind, uint64_t unit_count);

// Replaces a region page of format version 1 on the disk. Every other change of the region does
// too.
Task<Status> upgrade_region(AllocationContext& session, uint64_t region_index);

// Returns `runs`, from SlotAllocator::begin_drain, to the bitmaps.
Task<Status> return_runs(AllocationContext& session, SlotAllocator& slot_allocator,
                         std::span<const Run> runs);

// Discards what is free in `chunk`, unless its summary differs from `expected`: the chunk is then
// in use, or another node has queued it. See discarder.h.
Task<Status> discard_free_units(AllocationContext& session, uint64_t chunk, ChunkSummary expected);

}  // namespace tandemfs
