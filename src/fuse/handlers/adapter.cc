#include "fuse/handlers/adapter.h"

#include <linux/capability.h>
#include <unistd.h>

#include <climits>

#include "base/counter.h"
#include "fs/inode/permissions.h"
#include "fuse/handlers/conversions.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/request.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr double kNoCaching = 0;

Counter restarted_create_count("fuse.restarted_creates");

// A file handle of name_to_handle_at is a node ID, so no other mount, earlier or concurrent, may
// have used the same IDs. The two highest bits belong to RenameChannel.
NodeId generate_first_node_id() { return kRootNodeId + 1 + (generate_random() >> 3); }

// For a file that has got its name since the kernel's lookup. A link or rename sets only the change
// time, so equal times show that O_TRUNC has no modification time to update either.
bool is_new_empty_file(const Attributes& file) {
  return file.size == 0 && file.modification_time_ns == file.change_time_ns;
}

// The kernel applies the mode of a new file to its creator, unless a CREATE has returned the file.
bool can_reopen_new_file(const Credentials& caller, uint32_t mode, int open_flags) {
  const uint32_t required_bits = S_IWUSR | ((open_flags & O_ACCMODE) != O_WRONLY ? S_IRUSR : 0);
  return (mode & ~caller.umask & required_bits) == required_bits ||
         find_root_capability(caller, CAP_DAC_OVERRIDE).value_or(false);
}

// The kernel keeps pipes, sockets, watches and leases in its inode, and sends no request for their
// use. A regular file gets its shared node from the next lookup, and not from LINK, so that a
// delivery by link and unlink never has one.
NodeTable::Reuse select_node_reuse(const Attributes& file, bool is_lookup) {
  return S_ISFIFO(file.mode) || S_ISSOCK(file.mode) || (is_lookup && S_ISREG(file.mode))
             ? NodeTable::Reuse::kOldestOfInode
             : NodeTable::Reuse::kSameEntry;
}

Task<> reply_on_failure(PendingRequest pending, Task<Status> handler) {
  const Status status = co_await handler;
  fuse_req_t request = pending.release();
  if (!status) {
    fuse_reply_err(request, status.error().code);
  }
}

Status reply_with_attributes(fuse_req_t request, const Attributes& attributes) {
  const struct stat converted = convert_to_stat(attributes);
  fuse_reply_attr(request, &converted, kNoCaching);
  return {};
}

}  // namespace

FuseAdapter::FuseAdapter(FileSystem& file_system, Notifier& notifier, ConnectionState& connection,
                         size_t max_node_count)
    : file_system_(file_system),
      connection_(connection),
      nodes_(file_system.get_root(), generate_first_node_id()),
      invalidator_(nodes_, notifier, mount_root_, max_node_count),
      kernel_pages_(file_system, nodes_, notifier),
      kernel_sizes_(file_system, nodes_, notifier, connection),
      directory_attributes_(file_system),
      rename_guard_(file_system, nodes_),
      rename_channel_(file_system, nodes_),
      dentry_mover_(nodes_, mount_root_),
      move_follower_(file_system, nodes_, dentry_mover_, invalidator_) {
  nodes_.on_node_named = std::bind_front(&ConnectionState::record_name, &connection);
  if (connection.copy_init_request().empty()) {
    nodes_.get_node(kRootNodeId).permissions.mark_new();
  }
}

void FuseAdapter::attach_to_mount(fuse_session* session, const MountRoot& root) {
  mount_root_ = root;
  kernel_pages_.attach_to_session(session);
  kernel_sizes_.get_channel().attach_to_mount(session, root);
}

void FuseAdapter::use_kernel_features(const fuse_init_in& init) {
  are_read_buffers_pinned_ = init.minor >= kPinningMinorVersion;
  if (init.minor >= kPruneMinorVersion) {
    invalidator_.enable_pruning();
  }
}

void FuseAdapter::start_request(fuse_req_t request, Task<Status> handler) {
  connection_.bind_current_request(request);
  rename_guard_.record_other_request(get_thread_id(request));
  walk_barrier_.leave_directory(get_thread_id(request));
  requests_.spawn(reply_on_failure(PendingRequest(request), std::move(handler)));
}

void FuseAdapter::start_attribute_request(fuse_req_t request, NodeId node, Task<Status> handler) {
  if (get_inode(node).is_directory) {
    rename_guard_.record_permission_check(get_thread_id(request));
    requests_.spawn(reply_on_failure(PendingRequest(request), std::move(handler)));
  } else {
    start_request(request, std::move(handler));
  }
}

void FuseAdapter::start_link_read(fuse_req_t request, NodeId node) {
  rename_guard_.record_symbolic_link(get_thread_id(request));
  requests_.spawn(reply_on_failure(PendingRequest(request), read_link(request, node)));
}

void FuseAdapter::start_lookup(fuse_req_t request, NodeId parent, std::string name) {
  deferred_errors_.erase(get_thread_id(request));
  requests_.spawn(serve_lookup(PendingRequest(request), parent, std::move(name)));
}

Task<> FuseAdapter::serve_lookup(PendingRequest pending, NodeId parent, std::string name) {
  const Credentials caller = get_credentials(pending.get());
  const auto start_time = NodeTable::Clock::now();
  const Status status = co_await look_up_entry(pending.get(), caller, {parent, name}, start_time);
  walk_barrier_.leave_directory(static_cast<pid_t>(caller.thread_id));
  fuse_req_t request = pending.release();
  if (!status) {
    if (status.error().code != EINTR) {
      if (!dentry_mover_.is_helper(get_thread_id(request))) {
        record_lookup_result(get_thread_id(request), {parent, name}, {}, start_time);
      }
      nodes_.mark_unhashed({parent, name});
    }
    fuse_reply_err(request, status.error().code);
  }
}

Task<Result<Attributes>> FuseAdapter::look_up_inode(const Credentials& caller, EntryName entry) {
  Result<Attributes> result =
      co_await file_system_.lookup(caller, get_inode(entry.parent), entry.name);
  if (!result) {
    const auto inode =
        rename_guard_.find_inode_of_restarted_create(static_cast<pid_t>(caller.thread_id));
    if (inode && result.error().code == ENOENT) {
      result = CO_TRY(co_await file_system_.get_inode_fields(*inode));
      file_system_.add_reference(*inode);
    } else if (result.error().code == ENOENT) {
      result = co_await rename_guard_.create_for_restarted_truncation(
          caller, get_inode(entry.parent), entry.name);
    }
  }
  co_return result;
}

Task<Status> FuseAdapter::look_up_entry(fuse_req_t request, const Credentials& caller,
                                        EntryName entry, NodeTable::Clock::time_point start_time) {
  const pid_t thread_id = get_thread_id(request);
  if (dentry_mover_.is_helper(thread_id)) {
    co_return co_await look_up_for_mover(request, entry);
  }
  CO_TRY(rename_guard_.begin_lookup(thread_id, entry));
  const NodeId hashed_directory = nodes_.find_hashed_directory(entry);
  const Result<Attributes> attributes = co_await look_up_inode(caller, entry);
  if (!attributes) {
    CO_TRY(co_await rename_guard_.check_lookup(thread_id, std::nullopt));
    const int error = attributes.error().code;
    Task<bool> reply = error == ENOENT ? defer_lookup_error(request, entry)
                                       : keep_refused_directory(request, entry, error);
    if (co_await reply) {
      co_return {};
    }
    co_return tl::unexpected(attributes.error());
  }
  if (co_await defer_restart(request, entry, attributes->id, hashed_directory)) {
    file_system_.drop_references(attributes->id, 1);
    co_return {};
  }
  const Status status = co_await reply_to_lookup(request, entry, *attributes, start_time);
  if (!status) {
    file_system_.drop_references(attributes->id, 1);
  }
  co_return status;
}

Task<Status> FuseAdapter::reply_to_lookup(fuse_req_t request, EntryName entry,
                                          const Attributes& attributes,
                                          NodeTable::Clock::time_point start_time) {
  const pid_t thread_id = get_thread_id(request);
  NodeTable::Reuse reuse = select_node_reuse(attributes, /*is_lookup=*/true);
  if (const KernelNode* node = nodes_.find_node(entry, attributes.id, reuse)) {
    CO_TRY(co_await kernel_sizes_.get_permissions().prepare_reply(thread_id, node->id, attributes));
  }
  if (const NodeId id = co_await rename_guard_.find_repeated_node(thread_id, attributes.id);
      nodes_.find_node(id) != nullptr) {
    const Attributes repeated = CO_TRY(co_await file_system_.get_inode_fields(get_inode(id)));
    if (nodes_.find_node(id) != nullptr) {
      file_system_.drop_references(attributes.id, 1);
      reply_with_known_node(request, id, repeated);
      rename_guard_.record_reply(thread_id, id, repeated);
      co_return {};
    }
  }
  CO_TRY(co_await rename_guard_.check_lookup(thread_id, attributes.id));
  if (attributes.id.is_directory) {
    if (const NodeId id = co_await find_moved_primary_node(thread_id, entry, attributes.id);
        id != 0) {
      reply_with_known_node(request, id, attributes);
      rename_guard_.record_reply(thread_id, id, attributes);
      file_system_.drop_references(attributes.id, 1);
      co_return {};
    }
  }
  if (reuse == NodeTable::Reuse::kOldestOfInode) {
    if (co_await rename_guard_.may_be_moved_source(thread_id, entry, attributes.id)) {
      reuse = NodeTable::Reuse::kNone;
    }
  }
  record_lookup_result(thread_id, entry, attributes.id, start_time);
  const fuse_entry_param parameters = add_entry(entry, attributes, reuse);
  reply_with_entry(request, parameters);
  rename_guard_.record_reply(thread_id, parameters.ino, attributes);
  co_return {};
}

fuse_entry_param FuseAdapter::add_entry(EntryName entry, const Attributes& attributes) {
  return add_entry(entry, attributes, select_node_reuse(attributes, /*is_lookup=*/false));
}

fuse_entry_param FuseAdapter::add_entry(EntryName entry, const Attributes& attributes,
                                        NodeTable::Reuse reuse) {
  fuse_entry_param parameters{.ino = nodes_.add_lookup(entry, attributes.id, reuse).id,
                              .attr = convert_to_stat(attributes),
                              .attr_timeout = kNoCaching,
                              .entry_timeout = kNoCaching};
  // A lookup returns no link count for a directory, and the kernel takes 0 for a removed inode.
  // stat does not show this value: with timeout 0 it always sends GETATTR.
  parameters.attr.st_nlink =
      nodes_.get_kernel_link_count(parameters.ino, std::max(attributes.link_count, 1U));
  if (const KernelNode& node = nodes_.get_node(parameters.ino); node.lookup_count == 1) {
    node.permissions.mark_new();
  }
  kernel_sizes_.record_reply(parameters.ino, attributes);
  if (attributes.id.is_directory) {
    move_follower_.watch_node(nodes_.get_node(parameters.ino));
  }
  invalidator_.enforce_node_limit();
  return parameters;
}

void FuseAdapter::reply_with_entry(fuse_req_t request, const fuse_entry_param& parameters) {
  if (fuse_reply_entry(request, &parameters) != 0) {
    forget_lookups(parameters.ino, 1);
  }
}

void FuseAdapter::forget_lookups(NodeId node, uint64_t count) {
  if (node != kRootNodeId && (node & RenameChannel::kControlBit) == 0) {
    const InodeId inode = get_inode(node);
    nodes_.forget_lookups(node, count);
    move_follower_.record_forget(inode);
    file_system_.drop_references(inode, count);
  }
}

Task<Status> FuseAdapter::get_attributes(fuse_req_t request, NodeId node, bool has_handle) {
  if (get_inode(node).is_directory) {
    walk_barrier_.leave_directory(get_thread_id(request));
    CO_TRY(co_await check_directory_node(get_thread_id(request), node));
    const Attributes attributes = CO_TRY(co_await directory_attributes_.get_attributes(
        get_thread_id(request), get_inode(node), get_device_number()));
    CO_TRY(co_await kernel_sizes_.get_permissions().prepare_reply(get_thread_id(request), node,
                                                                  attributes));
    if (!move_follower_.has_current_parent(nodes_.get_node(node), attributes)) {
      CO_TRY(co_await wait_for_current_parent(get_thread_id(request), node));
    }
    co_await walk_barrier_.enter_directory(get_thread_id(request), node);
    co_return reply_with_attributes(request, attributes);
  }
  Attributes attributes =
      CO_TRY(co_await kernel_sizes_.get_attributes(get_thread_id(request), node, has_handle));
  // stat needs the true link count, which the kernel must not cache (get_kernel_link_count). lseek
  // and the helper threads need the kernel to take the size.
  if (nodes_.is_shared(node) && attributes.link_count != 0) {
    if (has_handle || is_own_thread(get_thread_id(request))) {
      attributes.link_count = nodes_.get_kernel_link_count(node, attributes.link_count);
    } else {
      kernel_sizes_.get_channel().invalidate_attributes(node);
    }
  }
  co_return reply_with_attributes(request, attributes);
}

Task<Status> FuseAdapter::set_attributes(fuse_req_t request, NodeId node,
                                         AttributeChanges changes) {
  const Credentials caller = get_credentials(request);
  Attributes attributes = CO_TRY(co_await kernel_sizes_.set_attributes(caller, node, changes));
  attributes.link_count = nodes_.get_kernel_link_count(node, attributes.link_count);
  co_return reply_with_attributes(request, attributes);
}

Task<Status> FuseAdapter::create_inode(fuse_req_t request, NodeId parent, std::string name,
                                       NewInode inode) {
  const Credentials caller = get_credentials(request);
  const Attributes attributes =
      CO_TRY(co_await file_system_.create(caller, get_inode(parent), name, std::move(inode)));
  reply_with_entry(request, add_entry({parent, name}, attributes));
  co_return {};
}

Task<Result<Attributes>> FuseAdapter::open_or_create(const Credentials& caller, EntryName entry,
                                                     uint32_t mode, int open_flags) {
  const InodeId directory = get_inode(entry.parent);
  const auto thread_id = static_cast<pid_t>(caller.thread_id);
  Result<Attributes> existing = make_error(ENOENT);
  bool is_truncation_pending = false;
  for (int error = EEXIST; error == EEXIST && !existing && existing.error().code == ENOENT;) {
    Result<Attributes> result = co_await file_system_.open_or_create(caller, directory, entry.name,
                                                                     mode, open_flags & ~O_TRUNC);
    if (result && (open_flags & O_TRUNC) != 0 && !is_new_empty_file(*result)) {
      existing = result;
      is_truncation_pending = true;
      break;
    }
    error = result ? 0 : result.error().code;
    if (error != EEXIST && (error != EACCES || !caller.is_kernel_check_final(directory))) {
      co_return result;
    }
    existing = co_await file_system_.lookup(caller, directory, entry.name);
  }
  // A file has appeared since the kernel's lookup, which only the kernel can follow, open, check
  // or permit to be truncated. ESTALE makes it walk the path again.
  restarted_create_count.add();
  rename_guard_.record_restart(thread_id);
  if (existing && S_ISLNK(existing->mode) && (open_flags & O_NOFOLLOW) == 0) {
    rename_guard_.record_restarted_create(thread_id, entry, existing->id);
  } else if (existing) {
    file_system_.drop_references(existing->id, 1);
  }
  if (is_truncation_pending && can_reopen_new_file(caller, mode, open_flags)) {
    co_await rename_guard_.record_restarted_truncation(caller, entry, mode);
  }
  co_return make_error(ESTALE);
}

Task<Status> FuseAdapter::create_and_open(fuse_req_t request, NodeId parent, std::string name,
                                          uint32_t mode, int open_flags) {
  const InodeId directory = get_inode(parent);
  const Credentials caller = get_credentials(request, {directory});
  const bool is_exclusive = (open_flags & O_EXCL) != 0;
  Task<Result<Attributes>> operation =
      is_exclusive ? file_system_.create(caller, directory, name, {.mode = mode})
                   : open_or_create(caller, {parent, name}, mode, open_flags);
  const Attributes attributes = CO_TRY(co_await operation);
  const fuse_entry_param parameters = add_entry({parent, name}, attributes);
  if (!reply_with_created_file(*this, request, parameters, open_flags)) {
    forget_lookups(parameters.ino, 1);
  }
  co_return {};
}

Task<Status> FuseAdapter::link_inode(fuse_req_t request, NodeId node, NodeId parent,
                                     std::string name) {
  const Credentials caller = get_credentials(request);
  const Attributes attributes =
      CO_TRY(co_await file_system_.link(caller, get_inode(node), get_inode(parent), name));
  reply_with_entry(request, add_entry({parent, name}, attributes));
  co_return {};
}

Task<Status> FuseAdapter::read_link(fuse_req_t request, NodeId node) {
  const Bytes target = CO_TRY(co_await file_system_.read(get_inode(node), 0, PATH_MAX - 1));
  fuse_reply_buf(request, reinterpret_cast<const char*>(target.data()), target.size());
  co_return {};
}

Task<Status> FuseAdapter::open_directory(fuse_req_t request, NodeId node, int flags) {
  const Credentials caller = get_credentials(request);
  const InodeId inode = get_inode(node);
  if (!is_opening_root(get_thread_id(request), node)) {
    CO_TRY(co_await file_system_.check_access(caller, inode, R_OK));
  }
  // opendir(3) sets O_NONBLOCK, and an open for fsync or openat normally does not.
  if (const Instant start_time = file_system_.get_next_listing_time(inode);
      (flags & O_NONBLOCK) != 0 && start_time > get_time()) {
    co_await sleep_until(start_time);
  }
  fuse_file_info file{};
  file.fh = next_directory_handle_++;
  if (fuse_reply_open(request, &file) == 0) {
    ++nodes_.get_node(node).open_count;
    directory_handles_.emplace(
        file.fh, std::make_unique<DirectoryHandle>(connection_.get_listings().wrap_listing(
                     file.fh, file_system_.open_listing(inode), /*is_inherited=*/false)));
  }
  co_return {};
}

// The kernel serializes the READDIR and RELEASEDIR requests of one handle.
Task<Status> FuseAdapter::read_directory(fuse_req_t request, uint64_t handle, uint64_t cookie,
                                         size_t max_bytes) {
  return directory_handles_.at(handle)->reply_with_entries(request, cookie, max_bytes);
}

void FuseAdapter::release_directory(NodeId node, uint64_t handle) {
  directory_handles_.erase(handle);
  --nodes_.get_node(node).open_count;
}

Task<Status> FuseAdapter::get_statistics(fuse_req_t request) {
  const VolumeStatistics statistics = CO_TRY(co_await file_system_.get_statistics());
  const struct statvfs converted = convert_to_statvfs(statistics);
  fuse_reply_statfs(request, &converted);
  co_return {};
}

}  // namespace tandemfs
