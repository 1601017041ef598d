// Each step of a handoff takes a turn of the event loop and a round trip. The monitor samples the
// duration of a step, and adds up the time that others have lost in two ways:
//
// - Over all handoffs, for long steps. A path walk needs several handoffs in sequence.
// - For one unanswered revocation, also for shorter steps. A busy node has those too, but answers.

#include "fs/node/handoff_monitor.h"

#include <fmt/format.h>

#include "base/counter.h"
#include "membership/timing.h"

namespace tandemfs {
namespace {

// A sample without a delay deducts this many intervals.
constexpr int kDecayFactor = 4;

Counter abandonment_counter("fs.slow_handoff_abandonments");

struct HandoffTiming {
  Duration lease;
  Duration idle_interval = lease / 20;
  Duration sample_interval = lease / 100;
  Duration slow_step = lease / 20;
  Duration long_stall = lease / 8;
  // A node with half of this may be unable to connect again, but can still serve its callers.
  Duration long_round_trip = MembershipTiming{lease}.long_round_trip;
  // Below both limits, so that a node survives any single pause within its lease.
  Duration max_sample_time = lease / 2;
  // These leave time for the abandonment to arrive, and for the replay, within 1.5 leases.
  Duration max_sequence_time = lease * 5 / 8;
  Duration max_revocation_time = lease * 7 / 8;
};

}  // namespace

Task<Error> wait_for_slow_handoffs(LockClient& locks, const MembershipClient& membership,
                                   Duration lease) {
  const HandoffTiming timing{lease};
  Duration sequence_time{};    // Lost over all handoffs.
  Duration revocation_time{};  // Lost for one revocation.
  Duration pending_time{};     // Joins sequence_time if a frame from that time is still to be read.
  Duration round_trip{};
  Instant demand_time = get_time() - lease;
  for (Duration interval = timing.idle_interval;;) {
    const Instant due_time = get_time() + interval;
    co_await sleep_until(due_time);
    const Duration stall = get_time() - due_time;
    const bool was_link_slow = round_trip >= timing.slow_step;
    round_trip = membership.get_slow_round_trip();
    // The reply that shows a slow link has itself taken a round trip.
    const Duration link_time =
        round_trip < timing.slow_step ? Duration() : (was_link_slow ? interval : round_trip);
    const Duration lost_time = std::min(std::max(stall, link_time), timing.max_sample_time);
    const bool is_step_slow = std::max(stall, round_trip) >= timing.slow_step;
    const bool is_step_long = stall >= timing.long_stall || round_trip >= timing.long_round_trip;
    const LockDemand demand = locks.sample_demand();

    if (is_step_long) {
      pending_time =
          std::min({pending_time + lost_time, std::max(stall, round_trip), timing.max_sample_time});
    }
    if (demand != LockDemand::kNone) {
      demand_time = get_time();
      sequence_time += std::exchange(pending_time, {});
    }
    if (!is_step_long) {
      // The round trip of a saturated link varies.
      const Duration decay = link_time > Duration() ? Duration() : kDecayFactor * interval;
      pending_time = {};
      sequence_time -= std::min(sequence_time, decay);
    }
    if (demand != LockDemand::kUnanswered) {
      revocation_time = {};
    } else if (is_step_slow) {
      revocation_time += lost_time;
    } else {
      revocation_time -= std::min(revocation_time, kDecayFactor * interval);
    }

    if (sequence_time >= timing.max_sequence_time ||
        revocation_time >= timing.max_revocation_time) {
      abandonment_counter.add();
      co_return Error{ETIMEDOUT,
                      fmt::format("other nodes have waited {} ms for its locks, because {}",
                                  to_milliseconds(std::max(sequence_time, revocation_time)),
                                  link_time > Duration() ? fmt::format("its round trip is {} ms",
                                                                       to_milliseconds(round_trip))
                                                         : "it gets too little CPU time")};
    }
    const bool is_idle = get_time() - demand_time >= lease;
    if (is_idle) {
      sequence_time = {};
    }
    interval = is_idle && !is_step_long ? timing.idle_interval : timing.sample_interval;
  }
}

}  // namespace tandemfs
