#pragma once

// A file outside the volume with the last boot id that this host has written to the volume's owner
// record. A volume with a lower one is an earlier copy. An empty `path` disables both functions.

#include "block/storage/file.h"

namespace tandemfs {

// Fails with ESTALE if the file holds a higher id than `boot_id`, which is that of `image`.
Status check_boot_id_file(const std::filesystem::path& path, const File& image, uint64_t boot_id);

// `boot_id` must be durable in the volume. A failure is only logged, because the server must be
// able to restart on a full filesystem.
void update_boot_id_file(const std::filesystem::path& path, uint64_t boot_id);

}  // namespace tandemfs
