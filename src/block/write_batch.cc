#include "block/write_batch.h"

#include <array>
#include <boost/container/small_vector.hpp>

namespace tandemfs {
namespace {

bool is_valid_segment(const WriteSegment& segment, uint64_t data_bytes) {
  if (segment.sectors == kReleasedSectors) {
    return segment.length != 0 && (segment.offset | segment.length) % kBlockBytes == 0 &&
           (segment.data_offset | segment.data_length) == 0;
  }
  const bool is_whole = segment.sectors == kAllSectors;
  const uint64_t filled_bytes =
      is_whole ? segment.length.value() : std::popcount(segment.sectors) * kSectorBytes;
  return filled_bytes != 0 && (segment.offset | segment.length) % kSectorBytes == 0 &&
         (is_whole || (segment.offset % kBlockBytes == 0 && segment.length == kBlockBytes)) &&
         segment.data_length <= filled_bytes &&
         uint64_t{segment.data_offset} + segment.data_length <= data_bytes;
}

bool has_overlapping_segments(const WriteBatch& batch) {
  using Range = std::pair<uint64_t, uint64_t>;  // Its start and end.
  boost::container::small_vector<Range, 16> ranges;
  for (const WriteSegment& segment : batch.segments) {
    if (segment.sectors == kReleasedSectors) {
      ranges.emplace_back(segment.offset, segment.offset + segment.length);
    }
    batch.visit_ranges(segment, [&](uint64_t offset, uint64_t length, ByteSpan /*prefix*/) {
      ranges.emplace_back(offset, offset + length);
    });
  }
  std::ranges::sort(ranges);
  return std::ranges::adjacent_find(ranges, [](Range left, Range right) {
           return left.second > right.first;
         }) != ranges.end();
}

}  // namespace

Result<WriteBatch> WriteBatch::decode(ByteSpan bytes, uint64_t segment_count,
                                      uint64_t device_bytes) {
  static_assert(alignof(WriteSegment) == 1);
  if (segment_count == 0 || segment_count > kMaxSegmentCount ||
      segment_count * sizeof(WriteSegment) > bytes.size()) {
    return make_error(EINVAL);
  }
  const WriteBatch batch{{reinterpret_cast<const WriteSegment*>(bytes.data()), segment_count},
                         bytes.subspan(segment_count * sizeof(WriteSegment))};
  uint64_t total_length = 0;
  for (const WriteSegment& segment : batch.segments) {
    if (!is_valid_segment(segment, batch.data.size())) {
      return make_error(EINVAL);
    }
    if (segment.offset > device_bytes || segment.length > device_bytes - segment.offset) {
      return make_error(ENOSPC);
    }
    total_length += segment.length;
  }
  if (total_length > kMaxTotalLength || batch.data.size() > kMaxDataBytes ||
      has_overlapping_segments(batch)) {
    return make_error(EINVAL);
  }
  return batch;
}

ByteSpan remove_trailing_zeros(ByteSpan bytes) {
  static constexpr std::array<uint8_t, 64> kZeros{};
  while (bytes.size() >= kZeros.size() &&
         std::memcmp(bytes.last(kZeros.size()).data(), kZeros.data(), kZeros.size()) == 0) {
    bytes = bytes.first(bytes.size() - kZeros.size());
  }
  return bytes;
}

}  // namespace tandemfs
