#pragma once

#include <span>

#include "simulation/workloads/recording_client.h"

namespace tandemfs {

struct Workload;

// One client of a workload, which lives until its node is killed or unmounted.
struct ClientSession {
  Workload& workload;
  RecordingClient client;
  uint32_t node;
  Random& random;
  Duration lease;
  Handle root;
  std::vector<Handle> directories;  // Of WorkloadType::subdirectories.
  // Inodes that stay open between steps, whatever happens to their names.
  std::vector<Handle> open_inodes;

  // Adds `inode`, unless it is null, to `open_inodes`, and may close another.
  Task<> keep_open(Handle inode);
  // Returns one of `open_inodes`, or null.
  Handle draw_open_inode();
};

struct WorkloadType {
  std::string name;
  std::vector<std::string> subdirectories;
  Task<> (*run_step)(ClientSession&);
  // The mean number of steps that a client runs without a pause.
  uint32_t burst_step_count = 1;
  // For a directory that grows and shrinks: its size at the turning point.
  size_t peak_entry_count = 0;
  // Other workloads use the same directory, so it cannot be listed.
  bool shares_directory = false;
};

// What the clients of one workload share. Each workload has a directory and a history of its own,
// which keeps the number of concurrent operations in a history small enough to search.
struct Workload {
  Workload(const WorkloadType& workload_type, const std::string& title, std::string directory)
      : type(workload_type), directory_name(std::move(directory)), history(title) {
    for (const std::string& name : type.subdirectories) {
      history.add_initial_directory(name);
    }
  }

  const WorkloadType& type;
  std::string directory_name;
  History history;
  std::vector<uint32_t> client_nodes;
  // Selects the operations and names with which the seeds of failed_seeds.txt failed: no put, no
  // truncation after fragments, and no host part. A later draw or operation must test this flag.
  bool uses_original_steps = false;

  uint64_t name_count = 0;
  // Names that probably exist. A fault may make any of them wrong.
  std::vector<std::string> known_names;
  bool is_shrinking = false;
  size_t audited_failure_count = 0;

  std::string make_unique_name() {
    return add_host_part(history.get_title() + (uses_original_steps ? "." : "_") +
                         std::to_string(++name_count));
  }
  // Puts three quarters of the names into three host groups, a few consecutive ones into each.
  std::string add_host_part(const std::string& name) const {
    const uint64_t host = name_count / 4 % 4;
    return host == 0 || uses_original_steps ? name
                                            : "1700000000." + name + ".mx" + std::to_string(host);
  }
};

std::span<const WorkloadType> list_workload_types();
const WorkloadType& get_workload_type(std::string_view name);

// The steps of the workload types.
Task<> run_delivery_step(ClientSession& session);
Task<> run_private_delivery_step(ClientSession& session);
Task<> run_race_step(ClientSession& session);
Task<> run_overwrite_step(ClientSession& session);
Task<> run_name_step(ClientSession& session);
Task<> run_tree_step(ClientSession& session);
Task<> run_polling_step(ClientSession& session);
Task<> run_large_directory_step(ClientSession& session);
Task<> run_conflict_step(ClientSession& session);
Task<> run_data_step(ClientSession& session);
Task<> run_fill_step(ClientSession& session);
Task<> run_fragmentation_step(ClientSession& session);

// Looks one name up repeatedly. Unlike other clients it needs only locks that its node has
// cached, so it would go on answering after the node's lease has expired.
Task<> watch_name(ClientSession& session);

// Lists every directory of the workload, and reads up to `max_entry_count` entries of each.
Task<> audit_workload(ClientSession& session, size_t max_entry_count);
// Removes everything below `directory`.
Task<> clear_directory(ClientSession& session, Handle directory);

}  // namespace tandemfs
