#pragma once

// Makes and removes a FUSE mount. It can replace one without uncovering its directory.

#include <vector>

#include "fuse/nodes/mount_root.h"

namespace tandemfs {

struct KernelMount {
  FileDescriptor device;
  MountRoot root;
};

// Returns a mount that is in no namespace, or an empty descriptor with errno set.
FileDescriptor create_detached_mount(int device, mode_t root_type,
                                     const std::vector<std::string>& flags);

// Mounts a new connection on `mount_point`. `flags` can hold "ro" and "noexec".
//
// It replaces a disconnected mount atomically. Before Linux 6.5 it covers that one instead, which
// stays until detach_disconnected_mounts.
Result<KernelMount> create_kernel_mount(const std::filesystem::path& mount_point,
                                        const std::vector<std::string>& flags);

// Unmounts the mount point of `root` lazily for as long as its topmost mount is disconnected.
void detach_disconnected_mounts(const MountRoot& root);

// Whether the kernel has ended the connection of `device`, after an unmount or an abort.
bool has_connection_ended(int device);

}  // namespace tandemfs
