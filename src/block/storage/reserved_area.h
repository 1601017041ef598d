#pragma once

// The two blocks of a volume that belong to the block server. See docs/block-protocol.md.

#include "block/storage/file.h"

namespace tandemfs {

inline constexpr std::string_view kVolumeSignature = "tandemfs";
inline constexpr uint64_t kReservedAreaBegin = 8 * kKibibyte;
inline constexpr uint64_t kReservedAreaEnd = 16 * kKibibyte;
inline constexpr uint64_t kImageStampOffset = kReservedAreaBegin;
inline constexpr uint64_t kClaimTokenOffset = kReservedAreaBegin + kSectorBytes;
inline constexpr uint64_t kRunProgressOffset = kReservedAreaBegin + 2 * kSectorBytes;
inline constexpr uint64_t kReservationKeyOffset = kReservedAreaBegin + 3 * kSectorBytes;
// Changes while an owner replays its log or stops, so that a standby does not take it for silent.
inline constexpr uint64_t kReplayProgressOffset = kReservedAreaBegin + 4 * kSectorBytes;
// In a block of its own, because a device with 4 KiB sectors rewrites a block whole.
inline constexpr uint64_t kOwnerRecordOffset = kReservedAreaBegin + kBlockBytes;
// Replaces kClaimTokenOffset on a volume with a log area, which no earlier release serves. A host
// that does not own the volume writes the token, possibly late, and must not undo the log's stamp.
inline constexpr uint64_t kSeparateClaimTokenOffset = 56 * kKibibyte;
// From the claim token to the record of the owner that may have writes in flight.
inline constexpr uint64_t kWriterRecordDistance = 4 * kSectorBytes;

template <PackedStruct T>
Result<T> read_sector_struct(File& file, uint64_t offset) {
  std::array<uint8_t, sizeof(T)> bytes;
  TRY(file.read(offset, bytes));
  return std::bit_cast<T>(bytes);
}

// Pads `value` with zeros to one sector.
template <PackedStruct T>
Status write_sector_struct(File& file, uint64_t offset, const T& value, Durability durability) {
  static_assert(sizeof(T) <= kSectorBytes);
  std::array<uint8_t, kSectorBytes> sector{};
  std::memcpy(sector.data(), &value, sizeof(T));
  return file.write(offset, sector, durability);
}

}  // namespace tandemfs
