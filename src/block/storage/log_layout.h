#pragma once

// Where the intent log's bytes are in its file.
//
// A commit is one flush, so an invalid last group may be torn, or durable and damaged since. The
// layout makes the difference irrelevant: the ring is striped over kLogLaneCount distant lanes, and
// each commit also writes the XOR of the group's lanes into a parity slot. Damage to one lane of a
// durable group is then corrected, and a group that cannot be corrected was never durable.
//
// Commits alternate between two slots, so a torn commit leaves the parity of its predecessor
// intact. A slot's descriptor also states that all earlier groups are durable.
//
//   header | slot 0 | slot 1 | gap | lane 0 | gap | lane 1 | gap | lane 2 | gap | lane 3

#include "block/storage/log_format.h"

namespace tandemfs {

inline constexpr uint64_t kLogLaneCount = 4;
// The parity of a group of up to this size is a copy of it.
inline constexpr uint64_t kLogStripeUnitBytes = 64 * kKibibyte;
inline constexpr uint64_t kParitySlotCount = 2;
// A block for the ParityDescriptor, and then the parity.
inline constexpr uint64_t kParitySlotBytes = kBlockBytes + kMaxLogGroupBytes / kLogLaneCount;
inline constexpr uint64_t kSlotsEndOffset = kBlockBytes + kParitySlotCount * kParitySlotBytes;

class LogLayout {
 public:
  // A log of a version with lanes must have at least kMinLogBytes.
  explicit LogLayout(const LogHeader& header);

  bool has_parity() const { return lane_stride_bytes_ != 0; }
  uint64_t get_ring_bytes() const { return ring_bytes_; }
  uint64_t get_gap_bytes() const { return lane_stride_bytes_ - ring_bytes_ / kLogLaneCount; }
  uint64_t get_file_offset(uint64_t position) const;
  static uint64_t get_slot_offset(uint64_t slot_index) {
    return kBlockBytes + slot_index * kParitySlotBytes;
  }

  // Calls `visit(file_offset, part)` for each contiguous part of a range of the ring.
  template <typename Span, typename Visitor>
  Status visit_ring_range(uint64_t position, Span buffer, const Visitor& visit) const {
    const uint64_t unit_bytes = has_parity() ? kLogStripeUnitBytes : ring_bytes_;
    while (!buffer.empty()) {
      const uint64_t part_bytes = std::min(buffer.size(), unit_bytes - position % unit_bytes);
      TRY(visit(get_file_offset(position), buffer.first(part_bytes)));
      position += part_bytes;
      buffer = buffer.subspan(part_bytes);
    }
    return {};
  }

 private:
  uint64_t ring_bytes_;
  uint64_t first_lane_offset_ = kBlockBytes;
  uint64_t lane_stride_bytes_ = 0;
};

// In these functions, a group includes its padding to whole blocks.
uint64_t get_lane_parity_bytes(uint64_t group_bytes);

// `parity` has get_lane_parity_bytes(group.size()) bytes.
void compute_lane_parity(ByteSpan group, std::span<uint8_t> parity);

// Replaces the bytes of `group` that lie in lane `lane_index` with those that `parity` implies.
void reconstruct_lane(std::span<uint8_t> group, uint64_t position, uint64_t lane_index,
                      ByteSpan parity);

}  // namespace tandemfs
