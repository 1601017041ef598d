#pragma once

#include <CLI/CLI.hpp>

namespace tandemfs {

// Adds the subcommand `import`, which sets `exit_code` when it has run.
void add_import_command(CLI::App& app, int& exit_code);

}  // namespace tandemfs
