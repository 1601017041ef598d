#pragma once

#include "membership/view_publisher.h"

namespace tandemfs {

// Applies ServerContext::power_fence to expelled nodes, during one term of the coordinator.
class PowerFencer {
 public:
  PowerFencer(ServerContext& context, ViewPublisher& publisher)
      : context_(context), publisher_(publisher) {}

  // Requires a compatible heartbeat whose node id is below the slot count.
  void handle_heartbeat(const Heartbeat& heartbeat);

  // Requires that the node is not active in the written view. Returns once it has reported the end
  // of its admission or has been powered off, and at once if no power fence is configured and the
  // admission relies on none. `confirmed_send_time_ns` is that of the admission's
  // HeartbeatConfirmation in this term. Evaluates to whether it has been powered off or unmounted.
  Task<bool> fence_node(uint32_t node_id, int64_t confirmed_send_time_ns);
  // The same for an admission to an earlier incarnation of the volume, which the restored view
  // record may omit. Returns at once unless the final heartbeats show one that has not ended.
  Task<> fence_earlier_incarnation(uint32_t node_id);

  bool is_configured() const { return context_.power_fence.power_off != nullptr; }
  // Whether the node's latest admission relies on a power fence that this coordinator lacks.
  bool is_missing_for(uint32_t node_id) const {
    return relies_on_power_fence(node_id) && !is_configured();
  }

 private:
  using ViewVersion = std::pair<uint64_t, uint32_t>;  // Boot id and epoch.

  struct EndedAdmission {
    uint32_t join_token = 0;
    bool may_trust_lease = false;
    Instant confirmed_send_time;
  };

  // The heartbeats of one process without an admission, since it has known a view of this term.
  // Times are those of its machine's clock.
  struct UnadmittedProcess {
    uint64_t instance = 0;
    ViewVersion view_version;
    Instant first_send_time;
    Instant last_send_time;
    MachineIdentity machine;
  };

  // What the processes with one node id have reported in this term.
  struct NodeReport {
    std::optional<uint32_t> abandoned_join_token;
    UnadmittedProcess unadmitted_process;
  };

  bool relies_on_power_fence(uint32_t node_id) const {
    return publisher_.get_draft().node_flags[node_id].relies_on_power_fence != 0;
  }
  bool has_reported_abandonment(uint32_t node_id, uint32_t join_token) const;
  bool is_successor_on_same_machine(uint32_t node_id, uint32_t join_token) const;
  bool has_trusted_lease_ended(uint32_t node_id, const EndedAdmission& admission) const;
  Task<bool> fence_admission(uint32_t node_id, EndedAdmission admission);
  Task<bool> has_unmounted(uint32_t node_id);
  Task<Status> power_off_node(uint32_t node_id);

  ServerContext& context_;
  ViewPublisher& publisher_;
  // Every view of this term is newer.
  const ViewVersion inherited_view_version_{publisher_.get_draft().view.boot_id,
                                            publisher_.get_draft().view.epoch};
  std::array<NodeReport, kMaxNodeCount> reports_{};
};

}  // namespace tandemfs
