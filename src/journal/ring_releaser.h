#pragma once

// Tells the array which records replay no longer needs. Most are then still only in the block
// server's log and cache, and are never written in place. See journal/released-records.md.
//
// A journal whose header is damaged or stale is read without it, so these stay:
// - the first block of each interval, from which RecordReader::verify_end learns of later records;
// - the intervals at the start of the ring, which is_header_stale reads;
// - all records that the caller has not passed to `release_records`.

#include <deque>

#include "journal/journal_area.h"

namespace tandemfs {

class RingReleaser final : PostedWrite {
 public:
  // `on_completion` is called when get_position_limit has risen.
  RingReleaser(BlockDevice& device, const JournalArea& area, std::function<void()> on_completion)
      : device_(device), area_(area), on_completion_(std::move(on_completion)) {}

  // Call it for each record, in order, before its write starts.
  void add_record(uint64_t end_position);
  // Releases, in the background, the intervals that end by `position`.
  void release_records(uint64_t position);
  // No record may end beyond this, because a release in flight could erase it.
  uint64_t get_position_limit() const { return position_limit_; }

 private:
  void handle_completion(const Status& status) override;
  void post_next_release();

  BlockDevice& device_;
  const JournalArea& area_;
  const std::function<void()> on_completion_;
  std::deque<std::pair<uint64_t, uint64_t>> intervals_;  // Of whole records.
  uint64_t previous_interval_position_ = 0;
  uint64_t open_interval_position_ = 0;
  uint64_t end_position_ = 0;
  uint64_t releasable_position_ = 0;
  uint64_t position_limit_ = UINT64_MAX;
  std::array<WriteSegment, 2> segments_;
};

}  // namespace tandemfs
