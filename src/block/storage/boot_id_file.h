#pragma once

// A file outside the volume with the last boot id that this host has written to the volume's owner
// record. A volume with a lower one is an earlier copy. Each incarnation has its own file.
// An empty `path` disables both functions.

#include "block/storage/volume_ownership.h"

namespace tandemfs {

// Fails with ESTALE if the file holds a higher id than `image`, unless a takeover has just replaced
// a corrupt owner record, whose id is unknown.
Status check_boot_id_file(const std::filesystem::path& path, const File& image,
                          VolumeOwnership& ownership);

// `boot_id` must be durable in the volume.
Status update_boot_id_file(const std::filesystem::path& path, uint64_t boot_id);

}  // namespace tandemfs
