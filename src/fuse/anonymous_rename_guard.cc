#include "fuse/anonymous_rename_guard.h"

#include <algorithm>

#include "base/counter.h"
#include "fs/move_watcher.h"
#include "fuse/unreferenced_lookup.h"

namespace tandemfs {
namespace {

// The holder of the parent's i_rwsem may be waiting for the change or the lookup that waits for the
// probe. If the mount has no unanswered request, it is not.
constexpr Duration kBusyProbeTimeout = std::chrono::milliseconds(2);
constexpr Duration kIdleProbeTimeout = std::chrono::milliseconds(200);
// Each probe is a thread of the notifier.
constexpr size_t kMaxProbeCount = 32;
constexpr size_t kMaxNameLookupCount = 64;

Counter restart_count("fuse.restarted_anonymous_lookups");

// Erases the elements of `parent` whose second key is at most `last`.
void erase_of_parent(auto& map, NodeId parent, uint64_t last = UINT64_MAX) {
  map.erase(map.lower_bound({parent, 0}), map.upper_bound({parent, last}));
}

}  // namespace

void AnonymousRenameGuard::record_reply(NodeId node) {
  if (watches_.size() > 2 * nodes_.get_node_count()) {
    // record_removal misses a node that has changed its parent.
    std::erase_if(watches_, [&](const auto& watch) {
      const KernelNode* const source = nodes_.find_node(watch.first.second);
      return source == nullptr || source->parent != watch.first.first;
    });
  }
  if (const KernelNode* source = nodes_.find_node(node)) {
    Watch& watch = watches_[{source->parent, node}];
    if (!std::exchange(watch.is_running, true)) {
      watch.scope.spawn(watch_source(*source, watch));
    }
  }
}

void AnonymousRenameGuard::record_locked_parent(NodeId parent) {
  erase_of_parent(watches_, parent);
  erase_of_parent(suspects_, parent);
  suspects_removed_.notify_all();
}

// Delaying the change keeps a call that starts after it from being restarted.
Task<> AnonymousRenameGuard::watch_source(KernelNode source, Watch& watch) {
  co_await file_system_.get_move_watcher().intercept_change(source.inode, [&]() -> Task<> {
    watch.is_running = false;
    const uint64_t number = add_suspect(source);
    const Instant deadline = get_time() + kIdleProbeTimeout;
    while (suspects_.contains({source.parent, number}) && get_time() < deadline &&
           (co_await suspects_removed_.wait_for(kBusyProbeTimeout) ||
            requests_.get_task_count() == 0)) {
    }
  });
}

uint64_t AnonymousRenameGuard::add_suspect(const KernelNode& source) {
  suspects_[{source.parent, ++suspect_count_}] = source;
  if (probed_parents_.insert(source.parent).second) {
    probes_.spawn(probe_parent(source.parent));
  }
  return suspect_count_;
}

Task<> AnonymousRenameGuard::probe_parent(NodeId parent) {
  while (suspects_.lower_bound({parent, 0}) != suspects_.upper_bound({parent, UINT64_MAX})) {
    while (running_probe_count_ == kMaxProbeCount) {
      co_await suspects_removed_.wait();
    }
    const uint64_t last_number = suspect_count_;
    ++running_probe_count_;
    co_await notifier_.expire_entry(parent, "/");  // No entry has this name.
    --running_probe_count_;
    erase_of_parent(suspects_, parent, last_number);
    suspects_removed_.notify_all();
  }
  probed_parents_.erase(parent);
}

Task<bool> AnonymousRenameGuard::must_restart(EntryName entry, const Attributes& target) {
  // Every source that has been looked up since that restart has existed together with the target.
  const std::pair target_state(target.id, target.change_time_ns);
  if (suspects_.empty() ||
      std::count(restarted_targets_.begin(), restarted_targets_.end(), target_state) != 0) {
    co_return false;
  }
  const bool is_new_target = nodes_.find_node(entry, target.id) == nullptr;
  for (const auto& [key, source] : std::map(suspects_)) {
    if (!suspects_.contains(key) || source.get_entry_name() == entry ||
        !(is_new_target || source.inode == target.id) || !co_await has_lost_name(source, target)) {
      continue;
    }
    const Instant deadline = get_time() + kBusyProbeTimeout;
    while (suspects_.contains(key) && co_await suspects_removed_.wait_until(deadline)) {
    }
    if (suspects_.contains(key)) {
      restart_count.add();
      // ESTALE only fails a revalidation, and the fresh lookup that follows needs it again.
      if (!nodes_.has_hashed_dentry(entry)) {
        restarted_targets_.push_back(target_state);
      }
      co_return true;
    }
  }
  co_return false;
}

Task<bool> AnonymousRenameGuard::may_be_moved_source(EntryName entry, const Attributes& target) {
  for (const auto& [key, source] : std::map(suspects_)) {
    if (source.inode != target.id || source.get_entry_name() == entry || !suspects_.contains(key)) {
      continue;
    }
    const std::array entries{source.get_entry_name(), entry};
    if (!co_await has_both_names(target, entries)) {
      co_return true;
    }
  }
  co_return false;
}

// Every link, rename and unlink sets the inode's change time.
Task<bool> AnonymousRenameGuard::has_both_names(const Attributes& target,
                                                std::array<EntryName, 2> entries) {
  int64_t change_time_ns = target.change_time_ns;
  size_t confirmed_count = 0;
  for (size_t index = 0; index < kMaxNameLookupCount && confirmed_count < entries.size(); ++index) {
    const EntryName entry = entries.at(index % entries.size());
    const KernelNode* const parent = nodes_.find_node(entry.parent);
    if (parent == nullptr) {
      co_return false;
    }
    const Result<Attributes> found =
        co_await look_up_unreferenced(file_system_, parent->inode, std::string(entry.name));
    if (!found || found->id != target.id) {
      co_return false;
    }
    confirmed_count = found->change_time_ns == change_time_ns ? confirmed_count + 1 : 0;
    change_time_ns = found->change_time_ns;
  }
  co_return confirmed_count == entries.size();
}

Task<bool> AnonymousRenameGuard::has_lost_name(const KernelNode& source, const Attributes& target) {
  const KernelNode* const parent = nodes_.find_node(source.parent);
  if (parent == nullptr || (source.inode == target.id && target.link_count == 1)) {
    co_return parent != nullptr;
  }
  const Result<Attributes> found =
      co_await look_up_unreferenced(file_system_, parent->inode, source.name);
  co_return !found || found->id.is_directory != source.inode.is_directory;
}

}  // namespace tandemfs
