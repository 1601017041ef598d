#pragma once

#include <CLI/CLI.hpp>

namespace tandemfs {

// Adds the `bench` subcommand to `app`. Its callback runs the benchmark and stores the process
// exit code in `exit_code`: 0 if every operation succeeded and every delivery was verified.
// The callback forks, so the process must have no other thread when it runs.
void add_bench_command(CLI::App& app, int& exit_code);

}  // namespace tandemfs
