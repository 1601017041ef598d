#pragma once

#include "lock/lock_client.h"
#include "lock/lock_protocol.h"

namespace tandemfs {

class NodeLockTable;

// A suspended call of LockClient::acquire. It is in its entry's queue until it is given `guard`,
// or is absorbed.
struct LocalWaiter : ListHook {
  LockMode mode = LockMode::kNone;
  // It waited for the current grant, and so goes before a revocation.
  bool has_turn = false;
  // It was waiting when the outstanding request was sent with its `overwrite_key`.
  bool is_absorbable = false;
  std::string_view overwrite_key;
  LockGuard guard;
  WaitQueue wakeup;
};

// A node's state for one resource. The hook links it into the LRU list.
class LockEntry : public boost::intrusive::list_base_hook<> {
 public:
  LockEntry(NodeLockTable& owning_table, ResourceId resource_id, LockMode initial_mode)
      : table(owning_table), resource(resource_id), mode(initial_mode) {}

  bool is_revoked() const { return revoking_mode != LockMode::kNone; }
  bool has_request() const { return requested_mode != LockMode::kNone; }
  bool is_contended() const { return is_revoked() || !waiters.empty(); }
  bool may_have_subscribers() const { return !is_sole_holder && !has_no_subscriber; }

  // Whether the held mode and the existing guards permit a guard in `required`.
  bool permits_guard(LockMode required) const {
    return satisfies_mode(mode, required) && !is_writing_back &&
           (guard_count == 0 || are_compatible(guard_mode, required));
  }

  LockGuard create_guard(LockMode required) {
    ++guard_count;
    guard_mode = required;
    return {this, required};
  }

  NodeLockTable& table;
  const ResourceId resource;
  uint32_t guard_count = 0;
  LockMode guard_mode = LockMode::kNone;      // Of all guards; meaningless without one.
  LockMode mode;                              // What the node holds.
  LockMode requested_mode = LockMode::kNone;  // Of the outstanding request.
  LockMode revoking_mode = LockMode::kNone;   // What another node waits for.
  uint8_t waiting_writer_count = 0;           // Of the last grant.

  bool is_writing_back : 1 = false;
  bool is_reporting_changes : 1 = false;
  bool is_evicted : 1 = false;  // To be returned when idle, unless it is used again first.
  bool returns_when_idle : 1 = false;
  bool is_return_deferred : 1 = false;
  bool has_sole_holder_notice : 1 = false;  // Cleared only by a release to kNone.
  bool is_dereference_requested : 1 = false;
  bool is_sole_holder : 1 = false;  // Implies kExclusive, under which no node can become a holder.
  bool has_no_subscriber : 1 = false;  // Implies kExclusive too.
  bool accepts_exclusive : 1 = false;  // Of the outstanding request.
  bool was_contended : 1 = false;
  bool needs_contention_notice : 1 = false;
  bool server_has_value : 1 = false;

  ChangeSummary unreported_changes;
  uint64_t last_change_sequence = 0;  // The journal record of the last of them.
  uint64_t probe_id = 0;              // Of a probe that no report has started to answer, or 0.

  std::string overwritten_key;         // The latest under the current kExclusive grant.
  IntrusiveList<LocalWaiter> waiters;  // Those with a turn are first.
  WaitQueue contention_waiters;
  LockCache cache;
  uint64_t first_broadcast_sequence = UINT64_MAX;  // Under the current kExclusive grant.
};

}  // namespace tandemfs
