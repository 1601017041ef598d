// Checks what a program that polls a directory's mtime relies on.

#include <fmt/format.h>

#include <algorithm>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

// Checks one polled directory in a sweep over the starts and ends of its stats and changes.
class MtimeChecker {
 public:
  MtimeChecker(const History& history, Verdict& verdict) : history_(history), verdict_(verdict) {}

  // Operations must arrive in order of start time.
  void add_operation(const Operation& operation) {
    std::erase_if(running_, [&](const Running& running) {
      const bool has_ended =
          running.operation->end + 2 * history_.get_options().clock_error < operation.start;
      if (has_ended) {
        finish_operation(running);
      }
      return has_ended;
    });
    if (operation.kind == Kind::kStatDirectory) {
      check_stat(operation);
    } else {
      last_change_end_ = std::max(last_change_end_, operation.end);
      quiet_stat_ = nullptr;
    }
    running_.push_back({&operation, highest_stat_});
  }

  // Compares the stats that no change followed soon enough to overlap them.
  void check_stability(const std::vector<const Operation*>& changes) {
    for (const auto& [first, second] : differing_quiet_stats_) {
      const auto next = std::ranges::upper_bound(changes, second->start, {}, &Operation::start);
      if (next == changes.end() ||
          (history_.is_before(*first, **next) && history_.is_before(*second, **next))) {
        report_violation("changed in a quiet directory", {first, second});
      }
    }
  }

 private:
  struct Running {
    const Operation* operation;
    // The highest mtime that was returned before the operation started.
    const Operation* highest_earlier_stat;
  };

  static bool is_higher(const Operation* stat, const Operation* other) {
    return stat != nullptr && (other == nullptr || stat->value > other->value);
  }

  void finish_operation(const Running& running) {
    if (running.operation->kind == Kind::kStatDirectory) {
      highest_stat_ =
          is_higher(running.operation, highest_stat_) ? running.operation : highest_stat_;
    } else if (running.operation->is_successful() &&
               is_higher(running.highest_earlier_stat, outdated_stat_)) {
      outdated_stat_ = running.highest_earlier_stat;
      outdating_change_ = running.operation;
    }
  }

  void check_stat(const Operation& stat) {
    ++verdict_.counts["directory stats"];
    if (is_higher(highest_stat_, &stat)) {
      report_violation("went back", {highest_stat_, &stat});
    } else if (outdated_stat_ != nullptr && !is_higher(&stat, outdated_stat_)) {
      report_violation("missed a change", {outdated_stat_, outdating_change_, &stat});
    }
    if (last_change_end_ + 2 * history_.get_options().clock_error >= stat.start) {
      quiet_stat_ = nullptr;
      return;
    }
    if (quiet_stat_ != nullptr) {
      ++verdict_.counts["directory stats in a quiet period"];
      if (quiet_stat_->value != stat.value) {
        differing_quiet_stats_.emplace_back(quiet_stat_, &stat);
      }
    }
    quiet_stat_ = &stat;
  }

  void report_violation(const char* description, std::initializer_list<const Operation*> evidence) {
    std::string text;
    for (const Operation* operation : evidence) {
      text += "\n    " + describe_operation(*operation);
    }
    verdict_.add_violation(fmt::format("mtime ({})", description), text);
  }

  const History& history_;
  Verdict& verdict_;
  std::vector<Running> running_;
  const Operation* highest_stat_ = nullptr;
  // Every later stat must exceed this one, which preceded the completed `outdating_change_`.
  const Operation* outdated_stat_ = nullptr;
  const Operation* outdating_change_ = nullptr;
  Time last_change_end_ = 0;
  const Operation* quiet_stat_ = nullptr;
  std::vector<std::pair<const Operation*, const Operation*>> differing_quiet_stats_;
};

}  // namespace

void check_mtimes(const History& history, Verdict& verdict) {
  for (uint64_t key = kPolledKeyBase; key < kPolledKeyBase + kPolledDirectoryCount; ++key) {
    MtimeChecker checker(history, verdict);
    std::vector<const Operation*> changes;
    for (const Operation& operation : history.get_operations()) {
      if (operation.key == key && operation.kind == Kind::kDeliver) {
        changes.push_back(&operation);
        checker.add_operation(operation);
      } else if (operation.key == key && operation.kind == Kind::kStatDirectory &&
                 operation.is_successful()) {
        checker.add_operation(operation);
      }
    }
    checker.check_stability(changes);
  }
}

}  // namespace tandemfs::history
