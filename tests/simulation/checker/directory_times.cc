#include "simulation/checker/directory_times.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemfs {
namespace {

// Each stat is compared with this many of its successors.
constexpr size_t kComparedStatCount = 16;
// What a reader of microseconds or doubles resolves.
constexpr Duration kMinAdvance = std::chrono::microseconds(1);

struct DirectoryAccesses {
  std::vector<const Operation*> stats;
  std::vector<const Operation*> possible_changes;
  bool is_permanent = false;
};

bool may_change_entries(const Operation& operation) {
  return operation.is_mutation() && operation.directory != kNoFile && operation.error == 0 &&
         !operation.has_opened_existing_file();
}

bool has_changed_entries(const Operation& operation) {
  if (!operation.return_time) {
    return false;
  }
  return operation.type != OperationType::kRename ||
         operation.renamed.target != operation.renamed.source;
}

class DirectoryTimeCheck {
 public:
  DirectoryTimeCheck(const DirectoryAccesses& accesses, const FaultLog& faults)
      : accesses_(accesses), faults_(faults) {}

  // Returns the violated rule, or null.
  const char* compare_stats(const Operation& first, const Operation& second) const {
    if (second.invoke_time < *first.return_time) {
      return nullptr;
    }
    const Duration advance(second.attributes.modification_time_ns -
                           first.attributes.modification_time_ns);
    const bool has_other_attributes =
        accesses_.is_permanent &&
        (first.attributes.change_time_ns != second.attributes.change_time_ns ||
         first.attributes.size != second.attributes.size);
    if ((advance != Duration() || has_other_attributes) && is_quiet(first, second)) {
      return advance != Duration() ? "changes in a quiet directory"
                                   : "is stable, but not its ctime or size";
    }
    if (advance < Duration()) {
      return "goes back";
    }
    return advance < kMinAdvance && has_change_between(first, second) ? "misses a change" : nullptr;
  }

 private:
  bool has_change_between(const Operation& first, const Operation& second) const {
    return std::ranges::any_of(accesses_.possible_changes, [&](const Operation* change) {
      return *first.return_time < change->invoke_time && has_changed_entries(*change) &&
             *change->return_time < second.invoke_time;
    });
  }

  // A crash may interrupt the change.
  Timestamp get_latest_effect_time(const Operation& change) const {
    if (change.return_time) {
      return *change.return_time;
    }
    const NodeFailure* kill = faults_.find_next_kill(change.node, change.invoke_time);
    return kill == nullptr ? Timestamp{UINT64_MAX} : kill->timestamp;
  }

  bool is_quiet(const Operation& first, const Operation& second) const {
    return std::ranges::none_of(accesses_.possible_changes, [&](const Operation* change) {
      return change->invoke_time < *second.return_time &&
             first.invoke_time < get_latest_effect_time(*change);
    });
  }

  const DirectoryAccesses& accesses_;
  const FaultLog& faults_;
};

}  // namespace

Status check_directory_times(const History& history, const FaultLog& faults) {
  std::map<FileTag, DirectoryAccesses> directories;
  directories[kRootTag].is_permanent = true;
  for (const auto& [name, directory] : history.get_initial_directories()) {
    directories[directory].is_permanent = true;
  }
  for (const Operation& operation : history.get_operations()) {
    if (operation.type == OperationType::kGetAttributes && is_directory_tag(operation.file) &&
        operation.attributes.link_count > 0) {
      directories[operation.file].stats.push_back(&operation);
    } else if (may_change_entries(operation)) {
      directories[operation.directory].possible_changes.push_back(&operation);
      directories[operation.target_directory].possible_changes.push_back(&operation);
    }
  }
  for (const auto& [directory, accesses] : directories) {
    const DirectoryTimeCheck check(accesses, faults);
    const std::vector<const Operation*>& stats = accesses.stats;
    for (size_t first = 0; first < stats.size(); ++first) {
      const size_t end = std::min(stats.size(), first + 1 + kComparedStatCount);
      for (size_t second = first + 1; second < end; ++second) {
        if (const char* violation = check.compare_stats(*stats[first], *stats[second])) {
          return make_error(
              EPROTO, fmt::format("history '{}': the directory's mtime {}:\n  {}\n  {}",
                                  history.get_title(), violation, history.describe(*stats[first]),
                                  history.describe(*stats[second])));
        }
      }
    }
  }
  return {};
}

}  // namespace tandemfs
