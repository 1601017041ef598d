#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tandemfs::history {

struct RecorderOptions {
  std::string mount;
  std::string log_path;
  // Equals the id of the node that serves `mount`.
  uint32_t id = 0;
  uint32_t count = 1;
  // A recorder whose id is not below this changes no shared name, register or directory.
  uint32_t writer_count = UINT32_MAX;
  uint32_t thread_count = 3;
  uint32_t watcher_count = 2;
  uint32_t job_reader_count = 0;  // No job moves if it is 0.
  uint64_t group_count = 128;
  // Files in the token directory that never change.
  uint64_t padding_count = 0;
  // An upper bound: each thread sleeps for a random time between steps.
  double steps_per_second = 400;
  double duration_seconds = 60;
  double mount_timeout_seconds = 120;
  uint64_t seed = 1;
  // Logs whose deliveries the audit reads, besides this recorder's own.
  std::vector<std::string> audited_log_paths;
};

// Runs the workload until the duration ends or SIGTERM arrives, and resumes it whenever a failed
// mount is back. Recorder 0 first creates the directories, for which the others wait.
// Changes the working directory.
Status run_recorder(const RecorderOptions& options);

// Appends the final state of the filesystem to the log. All recorders must have ended.
Status run_audit(const RecorderOptions& options);

// Waits until statfs counts exactly the inodes that have a name, so that no orphan, reservation or
// queued free is left. No other client may be running on any node.
Status wait_for_reclamation(const std::string& mount, double timeout_seconds);

}  // namespace tandemfs::history
