#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "lock/change_summary.h"
#include "lock/lock_types.h"
#include "membership/view_tracker.h"

namespace tandemfs {

// What a node caches under one lock. It is reset whenever the node holds the lock in neither
// kShared nor kExclusive.
struct LockCache {
  // The value block: at most 4 KiB, sent with a release and received with a grant. Null if
  // unknown or if the received one was invalid, in which case the disk is current.
  SharedBytes value;
  // Further pages under the lock, by address. They are never sent.
  std::map<uint64_t, SharedBytes> pages;
  // The journal record that must be durable before a caller may be told of this state.
  uint64_t visible_sequence = 0;
  // The node has changed the pages under this grant. A reader elsewhere is likely to change them
  // next, so the node keeps no kShared when it is revoked.
  bool is_modified = false;
};

// The layer above the lock client, which owns the data under the locks.
class LockOwner {
 public:
  virtual ~LockOwner() = default;

  // Whether write_back must run before the node may give up kExclusive.
  virtual bool is_dirty(ResourceId resource) = 0;
  // Makes the changes under `resource` durable and visible on the disk. Takes no lock. The lock
  // has no local holder during the call.
  virtual Task<> write_back(ResourceId resource) = 0;
  // Whether the node must keep kReference when it gives up a stronger mode.
  virtual bool is_referenced(ResourceId resource) = 0;
  // Another node waits in wait_until_sole_holder, and is_referenced is true.
  virtual void request_dereference(ResourceId resource) = 0;
  // Answers LockGuard::request_contention_notice. It must neither acquire nor release a lock.
  virtual void handle_contention(ResourceId /*resource*/) {}
  // Handles another node's LockClient::broadcast. Returns whether this node is a subscriber. If it
  // is none, it may miss all broadcasts until it next acquires the lock.
  virtual Task<bool> handle_broadcast(ResourceId /*resource*/, uint64_t /*argument*/) {
    co_return false;
  }
  // The same for LockClient::broadcast_message.
  virtual Task<bool> handle_broadcast_message(
      ResourceId /*resource*/, Bytes /*message*/) {  // NOLINT(performance-unnecessary-value-param)
    co_return false;
  }
  // Whether the server should keep the value of a lock that this node evicts.
  virtual bool is_evicted_value_useful(ResourceId /*resource*/, const LockCache& /*cache*/) {
    return false;
  }
  // Returns the version of a value block, or nullopt if it is damaged or of another resource.
  virtual std::optional<uint64_t> validate_value(ResourceId resource, ByteSpan value) = 0;
  // Makes the journal record `sequence`, of LockGuard::record_change, durable. Takes no lock.
  virtual Task<> wait_until_durable(uint64_t sequence) = 0;
};

// A key for acquire_unless_overwritten, with which a holder tells a queue that it may no longer
// need the lock. Such a waiter can also be coalesced by an earlier grant, or without reason.
inline constexpr std::string_view kRetryKey = "retry";

class LockClient;
class LockEntry;
class NodeFileLocks;
class NodeLockTable;

// The part of a LockEntry that a guard uses inline.
struct GuardedState {
  // The value of `use_epoch` while anything waits for the lock to become idle.
  static constexpr uint32_t kNoUseEpoch = 0;

  uint32_t guard_count = 0;
  // See NodeLockTable::try_acquire.
  uint32_t use_epoch = kNoUseEpoch;
  LockCache cache;
};

// A local hold on a cluster lock. Guards exclude each other on one node as their modes do
// between nodes, and the lock cannot leave the node while a guard exists.
class LockGuard {
 public:
  LockGuard() = default;
  LockGuard(GuardedState* state, LockMode mode) : state_(state), mode_(mode) {}
  LockGuard(LockGuard&& other) noexcept
      : state_(std::exchange(other.state_, nullptr)), mode_(other.mode_) {}
  LockGuard& operator=(LockGuard other) noexcept {
    std::swap(state_, other.state_);
    std::swap(mode_, other.mode_);
    return *this;
  }
  ~LockGuard() {
    if (state_ != nullptr && --state_->guard_count == 0 &&
        state_->use_epoch == GuardedState::kNoUseEpoch) {
      advance_idle_entry();
    }
  }

  explicit operator bool() const { return state_ != nullptr; }
  LockMode get_mode() const { return mode_; }
  LockCache& get_cache() const { return state_->cache; }

  // Whether the node has kExclusive and no other node holds the lock, even in kReference.
  bool is_sole_holder() const;
  // False for a sole holder, and once a broadcast under this kExclusive grant has found none.
  bool may_have_subscribers() const;

  // Converts kShared to kExclusive if that needs no wait.
  bool try_upgrade();

  // Returns whether the current grant had to wait for another node's kShared or kExclusive
  // hold, and clears that flag.
  bool consume_contention_flag() const;
  bool has_contention_flag() const;

  // Whether another node is waiting for the lock now.
  bool is_revoked() const;
  // Whether at least `count` requests of this node wait for kExclusive.
  bool has_local_writers(size_t count) const;
  // How many other nodes, up to 127, were queued for kExclusive or by prefetch_for_update when this
  // node was granted kExclusive.
  uint32_t get_waiting_writer_count() const;

  // Returns the lock to its server, after write_back, as soon as it has no local holder or
  // waiter, so that the next node gets it in one round trip.
  void return_when_idle() const;
  // Returns the lock in the same packet as a later request to its server, once it is not dirty.
  // Until then it is cached like any other.
  void return_with_next_request() const;

  // Declares that the node has overwritten the item `key` under this kExclusive guard, whatever its
  // content was. See LockClient::acquire_unless_overwritten.
  void record_overwrite(std::string key) const;

  // Starts an empty change summary. Requires kExclusive.
  void start_period(int64_t period_id) const;
  // Adds a change that is in the journal record `sequence` to the summary. Sends nothing. Its
  // change_count may be 0 only if has_unreported_change is true.
  void record_change(ChangeSummary change, uint64_t sequence) const;
  // Whether the node's next report already counts a change of `period_id`.
  bool has_unreported_change(int64_t period_id) const;

  // Waits until another node requests a conflicting mode, or a local request queues behind
  // this guard.
  Task<> wait_until_contended() const;
  // Admits local kShared requests although the lock is revoked, and returns when a kExclusive one
  // queues or after `timeout`. Requires kShared. Returns at once the second time for one grant.
  Task<> postpone_revocation(Duration timeout) const;
  // Calls LockOwner::handle_contention once at that moment instead, possibly before it returns.
  void request_contention_notice() const;

 private:
  LockEntry& get_entry() const;
  void advance_idle_entry() const;

  GuardedState* state_ = nullptr;
  LockMode mode_ = LockMode::kNone;
};

// An element of a lock's local queue, until it is given `guard` or is coalesced.
struct LocalWaiter : ListHook {
  void wake_caller() {
    if (caller.handle) {
      caller.wake();
    }
  }

  LockMode mode = LockMode::kNone;
  // It waited for the current grant, and so goes before a revocation.
  bool has_turn = false;
  // It was waiting when the outstanding request was sent with its `overwrite_key`.
  bool is_coalescable = false;
  std::string_view overwrite_key;
  LockGuard guard;
  Waiter caller;
};

// LockClient::acquire, or acquire_unless_overwritten, without a coroutine frame. Construction
// queues the request and destruction cancels it. Await it at most once.
class [[nodiscard]] LockRequest {
 public:
  LockRequest(LockClient& client, ResourceId resource, LockMode mode,
              std::string_view overwrite_key = {});
  LockRequest(const LockRequest&) = delete;
  LockRequest& operator=(const LockRequest&) = delete;
  ~LockRequest();

  bool await_ready() const noexcept { return !waiter_.is_linked(); }
  void await_suspend(std::coroutine_handle<> handle);
  LockGuard await_resume();

 private:
  LockEntry* entry_ = nullptr;  // Valid while `waiter_` is linked.
  LocalWaiter waiter_;
  Instant suspension_time_;
};

// How other nodes have waited for this one since the previous call of LockClient::sample_demand.
enum class LockDemand : uint8_t {
  kNone,
  kAnswered,  // A revocation was pending at some time, or a broadcast or a probe has arrived.
  // One revocation has been pending since before the latest sample with another result.
  kUnanswered,
};

// The cluster locks of one admission. A lock stays cached until it is revoked or evicted. Calls
// stall, and never fail, while a lock server is replaced. Every wait can be cancelled.
class LockClient {
 public:
  struct Options {
    // Limit on locks cached in a mode above kReference; the least recently used are returned.
    size_t max_cached_locks = 16384;
  };

  static std::unique_ptr<LockClient> create(Network& network, const ClusterConfig& config,
                                            ViewTracker& views, Registration admission,
                                            LockOwner& owner, Options options);
  virtual ~LockClient() = default;

  // Waits in FIFO order. A grant is used by the requests that waited for it, for a bounded time,
  // before the node honours a revocation.
  LockRequest request_lock(ResourceId resource, LockMode mode,
                           std::string_view overwrite_key = {}) {
    return {*this, resource, mode, overwrite_key};
  }
  // The same as a Task, which queues the request only when it is awaited.
  Task<LockGuard> acquire(ResourceId resource, LockMode mode);
  // Acquires kExclusive in order to overwrite the item `key`, of at most 512 bytes. Returns an
  // empty guard instead if another node was granted the lock during the call, has called
  // record_overwrite with that key, and has made its change durable. The caller's write is then
  // coalesced: it counts as made just before that one.
  Task<LockGuard> acquire_unless_overwritten(ResourceId resource, std::string_view key);
  // Returns an empty guard unless the lock is cached, not being revoked and locally available.
  virtual LockGuard try_acquire(ResourceId resource, LockMode mode) = 0;
  // Requests the lock into the cache without holding it.
  virtual void prefetch(ResourceId resource, LockMode mode) = 0;
  // Prefetches kShared for a reader that may write next. The grant is kExclusive if no other
  // node holds or waits for the lock, which saves the round trip of the upgrade.
  virtual void prefetch_for_update(ResourceId resource) = 0;
  virtual LockMode get_cached_mode(ResourceId resource) const = 0;

  // Returns the value block as of a moment during the call at which no node held kExclusive, or
  // null if the disk was current then. Takes no hold, so it makes no later request wait.
  virtual Task<SharedBytes> read_snapshot(ResourceId resource) = 0;
  // Returns the length that such a snapshot would have for each resource, or 0 if the server cannot
  // tell at once. It costs one message for each shard, and revokes nothing.
  virtual Task<std::vector<uint16_t>> read_value_lengths(std::span<const ResourceId> resources) = 0;

  // Returns a summary that includes every record_change of `period_id` that preceded the call on
  // any node, unless it has a gap, and only durable ones. The caller has a guard of `resource`. It
  // revokes nothing, and delays no holder.
  virtual Task<CollectedChanges> collect_changes(ResourceId resource, int64_t period_id) = 0;

  // Reports that is_referenced has become false.
  virtual void notify_dereferenced(ResourceId resource) = 0;
  // Waits until no other node holds `resource` in any mode, and asks the holders to release it.
  // Delays no other request. Needs no message under a kExclusive grant that had no other holder.
  virtual Task<> wait_until_sole_holder(ResourceId resource) = 0;

  // Returns when each other node that holds `resource`, in any mode, has run
  // LockOwner::handle_broadcast at least once or has lost the lock. Revokes nothing, and sends
  // nothing unless LockGuard::may_have_subscribers. Returns whether another node is a subscriber.
  virtual Task<bool> broadcast(ResourceId resource, uint64_t argument) = 0;
  // The same, but it also reaches the holders that are no subscribers.
  virtual Task<> broadcast_to_all_holders(ResourceId resource, uint64_t argument) = 0;
  // Reaches all other holders with more than 8 and up to kMaxBroadcastMessageBytes bytes. Returns
  // whether one is a subscriber.
  virtual Task<bool> broadcast_message(ResourceId resource, ByteSpan message) = 0;

  // Applications' file locks, which share the connections and the lifetime of the admission.
  virtual NodeFileLocks& get_file_locks() = 0;

  virtual LockDemand sample_demand() = 0;

  // Waits until a lock server that the view lists as live has been unreachable for so long that
  // the node must give up its admission to unblock the others.
  virtual Task<Error> wait_for_failure() = 0;

  // Stops all communication and all calls of the LockOwner. Guards may be destroyed afterwards,
  // but before the client.
  virtual void close() = 0;

 private:
  friend class LockRequest;

  virtual NodeLockTable& get_table() = 0;
};

// Waits until every lock server that the tracked view lists as live has answered a ping. A node
// calls it before it rejoins, because a member that cannot reach a lock server blocks the others.
Task<> wait_until_lock_servers_reachable(Network& network, const ClusterConfig& config,
                                         ViewTracker& views);

}  // namespace tandemfs
