// Files that all nodes write: counters that are incremented under a file lock, and append logs.

#include <fmt/format.h>

#include <algorithm>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

using Operations = std::vector<const Operation*>;

// A call that was interrupted or failed after its read may or may not have written.
void check_counter(const History& history, const Operations& increments, Verdict& verdict) {
  std::map<uint64_t, Operations> increments_by_value;
  std::map<uint64_t, const Operation*> successes_by_value;
  for (const Operation* increment : increments) {
    increments_by_value[increment->value].push_back(increment);
  }
  const auto report = [&](const char* description, const Operation& first,
                          const Operation& second) {
    verdict.add_violation("file-lock",
                          fmt::format("{}\n    {}\n    {}", description, describe_operation(first),
                                      describe_operation(second)));
  };
  for (const Operation* increment : increments) {
    if (!increment->is_successful()) {
      continue;
    }
    ++verdict.counts["increments under a file lock"];
    const auto [entry, is_new] = successes_by_value.emplace(increment->value, increment);
    if (!is_new) {
      report("two holders incremented one value", *entry->second, *increment);
    }
    // An interrupted call may have logged no value. It cannot have written this one if it had ended
    // before a smaller one was read.
    const auto may_be_unlogged_writer = [&](const Operation& other) {
      return other.duration_us == kNoResponse &&
             (entry == successes_by_value.begin() ||
              !history.is_before(other, *std::prev(entry)->second));
    };
    const auto may_have_written = [&](const Operation* other) {
      return !history.is_before(*increment, *other) &&
             (other->value + 1 == increment->value || may_be_unlogged_writer(*other));
    };
    if (increment->value > 0 &&
        std::ranges::none_of(increments_by_value[increment->value - 1], may_have_written) &&
        std::ranges::none_of(increments, may_have_written)) {
      verdict.add_violation("file-lock",
                            "nobody wrote this value: " + describe_operation(*increment));
    }
  }
  const Operation* latest = nullptr;
  for (const auto& [value, increment] : successes_by_value) {
    if (latest != nullptr && history.is_before(*increment, *latest)) {
      report("the counter went back", *increment, *latest);
    }
    latest = latest == nullptr || increment->start > latest->start ? increment : latest;
  }
}

void check_append_log_sizes(const History& history, Operations appends, const Operations& stats,
                            Verdict& verdict) {
  std::erase_if(appends, [](const Operation* append) { return !append->is_successful(); });
  std::ranges::sort(appends, {}, &Operation::end);
  for (const Operation* stat : stats) {
    const Time start = stat->start - 2 * history.get_options().clock_error;
    const size_t returned_count =
        std::ranges::lower_bound(appends, start, {}, &Operation::end) - appends.begin();
    if (stat->value < returned_count) {
      verdict.add_violation(
          "append",
          fmt::format("{}\n    but {} appends had returned, the last {}", describe_operation(*stat),
                      returned_count, describe_operation(*appends[returned_count - 1])));
    }
  }
}

// `entries` is the final content of the log, in order.
void check_append_log(const History& history, const Operations& appends, const Operations& entries,
                      Verdict& verdict) {
  std::map<uint64_t, const Operation*> unseen_appends;
  for (const Operation* append : appends) {
    unseen_appends[append->value] = append;
  }
  const Operation* latest = nullptr;
  for (const Operation* entry : entries) {
    const auto found = unseen_appends.extract(entry->value);
    if (!found || entry->error != 0) {
      verdict.add_violation("append", "torn, repeated or unknown: " + describe_operation(*entry));
      continue;
    }
    const Operation& append = *found.mapped();
    if (latest != nullptr && append.is_successful() && history.is_before(append, *latest)) {
      verdict.add_violation(
          "append", fmt::format("{}\n    is stored after the later {}", describe_operation(append),
                                describe_operation(*latest)));
    }
    latest = latest == nullptr || append.start > latest->start ? &append : latest;
    ++verdict.counts["appends audited"];
  }
  for (const auto& [id, append] : unseen_appends) {
    if (append->is_successful()) {
      verdict.add_violation("append", "returned, but missing: " + describe_operation(*append));
    }
  }
}

}  // namespace

void check_shared_files(const History& history, const FileIndex& index, Verdict& verdict) {
  std::map<uint64_t, Operations> increments;
  std::map<uint64_t, Operations> appends;
  std::map<uint64_t, Operations> entries;
  std::map<uint64_t, Operations> stats;
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kIncrement) {
      increments[operation.key].push_back(&operation);
    } else if (operation.kind == Kind::kAppend) {
      appends[operation.key].push_back(&operation);
    } else if (operation.kind == Kind::kStatAppendLog && operation.is_successful()) {
      stats[operation.key].push_back(&operation);
    } else if (operation.kind == Kind::kSeeAppend && index.audit != nullptr &&
               operation.node == index.audit->node && operation.start >= index.audit->start) {
      entries[operation.key % kAppendLogCount].push_back(&operation);
    }
  }
  for (const auto& [counter, operations] : increments) {
    check_counter(history, operations, verdict);
  }
  for (const auto& [log, operations] : stats) {
    check_append_log_sizes(history, appends[log], operations, verdict);
  }
  for (uint64_t log = 0; log < kAppendLogCount && index.audit != nullptr; ++log) {
    std::ranges::sort(entries[log], {}, &Operation::key);
    check_append_log(history, appends[log], entries[log], verdict);
  }
}

}  // namespace tandemfs::history
