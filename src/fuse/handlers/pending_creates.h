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
//
// No other request may decide a lost create, because its error does not reach `open`: auditing
// ignores that of its GETXATTR. Nor may it wait for the decision, because `open` waits for a
// fanotify listener's requests. All of them find an empty file that cannot be changed.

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
  bool must_wait(const Request& request) const {
    return contains_node(request.get_node_id()) && !is_other_release(request);
  }
  // Requires must_wait. Returns false if it has answered `request`, and otherwise once the create
  // has ended.
  Task<bool> wait_for_create(Request& request);

 private:
  struct Create {
    RequestRecord* record = nullptr;
    bool is_lost = false;  // Its record has had no effect, and no repetition is in progress.
  };

  // Whether `request` releases another handle than that of the CREATE. It must not wait, because
  // replace_created_inode requires that each handle without a restart record has been released.
  bool is_other_release(const Request& request) const;
  Status serve_lost_file(Request& request, const RequestRecord& record);
  Task<Status> repeat_create(Request& request, RequestRecord& record);
  void replace_inode(const RequestRecord& record, InodeId inode);
  void end_create(NodeId node);

  MountContext& context_;
  bool is_enabled_ = false;
  boost::unordered_flat_map<NodeId, Create> creates_;
  WaitQueue state_changed_;
};

}  // namespace tandemfs
