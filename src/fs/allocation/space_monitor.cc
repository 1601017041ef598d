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
  if (get_time() < expiry_time_) {
    co_return unreserved_bytes_;
  }
  std::vector<uint64_t> inexact_regions;
  const Result<VolumeStatistics> space = co_await sum_regions(session_, &inexact_regions);
  if (!space || !inexact_regions.empty()) {
    // No call is refused because of a lower bound.
    expiry_time_ = get_time() + kNearlyFullInterval;
    co_return unreserved_bytes_ = UINT64_MAX;
  }
  unreserved_bytes_ = space->get_unreserved_bytes();
  expiry_time_ =
      get_time() +
      std::max<Duration>(std::chrono::microseconds(unreserved_bytes_ / kMaxFillBytesPerMicrosecond),
                         kMinIntervalPerRegion * session_.superblock.get_region_count());
  nearly_full_gauge.set(space->is_nearly_full() ? 1 : 0);
  if (!space->is_nearly_full()) {
    is_nearly_full_.reset();
  } else if (!is_nearly_full_.is_set()) {
    is_nearly_full_.set();
    spdlog::warn("{}", describe_nearly_full_volume(*space));
  }
  co_return unreserved_bytes_;
}

Task<> SpaceMonitor::follow_nearly_full_volume() {
  while (true) {
    co_await is_nearly_full_.wait();
    co_await sleep_for(kNearlyFullInterval);
    co_await estimate_unreserved_bytes();
  }
}

}  // namespace tandemfs
