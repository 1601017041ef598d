#include "fuse/names/entry_cache.h"

#include <algorithm>
#include <ranges>

#include "base/counter.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/lookup_progress.h"
#include "fuse/process/thread_map.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Also the longest delay of a change, if no path leads the helper to the mount.
constexpr std::chrono::seconds kEntryTimeout = 2s;
// After such a delay, so that not every further change has it too.
constexpr Duration kSuspensionTime = 60s;
// A timeout costs the directory's next change a helper thread, which is as much as 12 lookups. That
// change is likely for a directory that has just been created or moved.
constexpr Duration kMinUnchangedTime = 5s;
constexpr Duration kCountInterval = 250ms;
constexpr uint32_t kMinLookupCount = 12;
// These two limit the work of a revocation and of a grant.
constexpr size_t kMaxRecentGrantCount = 8192;
constexpr size_t kMaxRemovedDirectoryCount = 64;
// How long a rename can take from its use of a cached source to the lookup of its target.
constexpr Duration kRevocationRetention = 60s;
constexpr EntryCache::Timestamp kMaxTimestamp{EntryCache::TimePoint::max(), UINT64_MAX};

std::counting_semaphore<> revocation_thread_slots(kMaxMountPointCount);

Counter grant_count("fuse.cached_entries");
Counter revocation_count("fuse.revoked_entries");
Counter lookup_wait_count("fuse.waits_for_pending_lookups");
Counter expiry_wait_count("fuse.waits_for_entry_expiry");

EntryCache::TimePoint compute_end_time() {
  return CoarseClock::now() + kEntryTimeout + CoarseClock::kTimeoutError;
}

// After ESTALE the kernel has no inode, or no dentry with a name.
bool clear_timeouts(const MountRoot& root, const std::vector<NodeId>& ids) {
  const FileDescriptor mount = open_root_directory(root.open_root());
  return mount && std::ranges::all_of(
                      ids, [&](NodeId id) { return open_node(mount, id) || errno == ESTALE; });
}

}  // namespace

EntryCache::EntryCache(MoveWatcher& watcher, const NodeTable& nodes, const MountRoot& root,
                       const MoveFollower& follower, PendingLookups& pending_lookups)
    : watcher_(watcher),
      nodes_(nodes),
      root_(root),
      follower_(follower),
      pending_lookups_(pending_lookups) {
  watcher_.add_entry_cache(*this);
}

EntryCache::~EntryCache() { watcher_.remove_entry_cache(*this); }

void EntryCache::record_forget(NodeId id) {
  if (nodes_.find_node(id) == nullptr) {
    grants_.erase(id);
    removed_directories_.erase(id);
  }
}

std::optional<EntryCache::Epoch> EntryCache::get_grant_epoch() const {
  return on_grant && !is_revoking_ && watcher_.has_all_guards() && follower_.is_idle()
             ? std::optional(epoch_)
             : std::nullopt;
}

bool EntryCache::is_stable(const Attributes& directory) {
  return get_wall_time_ns() - directory.change_time_ns >= kMinUnchangedTime.count();
}

std::chrono::seconds EntryCache::grant_timeout(pid_t thread_id, NodeId id, const Attributes& found,
                                               std::optional<Epoch> epoch) {
  const TimePoint now = CoarseClock::now();
  if (now >= count_end_time_) {
    erase_expired_records(now);
  }
  const KernelNode& node = nodes_.get_node(id);
  const size_t index = get_slot_index(thread_id);
  if (!is_worth_caching(id, found, now) || !epoch || epoch != get_grant_epoch() ||
      now < suspension_end_time_ || recent_grants_.size() >= kMaxRecentGrantCount ||
      !is_cacheable(node) || !try_free_slot(index) ||
      caller_filter_.is_inspection_denied(thread_id)) {
    return {};
  }
  std::shared_ptr<Grant>& grant = grants_[id];
  if (!grant || !grant->is_live(now)) {
    grant = recent_grants_.emplace_back(std::make_shared<Grant>());
  }
  static_cast<Entry&>(*grant) = {id, node.parent, node.name, found.change_time_ns};
  ++grant->pending_count;
  slot_grants_[index] = grant;
  pending_lookups_[index] = {thread_id, id};
  grant_count.add();
  on_grant(id);
  return kEntryTimeout;
}

bool EntryCache::is_worth_caching(NodeId id, const Attributes& found, TimePoint now) {
  if (is_stable(found)) {
    return true;
  }
  // Its timeout has just expired, or a reply without one has replaced it.
  const auto grant = grants_.find(id);
  return (grant != grants_.end() && !grant->second->is_revoked &&
          grant->second->is_live(now - kCountInterval)) ||
         ++lookup_counts_[id] >= kMinLookupCount;
}

bool EntryCache::is_cacheable(const KernelNode& node) const {
  return node.parent != 0 && node.is_hashed() && !node.is_retired && !node.is_changing_name &&
         nodes_.find_node(node.parent) != nullptr &&
         nodes_.find_primary_node(node.inode) == node.id && !has_removed_descendant(node.id);
}

bool EntryCache::has_removed_descendant(NodeId id) const {
  return removed_directories_.size() > kMaxRemovedDirectoryCount ||
         std::ranges::any_of(removed_directories_,
                             [&](NodeId removed_id) { return nodes_.is_ancestor(id, removed_id); });
}

// A thread whose call has ended with the lookup may never send another request.
bool EntryCache::try_free_slot(size_t index) {
  const PendingLookup& lookup = pending_lookups_[index];
  if (lookup.thread_id != 0 && has_thread_exited(lookup.thread_id)) {
    finish_lookup(index);
  }
  return lookup.thread_id == 0;
}

void EntryCache::finish_lookup(size_t index) {
  const NodeId id = std::exchange(pending_lookups_[index], {}).node;
  if (const std::shared_ptr<Grant> grant = std::move(slot_grants_[index])) {
    --grant->pending_count;
    grant->end_time = compute_end_time();
  } else if (const auto restored = grants_.find(id); restored != grants_.end()) {
    restored->second->end_time = compute_end_time();
  }
}

void EntryCache::erase_expired_records(TimePoint now) {
  count_end_time_ = now + kCountInterval;
  lookup_counts_.clear();
  std::erase_if(recent_grants_, [&](const auto& grant) { return !grant->is_live(now); });
}

void EntryCache::restore_grant(const KernelNode& node) {
  const auto grant = grants_[node.id] =
      std::make_shared<Grant>(Entry{node.id, node.parent, node.name}, compute_end_time());
  revoke_grant(grant);
  has_unlocked_entries_ = true;
}

void EntryCache::record_removed_directory(NodeId id) {
  // A move in progress can give it any ancestors.
  if (removed_directories_.insert(id).second) {
    ++epoch_;
    end_all_timeouts();
  }
}

void EntryCache::start_revocation(InodeId directory) {
  ++epoch_;
  for (const NodeId id : nodes_.find_nodes_of_inode(directory)) {
    lookup_counts_.erase(id);
    if (const auto found = grants_.find(id); found != grants_.end()) {
      revoke_grant(found->second);
    }
    // A call whose parent is the directory itself waits for its move in GETATTR.
    if (nodes_.get_node(id).child_count == 0) {
      continue;
    }
    if (has_removed_descendant(id)) {
      end_all_timeouts();
      continue;
    }
    erase_expired_records(CoarseClock::now());
    for (const std::shared_ptr<Grant>& grant : recent_grants_) {
      if (nodes_.is_ancestor(grant->node, id) || nodes_.is_ancestor(id, grant->node)) {
        end_timeout(grant);
      }
    }
  }
}

void EntryCache::handle_lost_locks() {
  ++epoch_;
  lookup_counts_.clear();
  for (const auto& [id, grant] : grants_) {
    revoke_grant(grant);
  }
  has_unlocked_entries_ = is_revoking_;
}

void EntryCache::revoke_grant(const std::shared_ptr<Grant>& grant) {
  end_timeout(grant);
  const TimePoint min_time = CoarseClock::now() - kRevocationRetention;
  if (std::exchange(grant->is_revoked, true) || !grant->is_live(min_time)) {
    return;
  }
  while (!revocations_.empty() && revocations_.front().end.time < min_time) {
    revocations_.pop_front();
  }
  revocations_.push_back({grant, is_revoking_ ? kMaxTimestamp : get_timestamp()});
}

std::vector<EntryCache::Entry> EntryCache::list_revoked_entries(Timestamp start) const {
  std::vector<Entry> entries;
  for (const Revocation& revocation : std::views::reverse(revocations_)) {
    if (revocation.end.epoch <= start.epoch) {
      break;
    }
    if (revocation.grant->pending_count != 0 || revocation.grant->end_time >= start.time) {
      entries.push_back(*revocation.grant);
    }
  }
  return entries;
}

void EntryCache::end_timeout(const std::shared_ptr<Grant>& grant) {
  if (grant->is_live(CoarseClock::now()) && !std::exchange(grant->is_ending, true)) {
    queued_grants_.push_back(grant);
    if (!std::exchange(is_revoking_, true)) {
      tasks_.spawn(end_queued_timeouts());
    }
  }
}

void EntryCache::end_all_timeouts() {
  for (const std::shared_ptr<Grant>& grant : recent_grants_) {
    end_timeout(grant);
  }
}

Task<> EntryCache::wait_for_revocation() {
  while (is_revoking_) {
    co_await revocation_finished_.wait();
  }
}

Task<> EntryCache::end_queued_timeouts() {
  while (!queued_grants_.empty()) {
    co_await end_timeouts(std::exchange(queued_grants_, {}));
  }
  ++epoch_;
  for (Revocation& revocation : std::views::reverse(revocations_)) {
    if (revocation.end.epoch != kMaxTimestamp.epoch) {
      break;
    }
    revocation.end = get_timestamp();
  }
  is_revoking_ = has_unlocked_entries_ = false;
  revocation_finished_.notify_all();
}

// No slot is filled meanwhile.
Task<> EntryCache::wait_for_pending_lookups() {
  for (size_t index = 0; index < slot_grants_.size(); ++index) {
    const PendingLookup& lookup = pending_lookups_[index];
    if (lookup.thread_id == 0 || (slot_grants_[index] && !slot_grants_[index]->is_ending)) {
      continue;
    }
    lookup_wait_count.add();
    std::function<bool()> is_free = [&] { return lookup.thread_id == 0; };
    co_await wait_until_lookup_is_finished(lookup.thread_id, std::move(is_free));
    finish_lookup(index);
  }
}

Task<> EntryCache::end_timeouts(Grants grants) {
  co_await wait_for_pending_lookups();
  std::vector<NodeId> ids;
  TimePoint end_time;
  for (const std::shared_ptr<Grant>& grant : grants) {
    end_time = std::max(end_time, grant->end_time);
    ids.push_back(grant->node);
  }
  revocation_count.add(ids.size());
  auto clear = std::bind_front(clear_timeouts, root_, std::move(ids));
  const std::optional<bool> is_cleared = co_await run_blocking_call(
      revocation_thread_slots, get_time() + (end_time - CoarseClock::now()), std::move(clear));
  if (is_cleared != true) {
    expiry_wait_count.add();
    if (is_cleared) {
      suspension_end_time_ = CoarseClock::now() + kSuspensionTime;
    }
    while (CoarseClock::now() < end_time) {
      co_await sleep_for(std::max(end_time - CoarseClock::now(), CoarseClock::kTimeoutError));
    }
  }
  for (const std::shared_ptr<Grant>& grant : grants) {
    grant->end_time = std::min(grant->end_time, CoarseClock::now());
    grant->is_ending = false;
  }
}

}  // namespace tandemfs
