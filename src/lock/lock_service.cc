#include "lock/lock_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

// A node pings eight times in a lease, so a connection this idle has no live peer.
constexpr int kIdleTimeoutLeases = 4;
// A peer that does not read its replies is not read from beyond this backlog.
constexpr size_t kMaxSendBufferBytes = 16 * kMebibyte;
constexpr uint64_t kFramesPerSendBufferCheck = 64;
// For one node and one shard: 64 million locks a node.
constexpr size_t kMaxHoldsPerReport = size_t{1} << 20;
// One call can send many of these frames, and each can visit all waiters of its file.
constexpr uint64_t kFileLockFramesPerPoll = 32;

Counter protocol_errors("lock.server.protocol_errors");
Counter ignored_frames("lock.server.ignored_frames");
Counter replaced_connections("lock.server.replaced_connections");

// Views may have been skipped, so another active generation also proves that the replay is done.
bool has_been_recovered(NodeEntry previous, NodeEntry current) {
  return previous != current && previous.state != NodeState::kAbsent &&
         previous.state != NodeState::kRejoining &&
         (current.state != NodeState::kRecovering ||
          is_bug_planted(PlantedBug::kRegrantBeforeReplay));
}

}  // namespace

struct LockService::Connection {
  LockService& service;
  std::unique_ptr<Stream> stream;
  bool has_named_admission = false;
  std::optional<uint32_t> slot;  // Set while attached.
  uint64_t frame_count = 0;
  std::vector<ReportedHold> reported_holds;  // Of the report whose last frame is outstanding.
  std::vector<FileLockMessage> reported_file_locks;
  uint32_t reported_shard_index = 0;

  ~Connection() {
    if (slot) {
      service.detach_nodes(NodeSet().set(*slot));
    }
  }
};

LockService::LockService(ViewTracker& views, uint32_t server_id, uint64_t instance, Duration lease,
                         const LockServerOptions& options, ExpiredHoldSender* hold_sender)
    : views_(views),
      server_id_(server_id),
      instance_(instance),
      lease_(lease),
      hold_sender_(hold_sender),
      context_{.values = ValueCache(options.max_value_bytes)} {
  tasks_.spawn(follow_views());
  tasks_.spawn(age_contention_counts());
}

Task<> LockService::follow_views() {
  while (true) {
    apply_latest_view();
    co_await views_.wait_for_change();
  }
}

// The status then shows the present contention, and not that of last week.
Task<> LockService::age_contention_counts() {
  while (true) {
    co_await sleep_for(std::chrono::seconds(30));
    for (const auto& table : tables_) {
      if (table) {
        table->halve_contention_counts();
      }
    }
  }
}

bool LockService::owns_shard(const View& view, uint32_t shard_index) const {
  const ShardEntry shard = view.shards[shard_index];
  return shard.epoch != 0 && shard.lock_server == server_id_ &&
         view.lock_server_instances[server_id_] == instance_;
}

void LockService::apply_latest_view() {
  const View& view = views_.get_view();
  if (!view.is_newer_than(applied_view_)) {
    return;
  }
  const bool is_new_boot = view.boot_id != applied_view_.boot_id;
  NodeSet changed_nodes;
  NodeSet recovered_nodes;
  NodeSet present_nodes;
  NodeSet rejoining_nodes;
  NodeSet departed_nodes;
  NodeSet released_nodes;
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    changed_nodes[slot] = is_new_boot || view.nodes[slot] != applied_view_.nodes[slot];
    recovered_nodes[slot] = has_been_recovered(applied_view_.nodes[slot], view.nodes[slot]);
    departed_nodes[slot] = changed_nodes[slot] && view.nodes[slot].state == NodeState::kAbsent;
    released_nodes[slot] = departed_nodes[slot] && view.nodes[slot].retains_file_locks == 0;
    rejoining_nodes[slot] = view.nodes[slot].state == NodeState::kRejoining;
    present_nodes[slot] = view.nodes[slot].state != NodeState::kAbsent && !rejoining_nodes[slot];
    if (changed_nodes[slot]) {
      sessions_[slot].connection_sequence = 0;
    }
  }
  // Lost tables go first: dropping a recovered node from one could grant in a superseded epoch.
  for (uint32_t index = 0; index < kShardCount; ++index) {
    if (is_new_boot || !owns_shard(view, index) ||
        view.shards[index] != applied_view_.shards[index]) {
      pass_expired_holds(view, index);
      tables_[index].reset();
    }
  }
  // A node that is cut off from the coordinator must not act on dropped references before it knows
  // of the failure, which starts a grace period. FileLockHistory needs that order too. An admission
  // may have started and ended in skipped views, so any change of a node counts.
  for (const Session& session : sessions_) {
    if (changed_nodes.any() && session.connection != nullptr) {
      send_lock_frame(*session.connection->stream, LockFrameType::kView, get_struct_bytes(view));
    }
  }
  detach_nodes(changed_nodes);
  for (uint32_t index = 0; index < kShardCount; ++index) {
    if (tables_[index]) {
      tables_[index]->drop_nodes(recovered_nodes, departed_nodes, released_nodes);
    } else if (owns_shard(view, index)) {
      tables_[index] = std::make_unique<ShardTable>(context_, index, view.shards[index].epoch,
                                                    present_nodes, rejoining_nodes);
    }
  }
  applied_view_ = view;
}

void LockService::pass_expired_holds(const View& view, uint32_t shard_index) {
  // In a view that this server has skipped, another one may have granted the locks.
  if (hold_sender_ == nullptr || !tables_[shard_index] || view.boot_id != applied_view_.boot_id ||
      view.shards[shard_index].epoch != applied_view_.epoch + 1) {
    return;
  }
  hold_sender_->send_holds(view, shard_index, tables_[shard_index]->get_file_locks().list_holds());
}

void LockService::detach_nodes(const NodeSet& slots) {
  for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
    if (slots[slot] && sessions_[slot].connection != nullptr) {
      std::exchange(sessions_[slot].connection, nullptr)->slot.reset();
    }
  }
  for (const auto& table : tables_) {
    if (table) {
      table->detach_nodes(slots);
    }
  }
}

Task<> LockService::serve_connection(std::unique_ptr<Stream> stream) {
  Connection connection{.service = *this, .stream = std::move(stream)};
  TaskScope idle_timer;
  idle_timer.spawn(close_when_idle(connection));
  uint64_t file_lock_frame_count = 0;
  while (true) {
    const Result<Frame> frame = co_await receive_frame(*connection.stream);
    if (!frame) {
      co_return;
    }
    ++received_message_count_;
    if (const Status status = handle_frame(connection, *frame); !status) {
      protocol_errors.add();
      spdlog::warn("closing the lock connection from {}: {}", connection.stream->get_peer_name(),
                   status.error().to_string());
      co_return;
    }
    if (get_lock_frame_type(*frame) == LockFrameType::kFileLock &&
        ++file_lock_frame_count % kFileLockFramesPerPoll == 0) {
      co_await sleep_for(Duration::zero());
    }
    if (++connection.frame_count % kFramesPerSendBufferCheck == 0) {
      co_await connection.stream->wait_for_send_buffer(kMaxSendBufferBytes);
    }
  }
}

Task<> LockService::close_when_idle(Connection& connection) const {
  uint64_t previous_frame_count = 0;
  do {
    previous_frame_count = connection.frame_count;
    co_await sleep_for(kIdleTimeoutLeases * lease_);
  } while (connection.frame_count != previous_frame_count);
  connection.stream->close();
}

Status LockService::handle_frame(Connection& connection, const Frame& frame) {
  switch (get_lock_frame_type(frame)) {
    case LockFrameType::kPing:
      send_lock_frame(*connection.stream, LockFrameType::kPong);
      return {};
    case LockFrameType::kView: {
      ByteReader reader(frame.payload);
      const View view = TRY(read_view(reader));
      if (!reader.empty()) {
        return make_error(EPROTO, "view frame has trailing bytes");
      }
      views_.offer_view(view);
      apply_latest_view();
      return {};
    }
    case LockFrameType::kAdmission:
      return handle_admission(connection, frame.payload);
    case LockFrameType::kReport:
      return handle_report(connection, frame.payload);
    case LockFrameType::kExpiredHolds:
      return handle_expired_holds(frame.payload);
    case LockFrameType::kFileLock:
      return handle_file_lock_frame(connection, frame);
    default: {
      const ResourceFrame decoded = TRY(decode_resource_frame(frame));
      ShardTable* table = find_table(connection, get_shard_index(decoded.message.resource),
                                     decoded.message.shard_epoch);
      return table == nullptr ? Status() : table->handle_frame(*connection.slot, decoded);
    }
  }
}

Status LockService::handle_admission(Connection& connection, ByteSpan payload) {
  ByteReader reader(payload);
  const auto message = reader.read_struct<AdmissionMessage>();
  if (!message || !reader.empty() || std::exchange(connection.has_named_admission, true)) {
    return make_error(EPROTO, "admission frame is malformed or repeated");
  }
  const uint32_t slot = message->admission.slot;
  if (!applied_view_.is_member(message->admission) ||
      message->connection_sequence <= sessions_[slot].connection_sequence) {
    ignored_frames.add();
    return {};
  }
  if (Connection* previous = sessions_[slot].connection) {
    replaced_connections.add();
    detach_nodes(NodeSet().set(slot));
    previous->stream->close();
  }
  sessions_[slot] = {&connection, message->connection_sequence};
  connection.slot = slot;
  send_lock_frame(*connection.stream, LockFrameType::kView, get_struct_bytes(applied_view_));
  return {};
}

Status LockService::handle_file_lock_frame(Connection& connection, const Frame& frame) {
  const FileLockMessage message = TRY(decode_file_lock_frame(frame));
  ShardTable* table = find_table(connection, message.key.get_shard_index(), message.shard_epoch);
  if (table == nullptr) {
    return {};
  }
  // The node must know each member to which this server may have granted the lock.
  if (message.operation == FileLockOperation::kPropose) {
    send_lock_frame(*connection.stream, LockFrameType::kView, get_struct_bytes(applied_view_));
  }
  if (message.operation != FileLockOperation::kReport) {
    return table->handle_file_lock_message(*connection.slot, message);
  }
  auto& file_locks = connection.reported_file_locks;
  if (file_locks.size() == kMaxFileLockItemCount) {
    return make_error(EPROTO, "the report exceeds the limit of file locks");
  }
  file_locks.push_back(message);
  return {};
}

Status LockService::handle_expired_holds(ByteSpan payload) {
  ByteReader reader(payload);
  const auto header = reader.read_struct<ExpiredHoldsHeader>();
  if (!header || header->shard_index >= kShardCount) {
    return make_error(EPROTO, "header of expired holds is truncated or has an invalid shard index");
  }
  std::vector<ExpiredHold> holds;
  while (!reader.empty()) {
    const auto hold = reader.read_struct<ExpiredHold>();
    if (!hold || hold->slot >= kMaxNodeCount || !is_valid_file_lock(hold->lock)) {
      return make_error(EPROTO, fmt::format("expired hold {} is invalid", holds.size()));
    }
    holds.push_back(*hold);
  }
  ShardTable* table = tables_[header->shard_index].get();
  if (table == nullptr || header->boot_id != applied_view_.boot_id ||
      header->shard_epoch != table->get_epoch()) {
    ignored_frames.add();
  } else {
    table->get_file_locks().adopt_expired_holds(holds);
  }
  return {};
}

Status LockService::handle_report(Connection& connection, ByteSpan payload) {
  ByteReader reader(payload);
  const auto header = reader.read_struct<ReportHeader>();
  auto& holds = connection.reported_holds;
  if (!header || header->shard_index >= kShardCount ||
      (!holds.empty() && header->shard_index != connection.reported_shard_index)) {
    return make_error(EPROTO, "report header is truncated or has an unexpected shard index");
  }
  ShardTable* table = find_table(connection, header->shard_index, header->shard_epoch);
  if (table == nullptr) {
    holds = std::vector<ReportedHold>();
    connection.reported_file_locks.clear();
    return {};
  }
  connection.reported_shard_index = header->shard_index;
  while (!reader.empty()) {
    const auto hold = reader.read_struct<ReportedHold>();
    if (!hold || hold->mode == LockMode::kNone || hold->mode > LockMode::kExclusive ||
        get_shard_index(hold->resource) != header->shard_index ||
        holds.size() == kMaxHoldsPerReport) {
      return make_error(EPROTO, fmt::format("invalid hold {} in the report of shard {}",
                                            holds.size(), header->shard_index));
    }
    holds.push_back(*hold);
  }
  if (header->is_last_frame != 0) {
    table->apply_report(*connection.slot, *connection.stream, std::exchange(holds, {}),
                        std::exchange(connection.reported_file_locks, {}));
  }
  return {};
}

ShardTable* LockService::find_table(const Connection& connection, uint32_t shard_index,
                                    uint32_t epoch) {
  ShardTable* table = tables_[shard_index].get();
  if (!connection.slot || table == nullptr || table->get_epoch() != epoch) {
    ignored_frames.add();
    return nullptr;
  }
  return table;
}

LockServerStatus LockService::get_status() const {
  LockServerStatus status{.server_id = server_id_, .instance = instance_, .view = applied_view_};
  status.counts = {.value_count = context_.values.get_value_count(),
                   .value_bytes = context_.values.get_used_bytes(),
                   .received_message_count = received_message_count_,
                   .grant_count = context_.grant_count,
                   .revocation_count = context_.revocation_count};
  status.counts.connected_node_count = std::ranges::count_if(
      sessions_, [](const Session& session) { return session.connection != nullptr; });
  for (const auto& table : tables_) {
    if (table) {
      table->add_to_status(status);
    }
  }
  auto& resources = status.contended_resources;
  std::ranges::sort(resources, std::greater(), &ContendedResource::revocation_count);
  resources.resize(std::min(resources.size(), kMaxContendedResourceCount));
  return status;
}

}  // namespace tandemfs
