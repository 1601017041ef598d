#pragma once

// The intent log's file: one header block, and a ring of groups (log_layout.h). A position counts
// the bytes ever written to the ring. A group is a LogGroupHeader, records and the ByteParity of
// both, padded to whole blocks; a record is a LogRecordHeader and its data. See
// docs/block-protocol.md.

#include <array>

#include "base/bit_correction.h"
#include "base/byte_parity.h"
#include "base/checksum.h"
#include "block/storage/reserved_area.h"

namespace tandemfs {

inline constexpr std::array<char, 8> kLogMagic = {'t', 'a', 'n', 'd', 'e', 'm', 'l', 'g'};
inline constexpr uint64_t kLogVersion = 4;
// Up to this version, the ring fills the file after the header, and there is no parity slot.
inline constexpr uint64_t kLinearLogVersion = 3;
// It identifies its image by file ids and the first sector's checksum, and later ones by the stamp.
inline constexpr uint64_t kUnstampedLogVersion = 1;
inline constexpr uint64_t kMaxLogGroupBytes = 2 * kMebibyte;
inline constexpr uint64_t kMinLogBytes = 8 * kMaxLogGroupBytes;

// Lies within one sector, so it is replaced atomically.
struct LogHeader {
  std::array<char, 8> magic = kLogMagic;
  uint64_t checksum = 0;  // Of the fields that follow, with seed 0.
  uint64_t version = kLogVersion;
  uint64_t log_id = 0;         // Random; the seed of the groups' checksums.
  uint64_t area_bytes = 0;     // The size of the file without the header's block.
  uint64_t tail_position = 0;  // The records before it are durable in the image.
  FileId log_file_id;          // Only in kUnstampedLogVersion.
  FileId image_file_id;        // Only in kUnstampedLogVersion.
  uint64_t image_bytes = 0;
  // The image's stamp has one of these. They differ while it changes. In kUnstampedLogVersion,
  // they are checksums of the image's first sector.
  std::array<uint64_t, 2> run_ids{};
};

// In the second sector of the header's block. An invalid group before head_position is damaged, and
// not torn. It is written with the header, and in a log without parity also after each group.
struct LogCommitRecord {
  uint64_t checksum = 0;  // Of head_position, seeded with the log id.
  uint64_t head_position = 0;

  bool operator==(const LogCommitRecord&) const = default;
};

inline constexpr uint64_t kLogCommitRecordOffset = kSectorBytes;

inline LogCommitRecord make_commit_record(uint64_t log_id, uint64_t head_position) {
  return {compute_checksum(get_struct_bytes(head_position), log_id), head_position};
}

// Starts a parity slot. The groups before `position` were durable when it was written.
struct ParityDescriptor {
  uint64_t checksum = 0;  // Of the other fields, seeded with the run id, so a restart voids it.
  uint64_t position = 0;
  uint64_t group_bytes = 0;  // With the padding.

  bool operator==(const ParityDescriptor&) const = default;
};

inline ParityDescriptor make_parity_descriptor(uint64_t run_id, uint64_t position,
                                               uint64_t group_bytes) {
  const std::array fields = {position, group_bytes};
  return {compute_checksum(get_struct_bytes(fields), run_id), position, group_bytes};
}

// Tells the image from an earlier or later copy of itself, onto which the log must not be replayed.
// Version 2 of the log leaves the last four fields zero.
struct ImageStamp {
  uint64_t log_id = 0;
  uint64_t tail_position = 0;  // Durable here before the log's own tail advances.
  uint64_t head_position = 0;  // The log was durable up to it when the stamp was written.
  // Random for each start of a server. 0 if the image is complete without a log.
  uint64_t run_id = 0;
  uint64_t sync_count = 0;  // Rises with each sync of the image.
  uint64_t checksum = 0;    // Of the other fields. Earlier releases leave it zero.
};

inline uint64_t compute_stamp_checksum(const ImageStamp& stamp) {
  return compute_checksum(get_struct_bytes(stamp).first(offsetof(ImageStamp, checksum)), 0);
}

// Whether `stamp` is corrupt or blank. An image that has never had a log has a blank one too.
inline bool is_stamp_lost(const ImageStamp& stamp) {
  return stamp.checksum == 0 ? stamp.log_id == 0 : stamp.checksum != compute_stamp_checksum(stamp);
}

// Corrects one wrong bit.
inline Result<ImageStamp> read_image_stamp(File& image) {
  const auto stored = TRY(read_sector_struct<ImageStamp>(image, kImageStampOffset));
  const auto is_valid = [](const ImageStamp& stamp) {
    return stamp.checksum == compute_stamp_checksum(stamp);
  };
  return correct_bit(stored, "the image's stamp", is_valid).value_or(stored);
}

inline Status write_image_stamp(File& image, ImageStamp stamp, Durability durability) {
  stamp.checksum = compute_stamp_checksum(stamp);
  return write_sector_struct(image, kImageStampOffset, stamp, durability);
}

struct LogGroupHeader {
  uint64_t checksum = 0;  // Of the rest of the group, without its padding.
  uint64_t position = 0;
  uint64_t length = 0;  // With this header and without the padding.
};

// In LogRecordHeader::length: the record has no data, and cancels what earlier records wrote to its
// range, which has newer content that is durable in the image.
inline constexpr uint64_t kRevocationFlag = uint64_t{1} << 63;

// In LogRecordHeader::length: the record has no data, and its image_offset is the least sync count
// of an image that holds the writes which have bypassed the log so far.
inline constexpr uint64_t kSyncCountFlag = uint64_t{1} << 62;

// In LogRecordHeader::length: the data is an encoded WriteBatch of `image_offset` segments. It is
// padded to a multiple of sizeof(LogRecordHeader).
inline constexpr uint64_t kBatchFlag = uint64_t{1} << 61;

struct LogRecordHeader {
  uint64_t image_offset = 0;
  uint64_t length = 0;
};

// The parity is a part of the padding, which always has room for it.
static_assert(sizeof(LogRecordHeader) == 2 * sizeof(ByteParity) &&
              sizeof(LogGroupHeader) % sizeof(LogRecordHeader) == sizeof(ByteParity));

inline uint64_t compute_header_checksum(const LogHeader& header) {
  return compute_checksum(get_struct_bytes(header).subspan(offsetof(LogHeader, version)), 0);
}

inline bool has_valid_checksum(const LogHeader& header) {
  return header.magic == kLogMagic && header.checksum == compute_header_checksum(header);
}

// A log area that holds no log starts with this block. Zeros would not tell it from a lost header.
inline Bytes encode_empty_log_header() {
  LogHeader header;
  header.checksum = compute_header_checksum(header);
  Bytes block;
  append_struct(block, header);
  block.resize(kBlockBytes);
  return block;
}

inline bool is_empty_log_header(const LogHeader& header) {
  return has_valid_checksum(header) && header.area_bytes == 0;
}

inline uint64_t compute_group_checksum(const LogHeader& header, ByteSpan group) {
  return compute_checksum(group.subspan(offsetof(LogGroupHeader, position)), header.log_id);
}

}  // namespace tandemfs
