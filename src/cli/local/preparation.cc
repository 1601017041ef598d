#include "cli/local/preparation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text_file.h"
#include "cli/image.h"
#include "cli/local/process.h"
#include "cli/units.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

constexpr uint32_t kDefaultLockServerCount = 3;
constexpr uint64_t kDefaultImageBytes = 1024 * kGibibyte;  // ext4's limit is below 16 TiB.

// Below Linux's ephemeral range, so that no outgoing connection takes a dead server's port.
constexpr uint16_t kFirstPort = 12000;
constexpr uint16_t kPortCount = 20000;
constexpr int kMaxPortAttemptCount = 100;

// A port is free from its selection until its server starts, and while that server is dead. Another
// cluster could select it then, so each has its own address in 127.0.0.0/8.
std::string generate_loopback_host(EventLoop& loop) {
  const auto generate_octet = [&] { return 1 + loop.generate_random() % 254; };
  return fmt::format("127.{}.{}.{}", generate_octet(), generate_octet(), generate_octet());
}

Status prepare_image(const ClusterDirectory& directory, const ClusterUpOptions& options,
                     uint32_t node_count) {
  const std::filesystem::path path = directory.get_image_path();
  if (!std::filesystem::exists(path)) {
    MkfsOptions mkfs_options{
        .image_path = path,
        .size_bytes = options.size_bytes != 0 ? options.size_bytes : kDefaultImageBytes,
        .format = {.journal_bytes = options.journal_bytes}};
    if (TRY(format_image(mkfs_options)).slot_count < node_count) {
      std::filesystem::remove(path);  // The default for a small image has too few slots.
      mkfs_options.format.slot_count = node_count;
      TRY(format_image(mkfs_options));
    }
  }
  const Superblock superblock = TRY(read_image_superblock(path));
  if (node_count > superblock.slot_count) {
    return make_error(EINVAL, fmt::format("--nodes {}: {} was formatted for at most {} nodes",
                                          node_count, path.string(), superblock.slot_count));
  }
  return {};
}

Status require_default_paths(const ClusterDirectory& directory, const Settings& settings) {
  const auto make_conflict = [&](std::string_view key, const std::filesystem::path& path) {
    return make_error(
        EINVAL, fmt::format("a local cluster always uses {}; remove {} from {}", path.string(), key,
                            directory.get_config_path().string()));
  };
  if (!settings.image.empty() && settings.image.lexically_normal() != directory.get_image_path()) {
    return make_conflict("image", directory.get_image_path());
  }
  if (!settings.mount_points.empty()) {
    return make_conflict("mount_points", directory.get_path() / "mnt");
  }
  return {};
}

Status require_compatible_settings(const Settings& running, const Settings& requested) {
  const auto make_conflict = [](std::string_view flag, const std::string& value) {
    return make_error(
        EBUSY,
        fmt::format("the cluster is running with {} {}; run cluster down first", flag, value));
  };
  if (requested.node_count < running.node_count) {
    return make_conflict("--nodes", std::to_string(running.node_count));
  }
  if (requested.mounts_per_node != running.mounts_per_node) {
    return make_conflict("--mounts-per-node", std::to_string(running.mounts_per_node));
  }
  if (requested.cluster.lock_servers != running.cluster.lock_servers) {
    return make_conflict("--lock-servers", std::to_string(running.cluster.lock_servers.size()));
  }
  if (requested.cluster.lease != running.cluster.lease) {
    return make_conflict("--lease", format_duration(running.cluster.lease));
  }
  if (requested.cluster.clock_mode != running.cluster.clock_mode) {
    return make_conflict("--clock-mode",
                         std::string(get_clock_mode_name(running.cluster.clock_mode)));
  }
  if (requested.buffers_writes != running.buffers_writes) {
    return make_conflict("--buffered-writes", running.buffers_writes ? "on" : "off");
  }
  if (requested.flush_latency != running.flush_latency) {
    return make_conflict("--flush-latency", format_duration(running.flush_latency));
  }
  return {};
}

}  // namespace

Status assign_free_ports(ClusterConfig& config) {
  EventLoop loop(generate_cluster_key());
  std::vector<Endpoint*> endpoints = {&config.block_server};
  for (Endpoint& endpoint : config.lock_servers) {
    endpoints.push_back(&endpoint);
  }
  const bool has_conflict = std::ranges::any_of(endpoints, [&](const Endpoint* endpoint) {
    return endpoint->port != 0 && !loop.listen(*endpoint);
  });
  const std::string host = generate_loopback_host(loop);
  std::vector<std::unique_ptr<Listener>> reservations;
  for (Endpoint* endpoint : endpoints) {
    Result<std::unique_ptr<Listener>> listener =
        endpoint->port == 0 || has_conflict ? make_error(EINVAL) : loop.listen(*endpoint);
    for (int attempt = 0; !listener && attempt < kMaxPortAttemptCount; ++attempt) {
      *endpoint = {host, static_cast<uint16_t>(kFirstPort + loop.generate_random() % kPortCount)};
      listener = loop.listen(*endpoint);
    }
    reservations.push_back(TRY(std::move(listener)));
  }
  return {};
}

Result<Settings> prepare_cluster(const ClusterDirectory& directory,
                                 const ClusterUpOptions& options) {
  const bool is_running = std::ranges::any_of(directory.list_processes(), [&](ProcessId process) {
    return get_process_state(directory.get_pid_path(process)) != ProcessState::kDead;
  });
  SettingSources sources = options.sources;
  if (is_running || std::filesystem::exists(directory.get_config_path())) {
    sources.config_file = directory.get_config_path();
  } else {
    // All processes share one clock, so no lease expires while that clock is stopped.
    sources.flags.emplace("clock_mode", get_clock_mode_name(ClockMode::kContinuous));
    sources.flags.emplace("rename_ioctl", "on");  // For `bench --method put`.
  }
  Settings settings = TRY(load_settings(sources));
  TRY(require_default_paths(directory, settings));
  if (options.lock_server_count != 0) {
    settings.cluster.lock_servers.resize(options.lock_server_count);
  } else if (settings.cluster.lock_servers.empty()) {
    settings.cluster.lock_servers.resize(kDefaultLockServerCount);
  }
  if (settings.key_file.empty()) {
    settings.key_file = directory.get_path() / "cluster.key";
  }

  if (is_running) {
    const Settings running = TRY(load_settings({.config_file = sources.config_file}));
    TRY(require_compatible_settings(running, settings));
  } else {
    TRY(prepare_image(directory, options, settings.node_count));
    TRY(assign_free_ports(settings.cluster));
    if (!std::filesystem::exists(settings.key_file)) {
      TRY(write_cluster_key(settings.key_file, generate_cluster_key()));
    }
  }
  return settings;
}

Status save_cluster_settings(const ClusterDirectory& directory, Settings settings) {
  // Relative, so that the directory can be moved or copied.
  settings.key_file = settings.key_file.lexically_proximate(directory.get_path());
  settings.state_directory =
      settings.state_directory.empty()
          ? "."
          : settings.state_directory.lexically_proximate(directory.get_path());
  return write_text_file(directory.get_config_path(), format_config_file(settings), 0644,
                         IfExists::kReplace);
}

}  // namespace tandemfs
