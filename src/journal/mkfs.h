#pragma once

#include "block/block_device.h"
#include "format/superblock.h"

namespace tandemfs {

// The superblock, the view record and reserved blocks. Zeroing them also removes the signatures
// of most other filesystems.
inline constexpr uint64_t kVolumeHeaderBytes = 64 * kKibibyte;

// A size or count of 0 selects a default that suits the size of the device.
struct FormatOptions {
  uint32_t slot_count = 0;     // The most nodes that can mount the volume at once.
  uint64_t journal_bytes = 0;  // Of each slot's ring.
  uint64_t chunk_bytes = 0;
  uint32_t root_uid = 0;
  uint32_t root_gid = 0;
  bool has_log_area = false;  // For a raw device. Ignored if the area would take over an eighth.
};

// Durably creates an empty volume, whatever the device held. Fails with EINVAL, and writes nothing,
// if `options` is invalid or does not fit the device. An interrupted call leaves no superblock.
Task<Result<Superblock>> format_volume(BlockDevice& device, FormatOptions options);

}  // namespace tandemfs
