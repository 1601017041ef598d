#pragma once

// The files that the block server keeps beside an image.

#include "block/fence_store.h"
#include "block/storage/file.h"

namespace tandemfs {

// IMAGE.log, beside the target if `image_path` is a symbolic link. It exists only while a block
// server runs and after one that did not stop cleanly.
std::filesystem::path get_log_path(const std::filesystem::path& image_path);

// Returns null if the image has no log.
Result<std::unique_ptr<File>> open_log_file(const File& image);

// Replays and removes the image's log, if it has one.
Status recover_image(File& image);

// Keeps the boot id as one decimal line in a file that is replaced atomically.
class FileFenceStore final : public FenceStore {
 public:
  explicit FileFenceStore(std::filesystem::path path) : path_(std::move(path)) {}

  Result<uint64_t> load_boot_id() override;
  Status save_boot_id(uint64_t boot_id) override;

 private:
  std::filesystem::path path_;
};

}  // namespace tandemfs
