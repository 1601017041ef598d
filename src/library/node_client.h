#pragma once

// Runs operations by the ioctl of fuse/protocol/batch_ioctl_protocol.h.

#include "base/file_descriptor.h"
#include "library/operation.h"

namespace tandemfs::library {

// Returns an empty descriptor unless a node serves the ioctl for `directory`.
FileDescriptor open_control_file(int directory);

// Gives each operation that has kNeedsRequest a result or kNeedsSystemCalls.
void send_operations(const FileDescriptor& control, Operations operations);

}  // namespace tandemfs::library
