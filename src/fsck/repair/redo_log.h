#pragma once

// Makes the writes of a repair atomic. The log occupies the rings of the journals, which are all
// closed, and is committed by a write of sector 1.

#include "format/superblock.h"
#include "fsck/overlay_device.h"
#include "fsck/progress.h"

namespace tandemfs {

// Fails with ENOSPC if `sectors` do not fit in the log.
Status check_redo_log_capacity(const Superblock& superblock, const OverlayDevice::Sectors& sectors);

// Durably logs `sectors`, except the superblock. Requires an erased log.
Task<Status> write_redo_log(BlockDevice& device, const Superblock& superblock,
                            const OverlayDevice::Sectors& sectors);

// Durably performs the logged writes. Returns false, and writes nothing, unless the log is
// committed and intact.
Task<Result<bool>> apply_redo_log(BlockDevice& device, const Superblock& superblock,
                                  const ProgressCallback& on_progress);

Task<Status> erase_redo_log(BlockDevice& device);

}  // namespace tandemfs
