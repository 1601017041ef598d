#include "lock/node_lock_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

// The releases of one batch share system calls, and their write-backs share a journal flush.
constexpr size_t kMaxEvictionBatchSize = 64;
// The resolution of the LRU order.
constexpr size_t kUseEpochsPerCache = 16;
// Of one server, to which each request examines all of them.
constexpr size_t kMaxDeferredReturnCount = 64;
// How long the waiters of one grant may delay a revocation. A handoff takes a few milliseconds.
constexpr Duration kMaxTurnsDuration = std::chrono::milliseconds(20);

Counter sent_requests("lock.client.requests");
Counter sent_releases("lock.client.releases");
Counter sent_values("lock.client.sent_values");
Counter write_backs("lock.client.write_backs");
Counter slow_link_evictions("lock.client.slow_link_evictions");
Counter evictions("lock.client.evictions");
Counter expired_turns("lock.client.expired_turns");

// Precedes a turn that delays a revocation. Returns true, having cancelled all remaining turns, if
// their deadline has passed. The first such turn of a grant always runs, which ensures progress.
bool cancel_expired_turns(LockEntry& entry) {
  const Instant now = get_time();
  entry.turn_deadline = entry.turn_deadline.value_or(now + kMaxTurnsDuration);
  if (now < *entry.turn_deadline) {
    return false;
  }
  for (LocalWaiter& waiter : entry.waiters) {
    expired_turns.add(std::exchange(waiter.has_turn, false) ? 1 : 0);
  }
  return true;
}

}  // namespace

NodeLockTable::NodeLockTable(LockOwner& owner, LockClient::Options options)
    : owner_(owner), options_(options) {
  tasks_.spawn(evict_excess_locks());
}

void NodeLockTable::close() {
  is_closed_ = true;
  start_use_epoch();
  tasks_.close();
}

LockEntry& NodeLockTable::find_or_create_entry(ResourceId resource) {
  if (LockEntry* entry = find_entry(resource)) {
    return *entry;
  }
  LockEntry& entry = entries_.create_entry(*this, resource);
  Shard& shard = shards_[entry.shard_index];
  shard.entries.push_back(entry);
  if (!shard.references.empty() && shard.references.erase(resource) != 0) {
    entry.mode = LockMode::kReference;
  }
  return entry;
}

void NodeLockTable::erase_entry_if_idle(LockEntry& entry) {
  if (entry.mode > LockMode::kReference || entry.has_request() || entry.has_sole_holder_notice ||
      is_bug_planted(PlantedBug::kKeepPageAfterRevocation)) {
    return;
  }
  CHECK(entry.guard_count == 0 && entry.waiters.empty());
  if (entry.mode == LockMode::kReference) {
    shards_[entry.shard_index].references.insert(entry.resource);
  }
  entries_.erase_entry(entry);
}

LockGuard NodeLockTable::try_acquire_in_new_epoch(LockEntry& entry, LockMode mode) {
  CHECK(mode > LockMode::kReference);
  if (entry.is_contended() || is_closed_) {
    return {};
  }
  mark_recently_used(entry);
  if (!entry.has_pending_step()) {
    entry.use_epoch = use_epoch_;
  }
  return entry.create_guard(mode);
}

void NodeLockTable::prefetch(ResourceId resource, LockMode mode, bool accepts_exclusive) {
  CHECK(mode > LockMode::kReference);
  if (is_closed_) {
    return;
  }
  LockEntry& entry = find_or_create_entry(resource);
  if (entry.mode != mode && satisfies_mode(mode, entry.mode) && !entry.has_request() &&
      !entry.is_contended()) {
    entry.accepts_exclusive = accepts_exclusive;
    request_mode(entry, mode);
  }
}

LockMode NodeLockTable::get_cached_mode(ResourceId resource) const {
  if (const LockEntry* entry = find_entry(resource)) {
    return entry->mode;
  }
  return shards_[get_shard_index(resource)].references.contains(resource) ? LockMode::kReference
                                                                          : LockMode::kNone;
}

void NodeLockTable::notify_dereferenced(ResourceId resource) {
  const LockEntry* found = find_entry(resource);
  if (is_closed_ ||
      (found != nullptr ? found->mode != LockMode::kReference && !found->has_sole_holder_notice
                        : !get_shard(resource).references.contains(resource))) {
    return;
  }
  LockEntry& entry = find_or_create_entry(resource);
  entry.is_dereference_requested = false;
  if (entry.mode == LockMode::kReference && !entry.has_request()) {
    demote_entry(entry, LockMode::kNone);
  }
  advance_entry(entry);
}

void NodeLockTable::advance_entry(LockEntry& entry) {
  entry.use_epoch = LockEntry::kNoUseEpoch;
  if (is_closed_ || entry.is_writing_back) {
    return;
  }
  admit_waiters(entry);
  if (!entry.has_pending_step()) {
    erase_entry_if_idle(entry);
    return;
  }
  // A demotion to kShared can be followed by a second one, for a kSharedWrite waiter.
  while (const std::optional<LockMode> retained_mode = choose_demotion(entry)) {
    if (entry.mode == LockMode::kExclusive && owner_.is_dirty(entry.resource) &&
        !is_bug_planted(PlantedBug::kReleaseBeforeWriteHome)) {
      if (entry.guard_count == 0) {
        entry.is_writing_back = true;
        tasks_.spawn(write_back(entry));
      }
      break;
    }
    if (!covers_value(*retained_mode) &&
        (entry.is_reporting_changes || entry.unreported_changes.change_count > 0)) {
      start_change_report(entry);
      break;
    }
    demote_entry(entry, *retained_mode);
    admit_waiters(entry);
  }
  // An upgrade that precedes the release is queued before the next holder's grant, and so can be
  // coalesced by it. The server cannot tell it from one that has crossed the revocation.
  if (!entry.has_request() && (!entry.is_revoked() || entry.is_revocation_postponed)) {
    const LockMode mode = choose_request_mode(entry);
    if (mode != LockMode::kNone && satisfies_mode(mode, entry.mode)) {
      request_mode(entry, mode);
    }
  }
  if (entry.has_sole_holder_notice && !entry.is_dereference_requested &&
      owner_.is_referenced(entry.resource)) {
    entry.is_dereference_requested = true;
    tasks_.spawn(request_dereference(entry.resource));
  }
  if (entry.is_contended()) {
    entry.contention_waiters.notify_all();
    if (entry.needs_contention_notice) {
      entry.needs_contention_notice = false;
      owner_.handle_contention(entry.resource);
    }
  }
  erase_entry_if_idle(entry);
}

void NodeLockTable::set_revoking_mode(LockEntry& entry, LockMode mode) {
  if (entry.is_revoked() && mode == LockMode::kNone) {
    --revocation_counts_[entry.revocation_generation];
  } else if (!entry.is_revoked() && mode != LockMode::kNone) {
    entry.revocation_generation = revocation_generation_;
    ++revocation_counts_[revocation_generation_];
    has_demand_ = true;
  }
  entry.revoking_mode = mode;
}

LockDemand NodeLockTable::sample_demand() {
  if (revocation_counts_[revocation_generation_ ^ 1] > 0) {
    return LockDemand::kUnanswered;
  }
  const bool had_demand =
      std::exchange(has_demand_, revocation_counts_[revocation_generation_] > 0);
  revocation_generation_ ^= 1;
  return had_demand ? LockDemand::kAnswered : LockDemand::kNone;
}

void NodeLockTable::admit_waiters(LockEntry& entry) {
  while (!entry.waiters.empty()) {
    LocalWaiter& waiter = entry.waiters.front();
    if (!entry.permits_guard(waiter.mode) ||
        (entry.is_revoked() && !entry.is_revocation_postponed &&
         (!waiter.has_turn || cancel_expired_turns(entry)))) {
      return;
    }
    entry.waiters.pop_front();
    mark_recently_used(entry);
    waiter.guard = entry.create_guard(waiter.mode);
    waiter.wake_caller();
  }
}

// Returns kNone if the first waiter needs no grant. One kExclusive grant serves the whole queue.
LockMode NodeLockTable::choose_request_mode(const LockEntry& entry) {
  if (entry.waiters.empty() || satisfies_mode(entry.mode, entry.waiters.front().mode)) {
    return LockMode::kNone;
  }
  const bool needs_exclusive = std::ranges::any_of(
      entry.waiters, [](const LocalWaiter& waiter) { return waiter.mode == LockMode::kExclusive; });
  return needs_exclusive ? LockMode::kExclusive : entry.waiters.front().mode;
}

// Returns the mode to retain, or nullopt if the node must or may keep its mode for now.
std::optional<LockMode> NodeLockTable::choose_demotion(const LockEntry& entry) {
  if (entry.mode == LockMode::kNone || (!entry.waiters.empty() && entry.waiters.front().has_turn)) {
    return std::nullopt;
  }
  const bool may_keep_shared =
      entry.mode == LockMode::kExclusive && entry.revoking_mode == LockMode::kShared;
  if (entry.guard_count > 0) {
    return may_keep_shared && entry.guard_mode == LockMode::kShared
               ? std::optional(LockMode::kShared)
               : std::nullopt;
  }
  bool is_voluntary = false;
  if (!entry.has_request() && entry.waiters.empty()) {
    is_voluntary = entry.is_evicted || entry.returns_when_idle ||
                   (entry.has_sole_holder_notice && !owner_.is_referenced(entry.resource));
  } else if (!entry.has_request()) {
    // kShared and kSharedWrite are incomparable: one is given up before the other is requested.
    const LockMode mode = choose_request_mode(entry);
    is_voluntary = mode != LockMode::kNone && !satisfies_mode(mode, entry.mode);
  }
  if (!is_voluntary && !entry.is_revoked()) {
    return std::nullopt;
  }
  if (!is_voluntary && may_keep_shared && !entry.cache.is_modified) {
    return LockMode::kShared;
  }
  return owner_.is_referenced(entry.resource) ? LockMode::kReference : LockMode::kNone;
}

void NodeLockTable::demote_entry(LockEntry& entry, LockMode retained_mode) {
  // The next holder may read the disk.
  CHECK(!owner_.is_dirty(entry.resource) || is_bug_planted(PlantedBug::kReleaseBeforeWriteHome));
  // The value of an evicted lock is usually cold, and one under a notice is about to be freed.
  // Either would only displace a hot value from the server.
  const bool is_value_useful =
      entry.is_revoked() || entry.returns_when_idle ||
      (entry.is_evicted && owner_.is_evicted_value_useful(entry.resource, entry.cache));
  ByteSpan value;
  // The check also records the version of a value that is not sent.
  const bool has_valid_value = covers_value(entry.mode) && entry.cache.value &&
                               check_value(entry.resource, *entry.cache.value);
  if (is_value_useful && has_valid_value && !entry.server_has_value) {
    value = *entry.cache.value;
    CHECK(value.size() <= kMaxValueBytes);
    entry.server_has_value = true;
    sent_values.add();
  }
  if (!entry.overwritten_key.empty() && entry.is_revoked()) {
    send_message(LockFrameType::kOverwrite, {.resource = entry.resource},
                 as_byte_span(entry.overwritten_key));
  }
  entry.overwritten_key.clear();
  sent_releases.add();
  send_message(LockFrameType::kRelease, {.resource = entry.resource, .mode = retained_mode}, value);
  entry.mode = retained_mode;
  set_revoking_mode(entry, LockMode::kNone);
  entry.is_sole_holder = false;
  entry.has_no_subscriber = false;
  entry.has_postponed_revocation = entry.is_revocation_postponed = false;
  entry.first_broadcast_sequence = UINT64_MAX;
  if (retained_mode <= LockMode::kReference) {
    if (!is_bug_planted(PlantedBug::kKeepPageAfterRevocation)) {
      entry.cache = {};
    }
    entry.is_evicted = false;
    entry.returns_when_idle = false;
    entry.deferred_return_hook.unlink();
    if (entry.is_linked()) {
      lru_list_.erase(lru_list_.iterator_to(entry));
    }
  }
  if (retained_mode == LockMode::kNone) {
    entry.has_sole_holder_notice = false;
    entry.is_dereference_requested = false;
  }
}

void NodeLockTable::request_mode(LockEntry& entry, LockMode mode) {
  sent_requests.add();
  entry.requested_mode = mode;
  send_request(entry);
  return_deferred_locks(shards_[entry.shard_index].server_id);
}

void NodeLockTable::defer_return(LockEntry& entry) {
  auto& deferred_returns = deferred_returns_[shards_[entry.shard_index].server_id];
  if (deferred_returns.size() >= kMaxDeferredReturnCount) {
    entry.return_when_idle();
  } else if (!entry.deferred_return_hook.is_linked()) {
    deferred_returns.push_back(entry);
  }
}

// Passes over the entries that are in use, so that no step below can send another request.
void NodeLockTable::return_deferred_locks(uint32_t server_id) {
  auto& deferred_returns = deferred_returns_[server_id];
  for (auto next = deferred_returns.begin(); next != deferred_returns.end();) {
    LockEntry& entry = *next++;
    if (entry.guard_count == 0 && !entry.is_contended() && !entry.has_request() &&
        !owner_.is_dirty(entry.resource)) {
      entry.deferred_return_hook.unlink();
      entry.return_when_idle();
      advance_entry(entry);
    }
  }
}

// The reason for leaving kExclusive is evaluated again afterwards: a report may have cancelled
// the revocation, or a local request the eviction.
Task<> NodeLockTable::write_back(LockEntry& entry) {
  write_backs.add();
  co_await owner_.write_back(entry.resource);
  entry.is_writing_back = false;
  advance_entry(entry);
}

// A task of its own, so that the owner is not modified from inside a guard's destructor.
Task<> NodeLockTable::request_dereference(ResourceId resource) {
  if (owner_.is_referenced(resource)) {
    owner_.request_dereference(resource);
  }
  co_return;
}

void NodeLockTable::mark_recently_used(LockEntry& entry) {
  if (entry.is_linked()) {
    lru_list_.splice(lru_list_.end(), lru_list_, lru_list_.iterator_to(entry));
    return;
  }
  entry.is_evicted = false;
  lru_list_.push_back(entry);
  if (++epoch_insertion_count_ > options_.max_cached_locks / kUseEpochsPerCache) {
    epoch_insertion_count_ = 0;
    start_use_epoch();
  }
  if (lru_list_.size() > options_.max_cached_locks) {
    eviction_wakeup_.notify_all();
  }
}

Task<> NodeLockTable::evict_excess_locks() {
  const size_t limit = options_.max_cached_locks;
  const size_t low_watermark = limit - std::min(limit / 8, kMaxEvictionBatchSize);
  while (true) {
    while (lru_list_.size() <= limit) {
      co_await eviction_wakeup_.wait();
    }
    while (lru_list_.size() > low_watermark) {
      evict_entry(lru_list_.front());
    }
  }
}

void NodeLockTable::evict_exclusive_locks() {
  slow_link_evictions.add();
  // An eviction can reorder the list.
  std::vector<ResourceId> resources;
  for (const LockEntry& entry : lru_list_) {
    if (entry.mode == LockMode::kExclusive && !entry.has_pending_step()) {
      resources.push_back(entry.resource);
    }
  }
  for (const ResourceId resource : resources) {
    LockEntry* const entry = find_entry(resource);
    if (entry == nullptr || !entry->is_linked() || entry->has_request()) {
      continue;
    }
    if (entry->needs_contention_notice) {
      // Its guard lasts until a revocation. The server sees an ordinary voluntary release.
      set_revoking_mode(*entry, LockMode::kExclusive);
      advance_entry(*entry);
    } else {
      evict_entry(*entry);
    }
  }
}

void NodeLockTable::evict_entry(LockEntry& entry) {
  evictions.add();
  lru_list_.erase(lru_list_.iterator_to(entry));
  entry.is_evicted = true;
  advance_entry(entry);
}

}  // namespace tandemfs
