#pragma once

// Makes the kernel give up what it keeps despite zero timeouts and direct I/O:
//
// - Nodes. The kernel sends FORGET only under memory pressure, so an inode that another node has
//   unlinked would keep its space, and the node table would grow without bound.
// - Pages of private mappings, and of splice and sendfile on kernels that ignore direct I/O there.
//
// All of this is asynchronous. No result of a name operation, read or write depends on it.

#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "fuse/notifier.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class CacheInvalidator {
 public:
  CacheInvalidator(FileSystem& file_system, NodeTable& nodes, Notifier& notifier,
                   size_t max_node_count);

  void enable_pruning() { can_prune_ = true; }

  void enforce_node_limit();
  // Evicts the nodes of `inode`, each as soon as it is no longer open.
  void evict_unlinked_inode(InodeId inode);
  // Called before a READ that fills the page cache. Until the node is closed, invalidates its pages
  // and extends its size soon after each change of the file.
  Task<> monitor_page_cache(NodeId id, pid_t thread_id);
  // Called with the reply to that READ. Drops the pages, unless they are for a mapping.
  void expire_spliced_pages(NodeId id, uint64_t offset, uint64_t length);

 private:
  enum class EvictionReason { kUnlinked, kNodeLimit };

  Task<> run_evictions();
  Task<> retry_unlinked_inodes();
  Task<> evict_nodes(std::vector<NodeId> ids, EvictionReason reason);
  Task<> poll_for_changes(NodeId id);
  Task<> publish_size(NodeId id, Attributes attributes);
  Task<> invalidate_pages_after_use(NodeId id, uint64_t offset, uint64_t length);
  std::vector<NodeId> find_nodes(const std::vector<InodeId>& inodes) const;
  std::vector<NodeId> select_excess_nodes();
  bool can_invalidate_entry(const KernelNode& node, EvictionReason reason) const;

  FileSystem& file_system_;
  NodeTable& nodes_;
  Notifier& notifier_;
  size_t max_node_count_;
  bool can_prune_ = false;
  std::vector<InodeId> unlinked_inodes_;
  std::vector<InodeId> retried_inodes_;
  Event has_evictions_;
  TaskScope tasks_;
};

}  // namespace tandemfs
