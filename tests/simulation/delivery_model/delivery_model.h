#pragma once

// Deliveries in simulated time, where only round trips and flushes have a cost.
// It shows what the protocol allows on a network, repeatably and without the machines.

#include <deque>
#include <map>

#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {

class DeliveryModel {
 public:
  // What a file's name ends in. See format/name_hash.h.
  enum class HostPart : uint8_t {
    kNone,
    kCommon,     // One host name for all nodes.
    kOfNode,     // The delivering node's.
    kOfAnyNode,  // Any node's, as when several import an existing directory.
    kRandom,     // Looks like a host name, and differs for each file.
  };

  struct Options {
    uint64_t seed = 1;
    uint32_t node_count = 64;
    uint32_t mounts_per_node = 1;
    uint32_t threads_per_mount = 4;
    uint32_t round_trip_us = 3000;
    // What each packet costs the machine of the block server, and that of each lock server.
    uint32_t array_packet_us = 0;
    std::vector<uint32_t> lock_packet_us;
    uint32_t array_byte_ns = 0;
    uint32_t flush_us = 1000;
    uint32_t request_us = 0;
    bool has_one_cpu = false;  // A node's threads take their `request_us` one after another.
    // The directories of the volume in the path of a delivered file. With 0, no path is walked and
    // each lookup has its own confirmation.
    uint32_t path_depth = 0;
    uint32_t name_count = 0;
    uint32_t race_percent = 100;
    uint32_t readers_per_node = 0;
    uint32_t poller_count = 0;
    uint32_t lister_count = 0;
    uint32_t prefill_count = 0;
    // Each has tmp/ and new/. Their shares of the deliveries follow Zipf's law.
    uint32_t mailbox_count = 1;
    // Each message is listed, read and unlinked by one consumer. Requires unique names.
    uint32_t consumers_per_node = 0;
    bool moves_to_cur = false;  // A consumer renames the message first.
    uint32_t rate = 0;          // Deliveries a second; 0 for a closed loop.
    HostPart host_part = HostPart::kCommon;
    uint32_t name_padding_bytes = 0;
    bool changes_name = false;  // The final name differs from the temporary one.
    bool has_continuous_clocks = false;
    bool uses_link = false;  // Links and unlinks, as Postfix does, instead of renaming.
    // Renames as the preload library does: without the mount's lock and the target's lookup.
    bool uses_rename_ioctl = false;
    OptimizationOptions optimizations;
  };

  enum class Fault : uint8_t {
    kKill,
    kRepeatedStall,  // The process is stopped for 1.7 s and runs for 2 ms, repeatedly.
  };

  // Mounts the nodes, creates the directories and spawns the delivering threads.
  explicit DeliveryModel(const Options& options);
  DeliveryModel(const DeliveryModel&) = delete;
  DeliveryModel& operator=(const DeliveryModel&) = delete;
  ~DeliveryModel() { simulator_.kill_all_processes(); }

  // Returns the sorted latencies of the deliveries that end within `duration`.
  std::vector<Duration> run_deliveries(Duration duration);
  // No delivery starts within `duration`, and then all threads start one.
  // Every node lists tmp/ after `listing_delay`, which merges its buckets if they are idle.
  void suspend_deliveries(Duration duration, std::optional<Duration> listing_delay = {});
  // Ends the deliveries, lists tmp/ on every node after `listing_delay`, and unmounts all nodes.
  // They mount again after `duration`, and all threads start a delivery.
  void restart_nodes(Duration duration, std::optional<Duration> listing_delay = {});
  // As run_deliveries, while the last node has `fault`. The latencies are those of the other nodes,
  // and with a rate they start when a delivery was due. stop_and_verify cannot follow a kill.
  std::vector<Duration> run_with_fault(Fault fault, Duration duration);
  // Returns the sorted latencies of the pollers' stats in the last run_deliveries.
  const std::vector<Duration>& get_stat_latencies() const { return stat_latencies_; }
  // Returns the sorted times from a delivery to its unlink in the last run_deliveries.
  const std::vector<Duration>& get_consumption_latencies() const { return consumption_latencies_; }
  // Ends the deliveries, and aborts unless the directories hold what they left.
  void stop_and_verify();

 private:
  struct Mutex {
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

  // The kernel holds the parent directory's lock through each call on a name, and one lock of the
  // mount through a rename. The model has one lock for all directories of a mailbox.
  struct Mount {
    Mutex rename_mutex;
    std::map<uint32_t, Mutex> mailbox_mutexes;
  };
  struct Message {
    uint64_t id = 0;
    Duration delivery_time{};
  };
  struct Consumer {
    std::deque<uint32_t> pending_mailboxes;
    std::map<uint32_t, std::map<std::string, Message>> messages;  // By mailbox and name.
  };

  void mount_nodes();
  void spawn_threads();
  void spawn_listings(std::optional<Duration> delay);
  void wait_for_tasks();
  Task<> create_mailboxes(FileSystem& file_system, uint32_t first_index);
  uint32_t choose_mailbox();
  Task<> prefill_directory(FileSystem& file_system);
  Task<> wait_for_kernel(const FileSystem& file_system);
  Task<> walk_path(FileSystem& file_system, InodeId directory);
  std::string make_name(uint64_t id, size_t node) const;
  std::string choose_target_name(const std::string& temporary_name);
  Task<> deliver_messages(FileSystem& file_system, Mount& mount);
  Task<> consume_messages(FileSystem& file_system, Mount& mount, Consumer& consumer);
  Task<> consume_message(FileSystem& file_system, Mount& mount, uint32_t mailbox, std::string name,
                         Message message);
  Task<> read_raced_names(FileSystem& file_system);
  Task<> list_repeatedly(FileSystem& file_system, Mount& mount);
  Task<> poll_modification_time(FileSystem& file_system);
  void record_delivery(uint32_t mailbox, const std::string& name, uint64_t id,
                       uint64_t first_concurrent_index);
  Task<> verify_deliveries(FileSystem& file_system);

  const Options options_;
  std::vector<Mount> mounts_;
  std::vector<Consumer> consumers_;
  Simulator simulator_;
  SimulatedCluster cluster_;
  std::map<const FileSystem*, Instant> cpu_idle_times_;
  uint64_t next_id_ = 0;
  uint64_t rename_count_ = 0;
  size_t running_task_count_ = 0;
  size_t ended_consumer_count_ = 0;
  bool is_stopping_ = false;
  const FileSystem* faulty_node_ = nullptr;
  // For each name in mailbox 0, the messages that it may have, by the index of their rename's
  // return.
  std::map<std::string, std::map<uint64_t, uint64_t>> possible_ids_;
  Duration resume_time_{};
  std::vector<Duration> latencies_;
  std::vector<Duration> stat_latencies_;
  std::vector<Duration> consumption_latencies_;
};

}  // namespace tandemfs
