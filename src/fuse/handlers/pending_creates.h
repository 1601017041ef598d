#pragma once

// The exclusive creates that have been answered before their journal record is durable, so that the
// flush happens outside the kernel's lock of the directory. See journal/early-create-reply.md.
//
// The kernel then sends GETATTR for the new node from the same `open` (kernel_probes.h). Every
// request for that node waits here, and the filesystem hides the file from all other requests.
//
// If a fence or a crash loses the record, that GETATTR runs the create again. The node then gets
// the new inode, or `open` gets the error. A caller that has been killed sends RELEASE instead, and
// nothing is created. The restart record of the CREATE lasts until one of these has happened.

#include <fcntl.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/handlers/context.h"
#include "runtime/wait.h"

namespace tandemfs {

class PendingCreates {
 public:
  explicit PendingCreates(MountContext& context) : context_(context) {}

  // Requires that verify_getattr_after_create has succeeded.
  void enable_early_replies() { is_enabled_ = true; }

  // Without O_EXCL, the repetition of a lost create could find a file that only the kernel may
  // open.
  bool can_reply_early(const Request& request) const {
    return is_enabled_ && request.has_record() &&
           (request.get_argument<fuse_create_in>().flags & O_EXCL) != 0;
  }
  // Serves such a CREATE.
  Task<Status> create_file(Request& request);
  // Takes over a CREATE that an earlier process has answered. Follows the restoration of its file.
  void restore_create(RequestRecord& record);

  bool contains_node(NodeId node) const { return !creates_.empty() && creates_.contains(node); }
  // Returns false if it has answered `request`, and otherwise once the create has ended.
  Task<bool> wait_for_create(Request& request);

 private:
  struct Create {
    RequestRecord* record = nullptr;
    bool is_lost = false;  // Its record has had no effect, and no repetition is in progress.
  };

  Task<Status> repeat_create(Request& request, RequestRecord& record);
  void replace_inode(const RequestRecord& record, InodeId inode);
  void end_create(NodeId node);

  MountContext& context_;
  bool is_enabled_ = false;
  boost::unordered_flat_map<NodeId, Create> creates_;
  WaitQueue state_changed_;
};

}  // namespace tandemfs
