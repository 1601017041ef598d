#pragma once

// The mode, the owner and the ACLs in the kernel's inodes. See journal/kernel-permissions.md.
//
// The kernel discards a LOOKUP or GETATTR reply if the inode's attr_version has advanced since the
// request, and then checks permissions with what it had. A reply with another mode or owner
// therefore waits until the kernel is known to have them. So does a reply that gives a node its
// second name or removes a name of a surviving file, for the raised link count
// (NodeTable::get_kernel_link_count).
//
// To set them, a helper thread calls statx. Its GETATTR is answered with the kernel's own cached
// attributes, read after the request has arrived, and the new permissions. attr_version makes that
// a compare-and-swap, which takes no kernel lock and cannot change the size. Once it has succeeded,
// the kernel discards the replies to all earlier LOOKUP and GETATTR requests.

#include <linux/fuse.h>

#include <map>

#include "fs/coherence/permission_subscriber.h"
#include "fuse/coherence/kernel_size.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

class KernelPermissions final : public KernelPermissionCache {
 public:
  // `find_size` returns null unless the node is an open regular file.
  KernelPermissions(FileSystem& file_system, const NodeTable& nodes, SizeChannel& channel,
                    std::function<KernelSize*(NodeId)> find_size);

  std::vector<InodeId> list_inodes() const override;
  Task<> update_owner(InodeId inode, uint64_t skipped_id) override;

  // Precedes the reply to a LOOKUP or GETATTR of `thread_id`. Returns when the kernel has the
  // permissions of `attributes`, or later ones. Returns whether it has waited. Fails with EIO if
  // the kernel may keep other permissions.
  ReadyOrTask<Result<bool>> prepare_reply(pid_t thread_id, NodeId id, const Attributes& attributes);
  // Precedes the reply to a GETXATTR of an ACL, and keeps the kernel from caching it. A cached ACL
  // has no timeout, and a paused node could not invalidate it.
  ReadyOrTask<> prepare_acl_reply(pid_t thread_id, NodeId id);
  // Precedes a successful reply to an UNLINK or RENAME, after which the kernel decrements the link
  // count of `id`. Returns when that cannot give 0, unless the file has no name.
  Task<> prepare_removal_reply(pid_t thread_id, NodeId id);

  bool is_helper_request(pid_t thread_id, NodeId id) const;
  // Serves a GETATTR for which is_helper_request is true. The reply must follow without a
  // suspension.
  Task<Result<fuse_attr>> serve_helper_request(pid_t thread_id, NodeId id);

 private:
  struct Attempt;
  struct Update {
    std::shared_ptr<Attempt> attempt;
    Event is_finished;
    bool has_failed = false;
  };

  Task<Result<bool>> wait_for_helpers(NodeId id, bool needs_update);
  Task<> wait_and_invalidate_acl(pid_t thread_id, NodeId id);
  bool is_delaying_replies(const KernelNode& node) const;
  std::shared_ptr<Update> start_update(NodeId id);
  Task<> run_update(NodeId id, std::shared_ptr<Update> update);
  // Fails with EAGAIN if another attempt is needed.
  Task<Status> run_attempt(NodeId id, Update& update);
  Task<Status> run_helper(NodeId id, std::shared_ptr<Attempt> attempt);
  // Whether the node exists, and its ReplyPermissions::get_version returns `version`.
  bool has_version(NodeId id, uint32_t version) const;

  FileSystem& file_system_;
  const NodeTable& nodes_;
  SizeChannel& channel_;
  std::function<KernelSize*(NodeId)> find_size_;
  std::map<NodeId, std::shared_ptr<Update>> updates_;
  TaskScope tasks_;
  std::unique_ptr<PermissionSubscriber> subscriber_;
};

}  // namespace tandemfs
