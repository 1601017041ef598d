#pragma once

// The shared memory for the messages of all mounts of a node: the buffer into which each one is
// read, and a contiguous copy of each long one, which its handler uses in place.
//
// Only a RequestRecord says that a range is in use, so the allocator's state is not shared.

#include <boost/dynamic_bitset.hpp>

#include "base/bytes.h"
#include "fuse/restart/shared_memory.h"

namespace tandemfs {

class MessageStore {
 public:
  static constexpr uint32_t kNotStored = UINT32_MAX;

  explicit MessageStore(SharedMemory& memory);

  std::span<uint8_t> get_read_buffer() const;
  // With SIGKILL pending, the kernel fails a request instead of faulting in the read buffer.
  void populate_read_buffer() const;

  // Returns the offset of a copy of `message`, or kNotStored if no free range is long enough.
  uint32_t store_message(ByteSpan message);
  ByteSpan get_message(uint32_t offset, size_t byte_count) const {
    return {copies_ + offset, byte_count};
  }
  // For a copy that an earlier process has stored.
  void reserve_range(uint32_t offset, size_t byte_count);
  void free_range(uint32_t offset, size_t byte_count);

 private:
  uint8_t* read_buffer_;
  uint8_t* copies_;
  boost::dynamic_bitset<> free_units_;
};

}  // namespace tandemfs
