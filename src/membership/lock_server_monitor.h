#pragma once

#include "membership/view_publisher.h"

namespace tandemfs {

// Maintains the draft's set of live lock servers. Dropping a server is always safe, because the
// new owners of its shards rebuild them from the nodes' reports, so no lease is waited for.
class LockServerMonitor {
 public:
  LockServerMonitor(ServerContext& context, ViewPublisher& publisher)
      : context_(context), publisher_(publisher) {}

  void update_live_servers();

 private:
  // Returns the instance that should own the shards of `server_id`, or 0.
  uint64_t select_instance(uint32_t server_id, uint64_t current_instance);

  ServerContext& context_;
  ViewPublisher& publisher_;
  // The listening time until which each server stays in the view without a connection.
  std::array<Duration, kMaxLockServerCount> grace_ends_{};
};

}  // namespace tandemfs
