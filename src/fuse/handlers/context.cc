#include "fuse/handlers/context.h"

#include "fs/data/write_buffers.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

// A file handle of name_to_handle_at is a node ID, so no other mount, earlier or concurrent, may
// have used the same IDs. The two highest bits belong to ControlChannel.
NodeId generate_first_node_id() { return kRootNodeId + 1 + (generate_random() >> 3); }

}  // namespace

MountContext::MountContext(FileSystem& mounted_file_system, Notifier& notifier,
                           ConnectionState& connection_state, size_t max_node_count)
    : file_system(mounted_file_system),
      connection(connection_state),
      nodes(file_system.get_root(), generate_first_node_id()),
      invalidator(nodes, notifier, mount_root, max_node_count),
      kernel_pages(file_system, nodes, notifier),
      kernel_sizes(file_system, nodes, notifier, connection),
      dentry_mover(nodes, mount_root),
      move_follower(file_system, nodes, dentry_mover, invalidator),
      entry_cache(file_system.get_move_watcher(), nodes, mount_root, move_follower),
      rename_guard(file_system, nodes, entry_cache),
      write_limiter(file_system) {
  DentryLog* const dentry_log = &connection.get_dentry_log();
  nodes.on_node_changed = std::bind_front(&ConnectionState::record_node, &connection);
  nodes.on_directory_moved = std::bind_front(&DentryLog::record_former_name, dentry_log);
  dentry_mover.on_move_pending = std::bind_front(&DentryLog::record_pending_move, dentry_log);
  dentry_mover.on_move_finished = std::bind_front(&DentryLog::erase_pending_move, dentry_log);
  connection.get_calls().find_state = std::bind_front(&RenameGuard::find_call_state, &rename_guard);
  if (connection.copy_init_request().empty()) {
    nodes.get_node(kRootNodeId).permissions.mark_new();
  }
  if (file_system.get_write_buffers().is_enabled()) {
    connection.record_write_buffering();
  }
}

void MountContext::attach_to_mount(int device, const MountRoot& root) {
  mount_root = root;
  mount_root.set_connection(device);
  requests.attach_to_device(device);
  kernel_pages.attach_to_device(device);
  kernel_sizes.get_channel().attach_to_mount(device, mount_root);
}

void MountContext::enable_directory_cache() {
  entry_cache.on_grant = std::bind_front(&ConnectionState::record_cached_directory, &connection);
}

void MountContext::use_kernel_features(const fuse_init_in& init) {
  are_read_buffers_pinned = init.minor >= kPinningMinorVersion;
  if (init.minor >= kPruneMinorVersion) {
    invalidator.enable_pruning();
  }
}

void MountContext::record_end_of_walk(const Request& request) {
  entry_cache.record_request(request.get_thread_id());
  rename_guard.record_other_request(request.get_thread_id());
  walk_barrier.leave_directory(request.get_thread_id());
  confirmation_selector.record_end_of_walk(request.get_thread_id());
}

void MountContext::record_attribute_request(const Request& request) {
  entry_cache.record_request(request.get_thread_id());
  if (get_inode(request).is_directory) {
    rename_guard.record_permission_check(request.get_thread_id(), request.get_node_id());
  } else {
    record_end_of_walk(request);
  }
}

}  // namespace tandemfs
