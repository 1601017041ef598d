#pragma once

// A large directory divides each host group into 2^bit_count *time slices*, and the SECONDS of a
// Maildir name select its slice, in rotation. The deliveries of one moment then change a part of
// the buckets whose size does not depend on the directory's. See journal/time-slices.md.
//
// The hash of an existing name never changes, so the count can change only for times that no name
// of the directory has. The schedule lists the count for each period of such times.

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"

namespace tandemfs {

inline constexpr uint64_t kSliceSeconds = 2;
// Leaves 37 keyed bits for the names of one host and time.
inline constexpr uint32_t kMaxSliceBitCount = 9;
inline constexpr size_t kMaxSlicePeriodCount = 16;

// Periods that are not kActive form a *proposal*, which affects no hash until it is accepted.
enum class SlicePeriodState : uint8_t { kActive, kToBeAdded, kToBeRemoved };

// Lasts until the next period. Names before the first have no slices.
struct SlicePeriod {
  uint64_t first_seconds : 48 = 0;
  uint64_t bit_count : 8 = 0;
  SlicePeriodState state : 8 = SlicePeriodState::kActive;

  bool operator==(const SlicePeriod&) const = default;
};

struct SliceSchedule {
  // By ascending first_seconds.
  boost::container::static_vector<SlicePeriod, kMaxSlicePeriodCount> periods;

  // Returns the period of the names with `seconds`, or null.
  const SlicePeriod* find_period(uint64_t seconds) const {
    return find_period_except(seconds, SlicePeriodState::kToBeAdded);
  }
  uint32_t get_bit_count(uint64_t seconds) const {
    const SlicePeriod* period = find_period(seconds);
    return period != nullptr ? period->bit_count : 0;
  }
  // Whether the proposal changes the hashes of the names with `seconds`.
  bool conflicts_with_proposal(uint64_t seconds) const;
  bool has_proposal() const;
  void accept_proposal() { end_proposal(SlicePeriodState::kToBeRemoved); }
  void withdraw_proposal() { end_proposal(SlicePeriodState::kToBeAdded); }

  void append_to(Bytes& image) const;
  // Requires empty `periods`. Returns false if `bytes` is malformed.
  bool decode_from(ByteSpan bytes);

  bool operator==(const SliceSchedule&) const = default;

 private:
  const SlicePeriod* find_period_except(uint64_t seconds, SlicePeriodState skipped_state) const;
  void end_proposal(SlicePeriodState erased_state);
};

}  // namespace tandemfs
