#pragma once

// The ioctls of `tandemfs scrub` and `tandemfs usage`. They go to a descriptor of any directory,
// need CAP_SYS_ADMIN, and change nothing. See fs/operations/volume_inspector.h.

#include <sys/ioctl.h>

#include <array>
#include <climits>

#include "fs/locked_range.h"

namespace tandemfs {

struct VolumeLocationIoctl {
  uint64_t directory_address = 0;  // Of the inode.
  uint64_t directory_generation = 0;
  // Both are null-terminated.
  std::array<char, PATH_MAX> key_file{};
  std::array<char, 1024> block_server{};  // Of the node's current session.
};

inline constexpr size_t kMaxLockedRangeCount = 3;

// The reply overwrites it from the start with the content of the ranges.
struct LockedReadIoctl {
  uint64_t range_count = 0;
  std::array<LockedRange, kMaxLockedRangeCount> ranges{};
  std::array<uint8_t, kMaxLockedRangeCount * kBlockBytes> reply_space{};
};

inline constexpr unsigned kVolumeLocationIoctlCommand = _IOR('t', 0xe0, VolumeLocationIoctl);
inline constexpr unsigned kWriteHomeIoctlCommand = _IO('t', 0xe1);
inline constexpr unsigned kLockedReadIoctlCommand = _IOWR('t', 0xe2, LockedReadIoctl);

}  // namespace tandemfs
