#pragma once

// Checks of what the processes of a ClusterTest report about themselves.

#include <sstream>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Repeats `tandemfs status --json` until it exits with code 0, and returns its output.
inline nlohmann::json wait_for_healthy_status(const Path& config_path) {
  ProcessResult result;
  EXPECT_TRUE(wait_until([&] {
    result = run_command(make_tandemfs_command({"status", "--json", "--config", config_path}));
    return result.exit_code == 0;
  })) << result.error_output;
  return nlohmann::json::parse(result.output);
}

// Fails the test for each line of level error or critical, except those that the exit or pause of a
// process can cause.
inline void expect_no_logged_errors(const Path& cluster_directory) {
  for (const std::string& name : list_names(cluster_directory / "log")) {
    std::istringstream log(read_file(cluster_directory / "log" / name));
    for (std::string line; std::getline(log, line);) {
      const auto has_text = [&](const char* text) { return line.find(text) != std::string::npos; };
      // The coordinator may lose the block server during a fence.
      if ((has_text("Z [error] ") || has_text("Z [critical] ")) && !has_text("cannot fence slot")) {
        ADD_FAILURE() << name << ": " << line;
      }
    }
  }
}

}  // namespace tandemfs
