#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "block/block_device.h"
#include "fsck/progress.h"

namespace tandemfs {

// Blocks of one file that are unreadable or differ from their checksums.
struct DataDamage {
  uint64_t first_offset = 0;
  uint64_t block_count = 0;
  const char* lost_data_description = nullptr;  // If set, it replaces those two.
  std::vector<std::string> paths;               // Empty if the file is not reachable from the root.
};

struct DataReport {
  std::map<uint64_t, DataDamage> damaged_files;  // By inode address.
  // Files of format 1 or 2 with blocks that no checksum covers.
  uint64_t unverified_file_count = 0;
};

struct FsckReport {
  static constexpr size_t kMaxMessageCount = 1000;

  // The first kMaxMessageCount inconsistencies. Empty if and only if the volume is consistent.
  std::vector<std::string> errors;
  uint64_t error_count = 0;
  // The indexes of the chunks whose header or summary something contradicts.
  std::set<uint64_t> inconsistent_chunks;

  uint64_t file_count = 0;       // Linked inodes other than directories.
  uint64_t directory_count = 0;  // Linked directories, including the root.
  uint64_t orphan_count = 0;
  // The three sum to the size of all chunks.
  uint64_t used_bytes = 0;      // Inodes, pages, file data and the headers of chunks in use.
  uint64_t reserved_bytes = 0;  // In reservations and free queues.
  uint64_t free_bytes = 0;
  uint32_t unreplayed_journal_count = 0;

  DataReport data;  // Only from check_volume_and_data. Damaged data is no inconsistency.
};

// Checks an offline volume as it will be after replay of all journals, and never writes to it.
// Fails if the device cannot be read or has no valid superblock; other damage is in the report.
// The inodes at `unnamed_addresses`, which ascend, count as having a name that is reachable.
Task<Result<FsckReport>> check_volume(BlockDevice& device,
                                      ProgressCallback on_progress = ignore_progress,
                                      std::span<const uint64_t> unnamed_addresses = {});
// Also reads the data of every file.
Task<Result<FsckReport>> check_volume_and_data(BlockDevice& device,
                                               ProgressCallback on_progress = ignore_progress);

}  // namespace tandemfs
