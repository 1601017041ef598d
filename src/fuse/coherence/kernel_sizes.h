#pragma once

// The KernelSize of each open file of a mount, and the size bounds of its other nodes.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "fuse/coherence/kernel_permissions.h"
#include "fuse/coherence/kernel_size.h"

namespace tandemfs {

class KernelSizes {
 public:
  KernelSizes(FileSystem& file_system, const NodeTable& nodes, Notifier& notifier,
              ConnectionState& connection)
      : file_system_(file_system),
        nodes_(nodes),
        notifier_(notifier),
        connection_(connection),
        permissions_(file_system, nodes, channel_, std::bind_front(&KernelSizes::find_size, this)) {
  }

  SizeChannel& get_channel() { return channel_; }
  KernelPermissions& get_permissions() { return permissions_; }

  // These two follow the change of KernelNode::open_count.
  KernelSize& record_open(NodeId node);
  void record_release(NodeId node, uint64_t handle);
  // Requires that `node` is open.
  KernelSize& get_size(NodeId node) { return *sizes_.at(node); }

  // Restores the append offsets of open files. resume_updates must follow.
  void restore_sizes(const std::map<NodeId, SizeBounds>& append_offsets);
  // Precedes the first request. Returns when the kernel has the size of each of those files that
  // has grown meanwhile. All their sizes and owners are then updated in the background.
  Task<> resume_updates();

  // The kernel may take `attributes` from a reply.
  void record_reply(NodeId node, const Attributes& attributes);
  // Serves GETATTR. Only that of lseek has a handle, and its caller holds i_rwsem.
  Task<Result<Attributes>> get_attributes(pid_t thread_id, NodeId node, bool has_handle,
                                          Confirmation confirmation);
  // Serves SETATTR. The reply must follow without a suspension.
  Task<Result<Attributes>> set_attributes(const Credentials& caller, NodeId node,
                                          AttributeChanges changes);

 private:
  Task<Result<Attributes>> read_reply_attributes(NodeId node);
  KernelSize* find_size(NodeId node);
  Task<> update_restored_sizes();

  FileSystem& file_system_;
  const NodeTable& nodes_;
  Notifier& notifier_;
  ConnectionState& connection_;
  SizeChannel channel_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<KernelSize>> sizes_;
  KernelPermissions permissions_;
  std::vector<NodeId> restored_nodes_;  // Their updates have not started.
  TaskScope restore_scope_;
};

}  // namespace tandemfs
