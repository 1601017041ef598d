#include "fuse/protocol/conversions.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// The protocol's seconds are signed values in unsigned fields.
std::pair<uint64_t, uint32_t> split_time(int64_t time_ns) {
  const int64_t seconds = time_ns / kNanosecondsPerSecond;
  const int64_t remainder_ns = time_ns % kNanosecondsPerSecond;
  return remainder_ns < 0 ? std::pair(seconds - 1, remainder_ns + kNanosecondsPerSecond)
                          : std::pair(seconds, remainder_ns);
}

// Clamps to the years 1677 to 2262, as local filesystems clamp to their own range.
int64_t convert_to_nanoseconds(uint64_t seconds, uint32_t nanoseconds) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp(static_cast<int64_t>(seconds), -kMaxSeconds, kMaxSeconds) *
             kNanosecondsPerSecond +
         nanoseconds;
}

// Programs size their buffers by st_blksize, and each read or write is a request. glibc's readdir
// asks for 32 KiB unless it is more.
uint32_t get_preferred_io_bytes(const Attributes& attributes) {
  if (attributes.is_large_directory) {
    return 256 * kKibibyte;
  }
  return S_ISREG(attributes.mode) ? 64 * kKibibyte : kBlockBytes;
}

}  // namespace

fuse_attr convert_to_fuse_attributes(const Attributes& attributes) {
  fuse_attr result{.ino = attributes.id.number,
                   .size = attributes.size,
                   .blocks = attributes.allocated_bytes / S_BLKSIZE,
                   .mode = attributes.mode,
                   .nlink = attributes.link_count,
                   .uid = attributes.uid,
                   .gid = attributes.gid,
                   .rdev = static_cast<uint32_t>(attributes.device_number),
                   .blksize = get_preferred_io_bytes(attributes)};
  std::tie(result.atime, result.atimensec) = split_time(attributes.access_time_ns);
  std::tie(result.mtime, result.mtimensec) = split_time(attributes.modification_time_ns);
  std::tie(result.ctime, result.ctimensec) = split_time(attributes.change_time_ns);
  return result;
}

fuse_kstatfs convert_to_fuse_statistics(const VolumeStatistics& statistics) {
  return {.blocks = statistics.total_bytes / kBlockBytes,
          .bfree = statistics.free_bytes / kBlockBytes,
          .bavail = statistics.get_unreserved_bytes() / kBlockBytes,
          .files = statistics.used_inode_count + statistics.free_inode_count,
          .ffree = statistics.free_inode_count,
          .bsize = kBlockBytes,
          .namelen = NAME_MAX,
          .frsize = kBlockBytes};
}

AttributeChanges convert_to_attribute_changes(const fuse_setattr_in& values) {
  const auto has_field = [&](uint32_t field) { return (values.valid & field) != 0; };
  const auto convert_time = [&](uint32_t now_field, uint64_t seconds, uint32_t nanoseconds) {
    return has_field(now_field) ? AttributeChanges::kCurrentTime
                                : convert_to_nanoseconds(seconds, nanoseconds);
  };
  AttributeChanges changes;
  if (has_field(FATTR_MODE)) {
    changes.mode = values.mode & ALLPERMS;
  }
  if (has_field(FATTR_UID)) {
    changes.uid = values.uid;
  }
  if (has_field(FATTR_GID)) {
    changes.gid = values.gid;
  }
  if (has_field(FATTR_SIZE)) {
    changes.size = values.size;
    changes.is_open_for_writing = has_field(FATTR_FH);
  }
  if (has_field(FATTR_ATIME)) {
    changes.access_time_ns = convert_time(FATTR_ATIME_NOW, values.atime, values.atimensec);
  }
  if (has_field(FATTR_MTIME)) {
    changes.modification_time_ns = convert_time(FATTR_MTIME_NOW, values.mtime, values.mtimensec);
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
