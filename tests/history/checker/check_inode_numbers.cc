// Checks that a file keeps its st_ino, and that no other file has it meanwhile.

#include <fmt/format.h>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

constexpr int kGracePeriodLeaseCount = 5;

// A node that has been away beyond the grace period may create a file again at another address.
bool may_precede_recreation(const History& history, const FileIndex& index, const Operation& stat) {
  const auto file = index.files.find(stat.value);
  const Operation* write = file != index.files.end() ? file->second.write : nullptr;
  if (write == nullptr || stat.node != write->node || stat.start > write->end) {
    return false;
  }
  const Operation* publication = file->second.publication;
  const bool is_published = publication != nullptr && publication->is_successful();
  const Time durable_time = write->source == kSynced ? write->end
                            : is_published           ? publication->end
                                                     : kEndOfTime;
  const auto disturbance = history.find_disturbance(stat.node, write->start, durable_time);
  return disturbance && disturbance->may_rejoin &&
         durable_time - write->start > kGracePeriodLeaseCount * history.get_options().fence_delay;
}

}  // namespace

void check_inode_numbers(const History& history, const FileIndex& index, Verdict& verdict) {
  boost::unordered_flat_map<uint64_t, const Operation*> last_stats_by_file;
  boost::unordered_flat_map<uint64_t, const Operation*> last_stats_by_number;
  for (const Operation& stat : history.get_operations()) {
    if (stat.kind != Kind::kStatFile || !stat.is_successful()) {
      continue;
    }
    if (may_precede_recreation(history, index, stat)) {
      ++verdict.counts["inode numbers that a long absence may change"];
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
