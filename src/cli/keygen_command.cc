#include "cli/commands.h"

namespace tandemfs {
namespace {

Status run_keygen(const std::string& path) {
  return write_cluster_key(path, generate_cluster_key());
}

}  // namespace

void add_keygen_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("keygen", "Create a cluster key");
  std::string& path = bind_command(command, exit_code, run_keygen);
  command.add_option("FILE", path, "The key file, which must not exist")->required();
}

}  // namespace tandemfs
