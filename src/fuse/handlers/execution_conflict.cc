#include "fuse/handlers/execution_conflict.h"

#include <unistd.h>

#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

constexpr int kConflictMask = W_OK | X_OK;

struct Access {
  NodeId node = 0;
  uint64_t handle = 0;
};

std::optional<Access> find_conflict(const NodeTable& nodes, NodeId node, int access_mask) {
  for (const NodeId other : nodes.find_nodes_of_inode(nodes.get_node(node).inode)) {
    if (other == node) {
      continue;
    }
    for (const auto& [handle, other_mask] : nodes.get_node(other).access_masks) {
      if ((access_mask | other_mask) == kConflictMask) {
        return Access{other, handle};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Task<Status> check_execution_conflict(MountContext& context, NodeId node, int open_flags) {
  const int access_mask = get_access_mask(open_flags) & kConflictMask;
  if (access_mask == 0) {
    co_return {};
  }
  while (const auto conflict = find_conflict(context.nodes, node, access_mask)) {
    co_await context.kernel_pages.wait_for_release(node, conflict->handle);
    if (const KernelNode* other = context.nodes.find_node(conflict->node);
        other != nullptr && other->access_masks.contains(conflict->handle)) {
      co_return make_error(ETXTBSY);
    }
  }
  co_return {};
}

void record_access(const KernelNode& node, int open_flags, uint64_t handle) {
  if (const int access_mask = get_access_mask(open_flags) & kConflictMask; access_mask != 0) {
    node.access_masks[handle] = access_mask;
  }
}

}  // namespace tandemfs
