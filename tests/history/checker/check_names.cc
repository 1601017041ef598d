// Partitions the operations on names and checks each partition for linearizability.

#include <fmt/format.h>

#include "history/checker/checker.h"
#include "history/checker/linearizability.h"

namespace tandemfs::history {
namespace {

constexpr uint64_t kTreePartition = UINT64_MAX;

std::optional<uint64_t> get_partition(const Operation& operation) {
  switch (operation.kind) {
    case Kind::kDeliver:
    case Kind::kLink:
    case Kind::kMove:
    case Kind::kMoveNoReplace:
    case Kind::kExchange:
    case Kind::kUnlink:
    case Kind::kRead:
    case Kind::kStat:
      return operation.key;
    case Kind::kListTree:
      return operation.is_successful() ? std::nullopt : std::optional(kTreePartition);
    case Kind::kSeeDirectory:
    case Kind::kMoveDirectory:
      return kTreePartition;
    default:
      return std::nullopt;
  }
}

// Returns nullopt for an operation that neither had an effect nor observed anything.
std::optional<Step::Outcome> get_outcome(const FileIndex& index, const Operation& operation) {
  if (is_expected_result(operation)) {
    return Step::Outcome::kAsLogged;
  }
  const Kind kind = operation.kind;
  // A call that returns an error must have no effect.
  if (!operation.is_interrupted() || kind == Kind::kRead || kind == Kind::kStat ||
      kind == Kind::kListTree) {
    return std::nullopt;
  }
  // P1: the temporary name decides whether an interrupted delivery happened.
  if (kind == Kind::kDeliver && index.audit != nullptr) {
    const FileLife& file = index.files.at(operation.value);
    if (file.audit_entry != nullptr) {
      return std::nullopt;
    }
    if (file.write != nullptr && file.write->source == kSynced && file.removal == nullptr) {
      return Step::Outcome::kSucceeded;
    }
  }
  return Step::Outcome::kUnknown;
}

}  // namespace

void check_names(const History& history, const FileIndex& index, Verdict& verdict) {
  std::map<uint64_t, std::vector<Step>> partitions;
  for (const Operation& operation : history.get_operations()) {
    const auto partition = get_partition(operation);
    const auto outcome = partition ? get_outcome(index, operation) : std::nullopt;
    if (!outcome) {
      continue;
    }
    partitions[*partition].push_back({&operation, *outcome});
  }
  for (const auto& [key, steps] : partitions) {
    verdict.counts[key == kTreePartition ? "linearized tree operations"
                                         : "linearized name operations"] += steps.size();
    for (const Violation& violation : check_linearizability(history, steps)) {
      verdict.add_violation(violation.rule + (key == kTreePartition ? " (tree)" : ""),
                            violation.evidence);
    }
  }
  constexpr uint64_t kAllDirectories = (uint64_t{2} << kTreeDirectoryCount) - 1;
  if (index.audit != nullptr && index.audit->value != kAllDirectories) {
    verdict.add_violation("reachable",
                          fmt::format("the audit reached directory mask {:b}, not {:b}",
                                      index.audit->value, kAllDirectories));
  }
}

}  // namespace tandemfs::history
