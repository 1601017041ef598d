#pragma once

#include <array>

#include "fuse/restart/shared_pool.h"

namespace tandemfs {

// A value in SharedMemory. A process can die while it overwrites one, so it overwrites the older.
template <typename T>
struct DoubleBuffer {
  std::array<T, 2> values;
  size_t current_index;

  const T& get_value() const { return values[current_index]; }
  void store_value(const T& value) {
    const size_t index = 1 - current_index;
    values[index] = value;
    order_stores();
    current_index = index;
    order_stores();
  }
};

}  // namespace tandemfs
