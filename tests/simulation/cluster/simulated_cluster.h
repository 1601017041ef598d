#pragma once

// The real block server, lock servers and filesystem nodes, each in a simulated process on a
// host of its own.

#include "block/fence_store.h"
#include "fs/node/file_system.h"
#include "journal/mkfs.h"
#include "lock/lock_server.h"
#include "simulation/checker/fault_log.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

struct ClusterSettings {
  uint32_t node_count = 3;
  uint32_t lock_server_count = 2;
  Duration lease = std::chrono::seconds(2);
  uint64_t disk_bytes = 256 * kMebibyte;
  FormatOptions format = {.journal_bytes = kMebibyte, .chunk_bytes = 256 * kKibibyte};
  LockClient::Options locks;
  Journal::Options journal;
  OptimizationOptions optimizations;
  std::optional<Duration> discard_delay = kDefaultDiscardDelay;
  std::function<Task<bool>(InodeId)> is_inode_open;
  LockServerOptions lock_server;
  Duration flush_latency{};
  LatencyDistribution network_latency;
  LatencyDistribution disk_latency;
  // The rates of any two monotonic clocks differ by at most twice this.
  uint32_t max_clock_drift_ppm = 0;
  // Bit N % 64 selects ClockMode::kContinuous for node N, whose clock is then never stopped.
  uint64_t continuous_node_mask = 0;
  bool buffers_writes = false;

  ClockMode get_clock_mode(uint32_t node_id) const {
    return (continuous_node_mask >> node_id % 64 & 1) != 0 ? ClockMode::kContinuous
                                                           : ClockMode::kStoppable;
  }
};

// A node is expelled at most this many leases after the end of the fault that caused it.
inline constexpr int kMaxExpulsionDelayLeases = 4;

// A silent node's file locks are free this many leases after the start of its silence.
inline constexpr int kFileLockReleaseLeases = 16;

enum class Role : uint8_t { kNode, kLockServer, kBlockServer };

struct HostId {
  Role role = Role::kNode;
  uint32_t index = 0;

  auto operator<=>(const HostId&) const = default;
  std::string get_name() const;
};

inline constexpr HostId kBlockServerHost{Role::kBlockServer};

class SimulatedCluster {
 public:
  // Formats the disk. Starts no process.
  SimulatedCluster(Simulator& simulator, const ClusterSettings& settings);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  std::vector<HostId> list_hosts() const;
  // Returns null unless the host's process is running or paused.
  SimulatedProcess* find_process(HostId host) const;
  // Does nothing if the host's process exists.
  void start_process(HostId host);
  void start_all_processes();
  void kill_process(HostId host, KillMode mode = KillMode::kProcess);

  bool is_mounted(uint32_t node) const { return nodes_[node].file_system != nullptr; }
  bool is_unmounting(uint32_t node) const { return nodes_[node].is_unmounting; }
  bool are_all_nodes_mounted() const;
  bool has_node_processes() const;
  FileSystem& get_file_system(uint32_t node) const { return *nodes_[node].file_system; }
  // Runs `task` on a mounted node. It is destroyed before the filesystem if the node is killed.
  void spawn_client(uint32_t node, Task<> task);
  // Waits for the node's clients, unmounts, and ends the process.
  void request_unmount(uint32_t node);
  // The server hands over its work, and then its process ends.
  void request_lock_server_stop(uint32_t index);
  void kill_stopping_lock_servers();
  // Accepts the disk's content as a new incarnation, as `tandemfs restore` does.
  void restore_volume();

  Simulator& get_simulator() const { return simulator_; }
  SimulatedDisk& get_disk() { return disk_; }
  const ClusterSettings& get_settings() const { return settings_; }
  const ClusterConfig& get_config() const { return config_; }
  const Superblock& get_superblock() const { return superblock_; }
  FaultLog& get_fault_log() { return fault_log_; }
  Timestamp take_timestamp() { return {++timestamp_count_, simulator_.get_elapsed_time()}; }
  // Failed mounts, servers that have exited, and nodes that were expelled, or had a fatal error,
  // without a fault that justifies it.
  const std::vector<std::string>& get_errors() const { return errors_; }
  uint32_t get_coordinator() const { return published_view_.coordinator; }
  // The node that connected to the block server last. During a recovery it is the replayer.
  std::optional<uint32_t> get_last_connected_node() const { return last_connected_node_; }

  // Called before each mount.
  std::function<void(MountOptions& options)> adjust_mount_options;
  // Called in the node's process.
  std::function<void(uint32_t node)> on_mounted;
  // Called when a published view requests the replay of a journal.
  std::function<void()> on_recovery_started;
  // Called by a client on `node` whose change or close has returned success.
  std::function<void(uint32_t node)> on_change_returned;

 private:
  struct Node {
    FileSystem* file_system = nullptr;
    TaskScope* clients = nullptr;
    bool is_unmounting = false;
    WaitQueue unmount_waiters;
    // The admission whose end has not been published yet.
    std::optional<Registration> admission;
  };

  bool end_process(HostId host, KillMode mode);
  void schedule_exit(SimulatedProcess& process, HostId host);
  Task<> run_block_server(SimulatedProcess& process);
  Task<> run_lock_server_process(SimulatedProcess& process, uint32_t index);
  Task<> run_node(SimulatedProcess& process, uint32_t node_id);
  void observe_view_record();
  void observe_node_state(uint32_t node_id, const View& view);

  Simulator& simulator_;
  ClusterSettings settings_;
  ClusterConfig config_;
  SimulatedDisk disk_;
  Superblock superblock_;
  MemoryFenceStore fence_store_;
  std::map<uint32_t, MemoryMarkStore> mark_stores_;  // By lock server.
  std::map<HostId, SimulatedProcess*> processes_;
  std::vector<Node> nodes_;
  // One for each running lock server.
  std::map<uint32_t, Event> stop_requests_;
  View published_view_;
  std::optional<uint32_t> last_connected_node_;
  FaultLog fault_log_;
  uint64_t timestamp_count_ = 0;
  uint64_t incarnation_ = 0;
  std::vector<std::string> errors_;
};

}  // namespace tandemfs
