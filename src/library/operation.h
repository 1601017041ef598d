#pragma once

#include <cerrno>
#include <span>

#include "fuse/protocol/batch_ioctl_protocol.h"
#include "library/tandemfs.h"

namespace tandemfs::library {

using Operation = tandemfs_operation;
using Operations = std::span<Operation>;

// The values of Operation::error before it has a result.
inline constexpr int kNeedsRequest = BatchResult::kNeedsRepetition;
inline constexpr int kNeedsSystemCalls = BatchResult::kNeedsSystemCalls;

// Converts the return value of a system call to 0 or errno.
inline int get_error(ssize_t return_value) { return return_value < 0 ? errno : 0; }

}  // namespace tandemfs::library
