#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {

enum class FaultType : uint8_t {
  kKillNode,
  kKillSeveralNodes,
  kKillReplayer,
  kPauseNode,
  kPauseReplayer,
  kRemountNode,
  kKillLockServer,
  kPauseLockServer,
  kStopLockServer,
  kKillLockServerAndPauseNode,
  kIsolateHost,
  kPartitionNodeFromLockServers,
  kPartitionPair,
  kResetConnections,
  kIsolateNode,
  kResetArrayConnection,
  kPauseBlockServer,
  kRestartBlockServer,
  kArrayPowerLoss,
  kArrayPowerLossAndPauseNode,
  kClusterPowerLoss,
  kWallClockJump,
};
inline constexpr size_t kFaultTypeCount = static_cast<size_t>(FaultType::kWallClockJump) + 1;

// Whether the `uses_variants` argument of FaultInjector affects faults of `type`.
bool has_variant(FaultType type);

// Injects faults into a cluster, records them in its FaultLog, and ends each after a random time.
// Faults may overlap. It must outlive the last advance of the simulation.
class FaultInjector {
 public:
  // With `uses_variants`, half of the pauses of nodes also stop the clock, and half of the power
  // losses follow a stall of the disk and end all hosts.
  FaultInjector(SimulatedCluster& cluster, bool uses_variants);

  // Injects the fault soon after `delay`: at a random instant, at a disk request, or when a change
  // returns, and then against its node.
  void schedule_fault(FaultType type, Duration delay);
  void inject_fault(FaultType type);
  // Kills a node and does not restart it.
  void retire_node(uint32_t node);
  // Cancels the faults that have not started, ends all others and starts every process.
  void heal_cluster();

 private:
  // Calls `callback` after `delay` unless the cluster is healed first.
  void schedule(Duration delay, std::function<void()> callback);
  std::function<void()> guard_callback(std::function<void()> callback);
  Duration draw_fault_duration();
  HostId draw_node();
  HostId draw_lock_server();
  HostId draw_host();
  std::pair<HostId, HostId> draw_connected_hosts();

  void record_impairment(HostId host, Duration duration);
  void kill_host(HostId host, KillMode mode);
  void pause_host(HostId host, Duration min_duration = {});
  void isolate_host(HostId host);
  void partition_hosts(HostId first, const std::vector<HostId>& others);
  void reset_connections(HostId first, HostId second);
  void stop_lock_server(HostId host);
  void remount_node(HostId host);
  void restart_after_exit(HostId host);
  void lose_array_power();
  void lose_cluster_power();
  void stall_disk_and_lose_power();
  void shift_wall_clock(HostId host);
  void interrupt_replayer();
  void count_returned_change(uint32_t node);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  const bool uses_variants_;
  uint64_t heal_count_ = 0;
  bool has_killed_block_server_ = false;
  // Injected when the next journal replay has begun.
  std::vector<FaultType> replayer_faults_;
  uint64_t returned_change_count_ = 0;
  std::multimap<uint64_t, FaultType> faults_by_change_count_;
  // Set while a fault is injected whose first node is not drawn.
  std::optional<uint32_t> target_node_;
};

}  // namespace tandemfs
