#pragma once

// Sends invalidations to the kernel from a child process, which also outlives a pause of the
// daemon.
//
// An entry invalidation waits, uninterruptibly, for the parent directory's i_rwsem, which a
// caller may hold while it waits for this daemon. The event loop therefore cannot send one. Nor
// can a thread: after SIGKILL it would keep the FUSE device open, so that the caller, the thread
// and the process would hang forever. The child has its own clone of the device. Once the daemon
// has exited and its supervisor starts no other, the child fails all requests until its
// invalidation has finished.

#include <sys/types.h>

#include <boost/noncopyable.hpp>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "fuse/nodes/page_notifications.h"
#include "net/event_loop.h"

namespace tandemfs {

// Returns the nodes that may have pages in the kernel. Runs in a child process, so it must read
// shared memory.
using PagedNodeLister = std::function<std::vector<NodeId>()>;

// Failures in the kernel, such as an entry that is no longer cached, are ignored.
class Notifier : boost::noncopyable {
 public:
  // Forks, so no other thread may hold a lock. See SupervisorLink for `supervision_socket`.
  static Result<std::unique_ptr<Notifier>> start_process(int supervision_socket,
                                                         const PagedNodeLister& list_paged_nodes);
  // Waits for the child. Requires that the session's device is closed.
  ~Notifier();

  // Connects the child to the mounted session that owns `session_device`.
  Status attach_to_session(int session_device);

  // Must run for expire_entry, drop_pages and extend_size to return. Returns if the child has
  // exited. Those calls then never return, so the daemon must stop.
  Task<Error> receive_completions(EventLoop& loop);

  // These two return once the notification is queued.
  // Drops those of `nodes` that nothing uses, without a kernel lock. Requires FUSE 7.45.
  Task<> prune_nodes(std::span<const NodeId> nodes);
  // Unhashes the dentry. FORGET follows when its last user leaves.
  Task<> invalidate_entry(NodeId parent, std::string name);
  // Returns when the kernel has processed the queued notifications of those two.
  Task<> wait_for_queued_notifications();

  // Makes the next use of the dentry send LOOKUP. Returns whether the kernel has found it, once the
  // kernel has held the parent's i_rwsem.
  Task<bool> expire_entry(NodeId parent, std::string_view name);
  // Returns when the kernel has written back and dropped the pages.
  Task<> drop_pages(NodeId node, uint64_t offset, uint64_t length);
  // Raises the kernel's file size, at which mappings, sendfile and splice stop without a request.
  Task<> extend_size(NodeId node, uint64_t size);
  // The child drops all pages of the node at `expiry`, unless a later call has replaced it.
  Task<> set_page_expiry(NodeId node, Instant expiry);

 private:
  struct PendingCommand {
    Event is_complete;
    bool has_expired_entry = false;
  };

  struct WaitingSender : ListHook {
    Event is_first;
  };

  Notifier(pid_t process_id, FileDescriptor socket, FileDescriptor page_socket,
           FileDescriptor device)
      : process_id_(process_id),
        socket_(std::move(socket)),
        page_socket_(std::move(page_socket)),
        device_(std::move(device)) {}

  Task<> send_notification(int32_t code, ByteSpan arguments, ByteSpan tail);
  // Returns PageCompletion::has_expired_entry.
  Task<bool> run_page_command(PageCommand command);
  Task<> send_page_command(PageCommand command);
  Task<> send_message(const FileDescriptor& socket, ByteSpan message) const;

  pid_t process_id_;
  FileDescriptor socket_;
  FileDescriptor page_socket_;
  FileDescriptor device_;
  IntrusiveList<WaitingSender> page_senders_;  // Only the first polls a full page_socket_.
  uint64_t last_command_id_ = 0;
  std::map<uint64_t, PendingCommand> pending_commands_;  // By id.
};

}  // namespace tandemfs
