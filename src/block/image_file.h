#pragma once

// Offline access to an image file or raw device, for mkfs and fsck.

#include <filesystem>
#include <memory>

#include "block/block_device.h"
#include "block/storage/host_fence.h"
#include "format/log_area.h"

namespace tandemfs {

enum class ImageAccess : uint8_t {
  kReadOnly,
  kSnapshot,  // As kReadOnly, for a copy whose owner record names the owner of the original.
  kExclusive,
  kSalvage,  // As kExclusive, but accepts an intent log that is missing or corrupt.
};

class OfflineImage : public BlockDevice {
 public:
  // Describes the damage that ImageAccess::kSalvage or `restores_stamp` has accepted. Empty if
  // there is none.
  virtual const std::string& get_log_damage() const = 0;
  // Whether that damage may include committed writes.
  virtual bool has_lost_writes() const = 0;
  // Lets the reads of concurrent tasks overlap at the disk. They then suspend, and complete in the
  // order of their calls. Requires ImageAccess::kReadOnly.
  virtual void start_read_threads() = 0;
  virtual bool is_raw_device() const = 0;
};

struct LogRecoveryOptions {
  bool restores_stamp = false;  // See LogReader::open.
  // Called if the superblock is invalid, with a device that lacks the log's writes.
  std::function<Result<LogArea>(BlockDevice&)> find_log_area;
};

// The device's calls block and never suspend. It includes the writes that a block server which
// did not stop cleanly left in its intent log. Fails with EBUSY while a block server or mkfs has
// the image open.
//
// kExclusive owns the volume until the device is destroyed, and so also fails with EBUSY if another
// host owns it. The first write, flush or discard applies the log. A device that is destroyed
// before one leaves every byte of both files as it was. Writes skip the reserved area.
Result<std::unique_ptr<OfflineImage>> open_image_file(const std::filesystem::path& path,
                                                      ImageAccess access,
                                                      const LogRecoveryOptions& options = {});

// Makes this host the owner of the volume, as if its own block server had been killed. Returns once
// the previous owner can no longer write or acknowledge anything. Fails with EBUSY unless that host
// can be fenced, by its reservation or else by `fence_host`.
Status take_over_image(const std::filesystem::path& path, const HostFenceFunction& fence_host = {});

// Creates a sparse image of `size_bytes`. Fails with EEXIST if `path` or its intent log exists.
Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace tandemfs
