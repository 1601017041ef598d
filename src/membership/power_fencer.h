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
  // of its admission or has been powered off, and at once if no power fence is configured.
  Task<> fence_node(uint32_t node_id);

 private:
  using ViewVersion = std::pair<uint64_t, uint32_t>;  // Boot id and epoch.

  // What the processes with one node id have reported in this term.
  struct NodeReport {
    std::optional<uint32_t> abandoned_join_token;
    // The newest view of a process that had no admission.
    ViewVersion unadmitted_view_version;
  };

  bool has_ended_admission(uint32_t node_id, ViewVersion expulsion_version) const;
  Task<bool> has_unmounted(uint32_t node_id);
  Task<Status> power_off_node(uint32_t node_id);

  ServerContext& context_;
  ViewPublisher& publisher_;
  std::array<NodeReport, kMaxNodeCount> reports_{};
};

}  // namespace tandemfs
