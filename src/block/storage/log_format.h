#pragma once

// The intent log's file: one header block, then a ring of groups. A position counts the bytes
// ever written to the ring. A group is a LogGroupHeader and records, padded to whole blocks; a
// record is a LogRecordHeader and its data. See docs/block-protocol.md.

#include <array>

#include "base/checksum.h"
#include "block/storage/file.h"

namespace tandemfs {

inline constexpr std::array<char, 8> kLogMagic = {'t', 'a', 'n', 'd', 'e', 'm', 'l', 'g'};
inline constexpr uint64_t kLogVersion = 1;
// The same layout, for a log that identifies its image by an ImageStamp.
inline constexpr uint64_t kStampedLogVersion = 2;
inline constexpr uint64_t kMaxLogGroupBytes = 2 * kMebibyte;
inline constexpr uint64_t kMinLogBytes = 8 * kMaxLogGroupBytes;

// Lies within one sector, so it is replaced atomically.
struct LogHeader {
  std::array<char, 8> magic = kLogMagic;
  uint64_t checksum = 0;  // Of the fields that follow, with seed 0.
  uint64_t version = kLogVersion;
  uint64_t log_id = 0;  // Random; the seed of the groups' checksums.
  uint64_t ring_bytes = 0;
  uint64_t tail_position = 0;  // The records before it are durable in the image.
  FileId log_file_id;
  FileId image_file_id;
  uint64_t image_bytes = 0;
  // The image's first sector has one of these checksums. They differ while it is rewritten.
  std::array<uint64_t, 2> first_sector_checksums{};
};

// The block server's own sector of an image that starts with kStampedImageSignature. It tells the
// image from an earlier or later copy of itself, onto which the log must not be replayed.
struct ImageStamp {
  uint64_t log_id = 0;
  // The records before it are durable in the image. It is written before the log's tail advances.
  uint64_t position = 0;
};

inline constexpr uint64_t kImageStampOffset = 8 * kKibibyte;
inline constexpr std::string_view kStampedImageSignature = "tandemfs";

inline Result<ImageStamp> read_image_stamp(File& image) {
  std::array<uint8_t, sizeof(ImageStamp)> bytes;
  TRY(image.read(kImageStampOffset, bytes));
  return std::bit_cast<ImageStamp>(bytes);
}

struct LogGroupHeader {
  uint64_t checksum = 0;  // Of the rest of the group, without its padding.
  uint64_t position = 0;
  uint64_t length = 0;  // With this header and without the padding.
};

// In LogRecordHeader::length: the record has no data, and cancels what earlier records wrote to its
// range, which has newer content that is durable in the image.
inline constexpr uint64_t kRevocationFlag = uint64_t{1} << 63;

struct LogRecordHeader {
  uint64_t image_offset = 0;
  uint64_t length = 0;
};

inline uint64_t compute_header_checksum(const LogHeader& header) {
  return compute_checksum(get_struct_bytes(header).subspan(offsetof(LogHeader, version)), 0);
}

inline uint64_t compute_group_checksum(const LogHeader& header, ByteSpan group) {
  return compute_checksum(group.subspan(offsetof(LogGroupHeader, position)), header.log_id);
}

inline Result<uint64_t> read_first_sector_checksum(File& image) {
  std::array<uint8_t, kSectorBytes> sector;
  TRY(image.read(0, sector));
  return compute_checksum(sector, 0);
}

// Calls `transfer(file_offset, part)` for the one or two contiguous parts of a range of the ring.
template <typename Span, typename Transfer>
Status transfer_ring_range(const LogHeader& header, uint64_t position, Span buffer,
                           const Transfer& transfer) {
  const uint64_t ring_offset = position % header.ring_bytes;
  const uint64_t first_bytes = std::min(buffer.size(), header.ring_bytes - ring_offset);
  TRY(transfer(kBlockBytes + ring_offset, buffer.first(first_bytes)));
  return first_bytes == buffer.size() ? Status()
                                      : transfer(kBlockBytes, buffer.subspan(first_bytes));
}

}  // namespace tandemfs
