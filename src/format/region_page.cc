#include "format/region_page.h"

namespace tandemfs {
namespace {

constexpr uint16_t kSpareInodeLevelCount = 8;

}  // namespace

uint64_t get_min_spare_inode_count(uint16_t level, uint64_t chunk_bytes) {
  if (level <= 1) {
    return level;
  }
  return divide_rounding_up(get_units_per_chunk(ChunkKind::kInodes, chunk_bytes),
                            uint64_t{1} << (kSpareInodeLevelCount - level));
}

ChunkSummary summarize_usage(const ChunkUsage& usage, uint64_t chunk_bytes) {
  uint16_t level = 0;
  while (level + 1 < kSpareInodeLevelCount &&
         get_min_spare_inode_count(level + 1, chunk_bytes) <= usage.spare_inode_count) {
    ++level;
  }
  return {usage.kind, static_cast<uint16_t>(usage.free_block_count), level};
}

void replace_chunk_usage(RegionPage& page, size_t index, const ChunkUsage& old_usage,
                         const ChunkUsage& new_usage, uint64_t chunk_bytes) {
  page.items[index] = summarize_usage(new_usage, chunk_bytes);
  page.used_inode_count +=
      static_cast<uint32_t>(new_usage.used_inode_count - old_usage.used_inode_count);
  page.spare_inode_count +=
      static_cast<uint32_t>(new_usage.spare_inode_count - old_usage.spare_inode_count);
}

ChunkUsage estimate_usage(Version1ChunkSummary summary, uint64_t chunk_bytes) {
  if (summary.kind != ChunkKind::kInodes) {
    return {summary.kind, summary.free_unit_count};
  }
  const uint64_t block_count = get_blocks_per_chunk(chunk_bytes);
  const uint64_t inode_count = block_count * kInodesPerBlock;
  const uint64_t used_count =
      inode_count - std::min<uint64_t>(inode_count, summary.free_unit_count);
  const uint64_t used_block_count = std::min(block_count, used_count);
  return {.kind = summary.kind,
          .free_block_count = block_count - used_block_count,
          .used_inode_count = used_count,
          .spare_inode_count = used_block_count * kInodesPerBlock - used_count};
}

std::optional<DecodedRegion> decode_region(ByteSpan image, uint64_t chunk_bytes) {
  if (auto page = RegionPage::decode(image)) {
    return DecodedRegion{.page = std::move(*page), .page_version = get_page_header(image).version};
  }
  auto old_page = Version1RegionPage::decode(image);
  if (!old_page) {
    return std::nullopt;
  }
  DecodedRegion region{.version_1_summaries = std::move(old_page->items),
                       .page_version = get_page_header(image).version};
  region.page.items.resize(region.version_1_summaries.size());
  for (size_t index = 0; index < region.page.items.size(); ++index) {
    replace_chunk_usage(region.page, index, {},
                        estimate_usage(region.version_1_summaries[index], chunk_bytes),
                        chunk_bytes);
  }
  return region;
}

}  // namespace tandemfs
