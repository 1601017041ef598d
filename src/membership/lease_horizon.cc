// A lease ends within one lease of the start of its grantor's latest successful write of the view
// record (ViewPublisher::get_grantable_lease). A restart of the block server may have lost the last
// writes, so the record does not show who made them. Every lock server must therefore report its
// own, after it has left the earlier boot. A server's clock that has stopped only lowers that age.

#include "membership/lease_horizon.h"

namespace tandemfs {

Instant compute_reported_lease_horizon(ServerContext& context, const Predecessor& predecessor,
                                       Duration local_write_age) {
  const std::optional<ViewRecord>& record = predecessor.record;
  const uint64_t boot_id = context.array.get_boot_id();
  if (!record || record->view.boot_id == boot_id || record->has_stale_leases != 0 ||
      record->settings != context.settings) {
    return predecessor.lease_horizon;
  }
  const auto& instances = record->view.lock_server_instances;
  ServerMask reported_mask =
      instances[context.server_id] == context.instance ? get_server_bit(context.server_id) : 0;
  Duration write_age = local_write_age;
  for (const auto& [peer_id, peer] : context.peers.get_peers()) {
    const Heartbeat& heartbeat = peer.heartbeat;
    if (!peer.is_lock_server()) {
      continue;
    }
    write_age = std::min(write_age, Duration(heartbeat.record_write_age_ns));
    if (heartbeat.instance == instances[heartbeat.id] &&
        heartbeat.mark_report.attached_boot_id == boot_id) {
      reported_mask |= get_server_bit(heartbeat.id);
    }
  }
  if (std::cmp_not_equal(std::popcount(reported_mask), context.settings.lock_server_count)) {
    return predecessor.lease_horizon;
  }
  write_age = std::clamp(write_age, Duration::zero(), context.timing.lease);
  return std::min(predecessor.lease_horizon, get_time() + context.timing.lease - write_age);
}

}  // namespace tandemfs
