#pragma once

#include "membership/election.h"

namespace tandemfs {

// The coordinator's writer of the view record. Changes are made to a draft and written in batches
// by compare-and-write, each of which also renews the coordinator's lease.
//
// A write is plain and a changed view is flushed afterwards, so that a slow flush cannot cost the
// coordinator its lease. A view may be announced before it is durable, because whatever loses it
// also changes the boot id. Only an admission must wait: the successor of a record with no active
// node does not wait for leases.
class ViewPublisher {
 public:
  // `draft` must have an epoch at least as high as any announced view of its boot id.
  ViewPublisher(ServerContext& context, const Predecessor& predecessor, const ViewRecord& draft);

  // Writes the record until a write fails. Evaluates to success if another lock server has
  // replaced the record, and to the error if the array has failed.
  Task<Status> write_records();
  // Waits for a view that is not durable yet, and flushes. Calls may be concurrent.
  Task<Status> flush_next_view();

  // The publisher maintains the epoch and the shards.
  ViewRecord& get_draft() { return draft_; }
  void request_write() { is_write_requested_.set(); }
  void request_flush() { is_flush_needed_.set(); }
  // Waits for a successful write that starts after the call. That write contains the draft's
  // current changes, and proves that no other coordinator had taken over before the call.
  Task<> commit_draft();

  // The latest record that is known to be durable; initially nullopt.
  const std::optional<ViewRecord>& get_durable_record() const { return durable_; }

  const ViewRecord& get_written_record() const { return written_; }

  // Of the latest successful write, or Instant::min().
  Instant get_write_start_time() const { return write_start_time_; }
  bool has_lease() const { return get_time() < lease_end_; }
  // Requires has_lease. A node's lease ends within one lease of the start of the latest successful
  // write, so a successor waits only that long after it has read the record.
  Duration get_grantable_lease() const {
    return apply_drift_margin(context_.timing.lease) - (get_time() - write_start_time_);
  }

 private:
  // Returns whether the draft has a new view.
  bool prepare_draft();

  ServerContext& context_;
  Bytes written_block_;
  ViewRecord written_;
  ViewRecord draft_;
  std::optional<ViewRecord> durable_;
  Instant write_start_time_ = Instant::min();
  Instant lease_end_ = Instant::min();
  Instant next_flush_time_ = Instant::min();
  Event is_write_requested_;
  Event is_flush_needed_;
  WaitQueue write_completions_;
};

}  // namespace tandemfs
