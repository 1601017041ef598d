#pragma once

#include "journal/journal_area.h"

namespace tandemfs {

// Reads one lap of a ring that nobody writes, with read-ahead. An unreadable block reads as zeros.
class RingReader {
 public:
  // `area` must outlive the reader.
  RingReader(const JournalArea& area, uint64_t start_position)
      : area_(area),
        limit_position_(start_position + area.get_ring_bytes()),
        buffer_position_(start_position) {}

  uint64_t get_limit_position() const { return limit_position_; }

  // Returns the bytes in the range, truncated at the limit position and valid until the next call.
  // Positions never decrease.
  Task<Result<std::span<uint8_t>>> read_bytes(uint64_t position, uint64_t length);
  // Returns the address of a block in the range that read_bytes has replaced with zeros.
  std::optional<uint64_t> find_unreadable_block(uint64_t position, uint64_t length) const;

 private:
  const JournalArea& area_;
  uint64_t limit_position_;
  uint64_t buffer_position_;
  Bytes buffer_;
  std::set<uint64_t> unreadable_positions_;
  uint64_t read_ahead_bytes_ = 0;
};

}  // namespace tandemfs
