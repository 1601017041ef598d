#pragma once

// The snapshots of one image. Each is a directory that is named after it. One rename makes a
// snapshot appear or vanish: before and after, its directory has the prefix ".incomplete." and the
// name of its capture, and the next change of the catalog deletes such a directory with its
// capture. Each capture has a unique name, so a catalog deletes only what it has created.

#include "cli/settings.h"
#include "cli/snapshot/storage.h"

namespace tandemfs {

struct Snapshot {
  std::string name;
  std::filesystem::path image;
  std::filesystem::file_time_type creation_time;
};

class SnapshotCatalog {
 public:
  // `settings.image` must be set.
  static Result<SnapshotCatalog> open(const Settings& settings);

  // Oldest first.
  std::vector<Snapshot> list_snapshots() const;
  Result<Snapshot> find_snapshot(const std::string& name) const;

  // The snapshot is durable on return, and has every call that returned before this one began.
  Result<Snapshot> create_snapshot(const std::string& name) const;
  // Fails with EBUSY while the snapshot is mounted or checked.
  Status delete_snapshot(const std::string& name) const;

 private:
  SnapshotCatalog(Settings settings, std::filesystem::path directory);

  // Excludes other changes until the result is closed, and finishes those that were interrupted.
  Result<FileDescriptor> begin_change() const;
  Status capture_volume(const std::string& name, const std::filesystem::path& snapshot_image) const;
  Status delete_incomplete_snapshot(const std::string& name) const;
  std::filesystem::path get_incomplete_path(const std::string& name) const;

  Settings settings_;
  std::filesystem::path directory_;
  std::unique_ptr<SnapshotStorage> storage_;
};

}  // namespace tandemfs
