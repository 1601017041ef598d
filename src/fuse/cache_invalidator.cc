#include "fuse/cache_invalidator.h"

#include <sys/mount.h>

#include "fuse/blocking_call.h"

namespace tandemfs {
namespace {

// Collects a batch, and lets FORGET arrive for nodes that the kernel has dropped already.
constexpr Duration kBatchDelay = std::chrono::milliseconds(20);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

std::counting_semaphore<> remount_thread_slots(1);

// A remount that changes no option has the effect of pruning every node. It needs CAP_SYS_ADMIN.
int drop_unused_dentries(const MountRoot& root) {
  const FileDescriptor context(
      fspick(root.open_root().get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
  return fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0);
}

bool is_in_use(const KernelNode& node) { return node.open_count != 0 || node.child_count != 0; }

}  // namespace

CacheInvalidator::CacheInvalidator(NodeTable& nodes, Notifier& notifier, const MountRoot& root,
                                   size_t max_node_count)
    : nodes_(nodes), notifier_(notifier), root_(root), max_node_count_(max_node_count) {
  tasks_.spawn(run_evictions());
  tasks_.spawn(retry_unlinked_inodes());
}

void CacheInvalidator::enforce_node_limit() {
  if (nodes_.get_node_count() > max_node_count_) {
    has_evictions_.set();
  }
}

void CacheInvalidator::evict_unlinked_inode(InodeId inode) {
  unlinked_inodes_.push_back(inode);
  has_evictions_.set();
}

Task<> CacheInvalidator::run_evictions() {
  while (co_await has_evictions_.wait()) {
    co_await sleep_for(kBatchDelay);
    has_evictions_.reset();
    const std::vector<InodeId> inodes = std::exchange(unlinked_inodes_, {});
    co_await evict_nodes(find_nodes(inodes), EvictionReason::kUnlinked);
    retried_inodes_.insert(retried_inodes_.end(), inodes.begin(), inodes.end());
    co_await evict_nodes(select_excess_nodes(), EvictionReason::kNodeLimit);
  }
}

// A node survives its eviction if it was open, was being looked up, or was being renamed.
Task<> CacheInvalidator::retry_unlinked_inodes() {
  std::vector<NodeId> ids;
  while (true) {
    co_await sleep_for(kRetryInterval);
    for (const InodeId inode : std::exchange(retried_inodes_, {})) {
      ids.clear();
      nodes_.append_nodes_of_inode(inode, ids);
      if (!ids.empty()) {
        evict_unlinked_inode(inode);
      }
    }
  }
}

// Pruning comes first because an entry invalidation competes with creates and renames for the
// parent directory's i_rwsem.
Task<> CacheInvalidator::evict_nodes(std::vector<NodeId> ids, EvictionReason reason) {
  if (can_prune_ && !ids.empty()) {
    co_await notifier_.prune_nodes(ids);
    co_await sleep_for(kBatchDelay);
  } else if (reason == EvictionReason::kNodeLimit && std::ranges::any_of(ids, [&](NodeId id) {
               return nodes_.get_node(id).inode.is_directory;
             })) {
    co_await run_blocking_call(remount_thread_slots, Instant::max(),
                               std::bind_front(drop_unused_dentries, root_));
    co_await sleep_for(kBatchDelay);
  }
  for (const NodeId id : ids) {
    const KernelNode* node = nodes_.find_node(id);
    if (node != nullptr && can_invalidate_entry(*node, reason)) {
      co_await notifier_.invalidate_entry(node->parent, node->name);
    }
  }
}

bool CacheInvalidator::can_invalidate_entry(const KernelNode& node, EvictionReason reason) const {
  // The node cannot tell whether a directory is a working directory or a mount point, which an
  // invalidation would break.
  const bool is_needed =
      node.open_count != 0 || (reason == EvictionReason::kNodeLimit && node.inode.is_directory);
  return !is_needed && node.parent != 0 && !nodes_.is_superseded_by_directory(node);
}

std::vector<NodeId> CacheInvalidator::find_nodes(const std::vector<InodeId>& inodes) const {
  std::vector<NodeId> ids;
  for (const InodeId inode : inodes) {
    nodes_.append_nodes_of_inode(inode, ids);
  }
  return ids;
}

std::vector<NodeId> CacheInvalidator::select_excess_nodes() {
  const size_t node_count = nodes_.get_node_count();
  std::vector<NodeId> ids;
  if (node_count <= max_node_count_) {
    return ids;
  }
  // Going below the limit makes batches large and rare.
  const size_t excess_count = node_count - max_node_count_ + max_node_count_ / 64;
  for (size_t index = 0; index < excess_count * 2 && index < node_count; ++index) {
    const KernelNode& node = nodes_.rotate_oldest_node();
    if (node.parent != 0 && !is_in_use(node)) {
      ids.push_back(node.id);
    }
    if (ids.size() == excess_count) {
      break;
    }
  }
  return ids;
}

}  // namespace tandemfs
