#pragma once

// Several writes in one request, which may share their bytes and omit their zeros. The request and
// the intent log hold a batch in the same encoding: the segments, and then the data.

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

#include "base/bytes.h"
#include "base/result.h"

namespace tandemfs {

// One bit for each sector of a block.
using SectorMask = uint8_t;
inline constexpr SectorMask kAllSectors = 0xff;
// In a WriteSegment without data: its whole blocks are no longer needed, and stay allocated. Until
// its next write, each sector may read as zeros or as anything that it has held.
inline constexpr SectorMask kReleasedSectors = 0;

// The sectors that the nonempty range [begin, end) of a block touches.
constexpr SectorMask get_sector_mask(uint64_t begin, uint64_t end) {
  return static_cast<SectorMask>((1U << divide_rounding_up(end, kSectorBytes)) -
                                 (1U << (begin / kSectorBytes)));
}

// Calls `visit(offset_in_block, length)` for each run of sectors.
template <typename Visitor>
void visit_sector_runs(SectorMask sectors, const Visitor& visit) {
  for (unsigned remaining = sectors; remaining != 0;) {
    const int first = std::countr_zero(remaining);
    const int count = std::countr_one(remaining >> first);
    visit(first * kSectorBytes, count * kSectorBytes);
    remaining &= ~0U << (first + count);
  }
}

// Fills whole sectors of the device with a range of the batch's data, followed by zeros.
struct WriteSegment {
  boost::endian::little_uint64_t offset = 0;
  boost::endian::little_uint32_t length = 0;
  boost::endian::little_uint32_t data_offset = 0;
  boost::endian::little_uint32_t data_length = 0;
  // Or kReleasedSectors, or the only sectors to fill in a range of one aligned block.
  SectorMask sectors = kAllSectors;
};

// It does not own its segments or data. The segments must not overlap on the device.
struct WriteBatch {
  static constexpr size_t kMaxSegmentCount = 256;
  static constexpr uint64_t kMaxDataBytes = 512 * kKibibyte;
  static constexpr uint64_t kMaxTotalLength = 3 * kMaxDataBytes;

  // Fails with EINVAL if the batch is malformed, has segments that overlap or exceeds a limit, and
  // with ENOSPC if it ends beyond `device_bytes`.
  static Result<WriteBatch> decode(ByteSpan bytes, uint64_t segment_count, uint64_t device_bytes);

  ByteSpan get_segment_bytes() const {
    return {reinterpret_cast<const uint8_t*>(segments.data()), segments.size_bytes()};
  }
  uint64_t get_encoded_bytes() const { return segments.size_bytes() + data.size(); }

  // Calls `visit(offset, length, prefix)` for each contiguous range of `segment`, which gets the
  // bytes `prefix` and then zeros.
  template <typename Visitor>
  void visit_ranges(const WriteSegment& segment, const Visitor& visit) const {
    ByteSpan rest = data.subspan(segment.data_offset, segment.data_length);
    if (segment.sectors == kAllSectors) {
      visit(segment.offset, segment.length, rest);
      return;
    }
    visit_sector_runs(segment.sectors, [&](uint64_t offset_in_block, uint64_t length) {
      const ByteSpan prefix = rest.first(std::min(length, rest.size()));
      rest = rest.subspan(prefix.size());
      visit(segment.offset + offset_in_block, length, prefix);
    });
  }

  std::span<const WriteSegment> segments;
  ByteSpan data;
};

enum class BatchMode : uint8_t {
  kVolatile,
  // As kVolatile, but may complete only with a durable write of this caller that is in progress,
  // which saves a reply and a wakeup.
  kLazy,
  // The segments share one flush, and a crash may tear any of them.
  kDurable,
};

// Returns a prefix of `bytes` that omits all but fewer than 64 of its trailing zeros.
ByteSpan remove_trailing_zeros(ByteSpan bytes);

}  // namespace tandemfs
