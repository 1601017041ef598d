#include "fuse/rename_guard.h"

#include <algorithm>
#include <cstdio>

#include "base/counter.h"
#include "fuse/system_call.h"

namespace tandemfs {
namespace {

// A thread's history outlives the thread if its last request was a lookup.
constexpr size_t kMaxHistoryCount = 65536;

Counter renewed_directory_count("fuse.renewed_directories");
Counter hidden_target_count("fuse.hidden_rename_targets");

bool contains_component(const std::filesystem::path& path, const std::string& name) {
  return std::ranges::any_of(
      path, [&](const std::filesystem::path& component) { return component == name; });
}

// The deepest directory that `lookup` involves.
NodeId get_directory_node(const RenameGuard::Lookup& lookup) {
  return lookup.attributes.id.is_directory ? lookup.node : lookup.parent;
}

}  // namespace

void RenameGuard::begin_lookup(pid_t thread_id, EntryName entry) {
  if (histories_.size() == kMaxHistoryCount) {
    histories_.clear();
  }
  auto& [current, previous, second_previous_node] = histories_[thread_id];
  // The kernel repeats a failed revalidation as a fresh lookup within the same call.
  if (entry != EntryName{current.parent, current.name}) {
    second_previous_node = previous.node;
    std::swap(previous, current);
    current.parent = entry.parent;
    current.name = entry.name;
  }
  const bool is_descending = entry.parent == previous.node;
  current.node = 0;
  current.walk_start = is_descending ? previous.walk_start : entry.parent;
  current.move_count = is_descending ? previous.move_count : nodes_.get_directory_move_count();
}

void RenameGuard::record_reply(pid_t thread_id, NodeId node, const Attributes& attributes) {
  if (const auto found = histories_.find(thread_id); found != histories_.end()) {
    found->second.current.node = node;
    found->second.current.attributes = attributes;
  }
}

Task<RenameGuard::Verdict> RenameGuard::check_lookup(pid_t thread_id, Attributes attributes) {
  const auto found = histories_.find(thread_id);
  // Callers outside the daemon's PID namespace all have ID 0.
  if (thread_id == 0 || found == histories_.end() || found->second.previous.node == 0 ||
      found->second.previous.node == found->second.current.parent) {
    co_return Verdict::kReply;
  }
  const History history = found->second;
  if (attributes.id.is_directory) {
    const bool is_stale = co_await has_stale_descendant(thread_id, history, attributes.id);
    if (is_stale) {
      renewed_directory_count.add();
      co_return Verdict::kReplyWithNewNode;
    }
  }
  const bool has_source_changed = co_await has_changed(history.previous);
  if (has_source_changed) {
    const bool is_target = co_await is_target_lookup(thread_id, history);
    if (is_target) {
      hidden_target_count.add();
      co_return Verdict::kReportAbsent;
    }
  }
  co_return Verdict::kReply;
}

// An error that follows from the caller's own walk is one that a local disk gives too.
bool RenameGuard::is_unverified_ancestor(const Lookup& previous, NodeId ancestor) const {
  return !is_move_in_progress_ && nodes_.is_ancestor(ancestor, get_directory_node(previous)) &&
         (previous.move_count != nodes_.get_directory_move_count() ||
          nodes_.is_ancestor(ancestor, previous.walk_start));
}

// A new node ID detaches the directory's dentries as a remote rename does, so every condition
// that shows it to be unnecessary is checked.
Task<bool> RenameGuard::has_stale_descendant(pid_t thread_id, const History& history,
                                             InodeId directory) {
  const auto& [current, previous, second_previous_node] = history;
  const KernelNode* node = nodes_.find_node({current.parent, current.name}, directory);
  if (node == nullptr || !is_unverified_ancestor(previous, node->id)) {
    co_return false;
  }
  const NodeId ancestor = node->id;
  // `previous` may be the source, whose parent matters, or the target's parent itself.
  for (const NodeId id : {get_directory_node(previous), previous.parent}) {
    if (!nodes_.is_ancestor(ancestor, id)) {
      continue;
    }
    const Result<bool> is_inside =
        co_await file_system_.is_ancestor(directory, nodes_.get_node(id).inode);
    if (!is_inside.value_or(true) && is_unverified_ancestor(previous, ancestor)) {
      const SystemCall call = co_await inspect_system_call(thread_id);
      co_return call.kind == SystemCall::Kind::kUnknown ||
          call.source_path.filename() == current.name ||
          call.target_path.filename() == current.name;
    }
  }
  co_return false;
}

// Every rename and unlink sets the inode's change time. A file is checked by its inode, which needs
// no lock on a contended directory, and a directory by its name, which needs no scan for its times.
Task<bool> RenameGuard::has_changed(const Lookup& lookup) {
  const KernelNode* parent = nodes_.find_node(lookup.parent);
  if (parent == nullptr || nodes_.find_node(lookup.node) == nullptr) {
    co_return false;  // A call in progress would hold both.
  }
  const Attributes& expected = lookup.attributes;
  const Credentials root_credentials;
  Task<Result<Attributes>> operation =
      expected.id.is_directory ? file_system_.lookup(root_credentials, parent->inode, lookup.name)
                               : file_system_.get_attributes(expected.id);
  const Result<Attributes> actual = co_await operation;
  if (actual && expected.id.is_directory) {
    file_system_.drop_references(actual->id, 1);
  }
  co_return !actual || actual->id != expected.id ||
      actual->change_time_ns != expected.change_time_ns;
}

// Reporting any other name as absent would be wrong, so doubt means false.
Task<bool> RenameGuard::is_target_lookup(pid_t thread_id, const History& history) {
  const auto& [current, previous, second_previous_node] = history;
  const SystemCall call = co_await inspect_system_call(thread_id);
  if (call.kind != SystemCall::Kind::kRename || (call.flags & RENAME_EXCHANGE) != 0 ||
      call.source_path.filename() != previous.name || call.target_path.filename() != current.name) {
    co_return false;
  }
  const bool is_unique_name = !contains_component(call.source_path, current.name) &&
                              !contains_component(call.target_path.parent_path(), current.name);
  co_return is_unique_name || second_previous_node == current.parent;
}

}  // namespace tandemfs
