#pragma once

#include <algorithm>
#include <cstdint>

namespace tandemfs {

// The limits of the size in a kernel inode. The kernel ignores some replies without saying so.
struct SizeBounds {
  uint64_t min = UINT64_MAX;
  uint64_t max = 0;

  bool operator==(const SizeBounds&) const = default;

  bool is_exact() const { return min == max; }
  bool contains(uint64_t size) const { return min <= size && size <= max; }

  // The kernel may have taken `size`.
  void include_size(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }
  // The kernel has taken `size` if its own was smaller.
  void raise_to(uint64_t size) { *this = {std::max(min, size), std::max(max, size)}; }
};

}  // namespace tandemfs
