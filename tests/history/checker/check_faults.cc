// Relates the history to the faults: stalls, and crashes or fences that no fault explains.

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

class FaultChecker {
 public:
  FaultChecker(const History& history, Verdict& verdict)
      : history_(history),
        options_(history.get_options()),
        faults_(*history.get_faults()),
        verdict_(verdict) {
    constexpr Time kMinStall = 20 * kMillisecond;
    for (const Operation& operation : history.get_operations()) {
      if (operation.duration_us != kNoResponse && operation.kind != Kind::kAudit &&
          get_response_time(operation) - operation.start > kMinStall) {
        slow_operations_.push_back(&operation);
      }
      if (operation.kind == Kind::kSeeHolderKill) {
        holder_kills_.emplace(operation.node, operation.start);
      }
    }
  }

  void check_fault(const Fault& fault) {
    ++verdict_.counts[fmt::format("{} {}", fault.is_injected() ? "injected" : "observed",
                                  get_fault_name(fault.kind))];
    if (fault.is_injected()) {
      measure_stall(fault);
    } else if (fault.ends_process()) {
      verdict_.add_violation("crash", describe_fault(fault) + describe_faults_near(fault.start));
    } else if (!has_earlier_cause(fault)) {
      verdict_.add_violation("healthy-node-fenced",
                             describe_fault(fault) + describe_faults_near(fault.start));
    }
  }

  // Also fails if fences are no longer recognized in the servers' logs.
  void check_fences_are_observed() {
    const auto requires_fence = [&](const Fault& fault) {
      return fault.kind == FaultKind::kStop && fault.target.role == Target::Role::kNode &&
             fault.detail != kReloadDetail && fault.end - fault.start > 2 * options_.fence_delay;
    };
    const auto fault = std::ranges::find_if(faults_, requires_fence);
    if (fault != faults_.end() &&
        std::ranges::count(faults_, FaultKind::kFence, &Fault::kind) == 0) {
      verdict_.add_violation("fenced", "no fence was logged, even for " + describe_fault(*fault));
    }
  }

  void check_interruptions() {
    std::vector<Time> reported_session_end(history_.get_node_count());
    for (const Operation& operation : history_.get_operations()) {
      if (!operation.is_interrupted() || reported_session_end[operation.node] == operation.end) {
        continue;
      }
      const bool has_response = operation.duration_us != kNoResponse;
      const Time latest_time = has_response ? get_response_time(operation) : operation.end;
      // An exit is observed only after it has interrupted calls.
      const auto is_cause = [&](const Fault& fault) {
        return fault.ends_process() && fault.target.role != Target::Role::kBlockServer &&
               is_node_affected(fault, operation.node) &&
               overlaps(fault, operation.start - options_.fence_delay,
                        latest_time + (fault.is_injected() ? 0 : options_.fence_delay));
      };
      if (std::ranges::none_of(faults_, is_cause) && !is_ended_by_holder_kill(operation)) {
        reported_session_end[operation.node] = operation.end;
        verdict_.add_violation(has_response ? "crash" : "progress", describe_operation(operation));
      }
    }
  }

  void check_holder_kills() {
    // For each node, the earliest time at which its current process may have set a lock that it
    // still holds.
    std::vector<Time> lock_times(history_.get_node_count());
    std::vector<bool> has_killed_call(history_.get_node_count());
    for (const Operation& operation : history_.get_operations()) {
      const uint32_t node = operation.node;
      if (operation.kind == Kind::kIncrement && !has_killed_call[node]) {
        lock_times[node] = operation.start;
        has_killed_call[node] = is_ended_by_holder_kill(operation);
      } else if (operation.kind == Kind::kSeeHolderKill) {
        has_killed_call[node] = false;
        ++verdict_.counts["lock holders killed"];
        if (!may_lose_lock(node, lock_times[node] - options_.fence_delay, operation.start)) {
          verdict_.add_violation("lock-holder-killed", describe_operation(operation) +
                                                           describe_faults_near(operation.start));
        }
      }
    }
  }

  // A later kill of its node ends a deadlocked call, and must not excuse it.
  void check_deadlocks() {
    const Time max_second_count = std::max<Time>(20, 10 * options_.fence_delay / kSecond);
    std::vector<std::set<Time>> delivery_seconds(history_.get_node_count());
    for (const Operation& operation : history_.get_operations()) {
      if (operation.kind == Kind::kDeliver && operation.is_successful()) {
        delivery_seconds[operation.node].insert(operation.end / kSecond);
      }
    }
    for (const Operation* operation : slow_operations_) {
      const std::set<Time>& seconds = delivery_seconds[operation->node];
      const Time second_count =
          std::distance(seconds.lower_bound(operation->start / kSecond),
                        seconds.lower_bound(get_response_time(*operation) / kSecond));
      if (second_count > max_second_count) {
        verdict_.add_violation(
            "progress", fmt::format("{}\n    while its node delivered in {} different seconds",
                                    describe_operation(*operation), second_count));
      }
    }
  }

 private:
  static Time get_response_time(const Operation& operation) {
    return operation.start + Time{operation.duration_us} * 1000;
  }

  bool overlaps(const Fault& fault, Time start, Time end) const {
    return fault.start - 2 * options_.clock_error <= end &&
           fault.end + 2 * options_.clock_error >= start;
  }

  bool is_ended_by_holder_kill(const Operation& operation) const {
    return operation.duration_us == kNoResponse &&
           holder_kills_.contains({operation.node, operation.end});
  }

  // A lock is lost only if its node ends with its mounts, or is fenced in a fault of its own. No
  // server's fault may cause that, and no replacement of the node's process.
  bool may_lose_lock(uint32_t node, Time start, Time end) const {
    bool has_own_fault = false;
    bool has_lost_admission = false;
    for (const Fault& fault : faults_) {
      if (fault.target.role != Target::Role::kBlockServer && is_node_affected(fault, node) &&
          overlaps(fault, start, end)) {
        has_own_fault |= fault.kind != FaultKind::kFence && fault.detail != kReloadDetail &&
                         fault.detail != kProcessKillDetail;
        has_lost_admission |= fault.kind == FaultKind::kFence || fault.ends_process();
      }
    }
    return has_own_fault && has_lost_admission;
  }

  bool has_earlier_cause(const Fault& fence) const {
    // The fence itself disturbs the node from just after this time.
    const Time time = fence.start - 2 * options_.clock_error - 1;
    return fence.target.id < history_.get_node_count() &&
           history_.is_disturbed(fence.target.id, time);
  }

  bool is_node_faulty(uint32_t node, Time start, Time end) const {
    return std::ranges::any_of(faults_, [&](const Fault& fault) {
      return fault.kind != FaultKind::kFence && is_node_affected(fault, node) &&
             overlaps(fault, start, end);
    });
  }

  std::string describe_faults_near(Time time) const {
    std::string text;
    for (const Fault& fault : faults_) {
      if (fault.is_injected() && overlaps(fault, time - 3 * options_.fence_delay, time)) {
        text += "\n    " + describe_fault(fault);
      }
    }
    return text;
  }

  Time sum_host_delays(Time start, Time end) const {
    Time sum = 0;
    for (const auto& [delay_start, delay_end] : options_.host_delays) {
      sum += std::max<Time>(std::min(end, delay_end) - std::max(start, delay_start), 0);
    }
    return sum;
  }

  // A silent node keeps its file locks until it returns, or for 14 leases after its first.
  Time get_lock_release_time(const Fault& fault) const {
    return fault.target.role == Target::Role::kNode && !fault.ends_process()
               ? std::min(fault.end, fault.start + 14 * options_.fence_delay)
               : fault.start;
  }

  // A fault of the block server or of everything has no survivors, so all nodes are measured.
  void measure_stall(const Fault& fault) {
    const Target::Role role = fault.target.role;
    const bool has_survivors = role == Target::Role::kNode || role == Target::Role::kLockServer;
    Time longest_stall = 0;
    const Operation* longest = nullptr;
    for (const Operation* operation : slow_operations_) {
      const Time end = get_response_time(*operation);
      if (!overlaps(fault, operation->start, end) ||
          (has_survivors && is_node_faulty(operation->node, fault.start, end))) {
        continue;
      }
      const Time start = std::max(operation->start, operation->kind == Kind::kIncrement
                                                        ? get_lock_release_time(fault)
                                                        : fault.start);
      const Time stall = end - start - sum_host_delays(start, end);
      if (stall > longest_stall) {
        longest_stall = stall;
        longest = operation;
      }
    }
    const Time end = std::max(fault.end, longest != nullptr ? get_response_time(*longest) : 0);
    const bool is_isolated = std::ranges::none_of(faults_, [&](const Fault& other) {
      return &other != &fault && other.kind != FaultKind::kFence &&
             overlaps(other, fault.start, end);
    });
    const std::string line =
        fmt::format("stall {:5.2f} s {} {}", convert_to_seconds(longest_stall),
                    is_isolated ? "isolated  " : "concurrent", describe_fault(fault));
    verdict_.stall_lines.push_back(line);
    if (is_isolated &&
        (has_survivors || (role == Target::Role::kBlockServer && options_.has_standby))) {
      uint64_t& maximum = verdict_.counts[fmt::format(
          "ms longest survivor stall, isolated {} of a {}", get_fault_name(fault.kind),
          role == Target::Role::kNode ? "node"
          : has_survivors             ? "lock server"
                                      : "block server")];
      maximum = std::max<uint64_t>(maximum, longest_stall / kMillisecond);
      if (options_.max_stall != 0 && longest_stall > options_.max_stall) {
        verdict_.add_violation("stall", line + "\n    " + describe_operation(*longest));
      }
    }
  }

  const History& history_;
  const CheckOptions& options_;
  const std::vector<Fault>& faults_;
  Verdict& verdict_;
  std::vector<const Operation*> slow_operations_;
  std::set<std::pair<uint32_t, Time>> holder_kills_;
};

}  // namespace

void check_faults(const History& history, Verdict& verdict) {
  uint64_t& longest_ms = verdict.counts["ms longest call"];
  for (const Operation& operation : history.get_operations()) {
    if (!operation.is_interrupted() && operation.kind != Kind::kAudit) {
      longest_ms = std::max<uint64_t>(longest_ms, operation.duration_us / 1000);
    }
  }
  for (const auto& [start, end] : history.get_options().host_delays) {
    verdict.counts["ms of host delays"] += (end - start) / kMillisecond;
  }
  if (history.get_faults()) {
    FaultChecker checker(history, verdict);
    for (const Fault& fault : *history.get_faults()) {
      checker.check_fault(fault);
    }
    checker.check_fences_are_observed();
    checker.check_interruptions();
    checker.check_holder_kills();
    checker.check_deadlocks();
  }
}

}  // namespace tandemfs::history
