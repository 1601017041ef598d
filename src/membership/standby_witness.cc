#include "membership/standby_witness.h"

#include <utility>

namespace tandemfs {
namespace {

constexpr int kHoldDownFactor = 60;  // Of MembershipTiming::standby_timeout.

}  // namespace

StandbyWitness::StandbyWitness(const ClusterConfig& config, PeerTable& peers)
    : expects_standby_(config.second_block_server.has_value()),
      timing_{config.lease},
      peers_(peers) {}

Task<> StandbyWitness::watch_owner(BlockClient& owner, uint64_t volume_id) {
  volume_id_ = volume_id;
  if (std::exchange(owner_boot_id_, owner.get_boot_id()) != owner.get_boot_id()) {
    owner_start_time_ = write_stall_start_time_ = peers_.get_listening_time();
    slowness_start_time_.reset();
    fault_ = OwnerFault::kNone;
  }
  if (const auto previous = std::exchange(owner_endpoint_, owner.get_endpoint());
      previous && previous != owner_endpoint_) {
    hold_down_end_time_ = owner_start_time_ + kHoldDownFactor * timing_.standby_timeout;
  }
  while (true) {
    const Duration send_time = peers_.get_listening_time();
    if (!co_await owner.confirm_registration()) {
      co_return;
    }
    owner_reply_time_ = peers_.get_listening_time();
    // Above this round trip, no coordinator can keep its lease.
    if (owner_reply_time_ - send_time < timing_.standby_timeout / 4) {
      slowness_start_time_.reset();
    } else if (!slowness_start_time_) {
      slowness_start_time_ = send_time;
    }
    co_await sleep_for(timing_.standby_poll_interval);
  }
}

void StandbyWitness::set_version_refused(bool is_refused) {
  if (std::exchange(is_version_refused_, is_refused)) {
    owner_reply_time_ = peers_.get_listening_time();
  }
}

void StandbyWitness::update_fault(const HighWaterMark& mark, Duration term_age) {
  if (!expects_standby_) {
    return;
  }
  const Duration now = peers_.get_listening_time();
  // Each flush of a coordinator raises the mark.
  if (std::exchange(mark_, mark) != mark || !has_recent_term(term_age)) {
    write_stall_start_time_ = now;
  }
  fault_ = find_fault(now);
  if (fault_ != OwnerFault::kNone && now < hold_down_end_time_) {
    hold_down_end_time_ = now + kHoldDownFactor * timing_.standby_timeout;
    fault_ = fault_ == OwnerFault::kUnreachableForMostNodes ? fault_ : OwnerFault::kNone;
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
      .owner_fault = fault_,
      .volume_id = volume_id_,
      .mark = mark,
      .standby = get_recent_query()};
  send_membership_message(*peer.stream, MembershipMessage::kStandbyReport, report);
}

bool StandbyWitness::has_recent_term(Duration local_term_age) {
  return local_term_age < timing_.standby_timeout ||
         std::ranges::any_of(
             peers_.get_peers(),
             [this](const auto& entry) {
               const Peer& peer = entry.second;
               return peer.is_lock_server() &&
                      peers_.has_heartbeat_within(peer, timing_.recent_heartbeat_age) &&
                      Duration(peer.heartbeat.term_age_ns) < timing_.standby_timeout;
             });
}

OwnerFault StandbyWitness::find_unreachability(Duration now) {
  int balance = 0;
  Duration max_silence{};
  bool do_all_reach_standby = true;
  for (const auto& [peer_id, peer] : peers_.get_peers()) {
    if (peer.is_node() && peers_.has_heartbeat_within(peer, timing_.recent_heartbeat_age)) {
      const Duration silence =
          std::min(Duration(peer.heartbeat.owner_silence_ns), now - owner_start_time_);
      balance += silence >= timing_.standby_timeout * 3 / 2 ? 1 : -1;
      max_silence = std::max(max_silence, silence);
      do_all_reach_standby &= peer.heartbeat.reaches_standby_host != 0;
    }
  }
  if (balance > 0) {
    return OwnerFault::kUnreachableForMostNodes;
  }
  return do_all_reach_standby && max_silence >= get_partial_fault_timeout(timing_)
             ? OwnerFault::kUnreachableForSomeNodes
             : OwnerFault::kNone;
}

OwnerFault StandbyWitness::find_fault(Duration now) {
  if (const OwnerFault fault = find_unreachability(now); fault != OwnerFault::kNone) {
    return fault;
  }
  const Duration timeout = get_partial_fault_timeout(timing_);
  if (now - write_stall_start_time_ >= timeout) {
    return OwnerFault::kUnwritable;
  }
  return owner_reply_time_ - slowness_start_time_.value_or(owner_reply_time_) >= timeout
             ? OwnerFault::kSlow
             : OwnerFault::kNone;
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
