#include <fmt/format.h>

#include "block/image_file.h"
#include "block/image_server.h"
#include "block/storage/volume_ownership.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/image.h"
#include "cli/power_fence_command.h"
#include "cli/standby.h"
#include "format/incarnation.h"
#include "net/endpoint.h"

namespace tandemfs {
namespace {

struct Arguments {
  SettingSources sources;
  std::string image_path;
  std::string listen_address;
  uint32_t thread_count = 0;
  bool is_standby = false;
};

struct TakeOverArguments {
  std::string image_path;
  std::vector<std::string> fence_command;
};

Result<std::string> get_image_path(const Arguments& arguments, const Settings& settings) {
  if (arguments.image_path.empty() && settings.image.empty()) {
    return make_error(EINVAL, "missing IMAGE, or image in the configuration file");
  }
  return arguments.image_path.empty() ? settings.image.string() : arguments.image_path;
}

Result<Endpoint> get_listen_address(const Arguments& arguments, const Settings& settings) {
  if (!arguments.listen_address.empty()) {
    return parse_endpoint(arguments.listen_address);
  }
  TRY(require_block_server(settings));
  return settings.cluster.second_block_server ? select_local_address(settings.cluster)
                                              : settings.cluster.block_server;
}

// Empty if there is no state directory, or the image holds no volume.
std::filesystem::path get_boot_id_path(const Settings& settings,
                                       const std::filesystem::path& image_path) {
  std::filesystem::path directory = settings.state_directory;
  if (const char* unit_directory = std::getenv("STATE_DIRECTORY");
      directory.empty() && unit_directory != nullptr) {
    directory = unit_directory;
  }
  const Result<Superblock> superblock = read_image_superblock(image_path);
  if (directory.empty() || !superblock) {
    return {};
  }
  const auto get_path = [&](uint64_t incarnation) {
    return directory / ("boot-id-" + make_public_volume_name(*superblock, incarnation));
  };
  std::error_code ignored;
  rename(directory / fmt::format("boot-id-{:016x}", superblock->volume_id), get_path(0), ignored);
  return get_path(read_image_incarnation(image_path, *superblock).value_or(0));
}

Status run_block_server_command(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  BlockServerOptions options{.image_path = TRY(get_image_path(arguments, settings)),
                             .flush_latency = settings.flush_latency,
                             .thread_count = arguments.thread_count,
                             .polling_duration = settings.polling_duration,
                             .durability_mode = settings.durability_mode,
                             .log_bytes = settings.log_bytes,
                             .cache_bytes = settings.cache_bytes,
                             .accepts_standby = settings.cluster.second_block_server.has_value(),
                             .on_listening = [](const Endpoint&) { notify_readiness(); }};
  TRY(require_whole_volume(options.image_path));
  if (options.accepts_standby) {
    TRY(require_shareable_volume(settings, options.image_path));
  }
  options.endpoint = TRY(get_listen_address(arguments, settings));
  options.key = TRY(load_cluster_key(settings));
  return run_as_daemon(settings, MetricsPortOffset::kBlockServer, 0, [&]() -> Status {
    raise_server_priority(settings);
    EventLoop loop(options.key);
    if (arguments.is_standby && !TRY(wait_as_standby(loop, settings, options))) {
      return {};
    }
    options.boot_id_path = get_boot_id_path(settings, options.image_path);
    return run_block_server(loop, options);
  });
}

Status run_reserve(const Arguments& arguments) {
  const std::string image_path =
      TRY(get_image_path(arguments, TRY(load_settings(arguments.sources))));
  const std::unique_ptr<File> image = TRY(open_file(image_path, FileAccess::kReadWrite));
  if (const std::optional<uint64_t> key = TRY(VolumeOwnership::reserve(*image))) {
    fmt::print("{}: this host holds the reservation, with the key {:#x}\n", image_path, *key);
  } else if (is_shared_storage(*image)) {
    fmt::print("{}: not reserved, so a takeover by another host needs --fence-command\n",
               image_path);
  }
  return {};
}

Status run_take_over(const TakeOverArguments& arguments) {
  const std::string& image_path = arguments.image_path;
  EventLoop loop(generate_cluster_key());
  HostFenceFunction fence_host;
  if (!arguments.fence_command.empty()) {
    fence_host = [&](const std::string& host_name) {
      return loop.run(
          run_power_fence_command(loop, arguments.fence_command, host_name, kHostFenceTimeout));
    };
  }
  TRY(take_over_image(image_path, fence_host));
  fmt::print("{}: this host now owns the volume\n", image_path);
  return {};
}

void add_image_option(CLI::App& command, Arguments& arguments) {
  command.add_option("IMAGE", arguments.image_path,
                     "Image file or raw device (default: the setting image)");
}

}  // namespace

void add_block_server_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("block-server", "Serve an image over NBD");
  Arguments& arguments = bind_command(command, exit_code, run_block_server_command);
  add_image_option(command, arguments);
  add_cluster_options(command, arguments.sources);
  add_setting_options(command, arguments.sources,
                      {"flush_latency", "polling", "state_directory", "durability_mode", "log_size",
                       "cache_size", "metrics_address", "standby_fence_command"});
  command.add_flag("--standby", arguments.is_standby,
                   "If the other host of block_server owns the volume, wait until it fails, fence "
                   "it and take over");
  command
      .add_option("--listen", arguments.listen_address,
                  "Address to listen on (default: the block server's address)")
      ->type_name("HOST:PORT");
  command
      .add_option("--threads", arguments.thread_count,
                  "Number of event loops (default: depends on the CPU count)")
      ->check(CLI::Range(1, 256));
}

void add_take_over_command(CLI::App& app, int& exit_code) {
  CLI::App& command =
      *app.add_subcommand("take-over", "Take a volume from a host that has not released it");
  TakeOverArguments& arguments = bind_command(command, exit_code, run_take_over);
  command.add_option("IMAGE", arguments.image_path, "Image file or raw device")->required();
  // Not a setting: a takeover of a copy must not power off the host that serves the original.
  command
      .add_option("--fence-command", arguments.fence_command,
                  "Powers off the host that is its last argument, or cuts it off from the array")
      ->type_name("PROGRAM[,ARGUMENT...]")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.footer(
      "The other host is fenced first: by preempting its persistent reservation, or else by the\n"
      "fence command. Without either, the volume stays with that host.");
}

void add_reserve_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand(
      "reserve", "Take a device's persistent reservation, for an unprivileged block server");
  Arguments& arguments = bind_command(command, exit_code, run_reserve);
  add_image_option(command, arguments);
  add_cluster_options(command, arguments.sources);
}

}  // namespace tandemfs
