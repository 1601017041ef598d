#include "fuse/move_follower.h"

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fuse/unreferenced_lookup.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using Method = DentryMover::Method;

constexpr int kMaxFailureCount = 10;
constexpr int kMaxStepCount = 256;
constexpr Duration kRetryInterval = 1ms;
// Two mounts that move directories at once hold the kernel locks that each other's helpers need.
constexpr Duration kCrossedMoveTimeout = 5ms;
constexpr Duration kReplyProcessingTime = 50ms;
constexpr size_t kScanEntryCount = 2048;

Counter failure_count("fuse.unfollowed_directory_moves");

}  // namespace

MoveFollower::MoveFollower(FileSystem& file_system, NodeTable& nodes, DentryMover& mover)
    : file_system_(file_system),
      nodes_(nodes),
      mover_(mover),
      follower_(std::bind_front(&MoveFollower::follow_directory, this)) {
  file_system_.get_move_watcher().add_follower(follower_);
}

MoveFollower::~MoveFollower() { file_system_.get_move_watcher().remove_follower(follower_); }

void MoveFollower::watch_node(const KernelNode& node) {
  if (const auto [watch, is_new] = watches_.try_emplace(node.inode); is_new) {
    watch->second.spawn(file_system_.get_move_watcher().watch_directory(node.inode, follower_));
  }
}

void MoveFollower::record_forget(InodeId inode) {
  if (inode.is_directory && nodes_.find_nodes_of_inode(inode).empty()) {
    watches_.erase(inode);
  }
}

Task<Status> MoveFollower::run_local_change(Task<Status> handler) {
  ++local_change_count_;
  BOOST_SCOPE_EXIT_ALL(&) { --local_change_count_; };
  co_return co_await handler;
}

// It counts as a local change also if the kernel had looked up a file.
Task<> MoveFollower::announce_move(InodeId inode) {
  if (inode.is_directory) {
    ++local_change_count_;
    BOOST_SCOPE_EXIT_ALL(&) { --local_change_count_; };
    co_await file_system_.get_move_watcher().announce_move(inode, follower_);
  }
}

bool MoveFollower::has_current_parent(const KernelNode& node, const Attributes& attributes) const {
  const KernelNode* const parent = nodes_.find_node(node.dentry_parent);
  return node.parent == 0 || parent == nullptr || parent->inode.number == attributes.parent_number;
}

Task<Status> MoveFollower::wait_for_current_parent(NodeId id) {
  const KernelNode& node = nodes_.get_node(id);
  int64_t change_time_ns = 0;
  for (int error_count = 0; error_count < kMaxFailureCount;) {
    const Attributes attributes = CO_TRY(co_await file_system_.get_inode_fields(node.inode));
    if (std::exchange(change_time_ns, attributes.change_time_ns) != attributes.change_time_ns) {
      error_count = 0;  // A further move explains the failures.
    }
    if (!has_current_parent(node, attributes)) {
      const std::shared_ptr<Correction> correction = start_correction(id);
      co_await correction->is_finished.wait();
      error_count += correction->error_count == kMaxFailureCount ? 1 : 0;
      if (attributes.link_count == 0) {
        error_count = kMaxFailureCount;
      }
    }
    if (has_current_parent(node, attributes)) {
      co_return {};
    }
  }
  co_return make_error(ESTALE);
}

Task<> MoveFollower::follow_directory(InodeId directory) {
  for (const NodeId id : nodes_.find_nodes_of_inode(directory)) {
    const std::shared_ptr<Correction> correction = start_correction(id);
    while (!co_await correction->is_finished.wait(get_time() + kCrossedMoveTimeout) &&
           local_change_count_ == 0) {
    }
  }
}

std::shared_ptr<MoveFollower::Correction> MoveFollower::start_correction(NodeId id) {
  std::shared_ptr<Correction>& correction = corrections_[id];
  if (!correction) {
    correction = std::make_shared<Correction>();
    tasks_.spawn(run_correction(id, correction));
  }
  correction->must_check_again = true;
  return correction;
}

Task<> MoveFollower::run_correction(NodeId id, std::shared_ptr<Correction> correction) {
  for (int step = 0; std::exchange(correction->must_check_again, false); ++step) {
    if (step == kMaxStepCount || correction->error_count == kMaxFailureCount) {
      failure_count.add();
      break;
    }
    const Result<bool> is_correct = co_await advance_correction(id);
    correction->must_check_again |= !is_correct.value_or(false);
    if (!is_correct) {
      correction->error_count += is_correct.error().code != EAGAIN ? 1 : 0;
      co_await sleep_for((1 + correction->error_count) * kRetryInterval);
    }
  }
  corrections_.erase(id);
  correction->is_finished.set();
}

Task<Result<bool>> MoveFollower::advance_correction(NodeId id) {
  while (nodes_.find_node(id) != nullptr && nodes_.get_node(id).is_changing_name) {
    co_await sleep_for(kRetryInterval);
  }
  if (nodes_.find_node(id) == nullptr || nodes_.get_node(id).parent == 0) {
    co_return true;
  }
  const KernelNode node = nodes_.get_node(id);
  const Attributes attributes = CO_TRY(co_await file_system_.get_inode_fields(node.inode));
  const bool is_hashed = !node.is_unhashed && !node.is_superseded;
  if (attributes.link_count == 0) {
    if (!node.is_superseded) {
      co_await unhash_dentry(id);
    }
    co_return true;
  }
  // Of two dentries that have reached the same name, only one can be hashed.
  if (const KernelNode* parent = nodes_.find_node(node.dentry_parent);
      parent == nullptr ||
      (has_current_parent(node, attributes) && (is_hashed || node.is_retired) &&
       co_await has_name(parent->inode, node.name, node.inode))) {
    co_return true;
  }

  const std::vector<PathComponent> path = CO_TRY(co_await find_path(node.inode));
  // An ancestor that has moved comes first. The helper's walk would give it a second dentry.
  const KernelNode* known_node = &nodes_.get_node(kRootNodeId);
  for (size_t index = 0; index < path.size(); ++index) {
    const PathComponent& component = path[index];
    known_node = known_node != nullptr
                     ? nodes_.find_node({known_node->id, component.name}, component.inode)
                     : nullptr;
    for (const NodeId other : nodes_.find_nodes_of_inode(component.inode)) {
      if (known_node == nullptr && component.inode != node.inode &&
          nodes_.get_node(other).parent != 0) {
        CO_TRY(co_await move_dentry(other, std::span(path).first(index + 1)));
        co_return false;
      }
    }
  }
  // A second dentry exists already, and should be replaced only if the first is in use.
  if (known_node != nullptr && known_node->id != id && is_hashed) {
    co_await unhash_dentry(id);
    co_await sleep_for(kRetryInterval);  // FORGET arrives.
  }
  if (nodes_.find_node(id) != nullptr) {
    CO_TRY(co_await move_dentry(id, path));
  }
  co_return false;
}

Task<Status> MoveFollower::move_dentry(NodeId id, std::span<const PathComponent> path) {
  DentryMover::Move move{id, Method::kLookUpNewName, path.back().parent};
  std::ranges::transform(path, std::back_inserter(move.new_path), &PathComponent::name);
  const KernelNode before = nodes_.get_node(id);
  Status status = co_await mover_.run_move(move);
  if (!status && status.error().code == ESTALE) {
    move.method = Method::kRename;
    status = co_await mover_.run_move(move);
  }
  if (!status && status.error().code == EBUSY) {
    status = make_error(EAGAIN);  // A mount point has to wait until a lookup gets the locks.
  }
  if (const KernelNode* node = nodes_.find_node(id);
      node != nullptr && node->get_entry_name() != before.get_entry_name()) {
    tasks_.spawn(restore_hashed_dentry(id));
  }
  co_return status;
}

// A thread that was revalidating the old name unhashes the dentry, wherever that is by then.
Task<> MoveFollower::restore_hashed_dentry(NodeId id) {
  co_await sleep_for(kReplyProcessingTime);
  if (const KernelNode* node = nodes_.find_node(id)) {
    node->is_unhashed = true;
    start_correction(id);
  }
}

Task<> MoveFollower::unhash_dentry(NodeId id) {
  // ENOENT is the usual result.
  std::ignore = co_await mover_.run_move({id, Method::kLookUpOldName});
}

Task<Result<std::vector<MoveFollower::PathComponent>>> MoveFollower::find_path(InodeId directory) {
  std::vector<PathComponent> path;
  while (directory != file_system_.get_root()) {
    if (path.size() == NodeTable::kMaxDepth) {
      co_return make_error(ELOOP);
    }
    const InodeId parent = CO_TRY(co_await file_system_.get_move_watcher().find_parent(directory));
    std::string name = CO_TRY(co_await find_name(parent, directory));
    path.push_back({parent, std::move(name), std::exchange(directory, parent)});
  }
  std::ranges::reverse(path);
  co_return path;
}

// An inode does not record its name, so a new one takes a scan of the parent.
Task<Result<std::string>> MoveFollower::find_name(InodeId parent, InodeId directory) {
  for (const NodeId id : nodes_.find_nodes_of_inode(directory)) {
    const KernelNode* const node = nodes_.find_node(id);
    if (std::string name = node != nullptr ? node->name : "";
        co_await has_name(parent, name, directory)) {
      co_return name;
    }
  }
  const std::unique_ptr<DirectoryListing> listing = file_system_.open_listing(parent);
  for (uint64_t cookie = 0;;) {
    const auto entries = CO_TRY(co_await listing->read_entries(cookie, kScanEntryCount));
    if (entries.empty()) {
      co_return make_error(ENOENT);
    }
    for (const ListedEntry& entry : entries) {
      if (entry.inode_number == directory.number && entry.name != "..") {
        co_return entry.name;
      }
    }
    cookie = entries.back().cookie;
  }
}

Task<bool> MoveFollower::has_name(InodeId parent, std::string name, InodeId directory) {
  const Result<Attributes> found = co_await look_up_unreferenced(file_system_, parent, name);
  co_return found && found->id == directory;
}

}  // namespace tandemfs
