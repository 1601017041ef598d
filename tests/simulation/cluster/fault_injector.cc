#include "simulation/cluster/fault_injector.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "unit/journal/journal_damage.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// After a server's fault ends, a deposed coordinator may still fence a node.
constexpr int kServerAftermathLeases = 3;

Counter injected_faults("simulation.faults");
Counter replayer_faults("simulation.replayer_faults");

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

bool has_variant(FaultType type) {
  using enum FaultType;
  return std::ranges::count(
             std::array{kPauseNode, kPauseReplayer, kKillLockServerAndPauseNode, kArrayPowerLoss,
                        kArrayPowerLossAndPauseNode, kClusterPowerLoss, kPauseLockServer},
             type) > 0;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, bool uses_variants)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      random_(simulator_.get_random()),
      uses_variants_(uses_variants) {
  cluster.on_recovery_started = [this] {
    if (!replayer_faults_.empty()) {
      cluster_.get_disk().schedule_after_requests(random_.draw_between(2, 8),
                                                  guard_callback([this] { interrupt_replayer(); }));
    }
  };
  cluster.on_change_returned = [this](uint32_t node) { count_returned_change(node); };
}

std::function<void()> FaultInjector::guard_callback(std::function<void()> callback) {
  return [this, heal_count = heal_count_, callback = std::move(callback)] {
    if (heal_count == heal_count_) {
      callback();
    }
  };
}

void FaultInjector::schedule(Duration delay, std::function<void()> callback) {
  simulator_.schedule(delay, guard_callback(std::move(callback)));
}

void FaultInjector::schedule_fault(FaultType type, Duration delay) {
  if (type == FaultType::kArrayPowerLossAndPauseNode || random_.draw_chance(0.3)) {
    schedule(delay, [this, type] {
      faults_by_change_count_.emplace(returned_change_count_ + random_.draw_between(1, 20), type);
    });
    return;
  }
  const auto inject = guard_callback([this, type] { inject_fault(type); });
  if (random_.draw_chance(0.5)) {
    simulator_.schedule(delay + random_.draw_duration(0ms, random_.draw_chance(0.5) ? 3ms : 30ms),
                        inject);
    return;
  }
  schedule(delay, [this, inject] {
    cluster_.get_disk().schedule_after_requests(random_.draw_between(1, 100), inject);
  });
}

void FaultInjector::count_returned_change(uint32_t node) {
  ++returned_change_count_;
  while (const auto fault = faults_by_change_count_.extract(returned_change_count_)) {
    schedule({}, [this, node, type = fault.mapped()] {
      target_node_ = node;
      inject_fault(type);
      target_node_.reset();
    });
  }
}

// Below, near and above the lease.
Duration FaultInjector::draw_fault_duration() {
  const Duration lease = cluster_.get_settings().lease;
  const auto [minimum, maximum] = random_.draw_element(std::array<std::pair<Duration, Duration>, 4>{
      {{0ms, lease / 4}, {lease / 2, lease * 3 / 2}, {lease, lease * 2}, {lease, lease * 4}}});
  return random_.draw_duration(minimum, maximum);
}

HostId FaultInjector::draw_node() {
  if (const auto node = std::exchange(target_node_, std::nullopt)) {
    return {Role::kNode, *node};
  }
  return {Role::kNode,
          static_cast<uint32_t>(random_.draw_below(cluster_.get_settings().node_count))};
}

HostId FaultInjector::draw_lock_server() {
  const auto index =
      static_cast<uint32_t>(random_.draw_below(cluster_.get_settings().lock_server_count));
  return {Role::kLockServer, random_.draw_chance(0.3) ? cluster_.get_coordinator() : index};
}

HostId FaultInjector::draw_host() {
  return random_.draw_element(
      std::array{draw_node(), draw_node(), draw_lock_server(), kBlockServerHost});
}

// The first host is a node if either is.
std::pair<HostId, HostId> FaultInjector::draw_connected_hosts() {
  return {random_.draw_chance(0.7) ? draw_node() : draw_lock_server(),
          random_.draw_chance(0.6) ? draw_lock_server() : kBlockServerHost};
}

void FaultInjector::record_impairment(HostId host, Duration duration) {
  injected_faults.add();
  const bool is_node = host.role == Role::kNode;
  const Duration now = simulator_.get_elapsed_time();
  const Duration aftermath = cluster_.get_settings().lease * (is_node ? 1 : kServerAftermathLeases);
  cluster_.get_fault_log().impairments.push_back(
      {is_node ? std::optional(host.index) : std::nullopt, now, now + duration + aftermath});
}

void FaultInjector::kill_host(HostId host, KillMode mode) {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: killing {}{} for {:.3f} s", host.get_name(),
               mode == KillMode::kHost ? " with its host" : "", to_seconds(duration));
  record_impairment(host, duration);
  cluster_.kill_process(host, mode);
  has_killed_block_server_ |= host == kBlockServerHost;
  schedule(duration, [this, host] { cluster_.start_process(host); });
}

void FaultInjector::pause_host(HostId host, Duration min_duration) {
  SimulatedProcess* process = cluster_.find_process(host);
  if (process == nullptr) {
    return;
  }
  const Duration duration = min_duration + draw_fault_duration();
  spdlog::info("fault: pausing {} for {:.3f} s", host.get_name(), to_seconds(duration));
  record_impairment(host, duration);
  if (uses_variants_ && host.role != Role::kBlockServer && duration.count() % 2 == 0) {
    if (host.role == Role::kNode &&
        cluster_.get_settings().get_clock_mode(host.index) == ClockMode::kContinuous) {
      process->pause();
    } else {
      spdlog::info("fault: stopping the clock of {}", host.get_name());
      process->pause_with_clock();
    }
    // Otherwise the view that expels the host would wait in its socket.
    const Duration isolation = duration + cluster_.get_settings().lease / 2;
    record_impairment(host, isolation);
    simulator_.get_network().isolate(host.get_name());
    schedule(isolation, [this, host] { simulator_.get_network().end_isolation(host.get_name()); });
  } else {
    process->pause();
  }
  schedule(duration, [process] { process->resume(); });
}

void FaultInjector::isolate_host(HostId host) {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: isolating {} for {:.3f} s", host.get_name(), to_seconds(duration));
  record_impairment(host, duration);
  simulator_.get_network().isolate(host.get_name());
  schedule(duration, [this, host] { simulator_.get_network().end_isolation(host.get_name()); });
}

void FaultInjector::partition_hosts(HostId first, const std::vector<HostId>& others) {
  const Duration duration = draw_fault_duration();
  const auto [blocks_outbound, blocks_inbound] = random_.draw_element(
      std::array<std::pair<bool, bool>, 3>{{{true, true}, {true, false}, {false, true}}});
  record_impairment(first, duration);
  SimulatedNetwork& network = simulator_.get_network();
  for (const HostId other : others) {
    spdlog::info("fault: partitioning {} {}-{} {} for {:.3f} s", first.get_name(),
                 blocks_inbound ? "<" : "", blocks_outbound ? ">" : "", other.get_name(),
                 to_seconds(duration));
    if (blocks_outbound) {
      network.partition_one_way(first.get_name(), other.get_name());
    }
    if (blocks_inbound) {
      network.partition_one_way(other.get_name(), first.get_name());
    }
    schedule(duration,
             [&network, first, other] { network.heal(first.get_name(), other.get_name()); });
  }
}

void FaultInjector::reset_connections(HostId first, HostId second) {
  spdlog::info("fault: resetting {} - {}", first.get_name(), second.get_name());
  record_impairment(first, {});
  simulator_.get_network().reset_connections(first.get_name(), second.get_name());
}

// A planned stop. The server is killed if it is still handing over when it is due to restart.
void FaultInjector::stop_lock_server(HostId host) {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: stopping {} for {:.3f} s", host.get_name(), to_seconds(duration));
  record_impairment(host, duration);
  cluster_.request_lock_server_stop(host.index);
  schedule(duration, [this, host] {
    cluster_.kill_stopping_lock_servers();
    cluster_.start_process(host);
  });
}

void FaultInjector::remount_node(HostId host) {
  if (cluster_.is_mounted(host.index)) {
    spdlog::info("fault: remounting {}", host.get_name());
    cluster_.request_unmount(host.index);
    restart_after_exit(host);
  }
}

// Outlasts heal_cluster, which cannot start a node that is still unmounting.
void FaultInjector::restart_after_exit(HostId host) {
  simulator_.schedule(random_.draw_duration(1ms, 100ms), [this, host] {
    if (cluster_.is_unmounting(host.index)) {
      restart_after_exit(host);
    } else {
      cluster_.start_process(host);
    }
  });
}

void FaultInjector::lose_array_power() {
  // An earlier kill may have left only one copy of a record, whose damage would need a repair.
  const bool damages_journals = !has_killed_block_server_;
  kill_host(kBlockServerHost, KillMode::kHost);
  spdlog::info("fault: the disk loses power");
  cluster_.get_disk().lose_power(random_.draw_chance(0.25) ? PowerLossMode::kDropAll
                                                           : PowerLossMode::kRandom);
  const Superblock& superblock = cluster_.get_superblock();
  for (uint32_t slot = 0; damages_journals && slot < superblock.slot_count; ++slot) {
    damage_one_record_copy(cluster_.get_disk(), superblock, slot, random_);
  }
}

void FaultInjector::shift_wall_clock(HostId host) {
  if (SimulatedProcess* process = cluster_.find_process(host)) {
    const Duration magnitude = random_.draw_element(std::array<Duration, 3>{5ms, 700ms, 1h});
    const Duration offset = random_.draw_chance(0.5) ? magnitude : -magnitude;
    spdlog::info("fault: shifting the wall clock of {} by {} s", host.get_name(),
                 to_seconds(offset));
    process->shift_wall_clock(offset);
    cluster_.get_fault_log().max_wall_clock_skew += magnitude;
  }
}

void FaultInjector::interrupt_replayer() {
  const std::optional<uint32_t> replayer = cluster_.get_last_connected_node();
  if (replayer_faults_.empty() || !replayer) {
    return;
  }
  replayer_faults.add();
  if (replayer_faults_.back() == FaultType::kKillReplayer) {
    kill_host({Role::kNode, *replayer}, KillMode::kProcess);
  } else {
    pause_host({Role::kNode, *replayer});
  }
  replayer_faults_.pop_back();
}

void FaultInjector::lose_cluster_power() {
  const std::vector<HostId> hosts = cluster_.list_hosts();
  for (const HostId host : std::span(hosts).subspan(1)) {
    kill_host(host, KillMode::kHost);
  }
  lose_array_power();
}

// The block server answers pings meanwhile, so callers can observe a change that is then lost.
void FaultInjector::stall_disk_and_lose_power() {
  const Duration duration = cluster_.get_settings().lease * 3 / 4;
  spdlog::info("fault: stalling the disk for {:.3f} s", to_seconds(duration));
  record_impairment(kBlockServerHost, 2 * duration);
  cluster_.get_disk().set_latency({duration, duration, 0});
  simulator_.schedule(duration, [&cluster = cluster_] {
    cluster.get_disk().set_latency(cluster.get_settings().disk_latency);
  });
  schedule(duration, [this] { lose_cluster_power(); });
}

void FaultInjector::inject_fault(FaultType type) {
  const KillMode mode = random_.draw_chance(0.5) ? KillMode::kProcess : KillMode::kHost;
  std::vector<HostId> hosts = cluster_.list_hosts();
  switch (type) {
    case FaultType::kKillReplayer:
    case FaultType::kPauseReplayer:
      replayer_faults_.push_back(type);
      [[fallthrough]];
    case FaultType::kKillNode:
      return kill_host(draw_node(), mode);
    case FaultType::kKillSeveralNodes:
      for (uint64_t count = random_.draw_between(2, 4); count > 0; --count) {
        kill_host(draw_node(), mode);
      }
      return;
    case FaultType::kPauseNode:
      return pause_host(draw_node());
    case FaultType::kRemountNode:
      return remount_node(draw_node());
    case FaultType::kKillLockServerAndPauseNode:
      pause_host(draw_node());
      [[fallthrough]];
    case FaultType::kKillLockServer:
      return kill_host(draw_lock_server(), mode);
    case FaultType::kPauseLockServer:
      return pause_host(draw_lock_server());
    case FaultType::kStopLockServer:
      return stop_lock_server(draw_lock_server());
    case FaultType::kIsolateHost:
      return isolate_host(draw_host());
    case FaultType::kPartitionNodeFromLockServers:
      std::erase_if(hosts, [](HostId host) { return host.role != Role::kLockServer; });
      return partition_hosts(draw_node(), hosts);
    case FaultType::kPartitionPair: {
      const auto [first, second] = draw_connected_hosts();
      return partition_hosts(first, {second});
    }
    case FaultType::kResetConnections: {
      const auto [first, second] = draw_connected_hosts();
      return reset_connections(first, second);
    }
    case FaultType::kIsolateNode:
      return isolate_host(draw_node());
    case FaultType::kResetArrayConnection:
      return reset_connections(draw_node(), kBlockServerHost);
    case FaultType::kPauseBlockServer:
      return pause_host(kBlockServerHost);
    case FaultType::kRestartBlockServer:
      return kill_host(kBlockServerHost, KillMode::kProcess);
    case FaultType::kClusterPowerLoss:
    case FaultType::kArrayPowerLoss:
      if (uses_variants_ && !random_.draw_chance(0.5)) {
        return stall_disk_and_lose_power();
      }
      return type == FaultType::kClusterPowerLoss ? lose_cluster_power() : lose_array_power();
    case FaultType::kArrayPowerLossAndPauseNode:
      // Mostly until after the full replay, so that the node takes no part in it.
      pause_host(draw_node(), 3 * cluster_.get_settings().lease);
      return lose_array_power();
    case FaultType::kWallClockJump:
      return shift_wall_clock(draw_host());
  }
}

void FaultInjector::retire_node(uint32_t node) {
  spdlog::info("fault: killing node{} permanently", node);
  record_impairment({Role::kNode, node}, {});
  cluster_.kill_process({Role::kNode, node});
}

void FaultInjector::heal_cluster() {
  spdlog::info("healing the cluster");
  ++heal_count_;
  replayer_faults_.clear();
  faults_by_change_count_.clear();
  simulator_.get_network().heal_all();
  cluster_.kill_stopping_lock_servers();
  cluster_.start_all_processes();
  for (const HostId host : cluster_.list_hosts()) {
    cluster_.find_process(host)->resume();
  }
}

}  // namespace tandemfs
