#include "history/checker/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "bench/posix.h"

namespace tandemfs::history {
namespace {

std::string describe_register_access(const Operation& operation) {
  static constexpr std::array kAccessNames = {"path",       "exclusive",  "remove", "allocate",
                                              "punch-hole", "descriptor", "mapping"};
  return fmt::format("{}-{} ({})", get_register_type_name(operation.key), operation.key,
                     kAccessNames.at(operation.source));
}

std::string describe_arguments(const Operation& operation) {
  const uint64_t key = operation.key;
  const uint64_t value = operation.value;
  switch (operation.kind) {
    case Kind::kWriteTemporary:
      return fmt::format("file-{:x}{}", value, operation.source == kSynced ? " fsynced" : "");
    case Kind::kClose:
    case Kind::kRemoveTemporary:
    case Kind::kSeeTemporary:
      return fmt::format("file-{:x}", value);
    case Kind::kDeliver:
    case Kind::kLink:
    case Kind::kRead:
      return fmt::format("group-{:x}-{} file-{:x}", key, operation.target, value);
    case Kind::kMove:
    case Kind::kMoveNoReplace:
    case Kind::kExchange:
      return fmt::format("group-{:x}-{} to {}", key, operation.source, operation.target);
    case Kind::kUnlink:
      return fmt::format("group-{:x}-{}", key, operation.target);
    case Kind::kStat:
      return fmt::format("group-{:x}-{} size {}", key, operation.target, value);
    case Kind::kStatFile:
      return fmt::format("file-{:x} inode {}", value, key);
    case Kind::kSeeToken:
      return fmt::format("token-{:x} version-{:x} in {} names", key, value, operation.source);
    case Kind::kRenameToken:
      return fmt::format("token-{:x} version-{:x}", key, value);
    case Kind::kMoveJob:
    case Kind::kFindJob:
      return fmt::format("job-{:x} version-{:x}", key, value);
    case Kind::kStatJobParent:
      return fmt::format("job-{:x} in queue-{}", key, value);
    case Kind::kStatDirectory:
      return fmt::format("group-{:x} mtime {}.{:09}", key, value / kSecond, value % kSecond);
    case Kind::kIncrement:
      return fmt::format("counter-{} from {}", key, value);
    case Kind::kAppend:
    case Kind::kSeeAppend:
      return fmt::format("append-{} entry-{:x}", key % kAppendLogCount, value);
    case Kind::kStatAppendLog:
      return fmt::format("append-{} with {} entries", key, value);
    case Kind::kSetRegister:
    case Kind::kCloseRegister:
      return fmt::format("{} to {}", describe_register_access(operation), operation.target);
    case Kind::kGetRegister:
      return fmt::format("{} is {}", describe_register_access(operation), value);
    case Kind::kListTree:
    case Kind::kSeeDirectory:
      return fmt::format("path {:x}", key);
    case Kind::kMoveDirectory:
      return fmt::format("path {:x} into path {:x}", key, value);
    default:
      return "";
  }
}

}  // namespace

bool Operation::is_interrupted() const {
  return duration_us == kNoResponse || bench::is_mount_failure(error);
}

std::string describe_operation(const Operation& operation) {
  const char* error_name = operation.error == 0 ? "ok" : ::strerrorname_np(operation.error);
  const std::string result =
      operation.duration_us == kNoResponse
          ? "no response"
          : fmt::format("{} after {:.3f} ms", error_name != nullptr ? error_name : "invalid errno",
                        operation.duration_us / 1e3);
  return fmt::format("{} node-{} {} {}: {}", format_time(operation.start), operation.node,
                     get_kind_name(operation.kind), describe_arguments(operation), result);
}

bool is_node_affected(const Fault& fault, uint32_t node) {
  return fault.target.role == Target::Role::kNode ? fault.target.id == node
                                                  : fault.target.role != Target::Role::kLockServer;
}

Result<History> History::merge_logs(const std::vector<Log>& logs,
                                    std::optional<std::vector<Fault>> faults,
                                    const CheckOptions& options) {
  History history;
  history.options_ = options;
  history.faults_ = std::move(faults);
  history.disturbances_.resize(logs.size());
  for (const Log& log : logs) {
    if (log.node_count != logs.size() || log.node >= logs.size() ||
        std::ranges::count(logs, log.node, &Log::node) != 1) {
      return make_error(EINVAL, fmt::format("got {} logs, expected one from each of {} recorders",
                                            logs.size(), log.node_count));
    }
    history.add_log(log);
  }
  std::ranges::sort(history.operations_, {}, &Operation::start);
  if (!history.faults_) {
    return history;
  }
  for (const Fault& fault : *history.faults_) {
    // A node's own crash is known from its sessions.
    const bool is_node_crash = fault.target.role == Target::Role::kNode && fault.ends_process();
    for (uint32_t node = 0; node < logs.size() && !is_node_crash; ++node) {
      if (is_node_affected(fault, node)) {
        history.add_fault(node, fault.start, fault.end);
      }
    }
  }
  return history;
}

void History::add_log(const Log& log) {
  std::vector<Operation> session;
  for (const Record& record : log.records) {
    if (record.kind == Kind::kSession) {
      add_session(log.node, std::exchange(session, {}), record.start);
    } else if (record.kind != Kind::kNone && record.kind != Kind::kHeader) {
      session.push_back({record, log.node, record.start + Time{record.duration_us} * 1000});
    }
  }
  add_session(log.node, std::move(session), kEndOfTime);
}

void History::add_session(uint32_t node, std::vector<Operation> session, Time next_session_start) {
  if (session.empty()) {
    return;
  }
  // The node may have crashed at any time after it last answered, even if no call failed.
  Time last_answered_start = session.front().start;
  Time next_holder_kill = next_session_start;
  for (Operation& operation : session | std::views::reverse) {
    if (operation.kind == Kind::kSeeHolderKill) {
      next_holder_kill = operation.start;
    } else if (operation.is_interrupted()) {
      const bool is_killed =
          operation.kind == Kind::kIncrement && operation.duration_us == kNoResponse;
      operation.end = is_killed ? next_holder_kill : next_session_start;
    } else if (operation.kind != Kind::kClose) {
      last_answered_start = std::max(last_answered_start, operation.start);
    }
  }
  operations_.insert(operations_.end(), session.begin(), session.end());
  disturbances_[node].push_back({last_answered_start, next_session_start});
}

void History::add_fault(uint32_t node, Time start, Time end) {
  // The node has recovered once it completes a durable operation that started after any fence.
  const auto first = std::ranges::lower_bound(
      operations_, end + options_.fence_delay + 2 * options_.clock_error, {}, &Operation::start);
  const auto durable = std::find_if(first, operations_.end(), [&](const Operation& operation) {
    return operation.node == node && operation.kind == Kind::kDeliver && operation.is_successful();
  });
  disturbances_[node].push_back(
      {start - 2 * options_.clock_error, durable == operations_.end() ? kEndOfTime : durable->end});
}

bool History::is_before(const Operation& first, const Operation& second) const {
  return first.end + (first.node == second.node ? 0 : 2 * options_.clock_error) < second.start;
}

bool History::is_disturbed(uint32_t node, Time time) const {
  return std::ranges::any_of(disturbances_[node], [&](const Disturbance& disturbance) {
    return disturbance.start <= time && disturbance.end > time;
  });
}

}  // namespace tandemfs::history
