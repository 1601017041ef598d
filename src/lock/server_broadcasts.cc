#include "lock/server_broadcasts.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/counter.h"
#include "lock/mergeable_broadcast.h"

namespace tandemfs {
namespace {

Counter sent_notices("lock.server.broadcast_notices");

Status check_pending_count(size_t count) {
  if (count > ServerBroadcasts::kMaxBroadcastCount) {
    return make_error(EPROTO, fmt::format("more than {} pending broadcasts",
                                          ServerBroadcasts::kMaxBroadcastCount));
  }
  return {};
}

}  // namespace

ServerBroadcasts::ServerBroadcasts(uint32_t shard_epoch, HolderFunction list_holders,
                                   SendFunction send_frame)
    : last_id_(uint64_t{shard_epoch} << 32),
      list_holders_(std::move(list_holders)),
      send_frame_(std::move(send_frame)) {}

Status ServerBroadcasts::start_broadcast(uint32_t slot, const ResourceFrame& query) {
  TRY(check_pending_count(broadcasts_.size() + 1));
  const Sender sender{slot, query.query_id};
  Broadcast broadcast{query.message.resource, {sender}, {query.value.begin(), query.value.end()}};
  if (std::ranges::equal(query.value, get_struct_bytes(kMergeableBroadcast))) {
    uint64_t& last_mergeable_id = last_mergeable_ids_[broadcast.resource];
    if (const auto last = broadcasts_.find(last_mergeable_id);
        last != broadcasts_.end() && !last->second.awaited_nodes) {
      last->second.senders.push_back(sender);
      return check_pending_count(last->second.senders.size());
    }
    broadcast.predecessor_id = std::exchange(last_mergeable_id, last_id_ + 1);
  }
  advance_entry(broadcasts_.emplace(++last_id_, std::move(broadcast)).first);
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
  if (ByteReader(answer.value).read_struct<uint64_t>() != 0) {
    broadcast.subscribers.set(slot);
  }
  if (advance_broadcast(id, broadcast)) {
    const ResourceId resource = broadcast.resource;
    erase_broadcast(found);
    if (const auto last = last_mergeable_ids_.find(resource); last != last_mergeable_ids_.end()) {
      advance_entry(broadcasts_.find(last->second));
    }
  }
}

ServerBroadcasts::Broadcasts::iterator ServerBroadcasts::erase_broadcast(
    Broadcasts::iterator entry) {
  if (const auto last = last_mergeable_ids_.find(entry->second.resource);
      last != last_mergeable_ids_.end() && last->second == entry->first) {
    last_mergeable_ids_.erase(last);
  }
  return broadcasts_.erase(entry);
}

void ServerBroadcasts::drop_broadcasts(const NodeSet& slots) {
  for (auto entry = broadcasts_.begin(); entry != broadcasts_.end();) {
    std::vector<Sender>& senders = entry->second.senders;
    std::erase_if(senders, [&](const Sender& sender) { return slots[sender.slot]; });
    entry = senders.empty() ? erase_broadcast(entry) : std::next(entry);
  }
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
    entry = advance_entry(entry);
  }
}

ServerBroadcasts::Broadcasts::iterator ServerBroadcasts::advance_entry(Broadcasts::iterator entry) {
  return advance_broadcast(entry->first, entry->second) ? erase_broadcast(entry) : std::next(entry);
}

bool ServerBroadcasts::advance_broadcast(uint64_t id, Broadcast& broadcast) {
  std::optional<NodeSet> holders = list_holders_(broadcast.resource);
  if (!holders || broadcasts_.contains(broadcast.predecessor_id)) {
    return false;
  }
  if (!broadcast.awaited_nodes) {
    if (broadcast.senders.size() == 1) {
      holders->reset(broadcast.senders.front().slot);
    }
    broadcast.awaited_nodes = holders;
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
  for (const Sender& sender : broadcast.senders) {
    const bool has_subscriber = NodeSet(broadcast.subscribers).reset(sender.slot).any();
    const BroadcastTail tail{sender.query_id, has_subscriber ? 1U : 0U};
    send_frame_(sender.slot, LockFrameType::kBroadcastReply, {broadcast.resource},
                get_struct_bytes(tail));
  }
  return true;
}

void ServerBroadcasts::send_notice(uint32_t slot, uint64_t id, const Broadcast& broadcast) {
  sent_notices.add();
  Bytes tail;
  append_struct(tail, id);
  append_bytes(tail, broadcast.argument);
  send_frame_(slot, LockFrameType::kBroadcastNotice, {broadcast.resource}, tail);
}

}  // namespace tandemfs
