#include "fsck/repair/space_rebuilder.h"

#include "format/page_address.h"

namespace tandemfs {
namespace {

// A page in a free chunk, which is not read, may have had the version of a region page that is
// lost.
constexpr uint64_t kVersionMargin = uint64_t{1} << 32;

PageType get_freed_type(ChunkKind kind) {
  return kind == ChunkKind::kInodes ? PageType::kFreedInode : PageType::kFreedPage;
}

bool is_live_page(const PageHeader& header, ChunkKind kind) {
  return get_required_chunk_kind(header.type) == kind && header.type != get_freed_type(kind);
}

}  // namespace

Task<Status> SpaceRebuilder::load() {
  const Superblock& superblock = context_.superblock;
  chunks_.resize(superblock.chunk_count);
  std::optional<RegionPage> region;
  for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
    const uint64_t index = chunk % kChunksPerRegion;
    if (index == 0) {
      context_.options.on_progress("reading chunk headers", chunk, superblock.chunk_count);
      region = CO_TRY(co_await context_.read_page<RegionPage>(
          superblock.get_region_address(chunk / kChunksPerRegion)));
    }
    std::optional<ChunkKind> summary_kind;
    if (region) {
      // The chunks that growth has added have no summary yet.
      summary_kind = index < region->items.size() ? region->items[index].kind : ChunkKind::kFree;
    }
    CO_TRY(co_await load_chunk(chunk, summary_kind));
  }
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    CO_TRY(co_await load_ledger(slot));
  }
  context_.highest_version += kVersionMargin;
  co_return Status();
}

Task<Status> SpaceRebuilder::load_chunk(uint64_t chunk, std::optional<ChunkKind> summary_kind) {
  const Superblock& superblock = context_.superblock;
  auto header =
      CO_TRY(co_await context_.read_page<ChunkHeaderPage>(superblock.get_chunk_address(chunk)));
  Chunk& state = chunks_[chunk];
  state.had_header = header.has_value();
  if (header && (header->kind > ChunkKind::kData || header->version_floor > INT64_MAX)) {
    header.reset();
  }
  const ChunkKind header_kind = header ? header->kind : ChunkKind::kFree;
  ChunkKind kind = summary_kind.value_or(header_kind);
  state.version_floor = header ? header->version_floor : 0;
  context_.highest_version = std::max(context_.highest_version, state.version_floor);
  if (chunk == superblock.get_chunk_index(superblock.root_inode_address)) {
    kind = ChunkKind::kInodes;
  } else if ((!summary_kind && !header) ||
             (header_kind != ChunkKind::kFree && header_kind != kind)) {
    kind = CO_TRY(co_await detect_chunk_kind(chunk));
  }
  set_chunk_kind(state, kind);
  const uint64_t unit_count = state.is_claimed.size();
  if (header && header_kind == kind && header->items.size() * kBitmapWordBits >= unit_count) {
    state.was_in_use.resize(unit_count);
    for (uint64_t unit = 0; unit < unit_count; ++unit) {
      state.was_in_use[unit] =
          (header->items[unit / kBitmapWordBits] >> (unit % kBitmapWordBits) & 1) != 0;
    }
  }
  co_return Status();
}

// Returns the kind of the newest live page. A chunk without one is free until data is claimed.
Task<Result<ChunkKind>> SpaceRebuilder::detect_chunk_kind(uint64_t chunk) {
  const uint64_t start = context_.superblock.get_chunk_address(chunk);
  const Bytes bytes = CO_TRY(co_await context_.device.read(start, context_.superblock.chunk_bytes));
  std::pair newest(chunks_[chunk].version_floor, ChunkKind::kFree);
  for (const ChunkKind kind : {ChunkKind::kInodes, ChunkKind::kPages}) {
    const uint64_t unit_bytes = get_unit_bytes(kind);
    for (uint64_t offset = kBlockBytes; offset < bytes.size(); offset += unit_bytes) {
      const auto image =
          context_.extract_valid_image(ByteSpan(bytes).subspan(offset, unit_bytes), start + offset);
      const PageHeader header = image ? get_page_header(*image) : PageHeader();
      if (is_live_page(header, kind) && header.version > newest.first) {
        newest = {header.version, kind};
      }
    }
  }
  co_return newest.second;
}

Task<Status> SpaceRebuilder::load_ledger(uint32_t slot) {
  const auto reservation = CO_TRY(co_await context_.read_page<ReservationPage>(
      context_.superblock.get_reservation_address(slot)));
  const auto queue = CO_TRY(
      co_await context_.read_page<FreeQueuePage>(context_.superblock.get_free_queue_address(slot)));
  for (const auto& runs :
       {reservation.value_or(ReservationPage()).items, queue.value_or(FreeQueuePage()).items}) {
    for (const Run& run : runs) {
      if (!is_valid_run(run)) {
        continue;
      }
      Chunk& chunk = chunks_[context_.superblock.get_chunk_index(run.address)];
      if (!chunk.was_in_use.empty()) {
        const auto first_unit = static_cast<ptrdiff_t>(get_unit_index(run.address, run.kind));
        std::fill_n(chunk.was_in_use.begin() + first_unit, run.unit_count, false);
      }
    }
  }
  co_return Status();
}

Task<Status> SpaceRebuilder::scan_units(ChunkKind kind, std::string_view pass, UnitVisitor visit) {
  const uint64_t unit_bytes = get_unit_bytes(kind);
  const auto total_count = static_cast<uint64_t>(std::ranges::count(chunks_, kind, &Chunk::kind));
  for (uint64_t index = 0, done_count = 0; index < chunks_.size(); ++index) {
    const Chunk& chunk = chunks_[index];
    if (chunk.kind != kind) {
      continue;
    }
    context_.options.on_progress(pass, done_count++, total_count);
    const uint64_t start = context_.superblock.get_chunk_address(index) + kBlockBytes;
    const Bytes bytes =
        CO_TRY(co_await context_.device.read(start, chunk.is_claimed.size() * unit_bytes));
    for (uint64_t unit = 0; unit < chunk.is_claimed.size(); ++unit) {
      const uint64_t address = start + unit * unit_bytes;
      const ByteSpan page = ByteSpan(bytes).subspan(unit * unit_bytes, unit_bytes);
      const auto image = context_.extract_valid_image(page, address);
      const bool was_in_use = !chunk.was_in_use.empty() && chunk.was_in_use[unit];
      const bool is_current = image && get_page_header(*image).version > chunk.version_floor;
      if ((!is_current && !was_in_use) || (image && !is_live_page(get_page_header(*image), kind))) {
        continue;
      }
      if (image && !is_current) {
        context_.write_image(address, {image->begin(), image->end()});  // Raises its version.
      }
      CO_TRY(co_await visit(address, page, image));
    }
  }
  co_return Status();
}

void SpaceRebuilder::set_chunk_kind(Chunk& chunk, ChunkKind kind) const {
  chunk.kind = kind;
  if (kind != ChunkKind::kFree) {
    chunk.is_claimed.resize(get_units_per_chunk(kind, context_.superblock.chunk_bytes));
  }
}

uint64_t SpaceRebuilder::get_unit_index(uint64_t address, ChunkKind kind) const {
  const Superblock& superblock = context_.superblock;
  return ((address - superblock.chunks_offset) % superblock.chunk_bytes - kBlockBytes) /
         get_unit_bytes(kind);
}

bool SpaceRebuilder::is_valid_run(const Run& run) const {
  const Superblock& superblock = context_.superblock;
  if (run.kind == ChunkKind::kFree || run.kind > ChunkKind::kData || run.unit_count == 0 ||
      !is_unit_address(superblock, run.kind, run.address) ||
      !superblock.is_allocatable_range(run.address, run.get_end() - run.address)) {
    return false;
  }
  const ChunkKind kind = chunks_[superblock.get_chunk_index(run.address)].kind;
  return kind == run.kind || kind == ChunkKind::kFree;
}

ClaimResult SpaceRebuilder::claim_run(const Run& run) {
  if (!is_valid_run(run)) {
    return ClaimResult::kInvalid;
  }
  Chunk& chunk = chunks_[context_.superblock.get_chunk_index(run.address)];
  if (chunk.kind == ChunkKind::kFree) {
    set_chunk_kind(chunk, run.kind);
    chunk.version_floor = context_.highest_version;
  }
  const auto first =
      chunk.is_claimed.begin() + static_cast<ptrdiff_t>(get_unit_index(run.address, run.kind));
  const auto end = first + run.unit_count;
  if (std::find(first, end, true) != end) {
    return ClaimResult::kShared;
  }
  std::fill(first, end, true);
  return ClaimResult::kClaimed;
}

bool SpaceRebuilder::is_claimed(uint64_t address) const {
  const Chunk& chunk = chunks_[context_.superblock.get_chunk_index(address)];
  return chunk.is_claimed[get_unit_index(address, chunk.kind)];
}

Result<uint64_t> SpaceRebuilder::allocate_unit(ChunkKind kind) {
  const uint64_t unit_count = get_units_per_chunk(kind, context_.superblock.chunk_bytes);
  for (auto& [chunk, unit] = cursors_[kind]; chunk < chunks_.size(); ++chunk, unit = 0) {
    const bool is_usable = chunks_[chunk].kind == kind || chunks_[chunk].kind == ChunkKind::kFree;
    for (; is_usable && unit < unit_count; ++unit) {
      const uint64_t address =
          context_.superblock.get_chunk_address(chunk) + kBlockBytes + unit * get_unit_bytes(kind);
      if (claim_run({address, 1, kind}) == ClaimResult::kClaimed) {
        return address;
      }
    }
  }
  return make_error(ENOSPC, "the volume has no free space for the metadata of the repair");
}

void SpaceRebuilder::free_page(uint64_t address) {
  const uint64_t index = context_.superblock.get_chunk_index(address);
  Chunk& chunk = chunks_[index];
  const uint64_t unit = get_unit_index(address, chunk.kind);
  chunk.is_claimed[unit] = false;
  cursors_[chunk.kind] = std::min(cursors_[chunk.kind], {index, unit});
  context_.write_image(address, encode_empty_page(get_freed_type(chunk.kind)));
}

uint64_t SpaceRebuilder::get_orphan_capacity() const {
  const Superblock& superblock = context_.superblock;
  return superblock.slot_count * (superblock.orphan_table_bytes / kSectorBytes) *
         OrphanPage::kCapacity;
}

Task<Status> SpaceRebuilder::store(std::span<const Orphan> orphans) {
  const uint64_t region_count = context_.superblock.get_region_count();
  for (uint64_t region = 0; region < region_count; ++region) {
    context_.options.on_progress("rebuilding bitmaps", region, region_count);
    CO_TRY(co_await store_region(region));
  }
  store_ledgers(orphans);
  co_return Status();
}

Task<Result<ChunkSummary>> SpaceRebuilder::store_chunk_header(uint64_t chunk) {
  const Chunk& state = chunks_[chunk];
  ChunkHeaderPage header;
  ChunkSummary summary;
  const auto free_count = std::count(state.is_claimed.begin(), state.is_claimed.end(), false);
  if (free_count < std::ssize(state.is_claimed)) {
    summary = {state.kind, static_cast<uint16_t>(free_count)};
    header = {{state.version_floor, state.kind},
              std::vector<uint64_t>(divide_rounding_up(state.is_claimed.size(), kBitmapWordBits))};
    for (uint64_t unit = 0; unit < state.is_claimed.size(); ++unit) {
      header.items[unit / kBitmapWordBits] |= uint64_t{state.is_claimed[unit]}
                                              << (unit % kBitmapWordBits);
    }
  }
  const uint64_t address = context_.superblock.get_chunk_address(chunk);
  std::optional<ChunkHeaderPage> old_header;
  if (state.had_header) {
    old_header = CO_TRY(co_await context_.read_page<ChunkHeaderPage>(address));
  }
  if (old_header.value_or(ChunkHeaderPage()).encode() != header.encode()) {
    context_.write_image(address, header.encode());
  }
  co_return summary;
}

// A node that allocates from a region continues from its version, which must therefore exceed that
// of every page in it.
Task<Status> SpaceRebuilder::store_region(uint64_t region) {
  RegionPage page;
  bool has_pages = false;
  const uint64_t end_chunk = std::min((region + 1) * kChunksPerRegion, chunks_.size());
  for (uint64_t chunk = region * kChunksPerRegion; chunk < end_chunk; ++chunk) {
    const ChunkSummary summary = CO_TRY(co_await store_chunk_header(chunk));
    page.items.push_back(summary);
    has_pages |= chunks_[chunk].kind != ChunkKind::kFree;
  }
  const uint64_t address = context_.superblock.get_region_address(region);
  const auto old_page = CO_TRY(co_await context_.read_page<RegionPage>(address));
  if (has_pages || !old_page || old_page->encode() != page.encode()) {
    context_.write_image(address, page.encode());
  }
  co_return Status();
}

// Any slot may hold an orphan: its node frees it, or another node that adopts the ledger.
void SpaceRebuilder::store_ledgers(std::span<const Orphan> orphans) {
  const Superblock& superblock = context_.superblock;
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    uint64_t page_count = 0;
    while (!orphans.empty() && page_count < superblock.orphan_table_bytes / kSectorBytes) {
      const auto items = orphans.first(std::min(orphans.size(), OrphanPage::kCapacity));
      context_.write_image(superblock.get_orphan_page_address(slot, page_count++),
                           OrphanPage{{}, {items.begin(), items.end()}}.encode());
      orphans = orphans.subspan(items.size());
    }
    context_.write_image(superblock.get_reservation_address(slot),
                         ReservationPage{{.orphan_page_count = page_count}}.encode());
    context_.write_image(superblock.get_free_queue_address(slot), FreeQueuePage().encode());
  }
}

}  // namespace tandemfs
