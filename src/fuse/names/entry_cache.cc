#include "fuse/names/entry_cache.h"

#include <linux/openat2.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/counter.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/blocking_call.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Also the longest delay of a change, if the helper fails.
constexpr Duration kEntryTimeout = 2s;
// A helper costs about as much CPU time as 20 lookups, and this rate saves 96 in a timeout.
constexpr Duration kCountInterval = 250ms;
constexpr uint32_t kMinLookupCount = 12;
// For an entry that has just lost its timeout, by the expiry or by another thread's reply.
constexpr uint32_t kMinRenewalLookupCount = 3;
// These limit the cost of timeouts that are of no use: one helper for each interval, after a burst.
constexpr Duration kHelperInterval = 125ms;
constexpr int kHelperBurstCount = 8;
// Is reached if a call has ended with its lookup. The waiting helper keeps the mount busy.
constexpr Duration kMaxCallerWait = 20ms;
constexpr size_t kMaxCallCount = 32;
// How long a rename can take from its use of a cached source to the lookup of its target.
constexpr Duration kGrantRetention = 60s;
constexpr size_t kMaxRevokedGrantCount = 256;

std::counting_semaphore<> revocation_thread_slots(kMaxMountPointCount);

Counter helper_count("fuse.entry_cache_helpers");
Counter grant_count("fuse.cached_entries");
Counter revocation_count("fuse.revoked_entries");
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
                       const MoveFollower& follower)
    : watcher_(watcher), nodes_(nodes), root_(root), follower_(follower) {
  watcher_.add_entry_cache(*this);
}

EntryCache::~EntryCache() { watcher_.remove_entry_cache(*this); }

void EntryCache::count_lookup(pid_t thread_id, NodeId id) {
  const KernelNode* const node = nodes_.find_node(id);
  if (!on_grant || node == nullptr || node->is_changing_name) {
    return;
  }
  const TimePoint now = CoarseClock::now();
  if (now >= count_end_time_) {
    lookup_counts_.clear();
    unapplied_replies_.clear();
    count_end_time_ = now + kCountInterval;
  }
  unapplied_replies_[thread_id] = id;
  if (const uint32_t count = ++lookup_counts_[id];
      count >= kMinRenewalLookupCount && now >= next_helper_time_ &&
      (!helper_ || helper_->is_finished) && count >= get_min_lookup_count(id, now) &&
      may_grant_timeouts()) {
    start_helper(now);
  }
}

void EntryCache::record_request(pid_t thread_id) {
  if (unapplied_replies_.erase(thread_id) != 0) {
    reply_applied_.notify_all();
  }
}

Task<> EntryCache::wait_for_callers(EntryName entry) {
  const NodeId id = nodes_.find_hashed_directory(entry);
  const auto is_for_entry = [id](const auto& reply) { return reply.second == id; };
  co_await reply_applied_.wait_for_condition(
      [&] { return std::ranges::none_of(unapplied_replies_, is_for_entry); },
      get_time() + kMaxCallerWait);
}

uint32_t EntryCache::get_min_lookup_count(NodeId id, TimePoint now) const {
  const auto found = grants_.find(id);
  return found != grants_.end() && !found->second->is_revoked &&
                 found->second->end_time.load() > now - kCountInterval
             ? kMinRenewalLookupCount
             : kMinLookupCount;
}

bool EntryCache::is_cacheable(const KernelNode& node) const {
  return node.parent != 0 && node.is_hashed() && !node.is_retired && !node.is_changing_name &&
         nodes_.find_node(node.parent) != nullptr &&
         nodes_.find_primary_node(node.inode) == node.id && !has_removed_descendant(node.id);
}

bool EntryCache::has_removed_descendant(NodeId id) const {
  return std::ranges::any_of(removed_directories_,
                             [&](NodeId removed_id) { return nodes_.is_ancestor(id, removed_id); });
}

bool EntryCache::may_grant_timeouts() const {
  return !is_revoking_ && watcher_.has_all_guards() && follower_.is_idle();
}

void EntryCache::start_helper(TimePoint now) {
  next_helper_time_ =
      std::max(next_helper_time_, now - kHelperBurstCount * kHelperInterval) + kHelperInterval;
  boost::unordered::erase_if(grants_, [&](const auto& entry) {
    return entry.second->end_time.load() < now - kGrantRetention;
  });
  while (!revoked_grants_.empty() &&
         revoked_grants_.front()->end_time.load() < now - kGrantRetention) {
    revoked_grants_.pop_front();
  }
  erase_forgotten_directories();
  const auto helper = std::make_shared<Helper>();
  // The directories of one path, or of one rename, then also expire together.
  for (const auto& [id, count] : lookup_counts_) {
    if (const KernelNode* node = nodes_.find_node(id);
        node != nullptr && 3 * count >= get_min_lookup_count(id, now) && is_cacheable(*node) &&
        !plan_calls(id, now, /*depth=*/0, helper->calls)) {
      break;
    }
  }
  for (const std::shared_ptr<Grant>& call : helper->calls) {
    lookup_counts_.erase(call->node);
  }
  if (!helper->calls.empty() &&
      start_helper_thread([root = root_, helper] { run_helper(root, *helper); })) {
    helper_count.add();
    helper_ = helper;
  }
}

// Opening a directory by its ID would end its timeout, so the helper walks through the cached ones.
// It revalidates only a dentry that a caller has revalidated since its last change. Another may yet
// be moved by a local rename, and the reply would unhash it.
bool EntryCache::plan_calls(NodeId id, TimePoint now, size_t depth, Grants& calls) const {
  if (std::ranges::any_of(calls, [&](const auto& call) { return call->node == id; })) {
    return true;
  }
  const KernelNode& node = nodes_.get_node(id);
  const auto grant = grants_.find(id);
  const bool is_walked =
      depth < kMaxCallCount / 2 && is_cacheable(node) &&
      (lookup_counts_.contains(id) || (grant != grants_.end() && !grant->second->is_revoked &&
                                       grant->second->end_time.load() > now));
  if ((is_walked && !plan_calls(node.parent, now, depth + 1, calls)) ||
      calls.size() == kMaxCallCount) {
    return false;
  }
  const auto call = calls.emplace_back(std::make_shared<Grant>());
  call->node = id;
  call->parent = is_walked ? node.parent : 0;
  call->name = node.name;
  return true;
}

// Each call has one component, so that it cannot block after it has received a timeout.
void EntryCache::run_helper(const MountRoot& root, Helper& helper) {
  helper.thread_id = gettid();
  std::map<NodeId, FileDescriptor> directories;
  for (const std::shared_ptr<Grant>& call : helper.calls) {
    directories[call->node] =
        call->parent == 0 ? open_by_node_id(root, call->node)
                          : resolve_path(directories[call->parent], call->name, RESOLVE_NO_XDEV);
    call->end_time = compute_end_time();
  }
  helper.thread_id = -1;
  helper.is_finished = true;
}

Result<std::pair<NodeId, Duration>> EntryCache::grant_timeout(EntryName entry,
                                                              const Attributes& found) {
  const auto call = std::ranges::find_if(helper_->calls, [&](const auto& planned) {
    return entry == EntryName{planned->parent, planned->name};
  });
  const KernelNode* const node =
      call != helper_->calls.end() ? nodes_.find_node((*call)->node) : nullptr;
  if (node == nullptr || node->inode != found.id || node->get_entry_name() != entry ||
      helper_->is_cancelled || !is_cacheable(*node) || !may_grant_timeouts()) {
    return make_error(EINTR);
  }
  grant_count.add();
  on_grant(node->id);
  (*call)->change_time_ns = found.change_time_ns;
  grants_[node->id] = *call;
  return std::pair(node->id, kEntryTimeout);
}

void EntryCache::restore_grant(const KernelNode& node) {
  const auto grant = grants_[node.id] = std::make_shared<Grant>();
  grant->node = node.id;
  grant->parent = node.parent;
  grant->name = node.name;
  grant->end_time = compute_end_time();
  record_revoked_grant(grant);
  end_timeout(grant);
  has_unlocked_entries_ = true;
}

void EntryCache::record_removed_directory(NodeId id) {
  if (!removed_directories_.insert(id).second) {
    return;
  }
  // A sweep at each power of 2 takes constant time for each insertion.
  if (std::has_single_bit(removed_directories_.size())) {
    erase_forgotten_directories();
  }
  // A move in progress can give it any ancestors.
  end_all_timeouts();
}

void EntryCache::end_all_timeouts() {
  for (const auto& [id, grant] : grants_) {
    end_timeout(grant);
  }
}

void EntryCache::erase_forgotten_directories() {
  boost::unordered::erase_if(removed_directories_,
                             [&](NodeId id) { return nodes_.find_node(id) == nullptr; });
}

void EntryCache::start_revocation(InodeId directory) {
  if (helper_) {
    helper_->is_cancelled = true;
  }
  for (const NodeId id : nodes_.find_nodes_of_inode(directory)) {
    lookup_counts_.erase(id);
    if (const auto found = grants_.find(id); found != grants_.end()) {
      record_revoked_grant(found->second);
      end_timeout(found->second);
    }
    // Also without children: a call in progress can add one before the dentry has moved.
    if (has_removed_descendant(id)) {
      end_all_timeouts();
      continue;
    }
    const TimePoint now = CoarseClock::now();
    for (const auto& [other_id, grant] : grants_) {
      if (grant->end_time.load() > now && other_id != id &&
          (nodes_.is_ancestor(other_id, id) || nodes_.is_ancestor(id, other_id))) {
        end_timeout(grant);
      }
    }
  }
}

void EntryCache::handle_lost_locks() {
  if (helper_) {
    helper_->is_cancelled = true;
  }
  lookup_counts_.clear();
  for (const auto& [id, grant] : grants_) {
    record_revoked_grant(grant);
    end_timeout(grant);
  }
  has_unlocked_entries_ = is_revoking_;
}

void EntryCache::record_revoked_grant(const std::shared_ptr<Grant>& grant) {
  if (std::exchange(grant->is_revoked, true)) {
    return;
  }
  if (revoked_grants_.size() == kMaxRevokedGrantCount) {
    revoked_grants_.erase(std::ranges::min_element(
        revoked_grants_, {}, [](const auto& revoked) { return revoked->end_time.load(); }));
  }
  revoked_grants_.push_back(grant);
  revoked_end_time_ =
      std::max(revoked_end_time_, std::min(grant->end_time.load(), CoarseClock::now()));
}

std::vector<EntryCache::Entry> EntryCache::list_revoked_entries(TimePoint start_time) const {
  std::vector<Entry> entries;
  for (const std::shared_ptr<Grant>& grant : revoked_grants_) {
    if (grant->end_time.load() >= start_time) {
      entries.push_back({grant->node, grant->parent, grant->name, grant->change_time_ns});
    }
  }
  return entries;
}

void EntryCache::end_timeout(const std::shared_ptr<Grant>& grant) {
  if (grant->end_time.load() > CoarseClock::now()) {
    pending_grants_.push_back(grant);
    if (!std::exchange(is_revoking_, true)) {
      tasks_.spawn(end_pending_timeouts());
    }
  }
}

Task<> EntryCache::wait_for_revocation() {
  while (is_revoking_) {
    co_await revocation_finished_.wait();
  }
}

Task<> EntryCache::end_pending_timeouts() {
  while (!pending_grants_.empty()) {
    co_await end_timeouts(std::exchange(pending_grants_, {}));
  }
  revoked_end_time_ = CoarseClock::now();
  is_revoking_ = has_unlocked_entries_ = false;
  revocation_finished_.notify_all();
}

Task<> EntryCache::end_timeouts(Grants grants) {
  std::vector<NodeId> ids;
  TimePoint end_time;
  for (const std::shared_ptr<Grant>& grant : grants) {
    while (grant->end_time.load() == TimePoint::max()) {
      co_await sleep_for(kBlockingCallPollInterval);
    }
    if (grant->end_time.load() > CoarseClock::now()) {
      end_time = std::max(end_time, grant->end_time.load());
      ids.push_back(grant->node);
    }
  }
  if (ids.empty()) {
    co_return;
  }
  revocation_count.add(ids.size());
  auto clear = std::bind_front(clear_timeouts, root_, std::move(ids));
  const std::optional<bool> is_cleared = co_await run_blocking_call(
      revocation_thread_slots, get_time() + (end_time - CoarseClock::now()), std::move(clear));
  if (!is_cleared.value_or(false)) {
    expiry_wait_count.add();
    while (CoarseClock::now() < end_time) {
      co_await sleep_for(std::max(end_time - CoarseClock::now(), CoarseClock::kTimeoutError));
    }
  }
  for (const std::shared_ptr<Grant>& grant : grants) {
    grant->end_time = std::min(grant->end_time.load(), CoarseClock::now());
  }
}

}  // namespace tandemfs
