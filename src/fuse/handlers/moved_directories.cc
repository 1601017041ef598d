#include "fuse/handlers/moved_directories.h"

#include "base/counter.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/names/deferred_lookup_error.h"
#include "fuse/names/unreferenced_lookup.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/mount_table.h"
#include "fuse/process/procfs_process.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

// Replies that keep following each other are revalidations, which move no dentry.
constexpr int kMaxReplyWaitCount = 3;
// The path of a deeper entry is longer than PATH_MAX.
constexpr size_t kMaxPathDepth = PATH_MAX;

Counter deferred_error_count("fuse.deferred_lookup_errors");

// Returns the path from the filesystem's root, or "/" if an ancestor has lost its name.
std::filesystem::path find_entry_path(const NodeTable& nodes, EntryName entry) {
  std::filesystem::path path = entry.name;
  for (size_t depth = 0; entry.parent != kRootNodeId; ++depth) {
    const KernelNode* const parent = nodes.find_node(entry.parent);
    if (parent == nullptr || depth == kMaxPathDepth) {
      return "/";
    }
    entry = parent->get_entry_name();
    path = entry.name / path;
  }
  return "/" / path;
}

// Whether the thread's or the node's namespace may have a mount on the dentry at `entry`.
bool may_have_mount_on(const MountContext& context, pid_t thread_id, EntryName entry) {
  const std::string path = find_entry_path(context.nodes, entry);
  return std::ranges::any_of(std::array{thread_id, getpid()}, [&](pid_t id) {
    const std::vector<MountEntry> mounts = read_mount_table(id);
    return mounts.empty() ||
           std::ranges::count(list_submount_paths(mounts, context.get_device_number()), path) != 0;
  });
}

// A caller can sleep between a reply with `node` and the attachment of its dentry only to allocate
// the inode (fuse_iget). An invalidation fails until that exists.
Task<> wait_for_kernel_inode(MountContext& context, NodeId node) {
  // A FORGET that a restart has skipped leaves a node without an inode for good.
  const Instant deadline = get_time() + std::chrono::seconds(10);
  while (context.nodes.find_node(node) != nullptr && get_time() < deadline &&
         !context.kernel_sizes.get_channel().invalidate_attributes(node)) {
    co_await sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace

bool has_mount_below(const MountContext& context, pid_t thread_id, EntryName entry) {
  const std::filesystem::path path = find_entry_path(context.nodes, entry);
  return has_submount_below(thread_id, context.get_device_number(), path) ||
         has_submount_below(getpid(), context.get_device_number(), path);
}

Task<Status> MovedDirectories::wait_for_current_parent(pid_t thread_id, NodeId id) {
  if (is_own_thread(thread_id)) {
    co_return {};  // It is a helper thread.
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (stack && !stack->is_walking_path()) {
    co_return {};
  }
  // A thread that a security policy hides may hold a kernel lock that the helper needs.
  if (stack) {
    if (co_await context_.move_follower.wait_for_current_parent(id)) {
      co_return {};
    }
  }
  if (!context_.rename_guard.may_walk_to_parent(thread_id,
                                                co_await inspect_system_call(thread_id))) {
    co_return {};
  }
  context_.rename_guard.record_restart(thread_id);
  co_return make_error(ESTALE);
}

ReadyOrTask<Status> MovedDirectories::check_directory_node(pid_t thread_id, NodeId node) {
  if (!context_.dentry_mover.is_helper(thread_id)) {
    context_.nodes.end_dentry_move(node, thread_id);
  }
  if (const DeferredError error = context_.rename_guard.take_deferred_error(thread_id);
      error.directory == node && error.thread_start_ticks == read_start_ticks(thread_id)) {
    return raise_deferred_error(error);
  }
  return Status();
}

Task<Status> MovedDirectories::raise_deferred_error(DeferredError error) {
  if (error.code == ESTALE) {
    std::ignore = co_await context_.move_follower.wait_for_new_name(error.directory);
  }
  co_return make_error(error.code);
}

Task<Status> MovedDirectories::look_up_for_mover(Request& request, EntryName entry) {
  std::optional<KernelStack> stack;
  if (context_.dentry_mover.is_last_lookup()) {
    stack = co_await KernelStack::read_stack(request.get_thread_id());
  }
  const NodeId node = CO_TRY(context_.dentry_mover.select_node(entry));
  if (node != 0) {
    const InodeId inode = context_.get_inode(node);
    const auto has_earlier_reply = [&] {
      return context_.dentry_mover.is_last_lookup() && !context_.dentry_mover.is_rehash(entry) &&
             context_.dentry_mover.has_entry_reply(node);
    };
    Result<Attributes> attributes;
    bool is_outdated = false;
    int attempt_count = 0;
    do {
      if (has_earlier_reply()) {
        co_await wait_for_kernel_inode(context_, node);
        co_await context_.dentry_mover.wait_for_entry_replies(node);
      }
      attributes = co_await context_.file_system.get_inode_fields(inode);
      is_outdated = co_await context_.move_follower.is_move_outdated(node);
    } while (has_earlier_reply() && ++attempt_count < kMaxReplyWaitCount);
    if (!attributes || is_outdated ||
        context_.dentry_mover.select_node(entry).value_or(0) != node ||
        context_.dentry_mover.is_leaving_parent(node, attributes->parent_number)) {
      co_return make_error(EINTR);
    }
    // A revalidation holds no lock, so its dentry may be the one from before a local rename, which
    // any other node would unhash. Only a fresh lookup has anything to repair.
    if (stack && stack->is_revalidating() && context_.dentry_mover.is_rehash(entry)) {
      context_.dentry_mover.record_hashed_dentry();
      co_return make_error(EINTR);
    }
    if (const NodeId hashed = context_.nodes.find_hashed_directory(entry);
        hashed != 0 && hashed != node) {
      context_.move_follower.record_invalidation(hashed);
    }
    context_.dentry_mover.record_reply(entry, node);
    reply_with_known_node(context_, request, node, *attributes);
    co_return {};
  }
  const Credentials root_credentials;
  const Result<Attributes> attributes = co_await context_.file_system.lookup(
      root_credentials, context_.get_inode(entry.parent), entry.name);
  if (attributes && context_.dentry_mover.is_in_new_path(entry, attributes->id)) {
    reply_with_entry(context_, request, add_entry(context_, entry, *attributes));
    co_return {};
  }
  if (attributes) {
    context_.file_system.drop_references(attributes->id, 1);
  }
  co_return make_error(EINTR);
}

ReadyOrTask<bool> MovedDirectories::defer_lookup_error(Request& request, EntryName entry) {
  const std::vector<NodeId> ids =
      context_.nodes.find_revalidated_directories(entry, /*start_time=*/{});
  const NodeId id =
      ids.empty() ? 0 : context_.nodes.find_primary_node(context_.get_inode(ids.front()));
  if (id == 0) {
    return false;
  }
  return reply_and_defer_error(request, entry, {id, ENOENT});
}

Task<bool> MovedDirectories::keep_refused_directory(Request& request, EntryName entry, int error) {
  const NodeId id = context_.nodes.find_hashed_directory(entry);
  if (id == 0) {
    co_return false;
  }
  if (co_await reply_and_defer_error(request, entry, {id, error})) {
    co_return true;
  }
  if (error != EACCES) {
    co_return false;
  }
  // The kernel has checked search permission in this call, which is all that a local disk does.
  const Result<Attributes> found = co_await look_up_unreferenced(
      context_.file_system, context_.get_inode(entry.parent), std::string(entry.name));
  const KernelNode* const node = context_.nodes.find_node(id);
  if (!found || node == nullptr || found->id != node->inode) {
    co_return false;
  }
  reply_with_known_node(context_, request, id, *found);
  co_return true;
}

// open(2) has only one restart, which a racing create may need, so only a mount justifies its use.
ReadyOrTask<bool> MovedDirectories::defer_restart(Request& request, EntryName entry, InodeId inode,
                                                  NodeId id) {
  const KernelNode* const node = context_.nodes.find_node(id);
  if (node == nullptr || node->inode == inode || !node->is_hashed()) {
    return false;
  }
  const pid_t thread_id = request.get_thread_id();
  // After a local rename, the kernel may have the dentry at either name.
  if (!has_mount_below(context_, thread_id, entry) &&
      (node->get_entry_name() == entry ||
       !has_mount_below(context_, thread_id, node->get_entry_name()))) {
    return false;
  }
  return reply_and_defer_error(request, entry, {id, ESTALE});
}

Task<bool> MovedDirectories::reply_and_defer_error(Request& request, EntryName entry,
                                                   DeferredError error) {
  const pid_t thread_id = request.get_thread_id();
  const NodeId id = error.directory;
  const Result<Attributes> attributes =
      co_await context_.file_system.get_inode_fields(context_.get_inode(id));
  if (!attributes || attributes->link_count == 0 ||
      !co_await is_revalidation_before_getattr(thread_id) ||
      context_.nodes.find_node(id) == nullptr) {
    co_return false;
  }
  std::vector<std::string> names = context_.dentry_mover.list_changing_names();
  names.insert(names.end(), {std::string(entry.name), context_.nodes.get_node(id).name});
  if (may_have_mount_point(thread_id, names)) {
    co_return false;
  }
  deferred_error_count.add();
  error.thread_start_ticks = read_start_ticks(thread_id);
  context_.rename_guard.defer_error(thread_id, error);
  reply_with_known_node(context_, request, id, *attributes);
  co_return true;
}

Task<NodeId> MovedDirectories::find_moved_primary_node(pid_t thread_id, EntryName entry,
                                                       InodeId directory) {
  const auto find_node = [&]() -> NodeId {
    const KernelNode* const node =
        context_.nodes.find_node(context_.nodes.find_primary_node(directory));
    return node != nullptr && !node->is_retired && node->get_entry_name() != entry ? node->id : 0;
  };
  co_await context_.dentry_mover.wait_for_result(directory);
  if (find_node() == 0) {
    co_return 0;
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  co_await context_.dentry_mover.wait_for_result(directory);
  co_return stack && stack->is_revalidating() ? find_node() : 0;
}

ReadyOrTask<bool> MovedDirectories::needs_private_node(pid_t thread_id, EntryName entry) {
  if (!context_.rename_guard.is_restarted(thread_id)) {
    return false;
  }
  return confirm_private_node(thread_id, entry);
}

// Another node than the dentry's would detach the mounts on and below it.
Task<bool> MovedDirectories::confirm_private_node(pid_t thread_id, EntryName entry) {
  const bool is_needed = co_await context_.rename_guard.is_lookup_for_removal(thread_id) ||
                         co_await is_source_above_target(thread_id, entry);
  co_return is_needed && !has_mount_below(context_, thread_id, entry) &&
      !may_have_mount_on(context_, thread_id, entry);
}

// Only the directory at which the target's path starts has had no lookup that RenameGuard has
// checked. It is unknown for io_uring.
Task<bool> MovedDirectories::is_source_above_target(pid_t thread_id, EntryName entry) {
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (!stack || !stack->is_renaming() || stack->is_walking_path() ||
      context_.rename_guard.is_rename_target(thread_id)) {
    co_return false;
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  const NodeId start = find_descriptor_node(thread_id, call.target_directory);
  const NodeTable& nodes = context_.nodes;
  co_return std::ranges::any_of(nodes.find_nodes_of_entry(entry), [&](NodeId id) {
    return call.kind != SystemCall::Kind::kRename ||
           (call.target.is_relative() && nodes.is_ancestor(id, start));
  });
}

void MovedDirectories::record_lookup_result(pid_t thread_id, EntryName entry, InodeId inode,
                                            NodeTable::Clock::time_point start_time) {
  for (const NodeId id :
       context_.nodes.find_revalidated_directories(entry, start_time, thread_id)) {
    if (context_.get_inode(id) != inode) {
      context_.move_follower.record_invalidation(id);
    }
  }
}

}  // namespace tandemfs
