#include "simulation/checker/fault_log.h"

#include <algorithm>

namespace tandemfs {

bool FaultLog::is_impaired(uint32_t node, Duration start, Duration end) const {
  return std::ranges::any_of(impairments, [&](const Impairment& impairment) {
    return impairment.affects(node, start, end);
  });
}

const NodeFailure* FaultLog::find_next_failure(uint32_t node, Timestamp timestamp) const {
  const auto failure = std::ranges::find_if(failures, [&](const NodeFailure& candidate) {
    return candidate.node == node && timestamp < candidate.timestamp;
  });
  return failure == failures.end() ? nullptr : &*failure;
}

const NodeFailure* FaultLog::find_next_kill(uint32_t node, Timestamp timestamp) const {
  const NodeFailure* failure = find_next_failure(node, timestamp);
  while (failure != nullptr && failure->type != NodeFailure::Type::kKilled) {
    failure = find_next_failure(node, failure->timestamp);
  }
  return failure;
}

const NodeFailure* FaultLog::find_interruption(const Operation& operation) const {
  return operation.return_time ? nullptr : find_next_kill(operation.node, operation.invoke_time);
}

bool FaultLog::may_have_lost_references(const Operation& operation) const {
  return std::ranges::any_of(failures, [&](const NodeFailure& failure) {
    if (failure.node != operation.node || failure.timestamp < operation.reference_time ||
        *operation.return_time < failure.timestamp) {
      return false;
    }
    const Duration start = failure.timestamp.time;
    if (!failure.readmission_time ||
        *failure.readmission_time > start + kGracePeriodLeases * lease) {
      return true;
    }
    // The node has one lease to restore its references.
    const Duration end = *failure.readmission_time + lease;
    const auto delays_restoration = [&](const Impairment& impairment) {
      return impairment.node.value_or(failure.node) == failure.node && impairment.start <= end &&
             end + lease / 2 < impairment.end;
    };
    return std::ranges::any_of(impairments, delays_restoration);
  });
}

}  // namespace tandemfs
