#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "history/fault_file.h"
#include "history/log_file.h"

namespace tandemfs::history {

struct CheckOptions {
  // No recorder's clock, nor the clock of the fault file, is further than this from true time.
  Time clock_error = 0;
  // A fault may still get its node fenced this long after its end.
  Time fence_delay = 2 * kSecond;
  // If not 0, the limit on a survivor's stall in an isolated fault of a node or lock server.
  Time max_stall = 0;
  bool has_standby = false;  // Whether max_stall also applies to faults of the block server.
  bool permits_lost_buffers = false;  // The nodes have the setting buffered_writes.
  // Disjoint intervals in which the machine itself was delayed. No stall includes them.
  std::vector<std::pair<Time, Time>> host_delays;
};

struct Operation : Record {
  // The mount or the recorder died during the call.
  bool is_interrupted() const;
  bool is_successful() const { return duration_us != kNoResponse && error == 0; }

  uint32_t node = 0;
  // For an interrupted call, the start of the node's next session, or the kSeeHolderKill of its
  // process: its effect cannot come later.
  Time end = 0;
};

std::string describe_operation(const Operation& operation);

// An interval in which a node may have crashed or been fenced.
struct Disturbance {
  Time start = 0;
  Time end = 0;
};

// The merged logs of all recorders.
class History {
 public:
  // Fails unless there is exactly one log for each recorder.
  static Result<History> merge_logs(const std::vector<Log>& logs,
                                    std::optional<std::vector<Fault>> faults,
                                    const CheckOptions& options);

  const CheckOptions& get_options() const { return options_; }
  uint32_t get_node_count() const { return disturbances_.size(); }
  // In order of start time.
  const std::vector<Operation>& get_operations() const { return operations_; }
  const std::optional<std::vector<Fault>>& get_faults() const { return faults_; }

  // Whether `first` certainly ended before `second` started.
  bool is_before(const Operation& first, const Operation& second) const;
  // Whether the node may have crashed or been fenced at `time`.
  bool is_disturbed(uint32_t node, Time time) const;

 private:
  void add_log(const Log& log);
  void add_session(uint32_t node, std::vector<Operation> session, Time next_session_start);
  void add_fault(uint32_t node, Time start, Time end);

  CheckOptions options_;
  std::vector<Operation> operations_;
  std::optional<std::vector<Fault>> faults_;
  std::vector<std::vector<Disturbance>> disturbances_;
};

// Whether a node may be fenced for the injected `fault`.
bool is_node_affected(const Fault& fault, uint32_t node);

struct Violation {
  // The promise, as named in docs/history-checker.md.
  std::string rule;
  std::string evidence;
};

struct Verdict {
  void add_violation(std::string rule, std::string evidence) {
    violations.push_back({std::move(rule), std::move(evidence)});
  }

  std::vector<Violation> violations;
  // Shows how much of each rule the history exercised.
  std::map<std::string, uint64_t> counts;
  std::vector<std::string> stall_lines;
};

}  // namespace tandemfs::history
