#pragma once

// The lock role of a lock server: it routes the frames of each node's connection to the shard
// tables, and applies each view to them.
//
// Invariants:
// - A shard has a table only while the applied view names this server and this instance as its
//   owner. A new shard epoch or boot id starts from an empty table.
// - Each active node has at most one attached connection, the one with its highest sequence.
//   Lock frames of any other connection change nothing.
// - A node's holds outlive its connection and its expulsion. They are dropped only once a view
//   shows that its journal has been replayed.

#include "lock/expired_hold_sender.h"
#include "lock/lock_server.h"
#include "lock/shard_table.h"
#include "membership/view_tracker.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class LockService {
 public:
  LockService(ViewTracker& views, uint32_t server_id, uint64_t instance, Duration lease,
              const LockServerOptions& options, ExpiredHoldSender* hold_sender = nullptr);

  // Serves a connection for which accept_service returned Service::kLock, until it closes, is
  // idle for several leases or violates the protocol. The task must not outlive the service.
  Task<> serve_connection(std::unique_ptr<Stream> stream);

  LockServerStatus get_status() const;
  uint64_t get_received_message_count() const { return received_message_count_; }

 private:
  struct Connection;
  struct Session {
    Connection* connection = nullptr;
    uint64_t connection_sequence = 0;
  };

  Task<> follow_views();
  Task<> age_contention_counts();
  void apply_latest_view();
  bool owns_shard(const View& view, uint32_t shard_index) const;
  void pass_expired_holds(const View& view, uint32_t shard_index);
  void detach_nodes(const NodeSet& slots);

  Task<> close_when_idle(Connection& connection) const;
  Status handle_frame(Connection& connection, const Frame& frame);
  Status handle_admission(Connection& connection, ByteSpan payload);
  Status handle_file_lock_frame(Connection& connection, const Frame& frame);
  Status handle_expired_holds(ByteSpan payload);
  Status handle_report(Connection& connection, ByteSpan payload);
  // Returns null if the connection is not attached or the shard is not served in `epoch`.
  ShardTable* find_table(const Connection& connection, uint32_t shard_index, uint32_t epoch);

  ViewTracker& views_;
  uint32_t server_id_;
  uint64_t instance_;
  Duration lease_;
  ExpiredHoldSender* hold_sender_;
  View applied_view_;
  uint64_t received_message_count_ = 0;
  ShardContext context_;
  std::array<Session, kMaxNodeCount> sessions_{};
  std::array<std::unique_ptr<ShardTable>, kShardCount> tables_;
  TaskScope tasks_;
};

}  // namespace tandemfs
