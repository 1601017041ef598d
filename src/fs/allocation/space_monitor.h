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
    if (unreserved_bytes_ > 0 && byte_count + kBlockBytes > unreserved_bytes_) {
      expire_estimate();
    }
    unreserved_bytes_ -= std::min(unreserved_bytes_, byte_count);
  }
  // Makes the next estimate read the region table.
  void expire_estimate() { expiry_time_ = Instant::min(); }

  // Notices the end of a shortage even if the node allocates nothing.
  Task<> follow_nearly_full_volume();

 private:
  AllocationContext& session_;
  uint64_t unreserved_bytes_ = 0;
  Instant expiry_time_ = Instant::min();
  Event is_nearly_full_;
};

}  // namespace tandemfs
