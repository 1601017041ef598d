#include "fuse/names/dentry_mover.h"

#include <fcntl.h>
#include <linux/openat2.h>

#include <algorithm>
#include <cstdio>
#include <span>

#include "base/counter.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kHelperPollInterval = std::chrono::milliseconds(1);

std::counting_semaphore<> helper_thread_slots(kMaxMountPointCount);

Counter lookup_move_count("fuse.dentries_moved_by_lookup");
Counter rename_move_count("fuse.dentries_moved_by_rename");

// Walks to the parent of `path` from the last of `ancestors` that the kernel has a dentry for.
Result<FileDescriptor> open_parent(const FileDescriptor& mount, std::span<const NodeId> ancestors,
                                   std::span<const std::string> path) {
  FileDescriptor directory = open_node(mount, ancestors.back());
  while (!directory && ancestors.size() > 1) {
    ancestors = ancestors.first(ancestors.size() - 1);
    directory = open_node(mount, ancestors.back());
  }
  for (size_t index = ancestors.size(); directory && index < path.size(); ++index) {
    FileDescriptor child = resolve_path(directory, path[index - 1], RESOLVE_NO_XDEV);
    if (!child) {
      return make_error(errno);
    }
    directory = std::move(child);
  }
  return directory ? Result<FileDescriptor>(std::move(directory)) : make_error(errno);
}

int look_up_name(const FileDescriptor& directory, const std::string& name) {
  return FileDescriptor(openat(directory.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC))
             ? 0
             : errno;
}

}  // namespace

Status DentryMover::run_helper(const MountRoot& mount_root, const HelperCalls& calls) {
  calls.state->thread_id = gettid();
  return make_system_calls(mount_root.open_root(), calls);
}

Status DentryMover::make_system_calls(const FileDescriptor& root, const HelperCalls& calls) {
  if (!root) {
    return make_error(ENODEV);
  }
  const FileDescriptor mount = open_root_directory(root);
  if (!mount) {
    return make_error(errno);
  }
  const auto& [method, old_parent_id, old_name, new_path, new_ancestors, state] = calls;
  FileDescriptor old_parent;
  if (method != Method::kLookUpNewName) {
    old_parent = TRY(open_parent(mount, {&old_parent_id, 1}, {}));
  }
  const FileDescriptor new_parent = TRY(open_parent(mount, new_ancestors, new_path));
  state->phase = Phase::kLastComponent;
  int error = 0;
  if (method == Method::kLookUpOldName) {
    error = look_up_name(old_parent, old_name);
  } else if (method == Method::kLookUpNewName) {
    error = look_up_name(new_parent, new_path.back());
  } else if (renameat2(old_parent.get(), old_name.c_str(), new_parent.get(),
                       new_path.back().c_str(),
                       method == Method::kExchange ? RENAME_EXCHANGE : 0) != 0) {
    error = errno;
  }
  state->phase = Phase::kFinished;
  return error == 0 ? Status() : make_error(error);
}

Task<Status> DentryMover::run_move(Move move) {
  while (active_) {
    co_await move_finished_.wait();
  }
  const KernelNode* node = nodes_.find_node(move.node);
  if (node == nullptr) {
    co_return make_error(ENOENT);
  }
  const KernelNode* const parent = nodes_.find_node(node->parent);
  ActiveMove active{move, {parent != nullptr ? parent->inode : InodeId(), node->name, node->inode}};
  std::vector<std::string> new_path;
  std::ranges::transform(move.new_path, std::back_inserter(new_path), &PathComponent::name);
  HelperCalls calls{move.method, node->parent, node->name, new_path, {kRootNodeId}, active.helper};
  for (size_t index = 0; index + 1 < new_path.size(); ++index) {
    const NodeId id = nodes_.find_hashed_directory({calls.new_ancestors.back(), new_path[index]});
    if (id == 0 || nodes_.get_node(id).inode != move.new_path[index].inode) {
      break;
    }
    calls.new_ancestors.push_back(id);
  }
  active_ = std::move(active);
  // The kernel can unhash both dentries if the helper is killed with this process.
  nodes_.set_needs_rehash(move.node, true);
  nodes_.set_needs_rehash(move.replaced_node, true);
  Status status = *co_await run_blocking_call(helper_thread_slots, Instant::max(),
                                              std::bind_front(run_helper, root_, std::move(calls)));
  if (node = nodes_.find_node(move.node); active_->is_already_hashed) {
    status = {};
    if (node != nullptr && node->dentry_parent == 0) {
      nodes_.set_dentry_parent(move.node, node->parent);
    }
  }
  finish_move(active_->helper->thread_id, status && active_->lookup_parent != 0
                                              ? std::optional(new_path.back())
                                              : std::nullopt);
  co_return status;
}

Task<> DentryMover::resume_move(PendingLookupMove move) {
  CHECK(!active_);
  const KernelNode& node = nodes_.get_node(move.node);
  active_ = {.move = {.node = move.node, .is_retired = move.is_retired},
             .source = {.inode = node.inode},
             .lookup_parent = move.parent,
             .entry_at_lookup = {node.parent, node.name}};
  co_await wait_until_thread_sleeps(move.thread_id);
  const NodeId parent = *co_await run_blocking_call(
      helper_thread_slots, Instant::max(), std::bind_front(find_dentry_parent, root_, move.node));
  if (parent == 0) {
    nodes_.set_dentry_parent(move.node, 0);
  }
  finish_move(move.thread_id,
              parent == move.parent ? std::optional<std::string>(move.name.c_str()) : std::nullopt);
}

void DentryMover::finish_move(pid_t thread_id, std::optional<std::string> name) {
  // A revalidation holds no lock, so a local rename may have overtaken the helper.
  if (const KernelNode* const node = nodes_.find_node(active_->move.node);
      name && node != nullptr && std::pair(node->parent, node->name) == active_->entry_at_lookup) {
    lookup_move_count.add();
    record_move({active_->lookup_parent, *name});
  }
  nodes_.end_dentry_move(active_->move.node, thread_id);
  nodes_.end_dentry_move(active_->move.replaced_node, thread_id);
  on_move_finished();
  active_.reset();
  move_finished_.notify_all();
}

bool DentryMover::is_helper_blocked() const {
  const std::string status = read_thread_file(active_->helper->thread_id, "status");
  return find_status_value(status, "State").starts_with('D') &&
         active_->helper->phase != Phase::kFinished;
}

bool DentryMover::is_helper(pid_t thread_id) const {
  return active_ && thread_id == active_->helper->thread_id;
}

bool DentryMover::is_leaving_parent(NodeId node, uint64_t parent_number) const {
  if (!active_ || active_->move.new_path.empty() || active_->move.vacated_entry) {
    return false;
  }
  const Move& move = active_->move;
  return (node == move.node && move.new_path.back().parent.number != parent_number) ||
         (node == move.replaced_node && move.method == Method::kExchange &&
          active_->source.parent.number != parent_number);
}

std::vector<std::string> DentryMover::list_changing_names() const {
  if (!active_ || active_->move.new_path.empty()) {
    return {};
  }
  return {active_->source.name, active_->move.new_path.back().name};
}

bool DentryMover::is_rehash(EntryName entry) const {
  const KernelNode* const node = nodes_.find_node(active_->move.node);
  return node != nullptr && node->get_entry_name() == entry && node->is_hashed() &&
         !node->is_retired;
}

Result<NodeId> DentryMover::select_node(EntryName entry) const {
  if (active_->helper->phase == Phase::kLastComponent) {
    return select_last_node(entry);
  }
  const NodeId id = nodes_.find_hashed_directory(entry);
  return id != 0 && is_in_new_path(entry, nodes_.get_node(id).inode) ? id : 0;
}

// Returning `node` unhashes another dentry of its name, and detaches the mounts below that.
Result<NodeId> DentryMover::select_old_node(const KernelNode& node) const {
  const NodeId hashed = nodes_.find_hashed_directory(node.get_entry_name());
  if (hashed != 0 && hashed != node.id &&
      (active_->move.method == Method::kLookUpOldName ||
       hashed == nodes_.find_primary_node(node.inode))) {
    return make_error(EINTR);
  }
  return node.id;
}

Result<NodeId> DentryMover::select_last_node(EntryName entry) const {
  const Move& move = active_->move;
  const KernelNode* const node = nodes_.find_node(move.node);
  if (node == nullptr || node->parent == 0) {
    return make_error(EINTR);
  }
  if (move.vacated_entry &&
      node->get_entry_name() != EntryName{entry.parent, move.vacated_entry->name}) {
    return make_error(EINTR);
  }
  const bool is_source = entry == node->get_entry_name();
  if (move.method == Method::kLookUpOldName) {
    return make_error(is_source && !node->is_superseded ? ENOENT : EINTR);
  }
  if (is_source && move.method != Method::kLookUpNewName) {
    return select_old_node(*node);
  }
  const NodeId hashed = nodes_.find_hashed_directory(entry);
  if (!is_in_new_path(entry, node->inode) || (hashed != 0 && hashed != move.replaced_node &&
                                              nodes_.get_node(hashed).inode != node->inode)) {
    return make_error(EINTR);
  }
  if (move.method == Method::kLookUpNewName) {
    return move.node;
  }
  if (move.method == Method::kExchange && hashed == move.replaced_node) {
    return hashed;
  }
  return make_error(move.method == Method::kRename ? ENOENT : EINTR);
}

bool DentryMover::is_in_new_path(EntryName entry, InodeId inode) const {
  const PathComponent component{nodes_.get_node(entry.parent).inode, std::string(entry.name),
                                inode};
  return std::ranges::count(active_->move.new_path, component) != 0;
}

void DentryMover::record_reply(EntryName entry, NodeId node) {
  if (active_->move.method != Method::kLookUpNewName || node != active_->move.node) {
    return;
  }
  const KernelNode& moved = nodes_.get_node(node);
  active_->lookup_parent = entry.parent;
  active_->entry_at_lookup = {moved.parent, moved.name};
  if (const pid_t thread_id = active_->helper->thread_id; moved.dentry_parent != entry.parent) {
    on_move_pending({node,
                     thread_id,
                     entry.parent,
                     {entry.name.data(), entry.name.size()},
                     active_->move.is_retired});
    nodes_.begin_dentry_move(node, thread_id);
  }
}

// The kernel has held both parents' i_rwsem since the lookups, which have checked the move. The
// table changes now, because a local rename can follow before the helper's return is noticed.
void DentryMover::record_rename(EntryName source, EntryName target) {
  rename_move_count.add();
  if (active_->move.method == Method::kExchange) {
    nodes_.move_node(active_->move.replaced_node, source);
    nodes_.begin_dentry_move(active_->move.replaced_node, active_->helper->thread_id);
  }
  record_move(target);
  nodes_.begin_dentry_move(active_->move.node, active_->helper->thread_id);
}

void DentryMover::record_move(EntryName target) {
  nodes_.move_node(active_->move.node, target);
  if (active_->move.is_retired) {
    nodes_.retire_node(active_->move.node);
  }
}

// A blocked helper has not moved the dentry yet, and may be waiting for this lookup.
Task<> DentryMover::wait_for_result(InodeId inode) {
  while (active_ && active_->lookup_parent != 0 && active_->source.inode == inode &&
         !is_helper_blocked()) {
    co_await move_finished_.wait_for(kHelperPollInterval);
  }
}

bool DentryMover::has_entry_reply(NodeId node) const {
  return std::ranges::any_of(replied_nodes_,
                             [=](const auto& reply) { return reply.second == node; });
}

Task<> DentryMover::wait_for_entry_replies(NodeId node) {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, replied_node] : replied_nodes_) {
    if (replied_node == node) {
      thread_ids.push_back(thread_id);
    }
  }
  for (const pid_t thread_id : thread_ids) {
    replied_nodes_.erase(thread_id);
    co_await wait_until_thread_sleeps(thread_id);
  }
}

}  // namespace tandemfs
