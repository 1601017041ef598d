#include "history/driver/driver.h"

#include <fmt/format.h>

#include <fstream>
#include <list>
#include <map>
#include <optional>

#include "history/checker/checker.h"
#include "history/driver/cluster.h"
#include "history/driver/fault_plan.h"
#include "history/driver/host_probe.h"
#include "history/recorder/layout.h"
#include "history/stop_signal.h"

namespace tandemfs::history {
namespace {

using Role = Target::Role;

constexpr Target kAllHosts{Role::kAll};
constexpr size_t kTailRecordCount = 4096;
constexpr Time kVerificationTimeout = 600 * kSecond;

bool is_running_rename(const Record& record) {
  return (record.kind == Kind::kDeliver || is_move(record.kind) ||
          record.kind == Kind::kRenameToken || record.kind == Kind::kMoveDirectory) &&
         record.duration_us == kNoResponse && get_wall_time() > record.start + kMillisecond / 2;
}

bool is_just_returned_change(const Record& record) {
  const bool is_unsynced =
      record.kind == Kind::kCloseRegister ||
      (record.kind == Kind::kSetRegister && record.source != kDescriptor) ||
      ((record.kind == Kind::kUnlink || record.kind == Kind::kAppend) && record.source != kSynced);
  return is_unsynced && record.error == 0 && record.duration_us != kNoResponse &&
         get_wall_time() < record.start + Time{record.duration_us} * 1000 + kMillisecond / 4;
}

class FaultDriver {
 public:
  explicit FaultDriver(const DriverOptions& options)
      : options_(options),
        recovery_timeout_(convert_from_seconds(options.recovery_timeout_seconds)),
        cluster_(options) {}

  Result<Verdict> run_test() {
    TRY(cluster_.create_volume());
    fault_file_.open(get_fault_path());
    TRY(start_cluster());
    TRY(prefill_directory());
    HostProbe probe(options_.directory / "host-probe");
    const Status load_status = run_load();
    host_delays_ = probe.collect_delays();
    if (!check_step("progress", load_status)) {
      cluster_.log_status();
    }
    kill_everything();
    check_step("fsck", cluster_.run_fsck());
    if (check_step("progress", start_cluster().and_then([&] { return run_audits(); })) &&
        check_step("delivery-load", verify_delivery_load()) &&
        check_step("shutdown", cluster_.stop_daemons())) {
      check_step("fsck", cluster_.run_fsck());
    }
    cluster_.kill_daemon(kAllHosts);
    return check_logs();
  }

 private:
  std::string get_fault_path() const { return options_.directory / "faults.txt"; }

  std::string get_delivery_record_path() const { return options_.directory / "deliveries.record"; }

  std::string get_history_path(uint32_t node) const {
    return options_.directory / fmt::format("history-{}.bin", node);
  }

  bool check_step(const char* rule, const Status& status) {
    if (!status) {
      fmt::print(stderr, "{}: {}\n", rule, status.error().to_string());
      violations_.push_back({rule, status.error().to_string()});
    }
    return status.has_value();
  }

  void write_fault(const Fault& fault) { fault_file_ << format_fault_line(fault) << std::flush; }

  Command make_recorder_command(const std::string& subcommand, uint32_t node,
                                const std::vector<std::string>& extra_arguments) const {
    const RecorderOptions& recorder = options_.recorder;
    Command command{{std::filesystem::read_symlink("/proc/self/exe"), subcommand,
                     "--mount=" + cluster_.get_mount_point(node), "--log=" + get_history_path(node),
                     fmt::format("--id={}", node), fmt::format("--count={}", options_.node_count),
                     fmt::format("--writers={}", recorder.writer_count),
                     fmt::format("--threads={}", recorder.thread_count),
                     fmt::format("--watchers={}", recorder.watcher_count),
                     fmt::format("--job-readers={}", recorder.job_reader_count),
                     fmt::format("--groups={}", recorder.group_count),
                     fmt::format("--padding={}", recorder.padding_count),
                     fmt::format("--rate={}", recorder.steps_per_second),
                     fmt::format("--seed={}", recorder.seed)},
                    cluster_.get_log_path(fmt::format("recorder-{}", node))};
    command.arguments.insert(command.arguments.end(), extra_arguments.begin(),
                             extra_arguments.end());
    return command;
  }

  Command make_bench_command(std::vector<std::string> arguments) const {
    arguments.insert(
        arguments.begin(),
        {"bench", fmt::format("--mounts={}", fmt::join(cluster_.list_mount_points(), ","))});
    return cluster_.make_tool_command(std::move(arguments));
  }

  // Records each daemon that has exited by itself, and restarts it so that the test can go on.
  void restart_exited_daemons() {
    for (const auto& [host, exit_code] : cluster_.reap_exited_daemons()) {
      const Time now = get_wall_time();
      const bool is_fatal_error =
          exit_code > 0 && exit_code < 128 && cluster_.has_logged_critical_error(host);
      const Fault exit{now, now, is_fatal_error ? FaultKind::kFatalError : FaultKind::kExit, host,
                       fmt::format("with code {}", exit_code)};
      fmt::print(stderr, "{}\n", describe_fault(exit));
      if (!cluster_.consume_host_fence(host)) {
        write_fault(exit);
      }
      sleep_for(100 * kMillisecond);
      cluster_.start_daemon(host);
    }
  }

  bool wait_until(const std::function<bool()>& condition, Time timeout) {
    for (const Time deadline = get_wall_time() + timeout; get_wall_time() < deadline;) {
      restart_exited_daemons();
      if (condition()) {
        return true;
      }
      sleep_for(std::min(10 * kMillisecond, deadline - get_wall_time()));
    }
    return false;
  }

  void wait_for_duration(Time duration) {
    wait_until([] { return false; }, duration);
  }

  Status start_cluster() {
    cluster_.start_daemon(kAllHosts);
    if (!wait_until([&] { return cluster_.are_all_nodes_mounted(); }, recovery_timeout_)) {
      cluster_.log_status();
      return make_error(ETIMEDOUT, "not every node mounted the volume");
    }
    return {};
  }

  Status prefill_directory() const {
    if (options_.prefill_count == 0) {
      return {};
    }
    fmt::print(stderr, "creating {} files; progress is in {}\n", options_.prefill_count,
               cluster_.get_log_path("bench"));
    return run_command(
        make_bench_command({"--count=1", "--threads=2",
                            fmt::format("--directory={}", kRootDirectory),
                            fmt::format("--prefill={}", options_.prefill_count)}),
        recovery_timeout_ + static_cast<Time>(options_.prefill_count) * 10 * kMillisecond);
  }

  void start_delivery_load() {
    if (options_.has_delivery_load) {
      delivery_load_.emplace(make_bench_command({"--duration=3600", "--threads=1",
                                                 "--race-percent=2", "--tolerate-mount-failure",
                                                 fmt::format("--directory={}", kRootDirectory),
                                                 "--record=" + get_delivery_record_path()}));
    }
  }

  // The benchmark then verifies each acknowledged delivery through another mount.
  Status stop_delivery_load() {
    if (!delivery_load_) {
      return {};
    }
    delivery_load_->send_signal(SIGINT);
    return delivery_load_->wait_for_success(kVerificationTimeout);
  }

  Status verify_delivery_load() const {
    return delivery_load_
               ? run_command(make_bench_command({"--verify=" + get_delivery_record_path()}),
                             kVerificationTimeout)
               : Status();
  }

  bool has_recent_record(uint32_t node, const std::function<bool(const Record&)>& predicate) const {
    return std::ranges::any_of(read_log_tail(get_history_path(node), kTailRecordCount), predicate);
  }

  Status wait_for_deliveries() {
    const Time start = get_wall_time();
    const auto is_new_delivery = [&](const Record& record) {
      return record.kind == Kind::kDeliver && record.start > start &&
             record.duration_us != kNoResponse && record.error == 0;
    };
    for (uint32_t node = 0; node < options_.node_count; ++node) {
      if (!wait_until([&] { return has_recent_record(node, is_new_delivery); },
                      recovery_timeout_)) {
        return make_error(ETIMEDOUT,
                          fmt::format("node-{} delivered nothing in the {} s after {}", node,
                                      options_.recovery_timeout_seconds, format_time(start)));
      }
    }
    return {};
  }

  // Returns when the node's log has a record that satisfies `predicate`, or after a short timeout.
  void wait_for_record(uint32_t node, bool (*predicate)(const Record&)) const {
    const Time deadline = get_wall_time() + 200 * kMillisecond;
    while (get_wall_time() < deadline && !has_recent_record(node, predicate)) {
      sleep_for(kMillisecond / 10);
    }
  }

  // In a plan, the block server with id 0 is the owner.
  void select_owner(PlannedFault& fault) const {
    const uint32_t owner_id = cluster_.find_owner().id;
    const auto translate = [&](Target& host) {
      host.id ^= host.role == Role::kBlockServer ? owner_id : 0;
    };
    translate(fault.target);
    for (auto& [sender, receiver] : fault.blocked_links) {
      translate(sender);
      translate(receiver);
    }
  }

  Status start_fault(PlannedFault& fault) {
    select_owner(fault);
    if (fault.target.role == Role::kNode && fault.kind != FaultKind::kPartition) {
      wait_for_record(fault.target.id,
                      fault.follows_unsynced_change ? is_just_returned_change : is_running_rename);
    }
    fault.start = get_wall_time();
    if (fault.variant == FaultVariant::kPlannedStop) {
      cluster_.request_stop(fault.target);
    } else if (fault.variant == FaultVariant::kProcessKill) {
      TRY(cluster_.kill_node_process(fault.target));
    } else if (fault.variant == FaultVariant::kReload) {
      reloads_.try_emplace(fault.target, cluster_.make_reload_command(fault.target));
    } else if (fault.variant == FaultVariant::kSlowLink) {
      TRY(cluster_.get_network().limit_bandwidth(fault.target, fault.link_kilobits_per_second));
    } else if (fault.kind == FaultKind::kKill) {
      cluster_.kill_daemon(fault.target);
    } else if (fault.kind == FaultKind::kStop) {
      cluster_.signal_daemon(fault.target, SIGSTOP);
    }
    return cluster_.get_network().block_links(fault.blocked_links);
  }

  Status end_fault(PlannedFault& fault) {
    if (fault.variant == FaultVariant::kReload) {
      check_step("reload",
                 reloads_.extract(fault.target).mapped().wait_for_success(recovery_timeout_));
    } else if (fault.variant == FaultVariant::kSlowLink) {
      TRY(cluster_.get_network().limit_bandwidth(fault.target, 0));
    } else if (fault.kind == FaultKind::kKill) {
      if (fault.variant == FaultVariant::kPlannedStop && !cluster_.has_exited(fault.target)) {
        fault.detail += ", then SIGKILL";
      }
      cluster_.kill_daemon(fault.target);
      cluster_.start_daemon(fault.target);
    } else if (fault.kind == FaultKind::kStop && fault.variant == FaultVariant::kPlain) {
      cluster_.signal_daemon(fault.target, SIGCONT);
    }
    TRY(cluster_.get_network().unblock_links(fault.blocked_links));
    fault.end = get_wall_time();
    write_fault(fault);
    fmt::print(stderr, "fault {}/{}: {}\n", ++ended_fault_count_, options_.fault_count,
               describe_fault(fault));
    return {};
  }

  Status run_round(Round round) {
    std::multimap<Time, std::function<Status()>> actions;
    for (PlannedFault& fault : round) {
      actions.emplace(fault.start, [&] { return start_fault(fault); });
      actions.emplace(fault.end, [&] { return end_fault(fault); });
    }
    Time previous_offset = 0;
    for (const auto& [offset, action] : actions) {
      wait_for_duration(offset - std::exchange(previous_offset, offset));
      TRY(action());
    }
    return {};
  }

  // A kill resets the counters, so the load runs without faults until the required ones have risen.
  void wait_for_required_counters() {
    const Time deadline = get_wall_time() + recovery_timeout_;
    const auto is_zero = [&](const std::string& name) {
      return cluster_.read_node_counter(name) == 0;
    };
    do {
      cluster_.log_node_counters();
      wait_for_duration(kSecond);
    } while (std::ranges::any_of(options_.required_counters, is_zero) &&
             get_wall_time() < deadline && !is_stop_requested);
  }

  Status inject_faults() {
    wait_for_duration(4 * kSecond);
    wait_for_required_counters();
    for (const Round& round : plan_faults(options_)) {
      if (is_stop_requested) {
        break;
      }
      TRY(run_round(round));
      TRY(wait_for_deliveries());
      cluster_.log_node_counters();
      wait_for_duration(kSecond / 2);
    }
    return {};
  }

  Status start_recorders() {
    for (uint32_t node = 0; node < options_.node_count; ++node) {
      recorders_.emplace_back(make_recorder_command("record", node, {"--duration", "1000000"}));
    }
    return wait_for_deliveries();
  }

  Status stop_recorders() {
    for (Process& recorder : recorders_) {
      recorder.send_signal(SIGTERM);
    }
    for (Process& recorder : recorders_) {
      TRY(recorder.wait_for_success(recovery_timeout_));
    }
    recorders_.clear();
    return {};
  }

  Status wait_for_space() const {
    return run_command({{std::filesystem::read_symlink("/proc/self/exe"), "space",
                         "--mount=" + cluster_.get_mount_point(0),
                         fmt::format("--timeout={}", options_.recovery_timeout_seconds)},
                        cluster_.get_log_path("space")},
                       3 * recovery_timeout_);
  }

  Status run_load() {
    TRY(start_recorders());
    start_delivery_load();
    TRY(inject_faults());
    TRY(stop_recorders());
    check_step("delivery-load", stop_delivery_load());
    check_step("space", wait_for_space());
    // The final kill must find recent changes.
    TRY(start_recorders());
    wait_for_duration(kSecond / 2);
    return stop_recorders();
  }

  void kill_everything() {
    const Time start = get_wall_time();
    cluster_.kill_daemon(kAllHosts);
    recorders_.clear();
    write_fault({start, get_wall_time(), FaultKind::kKill, kAllHosts, "before the audit"});
  }

  Status run_audits() {
    for (uint32_t node = 0; node < options_.node_count; ++node) {
      recorders_.emplace_back(make_recorder_command(
          "audit", node, {get_history_path((node + 1) % options_.node_count)}));
    }
    for (Process& auditor : recorders_) {
      wait_until([&] { return auditor.poll_exit_code().has_value(); }, 3 * recovery_timeout_);
      TRY(auditor.wait_for_success(0));
    }
    return {};
  }

  Result<Verdict> check_logs() {
    for (const Fault& fence : cluster_.read_fences()) {
      write_fault(fence);
    }
    std::vector<std::string> log_paths(options_.node_count);
    for (uint32_t node = 0; node < options_.node_count; ++node) {
      log_paths[node] = get_history_path(node);
    }
    CheckOptions check_options = options_.check;
    check_options.fence_delay = convert_from_seconds(options_.lease_seconds);
    check_options.has_standby = options_.has_standby;
    check_options.host_delays = host_delays_;
    Verdict verdict = check_history(TRY(load_history(log_paths, get_fault_path(), check_options)));
    verdict.violations.insert(verdict.violations.end(), violations_.begin(), violations_.end());
    std::ifstream fault_input(get_fault_path());
    const std::vector<Fault> faults = TRY(parse_faults(fault_input));
    for (const std::string& line : cluster_.find_unexpected_log_lines()) {
      if (!is_expected_majority_error(line, faults, check_options.fence_delay)) {
        verdict.add_violation("log", line);
      }
    }
    if (options_.has_standby) {
      verdict.counts["failovers"] = cluster_.count_failovers();
      if (verdict.counts["failovers"] == 0) {
        verdict.add_violation("coverage", "the standby has never taken over");
      }
    }
    for (const std::string& name : options_.required_counters) {
      const uint64_t value = cluster_.read_node_counter(name);
      verdict.counts[name] = value;
      if (value == 0) {
        verdict.add_violation("coverage", fmt::format("no node has counted {}", name));
      }
    }
    return verdict;
  }

  const DriverOptions& options_;
  const Time recovery_timeout_;
  // Destroyed after the cluster: a recorder cannot exit while a live daemon holds its request.
  std::list<Process> recorders_;
  std::optional<Process> delivery_load_;
  Cluster cluster_;
  std::map<Target, Process> reloads_;
  std::ofstream fault_file_;
  uint32_t ended_fault_count_ = 0;
  std::vector<Violation> violations_;
  std::vector<std::pair<Time, Time>> host_delays_;
};

}  // namespace

Result<Verdict> run_fault_test(const DriverOptions& options) {
  install_stop_handler();
  return FaultDriver(options).run_test();
}

}  // namespace tandemfs::history
