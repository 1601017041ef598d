#include "fs/coherence/file_lock_history.h"

#include "fs/transaction/context.h"
#include "lock/node_file_locks.h"

namespace tandemfs {
namespace {

// Bounds the memory. A collision makes an intact lock count as lost.
constexpr uint64_t kLockHashMask = (uint64_t{1} << 18) - 1;
constexpr size_t kMaxAdmissionCount = size_t{4} * kMaxNodeCount;

uint32_t hash_lock(FileLockKey key, FileLockType type) {
  return compute_checksum(get_struct_bytes(key), static_cast<uint64_t>(type)) & kLockHashMask;
}

// The highest bit is 0, unlike that of Session's other broadcasts.
uint64_t hash_admission(Registration admission) {
  return compute_checksum(get_struct_bytes(admission), 0) >> 1 & ~kLockHashMask;
}

}  // namespace

void FileLockHistory::track_baseline(const FileLockBaseline& inherited_baseline,
                                     BaselineHandler on_change) {
  baseline_ = inherited_baseline;
  on_baseline_change_ = std::move(on_change);
}

void FileLockHistory::record_journal_id(uint64_t journal_id) {
  baseline_.journal_id = journal_id;
  on_baseline_change_(baseline_);
}

void FileLockHistory::clear() {
  on_baseline_change_ = std::exchange(*this, {}).on_baseline_change_;
  on_baseline_change_(baseline_);
}

Task<> FileLockHistory::follow_views(ViewTracker& views) {
  for (;; co_await views.wait_for_change()) {
    observe_view(views.get_view());
  }
}

void FileLockHistory::observe_view(const View& view) {
  const ViewVersion version = get_view_version(view);
  if (std::exchange(view_version_, version) == version) {
    return;
  }
  ++view_count_;
  if (view.has_expired_file_locks == 0) {
    obsolete_version_ = version;
  }
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    if (const NodeEntry entry = view.nodes[slot]; entry.state == NodeState::kActive) {
      admission_view_counts_[hash_admission({view.boot_id, slot, entry.generation})] = view_count_;
    }
  }
  while (admission_view_counts_.size() > kMaxAdmissionCount) {
    admission_view_counts_.erase(std::ranges::min_element(
        admission_view_counts_, {}, [](const auto& entry) { return entry.second; }));
  }
  if (baseline_.exists()) {
    set_baseline(view, baseline_.admission);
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

void FileLockHistory::set_baseline(const View& view, Registration admission) {
  if (view.is_member(admission)) {
    baseline_.admission = admission;
    baseline_.view = view;
    on_baseline_change_(baseline_);
  }
}

bool FileLockHistory::has_shard_changed(const View& view, FileLockKey key) const {
  const uint32_t index = key.get_shard_index();
  return baseline_.exists() && (view.boot_id != baseline_.view.boot_id ||
                                view.shards[index] != baseline_.view.shards[index]);
}

Task<FileLockHistory::UsageBySlot> FileLockHistory::read_usage(TransactionContext& session) const {
  const View& view = session.node.membership->get_view_tracker().get_view();
  const View& baseline = baseline_.view;
  UsageBySlot usage;
  const auto read_slot = [&](uint32_t slot) -> Task<> {
    const FileLockUsage record = co_await FileLockUsage::read_record(session, slot);
    usage.emplace(slot, record);
  };
  TaskScope reads;
  for (uint32_t slot = 0; slot < session.superblock.slot_count; ++slot) {
    const bool has_stayed_absent =
        baseline.nodes[slot].state != NodeState::kActive &&
        view.nodes[slot].state == NodeState::kAbsent &&
        view.hash_last_registration(slot) == baseline.hash_last_registration(slot);
    if (slot != session.node.options.node_id && !has_stayed_absent) {
      reads.spawn(read_slot(slot));
    }
  }
  co_await reads.join();
  co_return usage;
}

Task<bool> FileLockHistory::confirm_unused(TransactionContext& session, const UsageBySlot& usage,
                                           FileLockKey key, FileLockType type) const {
  const View& view = session.node.membership->get_view_tracker().get_view();
  if (!baseline_.exists() || view.record_id != baseline_.view.record_id) {
    co_return false;
  }
  for (const auto& [slot, record] : usage) {
    if (!record.has_conflict(key, type, get_view_version(baseline_.view))) {
      continue;
    }
    if (!co_await session.locks->broadcast(
            SlotAllocator::get_resource(session.superblock, slot),
            hash_admission(baseline_.admission) | hash_lock(key, type))) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> FileLockHistory::handle_query(TransactionContext& session, ResourceId resource,
                                         uint64_t argument) const {
  // This node may have adopted the slot allocator of another.
  if (resource != SlotAllocator::get_resource(session.superblock, session.node.options.node_id)) {
    co_return false;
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
