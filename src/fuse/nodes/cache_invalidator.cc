#include "fuse/nodes/cache_invalidator.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "fuse/process/blocking_call.h"

namespace tandemfs {
namespace {

// Collects a batch, and lets FORGET arrive for nodes that the kernel has dropped already.
constexpr Duration kBatchDelay = std::chrono::milliseconds(20);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);
// That many retries span 1 s, for which the kernel may keep the inode of a closed file.
constexpr uint64_t kPinnedRetryCount = 3;
// An entry invalidation can wait for the directory lock of the very caller that is short of space.
// The timeout counts intervals of kBatchDelay, so that a pause of this process does not use it up.
constexpr int kMaxEvictionIntervalCount = 50;

Counter excess_eviction_count("fuse.excess_node_evictions");
Counter close_eviction_count("fuse.evictions_after_close");

std::counting_semaphore<> remount_thread_slots(1);
std::counting_semaphore<> refresh_thread_slots(kMaxMountPointCount);

// A remount that changes no option drops every unused dentry.
int remount_unchanged(const MountRoot& root) {
  const FileDescriptor context(
      fspick(root.open_root().get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
  return fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0);
}

// An inotify watch keeps its inode until the kernel drops a dentry of it while it knows that the
// link count is 0. The dentry of open_by_handle_at is dropped at its close. Returns the number of
// nodes that the kernel still had.
size_t refresh_link_counts(const MountRoot& root, const std::vector<NodeId>& ids) {
  const FileDescriptor mount(openat(root.open_root().get(), ".", O_DIRECTORY | O_CLOEXEC));
  size_t node_count = 0;
  for (const NodeId id : ids) {
    if (const FileDescriptor file = open_node(mount, id)) {
      struct stat status{};
      fstat(file.get(), &status);
      ++node_count;
    }
  }
  return node_count;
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
  retained_node_count_ = std::min(retained_node_count_, nodes_.get_node_count());
  if (has_excess_nodes()) {
    has_evictions_.set();
  }
}

// An eviction takes time in proportion to all nodes, including those that an inotify watch or a
// descriptor keeps. It is therefore repeated only after growth in proportion to those.
bool CacheInvalidator::has_excess_nodes() const {
  const size_t pinned_count = std::max(retained_node_count_, max_node_count_) - max_node_count_;
  return nodes_.get_node_count() > max_node_count_ + pinned_count + pinned_count / 8;
}

void CacheInvalidator::evict_unlinked_inode(InodeId inode) {
  unlinked_inodes_.push_back(inode);
  has_evictions_.set();
}

Task<bool> CacheInvalidator::evict_closed_nodes(std::vector<NodeId> ids) {
  Event is_finished;
  const auto evict_nodes = [&]() -> Task<> {
    if (can_prune_) {
      co_await notifier_.prune_nodes(ids);
    } else {
      co_await invalidate_entries(ids);
    }
    co_await notifier_.wait_for_queued_notifications();
    is_finished.set();
  };
  TaskScope scope;
  scope.spawn(evict_nodes());
  for (int count = 0; count < kMaxEvictionIntervalCount && !is_finished.is_set(); ++count) {
    co_await is_finished.wait(get_time() + kBatchDelay);
  }
  co_return is_finished.is_set();
}

bool CacheInvalidator::is_pinned(InodeId inode) const {
  const auto found = retry_counts_.find(inode);
  return found != retry_counts_.end() && found->second >= kPinnedRetryCount;
}

void CacheInvalidator::record_release(const KernelNode& node) {
  retry_counts_.erase(node.inode);
  if (node.open_count == 0 && retried_inodes_.erase(node.inode) != 0) {
    close_eviction_count.add();
    evict_unlinked_inode(node.inode);
  }
}

Task<bool> CacheInvalidator::drop_unused_dentries(Instant deadline) {
  const std::optional<int> result = co_await run_blocking_call(
      remount_thread_slots, deadline, std::bind_front(remount_unchanged, root_));
  co_return result.value_or(0) == 0;
}

Task<> CacheInvalidator::run_evictions() {
  while (co_await has_evictions_.wait()) {
    co_await sleep_for(kBatchDelay);
    has_evictions_.reset();
    const std::vector<InodeId> inodes = std::exchange(unlinked_inodes_, {});
    retried_inodes_.insert(inodes.begin(), inodes.end());
    retry_added_.notify_all();
    co_await evict_unlinked_nodes(find_nodes(inodes));
    if (has_excess_nodes()) {
      excess_eviction_count.add();
      const size_t node_count = nodes_.get_node_count();
      const std::vector<NodeId> ids = select_excess_nodes();
      co_await evict_excess_nodes(ids);
      // A node that was added during the eviction has not survived it.
      retained_node_count_ = node_count - std::ranges::count_if(ids, [&](NodeId id) {
                               return nodes_.find_node(id) == nullptr;
                             });
      enforce_node_limit();
    }
  }
}

// A node survives its eviction if it was open, was being looked up, or was being renamed.
Task<> CacheInvalidator::retry_unlinked_inodes() {
  const auto has_node = [this](InodeId inode) {
    return !nodes_.find_nodes_of_inode(inode).empty();
  };
  while (true) {
    if (retried_inodes_.empty() && retry_counts_.empty()) {
      co_await retry_added_.wait();
    }
    co_await sleep_for(kRetryInterval);
    std::erase_if(retry_counts_, [&](const auto& entry) { return !has_node(entry.first); });
    for (const InodeId inode : std::exchange(retried_inodes_, {})) {
      if (has_node(inode)) {
        ++retry_counts_[inode];
        evict_unlinked_inode(inode);
      }
    }
  }
}

// Pruning comes first because an entry invalidation competes with creates and renames for the
// parent directory's i_rwsem.
Task<> CacheInvalidator::evict_unlinked_nodes(std::vector<NodeId> ids) {
  // refresh_link_counts holds the inode, which defeats evict_closed_nodes. It is therefore only for
  // a node that has survived a complete eviction after its last RELEASE, which starts another.
  std::erase_if(ids, [&](NodeId id) { return nodes_.get_node(id).open_count != 0; });
  if (ids.empty()) {
    co_return;
  }
  co_await prune_nodes(ids);
  co_await invalidate_entries(ids);
  co_await notifier_.wait_for_queued_notifications();
  co_await sleep_for(kBatchDelay);
  std::erase_if(ids, [&](NodeId id) {
    const KernelNode* const node = nodes_.find_node(id);
    return node == nullptr || node->open_count != 0 ||
           std::exchange(node->has_refreshed_link_count, true);
  });
  if (ids.empty()) {
    co_return;
  }
  if (!can_prune_) {
    // The table does not know every name of a shared node.
    co_await drop_unused_dentries(Instant::max());
  }
  co_await run_blocking_call(refresh_thread_slots, Instant::max(),
                             std::bind_front(refresh_link_counts, root_, std::move(ids)));
}

// These inodes still have their names. The node cannot tell whether one is a working directory or a
// mount point, which an entry invalidation would break.
Task<> CacheInvalidator::evict_excess_nodes(std::vector<NodeId> ids) {
  co_await prune_nodes(ids);
  const auto is_remaining_directory = [&](NodeId id) {
    const KernelNode* const node = nodes_.find_node(id);
    return node != nullptr && node->inode.is_directory;
  };
  // The dentry of a missing name has no node to prune, and keeps its directory in use.
  if (can_prune_ ? std::ranges::none_of(ids, is_remaining_directory) : ids.empty()) {
    co_return;
  }
  const bool has_dropped = co_await drop_unused_dentries(Instant::max());
  co_await sleep_for(kBatchDelay);
  if (!has_dropped && !can_prune_) {
    std::erase_if(ids, is_remaining_directory);
    co_await invalidate_entries(std::move(ids));
  }
}

Task<> CacheInvalidator::prune_nodes(std::span<const NodeId> ids) {
  if (can_prune_ && !ids.empty()) {
    co_await notifier_.prune_nodes(ids);
    co_await notifier_.wait_for_queued_notifications();
    co_await sleep_for(kBatchDelay);
  }
}

Task<> CacheInvalidator::invalidate_entries(std::vector<NodeId> ids) {
  for (const NodeId id : ids) {
    for (const auto& [parent, name] : nodes_.list_other_entries(id)) {
      if (!nodes_.has_hashed_dentry({parent, name})) {
        co_await notifier_.invalidate_entry(parent, name);
      }
    }
    const KernelNode* const node = nodes_.find_node(id);
    if (node != nullptr && node->open_count == 0 && node->parent != 0 &&
        !nodes_.has_lost_name(*node)) {
      co_await notifier_.invalidate_entry(node->parent, node->name);
    }
  }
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
