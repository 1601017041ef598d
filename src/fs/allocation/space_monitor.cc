#include "fs/allocation/space_monitor.h"

#include <spdlog/spdlog.h>

#include "base/gauge.h"
#include "fs/allocation/region_table.h"

namespace tandemfs {
namespace {

Gauge nearly_full_gauge("volume.is_nearly_full");

// No cluster fills a volume faster, so an estimate lasts until that rate would reach the reserve.
constexpr uint64_t kMaxFillBytesPerMicrosecond = 4000;
// Limits the reads of a large region table to 10 MB/s.
constexpr Duration kMinIntervalPerRegion = std::chrono::microseconds(50);
constexpr Duration kNearlyFullInterval = std::chrono::seconds(10);

}  // namespace

Task<uint64_t> SpaceMonitor::estimate_unreserved_bytes() {
  if (get_time() < hints_.expiry_time) {
    co_return hints_.unreserved_bytes;
  }
  std::vector<uint64_t> inexact_regions;
  const Result<VolumeStatistics> space = co_await sum_regions(session_, &inexact_regions);
  if (!space || !inexact_regions.empty()) {
    // No call is refused because of a lower bound.
    hints_.expiry_time = get_time() + kNearlyFullInterval;
    co_return hints_.unreserved_bytes = UINT64_MAX;
  }
  hints_.unreserved_bytes = space->get_unreserved_bytes();
  hints_.expiry_time =
      get_time() +
      std::max<Duration>(
          std::chrono::microseconds(hints_.unreserved_bytes / kMaxFillBytesPerMicrosecond),
          kMinIntervalPerRegion * session_.superblock.get_region_count());
  nearly_full_gauge.set(space->is_nearly_full() ? 1 : 0);
  if (!space->is_nearly_full()) {
    hints_.is_nearly_full.reset();
  } else if (!hints_.is_nearly_full.is_set()) {
    hints_.is_nearly_full.set();
    spdlog::warn("{}", describe_nearly_full_volume(*space));
  }
  co_return hints_.unreserved_bytes;
}

Task<> SpaceMonitor::follow_nearly_full_volume() {
  while (true) {
    co_await hints_.is_nearly_full.wait();
    co_await sleep_for(kNearlyFullInterval);
    co_await estimate_unreserved_bytes();
  }
}

}  // namespace tandemfs
