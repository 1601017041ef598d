#pragma once

// The settings that a cluster's processes share. Each is a key of the configuration file and a
// flag, with one parser for both.

#include <filesystem>
#include <map>

#include "block/storage/durability_mode.h"
#include "fs/node/file_system.h"
#include "fs/optimization_options.h"
#include "membership/view.h"
#include "net/cluster_key.h"

namespace tandemfs {

inline constexpr const char* kDefaultConfigFile = "/etc/tandemfs/cluster.toml";

struct Settings {
  ClusterConfig cluster;
  std::filesystem::path key_file;
  std::filesystem::path image;                      // Of the block server.
  std::filesystem::path state_directory;            // Of the block server.
  std::vector<std::filesystem::path> mount_points;  // Of a node.
  // It lets libtandemfs and the preload library run a mount's deliveries concurrently. It is off
  // because security modules and audit rules cannot see it; turn it on where none applies to the
  // mount. See journal/concurrent-renames.md.
  bool serves_rename_ioctl = false;
  bool buffers_writes = false;
  // Of a lock server. It excludes a machine whose clock was frozen, and has no default because it
  // depends on the site. Set it if nodes are virtual machines. See journal/power-fence.md.
  std::vector<std::string> power_fence_command;
  std::vector<std::string> standby_fence_command;  // Needed unless the device has reservations.
  std::vector<std::string> snapshot_command;       // Empty for reflinks.
  Duration flush_latency{};
  // Polling saves wakeups, which are slow on a virtual machine. It is off because each busy event
  // loop then occupies a CPU; set about 1ms where CPUs are spare. See journal/delivery-cost.md.
  Duration polling_duration{};
  std::optional<DurabilityMode> durability_mode;  // The default depends on the image.
  uint64_t log_bytes = 0;                         // 0: depends on the image's size.
  uint64_t cache_bytes = 0;                       // Of the block server; 0 selects its default.
  std::optional<Duration> discard_delay = kDefaultDiscardDelay;
  bool serves_metrics = true;
  std::optional<Endpoint> metrics_address;
  OptimizationOptions optimizations;
  uint32_t node_count = 3;       // Of a local cluster.
  uint32_t mounts_per_node = 1;  // Of a local cluster.
};

struct SettingDefinition {
  std::string_view name;
  std::string_view value_name;
  std::string_view description;
  // A list is given as comma-separated text.
  Status (*parse)(std::string_view text, Settings& settings);

  std::string get_flag() const;
};

// Returns nullptr for an unknown name.
const SettingDefinition* find_setting(std::string_view name);

struct SettingSources {
  std::string config_file;  // Empty if there is none.
  std::map<std::string_view, std::string> flags;
  // Is read, if it exists, when neither config_file nor the flag of key_file is given.
  std::string default_config_file;
};

// Applies the file, then the flags. An error names the line or the flag.
Result<Settings> load_settings(const SettingSources& sources);
// The two steps of load_settings. The text is empty if no file applies.
Result<std::string> read_config_text(const SettingSources& sources);
Result<Settings> parse_settings(const SettingSources& sources, std::string_view config_text);

std::string format_config_file(const Settings& settings);

// These fail with a message that names the flag and the key if the setting is absent.
Result<ClusterKey> load_cluster_key(const Settings& settings);
Status require_block_server(const Settings& settings);
Status require_lock_servers(const Settings& settings);

}  // namespace tandemfs
