#pragma once

// Runs operations by the ioctl of fuse/protocol/batch_ioctl_protocol.h.

#include <optional>

#include "base/file_descriptor.h"
#include "library/operation.h"

namespace tandemfs::library {

struct NodeConnection {
  FileDescriptor control;  // Empty unless a node serves the ioctl for the directory.
  // Reading the umask takes almost half of a caller's CPU time for a put. This earlier value is
  // used for a mode without bits for the group or others, where it can expose nothing.
  std::optional<uint32_t> owner_umask;
  FileDescriptor copy_lock_file{-1};  // Without it, gets use system calls.
  CopyLock copy_lock;
};

FileDescriptor open_control_file(int directory);
// Prepares `node` for gets, if it has a control file.
void create_copy_lock(NodeConnection& node);
// Returns nullopt without procfs.
std::optional<uint32_t> read_umask();

// Gives each operation that has kNeedsRequest a result or kNeedsSystemCalls.
void send_operations(const NodeConnection& node, Operations operations);

}  // namespace tandemfs::library
