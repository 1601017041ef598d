#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/units.h"
#include "fs/allocation/volume_growth.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

struct Arguments {
  SettingSources sources;
  uint64_t size_bytes = 0;
};

Status run_grow(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  TRY(require_block_server(settings));
  TRY(require_lock_servers(settings));
  const ClusterKey key = TRY(load_cluster_key(settings));
  EventLoop loop(key);
  const Superblock superblock = TRY(
      loop.run(grow_volume(loop, settings.cluster, round_down(arguments.size_bytes, kBlockBytes))));
  fmt::print("volume {:016x} has {}\n", superblock.volume_id,
             format_size(superblock.get_volume_bytes()));
  return {};
}

}  // namespace

void add_grow_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("grow", "Enlarge the volume while it is in use");
  Arguments& arguments = bind_command(command, exit_code, run_grow);
  add_size_option(command, "--size", arguments.size_bytes, "New size of the image, such as 20T")
      ->required();
  add_cluster_options(command, arguments.sources);
}

}  // namespace tandemfs
