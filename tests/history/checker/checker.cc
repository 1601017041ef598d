#include "history/checker/checker.h"

#include <fmt/format.h>

#include <fstream>

namespace tandemfs::history {

Verdict check_history(const History& history) {
  Verdict verdict;
  std::vector<bool> has_delivered(history.get_node_count());
  for (const Operation& operation : history.get_operations()) {
    ++verdict.counts["operations"];
    if (operation.is_interrupted()) {
      ++verdict.counts[fmt::format("interrupted {}", get_kind_name(operation.kind))];
    } else if (operation.kind == Kind::kDeliver && operation.is_successful()) {
      has_delivered[operation.node] = true;
    }
  }
  for (uint32_t node = 0; node < history.get_node_count(); ++node) {
    if (!has_delivered[node]) {
      verdict.add_violation("progress", fmt::format("node-{} completed no delivery", node));
    }
  }
  const FileIndex index(history);
  check_errors(history, index, verdict);
  check_temporary_names(index, verdict);
  check_names(history, index, verdict);
  check_registers(history, verdict);
  check_inode_numbers(history, verdict);
  check_tokens(history, verdict);
  check_jobs(history, verdict);
  check_shared_files(history, index, verdict);
  check_mtimes(history, verdict);
  check_faults(history, verdict);
  return verdict;
}

Result<History> load_history(const std::vector<std::string>& log_paths,
                             const std::string& fault_path, const CheckOptions& options) {
  std::vector<Log> logs;
  logs.reserve(log_paths.size());
  for (const std::string& path : log_paths) {
    logs.push_back(TRY(read_log(path)));
  }
  std::optional<std::vector<Fault>> faults;
  if (!fault_path.empty()) {
    std::ifstream file(fault_path);
    if (!file) {
      return make_error(ENOENT, fmt::format("cannot open the fault file {:?}", fault_path));
    }
    faults = TRY(parse_faults(file));
  }
  return History::merge_logs(logs, std::move(faults), options);
}

std::string format_verdict(const Verdict& verdict) {
  constexpr uint64_t kMaxShownPerRule = 8;
  std::string text;
  for (const std::string& line : verdict.stall_lines) {
    text += line + "\n";
  }
  std::map<std::string, uint64_t> violation_counts;
  for (const Violation& violation : verdict.violations) {
    if (++violation_counts[violation.rule] <= kMaxShownPerRule) {
      text += fmt::format("VIOLATION {}: {}\n", violation.rule, violation.evidence);
    }
  }
  for (const auto& [name, count] : verdict.counts) {
    text += fmt::format("{:>10} {}\n", count, name);
  }
  for (const auto& [rule, count] : violation_counts) {
    text += fmt::format("{:>10} VIOLATIONS of {}\n", count, rule);
  }
  return text + (verdict.violations.empty() ? "result: no violation\n" : "result: FAILED\n");
}

}  // namespace tandemfs::history
