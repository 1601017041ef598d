#include "membership/final_heartbeat_keeper.h"

#include <spdlog/spdlog.h>

namespace tandemfs {
namespace {

// The fields of a Heartbeat that the power fence uses. They do not change with the wire protocol.
struct SavedHeartbeat {
  int64_t send_time_ns = 0;
  uint64_t instance = 0;
  uint32_t node_id = 0;
  uint32_t join_count = 0;
  PeerState state = PeerState::kIdleNode;
  uint32_t padding = 0;
  uint64_t incarnation = 0;
  MachineIdentity machine;
  Registration last_admission;
};

}  // namespace

FinalHeartbeatKeeper::FinalHeartbeatKeeper(MarkStore& store, PeerTable& peers,
                                           const MembershipTiming& timing)
    : store_(store), peers_(peers), retry_interval_(timing.flush_interval) {}

Task<> FinalHeartbeatKeeper::restore_heartbeats() {
  const Result<Bytes> bytes = co_await store_.load_final_heartbeats();
  if (bytes) {
    ByteReader reader(*bytes);
    while (const auto saved = reader.read_struct<SavedHeartbeat>()) {
      peers_.record_final_heartbeat({.send_time_ns = saved->send_time_ns,
                                     .state = saved->state,
                                     .instance = saved->instance,
                                     .id = saved->node_id,
                                     .join_count = saved->join_count,
                                     .incarnation = saved->incarnation,
                                     .machine = saved->machine,
                                     .last_admission = saved->last_admission});
    }
  } else {
    spdlog::warn("continuing without the nodes' final heartbeats: {}", bytes.error().to_string());
  }
  for (auto& [peer_id, peer] : peers_.get_peers()) {
    if (peer.is_lock_server()) {
      peers_.send_final_heartbeats(peer);
    }
  }
  scope_.spawn(save_heartbeats());
}

Task<> FinalHeartbeatKeeper::save_heartbeats() {
  for (bool has_failed = false;;) {
    co_await peers_.has_new_final_heartbeat.wait();
    peers_.has_new_final_heartbeat.reset();
    Bytes bytes;
    for (uint32_t node_id = 0; node_id < kMaxNodeCount; ++node_id) {
      for (const Heartbeat& heartbeat : peers_.list_final_heartbeats(node_id)) {
        append_struct(
            bytes, SavedHeartbeat{heartbeat.send_time_ns, heartbeat.instance, node_id,
                                  heartbeat.join_count, heartbeat.state, 0, heartbeat.incarnation,
                                  heartbeat.machine, heartbeat.last_admission});
      }
    }
    is_saving_ = true;
    const Status status = co_await store_.save_final_heartbeats(std::move(bytes));
    is_saving_ = false;
    if (!std::exchange(has_failed, !status) && !status) {
      spdlog::error("cannot save the nodes' final heartbeats, and retries: {}",
                    status.error().to_string());
    }
    if (!status) {
      co_await sleep_for(retry_interval_);
      peers_.has_new_final_heartbeat.set();
    }
  }
}

}  // namespace tandemfs
