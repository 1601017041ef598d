#include "simulation/simulation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <list>

#include "base/counter.h"
#include "fsck/fsck.h"
#include "simulation/checker/directory_times.h"
#include "simulation/checker/linearizability.h"
#include "simulation/simulation_log.h"
#include "simulation/workloads/block_reuse.h"
#include "simulation/workloads/damaged_read.h"
#include "simulation/workloads/directory_mirror.h"
#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Simulated time that a healthy cluster is given for any phase.
constexpr Duration kProgressTimeout = 120s;
constexpr size_t kMaxAuditedEntriesAfterFailure = 12;
// Reclamation of a failed node's space waits up to five leases for it to rejoin.
constexpr int kReclaimLeases = 6;
constexpr Duration kReclaimDelay = 5s;
// The mean number in a run.
constexpr uint64_t kCrashImageCount = 2;

Counter unreplayed_crash_images("simulation.crash_images_with_journals");

Result<FsckReport> check_consistency(const Result<FsckReport>& report, std::string_view title) {
  if (!report) {
    return make_error(EIO, fmt::format("fsck of {} failed: {}", title, report.error().to_string()));
  }
  if (!report->errors.empty()) {
    return make_error(
        EIO,
        fmt::format(
            "fsck of {}: {} errors: {}", title, report->error_count,
            fmt::join(std::span(report->errors).first(std::min<size_t>(report->errors.size(), 5)),
                      "; ")));
  }
  if (const auto& files = report->data.damaged_files; !files.empty()) {
    return make_error(EIO,
                      fmt::format("fsck of {}: inode {:#x} has damaged data at offset {}", title,
                                  files.begin()->first, files.begin()->second.first_offset));
  }
  return report;
}

uint64_t get_invalid_value_count() {
  return Counter::get_all_values().at("lock.client.invalid_values");
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, bool is_verbose)
      : scenario_(scenario),
        simulator_(scenario.seed),
        log_(simulator_, is_verbose),
        cluster_(simulator_, scenario.cluster),
        faults_(cluster_, scenario.uses_fault_variants) {
    cluster_.get_fault_log().may_run_out_of_space = scenario.is_disk_small;
    for (const WorkloadPlan& plan : scenario.workloads) {
      Workload& workload = workloads_.emplace_back(
          get_workload_type(plan.type_name), plan.type_name + std::to_string(workloads_.size()),
          plan.directory_name);
      workload.client_nodes = plan.client_nodes;
      workload.uses_original_steps = scenario.uses_original_steps;
    }
  }
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation() { simulator_.kill_all_processes(); }

  Result<uint64_t> run() {
    spdlog::info("{}", scenario_.describe());
    const uint64_t invalid_value_count = get_invalid_value_count();
    const Status status = run_phases();
    // A wrong result explains a later failure better than that failure does.
    for (const Workload& workload : workloads_) {
      TRY(check_linearizability(workload.history, cluster_.get_fault_log()));
      TRY(check_directory_times(workload.history, cluster_.get_fault_log()));
    }
    if (!cluster_.get_errors().empty()) {
      return make_error(EIO, cluster_.get_errors().front());
    }
    // A node discards such a page, so no history shows it.
    if (get_invalid_value_count() != invalid_value_count) {
      return make_error(EPROTO, "a lock was granted with a stale or corrupt page");
    }
    TRY(status);
    return simulator_.get_trace_hash();
  }

 private:
  using ClientFunction = Task<> (Simulation::*)(ClientSession&);

  Status run_phases() {
    const FsckReport empty_volume = TRY(check_crash_image("the new volume"));
    TRY(set_up_workloads());
    TRY(run_workloads());
    TRY(audit_workloads());
    TRY(check_mirrors());
    TRY(remove_all_files());
    if (scenario_.reuses_blocks) {
      TRY(check_block_reuse(cluster_));
    }
    const uint32_t writer = draw_mounted_node();
    TRY(check_damaged_read(cluster_, writer, draw_mounted_node()));
    return check_space_is_returned(empty_volume);
  }

  Status wait_until(std::string_view goal, const std::function<bool()>& condition) {
    if (simulator_.run_until(condition, kProgressTimeout)) {
      return {};
    }
    std::string message = fmt::format("no progress: timeout while waiting for {}", goal);
    for (const Workload& workload : workloads_) {
      for (const Operation& operation : workload.history.get_operations()) {
        if (!operation.return_time &&
            cluster_.get_fault_log().find_interruption(operation) == nullptr) {
          message += "\n  " + workload.history.get_title() + workload.history.describe(operation);
        }
      }
    }
    return make_error(ETIMEDOUT, std::move(message));
  }

  Status wait_for_clients(std::string_view goal) {
    return wait_until(goal, [this] { return client_token_.use_count() == 1; });
  }

  Status heal_cluster() {
    faults_.heal_cluster();
    return wait_until("all nodes to mount", [this] { return cluster_.are_all_nodes_mounted(); });
  }

  uint32_t draw_mounted_node() {
    while (true) {
      const auto node =
          static_cast<uint32_t>(get_random().draw_below(scenario_.cluster.node_count));
      if (cluster_.is_mounted(node)) {
        return node;
      }
    }
  }

  Random& get_random() { return simulator_.get_random(); }

  // The frame of each running task holds a copy of client_token_.
  static Task<> run_counted_task(Task<> task, [[maybe_unused]] std::shared_ptr<int> token) {
    co_await task;
  }
  void spawn_task(uint32_t node, Task<> task) {
    cluster_.spawn_client(node, run_counted_task(std::move(task), client_token_));
  }

  Task<> run_session(Workload& workload, uint32_t node, ClientFunction function) {
    ClientSession session{workload, RecordingClient(cluster_, workload.history, node), node,
                          get_random(), scenario_.cluster.lease};
    if (scenario_.uses_fault_variants) {
      session.client.enable_directory_cache();
    }
    session.root = co_await session.client.open_workload_directory(workload.directory_name);
    for (const std::string& name : workload.type.subdirectories) {
      Handle directory = co_await session.client.lookup({session.root, name});
      if (!directory) {
        co_return;
      }
      session.directories.push_back(std::move(directory));
    }
    co_await (this->*function)(session);
    for (const Handle& inode : session.open_inodes) {
      co_await session.client.close(inode);
    }
  }

  // An audit soon after each failure shows which changes survived. Without it the search for a
  // linearization would have to carry every possibility to the end of the history.
  Task<> run_bursts(ClientSession& session) {
    Workload& workload = session.workload;
    const Duration interval = scenario_.get_burst_interval();
    const FaultLog& fault_log = cluster_.get_fault_log();
    Timestamp audit_time = cluster_.take_timestamp();
    while (!is_stopping_ && !cluster_.is_unmounting(session.node)) {
      const size_t failure_count = fault_log.failures.size();
      if (std::exchange(workload.audited_failure_count, failure_count) != failure_count ||
          fault_log.find_next_failure(session.node, audit_time) != nullptr) {
        audit_time = cluster_.take_timestamp();
        co_await audit_workload(session, kMaxAuditedEntriesAfterFailure);
      }
      co_await workload.type.run_step(session);
      const bool ends_burst = get_random().draw_below(workload.type.burst_step_count) == 0;
      co_await sleep_for(ends_burst ? interval - simulator_.get_elapsed_time() % interval
                                    : get_random().draw_duration(0us, 300us));
    }
  }

  Task<> run_watcher(ClientSession& session) {
    while (!is_stopping_ && !cluster_.is_unmounting(session.node)) {
      co_await watch_name(session);
      co_await sleep_for(scenario_.get_burst_interval());
    }
  }

  // Its listings are not recorded, so they add no state to the search for a linearization.
  Task<> run_mirror(const Workload& workload, uint32_t node,
                    [[maybe_unused]] std::shared_ptr<int> token) {
    const auto should_stop = [=, this] { return are_mirrors_due_ || cluster_.is_unmounting(node); };
    const Status status =
        co_await mirror_directory(cluster_.get_file_system(node), workload, should_stop);
    if (are_mirrors_due_ && mirror_status_) {
      mirror_status_ = status;
    }
  }

  Status check_mirrors() {
    are_mirrors_due_ = true;
    TRY(wait_until("the watches", [this] { return mirror_token_.use_count() == 1; }));
    return mirror_status_;
  }

  Task<> run_audit(ClientSession& session) { co_await audit_workload(session, SIZE_MAX); }

  // Any operation shows that its node has repeated the writes that a fence rolled back.
  Task<> sync_root(ClientSession& session) { co_await session.client.sync(session.root); }

  Task<> remove_files(ClientSession& session) { co_await clear_directory(session, session.root); }

  Task<> create_directories(FileSystem& file_system) {
    const NewInode new_directory{.mode = S_IFDIR | kInitialPermissions};
    for (const Workload& workload : workloads_) {
      const auto root = co_await file_system.create({.gid = kRootTag}, file_system.get_root(),
                                                    workload.directory_name, new_directory);
      if (!root) {
        CHECK(root.error().code == EEXIST && workload.type.shares_directory);
        continue;
      }
      for (const auto& [name, tag] : workload.history.get_initial_directories()) {
        const auto child = co_await file_system.create(
            {.gid = tag}, root->id, workload.history.get_name(name), new_directory);
        CHECK(child.has_value());
        file_system.drop_references(child->id, 1);
      }
      const Status status = co_await file_system.sync(root->id);
      CHECK(status.has_value());
      file_system.drop_references(root->id, 1);
    }
  }

  Task<> remove_directories(FileSystem& file_system) {
    for (const Workload& workload : workloads_) {
      // fsck counts what remains.
      std::ignore = co_await file_system.remove_directory({}, file_system.get_root(),
                                                          workload.directory_name);
    }
  }

  void start_clients(uint32_t node, ClientFunction function) {
    for (Workload& workload : workloads_) {
      for (auto count = std::ranges::count(workload.client_nodes, node); count > 0; --count) {
        spawn_task(node, run_session(workload, node, function));
      }
    }
  }

  Status run_phase(std::string_view goal, ClientFunction function) {
    for (uint32_t node = 0; node < scenario_.cluster.node_count; ++node) {
      if (cluster_.is_mounted(node)) {
        start_clients(node, function);
      }
    }
    return wait_for_clients(goal);
  }

  Status set_up_workloads() {
    TRY(heal_cluster());
    spawn_task(0, create_directories(cluster_.get_file_system(0)));
    TRY(wait_for_clients("the creation of the directories"));
    const Duration interval = scenario_.get_burst_interval();
    simulator_.run_for(interval - simulator_.get_elapsed_time() % interval);
    return {};
  }

  Status run_workloads() {
    const Duration interval = scenario_.get_burst_interval();
    cluster_.on_mounted = [this](uint32_t node) {
      start_clients(node, &Simulation::run_bursts);
      for (Workload& workload : workloads_) {
        if (!workload.type.shares_directory && get_random().draw_chance(0.4)) {
          spawn_task(node, run_session(workload, node, &Simulation::run_watcher));
        }
        if (!workload.type.shares_directory && !workload.type.subdirectories.empty() &&
            (scenario_.seed + node) % 3 == 0) {
          cluster_.spawn_client(node, run_mirror(workload, node, mirror_token_));
        }
      }
    };
    for (uint32_t node = 0; node < scenario_.cluster.node_count; ++node) {
      cluster_.on_mounted(node);
    }
    for (const FaultPlan& fault : scenario_.faults) {
      faults_.schedule_fault(fault.type, fault.burst_index * interval);
    }
    std::vector<std::unique_ptr<SimulatedDisk>> crash_images;
    for (uint32_t burst = 0; burst < scenario_.burst_count; ++burst) {
      const Duration delay = get_random().draw_duration(0ms, 20ms);
      simulator_.run_for(delay);
      if (get_random().draw_below(scenario_.burst_count) < kCrashImageCount) {
        crash_images.push_back(cluster_.get_disk().create_crash_image());
      }
      simulator_.run_for(interval - delay);
    }
    is_stopping_ = true;
    cluster_.on_mounted = nullptr;
    TRY(heal_cluster());
    TRY(wait_for_clients("the operations in progress"));
    for (const auto& image : crash_images) {
      TRY(check_image(*image, "a crash image taken during the workload"));
    }
    return {};
  }

  Status audit_workloads() {
    if (scenario_.loses_power_before_audit) {
      faults_.inject_fault(FaultType::kClusterPowerLoss);
      TRY(heal_cluster());
    }
    if (scenario_.retired_node) {
      faults_.retire_node(*scenario_.retired_node);
    }
    // Every fence that a fault has caused is published by then.
    simulator_.run_for(kMaxExpulsionDelayLeases * scenario_.cluster.lease);
    TRY(run_phase("an operation on each node", &Simulation::sync_root));
    for (Workload& workload : workloads_) {
      const uint32_t node = draw_mounted_node();
      spawn_task(node, run_session(workload, node, &Simulation::run_audit));
    }
    return wait_for_clients("the audit");
  }

  Status remove_all_files() {
    for (const Workload& workload : workloads_) {
      if (workload.type.shares_directory && &workload != &workloads_.front()) {
        continue;
      }
      // Its history is not checked, so it may use names of other workloads.
      Workload& removal = removals_.emplace_back(workload.type, "removal", workload.directory_name);
      const uint32_t node = draw_mounted_node();
      spawn_task(node, run_session(removal, node, &Simulation::remove_files));
    }
    TRY(wait_for_clients("the removal of all files"));
    const uint32_t node = draw_mounted_node();
    spawn_task(node, remove_directories(cluster_.get_file_system(node)));
    return wait_for_clients("the removal of all directories");
  }

  Result<FsckReport> check_image(SimulatedDisk& image, std::string_view title) {
    image.set_latency({{}, {}, 0});
    FsckReport report = TRY(check_consistency(simulator_.run(check_volume_and_data(image)), title));
    unreplayed_crash_images.add(report.unreplayed_journal_count > 0 ? 1 : 0);
    return report;
  }

  Result<FsckReport> check_crash_image(std::string_view title) {
    return check_image(*cluster_.get_disk().create_crash_image(), title);
  }

  Status check_space_is_returned(const FsckReport& empty_volume) {
    simulator_.run_for(kReclaimLeases * scenario_.cluster.lease + kReclaimDelay);
    for (uint32_t node = 0; node < scenario_.cluster.node_count; ++node) {
      if (cluster_.is_mounted(node)) {
        cluster_.request_unmount(node);
      }
    }
    TRY(wait_until("all nodes to unmount", [this] { return !cluster_.has_node_processes(); }));
    const FsckReport report = TRY(check_crash_image("the unmounted volume"));
    const auto describe = [](const FsckReport& counts) {
      return fmt::format(
          "{} files, {} directories, {} orphans, {} used and {} reserved bytes, "
          "{} unreplayed journals",
          counts.file_count, counts.directory_count, counts.orphan_count, counts.used_bytes,
          counts.reserved_bytes, counts.unreplayed_journal_count);
    };
    if (describe(report) != describe(empty_volume)) {
      return make_error(EIO, fmt::format("after removing everything the volume has {}; expected {}",
                                         describe(report), describe(empty_volume)));
    }
    return {};
  }

  const Scenario& scenario_;
  Simulator simulator_;
  SimulationLog log_;
  SimulatedCluster cluster_;
  FaultInjector faults_;
  std::list<Workload> workloads_;
  std::list<Workload> removals_;
  bool is_stopping_ = false;
  bool are_mirrors_due_ = false;
  Status mirror_status_;
  std::shared_ptr<int> mirror_token_ = std::make_shared<int>();
  std::shared_ptr<int> client_token_ = std::make_shared<int>();
};

}  // namespace

Result<uint64_t> run_simulation(const Scenario& scenario, bool is_verbose) {
  return Simulation(scenario, is_verbose).run();
}

}  // namespace tandemfs
