#include "fs/coherence/file_lock_history.h"

#include "fs/transaction/context.h"
#include "lock/node_file_locks.h"

namespace tandemfs {
namespace {

// Bounds the memory. A collision makes an intact lock count as lost.
constexpr uint64_t kLockHashMask = (uint64_t{1} << 18) - 1;
constexpr size_t kMaxAdmissionCount = size_t{4} * kMaxNodeCount;
// Any other query is hash_admission or hash_preceding_registration, combined with hash_lock.
constexpr uint64_t kReadinessQuery = 0;

uint32_t hash_lock(FileLockKey key, FileLockType type) {
  return compute_checksum(get_struct_bytes(key), static_cast<uint64_t>(type)) & kLockHashMask;
}

// The highest bit is 0, unlike that of Session's other broadcasts.
uint64_t hash_admission(Registration admission) {
  return compute_checksum(get_struct_bytes(admission), 0) >> 1 & ~kLockHashMask;
}

uint64_t hash_preceding_registration(uint32_t registration_hash) {
  return hash_admission({.boot_id = 0, .slot = kMaxNodeCount, .generation = registration_hash});
}

}  // namespace

Task<> FileLockHistory::follow_views(ViewTracker& views) {
  for (;; co_await views.wait_for_change()) {
    observe_view(views.get_view());
  }
}

void FileLockHistory::observe_view(const View& view) {
  const std::pair version(view.boot_id, view.epoch);
  if (std::exchange(view_version_, version) == version) {
    return;
  }
  ++view_count_;
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    if (const NodeEntry entry = view.nodes[slot]; entry.state == NodeState::kActive) {
      admission_view_counts_[hash_admission({view.boot_id, slot, entry.generation})] = view_count_;
    }
  }
  while (admission_view_counts_.size() > kMaxAdmissionCount) {
    admission_view_counts_.erase(std::ranges::min_element(
        admission_view_counts_, {}, [](const auto& entry) { return entry.second; }));
  }
  if (baseline_ && view.is_member(baseline_->admission)) {
    baseline_->view = view;
  }
}

void FileLockHistory::record_success(const View& view, const FileLockMessage& request) {
  if (request.lock.type == FileLockType::kUnlocked ||
      request.operation == FileLockOperation::kPropose) {
    return;
  }
  observe_view(view);
  conflict_view_counts_[hash_lock(request.key, FileLockType::kExclusive)] = view_count_;
  if (request.lock.type == FileLockType::kExclusive) {
    conflict_view_counts_[hash_lock(request.key, FileLockType::kShared)] = view_count_;
  }
}

void FileLockHistory::record_preceding_registration(uint32_t registration_hash) {
  admission_view_counts_.try_emplace(hash_preceding_registration(registration_hash), view_count_++);
}

void FileLockHistory::set_baseline(const View& view, Registration admission) {
  if (view.is_member(admission)) {
    baseline_ = {admission, view};
  }
}

bool FileLockHistory::has_shard_changed(const View& view, FileLockKey key) const {
  const uint32_t index = key.get_shard_index();
  return baseline_ && (view.boot_id != baseline_->view.boot_id ||
                       view.shards[index] != baseline_->view.shards[index]);
}

Task<bool> FileLockHistory::confirm_unused(TransactionContext& session, FileLockKey key,
                                           FileLockType type) const {
  if (!baseline_) {
    co_return false;
  }
  const uint32_t lock_hash = hash_lock(key, type);
  for (uint32_t slot = 0; slot < session.superblock.slot_count; ++slot) {
    if (slot != session.node.options.node_id && !co_await query_slot(session, slot, lock_hash)) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> FileLockHistory::query_slot(TransactionContext& session, uint32_t slot,
                                       uint32_t lock_hash) const {
  const View& view = session.node.membership->get_view_tracker().get_view();
  const ResourceId resource = Ledger::get_resource(session.superblock, slot);
  const bool was_active = baseline_->view.nodes[slot].state == NodeState::kActive;
  const uint32_t registration_hash = baseline_->view.hash_last_registration(slot);
  for (;; co_await sleep_for(session.node.options.cluster.lease / 40)) {
    if (view.nodes[slot].state == NodeState::kAbsent) {
      if (!was_active && view.hash_last_registration(slot) == registration_hash) {
        co_return true;
      }
    } else if (co_await session.locks->broadcast(resource, kReadinessQuery)) {
      break;
    }
  }
  if (co_await session.locks->broadcast(resource,
                                        hash_admission(baseline_->admission) | lock_hash)) {
    co_return true;
  }
  if (was_active) {
    co_return false;
  }
  co_return co_await session.locks->broadcast(
      resource, hash_preceding_registration(registration_hash) | lock_hash);
}

Task<bool> FileLockHistory::handle_query(TransactionContext& session, ResourceId resource,
                                         uint64_t argument) const {
  // This node may have adopted the ledger of another.
  if (resource != Ledger::get_resource(session.superblock, session.node.options.node_id)) {
    co_return false;
  }
  if (argument == kReadinessQuery) {
    co_return true;
  }
  // A reply that has found the file free can be in flight. Unlike a grant, it blocks no proposal.
  for (const FileLockKey key : session.locks->get_file_locks().get_tested_keys()) {
    if (hash_lock(key, FileLockType::kShared) == (argument & kLockHashMask) ||
        hash_lock(key, FileLockType::kExclusive) == (argument & kLockHashMask)) {
      co_return false;
    }
  }
  const auto admission = admission_view_counts_.find(argument & ~kLockHashMask);
  if (admission == admission_view_counts_.end()) {
    co_return false;
  }
  const auto conflict = conflict_view_counts_.find(argument & kLockHashMask);
  co_return conflict == conflict_view_counts_.end() || conflict->second <= admission->second;
}

}  // namespace tandemfs
