#pragma once

// A lock server's state for one shard in one shard epoch: who holds each resource and who waits.
//
// Invariants:
// - The recorded mode of a node satisfies the mode that the node believes it holds, once the node
//   has reported. Messages in flight, or lost with a connection, only make the record stronger.
// - Nothing is granted, and no query answered, while a node that may hold a lock from an
//   earlier epoch has neither reported nor been recovered.
// - A node is sent nothing, and has no queued request, between the loss of a connection and its
//   next report. A report therefore never crosses a grant.
// - A holder with an outstanding revocation is granted nothing, so its release crosses no grant.
// - A stored value block is current: it came from a kShared or kExclusive holder, and no
//   kExclusive grant has been made since.
// - A request is coalesced only by a hold that was granted after the request arrived.

#include <boost/container/small_vector.hpp>

#include "lock/server_broadcasts.h"
#include "lock/server_change_summaries.h"
#include "lock/server_file_locks.h"
#include "lock/status.h"
#include "lock/value_cache.h"

namespace tandemfs {

// What the shards of one server share.
struct ShardContext {
  ValueCache values;
  uint64_t grant_count = 0;
  uint64_t revocation_count = 0;
};

class ShardTable {
 public:
  // `unreported_nodes` are the slots that may hold locks from an earlier epoch, and
  // `rejoining_nodes` those that may hold only file locks.
  ShardTable(ShardContext& context, uint32_t shard_index, uint32_t epoch, NodeSet unreported_nodes,
             NodeSet rejoining_nodes);
  ShardTable(const ShardTable&) = delete;
  ShardTable& operator=(const ShardTable&) = delete;
  ~ShardTable() { context_.values.erase_shard(shard_index_); }

  uint32_t get_epoch() const { return epoch_; }

  // Replaces the node's holds, and sends to it on `stream` until detach_nodes.
  void apply_report(uint32_t slot, Stream& stream, std::span<const ReportedHold> holds,
                    std::span<const FileLockMessage> file_locks);
  // Fails with EPROTO, and changes nothing, if the frame contradicts the node's recorded state.
  Status handle_frame(uint32_t slot, const ResourceFrame& frame);
  Status handle_file_lock_message(uint32_t slot, const FileLockMessage& message);
  ServerFileLocks& get_file_locks() { return file_locks_; }
  // Drops the requests and queries of the nodes, and keeps their holds.
  void detach_nodes(const NodeSet& slots);
  // Drops the holds of detached nodes whose journals need no replay. Only the file locks of
  // `released_slots`, a subset of `absent_slots`, expire.
  void drop_nodes(const NodeSet& slots, const NodeSet& absent_slots, const NodeSet& released_slots);

  void halve_contention_counts() {
    for (ContendedResource& resource : contended_resources_) {
      resource.revocation_count /= 2;
    }
  }
  void add_to_status(LockServerStatus& status) const;

 private:
  struct Holder {
    uint16_t slot = 0;
    LockMode mode = LockMode::kNone;
    bool is_revoked : 1 = false;
    bool has_sole_holder_notice : 1 = false;
  };
  using Holders = boost::container::small_vector<Holder, 2>;

  struct Request {
    uint16_t slot = 0;
    LockMode mode = LockMode::kNone;
    bool accepts_exclusive = false;
    uint32_t initial_conflict_count = 0;
    uint32_t initial_exclusive_grant_count = 0;
    Instant queue_time;
    std::string overwrite_key;
  };
  struct Query {
    uint32_t slot = 0;
    uint64_t query_id = 0;
  };
  struct Queue {
    boost::container::small_vector<Request, 2> requests;  // FIFO, at most one for each node.
    std::vector<Query> queries;           // Sole-holder queries, at most one for each node.
    std::vector<Query> snapshot_queries;  // Likewise.
    // How often the head was found blocked by a kShared or kExclusive holder.
    uint32_t conflict_count = 0;
    uint32_t exclusive_grant_count = 0;
  };

  Status handle_request(ResourceId resource, Request request);
  Status handle_release(uint32_t slot, ResourceId resource, LockMode mode, ByteSpan value);
  Status handle_overwrite(uint32_t slot, ResourceId resource, std::string_view key);
  void handle_query(uint32_t slot, const ResourceFrame& frame);

  bool is_open() const;
  std::optional<NodeSet> list_holders(LockMode required_mode, ResourceId resource) const;
  static Holder* find_holder(Holders& holders, uint32_t slot);
  static bool is_grantable(const Holders& holders, uint32_t slot, LockMode mode);
  static bool has_exclusive_holder(const Holders& holders);
  Holder& find_or_add_holder(Holders& holders, uint32_t slot);
  bool is_exclusive_holder(uint32_t slot, ResourceId resource);
  void erase_holds(const NodeSet& slots);

  void process_all_queues();
  void process_queue(ResourceId resource);
  void grant_lock(ResourceId resource, Holders& holders, const Request& request,
                  std::span<const Request> later_requests, bool was_contended);
  void revoke_conflicting_holds(ResourceId resource, Holders& holders, Queue& queue);
  void answer_queries(ResourceId resource, const Holders& holders, Queue& queue);
  void send_lengths(uint32_t slot, const ResourceFrame& query);
  void send_snapshot(ResourceId resource, const Query& query);
  void send_notices(ResourceId resource, Holders& holders, const Queue& queue);
  void record_revocation(ResourceId resource);
  void send_file_lock_reply(uint32_t slot, const FileLockMessage& reply);
  void send_message(uint32_t slot, LockFrameType type, LockMessage message, ByteSpan tail = {});

  ShardContext& context_;
  uint32_t shard_index_;
  uint32_t epoch_;
  NodeSet unreported_nodes_;
  NodeSet nodes_with_holds_;  // A superset, which spares a new node the scan of holders_.
  std::array<Stream*, kMaxNodeCount> streams_{};  // Null unless reported on a live connection.
  boost::unordered_flat_map<ResourceId, Holders> holders_;  // No empty element.
  boost::unordered_flat_map<ResourceId, Queue> queues_;     // No empty element.
  ServerBroadcasts broadcasts_{
      epoch_, std::bind_front(&ShardTable::list_holders, this, LockMode::kReference),
      std::bind_front(&ShardTable::send_message, this)};
  ServerFileLocks file_locks_;
  ServerChangeSummaries change_summaries_{
      epoch_, std::bind_front(&ShardTable::list_holders, this, LockMode::kShared),
      std::bind_front(&ShardTable::send_message, this)};
  // Direct-mapped majority-vote counters, which find the most revoked resources in fixed memory.
  std::array<ContendedResource, 16> contended_resources_{};
};

}  // namespace tandemfs
