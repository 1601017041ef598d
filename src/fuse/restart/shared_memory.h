#pragma once

// The restart tables' memory: a file in memory that the supervisor maps before it forks. A later
// supervisor with the same layout finds each array again by mapping them in the same order.

#include <boost/noncopyable.hpp>
#include <cstddef>
#include <vector>

#include "base/file_descriptor.h"

namespace tandemfs {

class SharedMemory : boost::noncopyable {
 public:
  // Needs CAP_SYS_ADMIN.
  static Result<FileDescriptor> create_file();

  // `file` must stay open during each map_array.
  explicit SharedMemory(int file) : file_(file) {}

  // Returns the next `count` objects, which are zeroed in a new file and stay mapped until the
  // process exits. Only the pages that are used take memory. Throws std::system_error.
  template <typename T>
  T* map_array(size_t count) {
    layout_.insert(layout_.end(), {count, sizeof(T)});
    return static_cast<T*>(map_bytes(count * sizeof(T)));
  }

  // Identifies the sizes of the arrays so far, and Versions::restart_state.
  uint64_t compute_layout_hash() const;

 private:
  void* map_bytes(size_t byte_count);

  int file_;
  size_t mapped_bytes_ = 0;
  std::vector<uint64_t> layout_;
};

}  // namespace tandemfs
