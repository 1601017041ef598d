#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "history/checker/history.h"

namespace tandemfs::history {

// The operations on one file's temporary name.
struct FileLife {
  const Operation* write = nullptr;
  const Operation* close = nullptr;
  // Its kDeliver or kLink.
  const Operation* publication = nullptr;
  const Operation* removal = nullptr;
  const Operation* audit_entry = nullptr;
};

struct FileIndex {
  explicit FileIndex(const History& history);

  boost::unordered_flat_map<uint64_t, FileLife> files;
  // The last complete audit, which shows the temporary names that exist.
  const Operation* audit = nullptr;
};

// Whether a local filesystem could return this operation's errno value. Whether it could at this
// point of the history is for the other checks to decide.
bool is_expected_result(const Operation& operation);

// Each adds the violations of some rules of docs/history-checker.md.
void check_errors(const History& history, const FileIndex& index, Verdict& verdict);
void check_temporary_names(const FileIndex& index, Verdict& verdict);
void check_names(const History& history, const FileIndex& index, Verdict& verdict);
void check_registers(const History& history, Verdict& verdict);
void check_inode_numbers(const History& history, Verdict& verdict);
void check_tokens(const History& history, Verdict& verdict);
void check_jobs(const History& history, Verdict& verdict);
void check_shared_files(const History& history, const FileIndex& index, Verdict& verdict);
void check_mtimes(const History& history, Verdict& verdict);
void check_faults(const History& history, Verdict& verdict);

Verdict check_history(const History& history);

// Reads the logs and, unless `fault_path` is empty, the fault file.
Result<History> load_history(const std::vector<std::string>& log_paths,
                             const std::string& fault_path, const CheckOptions& options);

// Shows the counts, the stalls and the first violations of each rule.
std::string format_verdict(const Verdict& verdict);

}  // namespace tandemfs::history
