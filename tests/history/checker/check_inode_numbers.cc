// Checks that a file keeps its st_ino, and that no other file has it meanwhile.

#include <fmt/format.h>

#include "history/checker/checker.h"

namespace tandemfs::history {

void check_inode_numbers(const History& history, Verdict& verdict) {
  boost::unordered_flat_map<uint64_t, const Operation*> last_stats_by_file;
  boost::unordered_flat_map<uint64_t, const Operation*> last_stats_by_number;
  for (const Operation& stat : history.get_operations()) {
    if (stat.kind != Kind::kStatFile || !stat.is_successful()) {
      continue;
    }
    const Operation* previous = std::exchange(last_stats_by_file[stat.value], &stat);
    const Operation* other = std::exchange(last_stats_by_number[stat.key], &stat);
    if (previous == nullptr) {
      continue;
    }
    ++verdict.counts["compared inode numbers"];
    if (previous->key != stat.key) {
      verdict.add_violation("inode-number",
                            fmt::format("a file's st_ino changed\n    {}\n    {}",
                                        describe_operation(*previous), describe_operation(stat)));
    } else if (other->value != stat.value) {
      // Each stat is of an open descriptor, so both files existed when `other` started.
      verdict.add_violation("inode-number",
                            fmt::format("two files had one st_ino\n    {}\n    {}",
                                        describe_operation(*other), describe_operation(stat)));
    }
  }
}

}  // namespace tandemfs::history
