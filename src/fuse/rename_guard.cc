#include "fuse/rename_guard.h"

#include <algorithm>
#include <cstdio>

#include "base/counter.h"
#include "fuse/unreferenced_lookup.h"

namespace tandemfs {
namespace {

// A thread's history outlives the thread if its last request was a lookup.
constexpr size_t kMaxHistoryCount = 65536;

Counter renewed_directory_count("fuse.renewed_directories");
Counter hidden_target_count("fuse.hidden_rename_targets");
Counter restarted_lookup_count("fuse.restarted_lookups");

bool has_directory_component(const SystemCall& call, const std::string& name) {
  const auto is_name = [&](const std::filesystem::path& component) { return component == name; };
  return std::ranges::any_of(call.source.path.parent_path(), is_name) ||
         std::ranges::any_of(call.target.path.parent_path(), is_name);
}

}  // namespace

Status RenameGuard::begin_lookup(pid_t thread_id, EntryName entry) {
  if (histories_.size() >= kMaxHistoryCount) {
    histories_.clear();
  }
  History& history = histories_[thread_id];
  // The kernel repeats a failed revalidation as a fresh lookup within the same call.
  history.is_repeated = entry == history.current.get_entry_name();
  if (!history.is_repeated) {
    history.second_previous_node = history.previous.node;
    std::swap(history.previous, history.current);
    history.current.parent = entry.parent;
    history.current.name = entry.name;
  }
  history.current.node = 0;
  const bool is_restart_pending = std::exchange(history.is_restart_pending, false);
  return is_restart_pending && history.is_repeated ? make_error(ESTALE) : Status();
}

void RenameGuard::record_reply(pid_t thread_id, NodeId node, const Attributes& attributes) {
  if (const auto found = histories_.find(thread_id); found != histories_.end()) {
    Lookup& current = found->second.current;
    current.node = node;
    current.inode = attributes.id;
    current.mode = attributes.mode;
    current.change_time_ns = attributes.change_time_ns;
  }
}

void RenameGuard::record_restart(pid_t thread_id) {
  History& history = histories_[thread_id];
  history.is_restarted = true;
  history.may_restart = false;
}

tl::unexpected<Error> RenameGuard::restart_lookup(pid_t thread_id) {
  restarted_lookup_count.add();
  record_restart(thread_id);
  History& history = histories_[thread_id];
  history.is_restart_pending = nodes_.has_hashed_dentry(history.current.get_entry_name());
  return make_error(ESTALE);
}

bool RenameGuard::is_restarted(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() && found->second.is_restarted;
}

bool RenameGuard::is_anonymous(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return thread_id == 0 || (found != histories_.end() && found->second.is_anonymous);
}

bool RenameGuard::is_rename_without_parent_step(pid_t thread_id, const SystemCall& call) const {
  const auto found = histories_.find(thread_id);
  return call.kind == SystemCall::Kind::kRename && !has_directory_component(call, "..") &&
         (found == histories_.end() || !found->second.has_symbolic_link);
}

RenameGuard::RenameLookups RenameGuard::get_rename_lookups(pid_t thread_id, EntryName source,
                                                           EntryName target) const {
  const auto found = histories_.find(thread_id);
  if (found == histories_.end() || found->second.previous.get_entry_name() != source ||
      found->second.current.get_entry_name() != target) {
    return {};
  }
  const History& history = found->second;
  const bool has_regular_files = S_ISREG(history.previous.mode) &&
                                 (history.current.node == 0 || S_ISREG(history.current.mode));
  return {.source = history.previous.node,
          .target = history.current.node,
          .has_regular_files = has_regular_files};
}

Task<Status> RenameGuard::check_lookup(pid_t thread_id, std::optional<InodeId> inode) {
  const auto found = histories_.find(thread_id);
  if (found == histories_.end()) {
    co_return {};
  }
  // A fresh lookup that finds nothing is the last lookup of its call.
  const bool is_last = !inode && found->second.is_repeated;
  CO_TRY(co_await check_history(thread_id, found->second, inode));
  if (is_last) {
    histories_[thread_id].may_restart = true;
  }
  co_return {};
}

Task<Status> RenameGuard::check_history(pid_t thread_id, History history,
                                        std::optional<InodeId> inode) {
  if (inode && inode->is_directory) {
    co_await retire_if_stale_ancestor(thread_id, history, *inode);
  }
  // Callers outside the daemon's PID namespace all have ID 0, so none of them may be restarted.
  if (thread_id == 0 || history.previous.node == 0 ||
      history.previous.node == history.current.parent) {
    co_return {};
  }
  if (history.previous.inode.is_directory) {
    CO_TRY(co_await check_source_ancestry(thread_id, history));
  }
  if (inode) {
    CO_TRY(co_await check_source_change(thread_id, history, *inode));
  }
  co_return {};
}

// Whether the kernel's dentries show an ancestry that the volume does not have.
Task<bool> RenameGuard::is_stale_ancestor(NodeId ancestor, NodeId descendant) {
  if (is_move_in_progress_ || ancestor == descendant || !nodes_.is_ancestor(ancestor, descendant)) {
    co_return false;
  }
  const Result<bool> is_inside = co_await file_system_.is_ancestor(
      nodes_.get_node(ancestor).inode, nodes_.get_node(descendant).inode);
  co_return !is_inside.value_or(true) && !is_move_in_progress_ &&
      nodes_.is_ancestor(ancestor, descendant);
}

// Retiring a node detaches the directory's dentries as a remote rename does, so every condition
// that shows it to be unnecessary is checked.
Task<> RenameGuard::retire_if_stale_ancestor(pid_t thread_id, const History& history,
                                             InodeId directory) {
  const KernelNode* node = nodes_.find_node(history.current.get_entry_name(), directory);
  if (node == nullptr) {
    co_return;
  }
  const NodeId ancestor = node->id;
  // `previous` may be the source, whose parent matters, or the target's parent itself.
  const Lookup& previous = history.previous;
  const bool is_directory = previous.node != 0 && previous.inode.is_directory;
  const bool is_alias = is_directory && previous.inode == directory && previous.node != ancestor;
  for (const NodeId id :
       {is_directory ? previous.node : previous.parent, history.restarted_parent}) {
    const bool is_stale = is_alias || co_await is_stale_ancestor(ancestor, id);
    if (!is_stale) {
      continue;
    }
    const SystemCall call = co_await inspect_system_call(thread_id);
    if (call.kind == SystemCall::Kind::kUnknown ||
        call.source.path.filename() == history.current.name ||
        call.target.path.filename() == history.current.name) {
      renewed_directory_count.add();
      nodes_.retire_node(ancestor);
      co_return;
    }
  }
}

// For a target's parent that no lookup has led to: a descriptor or the working directory.
Task<Status> RenameGuard::check_source_ancestry(pid_t thread_id, const History& history) {
  const NodeId parent = history.current.parent;
  // ESTALE only fails a revalidation, and the fresh lookup that follows needs it again.
  const bool is_restart_pending = history.previous.node == history.restarted_source;
  // The source's lookup has checked these parents.
  if (parent == history.second_previous_node ||
      (parent == history.restarted_parent && !is_restart_pending)) {
    co_return {};
  }
  const bool is_stale = co_await is_stale_ancestor(history.previous.node, parent);
  if (!is_stale) {
    co_return {};
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  if (call.kind == SystemCall::Kind::kUnknown ? !history.may_restart || is_restart_pending
                                              : !matches_last_lookups(call, history)) {
    co_return {};
  }
  renewed_directory_count.add();
  restarted_lookup_count.add();
  nodes_.retire_node(history.previous.node);
  record_restart(thread_id);
  histories_[thread_id].restarted_source = history.previous.node;
  histories_[thread_id].restarted_parent = parent;
  co_return make_error(ESTALE);
}

Task<Status> RenameGuard::check_source_change(pid_t thread_id, const History& history,
                                              InodeId inode) {
  const bool has_source_changed = co_await has_changed(history.previous);
  if (!has_source_changed) {
    co_return {};
  }
  SystemCall call = co_await inspect_system_call(thread_id);
  if (matches_last_lookups(call, history) && call.source.path.filename() == history.current.name) {
    co_await resolve_parent(thread_id, call.source);
  }
  const bool is_match = matches_last_lookups(call, history);
  if (call.kind != SystemCall::Kind::kUnknown &&
      (!is_match || (call.flags & RENAME_EXCHANGE) != 0)) {
    co_return {};
  }
  // Reporting a component of the walk to a parent as absent would be wrong.
  // So would hiding the source, which only the parents distinguish from a target of the same name.
  const bool may_be_source =
      call.source.path.filename() == history.current.name && !call.source.parent_inode_number;
  if (is_match && !may_be_source &&
      (!has_directory_component(call, history.current.name) ||
       history.second_previous_node == history.current.parent)) {
    hidden_target_count.add();
    co_return make_error(ENOENT);
  }
  histories_[thread_id].is_anonymous = call.kind == SystemCall::Kind::kUnknown;
  // For a valid dentry, ESTALE would detach the mounts below it.
  const bool is_known_target = inode != history.previous.inode &&
                               nodes_.find_node(history.current.get_entry_name(), inode) != nullptr;
  if (!history.may_restart || history.is_anonymous || is_known_target) {
    co_return {};
  }
  co_return restart_lookup(thread_id);
}

// Every rename and unlink sets the inode's change time. A file is checked by its inode, which needs
// no lock on a contended directory, and a directory by its name, which needs no scan for its times.
Task<bool> RenameGuard::has_changed(const Lookup& lookup) {
  const KernelNode* parent = nodes_.find_node(lookup.parent);
  if (parent == nullptr || nodes_.find_node(lookup.node) == nullptr) {
    co_return false;  // A call in progress would hold both.
  }
  Task<Result<Attributes>> operation =
      lookup.inode.is_directory ? look_up_unreferenced(file_system_, parent->inode, lookup.name)
                                : file_system_.get_attributes(lookup.inode);
  const Result<Attributes> actual = co_await operation;
  co_return !actual || actual->id != lookup.inode ||
      actual->change_time_ns != lookup.change_time_ns;
}

// Whether `call` is a rename whose source and target can be `previous` and `current`.
bool RenameGuard::matches_last_lookups(const SystemCall& call, const History& history) const {
  const auto matches = [&](const SystemCall::Name& name, const Lookup& lookup) {
    const KernelNode* parent = nodes_.find_node(lookup.parent);
    if (parent == nullptr || name.path.filename() != lookup.name) {
      return false;
    }
    // The kernel reports the root's node ID as its inode number until the first GETATTR.
    const uint64_t number = name.parent_inode_number.value_or(parent->inode.number);
    return number == parent->inode.number || (number == kRootNodeId && parent->id == kRootNodeId);
  };
  // With equal names, `current` could otherwise be the source after an earlier call's lookup.
  return call.kind == SystemCall::Kind::kRename && matches(call.source, history.previous) &&
         matches(call.target, history.current) &&
         !(call.source.parent_inode_number && matches(call.source, history.current));
}

}  // namespace tandemfs
