#pragma once

// Makes the kernel forget nodes. It sends FORGET only under memory pressure, so an inode that
// another node has unlinked would keep its space, and the node table would grow without bound.
//
// This is asynchronous. A shortage of space uses evict_closed_nodes instead.

#include <map>
#include <set>

#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/notifier.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class CacheInvalidator {
 public:
  CacheInvalidator(NodeTable& nodes, Notifier& notifier, const MountRoot& root,
                   size_t max_node_count);

  void enable_pruning() { can_prune_ = true; }

  void enforce_node_limit();
  // Evicts the nodes of `inode`, each as soon as it is no longer open.
  void evict_unlinked_inode(InodeId inode);
  // Returns when the kernel has queued FORGET for those of `ids` that nothing uses, or false after
  // a timeout. Their inode has no link.
  Task<bool> evict_closed_nodes(std::vector<NodeId> ids);
  // Whether the unlinked `inode` has survived evictions for so long since its last RELEASE that
  // something else must have been using it, such as an O_PATH descriptor or an open FIFO.
  bool is_pinned(InodeId inode) const;
  // Follows the decrement of KernelNode::open_count.
  void record_release(const KernelNode& node);
  // Keeps working directories and mounts. Waits until `deadline` at most. Returns false on failure.
  Task<bool> drop_unused_dentries(Instant deadline);

 private:
  Task<> run_evictions();
  Task<> retry_unlinked_inodes();
  Task<> evict_unlinked_nodes(std::vector<NodeId> ids);
  bool has_excess_nodes() const;
  Task<> evict_excess_nodes(std::vector<NodeId> ids);
  Task<> prune_nodes(std::span<const NodeId> ids);
  Task<> invalidate_entries(std::vector<NodeId> ids);
  std::vector<NodeId> find_nodes(const std::vector<InodeId>& inodes) const;
  std::vector<NodeId> select_excess_nodes();

  NodeTable& nodes_;
  Notifier& notifier_;
  const MountRoot& root_;
  size_t max_node_count_;
  size_t retained_node_count_ = 0;  // At most this many survived the last excess eviction.
  bool can_prune_ = false;
  std::vector<InodeId> unlinked_inodes_;
  std::set<InodeId> retried_inodes_;          // The unlinked inodes that may still have a node.
  std::map<InodeId, uint64_t> retry_counts_;  // Since the last RELEASE.
  Event has_evictions_;
  WaitQueue retry_added_;
  TaskScope tasks_;
};

}  // namespace tandemfs
