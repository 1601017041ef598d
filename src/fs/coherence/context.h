#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "fs/coherence/file_lock_history.h"
#include "fs/coherence/lost_file_locks.h"
#include "fs/coherence/restart_state.h"
#include "fs/directory/context.h"
#include "lock/node_file_locks.h"

namespace tandemfs {

class MoveWatcher;
class PageCache;
class PermissionSubscriber;
class SizeSubscriber;
class WriteBuffers;
struct CoherenceContext;

// Adds the state of the node's kernels and file locks, which also survives the loss of an
// admission.
struct LocalNode : NodeContext {
  NodeFileLocks file_locks;  // Between sessions. A session's lock client has them meanwhile.
  LostFileLocks lost_file_locks;
  FileLockHistory file_lock_history;
  // The step of a rejoin that FileLocks provides.
  std::function<Task<>(CoherenceContext&)> reclaim_file_locks;
  std::map<InodeId, std::vector<PageCache*>> page_caches;
  boost::unordered_flat_map<ResourceId, boost::container::small_vector<SizeSubscriber*, 1>>
      size_subscribers;
  std::vector<PermissionSubscriber*> permission_subscribers;
  WriteBuffers* write_buffers = nullptr;
};

struct CoherenceContext : DirectoryContext {
  bool has_size_subscriber(ResourceId resource) const final {
    return node.size_subscribers.contains(resource);
  }

  // Calls PermissionSubscriber::handle_broadcast on each other node that holds `resource`.
  virtual Task<> broadcast_owner_change(ResourceId resource) const = 0;
  // The same for WriteBuffers::finish_for_other_node.
  virtual Task<> broadcast_end_of_buffering(ResourceId resource) const = 0;

  LocalNode& node;                      // The complete object of TransactionContext::node.
  MoveWatcher* move_watcher = nullptr;  // Set while that has guards of this session.
  FileLockUsageWriter file_lock_usage;

 protected:
  CoherenceContext(LocalNode& local_node, Network& network,
                   std::unique_ptr<BlockClient> block_client, Registration admission)
      : DirectoryContext(local_node, network, std::move(block_client), admission),
        node(local_node) {}
  ~CoherenceContext() = default;
};

}  // namespace tandemfs
