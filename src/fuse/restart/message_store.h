#pragma once

// The messages of all mounts of a node, in shared memory: the buffer into which each one is read,
// and a contiguous copy of each long one, which its handler uses in place. A copy for which that
// memory has no room is in an OverflowFile.
//
// Only a RequestRecord says that a range is in use, so the allocator's state is not shared.

#include <boost/dynamic_bitset.hpp>

#include "base/bytes.h"
#include "fuse/restart/overflow_file.h"
#include "fuse/restart/shared_memory.h"

namespace tandemfs {

class MessageStore {
 public:
  static constexpr uint32_t kNotInMemory = UINT32_MAX;

  struct Copy {
    bool exists() const {
      return memory_offset != kNotInMemory || file_location != OverflowFile::Location::kNone;
    }

    uint32_t memory_offset = kNotInMemory;
    uint32_t file_slot_index = 0;
    OverflowFile::Location file_location = OverflowFile::Location::kNone;
  };

  MessageStore(SharedMemory& memory, const OverflowDescriptors& descriptors);

  std::span<uint8_t> get_read_buffer() const;
  // With SIGKILL pending, the kernel fails a request instead of faulting in the read buffer.
  void populate_read_buffer() const;

  // No other existing copy may have `slot_index`. The result does not exist if no file takes it.
  Copy store_message(ByteSpan message, size_t slot_index);
  // Is empty unless `copy` is in the shared memory.
  ByteSpan get_message(const Copy& copy, size_t byte_count) const {
    return copy.memory_offset != kNotInMemory ? ByteSpan(copies_ + copy.memory_offset, byte_count)
                                              : ByteSpan();
  }
  // For a copy that is not in the shared memory.
  Result<Bytes> read_message(const Copy& copy, size_t byte_count) const;
  // For a copy that an earlier process has stored.
  void reserve_copy(const Copy& copy, size_t byte_count);
  void free_copy(const Copy& copy, size_t byte_count);

 private:
  // Returns kNotInMemory if no free range is long enough.
  uint32_t find_free_range(size_t byte_count) const;

  uint8_t* read_buffer_;
  uint8_t* copies_;
  boost::dynamic_bitset<> free_units_;
  OverflowFile file_;
  size_t file_copy_count_ = 0;
};

}  // namespace tandemfs
