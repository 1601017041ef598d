#pragma once

#include "cluster/local_cluster.h"

namespace tandemfs {

// Returns a direct-I/O loop device of `backing_path`. It has its own page cache and its own locks,
// like one host's path to a LUN, and lasts as long as the descriptor that joins `descriptors`.
inline Path attach_loop_device(const Path& backing_path, int sector_bytes,
                               std::vector<FileDescriptor>& descriptors,
                               bool is_read_only = false) {
  CommandLine command = {"losetup",        "--find",        "--show",
                         "--direct-io=on", "--sector-size", std::to_string(sector_bytes),
                         backing_path};
  if (is_read_only) {
    command.emplace_back("--read-only");
  }
  const std::string output = run_checked_command(command).output;
  Path device = output.substr(0, output.find('\n'));
  // An open descriptor keeps the device's page cache, and defers the detachment to its close.
  descriptors.push_back(open_file(device, O_RDONLY));
  run_checked_command({"losetup", "--detach", device});
  return device;
}

}  // namespace tandemfs
