#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "history/checker/history.h"
#include "history/recorder/recorder.h"

namespace tandemfs::history {

struct DriverOptions {
  // The tandemfs program.
  std::filesystem::path program;
  // Receives the image, the logs and the fault file. If empty, a temporary directory is used, and
  // removed unless the run fails.
  std::filesystem::path directory;
  uint32_t node_count = 4;
  uint32_t mount_count = 1;  // Of each node.
  uint32_t lock_server_count = 3;
  // Runs the block server on two hosts, each with a loop device of the image.
  bool has_standby = false;
  double lease_seconds = 2;
  std::string flush_latency = "1ms";
  std::vector<std::string> settings;
  // If not empty, a copy of this cleanly stopped volume replaces mkfs.
  std::string initial_image;
  std::string volume_size = "64G";
  std::string journal_size;
  uint64_t prefill_count = 0;
  // Runs `tandemfs bench` in the recorders' directories during the faults.
  bool has_delivery_load = false;
  uint32_t fault_count = 20;
  uint32_t max_concurrent_faults = 3;
  // Names from get_fault_type_names(); empty selects the default ones.
  std::vector<std::string> fault_types;
  // Names of the nodes' counters that must have risen.
  std::vector<std::string> required_counters;
  double recovery_timeout_seconds = 60;
  // Its seed also determines the faults.
  RecorderOptions recorder;
  CheckOptions check;
};

}  // namespace tandemfs::history
