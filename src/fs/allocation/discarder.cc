#include "fs/allocation/discarder.h"

#include <algorithm>

#include "fs/allocation/region_table.h"
#include "fs/allocation/regions.h"

namespace tandemfs {
namespace {

// A discard blocks the writes to an image file. After each, a node pauses for that long times this
// number plus the number of nodes, so that all together keep less than one in progress.
constexpr int64_t kMinPauseFactor = 3;

}  // namespace

Task<> Discarder::discard_continuously() {
  while (true) {
    co_await session_.discards.wait_for_chunk();
    const Instant change_limit = get_time();
    co_await sleep_for(*session_.node.options.discard_delay);
    for (std::optional<uint64_t> chunk = 0; chunk;) {
      const Instant start_time = get_time();
      chunk = co_await discard_next_chunk(*chunk, change_limit);
      co_await pause_after_discard(start_time);
    }
  }
}

Task<> Discarder::pause_after_discard(Instant start_time) {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  const int64_t node_count = std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state);
  // The cap is for a wait that a recovery has caused.
  co_await sleep_for(std::min<Duration>((get_time() - start_time) * (kMinPauseFactor + node_count),
                                        std::chrono::seconds(1)));
}

void Discarder::start_volume_discard() {
  const uint32_t epoch = session_.node.membership->get_view_tracker().get_view().epoch;
  if (session_.node.options.discard_delay && !is_discarding_volume_ &&
      std::exchange(volume_discard_epoch_, epoch) != epoch) {
    is_discarding_volume_ = true;
    session_.scope.spawn(discard_used_regions());
  }
}

Task<> Discarder::discard_used_regions() {
  std::map<uint64_t, std::vector<ChunkSummary>> regions;
  const auto visit = [&](uint64_t region, const DecodedRegion& decoded) {
    if (decoded.page_version != kInitialPageVersion) {
      regions[region] = decoded.page.items;
    }
    return true;
  };
  if (!co_await scan_region_table(session_, 0, visit)) {
    volume_discard_epoch_ = 0;
  }
  for (const auto& [region, summaries] : regions) {
    for (size_t index = 0; index < summaries.size(); ++index) {
      const ChunkSummary summary = summaries[index];
      if (summary.kind == ChunkKind::kFree || summary.free_block_count > 0) {
        const Instant start_time = get_time();
        std::ignore =
            co_await discard_free_units(session_, region * kChunksPerRegion + index, summary);
        co_await pause_after_discard(start_time);
      }
    }
  }
  is_discarding_volume_ = false;
}

Task<> Discarder::discard_remaining(Duration duration) {
  // In the session's scope, because the caller may be cancelled alone.
  session_.scope.spawn(discard_until(get_time() + duration));
  co_await has_finished_.wait();
}

Task<> Discarder::discard_until(Instant deadline) {
  while (get_time() < deadline && co_await discard_next_chunk(0, Instant::max())) {
  }
  has_finished_.set();
}

Task<std::optional<uint64_t>> Discarder::discard_next_chunk(uint64_t first_chunk,
                                                            Instant change_limit) {
  const auto entry = session_.discards.take_chunk(first_chunk, change_limit);
  if (!entry) {
    co_return std::nullopt;
  }
  // A corrupt page has been logged, and a failure of the array ends the session.
  std::ignore = co_await discard_free_units(session_, entry->chunk, entry->summary);
  co_return entry->chunk;
}

}  // namespace tandemfs
