#pragma once

// The interface between the preload library and a node. See fuse/handlers/control_channel.h.

#include <sys/ioctl.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <string_view>

namespace tandemfs {

inline constexpr std::string_view kControlFileName = "control";

inline constexpr auto kControlPathBytes = [] {
  std::array<char, NAME_MAX + 2 + kControlFileName.size()> bytes{};
  bytes.fill('_');
  constexpr std::string_view kPrefix = ".tandemfs-rename-1";
  kPrefix.copy(bytes.data(), kPrefix.size());
  bytes[NAME_MAX + 1] = '/';
  kControlFileName.copy(&bytes[NAME_MAX + 2], kControlFileName.size());
  return bytes;
}();
// Of a directory's control file. The kernel reports the open of a file to the inotify watches of
// its parent, so the file has a directory of its own.
inline constexpr std::string_view kControlPath{kControlPathBytes.data(), kControlPathBytes.size()};
// Exceeds NAME_MAX, so it is the name of no real file, and other filesystems refuse it.
inline constexpr std::string_view kControlDirectoryName = kControlPath.substr(0, NAME_MAX + 1);

// Whether a change that has failed with `error` may have taken effect. No client repeats it.
constexpr bool is_outcome_unknown(int error) {
  return error == EIO || error == ENOTCONN || error == ECONNABORTED;
}

// Sent to the control file of the source's directory.
struct RenameIoctl {
  // The inode number of a control file that the calling thread has open.
  uint64_t target_control_number = 0;
  uint64_t flags = 0;  // 0 or RENAME_NOREPLACE.
  char source_name[NAME_MAX + 1] = {};
  char target_name[NAME_MAX + 1] = {};
};

inline constexpr unsigned kRenameIoctlCommand = _IOW('t', 0xf5, RenameIoctl);

// The results other than an errno. Only kRenamed has an effect.
enum RenameIoctlResult : int {
  kRenamed = 1,
  kNeedsSystemCall,
};

}  // namespace tandemfs
