#pragma once

// Reads the region table from the disk, without locks. The result is a hint: regions.h says why it
// is nearly current.

#include <functional>

#include "format/region_page.h"
#include "fs/transaction/context.h"

namespace tandemfs {

inline constexpr uint64_t kRegionsPerRead = 1024;

using RegionVisitor = std::function<bool(uint64_t region, const DecodedRegion& decoded)>;

// Calls `visit` for the regions from `first_region` around the volume, until it returns false.
// Skips corrupt pages.
Task<Status> scan_region_table(TransactionContext& session, uint64_t first_region,
                               RegionVisitor visit);

// Both sum the region table. The free bytes are those of whole blocks, which can hold anything.
// Reservations and free queues count as used. For region pages of format version 1 the free bytes
// are a lower bound, and `inexact_regions` receives the first of those.
Task<Result<VolumeStatistics>> sum_regions(TransactionContext& session,
                                           std::vector<uint64_t>* inexact_regions = nullptr);
Task<Result<VolumeStatistics>> read_volume_statistics(BlockDevice& device,
                                                      const Superblock& superblock);

std::string describe_nearly_full_volume(const VolumeStatistics& space);

}  // namespace tandemfs
