#pragma once

// Offline access to an image file or raw device, for mkfs and fsck.

#include <filesystem>
#include <memory>

#include "block/block_device.h"

namespace tandemfs {

enum class ImageAccess : uint8_t { kReadOnly, kExclusive };

// The device's calls block and never suspend. It includes the writes that a block server which
// did not stop cleanly left in its intent log: kReadOnly overlays them and changes no file, and
// kExclusive applies them. Fails with EBUSY while a block server or mkfs has the image open.
//
// kExclusive owns the volume until the device is destroyed, and so also fails with EBUSY if another
// host owns it. Its writes skip the reserved area. It accepts an image whose log is lost.
Result<std::unique_ptr<BlockDevice>> open_image_file(const std::filesystem::path& path,
                                                     ImageAccess access);

// Makes this host the owner of the volume, as if its own block server had been killed. Returns once
// the previous owner can no longer write or acknowledge anything.
Status take_over_image(const std::filesystem::path& path);

// Creates a sparse image of `size_bytes`. Fails with EEXIST if `path` exists.
Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace tandemfs
