#pragma once

// Sends invalidations to the kernel from a child process.
//
// An entry invalidation waits, uninterruptibly, for the parent directory's i_rwsem, which a
// caller may hold while it waits for this daemon. The event loop therefore cannot send one. Nor
// can a thread: after SIGKILL it would keep the FUSE device open, so that the caller, the thread
// and the process would hang forever. The child has its own clone of the device. When the daemon
// exits, the kernel fails the requests that the daemon had read, and the child fails the others
// until its invalidation has finished.

#include <sys/types.h>

#include <boost/noncopyable.hpp>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "fuse/node_table.h"
#include "runtime/task.h"

namespace tandemfs {

// The send functions return once the notification is queued. Failures in the kernel, such as an
// entry that is no longer cached, are ignored.
class Notifier : boost::noncopyable {
 public:
  // Forks, so no other thread may hold a lock. The child closes the descriptors of `others`, the
  // notifiers that exist already.
  static Result<std::unique_ptr<Notifier>> start_process(
      std::span<const std::unique_ptr<Notifier>> others);
  // Waits for the child. Requires that the session's device is closed.
  ~Notifier();

  // Connects the child to the mounted session that owns `session_device`.
  Status attach_to_session(int session_device);

  // Drops those of `nodes` that nothing uses, without a kernel lock. Requires FUSE 7.45.
  Task<> prune_nodes(std::span<const NodeId> nodes);
  // Unhashes the dentry. FORGET follows when its last user leaves.
  Task<> invalidate_entry(NodeId parent, std::string name);
  // A `length` of 0 extends to the end of the file.
  Task<> invalidate_pages(NodeId node, uint64_t offset = 0, uint64_t length = 0);
  // Raises the kernel's file size, at which sendfile and splice stop without a request. The
  // kernel does so only for a notification that stores data.
  Task<> extend_size(NodeId node, uint64_t size, uint8_t last_byte);

 private:
  Notifier(pid_t process_id, FileDescriptor socket, FileDescriptor device)
      : process_id_(process_id), socket_(std::move(socket)), device_(std::move(device)) {}

  Task<> send_notification(int32_t code, ByteSpan arguments, ByteSpan tail);

  pid_t process_id_;
  FileDescriptor socket_;
  FileDescriptor device_;
};

}  // namespace tandemfs
