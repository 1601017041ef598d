#pragma once

// Deliveries into one directory in simulated time, where only round trips and flushes have a cost.
// It shows what the protocol allows on a network, repeatably and without the machines.

#include <map>

#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {

class DeliveryModel {
 public:
  struct Options {
    uint64_t seed = 1;
    uint32_t node_count = 64;
    uint32_t mounts_per_node = 1;
    uint32_t threads_per_mount = 4;
    uint32_t round_trip_us = 3000;
    uint32_t flush_us = 1000;
    uint32_t request_us = 0;
    uint32_t name_count = 0;
    uint32_t race_percent = 100;
    uint32_t readers_per_node = 0;
    uint32_t poller_count = 0;
    uint32_t prefill_count = 0;
    // Renames as the preload library does: without the mount's lock and the target's lookup.
    bool uses_rename_ioctl = false;
    OptimizationOptions optimizations;
  };

  // Mounts the nodes, creates the directories and spawns the delivering threads.
  explicit DeliveryModel(const Options& options);
  DeliveryModel(const DeliveryModel&) = delete;
  DeliveryModel& operator=(const DeliveryModel&) = delete;
  ~DeliveryModel() { simulator_.kill_all_processes(); }

  // Returns the sorted latencies of the deliveries that end within `duration`.
  std::vector<Duration> run_deliveries(Duration duration);
  // No delivery starts within `duration`, and then all threads start one.
  // Every node lists tmp/ after `listing_delay`, which merges its buckets if they are quiet.
  void suspend_deliveries(Duration duration, std::optional<Duration> listing_delay = {});
  // Returns the sorted latencies of the pollers' stats in the last run_deliveries.
  const std::vector<Duration>& get_stat_latencies() const { return stat_latencies_; }
  // Ends the deliveries, and aborts unless the directories hold what they left.
  void stop_and_verify();

 private:
  // The kernel holds the parent directory's lock through a create and through a rename.
  struct Mount {
    Task<> lock() {
      const uint64_t ticket = next_ticket++;
      while (ticket != current_ticket) {
        co_await waiters.wait();
      }
    }
    void unlock() {
      ++current_ticket;
      waiters.notify_all();
    }

    uint64_t next_ticket = 0;
    uint64_t current_ticket = 0;
    WaitQueue waiters;
  };

  void wait_for_tasks();
  Task<> prefill_directory(FileSystem& file_system);
  Task<> wait_for_kernel() const;
  std::string choose_target_name(uint64_t id);
  Task<> deliver_messages(FileSystem& file_system, Mount& mount);
  Task<> read_raced_names(FileSystem& file_system);
  Task<> poll_modification_time(FileSystem& file_system);
  void record_rename(const std::string& name, uint64_t id, uint64_t first_concurrent_index);
  Task<> verify_deliveries(FileSystem& file_system);

  const Options options_;
  std::vector<Mount> mounts_;
  Simulator simulator_;
  SimulatedCluster cluster_;
  uint64_t next_id_ = 0;
  uint64_t rename_count_ = 0;
  size_t running_task_count_ = 0;
  bool is_stopping_ = false;
  // For each delivered name, the messages that it may have, by the index of their rename's return.
  std::map<std::string, std::map<uint64_t, uint64_t>> possible_ids_;
  Duration resume_time_{};
  std::vector<Duration> latencies_;
  std::vector<Duration> stat_latencies_;
};

}  // namespace tandemfs
