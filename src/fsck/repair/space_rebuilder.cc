#include "fsck/repair/space_rebuilder.h"

#include "format/page_address.h"
#include "format/region_page.h"
#include "fsck/converted_blocks.h"

namespace tandemfs {
namespace {

// A page in a free chunk, which is not read, may have had the version of a region page that is
// lost.
constexpr uint64_t kVersionMargin = uint64_t{1} << 32;

}  // namespace

Task<Status> SpaceRebuilder::load(const std::set<uint64_t>& inconsistent_chunks) {
  const Superblock& superblock = context_.superblock;
  chunks_.resize(superblock.chunk_count);
  std::optional<DecodedRegion> region;
  uint64_t region_version = 0;
  for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
    const uint64_t index = chunk % kChunksPerRegion;
    if (index == 0) {
      context_.options.on_progress("reading chunk headers", chunk, superblock.chunk_count);
      const auto image = CO_TRY(co_await context_.read_image(
          superblock.get_region_address(chunk / kChunksPerRegion), kSectorBytes));
      region = image ? decode_region(*image, superblock.chunk_bytes) : std::nullopt;
      region_version = image ? get_page_header(*image).version : 0;
    }
    std::optional<ChunkKind> summary_kind;
    if (region) {
      // The chunks that growth has added have no summary yet.
      const std::vector<ChunkSummary>& summaries = region->page.items;
      summary_kind = index < summaries.size() ? summaries[index].kind : ChunkKind::kFree;
    }
    CO_TRY(co_await load_chunk(chunk, summary_kind, region_version,
                               inconsistent_chunks.contains(chunk)));
  }
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    CO_TRY(co_await load_slot_allocator(slot));
  }
  for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
    if (!chunks_[chunk].is_trusted) {
      context_.options.on_progress("scanning damaged chunks", chunk, superblock.chunk_count);
      CO_TRY(co_await detect_block_kinds(chunk));
    }
  }
  for (const Growth& growth : context_.history.growths) {
    context_.highest_version = std::max(context_.highest_version, growth.min_version);
  }
  context_.highest_version += kVersionMargin;
  co_return Status();
}

Task<Status> SpaceRebuilder::load_chunk(uint64_t chunk, std::optional<ChunkKind> summary_kind,
                                        uint64_t region_version, bool is_inconsistent) {
  const Superblock& superblock = context_.superblock;
  const uint64_t address = superblock.get_chunk_address(chunk);
  auto image = CO_TRY(co_await context_.read_image(address, kBlockBytes));
  if (image && is_from_another_history(get_page_header(*image))) {
    image.reset();
  }
  const Result<ChunkMap> stated =
      image ? ChunkMap::decode(*image, superblock.chunk_bytes) : make_error(EIO);
  Chunk& state = chunks_[chunk];
  state.had_header = image.has_value();
  if (stated && summary_kind == ChunkKind::kFree && !is_inconsistent &&
      get_page_header(*image).version < region_version) {
    // The header, and any page behind it, is from before a restore or the chunk's release.
    state.is_trusted = true;
    state.map.version_floor = region_version;
  } else if (stated) {
    state.map = *stated;
    state.was_in_use = stated->allocated;
    state.map.allocated.clear();
    state.is_trusted = summary_kind == stated->default_kind && !is_inconsistent;
    if (stated->default_kind == ChunkKind::kFree) {
      state.map.version_floor = get_page_header(*image).version;
    }
  } else if (summary_kind == ChunkKind::kFree) {
    state.is_trusted = !image && !is_inconsistent;  // The chunk has never been used.
  } else if (summary_kind) {
    state.map = ChunkMap(address, superblock.chunk_bytes, *summary_kind, 0);
  }
  if (chunk == superblock.get_chunk_index(superblock.root_inode_address)) {
    state.is_trusted &=
        state.map.matches_kind({superblock.root_inode_address, 1, ChunkKind::kInodes});
  }
  co_return Status();
}

Task<Status> SpaceRebuilder::load_slot_allocator(uint32_t slot) {
  const auto reservation = CO_TRY(co_await context_.read_page<ReservationPage>(
      context_.superblock.get_reservation_address(slot)));
  const auto queue = CO_TRY(
      co_await context_.read_page<FreeQueuePage>(context_.superblock.get_free_queue_address(slot)));
  for (const auto& runs :
       {reservation.value_or(ReservationPage()).items, queue.value_or(FreeQueuePage()).items}) {
    for (const Run& run : runs) {
      if (is_valid_run(context_.superblock, run) &&
          get_chunk(run.address).was_in_use.get_bit_count() > 0) {
        get_chunk(run.address).was_in_use.erase(run);
      }
    }
  }
  co_return Status();
}

Task<Status> SpaceRebuilder::detect_block_kinds(uint64_t chunk) {
  const Superblock& superblock = context_.superblock;
  const uint64_t start = superblock.get_chunk_address(chunk);
  const Bytes bytes = CO_TRY(co_await context_.device.read(start, superblock.chunk_bytes));
  UnitBitmap& live_blocks = live_blocks_[chunk] = {start, superblock.chunk_bytes, ChunkKind::kData};
  for (uint64_t block = start + kBlockBytes; block < start + bytes.size(); block += kBlockBytes) {
    if (context_.page_like_data_addresses.contains(block)) {
      set_block_kind(block, ChunkKind::kData);
      continue;
    }
    // The write of an inode invalidates a page, so any inode within a valid one is a user's bytes.
    const ByteSpan content = ByteSpan(bytes).subspan(block - start, kBlockBytes);
    const ChunkKind kind = extract_image(content, block, superblock.volume_id) ? ChunkKind::kPages
                                                                               : ChunkKind::kInodes;
    bool has_live_page = false;
    for (uint64_t address = block; address < block + kBlockBytes; address += get_unit_bytes(kind)) {
      const auto image = context_.extract_valid_image(
          content.subspan(address - block, get_unit_bytes(kind)), address);
      has_live_page |= image && may_be_live(get_page_header(*image));
    }
    const bool holds_root = block == round_down(superblock.root_inode_address, kBlockBytes);
    if (holds_root || has_live_page) {
      set_block_kind(block, holds_root ? ChunkKind::kInodes : kind);
      live_blocks.insert({block, 1, ChunkKind::kData});
    }
  }
  co_return Status();
}

bool SpaceRebuilder::is_from_another_history(const PageHeader& page) const {
  return page.version <
         context_.history.get_min_version(context_.superblock.get_chunk_index(page.address));
}

bool SpaceRebuilder::is_stated_free(uint64_t address, ChunkKind kind) const {
  const Chunk& chunk = get_chunk(address);
  return chunk.is_trusted && !chunk.was_unit_in_use(address, kind);
}

bool SpaceRebuilder::may_be_live(const PageHeader& page) const {
  const auto kind = get_required_chunk_kind(page.type);
  if (!kind || page.type == get_tombstone_type(*kind) || is_from_another_history(page)) {
    return false;
  }
  const Chunk& chunk = get_chunk(page.address);
  const bool matches_kind = chunk.map.get_block_kind(page.address) == *kind;
  const uint64_t floor =
      std::max(chunk.map.version_floor, matches_kind ? 0 : chunk.map.conversion_floor);
  return (matches_kind || !chunk.is_trusted) &&
         (page.version > floor || chunk.was_unit_in_use(page.address, *kind));
}

Task<Status> SpaceRebuilder::scan_units(ChunkKind kind, std::string_view pass, UnitVisitor visit) {
  for (uint64_t index = 0; index < chunks_.size(); ++index) {
    const ChunkMap& map = chunks_[index].map;
    if (map.default_kind != kind && !map.is_mixed()) {
      continue;
    }
    context_.options.on_progress(pass, index, chunks_.size());
    std::vector<Run> runs;
    for (const uint64_t block :
         map.find_blocks([&](uint64_t address) { return map.get_block_kind(address) == kind; })) {
      if (runs.empty() || runs.back().get_end() != block) {
        runs.push_back({block, 0, kind});
      }
      runs.back().unit_count += static_cast<uint32_t>(kBlockBytes / get_unit_bytes(kind));
    }
    for (const Run& run : runs) {
      CO_TRY(co_await scan_run(run, visit));
    }
  }
  co_return Status();
}

Task<Status> SpaceRebuilder::scan_run(Run run, const UnitVisitor& visit) {
  const Chunk& chunk = get_chunk(run.address);
  const uint64_t unit_bytes = get_unit_bytes(run.kind);
  const Bytes bytes =
      CO_TRY(co_await context_.device.read(run.address, run.get_end() - run.address));
  for (uint64_t address = run.address; address < run.get_end(); address += unit_bytes) {
    const ByteSpan page = ByteSpan(bytes).subspan(address - run.address, unit_bytes);
    const auto image = context_.extract_valid_image(page, address);
    if (image ? !may_be_live(get_page_header(*image)) : !chunk.was_unit_in_use(address, run.kind)) {
      continue;
    }
    if (image && get_page_header(*image).type == PageType::kOrphanOverflow) {
      context_.write_image(address, encode_empty_page(PageType::kFreedInode));
      continue;
    }
    if (image && get_page_header(*image).version <= chunk.map.version_floor) {
      context_.write_image(address, {image->begin(), image->end()});  // Raises its version.
    }
    CO_TRY(co_await visit(address, page, image));
  }
  co_return Status();
}

bool SpaceRebuilder::is_kind_inferred(uint64_t block) const {
  const auto blocks = live_blocks_.find(context_.superblock.get_chunk_index(block));
  return blocks != live_blocks_.end() && blocks->second.intersects_block(block);
}

bool SpaceRebuilder::can_change_kind(uint64_t block) const {
  const Chunk& chunk = get_chunk(block);
  return chunk.map.default_kind == ChunkKind::kFree ||
         (!chunk.is_trusted && !is_block_claimed(block) && !is_kind_inferred(block));
}

void SpaceRebuilder::set_block_kind(uint64_t block, ChunkKind kind) {
  const Superblock& superblock = context_.superblock;
  ChunkMap& map = get_chunk(block).map;
  if (map.default_kind == ChunkKind::kFree) {
    map = ChunkMap(superblock.get_chunk_address(superblock.get_chunk_index(block)),
                   superblock.chunk_bytes, kind, map.version_floor);
  } else if (map.get_block_kind(block) != kind) {
    map.convert_block(block, kind);
  }
}

ClaimResult SpaceRebuilder::claim_run(const Run& run) {
  if (!is_valid_run(context_.superblock, run)) {
    return ClaimResult::kInvalid;
  }
  ChunkMap& map = get_chunk(run.address).map;
  if (!map.matches_kind(run)) {
    const uint64_t first_block = round_down(run.address, kBlockBytes);
    for (uint64_t block = first_block; block < run.get_end(); block += kBlockBytes) {
      if (map.get_block_kind(block) != run.kind && !can_change_kind(block)) {
        return ClaimResult::kInvalid;
      }
    }
    for (uint64_t block = first_block; block < run.get_end(); block += kBlockBytes) {
      set_block_kind(block, run.kind);
    }
  }
  if (map.allocated.contains_any(run)) {
    return ClaimResult::kShared;
  }
  map.allocated.insert(run);
  return ClaimResult::kClaimed;
}

std::optional<uint64_t> SpaceRebuilder::find_free_unit(ChunkKind kind, bool may_convert) {
  const Superblock& superblock = context_.superblock;
  uint64_t& address =
      cursors_.try_emplace({kind, may_convert}, superblock.chunks_offset).first->second;
  for (; address < superblock.get_volume_bytes(); address += get_unit_bytes(kind)) {
    const ChunkMap& map = get_chunk(address).map;
    if (is_unit_address(superblock, kind, address) &&
        (map.default_kind == ChunkKind::kFree || map.is_free_unit(address, kind) ||
         (may_convert && address % kBlockBytes == 0 && !is_block_claimed(address)))) {
      return address;
    }
  }
  return std::nullopt;
}

bool SpaceRebuilder::has_free_blocks(uint64_t block_count) const {
  const Superblock& superblock = context_.superblock;
  for (uint64_t address = superblock.chunks_offset;
       block_count > 0 && address < superblock.get_volume_bytes(); address += kBlockBytes) {
    if (is_unit_address(superblock, ChunkKind::kPages, address) &&
        (get_default_kind(address) == ChunkKind::kFree || !is_block_claimed(address))) {
      --block_count;
    }
  }
  return block_count == 0;
}

Result<uint64_t> SpaceRebuilder::allocate_unit(ChunkKind kind) {
  for (const bool may_convert : {false, true}) {
    if (const auto address = find_free_unit(kind, may_convert)) {
      set_block_kind(*address, kind);
      get_chunk(*address).map.allocated.insert({*address, 1, kind});
      return *address;
    }
  }
  return make_error(ENOSPC, "the volume has no free space for the metadata of the repair");
}

void SpaceRebuilder::free_page(uint64_t address) {
  get_chunk(address).map.allocated.erase({address, 1, ChunkKind::kPages});
  for (auto& [arguments, cursor] : cursors_) {
    cursor = std::min(cursor, address);
  }
  context_.write_image(address, encode_empty_page(PageType::kFreedPage));
}

uint64_t SpaceRebuilder::get_orphan_capacity() const {
  const Superblock& superblock = context_.superblock;
  return superblock.slot_count * OrphanPage::kCapacity *
         (superblock.get_orphan_table_page_count() + kMaxOrphanOverflowPageCount);
}

Task<Status> SpaceRebuilder::store(std::span<const Orphan> orphans) {
  CO_TRY(store_slot_allocators(orphans));
  const uint64_t region_count = context_.superblock.get_region_count();
  for (uint64_t region = 0; region < region_count; ++region) {
    context_.options.on_progress("rebuilding bitmaps", region, region_count);
    CO_TRY(co_await store_region(region));
  }
  co_return Status();
}

Task<Result<ChunkUsage>> SpaceRebuilder::store_chunk(uint64_t chunk) {
  const ChunkMap map =
      chunks_[chunk].map.allocated.count_bytes() > 0 ? chunks_[chunk].map : ChunkMap();
  if (map.is_mixed()) {
    const auto addresses =
        CO_TRY(co_await find_invalid_converted_units(context_.device, context_.superblock, map));
    for (const uint64_t address : addresses) {
      context_.write_image(address,
                           encode_empty_page(get_tombstone_type(map.get_block_kind(address))));
    }
  }
  const uint64_t address = context_.superblock.get_chunk_address(chunk);
  Result<ChunkMap> old_map;
  if (chunks_[chunk].had_header) {
    const auto image = CO_TRY(co_await context_.read_image(address, kBlockBytes));
    old_map = ChunkMap::decode(image.value_or(Bytes()), context_.superblock.chunk_bytes);
  }
  if (!old_map || old_map->encode() != map.encode()) {
    context_.write_image(address, map.encode());
  }
  co_return map.compute_usage();
}

// A node that allocates from a region continues from its version, which must therefore exceed that
// of every page in it.
Task<Status> SpaceRebuilder::store_region(uint64_t region) {
  RegionPage page;
  bool has_pages = false;
  page.items.resize(count_region_chunks(chunks_.size(), region));
  for (size_t index = 0; index < page.items.size(); ++index) {
    const uint64_t chunk = region * kChunksPerRegion + index;
    const ChunkUsage usage = CO_TRY(co_await store_chunk(chunk));
    replace_chunk_usage(page, index, {}, usage, context_.superblock.chunk_bytes);
    has_pages |= chunks_[chunk].map.default_kind != ChunkKind::kFree;
  }
  const uint64_t address = context_.superblock.get_region_address(region);
  const auto old_page = CO_TRY(co_await context_.read_page<RegionPage>(address));
  if (has_pages || !old_page || old_page->encode() != page.encode()) {
    context_.write_image(address, page.encode());
  }
  co_return Status();
}

// Any slot may hold an orphan: its node frees it, or another node that adopts the slot allocator.
Status SpaceRebuilder::store_slot_allocators(std::span<const Orphan> orphans) {
  const Superblock& superblock = context_.superblock;
  const uint64_t table_page_count = superblock.get_orphan_table_page_count();
  const auto take_page_items = [&] {
    const auto items = orphans.first(std::min(orphans.size(), OrphanPage::kCapacity));
    orphans = orphans.subspan(items.size());
    return std::vector(items.begin(), items.end());
  };
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    const uint64_t remaining_capacity =
        (superblock.slot_count - slot) * table_page_count * OrphanPage::kCapacity;
    OrphanFields chain;
    for (size_t count = 0;
         count < kMaxOrphanOverflowPageCount && orphans.size() > remaining_capacity; ++count) {
      const uint64_t address = TRY(allocate_unit(ChunkKind::kInodes));
      context_.write_image(address, OrphanOverflowPage{chain, take_page_items()}.encode());
      chain.overflow_address = address;
    }
    uint64_t page_count = 0;
    while (!orphans.empty() && page_count < table_page_count) {
      context_.write_image(superblock.get_orphan_page_address(slot, page_count++),
                           OrphanPage{std::exchange(chain, {}), take_page_items()}.encode());
    }
    context_.write_image(superblock.get_reservation_address(slot),
                         ReservationPage{{.orphan_page_count = page_count}}.encode());
    context_.write_image(superblock.get_free_queue_address(slot), FreeQueuePage().encode());
  }
  return {};
}

}  // namespace tandemfs
