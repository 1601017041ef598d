#include "block/storage/log_layout.h"

#include <algorithm>

namespace tandemfs {
namespace {

constexpr uint64_t kStripeBytes = kLogLaneCount * kLogStripeUnitBytes;
// Each gap takes this fraction of the file: 256 KiB of the smallest log, and 8 MiB of 512 MiB. No
// shorter range of the file touches two lanes, or a lane and a slot.
constexpr uint64_t kGapDivisor = 64;

static_assert(kMaxLogGroupBytes % kStripeBytes == 0);

uint64_t get_lane_index(uint64_t position) {
  return position / kLogStripeUnitBytes % kLogLaneCount;
}

// Maps the units of a stripe onto one unit. For an offset in the ring, the result is the offset in
// its lane. For an offset in a group, it is that of its parity byte, which it shares only with
// bytes of other lanes.
uint64_t fold_offset(uint64_t offset) {
  return offset / kStripeBytes * kLogStripeUnitBytes + offset % kLogStripeUnitBytes;
}

void xor_block(const uint8_t* __restrict input, uint8_t* __restrict output) {
  for (uint64_t index = 0; index < kBlockBytes; ++index) {
    output[index] ^= input[index];
  }
}

}  // namespace

LogLayout::LogLayout(const LogHeader& header) : ring_bytes_(header.area_bytes) {
  if (header.version <= kLinearLogVersion) {
    return;
  }
  const uint64_t file_bytes = kBlockBytes + header.area_bytes;
  const uint64_t gap_bytes = round_down(file_bytes / kGapDivisor, kBlockBytes);
  ring_bytes_ = round_down(file_bytes - kSlotsEndOffset - kLogLaneCount * gap_bytes, kStripeBytes);
  first_lane_offset_ = kSlotsEndOffset + gap_bytes;
  lane_stride_bytes_ = ring_bytes_ / kLogLaneCount + gap_bytes;
}

uint64_t LogLayout::get_file_offset(uint64_t position) const {
  const uint64_t ring_offset = position % ring_bytes_;
  if (!has_parity()) {
    return first_lane_offset_ + ring_offset;
  }
  return first_lane_offset_ + get_lane_index(position) * lane_stride_bytes_ +
         fold_offset(ring_offset);
}

uint64_t get_lane_parity_bytes(uint64_t group_bytes) {
  return group_bytes / kStripeBytes * kLogStripeUnitBytes +
         std::min(group_bytes % kStripeBytes, kLogStripeUnitBytes);
}

void compute_lane_parity(ByteSpan group, std::span<uint8_t> parity) {
  for (uint64_t index = 0; index < group.size(); index += kBlockBytes) {
    uint8_t* const output = &parity[fold_offset(index)];
    if (index % kStripeBytes < kLogStripeUnitBytes) {
      std::copy_n(&group[index], kBlockBytes, output);
    } else {
      xor_block(&group[index], output);
    }
  }
}

void reconstruct_lane(std::span<uint8_t> group, uint64_t position, uint64_t lane_index,
                      ByteSpan parity) {
  Bytes stored_parity(parity.size());
  compute_lane_parity(group, stored_parity);
  for (uint64_t index = 0; index < group.size(); index += kBlockBytes) {
    if (get_lane_index(position + index) == lane_index) {
      xor_block(&stored_parity[fold_offset(index)], &group[index]);
      xor_block(&parity[fold_offset(index)], &group[index]);
    }
  }
}

}  // namespace tandemfs
