#include "format/slice_schedule.h"

#include <algorithm>
#include <utility>

namespace tandemfs {

const SlicePeriod* SliceSchedule::find_period_except(uint64_t seconds,
                                                     SlicePeriodState skipped_state) const {
  const SlicePeriod* found = nullptr;
  for (const SlicePeriod& period : periods) {
    if (period.first_seconds <= seconds && period.state != skipped_state) {
      found = &period;
    }
  }
  return found;
}

bool SliceSchedule::conflicts_with_proposal(uint64_t seconds) const {
  const SlicePeriod* proposed = find_period_except(seconds, SlicePeriodState::kToBeRemoved);
  return get_bit_count(seconds) != (proposed != nullptr ? proposed->bit_count : 0);
}

bool SliceSchedule::has_proposal() const {
  return std::ranges::any_of(
      periods, [](const SlicePeriod& period) { return period.state != SlicePeriodState::kActive; });
}

void SliceSchedule::end_proposal(SlicePeriodState erased_state) {
  for (SlicePeriod period : std::exchange(periods, {})) {
    if (period.state != erased_state) {
      period.state = SlicePeriodState::kActive;
      periods.push_back(period);
    }
  }
}

void SliceSchedule::append_to(Bytes& image) const {
  for (const SlicePeriod& period : periods) {
    append_struct(image, period);
  }
}

bool SliceSchedule::decode_from(ByteSpan bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(sizeof(SlicePeriod))) {
    const auto period = ByteReader(bytes).read_struct<SlicePeriod>();
    if (!period || periods.size() == kMaxSlicePeriodCount ||
        period->bit_count > kMaxSliceBitCount || period->state > SlicePeriodState::kToBeRemoved ||
        (!periods.empty() && period->first_seconds < periods.back().first_seconds)) {
      return false;
    }
    periods.push_back(*period);
  }
  return true;
}

}  // namespace tandemfs
