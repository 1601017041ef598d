#include "journal/confirmation_batcher.h"

#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

// With quicker pings, a wait for other callers saves less than its timer costs.
constexpr Duration kSlowPingLatency = std::chrono::microseconds(500);
// The array counts as saturated once all pings have queued this long, for the second duration. A
// busy machine delays them more briefly. With a longer one, nodes would not all enter the state.
constexpr Duration kMinQueueDelay = std::chrono::milliseconds(1);
constexpr Duration kMinQueueDuration = std::chrono::milliseconds(30);
// Batched records remove the queue that is the sign of a saturated array, so that sign is kept.
constexpr Duration kSaturationDuration = std::chrono::seconds(5);
// With fewer callers in need of a confirmation, a record waits for no batch.
constexpr size_t kMinBusyCallerCount = 4;
// A node stays busy for this many latencies of a record, because all its callers may write at once.
constexpr int kBusyLatencyCount = 8;
// A batch starts after the first of these fractions of a latency without an arrival, and at the
// latest after the second.
constexpr int kArrivalGapDivisor = 8;
constexpr int kMaxHoldDivisor = 2;
// At least one in this many batches pings, which keeps that latency current.
constexpr size_t kPingSampleInterval = 32;

Counter batch_counter("journal.confirmation_batches");
Counter record_confirmation_counter("journal.confirmations_by_record");

}  // namespace

ConfirmationBatcher::ConfirmationBatcher(BlockClient& client, Journal& journal)
    : client_(client), journal_(journal), pacer_(journal.get_pacer()) {
  journal_.set_commit_filter([this] { return try_defer_commit(); });
  scope_.spawn(run_batches());
}

ConfirmationBatcher::~ConfirmationBatcher() { journal_.set_commit_filter(nullptr); }

Task<> ConfirmationBatcher::confirm_registration() {
  return base_ping_latency_ >= kSlowPingLatency || get_iteration_time() < saturation_end_time_
             ? wait_for_batch()
             : wait_for_ping();
}

Task<> ConfirmationBatcher::wait_for_batch() {
  Batch& batch =
      is_bug_planted(PlantedBug::kConfirmBySentBatch) && sent_batch_->get_caller_count() > 0
          ? *sent_batch_
          : *next_batch_;
  ++batch.confirmation_count;
  record_arrival();
  co_await batch.confirmation_waiters.wait();
}

bool ConfirmationBatcher::try_defer_commit() {
  const bool is_deferred = should_batch_records();
  next_batch_->commit_count += is_deferred ? 1 : 0;
  record_arrival();
  return is_deferred;
}

void ConfirmationBatcher::record_arrival() {
  last_arrival_time_ = get_iteration_time();
  if (missing_caller_count_ > 0) {
    --missing_caller_count_;
  }
  if (missing_caller_count_ == 0 && next_batch_->get_caller_count() > 0) {
    arrival_waiters_.notify_all();
  }
}

// A call that misses the ping in flight waits for two, so a record may take as long.
bool ConfirmationBatcher::should_batch_records() const {
  return get_iteration_time() < std::min(busy_end_time_, saturation_end_time_) &&
         pacer_.get_recent_latency() <= 2 * ping_latency_.get_minimum();
}

Task<> ConfirmationBatcher::run_batches() {
  while (true) {
    co_await arrival_waiters_.wait_for_condition(
        [this] { return next_batch_->get_caller_count() > 0; });
    batch_counter.add();
    std::swap(next_batch_, sent_batch_);
    co_await complete_request();
    if (sent_batch_->confirmation_count + next_batch_->confirmation_count >= kMinBusyCallerCount) {
      busy_end_time_ = get_iteration_time() + kBusyLatencyCount * pacer_.get_recent_latency();
    }
    missing_caller_count_ = sent_batch_->get_caller_count();
    sent_batch_->confirmation_count = sent_batch_->commit_count = 0;
    sent_batch_->confirmation_waiters.notify_all();
    co_await wait_for_arrivals();
  }
}

Task<> ConfirmationBatcher::complete_request() {
  std::optional<uint64_t> sequence;
  if (sent_batch_->commit_count > 0) {
    sequence = journal_.commit_open_record();
  }
  if (is_bug_planted(PlantedBug::kConfirmByEarlierRecord) &&
      journal_.copy_tail().has_records_in_flight) {
    sequence = journal_.get_durable_sequence() + 1;
  }
  if (sequence && ++batch_count_since_ping_ < kPingSampleInterval) {
    // A slow disk or a hold of the writes must not stall queries.
    const Instant deadline = get_iteration_time() + 2 * pacer_.get_recent_latency();
    WaitQueue* const queue = journal_.request_durability(*sequence);
    CHECK(queue != nullptr);  // A record that is durable already proves nothing.
    if (co_await queue->wait_until(deadline)) {
      record_confirmation_counter.add(sent_batch_->confirmation_count);
      co_return;
    }
  }
  batch_count_since_ping_ = 0;
  co_await wait_for_ping();
}

Task<> ConfirmationBatcher::wait_for_arrivals() {
  const Duration latency =
      should_batch_records() ? pacer_.get_recent_latency() : ping_latency_.get_minimum();
  last_arrival_time_ = get_iteration_time();
  const Instant end_time = last_arrival_time_ + latency / kMaxHoldDivisor;
  while (missing_caller_count_ > 0 && missing_caller_count_ + next_batch_->get_caller_count() > 1) {
    const Instant deadline = std::min(end_time, last_arrival_time_ + latency / kArrivalGapDivisor);
    if (get_iteration_time() >= deadline) {
      break;
    }
    co_await arrival_waiters_.wait_until(deadline);
  }
  missing_caller_count_ = 0;
}

Task<> ConfirmationBatcher::wait_for_ping() {
  const Instant start_time = get_iteration_time();
  if (!co_await client_.confirm_registration()) {
    co_await sleep_until(Instant::max());  // The end of the session cancels the call.
  }
  record_ping_latency(get_iteration_time() - start_time);
}

void ConfirmationBatcher::record_ping_latency(Duration latency) {
  ping_latency_.add_sample(latency);
  base_ping_latency_ = std::min(base_ping_latency_, latency);
  const Duration recent_latency = ping_latency_.get_minimum();
  const Instant now = get_iteration_time();
  // A queue in the network delays pings nearly as much as records. One at the disk does not.
  if (recent_latency < base_ping_latency_ + kMinQueueDelay ||
      3 * recent_latency < 2 * pacer_.get_recent_latency()) {
    queue_start_time_.reset();
  } else if (!queue_start_time_) {
    queue_start_time_ = now;
  } else if (now - *queue_start_time_ >= kMinQueueDuration) {
    saturation_end_time_ = now + kSaturationDuration;
  }
}

}  // namespace tandemfs
