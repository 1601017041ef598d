#pragma once

// Each add_*_command adds a subcommand whose callback runs it and sets `exit_code`.

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "cli/settings.h"

namespace tandemfs {

inline constexpr int kFailureExitCode = 1;
inline constexpr int kUsageExitCode = 2;
inline constexpr int kFsckUsageExitCode = 16;

void add_keygen_command(CLI::App& app, int& exit_code);
void add_mkfs_command(CLI::App& app, int& exit_code);
void add_block_server_command(CLI::App& app, int& exit_code);
void add_take_over_command(CLI::App& app, int& exit_code);
void add_reserve_command(CLI::App& app, int& exit_code);
void add_restore_command(CLI::App& app, int& exit_code);
void add_lock_server_command(CLI::App& app, int& exit_code);
void add_mount_command(CLI::App& app, int& exit_code);
void add_reload_command(CLI::App& app, int& exit_code);
void add_status_command(CLI::App& app, int& exit_code);
void add_watch_command(CLI::App& app, int& exit_code);
void add_grow_command(CLI::App& app, int& exit_code);
void add_snapshot_command(CLI::App& app, int& exit_code);
void add_fsck_command(CLI::App& app, int& exit_code);
void add_scrub_command(CLI::App& app, int& exit_code);
void add_usage_command(CLI::App& app, int& exit_code);
void add_cluster_command(CLI::App& app, int& exit_code);

// Prints the error, if any, and returns the exit code for `status`.
int report_status(const Status& status);

// Makes `command` call `run` with the returned arguments, to which its options are then bound.
template <typename Arguments>
Arguments& bind_command(CLI::App& command, int& exit_code, Status (*run)(const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  command.callback([arguments, run, &exit_code] { exit_code = report_status(run(*arguments)); });
  return *arguments;
}

// Adds the flag of each setting in `names`.
void add_setting_options(CLI::App& command, SettingSources& sources,
                         const std::vector<std::string_view>& names);

// Adds --config and the flags that locate a cluster.
void add_cluster_options(CLI::App& command, SettingSources& sources);

// Accepts a byte count with an optional binary suffix, such as 512M or 20T.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& description);

}  // namespace tandemfs
