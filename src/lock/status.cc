#include "lock/status.h"

#include <fmt/chrono.h>

#include <set>

#include "base/gauge.h"
#include "lock/lock_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

// The only frame of the status service: StatusHeader, View, MemberReport entries, then
// ContendedResource entries.
constexpr uint16_t kStatusFrameType = 1;

constexpr Duration kVerificationInterval = std::chrono::seconds(2);

struct StatusHeader {
  uint64_t server_id = 0;
  uint64_t instance = 0;
  LockCounts counts;
  uint64_t member_count = 0;
  uint32_t responsive_node_count = 0;
  uint32_t has_coordinator_lease = 0;
  uint64_t refusing_node = 0;  // kMaxNodeCount for none.
  uint64_t is_image_refused = 0;
  FixedText<512> mark_problem;  // Empty for none.
  ProgramVersion program_version = get_program_version();
};

Gauge shard_gauge("lock.server.shards");
Gauge rebuilding_shard_gauge("lock.server.rebuilding_shards");
Gauge lock_gauge("lock.server.locks");
Gauge waiter_gauge("lock.server.waiters");
Gauge cached_byte_gauge("lock.server.cached_bytes");

Result<LockServerStatus> decode_status(const Frame& frame) {
  ByteReader reader(frame.payload);
  const auto header = reader.read_struct<StatusHeader>();
  if (frame.type != kStatusFrameType || !header || header->server_id >= kMaxLockServerCount) {
    return make_error(EPROTO, "lock server status has a malformed header");
  }
  const View view = TRY(read_view(reader));
  LockServerStatus status{.server_id = static_cast<uint32_t>(header->server_id),
                          .instance = header->instance,
                          .view = view,
                          .counts = header->counts,
                          .responsive_node_count = header->responsive_node_count,
                          .has_coordinator_lease = header->has_coordinator_lease != 0,
                          .program_version = header->program_version};
  if (header->refusing_node < kMaxNodeCount) {
    status.refusing_node = header->refusing_node;
  }
  if (std::string message = header->mark_problem.to_string(); !message.empty()) {
    status.mark_problem = {header->is_image_refused != 0, std::move(message)};
  }
  while (status.members.size() < header->member_count) {
    const auto member = reader.read_struct<MemberReport>();
    if (!member || member->node_id >= kMaxNodeCount) {
      return make_error(EPROTO, "lock server status has a malformed member list");
    }
    status.members.push_back(*member);
  }
  while (!reader.empty()) {
    const auto resource = reader.read_struct<ContendedResource>();
    if (!resource || status.contended_resources.size() == kMaxContendedResourceCount) {
      return make_error(EPROTO, "lock server status has a malformed resource list");
    }
    status.contended_resources.push_back(*resource);
  }
  return status;
}

Task<> query_with_timeout(Network& network, Endpoint endpoint, Duration timeout,
                          Result<LockServerStatus>& reply) {
  reply = (co_await run_with_timeout(query_lock_server(network, endpoint), timeout))
              .value_or(make_error(ETIMEDOUT,
                                   fmt::format("no reply from {} within {}", endpoint.to_string(),
                                               duration_cast<std::chrono::milliseconds>(timeout))));
}

}  // namespace

void set_lock_gauges(const LockCounts& counts) {
  shard_gauge.set(counts.shard_count);
  rebuilding_shard_gauge.set(counts.rebuilding_shard_count);
  lock_gauge.set(counts.lock_count);
  waiter_gauge.set(counts.waiter_count);
  cached_byte_gauge.set(counts.value_bytes);
}

void send_lock_server_status(Stream& stream, const LockServerStatus& status) {
  const MarkProblem problem = status.mark_problem.value_or(MarkProblem{});
  Bytes body;
  append_struct(
      body, StatusHeader{status.server_id, status.instance, status.counts, status.members.size(),
                         status.responsive_node_count, status.has_coordinator_lease ? 1U : 0U,
                         status.refusing_node.value_or(kMaxNodeCount),
                         problem.is_image_refused ? 1U : 0U, FixedText<512>(problem.message)});
  append_struct(body, status.view);
  for (const MemberReport& member : status.members) {
    append_struct(body, member);
  }
  for (const ContendedResource& resource : status.contended_resources) {
    append_struct(body, resource);
  }
  send_frame(stream, kStatusFrameType, body);
}

Task<Result<LockServerStatus>> query_lock_server(Network& network, Endpoint endpoint) {
  const auto stream =
      CO_TRY(co_await connect_to_service(network, std::move(endpoint), Service::kStatus));
  const Frame frame = CO_TRY(co_await receive_frame(*stream));
  co_return decode_status(frame);
}

Task<std::vector<Result<LockServerStatus>>> query_all_lock_servers(Network& network,
                                                                   const ClusterConfig& config,
                                                                   Duration timeout) {
  std::vector<Result<LockServerStatus>> replies(config.lock_servers.size());
  TaskScope scope;
  for (size_t id = 0; id < replies.size(); ++id) {
    scope.spawn(query_with_timeout(network, config.lock_servers[id], timeout, replies[id]));
  }
  co_await scope.join();
  co_return replies;
}

Status check_server_id(const ClusterConfig& config, size_t index, const LockServerStatus& status) {
  if (status.server_id != index) {
    return make_error(EINVAL,
                      fmt::format("entry {} of lock_servers is {}, but that is lock server {}; the "
                                  "order must be the same on every machine",
                                  index, config.lock_servers[index].to_string(), status.server_id));
  }
  return {};
}

Task<Status> verify_server_ids(Network& network, ClusterConfig config) {
  std::set<size_t> verified_ids;
  while (verified_ids.size() < config.lock_servers.size()) {
    const auto replies = co_await query_all_lock_servers(network, config, kVerificationInterval);
    for (size_t index = 0; index < replies.size(); ++index) {
      if (replies[index] && verified_ids.insert(index).second) {
        CO_TRY(check_server_id(config, index, *replies[index]));
      }
    }
    co_await sleep_for(kVerificationInterval);
  }
  co_return Status();
}

}  // namespace tandemfs
