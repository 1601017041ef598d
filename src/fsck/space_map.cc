#include "fsck/space_map.h"

#include "format/page_address.h"
#include "fsck/converted_blocks.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

constexpr size_t kChunkConcurrency = 8;

}  // namespace

Task<Status> SpaceMap::load() {
  const Superblock& superblock = context_.superblock;
  chunks_.resize(superblock.chunk_count);
  std::vector<DecodedRegion> regions(superblock.get_region_count());
  std::vector<DiskRange> ranges;
  ranges.reserve(regions.size());
  for (uint64_t region = 0; region < regions.size(); ++region) {
    ranges.push_back({superblock.get_region_address(region), kSectorBytes});
  }
  const auto visit_region = [&](size_t region, ByteSpan page) {
    regions[region] = load_region(region, page);
  };
  CO_TRY(co_await read_ranges(context_.device, ranges, visit_region));

  const auto get_summary_kind = [&](uint64_t chunk) {
    const std::vector<ChunkSummary>& summaries = regions[chunk / kChunksPerRegion].page.items;
    return summaries.empty() ? std::nullopt
                             : std::optional(ChunkKind{summaries[chunk % kChunksPerRegion].kind});
  };
  ranges.clear();
  for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
    if (get_summary_kind(chunk) == ChunkKind::kFree) {
      chunks_[chunk].is_known = true;
      context_.report.free_bytes += superblock.chunk_bytes;
    } else if (get_summary_kind(chunk)) {
      ranges.push_back({superblock.get_chunk_address(chunk), kBlockBytes});
    }
  }
  std::vector<uint64_t> mixed_chunks;
  const auto visit_header = [&](size_t index, ByteSpan page) {
    const uint64_t chunk = superblock.get_chunk_index(ranges[index].address);
    load_chunk(chunk, *get_summary_kind(chunk), page);
    if (chunks_[chunk].map.is_mixed()) {
      mixed_chunks.push_back(chunk);
    }
  };
  CO_TRY(co_await read_ranges(context_.device, ranges, visit_header));
  for (uint64_t region = 0; region < regions.size(); ++region) {
    check_summaries(region, regions[region]);
  }
  context_.report.used_bytes =
      superblock.chunk_count * superblock.chunk_bytes - context_.report.free_bytes;
  co_return co_await run_concurrently(mixed_chunks.size(), kChunkConcurrency, [&](size_t index) {
    return check_converted_blocks(mixed_chunks[index]);
  });
}

DecodedRegion SpaceMap::load_region(uint64_t region, ByteSpan page) {
  const Superblock& superblock = context_.superblock;
  const uint64_t address = superblock.get_region_address(region);
  const auto image = context_.extract_valid_image(page, address, "region page");
  if (!image) {
    return {};
  }
  const PageType type = get_page_header(*image).type;
  auto decoded = decode_region(*image, superblock.chunk_bytes);
  if (!decoded || (type == PageType::kRegion && superblock.format_version == 1)) {
    context_.add_error(
        "region page {:#x} has an unexpected type ({}) or length ({}) for format_version {}",
        address, static_cast<int>(type), image->size(), superblock.format_version);
    return {};
  }
  std::vector<ChunkSummary>& summaries = decoded->page.items;
  const uint64_t chunk_count = count_region_chunks(superblock.chunk_count, region);
  if ((superblock.required_features & kFeatureGrown) != 0 && summaries.size() < chunk_count) {
    summaries.resize(chunk_count);
  }
  if (summaries.size() != chunk_count) {
    context_.add_error("region page {:#x} has {} summaries, expected {}", address, summaries.size(),
                       chunk_count);
    return {};
  }
  return std::move(*decoded);
}

void SpaceMap::load_chunk(uint64_t chunk, ChunkKind summary_kind, ByteSpan page) {
  const auto image = context_.extract_valid_image(
      page, context_.superblock.get_chunk_address(chunk), "chunk header");
  if (!image) {
    return;
  }
  const Result<ChunkMap> map = ChunkMap::decode(*image, context_.superblock.chunk_bytes);
  if (!map) {
    add_chunk_error(chunk, "has a header with {}", map.error().message);
  } else if (map->default_kind != summary_kind) {
    add_chunk_error(chunk, "has a header with kind {}, but its summary has kind {}",
                    static_cast<int>(map->default_kind), static_cast<int>(summary_kind));
  } else {
    chunks_[chunk] = {*map, map->allocated, true};
    chunks_[chunk].claimed.clear();
    if (map->allocated.count_bytes() == 0) {
      add_chunk_error(chunk, "has no allocated unit, but its summary is not free");
    }
  }
}

void SpaceMap::check_summaries(uint64_t region, const DecodedRegion& decoded) {
  const uint64_t chunk_bytes = context_.superblock.chunk_bytes;
  const uint64_t first_chunk = region * kChunksPerRegion;
  const RegionPage& page = decoded.page;
  RegionPage expected{{}, page.items};
  bool are_all_known = true;
  for (size_t index = 0; index < page.items.size(); ++index) {
    const Chunk& state = chunks_[first_chunk + index];
    are_all_known &= state.is_known;
    ChunkUsage usage = state.map.compute_usage();
    context_.report.free_bytes += usage.get_free_bytes();
    if (!decoded.version_1_summaries.empty()) {
      const uint64_t unit_count = usage.get_free_bytes() / get_unit_bytes(usage.kind);
      usage = estimate_usage({usage.kind, static_cast<uint16_t>(unit_count)}, chunk_bytes);
    }
    replace_chunk_usage(expected, index, {}, usage, chunk_bytes);
    if (state.is_known && page.items[index] != expected.items[index]) {
      add_chunk_error(first_chunk + index,
                      "of kind {} has {} free blocks and {} spare inodes, but its summary has "
                      "free_block_count {} and spare_inode_level {}",
                      static_cast<int>(usage.kind), usage.free_block_count, usage.spare_inode_count,
                      int{page.items[index].free_block_count},
                      int{page.items[index].spare_inode_level});
    }
  }
  if (are_all_known && (page.used_inode_count != expected.used_inode_count ||
                        page.spare_inode_count != expected.spare_inode_count)) {
    context_.add_error(
        "region page {:#x} has used_inode_count {} and spare_inode_count {}, expected {} and {}",
        context_.superblock.get_region_address(region), page.used_inode_count,
        page.spare_inode_count, expected.used_inode_count, expected.spare_inode_count);
  }
  // The missing inodes may be in any of the chunks.
  if (page.used_inode_count > expected.used_inode_count) {
    for (size_t index = 0; index < page.items.size(); ++index) {
      context_.report.inconsistent_chunks.insert(first_chunk + index);
    }
  }
}

// Replay relies on a valid page in each of their units, free or not.
Task<Status> SpaceMap::check_converted_blocks(uint64_t chunk) {
  const ChunkMap& map = chunks_[chunk].map;
  const auto addresses =
      CO_TRY(co_await find_invalid_converted_units(context_.device, context_.superblock, map));
  if (!addresses.empty()) {
    add_chunk_error(chunk, "has {} units with no valid page in converted blocks, one at {:#x}",
                    addresses.size(), addresses.front());
  }
  co_return Status();
}

bool SpaceMap::claim_run(const Run& run, UnitOwner owner) {
  const std::string_view problem = mark_claimed(run);
  if (!problem.empty()) {
    context_.add_error("{} {:#x} refers to {} units at {:#x}: {}", owner.description, owner.address,
                       run.unit_count, run.address, problem);
  }
  return problem.empty();
}

std::string_view SpaceMap::mark_claimed(const Run& run) {
  const Superblock& superblock = context_.superblock;
  if (!is_valid_run(superblock, run)) {
    return "not a valid range of one chunk";
  }
  const uint64_t chunk = superblock.get_chunk_index(run.address);
  Chunk& state = chunks_[chunk];
  if (!state.is_known) {
    return "the chunk's allocation state is corrupt";
  }
  if (!state.map.matches_kind(run)) {
    context_.report.inconsistent_chunks.insert(chunk);
    return "the chunk is free, or a block is of another kind";
  }
  std::string_view problem;
  if (!state.map.allocated.contains_all(run)) {
    problem = "a unit is not allocated";
  } else if (state.claimed.contains_any(run)) {
    problem = "a unit has another owner";
  }
  state.claimed.insert(run);
  return problem;
}

void SpaceMap::check_page_version(ByteSpan page) {
  const PageHeader header = get_page_header(page);
  const uint64_t version_floor =
      chunks_[context_.superblock.get_chunk_index(header.address)].map.version_floor;
  if (header.version <= version_floor) {
    context_.add_error("page {:#x} has version {}, not above its chunk's version_floor {}",
                       header.address, header.version, version_floor);
  }
}

std::vector<uint64_t> SpaceMap::list_unclaimed_inodes(uint64_t chunk) const {
  const Chunk& state = chunks_[chunk];
  std::vector<uint64_t> addresses = state.map.allocated.list_difference(state.claimed);
  std::erase_if(addresses, [&](uint64_t address) {
    return state.map.get_block_kind(address) != ChunkKind::kInodes;
  });
  return addresses;
}

void SpaceMap::report_leaks() {
  for (uint64_t chunk = 0; chunk < chunks_.size(); ++chunk) {
    const Chunk& state = chunks_[chunk];
    if (const auto units = state.map.allocated.list_difference(state.claimed); !units.empty()) {
      add_chunk_error(chunk, "has {} allocated units with no owner, the first at {:#x}",
                      units.size(), units.front());
    }
  }
}

}  // namespace tandemfs
