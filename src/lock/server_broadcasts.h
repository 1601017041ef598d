#pragma once

// The broadcasts of one shard. A broadcast ends when every other node that held its lock, in any
// mode, has answered it or no longer holds the lock. See "Broadcasts" in docs/lock-protocol.md.

#include <map>

#include "lock/shard_callbacks.h"

namespace tandemfs {

class ServerBroadcasts {
 public:
  static constexpr size_t kMaxBroadcastCount = 65536;

  // `list_holders` returns the holders in any mode.
  ServerBroadcasts(uint32_t shard_epoch, HolderFunction list_holders, SendFunction send_frame);

  // Fails with EPROTO if kMaxBroadcastCount are pending.
  Status start_broadcast(uint32_t slot, const ResourceFrame& query);
  void handle_answer(uint32_t slot, const ResourceFrame& answer);
  // Drops the broadcasts of the nodes, which repeat them after their next report.
  void drop_broadcasts(const NodeSet& slots);
  // Follows a report of the node, which may have missed notices.
  void repeat_notices(uint32_t slot);
  // Follows the opening of the shard, and the removal of a node's holds.
  void advance_broadcasts();

 private:
  struct Sender {
    uint32_t slot = 0;
    uint64_t query_id = 0;
  };
  struct Broadcast {
    ResourceId resource = 0;
    std::vector<Sender> senders;  // Several only for kMergeableBroadcast.
    Bytes argument;
    uint64_t predecessor_id = 0;           // Of a mergeable broadcast that must end first.
    std::optional<NodeSet> awaited_nodes;  // Unset until the notices have been sent.
    NodeSet subscribers;
  };
  using Broadcasts = std::map<uint64_t, Broadcast>;  // By id.

  // These return the next entry.
  Broadcasts::iterator advance_entry(Broadcasts::iterator entry);
  Broadcasts::iterator erase_broadcast(Broadcasts::iterator entry);
  // Returns whether the broadcast has ended.
  bool advance_broadcast(uint64_t id, Broadcast& broadcast);
  void send_notice(uint32_t slot, uint64_t id, const Broadcast& broadcast);

  // Ids start with the shard epoch, so none repeats after a change of the shard's owner.
  uint64_t last_id_;
  HolderFunction list_holders_;
  SendFunction send_frame_;
  Broadcasts broadcasts_;
  std::map<ResourceId, uint64_t> last_mergeable_ids_;  // Of broadcasts_.
};

}  // namespace tandemfs
