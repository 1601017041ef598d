#include "fs/allocation/discard_queue.h"

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

// 16 MiB of memory, for 2 TiB of the largest chunks.
constexpr size_t kMaxQueuedChunkCount = size_t{1} << 18;

Counter dropped_chunk_count("fs.discards_dropped");

}  // namespace

void DiscardQueue::add_chunk(uint64_t chunk, ChunkSummary summary) {
  if (!is_enabled_) {
    return;
  }
  if (chunks_.size() == kMaxQueuedChunkCount && !chunks_.contains(chunk)) {
    dropped_chunk_count.add();
    return;
  }
  chunks_[chunk] = {summary, get_time()};
  arrivals_.notify_all();
}

Task<> DiscardQueue::wait_for_chunk() {
  while (chunks_.empty()) {
    co_await arrivals_.wait();
  }
}

std::optional<DiscardQueue::Entry> DiscardQueue::take_chunk(uint64_t first_chunk,
                                                            Instant change_limit) {
  const auto next =
      std::find_if(chunks_.lower_bound(first_chunk), chunks_.end(),
                   [&](const auto& entry) { return entry.second.change_time <= change_limit; });
  if (next == chunks_.end()) {
    return std::nullopt;
  }
  const uint64_t chunk = next->first;
  return Entry{chunk, chunks_.extract(next).mapped().summary};
}

}  // namespace tandemfs
