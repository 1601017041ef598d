#include "format/chunk_map.h"

#include <fmt/format.h>

namespace tandemfs {

Result<std::vector<uint64_t>> ChunkLayout::load_layout(ByteSpan image, uint64_t chunk_bytes) {
  auto page = ChunkHeaderPage::decode(image);
  if (!page) {
    return make_error(EIO, "an unexpected type or length");
  }
  const PageHeader header = get_page_header(image);
  const size_t layout_word_count =
      page->is_mixed != 0 ? 1 + count_kind_words(get_blocks_per_chunk(chunk_bytes)) : 0;
  if (page->kind > ChunkKind::kData || page->items.size() < layout_word_count ||
      (page->kind == ChunkKind::kFree && !page->items.empty())) {
    return make_error(
        EIO, fmt::format("kind {} and is_mixed {} with {} words", static_cast<int>(page->kind),
                         page->is_mixed, page->items.size()));
  }
  chunk_address_ = header.address;
  default_kind = page->kind;
  version_floor = page->version_floor;
  if (page->is_mixed != 0) {
    const auto bitmap = page->items.begin() + static_cast<ptrdiff_t>(layout_word_count);
    conversion_floor = page->items.front();
    kind_words_.assign(page->items.begin() + 1, bitmap);
    page->items.erase(page->items.begin(), bitmap);
  }
  if (std::max(version_floor, conversion_floor) >= header.version) {
    return make_error(
        EIO, fmt::format("version_floor {} and conversion_floor {}, not below its version {}",
                         version_floor, conversion_floor, header.version));
  }
  return std::move(page->items);
}

Result<ChunkLayout> ChunkLayout::decode(ByteSpan image, uint64_t chunk_bytes) {
  ChunkLayout layout;
  TRY(layout.load_layout(image, chunk_bytes));
  return layout;
}

ChunkMap::ChunkMap(uint64_t chunk_address, uint64_t chunk_bytes, ChunkKind kind, uint64_t floor)
    : allocated(chunk_address, chunk_bytes, kind) {
  chunk_address_ = chunk_address;
  default_kind = kind;
  version_floor = floor;
}

Result<ChunkMap> ChunkMap::decode(ByteSpan image, uint64_t chunk_bytes) {
  ChunkMap map;
  const std::vector<uint64_t> words = TRY(map.load_layout(image, chunk_bytes));
  if (map.default_kind == ChunkKind::kFree) {
    return map;
  }
  map.allocated = UnitBitmap(map.chunk_address_, chunk_bytes,
                             map.is_mixed() ? ChunkKind::kInodes : map.default_kind);
  if (!map.allocated.load_words(words)) {
    return make_error(EIO,
                      fmt::format("no bitmap of exactly {} units", map.allocated.get_bit_count()));
  }
  return map;
}

Bytes ChunkMap::encode() const {
  ChunkHeaderPage page{{version_floor, default_kind, static_cast<uint16_t>(is_mixed())}};
  if (is_mixed()) {
    page.items.push_back(conversion_floor);
    page.items.insert(page.items.end(), kind_words_.begin(), kind_words_.end());
  }
  allocated.append_words(page.items);
  return page.encode();
}

ChunkUsage ChunkMap::compute_usage() const {
  const uint64_t block_count =
      (allocated.get_end_address() - allocated.get_start_address()) / kBlockBytes;
  const uint64_t used_block_count = allocated.count_blocks();
  uint64_t inode_block_count = default_kind == ChunkKind::kInodes ? used_block_count : 0;
  if (is_mixed()) {
    const auto holds_inodes = [this](uint64_t address) {
      return get_block_kind(address) == ChunkKind::kInodes && allocated.intersects_block(address);
    };
    inode_block_count = find_blocks(holds_inodes).size();
  }
  const uint64_t spare_count =
      used_block_count * kInodesPerBlock - allocated.count_bytes() / kSectorBytes;
  return {.kind = default_kind,
          .free_block_count = block_count - used_block_count,
          .used_inode_count = inode_block_count * kInodesPerBlock - spare_count,
          .spare_inode_count = spare_count};
}

std::vector<Run> ChunkMap::find_free_runs(ChunkKind kind, uint64_t max_unit_count,
                                          size_t max_run_count) const {
  const uint64_t unit_bytes = get_unit_bytes(kind);
  std::vector<Run> runs;
  allocated.visit_gaps([&](uint64_t start_address, uint64_t end_address) {
    for (Run run{round_up(start_address, unit_bytes), 0, kind};
         run.address + unit_bytes <= end_address && max_unit_count > 0;
         run.address = run.get_end()) {
      run.unit_count = static_cast<uint32_t>(
          is_mixed() ? 1 : std::min(max_unit_count, (end_address - run.address) / unit_bytes));
      if (get_block_kind(run.address) != kind) {
        continue;
      }
      if (!runs.empty() && runs.back().get_end() == run.address) {
        runs.back().unit_count += run.unit_count;
      } else if (runs.size() < max_run_count) {
        runs.push_back(run);
      } else {
        return false;
      }
      max_unit_count -= run.unit_count;
    }
    return max_unit_count > 0;
  });
  return runs;
}

bool ChunkMap::matches_kind(const Run& run) const {
  if (!is_mixed()) {
    return default_kind == run.kind;
  }
  for (uint64_t address = round_down(run.address, kBlockBytes); address < run.get_end();
       address += kBlockBytes) {
    if (get_block_kind(address) != run.kind) {
      return false;
    }
  }
  return true;
}

void ChunkMap::convert_block(uint64_t address, ChunkKind kind) {
  allocated.divide_into_sectors();
  kind_words_.resize(count_kind_words(allocated.get_bit_count() / kInodesPerBlock));
  const uint64_t index = get_kind_bit_index(address);
  const uint64_t shift = index % kBitmapWordBits;
  uint64_t& word = kind_words_[index / kBitmapWordBits];
  word = (word & ~(kKindMask << shift)) | static_cast<uint64_t>(kind) << shift;
}

}  // namespace tandemfs
