#pragma once

// A FUSE connection ends with the last descriptor of its device, and every call then fails with
// ENOTCONN. The supervisor keeps a descriptor and replaces a node process that has died, so that
// callers only wait. It reads no request. If it dies itself, the kernel kills the node process, and
// the next supervisor adopts the mounts from systemd; see supervisor_files.h.

#include "fuse/restart/program_handover.h"
#include "fuse/restart/supervisor_link.h"

namespace tandemfs {

struct SupervisorOptions {
  std::vector<std::filesystem::path> mount_points;  // Unused if mounts are adopted.
  std::filesystem::path pid_path;  // If not empty, receives the ID of each node process.
  // Called once, when every mount point is mounted or adopted.
  std::function<void()> on_mounted;
  // Runs in each node process, and returns its exit code.
  std::function<int(SupervisorLink&)> run_node;
  // Whether running the command line again gives a supervisor of the same mounts; see reloader.h.
  bool is_reloadable = false;
  // Runs in a trial. Fails if the configuration would not serve the volume of the mounts.
  std::function<Status(const ConfigurationCopy& previous, const DurableView& view)> check_reload;
  ConfigurationCopy configuration;
};

// Returns the exit code of the last node process. Forks, so the process must have a single thread.
Result<int> run_supervisor(const SupervisorOptions& options,
                           std::optional<ReceivedHandover> handover = std::nullopt);

}  // namespace tandemfs
