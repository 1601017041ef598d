#pragma once

// Sets and reads the size in a kernel inode, by system calls on the daemon's own mount.
//
// No notification lowers a size, and the kernel may ignore the one in any reply except that to
// SETATTR. It also holds the inode's i_rwsem during SETATTR, so no write call is in progress then.
// The daemon therefore calls utimensat with a random time, and answers the request that has this
// time without a change.
//
// The file may have no name, so it is opened by its handle, which takes no kernel lock. Without
// CAP_DAC_READ_SEARCH, a path leads through an unlisted control directory with a random name, whose
// lookup takes the root's i_rwsem. Each of its entries answers one lookup, and the next lookup
// removes the dentry.

#include <fuse_lowlevel.h>

#include <map>
#include <semaphore>

#include "fs/file_system.h"
#include "fuse/mount_root.h"
#include "fuse/node_table.h"

namespace tandemfs {

// Calls statx with `flags`. `path` may be empty.
Result<uint64_t> read_size(int flags, int directory, const char* path);

// Returns an O_PATH descriptor, or an empty one. Sends requests, and takes no kernel lock.
FileDescriptor open_by_node_id(const MountRoot& root, NodeId id);

class SizeChannel {
 public:
  using FileFunction = std::function<Result<uint64_t>(const FileDescriptor& file)>;

  // The error with which the daemon answers its SETATTR if the kernel already has the size.
  static constexpr int kSizeIsCurrent = EALREADY;

  SizeChannel(FileSystem& file_system, const NodeTable& nodes);

  void attach_to_mount(fuse_session* session, const MountRoot& root);

  const MountRoot& get_root() const { return root_; }

  // These five require that `node` is open until they end.
  // Calls `function` with an O_PATH descriptor, for a request whose caller may hold any kernel
  // lock. Fails with ETIMEDOUT if it needs the path, and that is blocked.
  Task<Result<uint64_t>> call_with_file(NodeId node, FileFunction function);
  // Causes the SETATTR, and returns whether the kernel has processed its reply.
  Task<bool> request_attributes(NodeId node);
  Task<Result<uint64_t>> read_kernel_size(NodeId node, Instant deadline);
  // In nanoseconds.
  Task<Result<uint64_t>> read_kernel_change_time(NodeId node, Instant deadline);
  // Causes a GETATTR, whose reply the kernel may ignore.
  Task<Result<uint64_t>> refresh_kernel_size(NodeId node);

  // Makes the kernel ignore the attributes in the replies to pending LOOKUP and GETATTR requests.
  // Never blocks. Returns false if the kernel has no inode for `node`.
  bool invalidate_attributes(NodeId node);

  bool is_own_request(const AttributeChanges& changes) const {
    return changes.modification_time_ns == marker_time_ns_;
  }
  // Replies and returns true if the lookup is of the control directory or within it.
  bool answer_lookup(fuse_req_t request, NodeId parent, std::string_view name);
  // The same for GETATTR.
  static bool answer_attribute_request(fuse_req_t request, NodeId node);

 private:
  using PathFunction = std::function<Result<uint64_t>(int directory, const char* path)>;
  using ThreadSlots = std::counting_semaphore<>;

  // These three fail with ETIMEDOUT at `deadline`. The first evaluates to nullopt if the handle
  // cannot be opened.
  Task<std::optional<Result<uint64_t>>> call_with_handle(NodeId node, Instant deadline,
                                                         FileFunction function,
                                                         ThreadSlots& thread_slots);
  Task<Result<uint64_t>> call_with_handle_or_path(NodeId node, Instant deadline,
                                                  PathFunction function, ThreadSlots& thread_slots);
  Task<Result<uint64_t>> call_with_path(NodeId node, Instant deadline, PathFunction function,
                                        ThreadSlots& thread_slots);
  Task<Result<uint64_t>> call_with_file_by_path(NodeId node, FileFunction function);
  void reply_with_file(fuse_req_t request, std::string_view name);

  FileSystem& file_system_;
  const NodeTable& nodes_;
  const std::string directory_name_;
  const int64_t marker_time_ns_;
  fuse_session* session_ = nullptr;
  MountRoot root_;
  std::map<std::string, NodeId, std::less<>> entries_;
  // Starts at random, because the kernel keeps the dentries of a killed node process.
  uint64_t last_entry_number_;
  bool has_logged_failure_ = false;
};

}  // namespace tandemfs
