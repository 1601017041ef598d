#pragma once

#include <functional>

#include "membership/mark_store.h"
#include "net/network.h"

namespace tandemfs {

struct LockServerOptions {
  // If set, the server hands over its work and returns success once this task has finished.
  std::function<Task<>()> wait_for_stop_request;
  // If null, the server starts with no high-water mark, and saves none beyond its exit.
  MarkStore* mark_store = nullptr;
  // Limit on the memory of cached value blocks; the least recently used are dropped.
  uint64_t max_value_bytes = 512 * kMebibyte;
  // Further connections are closed at once. A node has one lock and one membership connection.
  size_t max_connection_count = 8 * size_t{kMaxNodeCount};
  // Called once, when the server accepts connections.
  std::function<void()> on_listening = [] {};
};

// Runs one lock-server process on `config.lock_servers[server_id]`: the membership server, the
// lock tables and the status service. Fails only for a permanent error, such as an address in
// use or a wrong cluster key. The task may be cancelled at any time.
Task<Status> run_lock_server(Network& network, ClusterConfig config, uint32_t server_id,
                             LockServerOptions options);

}  // namespace tandemfs
