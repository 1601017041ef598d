#pragma once

// The storage that captures an image: reflinks, or the program of the setting snapshot_command.

#include <filesystem>

#include "net/event_loop.h"

namespace tandemfs {

// `snapshot_image` is the path at which a snapshot's image is to be readable. Its directory exists.
class SnapshotStorage {
 public:
  // An empty `command` selects reflinks.
  static std::unique_ptr<SnapshotStorage> create(std::filesystem::path image,
                                                 std::vector<std::string> command);
  virtual ~SnapshotStorage() = default;

  // Fails, and says what is needed, if a capture into `directory` cannot work or would endanger the
  // live image.
  virtual Status check_capability(const std::filesystem::path& directory) const = 0;
  // Runs while the writes are held. Cancellation kills its processes.
  virtual Task<Status> capture_image(EventLoop& loop, std::string name,
                                     std::filesystem::path snapshot_image) const = 0;
  // Whether a late capture is killed. Otherwise it must run to its end.
  virtual bool may_cancel_capture() const = 0;
  // Makes a capture durable and readable.
  virtual Status attach_capture(const std::string& name,
                                const std::filesystem::path& snapshot_image) const = 0;
  // Frees what the removal of the snapshot's directory does not. Succeeds if there is nothing.
  virtual Status delete_capture(const std::string& name) const = 0;
};

}  // namespace tandemfs
