// The moves of a job are ordered by their versions, so each call has a range of versions that the
// job can have had during it.

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

class JobChecker {
 public:
  JobChecker(const History& history, Verdict& verdict) : history_(history), verdict_(verdict) {}

  void add_move(const Operation& move) {
    if (move.is_successful() || move.is_interrupted()) {
      moves_.resize(std::max<size_t>(moves_.size(), move.value + 1));
      moves_[move.value].push_back(&move);
    }
  }

  void check_call(const Operation& call) {
    // The calls come in the order of their start times, so the earliest version only rises.
    // `min_version_` allows for the clock error of any two nodes.
    while (has_ended_before(min_version_, call, /*is_for_any_node=*/true)) {
      ++min_version_;
    }
    uint64_t first = min_version_;
    uint64_t last = min_version_;
    for (; has_started_before(last, call); ++last) {
      first = has_ended_before(last, call, /*is_for_any_node=*/false) ? last + 1 : first;
    }
    if (call.kind == Kind::kStatJobParent) {
      ++verdict_.counts["parents of moving directories"];
      const auto has_queue = [&](uint64_t version) { return get_job_queue(version) == call.value; };
      if (std::ranges::none_of(std::views::iota(first, last + 1), has_queue)) {
        report_violation("parent", call, first, last);
      }
    } else if (call.is_successful()) {
      if (call.value < first || call.value > last) {
        report_violation("old-name", call, first, last);
      }
    } else if (call.value < first) {
      ++verdict_.counts["lookups of a directory's old name"];
    } else if (call.value == first && first == last) {
      report_violation("current-name", call, first, last);
    }
  }

 private:
  // Whether a move from `version` may have preceded the end of `call`.
  bool has_started_before(uint64_t version, const Operation& call) const {
    return version < moves_.size() &&
           std::ranges::any_of(
               moves_[version],
               [&](const Operation* move) { return !history_.is_before(call, *move); });
  }

  // Whether the job has certainly left `version` before `call`.
  bool has_ended_before(uint64_t version, Operation call, bool is_for_any_node) const {
    call.node = is_for_any_node ? history_.get_node_count() : call.node;
    const auto has_ended = [&](const Operation* move) { return history_.is_before(*move, call); };
    const auto has_succeeded = [&](const Operation* move) {
      return move->is_successful() && has_ended(move);
    };
    // An interrupted move has taken effect if anybody has used the next name.
    return version < moves_.size() &&
           (std::ranges::any_of(moves_[version], has_succeeded) ||
            (version + 1 < moves_.size() && std::ranges::all_of(moves_[version], has_ended)));
  }

  void report_violation(const char* rule, const Operation& call, uint64_t first, uint64_t last) {
    verdict_.add_violation(
        rule,
        fmt::format("the job had version-{:x} (queue-{}) to version-{:x} (queue-{}): {}", first,
                    get_job_queue(first), last, get_job_queue(last), describe_operation(call)));
  }

  const History& history_;
  Verdict& verdict_;
  // By the version that they leave: the moves that have succeeded, or may have.
  std::vector<std::vector<const Operation*>> moves_;
  uint64_t min_version_ = 0;
};

}  // namespace

void check_jobs(const History& history, Verdict& verdict) {
  std::vector<JobChecker> checkers(kJobCount, {history, verdict});
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kMoveJob) {
      checkers.at(operation.key).add_move(operation);
    }
  }
  for (const Operation& operation : history.get_operations()) {
    if ((operation.kind == Kind::kMoveJob || operation.kind == Kind::kFindJob ||
         operation.kind == Kind::kStatJobParent) &&
        is_expected_result(operation)) {
      checkers.at(operation.key).check_call(operation);
    }
  }
}

}  // namespace tandemfs::history
