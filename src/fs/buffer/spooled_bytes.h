#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace tandemfs {

// Bytes that wait for a caller, or for their turn. All instances of a thread share a fixed amount
// of memory, and beyond it one anonymous temporary file. What that file cannot take at once stays
// in memory.
class SpooledBytes {
 public:
  // The unit of allocation in the file.
  static constexpr size_t kSlotBytes = 32 * kKibibyte;

  explicit SpooledBytes(Bytes bytes);
  SpooledBytes(SpooledBytes&&) = default;
  SpooledBytes& operator=(SpooledBytes&&) = delete;
  ~SpooledBytes();

  Result<Bytes> read_bytes() const;
  // Returns the `byte_count` bytes from offset `slot_index` * kSlotBytes, which must exist.
  Result<Bytes> read_from_slot(size_t slot_index, size_t byte_count) const;

  // The memory of all instances of this thread.
  static uint64_t get_resident_bytes();

 private:
  bool write_slots(const Bytes& bytes);
  void free_slots();

  size_t byte_count_;
  Bytes resident_bytes_;
  std::vector<uint64_t> slot_offsets_;
};

}  // namespace tandemfs
