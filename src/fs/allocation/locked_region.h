#pragma once

// The changes that a transaction makes to one region: its page and its chunks' headers. It may read
// each header only once after `acquire_lock`, because a changed one is not sealed before the
// commit.
//
// Replay of another journal may hold old pages of any free block, and consults the chunk's header
// on the disk. Therefore nothing overwrites a block's tombstones until the header at home says that
// the block is free or holds data. See journal/block-conversion.md.

#include "format/region_page.h"
#include "fs/allocation/context.h"
#include "fs/transaction/transaction.h"
#include "journal/batch_io.h"

namespace tandemfs {

class LockedRegion {
 public:
  LockedRegion(Transaction& transaction, uint64_t region);

  // Also replaces a region page of format version 1.
  Status acquire_lock();

  ResourceId get_resource() const { return resource_; }
  const RegionPage& get_page() const { return page_; }

  // The map of the chunk at `index` of the page. A free chunk gets the default kind `kind`.
  Result<ChunkMap> prepare_chunk(size_t index, ChunkKind kind);
  // Returns how many units it reserved. Requires that the transaction has fewer than `run_count`.
  uint64_t reserve_units(size_t index, ChunkMap& map, ChunkKind kind, uint64_t unit_count,
                         size_t run_count);
  // Takes one step towards free blocks of `kind` for `unit_count` units, in a chunk that has no
  // free unit of `kind`. Blocks of inodes or pages first become data, so it may need two steps.
  // Each is a transaction of its own.
  Status convert_blocks(size_t index, ChunkMap& map, ChunkKind kind, uint64_t unit_count);

  // `runs` lie in one chunk.
  Status return_runs(std::span<const Run> runs);
  Status discard_free_units(size_t index, ChunkSummary expected);

  // Ends a reservation or conversion. The commit fails with ENOSPC if the filesystem under the
  // image is full.
  void prepare_new_units();

 private:
  uint64_t get_chunk_address(size_t index) const {
    return superblock_.get_chunk_address(first_chunk_ + index);
  }
  Status correct_estimates(std::span<const Version1ChunkSummary> summaries);
  // Returns nullopt if the header is corrupt.
  Result<std::optional<ChunkMap>> read_header(size_t index);
  // Fails unless the header matches the summary.
  Result<ChunkMap> read_chunk(size_t index);
  void write_chunk(size_t index, const ChunkUsage& old_usage, const ChunkMap& map);

  Transaction& transaction_;
  AllocationContext& session_;
  const Superblock& superblock_;
  uint64_t first_chunk_;
  uint64_t address_;
  ResourceId resource_;
  RegionPage page_;
  std::vector<DiskRange> unread_ranges_;  // Free until this transaction, and about to hold pages.
};

}  // namespace tandemfs
