#include "membership/messages.h"

#include <fmt/format.h>

#include "membership/timing.h"

namespace tandemfs {

Status validate_cluster_config(const ClusterConfig& config) {
  if (config.lock_servers.empty() || config.lock_servers.size() > kMaxLockServerCount) {
    return make_error(EINVAL, fmt::format("{} lock servers are configured; expected 1 to {}",
                                          config.lock_servers.size(), kMaxLockServerCount));
  }
  if (config.lease < std::chrono::milliseconds(10) || config.lease > std::chrono::hours(1)) {
    return make_error(EINVAL, fmt::format("lease is {} ms; expected 10 ms to 1 hour",
                                          to_milliseconds(config.lease)));
  }
  return {};
}

Error make_settings_error(const SharedSettings& local, const SharedSettings& coordinator) {
  return {
      EINVAL,
      fmt::format("this process has a lease of {} ms and {} lock servers, but the coordinator "
                  "has {} ms and {}",
                  to_milliseconds(Duration(local.lease_ns)), local.lock_server_count,
                  to_milliseconds(Duration(coordinator.lease_ns)), coordinator.lock_server_count)};
}

Error make_duplicate_id_error(bool is_node, uint32_t id) {
  return {EEXIST, fmt::format("{} id {} is in use by another live process",
                              is_node ? "node" : "lock server", id)};
}

Error make_incarnation_error() {
  return {ESTALE,
          "the volume has been replaced by a restored backup since this node started; mount again"};
}

std::optional<Error> get_refusal(const Heartbeat& heartbeat, const HeartbeatReply& reply) {
  switch (reply.outcome) {
    case HeartbeatOutcome::kDuplicateId:
      return make_duplicate_id_error(heartbeat.is_from_node(), heartbeat.id);
    case HeartbeatOutcome::kSettingsMismatch:
      return make_settings_error(heartbeat.settings, reply.settings);
    case HeartbeatOutcome::kNodeIdOutOfRange:
      return Error{EINVAL, fmt::format("node id {} is out of range: the volume has {} slots",
                                       heartbeat.id, reply.slot_count)};
    case HeartbeatOutcome::kOtherIncarnation:
      return make_incarnation_error();
    default:
      return std::nullopt;
  }
}

Task<Result<AdmissionReport>> receive_admission_report(Stream& stream) {
  const ByteSpan bytes = CO_TRY(co_await stream.receive(sizeof(AdmissionReport)));
  const AdmissionReport report = *ByteReader(bytes).read_struct<AdmissionReport>();
  if (report.node_id >= kMaxNodeCount) {
    co_return make_error(EPROTO, fmt::format("node id {} is out of range", report.node_id));
  }
  co_return report;
}

}  // namespace tandemfs
