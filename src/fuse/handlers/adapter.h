#pragma once

// Serves FUSE requests from a FileSystem, each as a coroutine on the event loop.
//
// Every entry and every attribute reply has timeout 0, and every open uses direct I/O. Permissions
// are checked twice (credentials.h). Interrupts are ignored, because an operation that may have
// committed cannot answer EINTR.

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/coherence/directory_attributes.h"
#include "fuse/coherence/kernel_pages.h"
#include "fuse/coherence/kernel_sizes.h"
#include "fuse/handlers/directory_handle.h"
#include "fuse/handlers/rename_channel.h"
#include "fuse/handlers/write_limiter.h"
#include "fuse/names/move_follower.h"
#include "fuse/names/rename_guard.h"
#include "fuse/names/walk_barrier.h"
#include "fuse/nodes/cache_invalidator.h"
#include "fuse/process/thread_map.h"
#include "fuse/restart/connection_state.h"

namespace tandemfs {

// A request whose coroutine may be cancelled at shutdown, in which case it fails with ENOTCONN.
struct CancelledRequestReplier {
  void operator()(fuse_req_t request) const { fuse_reply_err(request, ENOTCONN); }
};
using PendingRequest = std::unique_ptr<fuse_req, CancelledRequestReplier>;

class FuseAdapter {
 public:
  FuseAdapter(FileSystem& file_system, Notifier& notifier, ConnectionState& connection,
              size_t max_node_count);

  // `session` must outlive this object.
  void attach_to_mount(fuse_session* session, const MountRoot& root);
  void use_kernel_features(const fuse_init_in& init);
  // Restores the nodes and handles of the node's previous process, and answers those of its
  // requests that must not run again. Returns the others.
  Task<std::vector<Bytes>> resume_connection(int device);

  FileSystem& get_file_system() { return file_system_; }
  NodeTable& get_nodes() { return nodes_; }
  ConnectionState& get_connection() { return connection_; }
  InodeId get_inode(NodeId node) const { return nodes_.get_node(node).inode; }
  RenameChannel& get_rename_channel() { return rename_channel_; }
  CacheInvalidator& get_cache_invalidator() { return invalidator_; }
  KernelPages& get_kernel_pages() { return kernel_pages_; }
  KernelSizes& get_kernel_sizes() { return kernel_sizes_; }
  dev_t get_device_number() const { return mount_root_.get_device_number(); }
  bool are_read_buffers_pinned() const { return are_read_buffers_pinned_; }
  WriteLimiter& get_write_limiter() { return write_limiter_; }

  // Runs `handler`, and replies with its error if it fails.
  void start_request(fuse_req_t request, Task<Status> handler);
  // For a request that can be part of a permission check, in the middle of a path walk.
  void start_attribute_request(fuse_req_t request, NodeId node, Task<Status> handler);
  void start_link_read(fuse_req_t request, NodeId node);
  void start_lookup(fuse_req_t request, NodeId parent, std::string name);
  void start_directory_removal(fuse_req_t request, EntryName entry);
  void start_rename(fuse_req_t request, EntryName source, EntryName target, unsigned flags);
  Task<> wait_for_requests() { return requests_.join(); }

  // Each handler replies if and only if it succeeds.
  Task<Status> get_attributes(fuse_req_t request, NodeId node, bool has_handle);
  Task<Status> set_attributes(fuse_req_t request, NodeId node, AttributeChanges changes);
  Task<Status> create_inode(fuse_req_t request, NodeId parent, std::string name, NewInode inode);
  Task<Status> create_and_open(fuse_req_t request, NodeId parent, std::string name, uint32_t mode,
                               int open_flags);
  Task<Status> link_inode(fuse_req_t request, NodeId node, NodeId parent, std::string name);
  Task<Status> unlink_file(fuse_req_t request, NodeId parent, std::string name);
  Task<Status> read_link(fuse_req_t request, NodeId node);
  Task<Status> open_directory(fuse_req_t request, NodeId node, int flags);
  Task<Status> read_directory(fuse_req_t request, uint64_t handle, uint64_t cookie,
                              size_t max_bytes);
  Task<Status> get_statistics(fuse_req_t request);

  void forget_lookups(NodeId node, uint64_t count);
  void release_directory(NodeId node, uint64_t handle);

 private:
  struct DeferredError {
    NodeId directory = 0;
    int code = 0;
  };

  // Returns the body of the reply.
  Task<Result<Bytes>> finish_committed_request(const RequestRecord& request);
  void restore_handle(const HandleRecord& handle);
  Task<Status> remove_directory(fuse_req_t request, NodeId parent, std::string name,
                                NodeId looked_up_node, bool may_restart);
  // `directory` is the node that RMDIR has looked up, or 0.
  Status finish_removal(fuse_req_t request, EntryName entry, NodeId directory, Status status);
  void record_missing_entry(EntryName entry);
  Task<Status> rename_entry(fuse_req_t request, NodeId source_parent, std::string source_name,
                            NodeId target_parent, std::string target_name, unsigned flags,
                            RenameGuard::RenameLookups lookups, bool may_restart);
  Task<Result<RenameResult>> rename_on_volume(fuse_req_t request, EntryName source,
                                              EntryName target, RenameMode mode,
                                              std::optional<InodeId> expected_target);
  // Each adds a reference to the inode that it returns.
  Task<Result<Attributes>> open_or_create(const Credentials& caller, EntryName entry, uint32_t mode,
                                          int open_flags);
  Task<Result<Attributes>> look_up_inode(const Credentials& caller, EntryName entry);
  Task<> serve_lookup(PendingRequest pending, NodeId parent, std::string name);
  // These two reply if and only if they succeed, and the second then takes over the reference that
  // came with `attributes`.
  Task<Status> look_up_entry(fuse_req_t request, const Credentials& caller, EntryName entry,
                             NodeTable::Clock::time_point start_time);
  Task<Status> reply_to_lookup(fuse_req_t request, EntryName entry, const Attributes& attributes,
                               NodeTable::Clock::time_point start_time);
  Task<Status> look_up_for_mover(fuse_req_t request, EntryName entry);
  // For a lookup that has found no entry. Replies and returns true if ENOENT can be left to the
  // thread's next request (deferred_lookup_error.h).
  Task<bool> defer_lookup_error(fuse_req_t request, EntryName entry);
  // For a lookup that has failed with another `error`. Replies and returns true if the name has a
  // directory whose dentry can be kept.
  Task<bool> keep_refused_directory(fuse_req_t request, EntryName entry, int error);
  // Whether the thread's or the node's namespace has a mount below the dentry at `entry`.
  bool has_mount_below(pid_t thread_id, EntryName entry) const;
  // For a lookup that has found `inode`, and at whose arrival the name had the directory `id`, or
  // 0. Replies and returns true if that has moved with a mount below it, and the thread's next
  // request can restart the call with ESTALE.
  Task<bool> defer_restart(fuse_req_t request, EntryName entry, InodeId inode, NodeId id);
  Task<bool> reply_and_defer_error(fuse_req_t request, EntryName entry, DeferredError error);
  // For a lookup that has found `directory`. Returns its primary node if that has another name by
  // now and the lookup is a revalidation, in which any other node could unhash it. Else returns 0.
  Task<NodeId> find_moved_primary_node(pid_t thread_id, EntryName entry, InodeId directory);
  // Precedes the reply to a lookup that arrived at `start_time`. `inode` is empty for an error.
  void record_lookup_result(pid_t thread_id, EntryName entry, InodeId inode,
                            NodeTable::Clock::time_point start_time);
  void reply_with_known_node(fuse_req_t request, NodeId node, const Attributes& attributes);
  // Returns the error with which a GETATTR of the directory must fail.
  Task<Status> check_directory_node(pid_t thread_id, NodeId node);
  // Fails with ESTALE if the thread might otherwise follow an outdated "..".
  Task<Status> wait_for_current_parent(pid_t thread_id, NodeId id);
  // Transfers the filesystem reference that came with `attributes` to a node.
  fuse_entry_param add_entry(EntryName entry, const Attributes& attributes);
  fuse_entry_param add_entry(EntryName entry, const Attributes& attributes, NodeTable::Reuse reuse);
  void reply_with_entry(fuse_req_t request, const fuse_entry_param& parameters);

  FileSystem& file_system_;
  ConnectionState& connection_;
  NodeTable nodes_;
  MountRoot mount_root_;
  CacheInvalidator invalidator_;
  KernelPages kernel_pages_;
  KernelSizes kernel_sizes_;
  DirectoryAttributes directory_attributes_;
  RenameGuard rename_guard_;
  RenameChannel rename_channel_;
  DentryMover dentry_mover_;
  MoveFollower move_follower_;
  WalkBarrier walk_barrier_;
  WriteLimiter write_limiter_{file_system_};
  bool are_read_buffers_pinned_ = false;
  ThreadMap<DeferredError> deferred_errors_;  // Of each thread's next GETATTR.
  boost::unordered_flat_map<uint64_t, std::unique_ptr<DirectoryHandle>> directory_handles_;
  uint64_t next_directory_handle_ = 1;
  TaskScope requests_;
};

}  // namespace tandemfs
