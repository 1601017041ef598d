#pragma once

// Reproduces hard links. The copy of a file with several names gets one more, in a directory of the
// destination, which is derived from the source's inode. So no table grows in memory, and later
// runs and other nodes find the same copy.

#include <mutex>

#include "import/target_directory.h"

namespace tandemfs::tree_import {

// Its methods are thread-safe.
class LinkStore {
 public:
  static constexpr const char* kDirectoryName = ".tandemfs-import-links";

  explicit LinkStore(const Entry& destination) : destination_(destination) {}

  // Makes `name` in `directory` a name of the copy of `source`. Returns whether it has changed that
  // name. `filesystem_id` distinguishes the filesystems of the source tree, alike on all machines.
  Result<bool> import_name(const Entry& source, uint64_t filesystem_id,
                           const TargetDirectory& directory, const std::string& name);
  // Requires that no import is using the directory.
  Status remove_directory() const;

 private:
  Result<const TargetDirectory*> open_directory();

  const Entry& destination_;
  std::mutex mutex_;
  std::optional<TargetDirectory> directory_;
};

}  // namespace tandemfs::tree_import
