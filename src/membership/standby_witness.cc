#include "membership/standby_witness.h"

#include <utility>

namespace tandemfs {

StandbyWitness::StandbyWitness(const ClusterConfig& config, PeerTable& peers)
    : expects_standby_(config.second_block_server.has_value()),
      timing_{config.lease},
      peers_(peers) {}

Task<> StandbyWitness::watch_owner(BlockClient& owner, uint64_t volume_id) {
  volume_id_ = volume_id;
  while (co_await owner.confirm_registration()) {
    owner_reply_time_ = peers_.get_listening_time();
    co_await sleep_for(timing_.standby_poll_interval);
  }
}

void StandbyWitness::set_version_refused(bool is_refused) {
  if (std::exchange(is_version_refused_, is_refused)) {
    owner_reply_time_ = peers_.get_listening_time();
  }
}

void StandbyWitness::answer_query(Peer& peer, const StandbyQuery& query,
                                  const HighWaterMark& mark) {
  const Duration now = peers_.get_listening_time();
  peer.heartbeat_time = now;
  if (is_version_refused_) {
    owner_reply_time_ = now;
  }
  if (!query.address.to_string().empty()) {
    latest_query_ = query;
    latest_query_time_ = now;
  }
  const StandbyReport report{
      .owner_silence_ns = expects_standby_ ? (now - owner_reply_time_).count() : -1,
      .are_nodes_cut_off = are_nodes_cut_off() ? 1U : 0U,
      .volume_id = volume_id_,
      .mark = mark,
      .standby = get_recent_query()};
  send_membership_message(*peer.stream, MembershipMessage::kStandbyReport, report);
}

bool StandbyWitness::are_nodes_cut_off() {
  int balance = 0;
  for (const auto& [peer_id, peer] : peers_.get_peers()) {
    if (peer.is_node() && peers_.has_heartbeat_within(peer, timing_.recent_heartbeat_age)) {
      balance += peer.heartbeat.is_cut_off_from_owner != 0 ? 1 : -1;
    }
  }
  return balance > 0;
}

bool StandbyWitness::is_standby_missing() {
  const StandbyQuery query = get_recent_query();
  return expects_standby_ &&
         (query.address.to_string().empty() || !query.obstacle.to_string().empty());
}

StandbyQuery StandbyWitness::get_recent_query() {
  return peers_.get_listening_time() - latest_query_time_ < timing_.standby_timeout / 2
             ? latest_query_
             : StandbyQuery();
}

}  // namespace tandemfs
