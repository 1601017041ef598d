#pragma once

#include <filesystem>

#include "base/file_descriptor.h"

namespace tandemfs {

inline constexpr uint32_t kMaxMountPointCount = 64;

// Whether `path` is a FUSE mount whose daemon has exited, or exits during this call.
bool is_disconnected_mount(const std::filesystem::path& path);

// Returns the canonical path of `file` without a path walk, or an empty one.
std::filesystem::path read_descriptor_path(const FileDescriptor& file);

// Sets the immutable attribute of the directory `path`, so that it takes no file while nothing is
// mounted on it. Leaves the root of a mount unchanged, but changes the directory under autofs or a
// disconnected mount. Fails if the directory is not empty.
Status protect_mount_point(const std::filesystem::path& path);

// Returns an O_PATH descriptor, or an empty one. Follows no symbolic link. `flags` combines further
// RESOLVE_ values of openat2.
FileDescriptor resolve_path(const FileDescriptor& directory, const std::filesystem::path& path,
                            uint64_t flags = 0);

// Returns an O_PATH descriptor of a node that the kernel holds, or an empty one. `mount` is a
// descriptor of its mount, without O_PATH. Needs CAP_DAC_READ_SEARCH.
FileDescriptor open_node(const FileDescriptor& mount, uint64_t node_id);

// Leads the daemon's helper threads to the root of one of its mounts. It keeps no descriptor, which
// would keep the connection after umount.
class MountRoot {
 public:
  MountRoot() = default;
  // Requires a canonical `mount_point`, whose walk sends no request.
  MountRoot(std::filesystem::path mount_point, const FileDescriptor& root);
  MountRoot(std::filesystem::path mount_point, dev_t device)
      : mount_point_(std::move(mount_point)), device_(device) {}

  // `connection` is the mount's descriptor of /dev/fuse, which open_root needs.
  void set_connection(int connection) { connection_ = connection; }

  // Returns an O_PATH descriptor of a new mount of the filesystem, or an empty one. That mount
  // needs no path, has no mounts below it, and makes no other one busy. It lasts until the calling
  // thread exits, so that must be a helper thread.
  FileDescriptor open_root() const;
  // Returns an O_PATH descriptor, which is empty if the mount point leads to another filesystem.
  FileDescriptor open_mount_point() const;
  dev_t get_device_number() const { return device_; }
  const std::filesystem::path& get_mount_point() const { return mount_point_; }
  // Whether any process has a tandemfs mount on the mount point. Does not make that mount busy.
  bool is_in_mount_table() const;
  // Unmounts lazily. `root` is a result of open_mount_point.
  static void detach_mount(const FileDescriptor& root);

 private:
  std::filesystem::path mount_point_;
  dev_t device_ = 0;
  int connection_ = -1;
};

}  // namespace tandemfs
