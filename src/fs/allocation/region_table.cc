#include "fs/allocation/region_table.h"

#include <fmt/format.h>

#include "fs/buffer/block_io.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {
namespace {

// Bounds the time of one statfs. With the default geometry, it covers a volume of 128 GiB.
constexpr size_t kMaxUpgradedRegionCount = 74;

// The region table on the disk, without locks.
struct RegionTable {
  const Superblock& superblock;
  uint64_t chunk_count = 0;
  std::function<Task<Result<Bytes>>(uint64_t address, uint64_t length)> read;
};

RegionTable get_region_table(TransactionContext& session) {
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
      auto decoded = image ? decode_region(*image, superblock.chunk_bytes) : std::nullopt;
      if (!decoded) {
        report_corrupt_page(address);
        continue;
      }
      decoded->page.items.resize(count_region_chunks(table.chunk_count, first + index));
      if (!visit(first + index, *decoded)) {
        co_return {};
      }
    }
    scanned += count;
  }
  co_return {};
}

// `inexact_regions` receives the first regions whose free blocks may be undercounted.
Task<Result<VolumeStatistics>> sum_region_table(RegionTable table,
                                                std::vector<uint64_t>* inexact_regions = nullptr) {
  const uint64_t blocks_per_chunk = get_blocks_per_chunk(table.superblock.chunk_bytes);
  VolumeStatistics statistics{.total_bytes = table.chunk_count * blocks_per_chunk * kBlockBytes};
  const auto visit = [&](uint64_t region, const DecodedRegion& decoded) {
    uint64_t block_count = 0;
    for (const ChunkSummary summary : decoded.page.items) {
      block_count += summary.kind == ChunkKind::kFree ? blocks_per_chunk : summary.free_block_count;
    }
    statistics.free_bytes += block_count * kBlockBytes;
    statistics.free_inode_count += block_count * kInodesPerBlock + decoded.page.spare_inode_count;
    statistics.used_inode_count += decoded.page.used_inode_count;
    if (inexact_regions != nullptr && inexact_regions->size() < kMaxUpgradedRegionCount &&
        decoded.may_omit_free_blocks()) {
      inexact_regions->push_back(region);
    }
    return true;
  };
  CO_TRY(co_await visit_regions(table, 0, visit));
  co_return statistics;
}

}  // namespace

Task<Status> scan_region_table(TransactionContext& session, uint64_t first_region,
                               RegionVisitor visit) {
  return visit_regions(get_region_table(session), first_region, std::move(visit));
}

Task<Result<VolumeStatistics>> sum_regions(TransactionContext& session,
                                           std::vector<uint64_t>* inexact_regions) {
  return sum_region_table(get_region_table(session), inexact_regions);
}

Task<Result<VolumeStatistics>> read_volume_statistics(BlockDevice& device,
                                                      const Superblock& superblock) {
  return sum_region_table(
      {superblock, superblock.chunk_count, std::bind_front(&BlockDevice::read, &device)});
}

std::string describe_nearly_full_volume(const VolumeStatistics& space) {
  return fmt::format(
      "the volume is nearly full: {} MiB are free, and the last {} MiB are for root; see tandemfs "
      "usage and tandemfs grow",
      space.free_bytes / kMebibyte, space.get_reserve_bytes() / kMebibyte);
}

}  // namespace tandemfs
