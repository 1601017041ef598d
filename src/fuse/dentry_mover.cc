#include "fuse/dentry_mover.h"

#include <fcntl.h>
#include <linux/openat2.h>

#include <algorithm>
#include <cstdio>
#include <span>

#include "base/counter.h"
#include "fuse/blocking_call.h"
#include "fuse/mount.h"
#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

// The helper may be waiting for the other thread's lookup of the same name.
constexpr Duration kResultTimeout = std::chrono::milliseconds(50);

std::counting_semaphore<> helper_thread_slots(kMaxMountPointCount);

Counter lookup_move_count("fuse.dentries_moved_by_lookup");
Counter rename_move_count("fuse.dentries_moved_by_rename");

// Never leaves the mount, where a rename would take effect.
FileDescriptor open_parent(const MountRoot& root, std::span<const std::string> path) {
  FileDescriptor directory = root.open_root();
  for (const std::string& name : path.first(path.size() - 1)) {
    directory = resolve_path(directory, name, RESOLVE_NO_XDEV);
  }
  return directory;
}

int look_up_name(const FileDescriptor& directory, const std::string& name) {
  return FileDescriptor(openat(directory.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC))
             ? 0
             : errno;
}

}  // namespace

int DentryMover::make_system_calls(const MountRoot& root, const Move& move,
                                   const std::vector<std::string>& old_path,
                                   const std::shared_ptr<HelperState>& state) {
  state->thread_id = gettid();
  const FileDescriptor old_parent =
      old_path.empty() ? FileDescriptor() : open_parent(root, old_path);
  state->phase = Phase::kNewPath;
  if (move.method == Method::kLookUpOldName) {
    return look_up_name(old_parent, old_path.back());
  }
  const FileDescriptor new_parent = open_parent(root, move.new_path);
  if (move.method == Method::kLookUpNewName) {
    return look_up_name(new_parent, move.new_path.back());
  }
  state->phase = Phase::kRename;
  return renameat(old_parent.get(), old_path.back().c_str(), new_parent.get(),
                  move.new_path.back().c_str()) == 0
             ? 0
             : errno;
}

Task<Status> DentryMover::run_move(Move move) {
  while (active_) {
    co_await move_finished_.wait();
  }
  const KernelNode* node = nodes_.find_node(move.node);
  if (node == nullptr) {
    co_return make_error(ENOENT);
  }
  ActiveMove active{move, node->inode};
  std::vector<std::string> old_path;
  while (move.method != Method::kLookUpNewName && node->id != kRootNodeId) {
    active.old_nodes.insert(active.old_nodes.begin(), node->id);
    old_path.insert(old_path.begin(), node->name);
    node = nodes_.find_node(node->parent);
    if (node == nullptr || old_path.size() == NodeTable::kMaxDepth) {
      co_return make_error(ENOENT);
    }
  }
  active_ = std::move(active);
  const int error = *co_await run_blocking_call(
      helper_thread_slots, Instant::max(),
      std::bind_front(make_system_calls, root_, move, old_path, active_->helper));
  if (error == 0 && active_->lookup_parent != 0) {
    lookup_move_count.add();
    nodes_.move_node(move.node, {active_->lookup_parent, move.new_path.back()});
  }
  active_.reset();
  move_finished_.notify_all();
  co_return error == 0 ? Status() : make_error(error);
}

bool DentryMover::is_helper_blocked() const {
  const std::string status =
      read_thread_file(active_ ? active_->helper->thread_id.load() : 0, "status");
  return find_status_value(status, "State").starts_with('D');
}

bool DentryMover::is_helper(pid_t thread_id) const {
  return active_ && thread_id != 0 && thread_id == active_->helper->thread_id;
}

std::optional<NodeId> DentryMover::find_replayed_node(EntryName entry) const {
  if (active_->move.method != Method::kRename) {
    return std::nullopt;
  }
  const Phase phase = active_->helper->phase;
  for (const NodeId id : active_->old_nodes) {
    const KernelNode* const node = nodes_.find_node(id);
    const bool is_replayed =
        phase == Phase::kOldPath || (phase == Phase::kRename && id == active_->move.node);
    if (is_replayed && node != nullptr && node->get_entry_name() == entry) {
      return id;
    }
  }
  const bool is_target = phase == Phase::kRename && entry.name == active_->move.new_path.back() &&
                         nodes_.get_node(entry.parent).inode == active_->move.new_parent;
  return is_target ? std::optional<NodeId>(0) : std::nullopt;
}

NodeId DentryMover::select_moved_node(EntryName entry, InodeId inode) {
  const Move& move = active_->move;
  if (move.method != Method::kLookUpNewName || inode != active_->inode ||
      entry.name != move.new_path.back() || nodes_.find_node(move.node) == nullptr) {
    return 0;
  }
  active_->lookup_parent = entry.parent;
  return move.node;
}

Status DentryMover::accept_rename(EntryName source, EntryName target) {
  // A local rename may have come first.
  if (find_replayed_node(source) != active_->move.node || find_replayed_node(target) != 0) {
    return make_error(EAGAIN);
  }
  rename_move_count.add();
  nodes_.move_node(active_->move.node, target);
  return {};
}

Task<> DentryMover::wait_for_result(InodeId inode) {
  if (active_ && active_->lookup_parent != 0 && active_->inode == inode) {
    co_await move_finished_.wait_for(kResultTimeout);
  }
}

}  // namespace tandemfs
