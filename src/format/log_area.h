#pragma once

// The block server's intent log on a raw device: the last bytes of each slot, in ascending order.

#include <algorithm>

#include "base/bytes.h"

namespace tandemfs {

inline constexpr uint64_t kMinLogAreaBytes = 16 * kMebibyte;

// A restart reads the log before it serves, which must take well under 1 s.
constexpr uint64_t get_default_log_bytes(uint64_t device_bytes) {
  return std::clamp(device_bytes / 32, kMinLogAreaBytes, 512 * kMebibyte);
}

// All fields are 0 for a volume that has none. Addresses and sizes are whole blocks.
struct LogArea {
  uint64_t first_address = 0;
  uint64_t part_bytes = 0;
  uint64_t stride_bytes = 0;
  uint64_t part_count = 0;

  uint64_t get_bytes() const { return part_count * part_bytes; }
  uint64_t get_address(uint64_t offset) const {
    return first_address + offset / part_bytes * stride_bytes + offset % part_bytes;
  }

  // Calls `visit(begin, end)` for each intersection of a part with a range of the volume.
  template <typename Visitor>
  void visit_overlaps(uint64_t begin, uint64_t end, const Visitor& visit) const {
    if (begin >= first_address + part_count * stride_bytes || end <= first_address) {
      return;
    }
    for (uint64_t index = (std::max(begin, first_address) - first_address) / stride_bytes;
         index < part_count && first_address + index * stride_bytes < end; ++index) {
      const uint64_t address = first_address + index * stride_bytes;
      if (std::max(begin, address) < std::min(end, address + part_bytes)) {
        visit(std::max(begin, address), std::min(end, address + part_bytes));
      }
    }
  }
};

}  // namespace tandemfs
