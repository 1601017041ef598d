#pragma once

#include <array>

#include "lock/lock_types.h"
#include "membership/mark_keeper.h"
#include "membership/member_report.h"
#include "membership/view.h"
#include "net/network.h"

namespace tandemfs {

// The size of one lock server's tables, and its activity since it started.
struct LockCounts {
  uint64_t connected_node_count = 0;
  uint64_t shard_count = 0;
  uint64_t rebuilding_shard_count = 0;  // Shards that wait for reports and grant nothing.
  uint64_t lock_count = 0;              // Resources with a holder or a waiter.
  uint64_t waiter_count = 0;
  uint64_t value_count = 0;
  uint64_t value_bytes = 0;
  uint64_t received_message_count = 0;
  uint64_t grant_count = 0;
  uint64_t revocation_count = 0;
};

struct ContendedResource {
  ResourceId resource = 0;
  uint64_t revocation_count = 0;  // A lower bound, which is halved every 30 s.
  uint64_t waiter_count = 0;
};

inline constexpr size_t kMaxContendedResourceCount = 10;

struct LockServerStatus {
  uint32_t server_id = 0;
  uint64_t instance = 0;  // Equals the view's entry for `server_id` once the server is live.
  View view;
  LockCounts counts;
  // At most kMaxContendedResourceCount, in descending order of revocation_count.
  std::vector<ContendedResource> contended_resources;
  std::vector<MemberReport> members;
  uint32_t responsive_node_count = 0;  // Includes the nodes that wait for admission.
  bool has_coordinator_lease = false;
  std::optional<uint32_t> refusing_node;  // See MembershipServer::find_refusing_node.
  std::optional<MarkProblem> mark_problem;
  ProgramVersion program_version;  // Only the client gets it.
};

// Fails if `status`, the reply from config.lock_servers[index], has another id than `index`.
Status check_server_id(const ClusterConfig& config, size_t index, const LockServerStatus& status);

// Queries the lock servers until each has answered once, or one fails check_server_id.
Task<Status> verify_server_ids(Network& network, ClusterConfig config);

// Publishes the sizes among `counts` as metrics.
void set_lock_gauges(const LockCounts& counts);

// The server's reply to a connection for Service::kStatus.
void send_lock_server_status(Stream& stream, const LockServerStatus& status);

// Has no timeout of its own; use run_with_timeout.
Task<Result<LockServerStatus>> query_lock_server(Network& network, Endpoint endpoint);

// Queries all lock servers at once, each with `timeout`. The index is the server's id.
Task<std::vector<Result<LockServerStatus>>> query_all_lock_servers(Network& network,
                                                                   const ClusterConfig& config,
                                                                   Duration timeout);

}  // namespace tandemfs
