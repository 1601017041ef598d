#pragma once

#include <map>

#include "format/space_pages.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace tandemfs {

// The chunks whose free space is to be discarded; see discarder.h.
class DiscardQueue {
 public:
  struct Entry {
    uint64_t chunk = 0;
    ChunkSummary summary;
  };

  explicit DiscardQueue(bool is_enabled) : is_enabled_(is_enabled) {}

  // Records that this node has returned units to `chunk`, which now has `summary`.
  void add_chunk(uint64_t chunk, ChunkSummary summary);
  void remove_chunk(uint64_t chunk) { chunks_.erase(chunk); }

  Task<> wait_for_chunk();
  // Removes the first chunk from `first_chunk` on that has not changed after `change_limit`.
  std::optional<Entry> take_chunk(uint64_t first_chunk, Instant change_limit);

 private:
  struct QueuedChunk {
    ChunkSummary summary;
    Instant change_time;
  };

  bool is_enabled_;
  std::map<uint64_t, QueuedChunk> chunks_;
  WaitQueue arrivals_;
};

}  // namespace tandemfs
