#include "fs/allocation/locked_region.h"

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/allocation/backing_space.h"
#include "fs/allocation/context.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

Counter chunk_format_count("fs.chunks_formatted");
Counter chunk_release_count("fs.chunks_emptied");
Counter region_transaction_count("fs.region_transactions");
Counter region_upgrade_count("fs.regions_upgraded");
Counter data_conversion_count("fs.blocks_converted_to_data");
Counter metadata_conversion_count("fs.blocks_converted_to_metadata");
Counter discarded_byte_count("fs.discarded_bytes");

// A free run of data blocks is worth a discard from this fraction of the chunk on.
constexpr uint64_t kChunkBytesPerDiscardedByte = 16;
// Their tombstones take at most 8 KiB of the journal.
constexpr uint64_t kMaxNewMetadataBlockCount = 32;

// Returns the parts of a chunk that may be discarded and are worth it.
std::vector<DiskRange> find_discardable_ranges(const ChunkMap& map, uint64_t chunk_address,
                                               uint64_t chunk_bytes) {
  if (map.default_kind == ChunkKind::kFree) {
    return {{chunk_address + kBlockBytes, chunk_bytes - kBlockBytes}};
  }
  std::vector<DiskRange> ranges;
  for (const Run& run : map.find_free_runs(ChunkKind::kData)) {
    if (const uint64_t length = run.get_end() - run.address;
        length * kChunkBytesPerDiscardedByte >= chunk_bytes) {
      ranges.push_back({run.address, length});
    }
  }
  return ranges;
}

// Free units may hold valid pages that a restore or a deleted file has left, and replay must prefer
// the pages that will replace them. Versions continue above such a chunk header. Other pages are
// erased, because they may be the data of a deleted file, whose owner would otherwise choose the
// version.
Task<> invalidate_foreign_pages(AllocationContext& session, const std::vector<DiskRange>& ranges) {
  std::vector<DiskWrite> erasures;
  const auto visit = [&](size_t index, ByteSpan bytes) {
    for (uint64_t offset = 0; offset < bytes.size(); offset += kSectorBytes) {
      const PageHeader header = get_page_header(bytes.subspan(offset));
      const uint64_t length = get_page_bytes(header.type);
      const uint64_t address = ranges[index].address + offset;
      if (header.version <= session.highest_version || offset + length > bytes.size() ||
          !extract_image(bytes.subspan(offset, length), address, session.superblock.volume_id)) {
        continue;
      }
      if (address ==
          session.superblock.get_chunk_address(session.superblock.get_chunk_index(address))) {
        session.highest_version = header.version;
      } else {
        erasures.push_back({address, kSectorBytes, share_bytes(Bytes())});
      }
    }
  };
  // An unreadable sector in free space must not block allocation.
  const Status status = co_await read_ranges(*session.device, ranges, visit);
  if (!status && status.error().code == ENOTCONN) {
    co_await wait_for_cancellation();
  }
  if (erasures.empty()) {
    co_return;
  }
  const Status erasure_status =
      co_await write_ranges(*session.device, std::move(erasures), kBulkBurstBytes);
  if (!erasure_status) {
    co_await wait_for_cancellation();
  }
  co_await flush_array(session);
}

Task<Status> prepare_ranges(AllocationContext& session, std::vector<DiskRange> ranges) {
  CO_TRY(co_await allocate_backing_for_pages(session, ranges));
  session.slot_allocator->backed_range = {};
  co_await invalidate_foreign_pages(session, ranges);
  co_return {};
}

Task<Status> discard_ranges(AllocationContext& session, std::vector<DiskRange> ranges) {
  for (const DiskRange range : ranges) {
    CO_TRY(co_await session.device->discard(range.address, range.length));
    discarded_byte_count.add(range.length);
  }
  co_return {};
}

}  // namespace

LockedRegion::LockedRegion(Transaction& transaction, uint64_t region)
    : transaction_(transaction),
      session_(transaction.get_session<AllocationContext>()),
      superblock_(session_.superblock),
      first_chunk_(region * kChunksPerRegion),
      address_(superblock_.get_region_address(region)),
      resource_(make_resource(ResourceClass::kRegion, address_)) {}

Status LockedRegion::acquire_lock() {
  transaction_.run_after_commit([] { region_transaction_count.add(); });
  TRY(transaction_.acquire_lock(resource_, LockMode::kExclusive));
  transaction_.get_guard(resource_).return_when_idle();
  const ByteSpan image = TRY(transaction_.read_image(resource_, address_, kSectorBytes));
  auto decoded = decode_region(image, superblock_.chunk_bytes);
  if (!decoded) {
    return report_corrupt_page(address_);
  }
  page_ = std::move(decoded->page);
  const uint64_t region = first_chunk_ / kChunksPerRegion;
  // The volume may have grown since the page was written, and this node may not know of it yet.
  const uint64_t min_count = count_region_chunks(session_.node.allocatable_chunk_count, region);
  if ((superblock_.required_features & kFeatureGrown) != 0 && page_.items.size() < min_count) {
    page_.items.resize(min_count);
  }
  if (page_.items.size() < min_count ||
      page_.items.size() > count_region_chunks(superblock_.chunk_count, region)) {
    return report_corrupt_page(address_);
  }
  if (!decoded->version_1_summaries.empty()) {
    TRY(correct_estimates(decoded->version_1_summaries));
  }
  return {};
}

// A chunk with a corrupt header keeps its estimate, so that the others stay usable.
Status LockedRegion::correct_estimates(std::span<const Version1ChunkSummary> summaries) {
  transaction_.run_after_commit([] { region_upgrade_count.add(); });
  Status status;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const ChunkUsage estimate = estimate_usage(summaries[index], superblock_.chunk_bytes);
    if (estimate.spare_inode_count < kInodesPerBlock) {
      continue;
    }
    const Result<std::optional<ChunkMap>> map = read_header(index);
    if (!map) {
      status = tl::unexpected(map.error());  // One restart reads all headers.
      continue;
    }
    const ChunkUsage usage = *map ? (*map)->compute_usage() : ChunkUsage();
    if (usage.kind == estimate.kind && usage.used_inode_count == estimate.used_inode_count) {
      replace_chunk_usage(page_, index, estimate, usage, superblock_.chunk_bytes);
    }
  }
  transaction_.write_image(resource_, address_, page_.encode());
  return status;
}

Result<ChunkMap> LockedRegion::prepare_chunk(size_t index, ChunkKind kind) {
  if (page_.items[index].kind == ChunkKind::kFree) {
    transaction_.run_before_commit(session_.journal->write_home(resource_));
    transaction_.run_after_commit([] { chunk_format_count.add(); });
    unread_ranges_.push_back({get_chunk_address(index), kBlockBytes});
    ChunkMap map(get_chunk_address(index), superblock_.chunk_bytes, kind, session_.highest_version);
    write_chunk(index, {}, map);
    return map;
  }
  ChunkMap map = TRY(read_chunk(index));
  if (map.is_mixed()) {
    // The header and the tombstones of a conversion are at home before its blocks are used.
    transaction_.run_before_commit(session_.journal->write_home(resource_));
  }
  return map;
}

uint64_t LockedRegion::reserve_units(size_t index, ChunkMap& map, ChunkKind kind,
                                     uint64_t unit_count, size_t run_count) {
  const ChunkUsage old_usage = map.compute_usage();
  std::vector<Run>& runs = transaction_.slot_allocator_changes.reserved;
  uint64_t reserved_count = 0;
  for (const Run& run : map.find_free_runs(kind, unit_count, run_count - runs.size())) {
    map.allocated.insert(run);
    runs.push_back(run);
    reserved_count += run.unit_count;
    if (kind != ChunkKind::kData) {
      unread_ranges_.push_back({run.address, run.get_end() - run.address});
    }
  }
  if (reserved_count > 0) {
    write_chunk(index, old_usage, map);
    session_.discards.remove_chunk(first_chunk_ + index);
  }
  return reserved_count;
}

Status LockedRegion::convert_blocks(size_t index, ChunkMap& map, ChunkKind kind,
                                    uint64_t unit_count) {
  uint64_t block_count = divide_rounding_up(unit_count * get_unit_bytes(kind), kBlockBytes);
  if (kind != ChunkKind::kData) {
    block_count = std::min(block_count, kMaxNewMetadataBlockCount);
  }
  std::vector<uint64_t> blocks = map.find_blocks(
      [&](uint64_t address) { return map.is_free_unit(address, ChunkKind::kData); });
  if (blocks.empty()) {
    kind = ChunkKind::kData;
    blocks =
        map.find_blocks([&](uint64_t address) { return !map.allocated.intersects_block(address); });
    // Replay will no longer restore their tombstones, and a repair must not find the freed pages.
    transaction_.run_before_commit(flush_array(session_));
  }
  if (blocks.empty()) {
    return report_corrupt_page(get_chunk_address(index));
  }
  blocks.resize(std::min<size_t>(blocks.size(), block_count));

  const ChunkUsage old_usage = map.compute_usage();
  map.conversion_floor = session_.highest_version;
  for (const uint64_t block : blocks) {
    map.convert_block(block, kind);
    if (kind == ChunkKind::kData || is_bug_planted(PlantedBug::kConvertWithoutTombstones)) {
      continue;
    }
    unread_ranges_.push_back({block, kBlockBytes});
    for (uint64_t address = block; address < block + kBlockBytes; address += get_unit_bytes(kind)) {
      transaction_.write_image(resource_, address, encode_empty_page(get_tombstone_type(kind)));
    }
  }
  (kind == ChunkKind::kData ? data_conversion_count : metadata_conversion_count).add(blocks.size());
  write_chunk(index, old_usage, map);
  return {};
}

void LockedRegion::prepare_new_units() {
  transaction_.run_before_commit(prepare_ranges(session_, std::exchange(unread_ranges_, {})));
}

Status LockedRegion::return_runs(std::span<const Run> runs) {
  const size_t index = superblock_.get_chunk_index(runs.front().address) - first_chunk_;
  ChunkMap map = TRY(read_chunk(index));
  const ChunkUsage old_usage = map.compute_usage();
  for (const Run& run : runs) {
    if (!map.matches_kind(run) || !map.allocated.contains_all(run)) {
      return report_corrupt_page(get_chunk_address(index));
    }
    map.allocated.erase(run);
    transaction_.slot_allocator_changes.returned.push_back(run);
  }
  if (map.allocated.count_bytes() == 0) {
    transaction_.run_after_commit([] { chunk_release_count.add(); });
    map = {};
  }
  write_chunk(index, old_usage, map);
  if (!find_discardable_ranges(map, get_chunk_address(index), superblock_.chunk_bytes).empty()) {
    session_.discards.add_chunk(first_chunk_ + index, page_.items[index]);
  }
  return {};
}

Status LockedRegion::discard_free_units(size_t index, ChunkSummary expected) {
  if (page_.items[index] != expected) {
    return {};
  }
  ChunkMap map;
  if (expected.kind != ChunkKind::kFree) {
    map = TRY(read_chunk(index));
  }
  transaction_.run_before_commit(session_.journal->write_home(resource_));
  transaction_.run_before_commit(discard_ranges(
      session_, find_discardable_ranges(map, get_chunk_address(index), superblock_.chunk_bytes)));
  return {};
}

Result<std::optional<ChunkMap>> LockedRegion::read_header(size_t index) {
  const ByteSpan image =
      TRY(transaction_.read_image(resource_, get_chunk_address(index), kBlockBytes));
  if (!image.empty()) {
    if (Result<ChunkMap> map = ChunkMap::decode(image, superblock_.chunk_bytes)) {
      return std::move(*map);
    }
  }
  return std::nullopt;
}

Result<ChunkMap> LockedRegion::read_chunk(size_t index) {
  std::optional<ChunkMap> map = TRY(read_header(index));
  if (!map || index >= page_.items.size() ||
      summarize_usage(map->compute_usage(), superblock_.chunk_bytes) != page_.items[index]) {
    return report_corrupt_page(get_chunk_address(index));
  }
  return std::move(*map);
}

void LockedRegion::write_chunk(size_t index, const ChunkUsage& old_usage, const ChunkMap& map) {
  replace_chunk_usage(page_, index, old_usage, map.compute_usage(), superblock_.chunk_bytes);
  transaction_.write_image(resource_, get_chunk_address(index), map.encode());
  transaction_.write_image(resource_, address_, page_.encode());
}

}  // namespace tandemfs
