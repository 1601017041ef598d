#include "lock/server_broadcasts.h"

#include <fmt/format.h>

namespace tandemfs {

ServerBroadcasts::ServerBroadcasts(uint32_t shard_epoch, HolderFunction list_holders,
                                   SendFunction send_frame)
    : last_id_(uint64_t{shard_epoch} << 32),
      list_holders_(std::move(list_holders)),
      send_frame_(std::move(send_frame)) {}

Status ServerBroadcasts::start_broadcast(uint32_t slot, const ResourceFrame& query) {
  if (broadcasts_.size() == kMaxBroadcastCount) {
    return make_error(EPROTO, fmt::format("more than {} pending broadcasts", kMaxBroadcastCount));
  }
  Broadcast broadcast{
      query.message.resource, slot, query.query_id, {query.value.begin(), query.value.end()}};
  if (!advance_broadcast(++last_id_, broadcast)) {
    broadcasts_.emplace(last_id_, std::move(broadcast));
  }
  return {};
}

void ServerBroadcasts::handle_answer(uint32_t slot, const ResourceFrame& answer) {
  const auto found = broadcasts_.find(answer.query_id);
  if (found == broadcasts_.end()) {
    return;
  }
  auto& [id, broadcast] = *found;
  if (broadcast.awaited_nodes) {
    broadcast.awaited_nodes->reset(slot);
  }
  broadcast.has_subscriber |= ByteReader(answer.value).read_struct<uint64_t>() != 0;
  if (advance_broadcast(id, broadcast)) {
    broadcasts_.erase(found);
  }
}

void ServerBroadcasts::drop_broadcasts(const NodeSet& slots) {
  std::erase_if(broadcasts_, [&](const auto& entry) { return slots[entry.second.sender_slot]; });
}

void ServerBroadcasts::repeat_notices(uint32_t slot) {
  for (const auto& [id, broadcast] : broadcasts_) {
    if (broadcast.awaited_nodes && broadcast.awaited_nodes->test(slot)) {
      send_notice(slot, id, broadcast);
    }
  }
}

void ServerBroadcasts::advance_broadcasts() {
  for (auto entry = broadcasts_.begin(); entry != broadcasts_.end();) {
    const bool has_ended = advance_broadcast(entry->first, entry->second);
    entry = has_ended ? broadcasts_.erase(entry) : std::next(entry);
  }
}

bool ServerBroadcasts::advance_broadcast(uint64_t id, Broadcast& broadcast) {
  std::optional<NodeSet> holders = list_holders_(broadcast.resource);
  if (!holders) {
    return false;
  }
  if (!broadcast.awaited_nodes) {
    broadcast.awaited_nodes = holders->reset(broadcast.sender_slot);
    for (uint32_t slot = 0; slot < kMaxNodeCount; ++slot) {
      if (holders->test(slot)) {
        send_notice(slot, id, broadcast);
      }
    }
  }
  *broadcast.awaited_nodes &= *holders;
  if (broadcast.awaited_nodes->any()) {
    return false;
  }
  const BroadcastTail tail{broadcast.query_id, broadcast.has_subscriber ? 1U : 0U};
  send_frame_(broadcast.sender_slot, LockFrameType::kBroadcastReply, {broadcast.resource},
              get_struct_bytes(tail));
  return true;
}

void ServerBroadcasts::send_notice(uint32_t slot, uint64_t id, const Broadcast& broadcast) {
  Bytes tail;
  append_struct(tail, id);
  append_bytes(tail, broadcast.argument);
  send_frame_(slot, LockFrameType::kBroadcastNotice, {broadcast.resource}, tail);
}

}  // namespace tandemfs
