#pragma once

// The storage that captures an image: reflinks, or the program of the setting snapshot_command.

#include <filesystem>

#include "block/block_client.h"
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
  // Does what needs no hold, until the rest fits `hold_timeout` if that is possible. The result is
  // that rest, which must run to its end: a program such as lvcreate suspends the storage, and only
  // it resumes that.
  using Capture = std::function<Task<Status>()>;
  virtual Task<Result<Capture>> prepare_capture(EventLoop& loop, BlockClient& client,
                                                std::string name,
                                                std::filesystem::path snapshot_image,
                                                Duration hold_timeout) const = 0;
  // Makes a capture durable and readable.
  virtual Status attach_capture(const std::string& name,
                                const std::filesystem::path& snapshot_image) const = 0;
  // Frees what the removal of the snapshot's directory does not. Succeeds if there is nothing.
  virtual Status delete_capture(const std::string& name) const = 0;
};

}  // namespace tandemfs
