#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"

namespace tandemfs {

// Objects that keep their addresses and their buffers between uses. It stays at its peak size.
template <typename T>
class ObjectPool {
 public:
  // The object is new, or as it was released.
  T& acquire() {
    if (spare_objects_.empty()) {
      return objects_.emplace_back();
    }
    T& object = *spare_objects_.back();
    spare_objects_.pop_back();
    return object;
  }
  void release(T& object) { spare_objects_.push_back(&object); }

 private:
  std::deque<T> objects_;
  std::vector<T*> spare_objects_;
};

// Empties a buffer of a pooled object, and frees its memory if a rare large use has left much.
template <typename Vector>
void clear_for_reuse(Vector& buffer) {
  buffer.clear();
  if (buffer.capacity() * sizeof(typename Vector::value_type) > 32 * kKibibyte) {
    buffer.shrink_to_fit();
  }
}

}  // namespace tandemfs
