#pragma once

// A fault file has one event on each line: START END KIND TARGET [DETAIL], with times in seconds
// since the Unix epoch. Blank lines and lines that start with # are ignored.

#include <istream>
#include <string>
#include <vector>

#include "base/result.h"
#include "history/record.h"

namespace tandemfs::history {

enum class FaultKind {
  kKill,
  kStop,
  kPartition,
  // Observed, not injected: the cluster expelled the node.
  kFence,
  // Observed, not injected: the process exited by itself.
  kExit,
  // Observed, not injected: a node logged a critical error and exited with a nonzero status.
  kFatalError,
};

// Written as node-N, lock-N, block or all. The second host of the block server is block-1.
struct Target {
  enum class Role { kNode, kLockServer, kBlockServer, kAll };

  auto operator<=>(const Target&) const = default;

  Role role = Role::kNode;
  uint32_t id = 0;
};

// The detail of a kill that the process handled by an orderly exit.
inline constexpr std::string_view kPlannedStopDetail = "by SIGTERM";
// The detail of a stop in which the node gave up its admission, and so needed no fence.
inline constexpr std::string_view kReloadDetail = "by reload";
// The detail of a stop that lasts until the supervisor has replaced the node's process.
inline constexpr std::string_view kProcessKillDetail = "by SIGKILL of the node process";

struct Fault {
  bool is_injected() const { return kind < FaultKind::kFence; }
  bool ends_process() const { return kind == FaultKind::kKill || kind >= FaultKind::kExit; }

  Time start = 0;
  // When the process was restarted or resumed, or the partition healed.
  Time end = 0;
  FaultKind kind = FaultKind::kKill;
  Target target;
  std::string detail;
};

const char* get_fault_name(FaultKind kind);
std::string format_target(Target target);
std::string format_fault_line(const Fault& fault);
// For a reader: the time of day, the duration, the kind and the target.
std::string describe_fault(const Fault& fault);
Result<std::vector<Fault>> parse_faults(std::istream& input);
// Returns the fences in the log of a lock server.
std::vector<Fault> parse_fences(std::istream& log);
// Whether `line` reports a missing majority of lock servers during an injected fault of a lock
// server, or within `lease` after it.
bool is_expected_majority_error(const std::string& line, const std::vector<Fault>& faults,
                                Time lease);

}  // namespace tandemfs::history
