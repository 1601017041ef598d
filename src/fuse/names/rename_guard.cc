#include "fuse/names/rename_guard.h"

#include <algorithm>
#include <cstdio>

#include "base/counter.h"
#include "fuse/names/deferred_lookup_error.h"
#include "fuse/names/unreferenced_lookup.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr int kMaxSnapshotAttemptCount = 1000;
// From the use of a cached entry to the next lookup, if the call's earlier requests are unknown.
constexpr Duration kMaxFirstLookupDelay = std::chrono::seconds(2);

Counter renewed_directory_count("fuse.renewed_directories");
Counter hidden_target_count("fuse.hidden_rename_targets");
Counter inspected_lookup_count("fuse.inspected_file_lookups");
Counter restarted_lookup_count("fuse.restarted_lookups");

// Whether the thread's lookup of `name`, in `call`, may be of a rename's target.
Task<bool> may_be_target_lookup(pid_t thread_id, const SystemCall& call, std::string_view name) {
  if (call.kind != SystemCall::Kind::kUnknown &&
      (call.kind != SystemCall::Kind::kRename || call.target.filename() != name)) {
    co_return false;
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  co_return stack ? stack->is_renaming() && !stack->is_walking_path()
                  : call.kind == SystemCall::Kind::kRename;
}

}  // namespace

const CallState* RenameGuard::find_call_state(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() ? &found->second : nullptr;
}

void RenameGuard::restore_call_state(pid_t thread_id, const CallState& state) {
  histories_[thread_id] = {state};
  lookup_count_ = std::max(lookup_count_, state.current.number);
  if (state.restarted_create.inode) {
    set_created_inode(thread_id, *state.restarted_create.inode);
  }
}

CallState::DeferredError RenameGuard::take_deferred_error(pid_t thread_id) {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() ? std::exchange(found->second.deferred_error, {})
                                   : CallState::DeferredError();
}

Task<bool> RenameGuard::is_lookup_for_removal(pid_t thread_id) {
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (!stack || stack->is_walking_path()) {
    co_return false;
  }
  if (!stack->is_renaming() || !is_rename_target(thread_id)) {
    co_return stack->is_removing_directory();
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  const bool is_replacing = (call.flags & (RENAME_EXCHANGE | RENAME_NOREPLACE)) == 0;
  co_return is_replacing;
}

Status RenameGuard::begin_lookup(pid_t thread_id, EntryName entry) {
  const bool is_known = histories_.contains(thread_id);
  History& history = histories_[thread_id];
  const CoarseClock::time_point now = CoarseClock::now();
  const bool has_request = history.request_time != CoarseClock::time_point();
  const auto request_time = has_request ? history.request_time : now - kMaxFirstLookupDelay;
  history.deferred_error = {};
  history.release_created_inode();
  // The kernel repeats a failed revalidation as a fresh lookup within the same call.
  const bool is_adjacent = std::exchange(history.checked_directory, 0) == 0;
  history.is_repeated = is_adjacent && entry == history.current.get_entry_name();
  history.source_time = history.is_repeated ? history.previous_request_time : request_time;
  history.previous_request_time = request_time;
  history.request_time = now;
  if (history.current.node != 0) {
    history.repeated_node = history.current.node;
  }
  if (!history.is_repeated) {
    history.has_unknown_previous = !is_known;
    history.repeated_node = 0;
    history.is_rename_target = is_adjacent && history.current.node != 0;
    history.restarted_source = 0;
    history.second_previous_node = history.previous.node;
    history.previous = history.current;
    history.current.set_entry_name(entry);
  }
  history.current.node = 0;
  history.current.number = ++lookup_count_;
  const bool is_restart_pending = std::exchange(history.is_restart_pending, false);
  return is_restart_pending && history.is_repeated ? make_error(ESTALE) : Status();
}

void RenameGuard::record_reply(pid_t thread_id, NodeId node, const Attributes& attributes) {
  const KernelNode* const replied = nodes_.find_node(node);
  if (replied == nullptr) {
    return;
  }
  if (std::exchange(replied->change_time_ns, attributes.change_time_ns) !=
      attributes.change_time_ns) {
    replied->unchanged_since_lookup = lookup_count_;
  }
  if (const auto found = histories_.find(thread_id); found != histories_.end()) {
    Lookup& current = found->second.current;
    current.node = node;
    current.inode = attributes.id;
    current.mode = attributes.mode;
    current.change_time_ns = attributes.change_time_ns;
  }
}

void RenameGuard::record_restart(pid_t thread_id, NodeId target_parent) {
  History& history = histories_[thread_id];
  history.is_restarted = true;
  history.may_restart = false;
  if (target_parent != 0) {
    history.restarted_parent = target_parent;
  }
}

void RenameGuard::set_created_inode(pid_t thread_id, InodeId inode) {
  History& history = histories_[thread_id];
  const auto drop_reference = [&file_system = file_system_](const InodeId* referenced) {
    file_system.drop_references(*std::unique_ptr<const InodeId>(referenced), 1);
  };
  history.restarted_create.inode = inode;
  history.reference = {std::make_unique<InodeId>(inode).release(), drop_reference};
}

std::shared_ptr<const InodeId> RenameGuard::find_created_inode(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() ? found->second.reference : nullptr;
}

bool RenameGuard::has_restarted_create(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() && found->second.restarted_create.mode != 0;
}

tl::unexpected<Error> RenameGuard::restart_lookup(pid_t thread_id) {
  restarted_lookup_count.add();
  record_restart(thread_id);
  History& history = histories_[thread_id];
  history.is_restart_pending = nodes_.has_hashed_dentry(history.current.get_entry_name());
  return make_error(ESTALE);
}

void RenameGuard::record_permission_check(pid_t thread_id, NodeId directory) {
  History& history = histories_[thread_id];
  history.checked_directory = directory;
  history.release_created_inode();
  history.request_time = CoarseClock::now();
}

bool RenameGuard::is_restarted(pid_t thread_id) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() && found->second.is_restarted;
}

bool RenameGuard::may_walk_to_parent(pid_t thread_id, const SystemCall& call) const {
  const auto found = histories_.find(thread_id);
  return call.may_have_parent_component ||
         (found != histories_.end() && found->second.has_symbolic_link);
}

NodeId RenameGuard::find_looked_up_node(pid_t thread_id, EntryName entry) const {
  const auto found = histories_.find(thread_id);
  return found != histories_.end() && found->second.current.get_entry_name() == entry &&
                 !is_replaced_by_cache(found->second.current)
             ? found->second.current.node
             : 0;
}

// While a call holds the parent's i_rwsem, no other directory can get a timeout at that name.
bool RenameGuard::is_replaced_by_cache(const Lookup& lookup) const {
  const NodeId id = nodes_.find_hashed_directory(lookup.get_entry_name());
  return id != 0 && id != lookup.node && entry_cache_.has_granted_timeout(id);
}

// The lookups before it were not the call's last two, but a restart remains.
void RenameGuard::record_symbolic_link(pid_t thread_id) {
  History& history = histories_[thread_id];
  if (history.restarted_create.entry_hash == hash_value(history.current.get_entry_name())) {
    // The call is following that link, and may end without a further request.
    history.restarted_create.expiry = Instant::min();
  }
  history.current = history.previous = {};
  history.has_symbolic_link = true;
}

RenameGuard::RenameLookups RenameGuard::get_rename_lookups(pid_t thread_id, EntryName source,
                                                           EntryName target) const {
  const auto found = histories_.find(thread_id);
  if (found == histories_.end() || found->second.previous.get_entry_name() != source ||
      found->second.current.get_entry_name() != target ||
      is_replaced_by_cache(found->second.previous)) {
    return {};
  }
  const History& history = found->second;
  const bool has_regular_files = S_ISREG(history.previous.mode) &&
                                 (history.current.node == 0 || S_ISREG(history.current.mode));
  return {.source = history.previous.node,
          .target = history.current.node,
          .has_regular_files = has_regular_files};
}

ReadyOrTask<Status> RenameGuard::check_lookup(pid_t thread_id, std::optional<InodeId> inode) {
  const auto found = histories_.find(thread_id);
  if (found == histories_.end()) {
    return Status();
  }
  History& history = found->second;
  if (inode ? inode->is_directory || history.is_rename_target || may_have_cached_source(history)
            : history.is_rename_target && history.previous.inode.is_directory) {
    return check_history(thread_id, history, inode);
  }
  // A fresh lookup that finds nothing is the last lookup of its call.
  history.may_restart |= !inode && history.is_repeated;
  return Status();
}

Task<Status> RenameGuard::check_history(pid_t thread_id, History history,
                                        std::optional<InodeId> inode) {
  if (inode && inode->is_directory) {
    co_await retire_if_stale_ancestor(thread_id, history, *inode);
  }
  if (inode && may_have_cached_source(history)) {
    CO_TRY(co_await check_cached_source(thread_id, history, *inode));
  }
  if (history.is_rename_target && history.previous.inode.is_directory) {
    CO_TRY(co_await check_source_ancestry(thread_id, history));
  }
  if (history.is_rename_target && inode) {
    CO_TRY(co_await check_source_change(thread_id, history, *inode));
  }
  if (!inode && history.is_repeated) {
    histories_[thread_id].may_restart = true;  // As in check_lookup.
  }
  co_return {};
}

Task<> RenameGuard::repeat_ancestry_check(pid_t thread_id, InodeId directory) {
  const History history = histories_[thread_id];
  co_await retire_if_stale_ancestor(thread_id, history, directory);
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
  for (const NodeId id : {is_directory ? previous.node : previous.parent, history.restarted_parent,
                          history.restarted_directory}) {
    const bool is_stale = is_alias || co_await is_stale_ancestor(ancestor, id);
    if (!is_stale) {
      continue;
    }
    const SystemCall call = co_await inspect_system_call(thread_id);
    const std::string_view name = history.current.get_entry_name().name;
    if (call.kind == SystemCall::Kind::kUnknown || call.source.filename() == name ||
        call.target.filename() == name) {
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
  if (call.kind != SystemCall::Kind::kRename && (!history.may_restart || is_restart_pending)) {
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
  if (!has_source_changed || co_await have_coexisted(history, inode)) {
    co_return {};
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  if ((call.flags & RENAME_EXCHANGE) != 0) {
    co_return {};
  }
  // An unknown call may be an exchange, which fails with ENOENT if its target is hidden.
  Result<bool> is_consistent = make_error(ENOENT);
  if (call.kind != SystemCall::Kind::kRename) {
    is_consistent = co_await are_lookups_consistent(history, inode);
  }
  if (!is_consistent && is_consistent.error().code == ENOENT) {
    hidden_target_count.add();
    co_return make_error(ENOENT);
  }
  // For a valid dentry, ESTALE would detach the mounts below it.
  const bool is_known_target = inode != history.previous.inode &&
                               nodes_.find_node(history.current.get_entry_name(), inode) != nullptr;
  if (is_consistent.value_or(false) || is_known_target) {
    co_return {};
  }
  co_return restart_lookup(thread_id);
}

bool RenameGuard::may_have_cached_source(const History& history) const {
  return entry_cache_.has_revoked_entry(history.source_time) && !history.is_rename_target;
}

// The restarted call uses no cached entry.
Task<Status> RenameGuard::check_cached_source(pid_t thread_id, const History& history,
                                              InodeId inode) {
  const std::vector<EntryCache::Entry> entries =
      entry_cache_.list_revoked_entries(history.source_time);
  if (entries.empty()) {
    co_return {};
  }
  // After a rejoin this runs for many walks, and the steps below cost far more.
  if (const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
      stack && (!stack->is_renaming() || stack->is_walking_path())) {
    co_return {};
  }
  // Another node's first use of a new directory revokes its entry too.
  std::vector<std::string> changed_names;
  for (const EntryCache::Entry& entry : entries) {
    const KernelNode* const node = nodes_.find_node(entry.node);
    Lookup source{.node = entry.node,
                  .inode = node != nullptr ? node->inode : InodeId(),
                  .change_time_ns = entry.change_time_ns};
    source.set_entry_name({entry.parent, entry.name});
    if (co_await has_changed(source)) {
      changed_names.push_back(entry.name);
    }
  }
  if (changed_names.empty()) {
    co_return {};
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  // A restarted call has looked its source up. If this lookup, which follows none, cannot be that
  // of the source, the recorded restart was therefore of an earlier call that has ended without a
  // request.
  const bool may_be_source =
      call.kind != SystemCall::Kind::kRename || call.source.filename() == call.target.filename();
  if (may_be_source && !history.may_restart) {
    co_return {};
  }
  if ((call.kind == SystemCall::Kind::kRename &&
       std::ranges::count(changed_names, call.source.filename().native()) == 0) ||
      !co_await may_be_target_lookup(thread_id, call, history.current.get_entry_name().name)) {
    co_return {};
  }
  co_return co_await restart_unless_mounted(thread_id, history, call, inode);
}

// For a valid dentry, ESTALE would detach the mounts on and below it.
Task<Status> RenameGuard::restart_unless_mounted(pid_t thread_id, const History& history,
                                                 const SystemCall& call, InodeId inode) {
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (const std::string name = history.current.name.c_str();
      nodes_.find_node(history.current.get_entry_name(), inode) != nullptr &&
      (inode.is_directory || may_have_mount_point(thread_id, {&name, 1}))) {
    co_return {};
  }
  const Status status = restart_lookup(thread_id);
  // No restart remains for check_source_ancestry, so the source's lookup must know that parent.
  histories_[thread_id].restarted_directory =
      find_descriptor_node(thread_id, call.target_directory);
  // If this lookup is of the source, the restarted call can start with it, and a second ESTALE
  // would fail that call. The node table does not know when the kernel drops the dentry of a file.
  if (stack) {
    histories_[thread_id].is_restart_pending = stack->is_revalidating();
  }
  co_return status;
}

// Whether the source, which has changed, and the known target `inode` provably had their names at
// one time. Hiding that target would detach the mounts on and below it.
Task<bool> RenameGuard::have_coexisted(const History& history, InodeId inode) {
  Lookup target = history.current;
  const KernelNode* const node = nodes_.find_node(target.get_entry_name(), inode);
  if (node == nullptr || inode == history.previous.inode) {
    co_return false;
  }
  target.node = node->id;
  target.inode = inode;
  target.change_time_ns = node->change_time_ns;
  if (node->unchanged_since_lookup < history.previous.number && !co_await has_changed(target)) {
    co_return true;
  }
  const Result<Attributes> found_target = co_await repeat_lookup(target);
  if (!found_target || found_target->id != inode) {
    co_return false;
  }
  target.change_time_ns = found_target->change_time_ns;
  const Result<Attributes> source = co_await repeat_lookup(history.previous);
  if (!source || source->id != history.previous.inode || nodes_.find_node(target.node) == nullptr) {
    co_return false;
  }
  co_return !co_await has_changed(target);
}

// Every rename and unlink sets the inode's change time. A file is checked by its inode, which needs
// no lock on a contended directory, and a directory by its name, which needs no scan for its times.
Task<bool> RenameGuard::has_changed(const Lookup& lookup) {
  const KernelNode* parent = nodes_.find_node(lookup.parent);
  if (parent == nullptr || nodes_.find_node(lookup.node) == nullptr) {
    co_return false;  // A call in progress would hold both.
  }
  Task<Result<Attributes>> operation =
      lookup.inode.is_directory
          ? look_up_unreferenced(file_system_, parent->inode, lookup.name.c_str())
          : file_system_.get_attributes(lookup.inode);
  const Result<Attributes> actual = co_await operation;
  co_return !actual || actual->id != lookup.inode ||
      actual->change_time_ns != lookup.change_time_ns;
}

Task<Result<Attributes>> RenameGuard::repeat_lookup(const Lookup& lookup) {
  const KernelNode* const parent = nodes_.find_node(lookup.parent);
  if (parent == nullptr) {
    co_return make_error(ESTALE);
  }
  co_return co_await look_up_unreferenced(file_system_, parent->inode, lookup.name.c_str());
}

// Whether both names now exist at one time, with types that justify any EISDIR or ENOTDIR which the
// kernel derives from the looked-up source and the target `inode`. Fails with ENOENT if either name
// is absent.
Task<Result<bool>> RenameGuard::are_lookups_consistent(const History& history, InodeId inode) {
  const bool is_source_directory = history.previous.inode.is_directory;
  Attributes earlier_target = CO_TRY(co_await repeat_lookup(history.current));
  for (int attempt = 0; attempt < kMaxSnapshotAttemptCount; ++attempt) {
    const Attributes source = CO_TRY(co_await repeat_lookup(history.previous));
    const Attributes target = CO_TRY(co_await repeat_lookup(history.current));
    if (target.id == earlier_target.id && target.change_time_ns == earlier_target.change_time_ns) {
      co_return is_source_directory == inode.is_directory ||
          (source.id.is_directory == is_source_directory &&
           target.id.is_directory == inode.is_directory);
    }
    earlier_target = target;
  }
  co_return false;
}

// The history only rules the case out, so its loss cannot make two racing renames both succeed.
ReadyOrTask<bool> RenameGuard::may_be_moved_source(pid_t thread_id, EntryName entry,
                                                   InodeId inode) {
  if (const auto found = histories_.find(thread_id);
      found != histories_.end() && !found->second.has_unknown_previous) {
    const Lookup& source = found->second.previous;
    if (source.node == 0 || source.inode != inode || source.get_entry_name() == entry) {
      return false;
    }
    return confirm_moved_source(thread_id, source);
  }
  if (const std::string name(entry.name);
      nodes_.find_node(entry, inode) != nullptr && may_have_mount_point(thread_id, {&name, 1})) {
    return false;  // Another node would detach that mount.
  }
  return confirm_moved_source(thread_id, std::nullopt);
}

Task<bool> RenameGuard::confirm_moved_source(pid_t thread_id, std::optional<Lookup> source) {
  if (source && !co_await has_changed(*source)) {
    co_return false;
  }
  inspected_lookup_count.add();
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  co_return !stack || stack->is_renaming();
}

ReadyOrTask<NodeId> RenameGuard::find_repeated_node(pid_t thread_id, InodeId inode) {
  const auto found = histories_.find(thread_id);
  const NodeId id = found != histories_.end() ? found->second.repeated_node : 0;
  const KernelNode* const node = id != 0 ? nodes_.find_node(id) : nullptr;
  // A rename's source keeps its entry while the parent is locked. A node with another entry has
  // only failed a revalidation, and the fresh lookup would have to move its dentry, or fail with
  // ESTALE.
  if (node == nullptr || node->get_entry_name() != found->second.current.get_entry_name() ||
      (!node->inode.is_directory && !inode.is_directory)) {
    return 0;
  }
  return confirm_repeated_node(thread_id, id);
}

Task<NodeId> RenameGuard::confirm_repeated_node(pid_t thread_id, NodeId id) {
  const SystemCall call = co_await inspect_system_call(thread_id);
  co_return call.kind == SystemCall::Kind::kRename&& call.source.filename() ==
          call.target.filename()
      ? id
      : 0;
}

}  // namespace tandemfs
