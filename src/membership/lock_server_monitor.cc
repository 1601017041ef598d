#include "membership/lock_server_monitor.h"

namespace tandemfs {

void LockServerMonitor::update_live_servers() {
  // A coordinator that hears few of the members is probably the one that is cut off, and is about
  // to be replaced. If the members are dead instead, moved shards would wait for their recovery.
  const bool may_drop_servers = !is_isolated(context_.peers.count_responsive_nodes(),
                                             publisher_.get_draft().count_active_nodes());
  for (uint32_t server_id = 0; server_id < context_.settings.lock_server_count; ++server_id) {
    uint64_t& instance = publisher_.get_draft().view.lock_server_instances[server_id];
    const uint64_t selected =
        server_id == context_.server_id ? context_.instance : select_instance(server_id, instance);
    if (selected != instance &&
        (selected != 0 || may_drop_servers || context_.peers.is_handing_over(instance))) {
      instance = selected;
      publisher_.request_write();
    }
  }
}

uint64_t LockServerMonitor::select_instance(uint32_t server_id, uint64_t current_instance) {
  if (context_.peers.has_broken_link(server_id)) {
    return 0;
  }
  const Duration now = context_.peers.get_listening_time();
  uint64_t selected = 0;
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (!peer.is_lock_server() || peer.heartbeat.id != server_id || !peer.reachable_time) {
      continue;
    }
    if (peer.heartbeat.is_handing_over()) {
      grace_ends_[server_id] = {};
      continue;
    }
    const Duration deadline = *peer.reachable_time + context_.timing.peer_timeout;
    if (now < deadline && (selected == 0 || peer.heartbeat.instance == current_instance)) {
      selected = peer.heartbeat.instance;
      grace_ends_[server_id] = std::min(deadline, now + context_.timing.reconnect_grace);
    }
  }
  return selected == 0 && now < grace_ends_[server_id] ? current_instance : selected;
}

}  // namespace tandemfs
