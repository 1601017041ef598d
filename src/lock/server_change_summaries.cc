#include "lock/server_change_summaries.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

// The minimum time between the starts of two rounds, for each holder beyond the first. Any number
// of pollers then cause about 10,000 probes a second for one lock.
constexpr Duration kRoundIntervalPerHolder = std::chrono::microseconds(100);

Counter sent_probes("lock.server.change_probes");
Counter recorded_gaps("lock.server.change_gaps");

}  // namespace

ServerChangeSummaries::ServerChangeSummaries(uint32_t shard_epoch, HolderFunction list_holders,
                                             SendFunction send_frame)
    : last_id_(uint64_t{shard_epoch} << 32),
      list_holders_(std::move(list_holders)),
      send_frame_(std::move(send_frame)) {}

ServerChangeSummaries::Entry& ServerChangeSummaries::find_or_create_entry(ResourceId resource) {
  const auto [element, is_new] = entries_.try_emplace(resource);
  Entry& entry = element->second;
  if (is_new) {
    entry.resource = resource;
    entry.changes.gap_id = generate_id();
  }
  entry.unlink();
  if (entries_.size() > kMaxSummaryCount) {
    const auto evicted = std::ranges::find(lru_list_, false, &Entry::is_collecting);
    if (evicted != lru_list_.end()) {
      entries_.erase(ResourceId{evicted->resource});
    }
  }
  lru_list_.push_back(entry);
  return entry;
}

void ServerChangeSummaries::handle_frame(uint32_t slot, const ResourceFrame& frame) {
  if (frame.type == LockFrameType::kChanges) {
    handle_changes(slot, frame);
    return;
  }
  const bool is_query = frame.type == LockFrameType::kSummaryQuery;
  const int64_t period_id = *ByteReader(frame.value).read_struct<int64_t>();
  Entry& entry = find_or_create_entry(frame.message.resource);
  if (!is_query || entry.changes.summary.period_id != period_id) {
    entry.changes = {.summary = {period_id}, .gap_id = is_query ? generate_id() : 0};
    entry.last_change_time = get_time();
  }
  if (is_query) {
    entry.queued_queries[slot] = frame.query_id;
    if (!std::exchange(entry.is_collecting, true)) {
      tasks_.spawn(run_rounds(entry));
    }
  }
}

void ServerChangeSummaries::handle_changes(uint32_t slot, const ResourceFrame& frame) {
  const auto found = entries_.find(frame.message.resource);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  const ChangeSummary changes = *ByteReader(frame.value).read_struct<ChangeSummary>();
  if (changes.change_count > 0) {
    entry.changes.summary.add_changes(changes);
    entry.last_change_time = get_time();
  }
  if (frame.query_id == entry.probe_id) {
    record_answer(entry, slot);
  }
}

void ServerChangeSummaries::handle_release(uint32_t slot, ResourceId resource) {
  if (const auto found = entries_.find(resource); found != entries_.end()) {
    record_answer(found->second, slot);
  }
}

void ServerChangeSummaries::record_answer(Entry& entry, uint32_t slot) {
  if (entry.probed_nodes.reset(slot).none()) {
    entry.round_finished.notify_all();
  }
}

// A node that reports its holds again may still have changes from before the gap, so the current
// round is repeated.
void ServerChangeSummaries::record_gaps(const NodeSet& slots) {
  for (auto& [resource, entry] : entries_) {
    if ((list_holders_(resource).value_or(slots) & slots).any()) {
      recorded_gaps.add();
      entry.changes.gap_id = generate_id();
      entry.probe_id = 0;
      entry.probed_nodes.reset();
      entry.round_finished.notify_all();
    }
  }
}

void ServerChangeSummaries::drop_queries(const NodeSet& slots) {
  const auto is_dropped = [&](const auto& query) { return slots[query.first]; };
  for (auto& [resource, entry] : entries_) {
    std::erase_if(entry.round_queries, is_dropped);
    std::erase_if(entry.queued_queries, is_dropped);
  }
}

Task<NodeSet> ServerChangeSummaries::wait_for_holders(ResourceId resource) {
  while (true) {
    if (const std::optional<NodeSet> holders = list_holders_(resource)) {
      co_return *holders;
    }
    co_await shard_opened_.wait();
  }
}

Task<> ServerChangeSummaries::run_rounds(Entry& entry) {
  while (!entry.queued_queries.empty() || !entry.round_queries.empty()) {
    const auto holder_count = static_cast<int>((co_await wait_for_holders(entry.resource)).count());
    const Instant start_time =
        entry.round_start_time + (holder_count - 1) * kRoundIntervalPerHolder;
    if (start_time > get_time()) {
      co_await sleep_until(start_time);
    }
    send_probes(entry, co_await wait_for_holders(entry.resource));
    while (entry.probed_nodes.any()) {
      co_await entry.round_finished.wait();
    }
    if (entry.probe_id != 0) {
      answer_queries(entry);
    }
  }
  entry.is_collecting = false;
}

void ServerChangeSummaries::send_probes(Entry& entry, const NodeSet& holders) {
  // A reply answers all of the node's queries up to the id that it names.
  for (const auto& [slot, query_id] : std::exchange(entry.queued_queries, {})) {
    entry.round_queries[slot] = query_id;
  }
  entry.round_start_time = get_time();
  entry.probe_id = generate_id();
  entry.probed_nodes = holders;
  sent_probes.add(holders.count());
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    if (holders[slot]) {
      send_frame_(slot, LockFrameType::kSummaryProbe, {entry.resource},
                  get_struct_bytes(entry.probe_id));
    }
  }
}

void ServerChangeSummaries::answer_queries(Entry& entry) {
  entry.changes.idle_ns = (get_time() - entry.last_change_time).count();
  for (const auto& [slot, query_id] : std::exchange(entry.round_queries, {})) {
    Bytes tail;
    append_struct(tail, query_id);
    append_struct(tail, entry.changes);
    send_frame_(slot, LockFrameType::kSummaryReply, {entry.resource}, tail);
  }
}

}  // namespace tandemfs
