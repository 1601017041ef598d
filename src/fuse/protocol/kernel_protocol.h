#pragma once

// Sizes of the FUSE connection, and parts of the protocol that Debian 12's headers predate.

#include "base/bytes.h"

namespace tandemfs {

inline constexpr size_t kMaxFuseWriteBytes = kMebibyte;
// The kernel refuses a read into less than the largest WRITE request with its headers.
inline constexpr size_t kRequestBufferBytes = kMaxFuseWriteBytes + kBlockBytes;

// The control files of ControlChannel have no entry in the node table. Their node ID is their
// directory's with this bit.
inline constexpr uint64_t kControlNodeBit = uint64_t{1} << 63;

// Linux 6.12 has this version, and pins the buffer of a direct read (read_buffer.h).
inline constexpr uint32_t kPinningMinorVersion = 41;

// FUSE_NOTIFY_PRUNE. `count` node IDs follow the structure.
inline constexpr uint32_t kPruneMinorVersion = 45;
inline constexpr int32_t kPruneNotificationCode = 9;
struct PruneNotification {
  uint32_t count = 0;
  uint32_t padding = 0;
  uint64_t spare = 0;
};

// __FMODE_EXEC in the flags of OPEN: the caller is execve.
inline constexpr int kOpenFlagExecute = 0x20;

}  // namespace tandemfs
