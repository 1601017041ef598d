#pragma once

// One record from its first transaction until it is durable.

#include "journal/journal_area.h"
#include "journal/write_back.h"

namespace tandemfs {

struct RecordEntry : HomeUpdate {
  SharedBytes base;  // Of a page: its image before this record, or null.
  // For data only.
  uint64_t inode_address = 0;
  uint64_t data_epoch = 0;
  bool goes_home_with_record = false;
  uint64_t encoded_offset = 0;  // Of its content in the record.

  uint64_t get_max_encoded_bytes() const { return is_data ? kEncodedBlockBytes : content->size(); }
};

// The end of a record in the journal.
struct Boundary {
  uint64_t sequence = 0;
  uint64_t position = 0;
};

struct PendingRecord {
  // Sets `encoded` and the changed sectors of the pages. `header` needs its journal id and its two
  // sequences.
  void encode(RecordHeader header, const JournalArea& area);
  // Returns the request that writes `part` of `encoded`, whose segments it stores in `segments`.
  // It also writes home the new blocks within `part`, and marks them as needing no other write.
  WriteBatch make_batch(const JournalArea::RingPart& part, bool has_mirror,
                        std::vector<WriteSegment>& segments);
  void clear();

  std::vector<RecordEntry> entries;
  uint64_t max_body_bytes = 0;
  Instant commit_deadline;
  Instant issue_time;
  Boundary checkpoint;  // That it states.
  Bytes encoded;
  uint32_t pending_write_count = 0;
  WaitQueue durability_waiters;
};

}  // namespace tandemfs
