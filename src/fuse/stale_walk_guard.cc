#include "fuse/stale_walk_guard.h"

#include "base/counter.h"
#include "fuse/system_call.h"
#include "fuse/unreferenced_lookup.h"

namespace tandemfs {
namespace {

// A call may queue for a kernel lock between its walk and its first request.
constexpr Duration kActivePeriod = std::chrono::seconds(10);

Counter restart_count("fuse.restarted_stale_walks");

}  // namespace

void StaleWalkGuard::record_lost_entry(const EntryCache::Entry& entry) {
  lost_entries_[entry.node] = entry;
  end_time_.reset();
}

Task<bool> StaleWalkGuard::must_restart(pid_t thread_id, NodeId directory, bool is_lookup) {
  if (!co_await locks_.wait_for_lease()) {
    co_return false;
  }
  end_time_ = end_time_.value_or(get_time() + kActivePeriod);
  if (get_time() > *end_time_) {
    lost_entries_.clear();
    restarts_.clear();
  }
  const NodeId wrong_node = co_await find_wrong_entry(directory);
  if (thread_id == 0 || wrong_node == 0 || restarts_.contains({thread_id, wrong_node})) {
    co_return false;
  }
  using enum SystemCall::Kind;
  const SystemCall::Kind kind = (co_await inspect_system_call(thread_id)).kind;
  if (kind == kUnknown || kind == kBind || kind == kWithoutPath ||
      (kind == kCreation && is_lookup)) {
    co_return false;
  }
  restart_count.add();
  restarts_.emplace(thread_id, wrong_node);
  co_return true;
}

Task<NodeId> StaleWalkGuard::find_wrong_entry(NodeId directory) {
  for (size_t depth = 0; depth < NodeTable::kMaxDepth; ++depth) {
    if (const auto lost = lost_entries_.find(directory); lost != lost_entries_.end()) {
      if (co_await is_wrong(lost->second)) {
        co_return directory;
      }
      lost_entries_.erase(directory);
    }
    const KernelNode* const node = nodes_.find_node(directory);
    if (node == nullptr) {
      break;
    }
    directory = node->dentry_parent;
  }
  co_return 0;
}

Task<bool> StaleWalkGuard::is_wrong(EntryCache::Entry entry) {
  const KernelNode* const parent = nodes_.find_node(entry.parent);
  if (parent == nullptr) {
    co_return false;
  }
  const Result<Attributes> child =
      co_await look_up_unreferenced(file_system_, parent->inode, entry.name);
  co_return !child || child->id != entry.inode;
}

}  // namespace tandemfs
