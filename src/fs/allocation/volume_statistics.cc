#include "fs/allocation/volume_statistics.h"

#include "fs/allocation/region_table.h"
#include "fs/allocation/regions.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

// The two sources lag differently, so an orphan that is being freed can be in both for a moment.
VolumeStatistics add_retained_space(VolumeStatistics statistics, const AllocationContext& session) {
  const RetainedSpace space = session.node.membership->get_total_retained_space();
  const uint64_t block_count =
      std::min(space.block_count, (statistics.total_bytes - statistics.free_bytes) / kBlockBytes);
  const uint64_t inode_count = std::min(space.inode_count, statistics.used_inode_count);
  statistics.free_bytes += block_count * kBlockBytes;
  statistics.free_inode_count += block_count * kInodesPerBlock + inode_count;
  statistics.used_inode_count -= inode_count;
  return statistics;
}

}  // namespace

Task<Result<VolumeStatistics>> compute_volume_statistics(AllocationContext& session) {
  std::vector<uint64_t> inexact_regions;
  const VolumeStatistics statistics = CO_TRY(co_await sum_regions(session, &inexact_regions));
  if (inexact_regions.empty()) {
    co_return add_retained_space(statistics, session);
  }
  const auto upgrade = [&](size_t index) {
    return upgrade_region(session, inexact_regions[index]);
  };
  // A corrupt page has been logged, and its region keeps the lower bound.
  std::ignore = co_await run_concurrently(inexact_regions.size(), inexact_regions.size(), upgrade);
  const VolumeStatistics upgraded = CO_TRY(co_await sum_regions(session));
  co_return add_retained_space(upgraded, session);
}

}  // namespace tandemfs
