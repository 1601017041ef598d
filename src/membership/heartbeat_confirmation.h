#pragma once

#include <optional>

#include "membership/messages.h"

namespace tandemfs {

// Finds the latest heartbeat of one admission that is *confirmed*: a write of the view record that
// started after its arrival has succeeded. Every successor then waits a lease from that arrival.
// Unlike the coordinator's own lease, this holds even if the coordinator's clock has been stopped.
class HeartbeatConfirmation {
 public:
  // Requires that the node's lease has been extended for `heartbeat`. The counts are the
  // ViewRecord::write_count of the latest write that has started, and that has succeeded.
  void record_heartbeat(const Heartbeat& heartbeat, uint64_t started_count,
                        uint64_t written_count) {
    if (pending_ && written_count > pending_->started_count) {
      confirmed_send_time_ns_ = pending_->send_time_ns;
      pending_.reset();
    }
    if (!pending_) {
      pending_ = {heartbeat.send_time_ns, started_count};
    }
  }

  // By the node's clock, or kNoSendTime.
  int64_t get_confirmed_send_time_ns() const { return confirmed_send_time_ns_; }

 private:
  struct PendingHeartbeat {
    int64_t send_time_ns;
    uint64_t started_count;
  };

  std::optional<PendingHeartbeat> pending_;
  int64_t confirmed_send_time_ns_ = kNoSendTime;
};

}  // namespace tandemfs
