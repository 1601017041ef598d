#pragma once

// A message from a node process to its supervisor carries the device of its next mount. One without
// a device says that the process stops on purpose.

#include <optional>

#include "base/file_descriptor.h"

namespace tandemfs {

inline constexpr int kNoDevice = -1;

void send_supervisor_message(int socket, int device);
// Returns nullopt if the peer has closed `socket`.
std::optional<FileDescriptor> receive_supervisor_message(int socket);

}  // namespace tandemfs
