#include <algorithm>

#include "base/check.h"
#include "lock/node_lock_table.h"

namespace tandemfs {
namespace {

Task<> wait_for_contention(LockEntry& entry) {
  if (!entry.is_contended()) {
    co_await entry.contention_waiters.wait();
  }
}

Task<> admit_readers_until(LockEntry& entry, Instant deadline) {
  if (entry.has_postponed_revocation) {
    co_return;
  }
  entry.has_postponed_revocation = true;
  entry.is_revocation_postponed = true;
  const auto is_writer = [](const LocalWaiter& waiter) { return waiter.mode != LockMode::kShared; };
  while (get_time() < deadline && std::ranges::none_of(entry.waiters, is_writer)) {
    co_await entry.contention_waiters.wait_until(deadline);
  }
  entry.is_revocation_postponed = false;
}

}  // namespace

LockEntry& LockGuard::get_entry() const { return static_cast<LockEntry&>(*state_); }

void LockGuard::advance_idle_entry() const {
  if (LockEntry& entry = get_entry(); entry.has_pending_step()) {
    entry.table.advance_entry(entry);
  }
}

bool LockGuard::is_sole_holder() const { return get_entry().is_sole_holder; }

bool LockGuard::may_have_subscribers() const { return get_entry().may_have_subscribers(); }

bool LockGuard::try_upgrade() {
  if (get_entry().mode != LockMode::kExclusive || get_entry().guard_count != 1) {
    return false;
  }
  mode_ = get_entry().guard_mode = LockMode::kExclusive;
  return true;
}

bool LockGuard::consume_contention_flag() const {
  const bool was_contended = get_entry().was_contended;
  get_entry().was_contended = false;
  return was_contended;
}

bool LockGuard::has_contention_flag() const { return get_entry().was_contended; }

bool LockGuard::is_revoked() const { return get_entry().is_revoked(); }

bool LockGuard::has_local_writers(size_t count) const {
  return std::ranges::any_of(get_entry().waiters, [&count](const LocalWaiter& waiter) {
    return waiter.mode == LockMode::kExclusive && --count == 0;
  });
}

uint32_t LockGuard::get_waiting_writer_count() const { return get_entry().waiting_writer_count; }

void LockGuard::return_when_idle() const { get_entry().return_when_idle(); }

void LockGuard::record_overwrite(std::string key) const {
  CHECK(mode_ == LockMode::kExclusive && key.size() <= kMaxOverwriteKeyBytes);
  get_entry().overwritten_key = std::move(key);
}

void LockGuard::start_period(int64_t period_id) const {
  CHECK(mode_ == LockMode::kExclusive);
  get_entry().table.start_period(get_entry(), period_id);
}

void LockGuard::record_change(ChangeSummary change, uint64_t sequence) const {
  CHECK(covers_value(mode_));
  change.add_changes(get_entry().unreported_changes);
  CHECK(change.change_count > 0);
  get_entry().unreported_changes = change;
  get_entry().last_change_sequence = sequence;
}

bool LockGuard::has_unreported_change(int64_t period_id) const {
  const ChangeSummary& changes = get_entry().unreported_changes;
  return changes.period_id == period_id && changes.change_count > 0;
}

void LockGuard::return_with_next_request() const { get_entry().table.defer_return(get_entry()); }

void LockGuard::request_contention_notice() const {
  get_entry().needs_contention_notice = true;
  if (get_entry().is_contended()) {
    get_entry().table.advance_entry(get_entry());
  }
}

Task<> LockGuard::wait_until_contended() const { return wait_for_contention(get_entry()); }

Task<> LockGuard::postpone_revocation(Duration timeout) const {
  CHECK(mode_ == LockMode::kShared);
  return admit_readers_until(get_entry(), get_time() + timeout);
}

}  // namespace tandemfs
