#pragma once

#include "journal/ring_reader.h"

namespace tandemfs {

// Reads the records of a journal that nobody writes, in order, each from its first intact copy.
class RecordReader {
 public:
  // Starts at the record that `start` names. `area` must outlive the reader.
  RecordReader(const JournalArea& area, const JournalHeader& start)
      : area_(area),
        next_(start),
        ring_(area, start.start_position),
        mirrors_(area, start.start_position + area.get_mirror_distance()) {}

  // A header that starts at the next record.
  const JournalHeader& get_cursor() const { return next_; }

  // Returns the next record, which is valid until the next call, or nullopt if it is absent or
  // torn. Fails with EIO if every copy is unreadable, or if it is intact and malformed.
  Task<Result<std::optional<RecordBody>>> read_record();

  // Called after read_record has returned nullopt. Fails with EIO if the header or a later record
  // states that the missing one was durable: it has then been damaged, and is not the end of the
  // journal.
  Task<Status> verify_end();

 private:
  // One copy of the next record.
  struct RecordCopy {
    std::optional<RecordHeader> header;  // Set if the copy is intact.
    ByteSpan bytes;
    std::optional<uint64_t> unreadable_address;
  };

  Task<Result<RecordCopy>> read_copy(RingReader& reader, uint64_t position) const;
  std::string describe_next_record() const;

  const JournalArea& area_;
  JournalHeader next_;
  RingReader ring_;
  RingReader mirrors_;
};

}  // namespace tandemfs
