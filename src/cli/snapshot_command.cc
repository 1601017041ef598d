#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/mman.h>

#include <array>

#include "base/text_file.h"
#include "cli/commands.h"
#include "cli/local/cluster_directory.h"
#include "cli/snapshot/catalog.h"
#include "cli/snapshot/private_cluster.h"

namespace tandemfs {
namespace {

constexpr std::string_view kAutomaticPrefix = "auto-";

struct Arguments {
  SettingSources sources;
  std::string name;
  std::string mount_point;
  uint32_t kept_count = 0;
};

Result<SnapshotCatalog> open_catalog(const Arguments& arguments) {
  Settings settings = TRY(load_settings(arguments.sources));
  if (settings.image.empty()) {
    // The file of a local cluster names no image.
    settings.image =
        std::filesystem::path(arguments.sources.config_file).parent_path() / kLocalImageName;
    if (arguments.sources.config_file.empty() || !exists(settings.image)) {
      return make_error(EINVAL, "missing --image, or image in the configuration file");
    }
  }
  return SnapshotCatalog::open(settings);
}

void print_snapshot(const Snapshot& snapshot) {
  const auto time = std::chrono::time_point_cast<std::chrono::seconds>(
      std::chrono::file_clock::to_sys(snapshot.creation_time));
  fmt::print("{} {:%FT%TZ} {}\n", snapshot.name, fmt::gmtime(time.time_since_epoch().count()),
             snapshot.image.string());
}

Status run_create(const Arguments& arguments) {
  const SnapshotCatalog catalog = TRY(open_catalog(arguments));
  const Snapshot created = TRY(catalog.create_snapshot(
      !arguments.name.empty()
          ? arguments.name
          : fmt::format("{}{:%Y%m%dT%H%M%SZ}", kAutomaticPrefix, fmt::gmtime(std::time(nullptr)))));
  print_snapshot(created);
  if (arguments.kept_count == 0) {
    return {};
  }
  // The new one stays even if the clock has stepped back.
  std::vector<Snapshot> earlier = catalog.list_snapshots();
  std::erase_if(earlier, [&](const Snapshot& snapshot) {
    return !snapshot.name.starts_with(kAutomaticPrefix) || snapshot.name == created.name;
  });
  Status status;
  for (size_t index = 0; index + arguments.kept_count <= earlier.size(); ++index) {
    if (Status deletion = catalog.delete_snapshot(earlier[index].name); !deletion) {
      status = std::move(deletion);
    }
  }
  return status;
}

Status run_list(const Arguments& arguments) {
  std::ranges::for_each(TRY(open_catalog(arguments)).list_snapshots(), print_snapshot);
  return {};
}

Status run_delete(const Arguments& arguments) {
  return TRY(open_catalog(arguments)).delete_snapshot(arguments.name);
}

// The background processes write their log to a memory file, which is shown if the mount fails.
Status run_snapshot_mount(const Arguments& arguments) {
  const Snapshot snapshot = TRY(TRY(open_catalog(arguments)).find_snapshot(arguments.name));
  const std::filesystem::path mount_point = std::filesystem::absolute(arguments.mount_point);
  const FileDescriptor log(memfd_create("log", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  const pid_t server_id = log && pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (server_id < 0) {
    return make_system_error(errno, "cannot start the snapshot's server");
  }
  if (server_id == 0) {
    setsid();
    std::filesystem::current_path("/");
    dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    std::_Exit(report_status(serve_image_privately(
        snapshot.image, mount_point, [&] { std::ignore = write(pipe_ends[1], "", 1); })));
  }
  close(pipe_ends[1]);
  const FileDescriptor readiness(pipe_ends[0]);
  if (char byte = 0; read(readiness.get(), &byte, 1) == 1) {
    return {};
  }
  fmt::print(stderr, "{}", TRY(read_text_file(fmt::format("/proc/self/fd/{}", log.get()))));
  return make_error(EIO, fmt::format("cannot mount the snapshot {}", snapshot.name));
}

Arguments& bind_action(CLI::App& command, int& exit_code, Status (*run)(const Arguments&)) {
  Arguments& arguments = bind_command(command, exit_code, run);
  add_cluster_options(command, arguments.sources);
  add_setting_options(command, arguments.sources, {"image", "snapshot_command", "state_directory"});
  return arguments;
}

}  // namespace

void add_snapshot_command(CLI::App& app, int& exit_code) {
  CLI::App& snapshot =
      *app.add_subcommand("snapshot", "Manage snapshots, on the block server's machine");
  snapshot.require_subcommand(1);

  CLI::App& create = *snapshot.add_subcommand("create", "Capture the running volume");
  Arguments& creation = bind_action(create, exit_code, run_create);
  CLI::Option* const name =
      create.add_option("NAME", creation.name, "The snapshot's name (default: auto-TIME)");
  create
      .add_option("--keep", creation.kept_count, "Then delete all but this many auto-* snapshots")
      ->check(CLI::Range(1U, 1'000'000U))
      ->excludes(name);

  bind_action(*snapshot.add_subcommand("list", "Print each snapshot's name, time and image"),
              exit_code, run_list);

  CLI::App& deletion = *snapshot.add_subcommand("delete", "Delete a snapshot");
  deletion.add_option("NAME", bind_action(deletion, exit_code, run_delete).name)->required();

  CLI::App& mount = *snapshot.add_subcommand("mount", "Mount a snapshot read-only, until umount");
  Arguments& mounting = bind_action(mount, exit_code, run_snapshot_mount);
  mount.add_option("NAME", mounting.name)->required();
  mount.add_option("MOUNT_POINT", mounting.mount_point)->required()->check(CLI::ExistingDirectory);
}

}  // namespace tandemfs
