#include "fsck/space_map.h"

#include "format/page_address.h"
#include "journal/batch_io.h"

namespace tandemfs {

Task<Status> SpaceMap::load() {
  const Superblock& superblock = context_.superblock;
  chunks_.resize(superblock.chunk_count);
  std::vector<ChunkSummary> summaries(superblock.chunk_count);
  std::vector<DiskRange> ranges;
  ranges.reserve(superblock.get_region_count());
  for (uint64_t region = 0; region < superblock.get_region_count(); ++region) {
    ranges.push_back({superblock.get_region_address(region), kSectorBytes});
  }
  const auto visit_region = [&](size_t region, ByteSpan page) {
    load_region(region, page, summaries);
  };
  CO_TRY(co_await read_ranges(context_.device, ranges, visit_region));

  ranges.clear();
  for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
    if (summaries[chunk].kind != ChunkKind::kFree) {
      ranges.push_back({superblock.get_chunk_address(chunk), kBlockBytes});
    }
  }
  const auto visit_header = [&](size_t index, ByteSpan page) {
    const uint64_t chunk = superblock.get_chunk_index(ranges[index].address);
    load_chunk(chunk, summaries[chunk], page);
  };
  CO_TRY(co_await read_ranges(context_.device, ranges, visit_header));
  context_.report.used_bytes =
      superblock.chunk_count * superblock.chunk_bytes - context_.report.free_bytes;
  co_return Status();
}

void SpaceMap::load_region(uint64_t region, ByteSpan page, std::vector<ChunkSummary>& summaries) {
  const Superblock& superblock = context_.superblock;
  const uint64_t address = superblock.get_region_address(region);
  auto decoded = context_.decode_page<RegionPage>(page, address, "region page");
  if (!decoded) {
    return;
  }
  const uint64_t first_chunk = region * kChunksPerRegion;
  const uint64_t chunk_count = count_region_chunks(superblock.chunk_count, region);
  if ((superblock.required_features & kFeatureGrown) != 0 && decoded->items.size() < chunk_count) {
    decoded->items.resize(chunk_count);
  }
  if (decoded->items.size() != chunk_count) {
    context_.add_error("region page {:#x} has {} summaries, expected {}", address,
                       decoded->items.size(), chunk_count);
    return;
  }
  for (uint64_t chunk = first_chunk; chunk < first_chunk + chunk_count; ++chunk) {
    const ChunkSummary summary = summaries[chunk] = decoded->items[chunk - first_chunk];
    if (summary.kind != ChunkKind::kFree) {
      continue;
    }
    chunks_[chunk].is_known = true;
    context_.report.free_bytes += superblock.chunk_bytes;
    if (summary.free_unit_count != 0) {
      context_.add_error("region page {:#x} has a nonzero free_unit_count for free chunk {:#x}",
                         address, superblock.get_chunk_address(chunk));
    }
  }
}

void SpaceMap::load_chunk(uint64_t chunk, ChunkSummary summary, ByteSpan page) {
  const uint64_t address = context_.superblock.get_chunk_address(chunk);
  const auto header = context_.decode_page<ChunkHeaderPage>(page, address, "chunk header");
  if (!header) {
    return;
  }
  if (header->kind != summary.kind) {
    context_.add_error("chunk header {:#x} has kind {}, but its summary has kind {}", address,
                       static_cast<int>(header->kind), static_cast<int>(summary.kind));
    return;
  }
  const uint64_t unit_count = get_units_per_chunk(header->kind, context_.superblock.chunk_bytes);
  const uint64_t last_word_bits = unit_count % kBitmapWordBits;
  if (header->items.size() != divide_rounding_up(unit_count, kBitmapWordBits) ||
      (last_word_bits != 0 && header->items.back() >> last_word_bits != 0)) {
    context_.add_error("chunk header {:#x} does not have a bitmap of exactly {} units", address,
                       unit_count);
    return;
  }
  Chunk& state = chunks_[chunk];
  state = {.kind = header->kind, .version_floor = header->version_floor, .is_known = true};
  state.words.reserve(header->items.size());
  uint64_t free_unit_count = unit_count;
  for (const uint64_t word : header->items) {
    state.words.push_back({.allocated = word});
    free_unit_count -= static_cast<uint64_t>(std::popcount(word));
  }
  context_.report.free_bytes += free_unit_count * get_unit_bytes(header->kind);
  if (free_unit_count != summary.free_unit_count) {
    context_.add_error("chunk {:#x} has {} free units, but its summary has free_unit_count {}",
                       address, free_unit_count, static_cast<int>(summary.free_unit_count));
  } else if (free_unit_count == unit_count) {
    context_.add_error("chunk {:#x} has no allocated unit, but its summary is not free", address);
  }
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
  if (run.kind == ChunkKind::kFree || run.kind > ChunkKind::kData || run.unit_count == 0 ||
      !is_unit_address(superblock, run.kind, run.address) ||
      !superblock.is_allocatable_range(run.address, run.get_end() - run.address)) {
    return "not a valid range of one chunk";
  }
  const uint64_t chunk = superblock.get_chunk_index(run.address);
  Chunk& state = chunks_[chunk];
  if (!state.is_known) {
    return "the chunk's allocation state is corrupt";
  }
  if (state.kind != run.kind) {
    return "the chunk is free or of another kind";
  }
  std::string_view problem;
  uint64_t unit = (run.address - get_unit_address(chunk, 0)) / get_unit_bytes(run.kind);
  for (const uint64_t end_unit = unit + run.unit_count; unit < end_unit;) {
    const uint64_t bit_count = std::min(end_unit - unit, kBitmapWordBits - unit % kBitmapWordBits);
    const uint64_t mask = UINT64_MAX >> (kBitmapWordBits - bit_count) << (unit % kBitmapWordBits);
    BitmapWord& word = state.words[unit / kBitmapWordBits];
    if ((word.allocated & mask) != mask) {
      problem = "a unit is not allocated";
    } else if ((word.claimed & mask) != 0) {
      problem = "a unit has another owner";
    }
    word.claimed |= mask;
    unit += bit_count;
  }
  return problem;
}

void SpaceMap::check_page_version(ByteSpan page) {
  const PageHeader header = get_page_header(page);
  const uint64_t version_floor =
      chunks_[context_.superblock.get_chunk_index(header.address)].version_floor;
  if (header.version <= version_floor) {
    context_.add_error("page {:#x} has version {}, not above its chunk's version_floor {}",
                       header.address, header.version, version_floor);
  }
}

std::vector<uint32_t> SpaceMap::get_unclaimed_units(uint64_t chunk) const {
  std::vector<uint32_t> units;
  uint32_t first_unit = 0;
  for (const BitmapWord& word : chunks_[chunk].words) {
    for (uint64_t bits = word.allocated & ~word.claimed; bits != 0; bits &= bits - 1) {
      units.push_back(first_unit + static_cast<uint32_t>(std::countr_zero(bits)));
    }
    first_unit += kBitmapWordBits;
  }
  return units;
}

uint64_t SpaceMap::get_unit_address(uint64_t chunk, uint64_t unit) const {
  return context_.superblock.get_chunk_address(chunk) + kBlockBytes +
         unit * get_unit_bytes(chunks_[chunk].kind);
}

void SpaceMap::report_leaks() {
  for (uint64_t chunk = 0; chunk < chunks_.size(); ++chunk) {
    if (const std::vector<uint32_t> units = get_unclaimed_units(chunk); !units.empty()) {
      context_.add_error("chunk {:#x} has {} allocated units with no owner, the first at {:#x}",
                         context_.superblock.get_chunk_address(chunk), units.size(),
                         get_unit_address(chunk, units.front()));
    }
  }
}

}  // namespace tandemfs
