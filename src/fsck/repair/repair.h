#pragma once

#include "fsck/fsck.h"

namespace tandemfs {

struct RepairOptions {
  // Restore the superblock from a copy although sector 0 has no magic, as in a foreign image.
  bool restores_missing_superblock = false;
  // Describes known damage to the device. Empty if there is none.
  std::string device_damage;
  // The device has lost durable writes, so the repair verifies the data of every file.
  bool has_lost_writes = false;
  // Gives a volume without a log area one, from its rings. For a raw device.
  bool reserves_log_area = false;
  // The only user with access to lost+found and to inodes whose owner is unknown.
  uint32_t owner_uid = 0;
  uint32_t owner_gid = 0;
  ProgressCallback on_progress = ignore_progress;
  // Called with the description of each change, before the changes are written.
  std::function<void(const std::string& description)> on_change = [](const std::string&) {};
};

struct RepairReport {
  // Whether damage has been corrected. The replay of intact journals does not count.
  bool is_repaired = false;
  uint64_t new_log_area_bytes = 0;  // See RepairOptions::reserves_log_area.
  // Of the repaired volume. If it has errors, the repair has not been written.
  FsckReport check;
};

// Replays the journals of an offline volume and makes it consistent, durably. May be interrupted
// at any point and repeated. Writes nothing if it refuses the volume or errors would remain, except
// the committed redo log of an interrupted repair.
Task<Result<RepairReport>> repair_volume(BlockDevice& device, RepairOptions options);

}  // namespace tandemfs
