#pragma once

// Sets and reads the size in a kernel inode, by system calls on the daemon's own mount.
//
// No notification lowers a size, and the kernel may ignore the one in any reply except that to
// SETATTR. It also holds the inode's i_rwsem during SETATTR, so no write call is in progress then.
// The daemon therefore calls utimensat with a random time, and answers the request that has this
// time without a change.
//
// The file may have no name, so it is opened by its handle; see node_opener.h.

#include <semaphore>

#include "fs/types.h"
#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/node_table.h"
#include "runtime/task.h"

namespace tandemfs {

// Calls statx with `flags`.
Result<uint64_t> read_size(int flags, const FileDescriptor& file);

class SizeChannel {
 public:
  using FileFunction = std::function<Result<uint64_t>(const FileDescriptor& file)>;

  // The error with which the daemon answers its SETATTR if the kernel already has the size.
  static constexpr int kSizeIsCurrent = EALREADY;

  SizeChannel();

  void attach_to_mount(int device, const MountRoot& root);

  const MountRoot& get_root() const { return root_; }

  // These four require that `node` is open until they end.
  // Calls `function` with an O_PATH descriptor, for a request whose caller may hold any kernel
  // lock.
  Task<Result<uint64_t>> call_with_file(NodeId node, FileFunction function);
  // Causes the SETATTR, and returns whether the kernel has processed its reply.
  Task<bool> request_attributes(NodeId node);
  Task<Result<uint64_t>> read_kernel_size(NodeId node, Instant deadline);
  // Causes a GETATTR, whose reply the kernel may ignore.
  Task<Result<uint64_t>> refresh_kernel_size(NodeId node);

  // Makes the kernel ignore the attributes in the replies to pending LOOKUP and GETATTR requests.
  // Never blocks. Returns false if the kernel has no inode for `node`.
  bool invalidate_attributes(NodeId node);

  bool is_own_request(const AttributeChanges& changes) const {
    return changes.modification_time_ns == marker_time_ns_;
  }

 private:
  // Fails with ETIMEDOUT at `deadline`.
  Task<Result<uint64_t>> call_with_handle(NodeId node, Instant deadline, FileFunction function,
                                          std::counting_semaphore<>& thread_slots);

  const int64_t marker_time_ns_;
  int device_ = -1;
  MountRoot root_;
  bool has_logged_failure_ = false;
};

}  // namespace tandemfs
