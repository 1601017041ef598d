#include "fs/allocation/discard_queue.h"

#include <algorithm>

#include "base/counter.h"
#include "fs/allocation/region_table.h"
#include "fs/allocation/regions.h"

namespace tandemfs {
namespace {

// 16 MiB of memory, for 2 TiB of the largest chunks.
constexpr size_t kMaxQueuedChunkCount = size_t{1} << 18;
// A discard blocks the writes to an image file. After each, a node pauses for that long times this
// number plus the number of nodes, so that all together keep less than one in progress.
constexpr int64_t kMinPauseFactor = 3;

Counter dropped_chunk_count("fs.discards_dropped");

}  // namespace

void DiscardQueue::add_chunk(uint64_t chunk, ChunkSummary summary) {
  if (!session_.node.options.discard_delay) {
    return;
  }
  if (chunks_.size() == kMaxQueuedChunkCount && !chunks_.contains(chunk)) {
    dropped_chunk_count.add();
    return;
  }
  chunks_[chunk] = {summary, get_time()};
  arrivals_.notify_all();
}

Task<> DiscardQueue::discard_continuously() {
  while (true) {
    while (chunks_.empty()) {
      co_await arrivals_.wait();
    }
    const Instant change_limit = get_time();
    co_await sleep_for(*session_.node.options.discard_delay);
    for (std::optional<uint64_t> chunk = 0; chunk;) {
      const Instant start_time = get_time();
      chunk = co_await discard_next_chunk(*chunk, change_limit);
      co_await pause_after_discard(start_time);
    }
  }
}

Task<> DiscardQueue::pause_after_discard(Instant start_time) {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  const int64_t node_count = std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state);
  // The cap is for a wait that a recovery has caused.
  co_await sleep_for(std::min<Duration>((get_time() - start_time) * (kMinPauseFactor + node_count),
                                        std::chrono::seconds(1)));
}

void DiscardQueue::start_volume_discard() {
  const uint32_t epoch = session_.node.membership->get_view_tracker().get_view().epoch;
  if (session_.node.options.discard_delay && !is_discarding_volume_ &&
      std::exchange(volume_discard_epoch_, epoch) != epoch) {
    is_discarding_volume_ = true;
    session_.scope.spawn(discard_used_regions());
  }
}

Task<> DiscardQueue::discard_used_regions() {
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

Task<> DiscardQueue::discard_remaining(Duration duration) {
  // In the session's scope, because the caller may be cancelled alone.
  session_.scope.spawn(discard_until(get_time() + duration));
  co_await has_finished_.wait();
}

Task<> DiscardQueue::discard_until(Instant deadline) {
  while (get_time() < deadline && co_await discard_next_chunk(0, Instant::max())) {
  }
  has_finished_.set();
}

Task<std::optional<uint64_t>> DiscardQueue::discard_next_chunk(uint64_t first_chunk,
                                                               Instant change_limit) {
  const auto next =
      std::find_if(chunks_.lower_bound(first_chunk), chunks_.end(),
                   [&](const auto& entry) { return entry.second.change_time <= change_limit; });
  if (next == chunks_.end()) {
    co_return std::nullopt;
  }
  const uint64_t chunk = next->first;
  const ChunkSummary summary = chunks_.extract(next).mapped().summary;
  // A corrupt page has been logged, and a failure of the array ends the session.
  std::ignore = co_await discard_free_units(session_, chunk, summary);
  co_return chunk;
}

}  // namespace tandemfs
