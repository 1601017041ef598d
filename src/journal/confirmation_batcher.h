#pragma once

// Confirms a session's registration for its callers, in few packets where packets are dear.
//
// On a slow network or a saturated array, callers are confirmed in batches, one at a time. A caller
// needs about ten confirmations in a row, so the next batch waits briefly for the callers that the
// last one has released. On a saturated array, a busy node's records also wait for the next batch,
// and replace its ping. See journal/shared-pings.md.
//
// Proof. A caller enters a batch before that starts, so the batch's request is sent after the call
// began. That request is a ping, or the write of a record that was still open at the start.
// - The block server admits the write only while the session's registration is current, and a
//   reassignment of its locks follows a fence or a restart. The journal, the connection and this
//   object belong to one session, so no write of another admission counts.
// - A record is durable only after a FUA write of new bytes, which cannot be elided and therefore
//   has reached the device. A server that has been replaced cannot complete such a write.
// Nothing else counts: an earlier record may have been admitted before the call began, and a flush
// or a plain write need not change the device. Clocks only choose between the two proofs.

#include "block/block_client.h"
#include "journal/journal.h"

namespace tandemfs {

class ConfirmationBatcher {
 public:
  // `journal` writes through `client`. Both outlive this object.
  ConfirmationBatcher(BlockClient& client, Journal& journal);
  ConfirmationBatcher(const ConfirmationBatcher&) = delete;
  ConfirmationBatcher& operator=(const ConfirmationBatcher&) = delete;
  ~ConfirmationBatcher();

  // Returns only if the client's registration was current at some time after the start of the call.
  Task<> confirm_registration();

 private:
  // The callers that wait for one request.
  struct Batch {
    size_t get_caller_count() const { return confirmation_count + commit_count; }

    size_t confirmation_count = 0;
    size_t commit_count = 0;  // Those that wait for the open record.
    WaitQueue confirmation_waiters;
  };

  Task<> wait_for_batch();
  bool try_defer_commit();
  void record_arrival();
  bool should_batch_records() const;
  Task<> run_batches();
  // Returns once the request of sent_batch_ has succeeded.
  Task<> complete_request();
  Task<> wait_for_arrivals();
  Task<> wait_for_ping();
  void record_ping_latency(Duration latency);

  BlockClient& client_;
  Journal& journal_;
  const CommitPacer& pacer_;
  RecentLatency ping_latency_;
  Duration base_ping_latency_ = Duration::max();
  std::optional<Instant> queue_start_time_;
  Instant saturation_end_time_ = Instant::min();
  Instant busy_end_time_ = Instant::min();
  std::unique_ptr<Batch> next_batch_ = std::make_unique<Batch>();
  std::unique_ptr<Batch> sent_batch_ = std::make_unique<Batch>();
  size_t batch_count_since_ping_ = 0;
  size_t missing_caller_count_ = 0;  // Of those that the last batch has released.
  Instant last_arrival_time_;
  WaitQueue arrival_waiters_;
  TaskScope scope_;
};

}  // namespace tandemfs
