#pragma once

// A test builds a small history, and states the rules that the checker must find violated.

#include <gtest/gtest.h>

#include <set>
#include <sstream>

#include "history/checker/checker.h"

namespace tandemfs::history {

using Rules = std::set<std::string>;

inline constexpr uint32_t kNodeCount = 3;
inline constexpr uint64_t kGroup = 1;
inline constexpr uint64_t kUnrelatedGroup = 99;
inline const Rules kNotLinearizable = {"linearizable"};

class Checker : public testing::Test {
 protected:
  // The node and the interval of an operation, in milliseconds.
  struct Call {
    uint32_t node;
    Time start_ms;
    Time end_ms;
    int error = 0;
  };

  void add_record(Call call, Record record) {
    record.start = call.start_ms * kMillisecond;
    record.duration_us = (call.end_ms - call.start_ms) * 1000;
    record.error = call.error;
    records[call.node].push_back(record);
  }

  uint64_t add_delivery(Call call, uint8_t name = 0, Kind kind = Kind::kDeliver,
                        WriteProgress progress = kSynced, uint64_t group = kGroup) {
    const uint64_t file_id = make_file_id(call.node, records[call.node].size());
    add_record({call.node, call.start_ms - 1, call.start_ms},
               {.kind = Kind::kWriteTemporary, .source = progress, .value = file_id});
    add_record(call, {.kind = kind, .target = name, .key = group, .value = file_id});
    return file_id;
  }

  // File id 0 stands for ENOENT.
  void add_read(Call call, uint8_t name, uint64_t file_id) {
    call.error = file_id == 0 ? ENOENT : call.error;
    add_record(call, {.kind = Kind::kRead, .target = name, .key = kGroup, .value = file_id});
  }
  void add_move(Call call, uint8_t source, uint8_t target) {
    add_record(call, {.kind = Kind::kMove, .source = source, .target = target, .key = kGroup});
  }
  void add_unlink(Call call) { add_record(call, {.kind = Kind::kUnlink, .key = kGroup}); }
  void add_session(uint32_t node, Time time_ms) {
    add_record({node, time_ms, time_ms}, {.kind = Kind::kSession});
  }
  void add_killed_increment(Call call) {
    add_record(call, {.kind = Kind::kIncrement});
    records[call.node].back().duration_us = kNoResponse;
    add_record({call.node, call.end_ms, call.end_ms}, {.kind = Kind::kSeeHolderKill});
  }
  void add_audit(std::optional<uint64_t> temporary_file_id = {}, uint64_t tree_mask = 0b111111) {
    add_record({0, 90'000, 90'010}, {.kind = Kind::kAudit, .value = tree_mask});
    if (temporary_file_id) {
      add_record({0, 90'001, 90'002}, {.kind = Kind::kSeeTemporary, .value = *temporary_file_id});
    }
  }
  void add_stat(Call call, uint64_t mtime) {
    add_record(call, {.kind = Kind::kStatDirectory, .key = kPolledKeyBase, .value = mtime});
  }
  void add_directory_move(Call call, uint64_t source_path, uint64_t target_path) {
    add_record(call, {.kind = Kind::kMoveDirectory, .key = source_path, .value = target_path});
  }

  // Every node also completes an unrelated delivery at 20 s, which ends its recovery.
  Verdict get_verdict() {
    const auto original_records = records;
    std::vector<Log> logs;
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      add_delivery({node, 20'000, 20'001}, 0, Kind::kDeliver, kSynced, kUnrelatedGroup);
      logs.push_back({node, kNodeCount, records[node]});
    }
    records = original_records;
    std::optional<std::vector<Fault>> parsed_faults;
    if (faults) {
      std::istringstream input(*faults);
      parsed_faults = parse_faults(input).value();
    }
    return check_history(History::merge_logs(logs, parsed_faults, options).value());
  }

  Rules find_violated_rules() {
    Rules rules;
    for (const Violation& violation : get_verdict().violations) {
      rules.insert(violation.rule);
    }
    return rules;
  }

  std::array<std::vector<Record>, kNodeCount> records;
  std::optional<std::string> faults = "";
  CheckOptions options;
};

}  // namespace tandemfs::history
