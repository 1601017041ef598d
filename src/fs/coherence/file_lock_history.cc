#include "fs/coherence/file_lock_history.h"

#include <algorithm>
#include <ranges>

#include "fs/transaction/context.h"

namespace tandemfs {
namespace {

// Bounds the memory. The later half is kept.
constexpr size_t kMaxUseCount = size_t{1} << 17;
constexpr size_t kMaxAdmissionCount = size_t{4} * kMaxNodeCount;

// The start of a broadcast of confirm_unused. A FileLock follows for each range.
struct UsageQueryHeader {
  uint64_t admission_hash = 0;
  FileLockKey key;
};

constexpr size_t kMaxQueryRangeCount =
    (kMaxBroadcastMessageBytes - sizeof(UsageQueryHeader)) / sizeof(FileLock);

uint64_t hash_admission(Registration admission) {
  return compute_checksum(get_struct_bytes(admission), 0);
}

FileLockType get_strongest_type(const RangeSet& ranges) {
  return ranges.has_exclusive_segment() ? FileLockType::kExclusive : FileLockType::kShared;
}

// The last range of a full query stands for the rest of the file.
Bytes encode_query(const UsageQueryHeader& header, const RangeSet& ranges) {
  Bytes query;
  append_struct(query, header);
  ByteRange remainder;
  for (size_t count = 1; const auto segment = ranges.find_segment(remainder, FileLockType::kShared);
       ++count) {
    const FileLock lock =
        count < kMaxQueryRangeCount
            ? FileLock{.range = segment->range, .type = segment->type}
            : FileLock{.range = {segment->range.start}, .type = get_strongest_type(ranges)};
    append_struct(query, lock);
    remainder.start = lock.range.end;
    if (remainder.start == remainder.end) {
      break;
    }
  }
  return query;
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
    use_view_counts_.clear();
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
  if (view.has_expired_file_locks == 0 || request.lock.type == FileLockType::kUnlocked ||
      request.operation == FileLockOperation::kPropose) {
    return;
  }
  observe_view(view);
  const auto [start, end] = request.lock.range;
  use_view_counts_[{request.key, 0, start, end, request.lock.type}] = view_count_;
  if (use_view_counts_.size() > kMaxUseCount) {
    erase_older_uses();
  }
}

void FileLockHistory::erase_older_uses() {
  const auto values = std::views::values(use_view_counts_);
  std::vector<uint32_t> view_counts(values.begin(), values.end());
  const auto median = view_counts.begin() + std::ssize(view_counts) / 2;
  std::ranges::nth_element(view_counts, median);
  erased_view_count_ = std::max(erased_view_count_, *median);
  std::erase_if(use_view_counts_,
                [this](const auto& use) { return use.second <= erased_view_count_; });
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
                                           FileLockKey key, const RangeSet& ranges) const {
  const View& view = session.node.membership->get_view_tracker().get_view();
  if (!baseline_.exists() || view.record_id != baseline_.view.record_id) {
    co_return false;
  }
  for (const auto& [slot, record] : usage) {
    if (!record.has_conflict(key, get_strongest_type(ranges), get_view_version(baseline_.view))) {
      continue;
    }
    const Bytes query = encode_query({hash_admission(baseline_.admission), key}, ranges);
    if (!co_await session.locks->broadcast_message(
            SlotAllocator::get_resource(session.superblock, slot), query)) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> FileLockHistory::handle_query(TransactionContext& session, ResourceId resource,
                                         Bytes query) const {
  ByteReader reader(query);
  const std::optional<UsageQueryHeader> header = reader.read_struct<UsageQueryHeader>();
  // This node may have adopted the slot allocator of another.
  if (!header ||
      resource != SlotAllocator::get_resource(session.superblock, session.node.options.node_id)) {
    co_return false;
  }
  // A reply that has found the file free can be in flight. Unlike a grant, it blocks no proposal.
  if (session.locks->get_file_locks().get_tested_keys().contains(header->key)) {
    co_return false;
  }
  const auto admission = admission_view_counts_.find(header->admission_hash);
  if (admission == admission_view_counts_.end() || admission->second < erased_view_count_) {
    co_return false;
  }
  RangeSet ranges;
  while (const std::optional<FileLock> lock = reader.read_struct<FileLock>()) {
    if (!is_valid_file_lock(*lock)) {
      co_return false;
    }
    ranges.raise_type(lock->range, lock->type);
  }
  for (auto use = use_view_counts_.lower_bound({header->key});
       use != use_view_counts_.end() && use->first.key == header->key; ++use) {
    const auto& [request, view_count] = *use;
    const FileLockType min_type =
        request.type == FileLockType::kShared ? FileLockType::kExclusive : FileLockType::kShared;
    if (view_count > admission->second &&
        ranges.find_segment({request.start, request.end}, min_type)) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace tandemfs
