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
Result<std::unique_ptr<BlockDevice>> open_image_file(const std::filesystem::path& path,
                                                     ImageAccess access);

// Creates a sparse image of `size_bytes`. Fails with EEXIST if `path` exists.
Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace tandemfs
