#pragma once

// Gives freed space back to the array, so that a sparse image or a thin device shrinks.
//
// A discard is as dangerous as a write of file data, and is allowed in the same case: to units
// that are free and could be reserved for data now, under their region's lock. That excludes chunk
// headers, and free units among inodes or pages, whose tombstones replay needs. A node that fails
// in a discard is fenced, which waits for the request, before the lock is reassigned.
//
// Space that is reused within the delay is never discarded. The queue is in memory only: what a
// crashed node had queued stays allocated in the image until it is used and freed again, or until
// the filesystem under the image is full.

#include "fs/allocation/context.h"

namespace tandemfs {

class Discarder {
 public:
  explicit Discarder(AllocationContext& session) : session_(session) {}

  // Discards each chunk's free space once it has been unchanged for the delay. Cancel it only with
  // the session, since the region's lock must not be released while a discard is in flight.
  Task<> discard_continuously();
  // Discards without delay, for about `duration` at most. Call it once, before an unmount.
  Task<> discard_remaining(Duration duration);
  // Starts to discard the free space of all regions, queued or not. A node loses its queue only
  // with its admission, so this runs at most once for each view.
  void start_volume_discard();

 private:
  Task<> discard_until(Instant deadline);
  Task<> discard_used_regions();
  // Pauses in proportion to the time since `start_time`.
  Task<> pause_after_discard(Instant start_time);
  // Takes the first chunk from `first_chunk` on that last changed before `change_limit`, and
  // discards it. Returns its index, or nullopt if there is none.
  Task<std::optional<uint64_t>> discard_next_chunk(uint64_t first_chunk, Instant change_limit);

  AllocationContext& session_;
  Event has_finished_;
  uint32_t volume_discard_epoch_ = 0;
  bool is_discarding_volume_ = false;
};

}  // namespace tandemfs
