#pragma once

// Keeps the summaries and sums of a region page, and reads the region pages of format version 1.

#include "format/chunk_map.h"

namespace tandemfs {

// The fewest spare inodes that ChunkSummary::spare_inode_level stands for: none, one, and then
// 1/64 to 1/2 of a chunk's sectors.
uint64_t get_min_spare_inode_count(uint16_t level, uint64_t chunk_bytes);

ChunkSummary summarize_usage(const ChunkUsage& usage, uint64_t chunk_bytes);

// `old_usage` is what `page` has so far recorded for the chunk at `index`.
void replace_chunk_usage(RegionPage& page, size_t index, const ChunkUsage& old_usage,
                         const ChunkUsage& new_usage, uint64_t chunk_bytes);

// Version 1 did not count the free blocks of a chunk of inodes. This assumes the fewest possible.
ChunkUsage estimate_usage(Version1ChunkSummary summary, uint64_t chunk_bytes);

struct DecodedRegion {
  RegionPage page;
  // Empty unless `page` consists of the estimates for these summaries.
  std::vector<Version1ChunkSummary> version_1_summaries;
  uint64_t page_version = 0;

  bool may_omit_free_blocks() const {
    return !version_1_summaries.empty() && page.spare_inode_count >= kInodesPerBlock;
  }
};

// Returns nullopt unless `image` is a region page of either version.
std::optional<DecodedRegion> decode_region(ByteSpan image, uint64_t chunk_bytes);

}  // namespace tandemfs
