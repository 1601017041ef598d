#include "simulation/checker/fault_log.h"

#include <algorithm>

namespace tandemfs {

bool FaultLog::is_impaired(uint32_t node, Duration start, Duration end) const {
  return std::ranges::any_of(impairments, [&](const Impairment& impairment) {
    return impairment.node.value_or(node) == node && impairment.start <= end &&
           start <= impairment.end;
  });
}

const NodeFailure* FaultLog::find_next_failure(uint32_t node, Timestamp timestamp) const {
  const auto failure = std::ranges::find_if(failures, [&](const NodeFailure& candidate) {
    return candidate.node == node && timestamp < candidate.timestamp;
  });
  return failure == failures.end() ? nullptr : &*failure;
}

const NodeFailure* FaultLog::find_interruption(const Operation& operation) const {
  const NodeFailure* failure = find_next_failure(operation.node, operation.invoke_time);
  while (failure != nullptr && failure->type != NodeFailure::Type::kKilled) {
    failure = find_next_failure(operation.node, failure->timestamp);
  }
  return operation.return_time ? nullptr : failure;
}

bool FaultLog::may_be_lost(const Operation& operation) const {
  if (!operation.is_mutation() || operation.is_durable_on_return() || operation.error != 0 ||
      find_next_failure(operation.node, operation.invoke_time) == nullptr) {
    return false;
  }
  return !operation.return_time || is_impaired(operation.node, operation.return_time->time,
                                               operation.return_time->time + kCommitDeadline);
}

}  // namespace tandemfs
