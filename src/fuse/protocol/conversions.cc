#include "fuse/protocol/conversions.h"

#include <unistd.h>

#include <algorithm>
#include <climits>

#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

timespec convert_to_timespec(int64_t time_ns) {
  const int64_t seconds = time_ns / kNanosecondsPerSecond;
  const int64_t remainder_ns = time_ns % kNanosecondsPerSecond;
  return remainder_ns < 0 ? timespec{seconds - 1, remainder_ns + kNanosecondsPerSecond}
                          : timespec{seconds, remainder_ns};
}

// Clamps to the years 1677 to 2262, as local filesystems clamp to their own range.
int64_t convert_to_nanoseconds(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         time.tv_nsec;
}

}  // namespace

struct stat convert_to_stat(const Attributes& attributes) {
  struct stat result{};
  result.st_ino = attributes.id.number;
  result.st_mode = attributes.mode;
  result.st_nlink = attributes.link_count;
  result.st_uid = attributes.uid;
  result.st_gid = attributes.gid;
  result.st_rdev = attributes.device_number;
  result.st_size = static_cast<off_t>(attributes.size);
  // Programs size their buffers by st_blksize, and each read or write is a request.
  result.st_blksize = S_ISREG(attributes.mode) ? 64 * kKibibyte : kBlockBytes;
  if (attributes.is_large_directory) {
    result.st_blksize = 256 * kKibibyte;  // glibc's readdir otherwise asks for 32 KiB.
  }
  result.st_blocks = static_cast<blkcnt_t>(attributes.allocated_bytes / S_BLKSIZE);
  result.st_atim = convert_to_timespec(attributes.access_time_ns);
  result.st_mtim = convert_to_timespec(attributes.modification_time_ns);
  result.st_ctim = convert_to_timespec(attributes.change_time_ns);
  return result;
}

struct statvfs convert_to_statvfs(const VolumeStatistics& statistics) {
  struct statvfs result{};
  result.f_bsize = kBlockBytes;
  result.f_frsize = kBlockBytes;
  result.f_blocks = statistics.total_bytes / kBlockBytes;
  result.f_bfree = statistics.free_bytes / kBlockBytes;
  result.f_bavail = result.f_bfree;
  result.f_files = statistics.used_inode_count + statistics.free_inode_count;
  result.f_ffree = statistics.free_inode_count;
  result.f_namemax = NAME_MAX;
  return result;
}

AttributeChanges convert_to_attribute_changes(const struct stat& values, int field_mask,
                                              bool has_file_handle) {
  const auto has_field = [&](int field) { return (field_mask & field) != 0; };
  const auto convert_time = [&](int now_field, const timespec& time) {
    return has_field(now_field) ? AttributeChanges::kCurrentTime : convert_to_nanoseconds(time);
  };
  AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) {
    changes.mode = values.st_mode & ALLPERMS;
  }
  if (has_field(FUSE_SET_ATTR_UID)) {
    changes.uid = values.st_uid;
  }
  if (has_field(FUSE_SET_ATTR_GID)) {
    changes.gid = values.st_gid;
  }
  if (has_field(FUSE_SET_ATTR_SIZE)) {
    changes.size = values.st_size;
    changes.is_open_for_writing = has_file_handle;
  }
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.access_time_ns = convert_time(FUSE_SET_ATTR_ATIME_NOW, values.st_atim);
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.modification_time_ns = convert_time(FUSE_SET_ATTR_MTIME_NOW, values.st_mtim);
  }
  return changes;
}

int get_access_mask(int open_flags) {
  if ((open_flags & kOpenFlagExecute) != 0) {
    return X_OK;
  }
  const int access_mode = open_flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? R_OK : 0) | (access_mode != O_RDONLY ? W_OK : 0);
}

}  // namespace tandemfs
