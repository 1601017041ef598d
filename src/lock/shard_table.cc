#include "lock/shard_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

Counter coalesced_requests("lock.server.absorbed_requests");
Counter applied_reports("lock.server.reports");
Counter granted_values("lock.server.granted_values");
LatencyHistogram queue_latency("lock.server.queue");

template <typename Container, typename Predicate>
void erase_matching(Container& container, Predicate predicate) {
  container.erase(std::remove_if(container.begin(), container.end(), predicate), container.end());
}

tl::unexpected<Error> make_state_error(std::string_view problem, ResourceId resource,
                                       LockMode mode) {
  return make_error(EPROTO, fmt::format("{}: resource {:#x}, mode {}", problem, resource,
                                        static_cast<int>(mode)));
}

}  // namespace

ShardTable::ShardTable(ShardContext& context, uint32_t shard_index, uint32_t epoch,
                       NodeSet unreported_nodes, NodeSet rejoining_nodes)
    : context_(context),
      shard_index_(shard_index),
      epoch_(epoch),
      unreported_nodes_(unreported_nodes),
      file_locks_(std::bind_front(&ShardTable::send_file_lock_reply, this),
                  unreported_nodes | rejoining_nodes) {}

void ShardTable::apply_report(uint32_t slot, Stream& stream, std::span<const ReportedHold> holds,
                              std::span<const FileLockMessage> file_locks) {
  applied_reports.add();
  const NodeSet node = NodeSet().set(slot);
  detach_nodes(node);
  erase_holds(node);
  for (const ReportedHold& hold : holds) {
    find_or_add_holder(holders_[hold.resource], slot).mode = hold.mode;
  }
  file_locks_.replace_holds(slot, file_locks);
  streams_[slot] = &stream;
  unreported_nodes_.reset(slot);
  broadcasts_.repeat_notices(slot);
  process_all_queues();
}

void ShardTable::detach_nodes(const NodeSet& slots) {
  bool was_attached = false;
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    if (slots[slot] && std::exchange(streams_[slot], nullptr) != nullptr) {
      was_attached = true;
    }
  }
  if (!was_attached) {
    return;
  }
  file_locks_.drop_requests(slots);
  change_summaries_.drop_queries(slots);
  const auto is_detached = [&](const auto& waiter) { return slots[waiter.slot]; };
  for (auto& [resource, queue] : queues_) {
    erase_matching(queue.requests, is_detached);
    erase_matching(queue.queries, is_detached);
    erase_matching(queue.snapshot_queries, is_detached);
  }
  broadcasts_.drop_broadcasts(slots);
  process_all_queues();
}

void ShardTable::drop_nodes(const NodeSet& slots, const NodeSet& absent_slots,
                            const NodeSet& released_slots) {
  erase_holds(slots);
  file_locks_.record_absence(absent_slots);
  file_locks_.expire_holds(released_slots);
  unreported_nodes_ &= ~slots;
  process_all_queues();
}

void ShardTable::erase_holds(const NodeSet& slots) {
  if ((nodes_with_holds_ & slots).none()) {
    return;
  }
  nodes_with_holds_ &= ~slots;
  change_summaries_.record_gaps(slots);
  boost::unordered::erase_if(holders_, [&](auto& element) {
    erase_matching(element.second, [&](const Holder& holder) { return slots[holder.slot]; });
    return element.second.empty();
  });
}

Status ShardTable::handle_frame(uint32_t slot, const ResourceFrame& frame) {
  const LockMessage& message = frame.message;
  if (streams_[slot] == nullptr) {
    return make_state_error("message before the shard's report", message.resource, message.mode);
  }
  switch (frame.type) {
    case LockFrameType::kRequest:
      return handle_request(message.resource,
                            {.slot = static_cast<uint16_t>(slot),
                             .mode = message.mode,
                             .accepts_exclusive = message.accepts_exclusive != 0,
                             .overwrite_key = std::string(as_string_view(frame.value))});
    case LockFrameType::kOverwrite:
      return handle_overwrite(slot, message.resource, as_string_view(frame.value));
    case LockFrameType::kRelease:
      return handle_release(slot, message.resource, message.mode, frame.value);
    case LockFrameType::kBroadcastQuery:
      return broadcasts_.start_broadcast(slot, frame);
    case LockFrameType::kBroadcastAnswer:
      broadcasts_.handle_answer(slot, frame);
      return {};
    case LockFrameType::kSoleHolderQuery:
    case LockFrameType::kSnapshotQuery:
      handle_query(slot, frame);
      return {};
    case LockFrameType::kLengthQuery:
      send_lengths(slot, frame);
      return {};
    case LockFrameType::kInvalidValue:
      context_.values.erase_value(message.resource);
      return {};
    case LockFrameType::kPeriodStart:
      if (!is_exclusive_holder(slot, message.resource)) {
        return make_state_error("period start without a hold", message.resource,
                                LockMode::kExclusive);
      }
      [[fallthrough]];
    case LockFrameType::kSummaryQuery:
    case LockFrameType::kChanges:
      change_summaries_.handle_frame(slot, frame);
      return {};
    default:
      return make_state_error("server frame type from a node", message.resource, message.mode);
  }
}

Status ShardTable::handle_file_lock_message(uint32_t slot, const FileLockMessage& message) {
  if (streams_[slot] == nullptr) {
    return make_error(EPROTO, "file lock message before the shard's report");
  }
  return file_locks_.handle_message(slot, message);
}

Status ShardTable::handle_request(ResourceId resource, Request request) {
  const uint16_t slot = request.slot;
  const LockMode mode = request.mode;
  const auto queued = queues_.find(resource);
  if (queued != queues_.end() &&
      std::ranges::count(queued->second.requests, slot, &Request::slot)) {
    return make_state_error("second outstanding request", resource, mode);
  }
  Holders& holders = holders_[resource];
  const Holder* holder = find_holder(holders, slot);
  if (holder != nullptr && (holder->mode == mode || !satisfies_mode(mode, holder->mode))) {
    return make_state_error("request is not stronger than the hold", resource, mode);
  }
  if (queued == queues_.end() && is_open() && is_grantable(holders, slot, mode)) {
    grant_lock(resource, holders, request, /*later_requests=*/{}, /*was_contended=*/false);
    return {};
  }
  Queue& queue = queues_[resource];
  request.initial_conflict_count = queue.conflict_count;
  request.queue_time = get_time();
  request.initial_exclusive_grant_count = queue.exclusive_grant_count;
  queue.requests.push_back(std::move(request));
  process_queue(resource);
  return {};
}

Status ShardTable::handle_release(uint32_t slot, ResourceId resource, LockMode mode,
                                  ByteSpan value) {
  const auto held = holders_.find(resource);
  Holder* holder = held == holders_.end() ? nullptr : find_holder(held->second, slot);
  if (holder == nullptr || holder->mode == mode || !satisfies_mode(holder->mode, mode)) {
    return make_state_error("release is not weaker than the hold", resource, mode);
  }
  if (!value.empty()) {
    if (!covers_value(holder->mode)) {
      return make_state_error("value block from a hold that covers none", resource, holder->mode);
    }
    context_.values.store_value(resource, value);
  }
  if (!covers_value(mode)) {
    change_summaries_.handle_release(slot, resource);
  }
  holder->mode = mode;
  // A voluntary release that crossed a revocation answers it too; the node ignores the revocation.
  holder->is_revoked = false;
  if (mode == LockMode::kNone) {
    *holder = held->second.back();
    held->second.pop_back();
    if (held->second.empty()) {
      holders_.erase(held);
    }
  }
  process_queue(resource);
  return {};
}

// The holder's grant is the latest kExclusive one. Its release follows, and processes the queue.
Status ShardTable::handle_overwrite(uint32_t slot, ResourceId resource, std::string_view key) {
  if (!is_exclusive_holder(slot, resource)) {
    return make_state_error("overwrite without a hold", resource, LockMode::kExclusive);
  }
  const auto queued = queues_.find(resource);
  if (queued == queues_.end()) {
    return {};
  }
  Queue& queue = queued->second;
  erase_matching(queue.requests, [&](const Request& request) {
    const bool is_coalesced =
        request.overwrite_key == key &&
        (request.initial_exclusive_grant_count != queue.exclusive_grant_count ||
         is_bug_planted(PlantedBug::kCoalesceLaterRequest));
    if (is_coalesced) {
      coalesced_requests.add();
      send_message(request.slot, LockFrameType::kCoalescing, {.resource = resource});
    }
    return is_coalesced;
  });
  return {};
}

void ShardTable::handle_query(uint32_t slot, const ResourceFrame& frame) {
  const ResourceId resource = frame.message.resource;
  const bool is_snapshot = frame.type == LockFrameType::kSnapshotQuery;
  if (const auto held = holders_.find(resource);
      is_snapshot && is_open() && (held == holders_.end() || !has_exclusive_holder(held->second))) {
    send_snapshot(resource, {slot, frame.query_id});
    return;
  }
  Queue& queue = queues_[resource];
  auto& queries = is_snapshot ? queue.snapshot_queries : queue.queries;
  erase_matching(queries, [&](const Query& query) { return query.slot == slot; });
  queries.push_back({slot, frame.query_id});
  process_queue(resource);
}

bool ShardTable::is_open() const {
  return unreported_nodes_.none() || is_bug_planted(PlantedBug::kGrantBeforeAllReports);
}

ShardTable::Holder* ShardTable::find_holder(Holders& holders, uint32_t slot) {
  const auto found = std::ranges::find(holders, slot, &Holder::slot);
  return found == holders.end() ? nullptr : &*found;
}

bool ShardTable::is_grantable(const Holders& holders, uint32_t slot, LockMode mode) {
  return std::ranges::all_of(holders, [&](const Holder& holder) {
    return holder.slot == slot ? !holder.is_revoked : are_compatible(holder.mode, mode);
  });
}

bool ShardTable::has_exclusive_holder(const Holders& holders) {
  return std::ranges::count(holders, LockMode::kExclusive, &Holder::mode) != 0;
}

bool ShardTable::is_exclusive_holder(uint32_t slot, ResourceId resource) {
  const auto held = holders_.find(resource);
  const Holder* holder = held == holders_.end() ? nullptr : find_holder(held->second, slot);
  return holder != nullptr && holder->mode == LockMode::kExclusive;
}

ShardTable::Holder& ShardTable::find_or_add_holder(Holders& holders, uint32_t slot) {
  if (Holder* holder = find_holder(holders, slot)) {
    return *holder;
  }
  nodes_with_holds_.set(slot);
  return holders.emplace_back(Holder{.slot = static_cast<uint16_t>(slot)});
}

std::optional<NodeSet> ShardTable::list_holders(LockMode required_mode, ResourceId resource) const {
  if (!is_open()) {
    return std::nullopt;
  }
  NodeSet slots;
  if (const auto held = holders_.find(resource); held != holders_.end()) {
    for (const Holder& holder : held->second) {
      slots[holder.slot] = satisfies_mode(holder.mode, required_mode);
    }
  }
  return slots;
}

void ShardTable::process_all_queues() {
  std::vector<ResourceId> resources;
  resources.reserve(queues_.size());
  for (const auto& [resource, queue] : queues_) {
    resources.push_back(resource);
  }
  for (const ResourceId resource : resources) {
    process_queue(resource);
  }
  if (is_open()) {
    file_locks_.process_all_requests();
    broadcasts_.advance_broadcasts();
    change_summaries_.notify_shard_open();
  }
}

void ShardTable::process_queue(ResourceId resource) {
  const auto queued = queues_.find(resource);
  if (queued == queues_.end()) {
    return;
  }
  Queue& queue = queued->second;
  const auto held = holders_.try_emplace(resource).first;
  Holders& holders = held->second;
  if (is_open()) {
    answer_queries(resource, holders, queue);
    if (!queue.snapshot_queries.empty() && !has_exclusive_holder(holders)) {
      for (const Query& query : std::exchange(queue.snapshot_queries, {})) {
        send_snapshot(resource, query);
      }
    }
    auto head = queue.requests.begin();
    // Otherwise kShared and kSharedWrite requests that alternate would each take a turn. The
    // reverse is not allowed: a move relies on the kShared requests that precede its kSharedWrite.
    const auto is_grantable_reader = [&](const Request& request) {
      return request.mode == LockMode::kShared && is_grantable(holders, request.slot, request.mode);
    };
    if (head != queue.requests.end() && is_grantable_reader(*head)) {
      const auto end = std::ranges::find(queue.requests, LockMode::kExclusive, &Request::mode);
      auto writer = std::ranges::find(head, end, LockMode::kSharedWrite, &Request::mode);
      for (auto later = writer; later != end; ++later) {
        if (is_grantable_reader(*later)) {
          writer = std::rotate(writer, later, later + 1);
        }
      }
    }
    for (; head != queue.requests.end() && is_grantable(holders, head->slot, head->mode); ++head) {
      queue_latency.record(get_time() - head->queue_time);
      grant_lock(resource, holders, *head,
                 std::span<const Request>(&*head, queue.requests.end() - head).subspan(1),
                 head->initial_conflict_count != queue.conflict_count);
      queue.exclusive_grant_count += head->mode == LockMode::kExclusive ? 1 : 0;
    }
    queue.requests.erase(queue.requests.begin(), head);
    revoke_conflicting_holds(resource, holders, queue);
    send_notices(resource, holders, queue);
  }
  if (holders.empty()) {
    holders_.erase(held);
  }
  if (queue.requests.empty() && queue.queries.empty() && queue.snapshot_queries.empty()) {
    queues_.erase(queued);
  }
}

void ShardTable::grant_lock(ResourceId resource, Holders& holders, const Request& request,
                            std::span<const Request> later_requests, bool was_contended) {
  const uint32_t slot = request.slot;
  const bool is_upgraded = request.accepts_exclusive && later_requests.empty() &&
                           is_grantable(holders, slot, LockMode::kExclusive);
  const LockMode mode = is_upgraded ? LockMode::kExclusive : request.mode;
  Holder& holder = find_or_add_holder(holders, slot);
  ByteSpan value;
  if (covers_value(mode) && !covers_value(holder.mode)) {
    value = context_.values.find_value(resource);
  }
  if (!value.empty()) {
    granted_values.add();
  }
  holder.mode = mode;
  ++context_.grant_count;
  const auto may_write = [](const Request& later) {
    return later.mode == LockMode::kExclusive || later.accepts_exclusive;
  };
  const auto writer_count = static_cast<uint8_t>(std::min<ptrdiff_t>(
      mode == LockMode::kExclusive ? std::ranges::count_if(later_requests, may_write) : 0,
      kMaxWaitingWriterCount));
  send_message(slot, LockFrameType::kGrant,
               {.resource = resource,
                .mode = mode,
                .was_contended = was_contended,
                .is_sole_holder = holders.size() == 1,
                .waiting_writer_count = writer_count},
               value);
  if (mode == LockMode::kExclusive) {
    context_.values.erase_value(resource);
  }
}

void ShardTable::revoke_conflicting_holds(ResourceId resource, Holders& holders, Queue& queue) {
  if (queue.requests.empty() && queue.snapshot_queries.empty()) {
    return;
  }
  // A snapshot waits for an exclusive holder, even if that is the node that asks.
  const Request snapshot_request{kMaxNodeCount, LockMode::kShared};
  const Request& head = queue.requests.empty() ? snapshot_request : queue.requests.front();
  for (Holder& holder : holders) {
    if (holder.slot == head.slot || are_compatible(holder.mode, head.mode)) {
      continue;
    }
    if (covers_value(holder.mode)) {
      ++queue.conflict_count;
    }
    if (!holder.is_revoked && streams_[holder.slot] != nullptr) {
      holder.is_revoked = true;
      record_revocation(resource);
      send_message(holder.slot, LockFrameType::kRevoke,
                   {.resource = resource,
                    .mode = head.mode,
                    .server_has_value = !context_.values.find_value(resource).empty()});
    }
  }
}

void ShardTable::answer_queries(ResourceId resource, const Holders& holders, Queue& queue) {
  erase_matching(queue.queries, [&](const Query& query) {
    const bool is_sole_holder =
        holders.empty() || (holders.size() == 1 && holders.front().slot == query.slot);
    if (is_sole_holder) {
      send_message(query.slot, LockFrameType::kSoleHolderReply, {.resource = resource},
                   get_struct_bytes(query.query_id));
    }
    return is_sole_holder;
  });
}

// An exclusive grant erases the value, so a stored value implies that there is no such holder.
void ShardTable::send_lengths(uint32_t slot, const ResourceFrame& query) {
  Bytes tail;
  append_struct(tail, query.query_id);
  ByteReader reader(query.value);
  while (const auto resource = reader.read_struct<ResourceId>()) {
    const bool is_known = is_open() && get_shard_index(*resource) == shard_index_;
    append_struct(
        tail, static_cast<uint16_t>(is_known ? context_.values.find_value(*resource).size() : 0));
  }
  send_message(slot, LockFrameType::kLengthReply, {.resource = query.message.resource}, tail);
}

void ShardTable::send_snapshot(ResourceId resource, const Query& query) {
  struct {
    LockMessage message;
    uint64_t query_id;
  } const reply{{.resource = resource, .shard_epoch = epoch_}, query.query_id};
  send_lock_frame(*streams_[query.slot], LockFrameType::kSnapshotReply, get_struct_bytes(reply),
                  context_.values.find_value(resource));
}

void ShardTable::send_notices(ResourceId resource, Holders& holders, const Queue& queue) {
  if (queue.queries.empty()) {
    return;
  }
  for (Holder& holder : holders) {
    const bool blocks_query = queue.queries.size() > 1 || queue.queries.front().slot != holder.slot;
    if (blocks_query && !holder.has_sole_holder_notice && streams_[holder.slot] != nullptr) {
      holder.has_sole_holder_notice = true;
      send_message(holder.slot, LockFrameType::kSoleHolderNotice, {.resource = resource});
    }
  }
}

void ShardTable::record_revocation(ResourceId resource) {
  ++context_.revocation_count;
  ContendedResource& candidate =
      contended_resources_[hash_resource(resource) / kShardCount % contended_resources_.size()];
  if (candidate.resource == resource || candidate.revocation_count == 0) {
    candidate.resource = resource;
    ++candidate.revocation_count;
  } else {
    --candidate.revocation_count;
  }
}

void ShardTable::send_file_lock_reply(uint32_t slot, const FileLockMessage& reply) {
  // The next report of a detached node replaces the answer to a kProbe.
  if (streams_[slot] != nullptr) {
    FileLockMessage message = reply;
    message.shard_epoch = epoch_;
    send_lock_frame(*streams_[slot], LockFrameType::kFileLock, get_struct_bytes(message));
  }
}

void ShardTable::send_message(uint32_t slot, LockFrameType type, LockMessage message,
                              ByteSpan tail) {
  message.shard_epoch = epoch_;
  if (streams_[slot] != nullptr) {
    send_lock_frame(*streams_[slot], type, get_struct_bytes(message), tail);
  }
}

void ShardTable::add_to_status(LockServerStatus& status) const {
  ++status.counts.shard_count;
  status.counts.rebuilding_shard_count += is_open() ? 0 : 1;
  status.counts.lock_count += holders_.size();
  for (const auto& [resource, queue] : queues_) {
    status.counts.lock_count += holders_.contains(resource) ? 0 : 1;
    status.counts.waiter_count +=
        queue.requests.size() + queue.queries.size() + queue.snapshot_queries.size();
  }
  for (ContendedResource candidate : contended_resources_) {
    if (candidate.revocation_count > 0) {
      const auto queued = queues_.find(candidate.resource);
      candidate.waiter_count = queued == queues_.end() ? 0 : queued->second.requests.size();
      status.contended_resources.push_back(candidate);
    }
  }
}

}  // namespace tandemfs
