#pragma once

#include <boost/intrusive/unordered_set.hpp>

#include "lock/lock_client.h"
#include "lock/lock_protocol.h"

namespace tandemfs {

// A node's state for one resource. The hook links it into the LRU list.
class LockEntry : public boost::intrusive::list_base_hook<>, public GuardedState {
 public:
  LockEntry(NodeLockTable& owning_table, ResourceId resource_id)
      : table(owning_table), resource(resource_id), shard_index(get_shard_index(resource_id)) {}

  bool is_revoked() const { return revoking_mode != LockMode::kNone; }
  bool has_request() const { return requested_mode != LockMode::kNone; }
  bool is_contended() const { return is_revoked() || !waiters.empty(); }
  bool has_pending_step() const {
    return is_contended() || is_evicted || returns_when_idle || has_sole_holder_notice;
  }
  bool may_have_subscribers() const { return !is_sole_holder && !has_no_subscriber; }

  // Whether the held mode and the existing guards permit a guard in `required`, which is above
  // kReference.
  bool permits_guard(LockMode required) const {
    return (mode == LockMode::kExclusive || mode == required) && !is_writing_back &&
           (guard_count == 0 || (guard_mode == required && required != LockMode::kExclusive));
  }

  void return_when_idle() {
    returns_when_idle = true;
    use_epoch = kNoUseEpoch;
  }

  LockGuard create_guard(LockMode required) {
    ++guard_count;
    guard_mode = required;
    return {this, required};
  }

  boost::intrusive::list_member_hook<AutoUnlink> shard_hook;
  boost::intrusive::list_member_hook<AutoUnlink> deferred_return_hook;
  NodeLockTable& table;
  boost::intrusive::unordered_set_member_hook<> index_hook;
  const ResourceId resource;
  const uint32_t shard_index;
  LockMode guard_mode = LockMode::kNone;      // Of all guards; meaningless without one.
  LockMode mode = LockMode::kNone;            // What the node holds.
  LockMode requested_mode = LockMode::kNone;  // Of the outstanding request.
  LockMode revoking_mode = LockMode::kNone;   // See NodeLockTable::set_revoking_mode.
  uint8_t waiting_writer_count = 0;           // Of the last grant.

  bool is_writing_back : 1 = false;
  bool is_reporting_changes : 1 = false;
  bool is_evicted : 1 = false;  // To be returned when idle, unless it is used again first.
  bool returns_when_idle : 1 = false;
  bool has_sole_holder_notice : 1 = false;  // Cleared only by a release to kNone.
  bool is_dereference_requested : 1 = false;
  bool is_sole_holder : 1 = false;  // Implies kExclusive, under which no node can become a holder.
  bool has_no_subscriber : 1 = false;  // Implies kExclusive too.
  bool accepts_exclusive : 1 = false;  // Of the outstanding request.
  bool was_contended : 1 = false;
  bool needs_contention_notice : 1 = false;
  bool server_has_value : 1 = false;
  bool has_postponed_revocation : 1 = false;  // Under the current grant.
  bool is_revocation_postponed : 1 = false;
  uint8_t revocation_generation : 1 = 0;  // Index into NodeLockTable::revocation_counts_.

  ChangeSummary unreported_changes;
  uint64_t last_change_sequence = 0;  // The journal record of the last of them.
  uint64_t probe_id = 0;              // Of a probe that no report has started to answer, or 0.

  std::string overwritten_key;           // The latest under the current kExclusive grant.
  IntrusiveList<LocalWaiter> waiters;    // Those with a turn are first.
  std::optional<Instant> turn_deadline;  // Set by the grant's first turn that delays a revocation.
  WaitQueue contention_waiters;
  uint64_t first_broadcast_sequence = UINT64_MAX;  // Under the current kExclusive grant.
};

template <boost::intrusive::list_member_hook<AutoUnlink> LockEntry::* kHook>
using LockEntryList =
    boost::intrusive::list<LockEntry, boost::intrusive::constant_time_size<false>,
                           boost::intrusive::member_hook<
                               LockEntry, boost::intrusive::list_member_hook<AutoUnlink>, kHook>>;

}  // namespace tandemfs
