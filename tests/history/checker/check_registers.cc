// Checks each register for linearizability. No fault may undo a call.

#include "history/checker/checker.h"
#include "history/checker/linearizability.h"

namespace tandemfs::history {

void check_registers(const History& history, Verdict& verdict) {
  std::map<uint64_t, std::vector<Step>> steps_by_key;
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kSetRegister &&
        (operation.is_interrupted() || is_expected_result(operation))) {
      steps_by_key[operation.key].push_back({&operation, operation.is_interrupted()
                                                             ? Step::Outcome::kUnknown
                                                             : Step::Outcome::kAsLogged});
    } else if (operation.kind == Kind::kGetRegister && operation.is_successful()) {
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
