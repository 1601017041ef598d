#pragma once

// Operations on the volume of an image that no block server has open.

#include <filesystem>

#include "journal/mkfs.h"

namespace tandemfs {

struct MkfsOptions {
  std::string image_path;
  uint64_t size_bytes = 0;  // 0 keeps the size of an existing image.
  FormatOptions format;
  bool should_overwrite = false;
};

// Creates the image if it is absent, and removes it again on failure. The root directory belongs
// to the calling user.
Result<Superblock> format_image(MkfsOptions options);

// Ignores the intent log, so the size and the features may be outdated.
Result<Superblock> read_image_superblock(const std::filesystem::path& path);

Result<uint64_t> read_image_incarnation(const std::filesystem::path& path,
                                        const Superblock& superblock);

// Durably gives the volume a new incarnation, above `previous_incarnation`, and returns it.
Task<Result<uint64_t>> assign_incarnation(BlockDevice& device, uint64_t previous_incarnation);

// Fails only if the image can be read and is shorter than its valid superblock states.
Status require_whole_volume(const std::filesystem::path& path);

// Prefixes the error of `result`, if any, with the image's path.
template <typename T>
Result<T> add_image_context(const std::filesystem::path& path, Result<T> result) {
  if (!result) {
    result.error().message = path.string() + ": " + result.error().to_string();
  }
  return result;
}

}  // namespace tandemfs
