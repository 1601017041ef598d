#include "base/check.h"
#include "lock/node_lock_table.h"

namespace tandemfs {
namespace {

Task<> wait_for_contention(LockEntry& entry) {
  if (!entry.is_contended()) {
    co_await entry.contention_waiters.wait();
  }
}

}  // namespace

LockGuard::~LockGuard() {
  if (entry_ != nullptr && --entry_->guard_count == 0 &&
      (entry_->is_contended() || entry_->is_evicted || entry_->returns_when_idle ||
       entry_->has_sole_holder_notice)) {
    entry_->table.advance_entry(*entry_);
  }
}

LockCache& LockGuard::get_cache() const { return entry_->cache; }

bool LockGuard::is_sole_holder() const { return entry_->is_sole_holder; }

bool LockGuard::may_have_subscribers() const { return entry_->may_have_subscribers(); }

bool LockGuard::try_upgrade() {
  if (entry_->mode != LockMode::kExclusive || entry_->guard_count != 1) {
    return false;
  }
  mode_ = entry_->guard_mode = LockMode::kExclusive;
  return true;
}

bool LockGuard::consume_contention_flag() const {
  const bool was_contended = entry_->was_contended;
  entry_->was_contended = false;
  return was_contended;
}

bool LockGuard::is_revoked() const { return entry_->is_revoked(); }

uint32_t LockGuard::get_waiting_writer_count() const { return entry_->waiting_writer_count; }

void LockGuard::return_when_idle() const { entry_->returns_when_idle = true; }

void LockGuard::record_overwrite(std::string key) const {
  CHECK(mode_ == LockMode::kExclusive && key.size() <= kMaxOverwriteKeyBytes);
  entry_->overwritten_key = std::move(key);
}

void LockGuard::start_period(int64_t period_id) const {
  CHECK(mode_ == LockMode::kExclusive);
  entry_->table.start_period(*entry_, period_id);
}

void LockGuard::record_change(ChangeSummary change, uint64_t sequence) const {
  CHECK(covers_value(mode_));
  change.add_changes(entry_->unreported_changes);
  CHECK(change.change_count > 0);
  entry_->unreported_changes = change;
  entry_->last_change_sequence = sequence;
}

bool LockGuard::has_unreported_change(int64_t period_id) const {
  const ChangeSummary& changes = entry_->unreported_changes;
  return changes.period_id == period_id && changes.change_count > 0;
}

void LockGuard::return_with_next_request() const { entry_->table.defer_return(*entry_); }

void LockGuard::request_contention_notice() const {
  entry_->needs_contention_notice = true;
  entry_->table.advance_entry(*entry_);
}

Task<> LockGuard::wait_until_contended() const { return wait_for_contention(*entry_); }

}  // namespace tandemfs
