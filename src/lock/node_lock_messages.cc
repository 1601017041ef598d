// The part of NodeLockTable that exchanges frames with the lock servers. node_lock_table.h states
// the invariants.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "lock/node_lock_table.h"

namespace tandemfs {
namespace {

Counter received_revocations("lock.client.revocations");
Counter crossed_revocations("lock.client.crossed_revocations");
Counter ignored_frames("lock.client.ignored_frames");
Counter sent_queries("lock.client.sole_holder_queries");
Counter length_queries("lock.client.length_queries");
Counter invalid_values("lock.client.invalid_values");
Counter snapshot_reads("lock.client.snapshot_reads");

// Keeps `key` in `map` for its own lifetime.
template <typename Map>
class ScopedMapElement {
 public:
  ScopedMapElement(Map& map, Map::key_type key, Map::mapped_type value)
      : map_(map), element_(map.emplace(key, value).first) {}
  ScopedMapElement(const ScopedMapElement&) = delete;
  ScopedMapElement& operator=(const ScopedMapElement&) = delete;
  ~ScopedMapElement() { map_.erase(element_); }

 private:
  Map& map_;
  Map::iterator element_;
};

// Moves the waiters that the entry's mode satisfies to the front of the queue, in their order.
void assign_turns(LockEntry& entry) {
  entry.turn_deadline.reset();
  IntrusiveList<LocalWaiter> unsatisfied_waiters;
  for (auto iterator = entry.waiters.begin(); iterator != entry.waiters.end();) {
    LocalWaiter& waiter = *iterator++;
    waiter.has_turn = satisfies_mode(entry.mode, waiter.mode);
    if (!waiter.has_turn) {
      waiter.unlink();
      unsatisfied_waiters.push_back(waiter);
    }
  }
  entry.waiters.splice(entry.waiters.end(), unsatisfied_waiters);
}

}  // namespace

void NodeLockTable::send_message(LockFrameType type, LockMessage message, ByteSpan tail) {
  const Shard& shard = get_shard(message.resource);
  if (shard.stream != nullptr) {
    message.shard_epoch = shard.epoch;
    send_lock_frame(*shard.stream, type, get_struct_bytes(message), tail);
  }
}

// Only the first waiter's key is sent, so coalescing never delays that waiter. A retry lets the
// readers before a writer share the lock sooner, so it needs only the first writer's key.
void NodeLockTable::send_request(LockEntry& entry) {
  const bool has_key = entry.requested_mode == LockMode::kExclusive && !entry.waiters.empty();
  std::string_view key = has_key ? entry.waiters.front().overwrite_key : std::string_view();
  const auto writer = std::ranges::find(entry.waiters, LockMode::kExclusive, &LocalWaiter::mode);
  if (has_key && writer != entry.waiters.end() && writer->overwrite_key == kRetryKey) {
    key = kRetryKey;
  }
  for (LocalWaiter& waiter : entry.waiters) {
    waiter.is_coalescable = !key.empty() && waiter.overwrite_key == key;
  }
  send_message(LockFrameType::kRequest,
               {.resource = entry.resource,
                .mode = entry.requested_mode,
                .accepts_exclusive = entry.accepts_exclusive},
               as_byte_span(key));
}

void NodeLockTable::attach_shard(uint32_t shard_index, Stream& stream, ShardEntry owner) {
  Shard& shard = shards_[shard_index];
  if (shard.stream == &stream && shard.epoch == owner.epoch) {
    return;
  }
  shard.stream = &stream;
  shard.epoch = owner.epoch;
  shard.server_id = owner.lock_server;
  send_report(shard_index);
  std::vector<LockEntry*> revoked_entries;
  for (LockEntry& entry : shard.entries) {
    entry.server_has_value = false;
    // The server forgets the revocation too, so an answer to it could cross a grant.
    if (entry.is_revoked()) {
      set_revoking_mode(entry, LockMode::kNone);
      revoked_entries.push_back(&entry);
    }
    if (entry.has_request()) {
      send_request(entry);
    }
  }
  for (const auto& [key, query] : shard.queries) {
    send_message(query->type, {key.first}, query->tail);
  }
  for (LockEntry* entry : revoked_entries) {
    advance_entry(*entry);
  }
}

void NodeLockTable::send_report(uint32_t shard_index) {
  const Shard& shard = shards_[shard_index];
  Bytes holds;
  const auto send_holds = [&](bool is_last_frame) {
    const ReportHeader header{shard_index, shard.epoch, is_last_frame};
    send_lock_frame(*shard.stream, LockFrameType::kReport, get_struct_bytes(header), holds);
    holds.clear();
  };
  const auto append_hold = [&](ResourceId resource, LockMode mode) {
    append_struct(holds, ReportedHold{resource, mode});
    if (holds.size() == kMaxHoldsPerReportFrame * sizeof(ReportedHold)) {
      send_holds(/*is_last_frame=*/false);
    }
  };
  for (const LockEntry& entry : shard.entries) {
    if (entry.mode != LockMode::kNone) {
      append_hold(entry.resource, entry.mode);
    }
  }
  for (const ResourceId resource : shard.references) {
    append_hold(resource, LockMode::kReference);
  }
  send_holds(/*is_last_frame=*/true);
}

Status NodeLockTable::handle_frame(const Stream& stream, const ResourceFrame& frame) {
  const Shard& shard = get_shard(frame.message.resource);
  if (shard.stream != &stream || shard.epoch != frame.message.shard_epoch) {
    ignored_frames.add();
    return {};
  }
  switch (frame.type) {
    case LockFrameType::kGrant:
      return handle_grant(frame);
    case LockFrameType::kCoalescing:
      return handle_coalescing(frame.message.resource);
    case LockFrameType::kRevoke:
      handle_revocation(frame.message);
      return {};
    case LockFrameType::kSoleHolderNotice:
      handle_notice(frame.message.resource);
      return {};
    case LockFrameType::kBroadcastNotice:
      has_demand_ = true;
      tasks_.spawn(answer_broadcast(frame.message.resource, frame.query_id,
                                    {frame.value.begin(), frame.value.end()}));
      return {};
    case LockFrameType::kBroadcastReply:
      handle_query_reply(LockFrameType::kBroadcastQuery, frame);
      return {};
    case LockFrameType::kSoleHolderReply:
      handle_query_reply(LockFrameType::kSoleHolderQuery, frame);
      return {};
    case LockFrameType::kLengthReply:
      handle_query_reply(LockFrameType::kLengthQuery, frame);
      return {};
    case LockFrameType::kSnapshotReply:
      handle_query_reply(LockFrameType::kSnapshotQuery, frame);
      return {};
    case LockFrameType::kSummaryReply:
      handle_query_reply(LockFrameType::kSummaryQuery, frame);
      return {};
    case LockFrameType::kSummaryProbe:
      has_demand_ = true;
      handle_probe(frame.message.resource, frame.query_id);
      return {};
    default:
      return make_error(EPROTO, fmt::format("node frame type {} from a lock server",
                                            static_cast<int>(frame.type)));
  }
}

bool NodeLockTable::check_value(ResourceId resource, ByteSpan value) {
  const std::optional<uint64_t> version = owner_.validate_value(resource, value);
  if (version && value_versions_.record_version(resource, *version)) {
    return true;
  }
  invalid_values.add();
  spdlog::error(
      "discarding the value block of lock {:#x}: {}", resource,
      version ? fmt::format("version {} is stale", *version) : "its checksum or address is wrong");
  send_message(LockFrameType::kInvalidValue, {resource});
  return false;
}

Status NodeLockTable::handle_grant(const ResourceFrame& frame) {
  const LockMessage& message = frame.message;
  LockEntry* entry = find_entry(message.resource);
  const bool is_exclusive = message.mode == LockMode::kExclusive;
  if (entry == nullptr || entry->is_revoked() ||
      (entry->requested_mode != message.mode && !(is_exclusive && entry->accepts_exclusive))) {
    return make_error(EPROTO, fmt::format("unexpected grant of resource {:#x} in mode {}",
                                          message.resource, static_cast<int>(message.mode)));
  }
  const bool keeps_stale_value =
      is_bug_planted(PlantedBug::kKeepPageAfterRevocation) && entry->cache.value;
  const bool has_value = !frame.value.empty() && check_value(message.resource, frame.value);
  if (has_value && !keeps_stale_value) {
    entry->cache.value = share_bytes(frame.value);
  }
  entry->accepts_exclusive = false;
  entry->mode = message.mode;
  entry->requested_mode = LockMode::kNone;
  entry->server_has_value = !is_exclusive && has_value;
  entry->is_sole_holder = is_exclusive && message.is_sole_holder != 0;
  entry->was_contended = message.was_contended != 0;
  entry->waiting_writer_count = message.waiting_writer_count;
  mark_recently_used(*entry);
  if (entry->has_pending_step()) {
    assign_turns(*entry);
    advance_entry(*entry);
  }
  return {};
}

Status NodeLockTable::handle_coalescing(ResourceId resource) {
  LockEntry* entry = find_entry(resource);
  if (entry == nullptr || entry->requested_mode != LockMode::kExclusive) {
    return make_error(EPROTO,
                      fmt::format("unexpected coalescing message for resource {:#x}", resource));
  }
  entry->requested_mode = LockMode::kNone;
  entry->waiters.remove_and_dispose_if(
      [](const LocalWaiter& waiter) {
        return waiter.is_coalescable || waiter.overwrite_key == kRetryKey;
      },
      [](LocalWaiter* waiter) { waiter->wake_caller(); });
  advance_entry(*entry);
  return {};
}

void NodeLockTable::handle_revocation(const LockMessage& message) {
  received_revocations.add();
  LockEntry* entry = find_entry(message.resource);
  if (entry == nullptr || are_compatible(entry->mode, message.mode)) {
    // It crossed a voluntary release, which the server takes as the answer.
    crossed_revocations.add();
    return;
  }
  set_revoking_mode(*entry, message.mode);
  entry->server_has_value = message.server_has_value != 0;
  advance_entry(*entry);
}

void NodeLockTable::handle_notice(ResourceId resource) {
  // In kNone it crossed a release. The server repeats the notice after any later grant.
  if (get_cached_mode(resource) != LockMode::kNone) {
    LockEntry& entry = find_or_create_entry(resource);
    entry.has_sole_holder_notice = true;
    advance_entry(entry);
  }
}

// A call that started after the query that `reply` names is not answered by it: another node may
// have been granted the lock in between.
void NodeLockTable::handle_query_reply(LockFrameType query_type, const ResourceFrame& reply) {
  const ResourceId resource = reply.message.resource;
  const auto& queries = get_shard(resource).queries;
  const bool has_value = !reply.value.empty() && (query_type != LockFrameType::kSnapshotQuery ||
                                                  check_value(resource, reply.value));
  const SharedBytes value = has_value ? share_bytes(reply.value) : nullptr;
  const bool answers_earlier_queries =
      query_type != LockFrameType::kLengthQuery && query_type != LockFrameType::kBroadcastQuery;
  for (const auto& [key, query] : std::ranges::subrange(
           queries.lower_bound({resource, 0}), queries.upper_bound({resource, reply.query_id}))) {
    if (query->type == query_type && (answers_earlier_queries || key.second == reply.query_id)) {
      query->value = value;
      query->answered.notify_all();
    }
  }
}

Task<SharedBytes> NodeLockTable::run_query(LockFrameType type, ResourceId resource,
                                           ByteSpan arguments) {
  const uint64_t query_id = ++last_query_id_;
  Query query{.type = type};
  append_struct(query.tail, query_id);
  append_bytes(query.tail, arguments);
  const ScopedMapElement element(get_shard(resource).queries, {resource, query_id}, &query);
  send_message(type, {resource}, query.tail);
  co_await query.answered.wait();
  co_return std::move(query.value);
}

Task<SharedBytes> NodeLockTable::read_snapshot(ResourceId resource) {
  snapshot_reads.add();
  return run_query(LockFrameType::kSnapshotQuery, resource);
}

Task<> NodeLockTable::query_lengths(std::span<const ResourceId> resources,
                                    std::span<const uint32_t> indexes,
                                    std::span<uint16_t> lengths) {
  length_queries.add();
  std::vector<ResourceId> arguments(indexes.size());
  std::ranges::transform(indexes, arguments.begin(),
                         [&](uint32_t index) { return resources[index]; });
  const SharedBytes reply = co_await run_query(
      LockFrameType::kLengthQuery, arguments.front(),
      {reinterpret_cast<const uint8_t*>(arguments.data()), arguments.size() * sizeof(ResourceId)});
  ByteReader reader(reply ? ByteSpan(*reply) : ByteSpan());
  for (const uint32_t index : indexes) {
    lengths[index] = reader.read_struct<uint16_t>().value_or(0);
  }
}

Task<std::vector<uint16_t>> NodeLockTable::read_value_lengths(
    std::span<const ResourceId> resources) {
  std::array<std::vector<uint32_t>, kShardCount> indexes_by_shard;
  for (uint32_t index = 0; index < resources.size(); ++index) {
    std::vector<uint32_t>& indexes = indexes_by_shard[get_shard_index(resources[index])];
    if (indexes.size() < kMaxValueBytes / sizeof(ResourceId)) {
      indexes.push_back(index);
    }
  }
  std::vector<uint16_t> lengths(resources.size());
  TaskScope queries;
  for (const std::vector<uint32_t>& indexes : indexes_by_shard) {
    if (!indexes.empty()) {
      queries.spawn(query_lengths(resources, indexes, lengths));
    }
  }
  co_await queries.join();
  co_return lengths;
}

Task<> NodeLockTable::wait_until_sole_holder(ResourceId resource) {
  if (const LockEntry* entry = find_entry(resource); entry != nullptr && entry->is_sole_holder) {
    co_return;
  }
  sent_queries.add();
  co_await run_query(LockFrameType::kSoleHolderQuery, resource);
}

}  // namespace tandemfs
