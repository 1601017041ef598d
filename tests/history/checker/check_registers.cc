// Checks each register for linearizability. No fault may undo a call. A crash of its node may undo
// a store to a mapping, and a fence may hide one whose descriptor is still open.

#include <algorithm>

#include "history/checker/checker.h"
#include "history/checker/linearizability.h"

namespace tandemfs::history {
namespace {

// `close` is null if the change has no descriptor, or if its recorder died first.
Step make_change_step(const History& history, const Operation& change, const Operation* close) {
  Step step{&change, change.is_interrupted() ? Step::Outcome::kUnknown : Step::Outcome::kAsLogged};
  if (is_observation(step) || change.source != kMapping) {
    return step;
  }
  step.disturbance = history.find_undoing_crash(change);
  const Time close_time = close != nullptr ? close->end : change.end;
  const auto fence = history.find_disturbance(change.node, change.start, close_time);
  if (fence && fence->may_rejoin) {
    step.is_confirmed = !step.disturbance && close != nullptr && close->is_successful() &&
                        !history.find_undoing_crash(*close);
    const auto crash = close != nullptr ? history.find_undoing_crash(*close) : step.disturbance;
    step.disturbance = {fence->start, crash ? crash->end : close_time, true};
  }
  return step;
}

// A node sees its own store at once, and a read on another node only after the munmap.
bool shows_unfinished_store(const std::vector<const Operation*>& stores, const Operation& read) {
  return std::ranges::any_of(stores, [&](const Operation* store) {
    return store->start <= read.end && read.start <= store->end && store->target == read.value;
  });
}

}  // namespace

void check_registers(const History& history, Verdict& verdict) {
  boost::unordered_flat_map<uint64_t, const Operation*> closes;
  std::map<std::pair<uint64_t, uint32_t>, std::vector<const Operation*>> stores_by_key_and_node;
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kCloseRegister) {
      closes[operation.value] = &operation;
    } else if (operation.kind == Kind::kSetRegister && operation.source == kMapping) {
      stores_by_key_and_node[{operation.key, operation.node}].push_back(&operation);
      ++verdict.counts["stores to shared mappings"];
    }
  }
  std::map<uint64_t, std::vector<Step>> steps_by_key;
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kSetRegister &&
        (operation.is_interrupted() || is_expected_result(operation))) {
      const Step& step = steps_by_key[operation.key].emplace_back(
          make_change_step(history, operation, closes[operation.value]));
      if (step.disturbance) {
        ++verdict.counts[step.disturbance->may_rejoin ? "stores that a fence may hide"
                                                      : "stores that a crash may undo"];
      }
    } else if (operation.kind == Kind::kGetRegister && operation.is_successful() &&
               !shows_unfinished_store(stores_by_key_and_node[{operation.key, operation.node}],
                                       operation)) {
      steps_by_key[operation.key].push_back({&operation});
    }
  }
  for (const auto& [key, steps] : steps_by_key) {
    verdict.counts["linearized register operations"] += steps.size();
    for (const Violation& violation : check_linearizability(history, steps)) {
      verdict.add_violation(violation.rule + " (" + get_register_type_name(key) + ")",
                            violation.evidence);
    }
  }
}

}  // namespace tandemfs::history
