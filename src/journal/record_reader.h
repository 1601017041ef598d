#pragma once

#include "journal/journal_area.h"

namespace tandemfs {

// Reads the records of a journal that nobody writes, in order and with read-ahead.
class RecordReader {
 public:
  // Starts at the record that `start` names. `area` must outlive the reader.
  RecordReader(const JournalArea& area, const JournalHeader& start)
      : area_(area),
        next_(start),
        limit_position_(start.start_position + area.get_ring_bytes()),
        buffer_position_(start.start_position) {}

  // A header that starts at the next record.
  const JournalHeader& get_cursor() const { return next_; }

  // Returns the next record, which is valid until the next call, or nullopt if it is absent or
  // torn. Fails with EIO if it is unreadable, or intact and malformed.
  Task<Result<std::optional<RecordBody>>> read_record();

  // Called after read_record has returned nullopt. Fails with EIO if the header or a later record
  // states that the missing one was durable: it has then been damaged, and is not the end of the
  // journal.
  Task<Status> verify_end();

 private:
  // Returns the ring's bytes in the range, truncated at limit_position_. Positions never decrease.
  Task<Result<std::span<uint8_t>>> read_bytes(uint64_t position, uint64_t length);
  Task<Result<std::optional<RecordHeader>>> read_record_header(uint64_t position);
  // Fails if read_bytes has replaced any of the first `length` bytes of the next record with zeros.
  Status check_record_readable(uint64_t length) const;
  std::string describe_next_record() const;

  const JournalArea& area_;
  JournalHeader next_;
  uint64_t limit_position_;  // One whole ring after the start.
  uint64_t buffer_position_;
  Bytes buffer_;
  std::set<uint64_t> unreadable_positions_;
  uint64_t read_ahead_bytes_ = 0;
};

}  // namespace tandemfs
