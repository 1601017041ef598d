#include "fuse/names/move_follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fuse/names/unreferenced_lookup.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/thread_files.h"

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
constexpr Duration kSlowReplyProcessingTime = 1s;
// The moves of several directories can form a cycle.
constexpr Duration kReplacedMoveTimeout = 100ms;
constexpr Duration kDropTimeout = 1s;
constexpr Duration kStarvationTimeout = 100ms;
// From the start of the mount's latest RENAME or RMDIR that may concern a directory.
constexpr Duration kMaxRenameDelay = 1s;
constexpr size_t kScanEntryCount = 2048;

Counter failure_count("fuse.unfollowed_directory_moves");
Counter delayed_rename_count("fuse.renames_delayed_by_walks");

std::string generate_temporary_name() {
  return fmt::format(".tandemfs-{:016x}", generate_random());
}

}  // namespace

MoveFollower::MoveFollower(FileSystem& file_system, NodeTable& nodes, DentryMover& mover,
                           CacheInvalidator& invalidator)
    : file_system_(file_system),
      nodes_(nodes),
      mover_(mover),
      invalidator_(invalidator),
      follower_(std::bind_front(&MoveFollower::follow_directory, this)) {
  file_system_.get_move_watcher().add_follower(follower_);
}

MoveFollower::~MoveFollower() {
  MoveWatcher& watcher = file_system_.get_move_watcher();
  watcher.remove_follower(follower_);
  for (const InodeId directory : watches_) {
    watcher.remove_watch(directory);
  }
}

void MoveFollower::watch_node(const KernelNode& node, bool is_restored) {
  if (watches_.insert(node.inode).second) {
    file_system_.get_move_watcher().add_watch(node.inode, is_restored);
  }
}

void MoveFollower::record_forget(InodeId inode) {
  if (!inode.is_directory) {
    return;
  }
  if (nodes_.find_nodes_of_inode(inode).empty()) {
    if (watches_.erase(inode) != 0) {
      file_system_.get_move_watcher().remove_watch(inode);
    }
  } else if (const NodeId id = nodes_.find_primary_node(inode);
             id != 0 && nodes_.get_node(id).is_retired) {
    schedule_rehash(id, kReplyProcessingTime);
  }
}

void MoveFollower::record_invalidation(NodeId id) {
  schedule_rehash(id, kReplyProcessingTime);
  schedule_rehash(id, kSlowReplyProcessingTime);
}

void MoveFollower::resume_moves(const PendingLookupMove& move) {
  for (const KernelNode& node : nodes_.get_all_nodes()) {
    if (node.id == move.node && node.moving_thread_id == move.thread_id) {
      tasks_.spawn_inline(mover_.resume_move(move));
    } else if (node.moving_thread_id != 0) {
      tasks_.spawn(wait_for_moving_thread(node.id, node.moving_thread_id));
    }
    if (node.needs_rehash) {
      record_invalidation(node.id);
    }
  }
}

void MoveFollower::record_local_move(NodeId id, pid_t thread_id) {
  nodes_.begin_dentry_move(id, thread_id);
  tasks_.spawn(wait_for_moving_thread(id, thread_id));
}

// The reply has woken the thread, which moves the dentry before it returns from its call.
Task<> MoveFollower::wait_for_moving_thread(NodeId id, pid_t thread_id) {
  co_await wait_until_thread_sleeps(thread_id);
  nodes_.end_dentry_move(id, thread_id);
}

Task<Status> MoveFollower::run_local_change(Task<Status> handler) {
  last_local_change_time_ = get_time();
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
  return node.parent == 0 ||
         (parent != nullptr && parent->inode.number == attributes.parent_number &&
          node.moving_thread_id == 0 &&
          !mover_.is_leaving_parent(node.id, attributes.parent_number));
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
      co_await wait_for_correction(*correction);
      error_count += correction->error_count == kMaxFailureCount ? 1 : 0;
      if (attributes.link_count == 0 || correction->is_unreachable) {
        error_count = kMaxFailureCount;
      }
    }
    if (has_current_parent(node, attributes)) {
      co_return {};
    }
  }
  co_return make_error(ESTALE);
}

// A correction that is only slow, as for a scan of a large parent, has had no error.
Task<> MoveFollower::wait_for_correction(Correction& correction) {
  do {
    if (co_await correction.is_finished.wait(get_time() + kStarvationTimeout)) {
      co_return;
    }
  } while (correction.error_count == 0);
  ++starving_walk_count_;
  BOOST_SCOPE_EXIT_ALL(&) {
    if (--starving_walk_count_ == 0) {
      starvation_ended_.notify_all();
    }
  };
  co_await correction.is_finished.wait();
}

Task<> MoveFollower::delay_rename(pid_t thread_id) {
  const Instant deadline = last_local_change_time_ + kMaxRenameDelay;
  if (get_time() < deadline && co_await is_walking_for_rename(thread_id) && has_starving_walk()) {
    delayed_rename_count.add();
    co_await starvation_ended_.wait_until(deadline);
  }
}

Task<Status> MoveFollower::wait_for_new_name(NodeId id) {
  const std::shared_ptr<Correction> correction = start_correction(id);
  co_await correction->is_finished.wait();
  if (correction->has_failed) {
    nodes_.mark_unhashed(id);
    co_return make_error(ESTALE);
  }
  co_return {};
}

Task<bool> MoveFollower::is_move_outdated(NodeId id) {
  const std::optional<DentryMover::Move> move = mover_.find_active_move(id);
  if (!move || move->new_path.empty() || move->is_retired) {
    co_return false;
  }
  const PathComponent entry = move->vacated_entry.value_or(move->new_path.back());
  const bool has_entry = co_await has_name(entry.parent, entry.name, entry.inode);
  co_return move->vacated_entry ? has_entry : !has_entry;
}

Task<> MoveFollower::follow_directory(InodeId directory) {
  for (const NodeId id : nodes_.find_nodes_of_inode(directory)) {
    if (co_await is_unrenamed_without_dentry(id)) {
      continue;
    }
    const std::shared_ptr<Correction> correction = start_correction(id);
    while (!co_await correction->is_finished.wait(get_time() + kCrossedMoveTimeout) &&
           local_change_count_ == 0) {
    }
  }
}

// A correction would only make the helper create a dentry, which takes milliseconds.
Task<bool> MoveFollower::is_unrenamed_without_dentry(NodeId id) {
  if (!nodes_.is_reattachable(id)) {
    co_return false;
  }
  const KernelNode node = nodes_.get_node(id);
  const Result<InodeId> parent = co_await file_system_.get_move_watcher().find_parent(node.inode);
  if (!parent || !co_await has_name(*parent, node.name, node.inode)) {
    co_return false;
  }
  co_return nodes_.is_reattachable(id);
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
    if (step == kMaxStepCount || correction->error_count == kMaxFailureCount ||
        correction->is_unreachable) {
      failure_count.add();
      correction->has_failed = true;
      if (!correction->is_unreachable) {
        schedule_rehash(id, std::max(kSlowReplyProcessingTime, 2 * correction->delay));
      }
      break;
    }
    const Result<bool> is_correct = co_await advance_correction(id, *correction);
    correction->must_check_again |= !is_correct.value_or(false);
    if (!is_correct) {
      correction->is_unreachable = is_correct.error().code == ENODEV;
      correction->error_count += is_correct.error().code != EAGAIN ? 1 : 0;
      co_await sleep_for((1 + correction->error_count) * kRetryInterval);
    }
  }
  if (const auto next = scheduled_rehashes_.lower_bound({id, Duration::zero()});
      next == scheduled_rehashes_.end() || next->first != id) {
    nodes_.set_needs_rehash(id, false);
  }
  corrections_.erase(id);
  correction->is_finished.set();
}

Task<Result<bool>> MoveFollower::advance_correction(NodeId id, Correction& correction) {
  while (nodes_.find_node(id) != nullptr && nodes_.get_node(id).is_moving()) {
    co_await sleep_for(kRetryInterval);
  }
  if (nodes_.find_node(id) == nullptr || nodes_.get_node(id).parent == 0) {
    co_return true;
  }
  const KernelNode node = nodes_.get_node(id);
  const Attributes attributes = CO_TRY(co_await file_system_.get_inode_fields(node.inode));
  if (attributes.link_count == 0) {
    if (!node.is_superseded) {
      co_await unhash_dentry(id);
    }
    co_return true;
  }
  if (co_await is_dentry_correct(node, attributes, correction.must_rehash)) {
    co_return true;
  }
  DentryMover::Move move{id, Method::kLookUpNewName, CO_TRY(co_await find_path(node.inode))};
  if (const KernelNode* current = nodes_.find_node(id);
      current == nullptr || current->is_moving() ||
      current->get_entry_name() != node.get_entry_name()) {
    co_return false;  // A local rename may explain the difference.
  }
  // An ancestor that has moved comes first. The helper's walk would give it a second dentry.
  if (const NodeId ancestor = find_misplaced_ancestor(move.new_path); ancestor != 0) {
    Correction ancestor_correction;
    CO_TRY(co_await advance_correction(ancestor, ancestor_correction));
    co_return false;
  }
  for (auto end = move.new_path.begin() + 1; end != move.new_path.end(); ++end) {
    if (co_await vacate_name({move.new_path.begin(), end})) {
      co_return false;
    }
  }
  if (!correction.has_dropped_unused_dentries &&
      nodes_.find_nodes_of_inode(node.inode).size() > 1) {
    correction.has_dropped_unused_dentries = true;
    co_await invalidator_.drop_unused_dentries(get_time() + kDropTimeout);
    co_await sleep_for(kRetryInterval);  // FORGET arrives.
  }
  PathComponent& target = move.new_path.back();
  if (correction.has_dropped_unused_dentries && nodes_.find_primary_node(node.inode) != id) {
    move.is_retired = true;
    target.name = generate_temporary_name();
    if (nodes_.find_node(id) != nullptr && !has_current_parent(nodes_.get_node(id), attributes)) {
      CO_TRY(co_await move_dentry(move));
    }
    if (nodes_.find_node(id) != nullptr && nodes_.get_node(id).is_hashed()) {
      co_await unhash_dentry(id);
    }
    co_return true;
  }
  move.replaced_node =
      nodes_.find_hashed_directory({nodes_.find_primary_node(target.parent), target.name});
  if (co_await prepare_replacement(move)) {
    CO_TRY(co_await move_dentry(move));
  }
  correction.must_rehash = false;
  co_return false;
}

Task<bool> MoveFollower::is_dentry_correct(const KernelNode& node, const Attributes& attributes,
                                           bool must_rehash) {
  if (!has_current_parent(node, attributes)) {
    co_return false;
  }
  const InodeId parent = nodes_.get_node(node.dentry_parent).inode;
  if (nodes_.find_primary_node(node.inode) == node.id &&
      (must_rehash || !node.is_hashed() || node.is_retired ||
       nodes_.find_primary_node(parent) != node.parent)) {
    co_return false;
  }
  co_return co_await has_name(parent, node.name, node.inode);
}

NodeId MoveFollower::find_misplaced_ancestor(std::span<const PathComponent> path) const {
  NodeId parent = kRootNodeId;
  for (const PathComponent& component : path.first(path.size() - 1)) {
    const NodeId id = nodes_.find_primary_node(component.inode);
    if (const KernelNode* node = nodes_.find_node(id);
        node != nullptr &&
        (node->get_entry_name() != EntryName{parent, component.name} || node->is_retired)) {
      return id;
    }
    parent = id;
  }
  return 0;
}

// Replacing the dentry at the new name detaches the mounts below it.
Task<bool> MoveFollower::prepare_replacement(DentryMover::Move move) {
  const KernelNode* const node = nodes_.find_node(move.node);
  const KernelNode* const replaced = nodes_.find_node(move.replaced_node);
  if (node == nullptr || replaced == nullptr || node->inode == replaced->inode) {
    co_return node != nullptr;
  }
  const KernelNode* const parent = nodes_.find_node(node->parent);
  move.method = Method::kExchange;
  if (parent != nullptr && co_await has_name(parent->inode, node->name, replaced->inode)) {
    if (co_await mover_.run_move(move)) {
      co_return false;
    }
  }
  const std::shared_ptr<Correction> replaced_correction = start_correction(move.replaced_node);
  co_await replaced_correction->is_finished.wait(get_time() + kReplacedMoveTimeout);
  co_return !co_await vacate_name(move.new_path);
}

Task<bool> MoveFollower::vacate_name(std::span<const PathComponent> path) {
  PathComponent entry = path.back();
  const NodeId id =
      nodes_.find_hashed_directory({nodes_.find_primary_node(entry.parent), entry.name});
  if (id == 0 || nodes_.get_node(id).inode == entry.inode) {
    co_return false;
  }
  entry.inode = nodes_.get_node(id).inode;
  const Result<Attributes> attributes = co_await file_system_.get_inode_fields(entry.inode);
  if (!attributes || attributes->link_count == 0 || nodes_.find_primary_node(entry.inode) != id) {
    co_return false;
  }
  DentryMover::Move move{
      .node = id, .new_path = {path.begin(), path.end()}, .vacated_entry = entry};
  move.new_path.back() = {entry.parent, generate_temporary_name(), entry.inode};
  const Status status = co_await move_dentry(move);
  start_correction(id);
  co_return status || status.error().code != ENODEV;
}

Task<Status> MoveFollower::move_dentry(DentryMover::Move move) {
  if (nodes_.find_node(move.node) == nullptr) {
    co_return {};
  }
  const KernelNode before = nodes_.get_node(move.node);
  Status status = co_await mover_.run_move(move);
  if (!status && status.error().code == ESTALE) {
    move.method = Method::kRename;
    status = co_await mover_.run_move(move);
  }
  if (!status && status.error().code == EBUSY) {
    status = make_error(EAGAIN);  // A mount point has to wait until a lookup gets the locks.
  }
  if (const KernelNode* node = nodes_.find_node(move.node);
      node != nullptr && !move.is_retired && node->get_entry_name() != before.get_entry_name()) {
    // A thread that has yet to process an earlier reply for the old name can undo the move.
    schedule_rehash(move.node, kReplyProcessingTime);
    correct_children_of_other_nodes(*node);
  }
  co_return status;
}

void MoveFollower::correct_children_of_other_nodes(const KernelNode& primary) {
  std::vector<NodeId> others = nodes_.find_nodes_of_inode(primary.inode);
  std::erase(others, primary.id);
  for (const NodeId other : others) {
    for (const InodeId inode : watches_) {
      const NodeId id = nodes_.find_primary_node(inode);
      if (id != 0 && nodes_.get_node(id).parent == other) {
        start_correction(id);
      }
    }
  }
}

void MoveFollower::schedule_rehash(NodeId id, Duration delay) {
  nodes_.set_needs_rehash(id, true);
  if (scheduled_rehashes_.emplace(id, delay).second) {
    tasks_.spawn(rehash_dentry(id, delay));
  }
}

Task<> MoveFollower::rehash_dentry(NodeId id, Duration delay) {
  co_await sleep_for(delay);
  scheduled_rehashes_.erase({id, delay});
  const std::shared_ptr<Correction> correction = start_correction(id);
  correction->must_rehash = true;
  correction->delay = delay;
}

Task<> MoveFollower::unhash_dentry(NodeId id) {
  // ENOENT is the usual result.
  std::ignore = co_await mover_.run_move({id, Method::kLookUpOldName});
}

Task<Result<std::vector<PathComponent>>> MoveFollower::find_path(InodeId directory) {
  std::vector<PathComponent> path;
  std::set<InodeId> visited;  // Concurrent moves can lead back to a directory.
  while (directory != file_system_.get_root()) {
    if (!visited.insert(directory).second) {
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
