#pragma once

// Estimates how much space users other than root may still take from the bitmaps, and reports a
// volume that is nearly full. It reads the region table the more often, the less is left.

#include "fs/allocation/context.h"

namespace tandemfs {

class SpaceMonitor {
 public:
  explicit SpaceMonitor(AllocationContext& session) : session_(session) {}

  // The free bytes beyond the reserve for root.
  Task<uint64_t> estimate_unreserved_bytes();
  // `byte_count` is an upper bound, so only the region table decides that nothing is left.
  void record_taken_bytes(uint64_t byte_count) {
    if (hints_.unreserved_bytes > 0 && byte_count + kBlockBytes > hints_.unreserved_bytes) {
      expire_estimate();
    }
    hints_.unreserved_bytes -= std::min(hints_.unreserved_bytes, byte_count);
  }
  // Makes the next estimate read the region table.
  void expire_estimate() { hints_.expiry_time = Instant::min(); }

  // Notices the end of a shortage even if the node allocates nothing.
  Task<> follow_nearly_full_volume();

 private:
  AllocationContext& session_;
  SpaceHints& hints_ = session_.node.space_hints;
};

}  // namespace tandemfs
