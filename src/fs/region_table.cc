#include "fs/region_table.h"

#include "fs/block_io.h"
#include "fs/transaction.h"

namespace tandemfs {
namespace {

// The region table on the disk, without locks.
struct RegionTable {
  const Superblock& superblock;
  uint64_t chunk_count = 0;
  std::function<Task<Result<Bytes>>(uint64_t address, uint64_t length)> read;
};

RegionTable get_region_table(Session& session) {
  return {session.superblock, session.node.allocatable_chunk_count,
          std::bind_front(read_blocks, std::ref(session))};
}

Task<Status> visit_regions(RegionTable table, uint64_t first_region, RegionVisitor visit) {
  const Superblock& superblock = table.superblock;
  const uint64_t region_count = divide_rounding_up(table.chunk_count, kChunksPerRegion);
  for (uint64_t scanned = 0; scanned < region_count;) {
    const uint64_t first = (first_region + scanned) % region_count;
    const uint64_t count =
        std::min({kRegionsPerRead, region_count - first, region_count - scanned});
    const Bytes pages =
        CO_TRY(co_await table.read(superblock.get_region_address(first), count * kSectorBytes));
    for (uint64_t index = 0; index < count; ++index) {
      const uint64_t address = superblock.get_region_address(first + index);
      const auto image = extract_image(ByteSpan(pages).subspan(index * kSectorBytes, kSectorBytes),
                                       address, superblock.volume_id);
      auto page = image ? RegionPage::decode(*image) : std::nullopt;
      if (!page) {
        report_corrupt_page(address);
        continue;
      }
      page->items.resize(count_region_chunks(table.chunk_count, first + index));
      if (!visit(first + index, *page)) {
        co_return {};
      }
    }
    scanned += count;
  }
  co_return {};
}

Task<Result<VolumeStatistics>> sum_region_table(RegionTable table) {
  const uint64_t chunk_bytes = table.superblock.chunk_bytes;
  const uint64_t inodes_per_chunk = get_units_per_chunk(ChunkKind::kInodes, chunk_bytes);
  VolumeStatistics statistics{.total_bytes = table.chunk_count * (chunk_bytes - kBlockBytes)};
  const auto visit = [&](uint64_t /*region*/, const RegionPage& page) {
    for (const ChunkSummary summary : page.items) {
      if (summary.kind == ChunkKind::kFree) {
        statistics.free_bytes += chunk_bytes - kBlockBytes;
        statistics.free_inode_count += inodes_per_chunk;
      }
      statistics.free_bytes += summary.free_unit_count * get_unit_bytes(summary.kind);
      if (summary.kind == ChunkKind::kInodes) {
        statistics.free_inode_count += summary.free_unit_count;
        statistics.used_inode_count += inodes_per_chunk - summary.free_unit_count;
      }
    }
    return true;
  };
  CO_TRY(co_await visit_regions(table, 0, visit));
  co_return statistics;
}

}  // namespace

Task<Status> scan_region_table(Session& session, uint64_t first_region, RegionVisitor visit) {
  return visit_regions(get_region_table(session), first_region, std::move(visit));
}

Task<Result<VolumeStatistics>> compute_volume_statistics(Session& session) {
  return sum_region_table(get_region_table(session));
}

Task<Result<VolumeStatistics>> read_volume_statistics(BlockDevice& device,
                                                      const Superblock& superblock) {
  return sum_region_table(
      {superblock, superblock.chunk_count, std::bind_front(&BlockDevice::read, &device)});
}

}  // namespace tandemfs
