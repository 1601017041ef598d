#include "membership/lock_server_monitor.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {
Counter drop_counter("membership.lock_server_drops");
}  // namespace

void LockServerMonitor::update_live_servers() {
  for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
    uint64_t& instance = publisher_.get_draft().view.lock_server_instances[server_id];
    const uint64_t selected =
        server_id == context_.server_id ? context_.instance : select_instance(server_id, instance);
    if (selected == instance) {
      continue;
    }
    if (selected == 0) {
      drop_counter.add();
      spdlog::warn("dropping lock server {}: disconnected, silent or cut off from most nodes",
                   server_id);
    } else {
      spdlog::info("adding lock server {} with instance {:016x}", server_id, selected);
    }
    instance = selected;
    publisher_.request_write();
  }
}

uint64_t LockServerMonitor::select_instance(uint32_t server_id, uint64_t current_instance) {
  const Duration now = context_.peers.get_listening_time();
  uint64_t selected = 0;
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (!peer.is_lock_server() || peer.heartbeat.id != server_id || !peer.reachable_time) {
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
