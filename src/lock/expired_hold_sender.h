#pragma once

// Passes the expired file locks of a shard to its next server. There is one attempt: a lock that
// does not arrive is lost, which is safe.

#include "lock/file_lock_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class ExpiredHoldSender {
 public:
  ExpiredHoldSender(Network& network, const ClusterConfig& config)
      : network_(network), config_(config) {}

  // `view` must have started the shard's next epoch.
  void send_holds(const View& view, uint32_t shard_index,
                  const std::vector<std::vector<ExpiredHold>>& holds_by_owner);
  Task<> wait_until_sent() { co_await tasks_.join(); }

 private:
  Task<> run_transfer(View view, uint32_t server_id, std::vector<Bytes> payloads);
  Task<Status> send_frames(const View& view, uint32_t server_id, std::span<const Bytes> payloads);

  Network& network_;
  const ClusterConfig& config_;
  TaskScope tasks_;
};

}  // namespace tandemfs
