#include "journal/ring_releaser.h"

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

// Well below the distance that RecordReader::verify_end searches.
constexpr uint64_t kMaxIntervalBytes = WriteBatch::kMaxTotalLength / 2;

Counter released_byte_count("journal.released_bytes");

}  // namespace

void RingReleaser::add_record(uint64_t end_position) {
  end_position_ = end_position;
  const uint64_t length = end_position - open_interval_position_;
  if (length < std::clamp(area_.get_ring_bytes() / 32, 4 * kBlockBytes, 256 * kKibibyte)) {
    return;
  }
  // Records or their mirrors reach the start of the ring at each multiple of the mirror distance.
  const bool is_near_ring_start =
      round_down(end_position, area_.get_mirror_distance()) >= previous_interval_position_;
  if (!is_near_ring_start && length <= kMaxIntervalBytes) {
    intervals_.emplace_back(open_interval_position_, end_position);
  }
  previous_interval_position_ = std::exchange(open_interval_position_, end_position);
}

void RingReleaser::release_records(uint64_t position) {
  releasable_position_ = position;
  if (position_limit_ == UINT64_MAX) {
    post_next_release();
  }
}

void RingReleaser::post_next_release() {
  const uint64_t distance = area_.get_mirror_distance();
  while (!intervals_.empty() && intervals_.front().first + distance * 3 / 4 < end_position_) {
    intervals_.pop_front();  // New records are there, or would soon have to wait for the release.
  }
  if (intervals_.empty() || intervals_.front().second > releasable_position_) {
    return;
  }
  const uint64_t position = round_up(intervals_.front().first + kSectorBytes, kBlockBytes);
  const uint64_t length = round_down(intervals_.front().second, kBlockBytes) - position;
  intervals_.pop_front();
  released_byte_count.add(length);
  position_limit_ = position + distance;
  // A release has whole blocks, and `distance` can end in the middle of one.
  const uint64_t mirror_position = round_up(position + distance, kBlockBytes);
  const uint64_t mirror_length =
      round_down(position + distance + length, kBlockBytes) - mirror_position;
  segments_ = {
      WriteSegment{area_.get_ring_address(position), length, 0, 0, kReleasedSectors},
      WriteSegment{area_.get_ring_address(mirror_position), mirror_length, 0, 0, kReleasedSectors}};
  batch = {segments_, {}};
  mode = BatchMode::kLazy;
  device_.post_write(*this);
}

// A failure has failed the device's client, which ends the journal.
void RingReleaser::handle_completion(const Status& status) {
  if (status) {
    position_limit_ = UINT64_MAX;
    post_next_release();
    on_completion_();
  }
}

}  // namespace tandemfs
