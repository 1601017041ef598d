#pragma once

// Notifications, which are written to the FUSE device.

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>

namespace tandemfs {

// Returns false on a failure, such as a node that the kernel has forgotten.
template <typename Arguments>
bool write_notification(int device, int32_t code, Arguments arguments, iovec data = {}) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(arguments) + data.iov_len),
      .error = code};
  const std::array parts = {iovec{&header, sizeof(header)}, iovec{&arguments, sizeof(arguments)},
                            data};
  return writev(device, parts.data(), parts.size()) >= 0;
}

// Makes the kernel ignore the attributes in the replies to pending LOOKUP and GETATTR requests.
// Never blocks. Returns false if the kernel has no inode for `node`.
inline bool invalidate_kernel_attributes(int device, uint64_t node) {
  return write_notification(device, FUSE_NOTIFY_INVAL_INODE,
                            fuse_notify_inval_inode_out{.ino = node, .off = -1});
}

// Waits for the daemon's reply to each fill in the range.
inline void drop_kernel_pages(int device, uint64_t node, uint64_t offset, uint64_t length) {
  // A length of 0 extends to the end of the file.
  write_notification(device, FUSE_NOTIFY_INVAL_INODE,
                     fuse_notify_inval_inode_out{
                         .ino = node,
                         .off = static_cast<int64_t>(offset),
                         .len = offset + length > INT64_MAX ? 0 : static_cast<int64_t>(length)});
}

}  // namespace tandemfs
