#pragma once

// What the handlers of one mount share: the volume, and the model of the kernel's state.

#include "fuse/coherence/confirmation_selector.h"
#include "fuse/coherence/kernel_pages.h"
#include "fuse/coherence/kernel_sizes.h"
#include "fuse/handlers/request.h"
#include "fuse/handlers/write_limiter.h"
#include "fuse/names/move_follower.h"
#include "fuse/names/rename_guard.h"
#include "fuse/names/walk_barrier.h"
#include "fuse/nodes/cache_invalidator.h"
#include "fuse/process/caller_mounts.h"
#include "fuse/restart/connection_state.h"

namespace tandemfs {

struct MountContext : boost::noncopyable {
  MountContext(FileSystem& mounted_file_system, Notifier& notifier,
               ConnectionState& connection_state, size_t max_node_count);

  // `device` must stay open for the lifetime of this object.
  void attach_to_mount(int device, const MountRoot& root);
  void enable_directory_cache();
  void use_kernel_features(const fuse_init_in& init);

  // One of these two precedes each handler but those of LOOKUP, READLINK and the releases. The
  // second is for a request that can be part of a permission check, in the middle of a path walk.
  void record_end_of_walk(const Request& request);
  void record_attribute_request(const Request& request);

  InodeId get_inode(NodeId node) const { return nodes.get_node(node).inode; }
  InodeId get_inode(const Request& request) const { return get_inode(request.get_node_id()); }
  dev_t get_device_number() const { return mount_root.get_device_number(); }

  FileSystem& file_system;
  ConnectionState& connection;
  NodeTable nodes;
  MountRoot mount_root;
  CallerMounts caller_mounts;
  CacheInvalidator invalidator;
  KernelPages kernel_pages;
  KernelSizes kernel_sizes;
  PermissionCheckDetector check_detector;
  ConfirmationSelector confirmation_selector{file_system, check_detector};
  DentryMover dentry_mover;
  MoveFollower move_follower;
  EntryCache entry_cache;
  RenameGuard rename_guard;
  WalkBarrier walk_barrier;
  WriteLimiter write_limiter;
  bool are_read_buffers_pinned = false;
  RequestTable requests{connection};
  // For the waits of handlers that can last indefinitely without a fault. A stop closes it.
  TaskScope unbounded_waits;
  TaskScope handlers;
};

}  // namespace tandemfs
