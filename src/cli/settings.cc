#include "cli/settings.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <ranges>
#include <sstream>

#include "base/text_file.h"
#include "block/storage/block_cache.h"
#include "cli/units.h"
#include "fuse/mount/mount.h"
#include "net/endpoint.h"

namespace tandemfs {
namespace {

constexpr std::chrono::milliseconds kMinLease(100);
constexpr std::chrono::seconds kMaxLease(600);

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> elements;
  if (!text.empty()) {
    boost::algorithm::split(elements, text, [](char character) { return character == ','; });
  }
  for (std::string& element : elements) {
    boost::algorithm::trim(element);
  }
  return elements;
}

Result<Endpoint> parse_server_address(std::string_view text) {
  Endpoint endpoint = TRY(parse_endpoint(boost::algorithm::trim_copy(std::string(text))));
  if (endpoint.port == 0) {
    return make_error(EINVAL, fmt::format("invalid address {:?}: the port must not be 0", text));
  }
  return endpoint;
}

template <std::filesystem::path Settings::* kPath>
Status parse_path(std::string_view text, Settings& settings) {
  settings.*kPath = text;
  return {};
}

Status parse_mount_points(std::string_view text, Settings& settings) {
  const std::vector<std::string> paths = split_list(text);
  if (paths.size() > kMaxMountPointCount ||
      !std::ranges::all_of(paths, [](const std::string& path) { return path.starts_with('/'); })) {
    return make_error(EINVAL,
                      fmt::format("expected at most {} absolute paths", kMaxMountPointCount));
  }
  settings.mount_points.assign(paths.begin(), paths.end());
  return {};
}

template <bool Settings::* kMember>
Status parse_switch(std::string_view text, Settings& settings) {
  if (!boost::iequals(text, "off") && !boost::iequals(text, "on")) {
    return make_error(EINVAL, fmt::format("expected off or on, not {:?}", text));
  }
  settings.*kMember = boost::iequals(text, "on");
  return {};
}

Status parse_clock_mode(std::string_view text, Settings& settings) {
  for (const ClockMode mode : {ClockMode::kStoppable, ClockMode::kContinuous}) {
    if (boost::iequals(text, get_clock_mode_name(mode))) {
      settings.cluster.clock_mode = mode;
      return {};
    }
  }
  return make_error(EINVAL, fmt::format("expected stoppable or continuous, not {:?}", text));
}

Result<std::vector<Endpoint>> parse_server_addresses(std::string_view text, size_t max_count) {
  const std::vector<std::string> addresses = split_list(text);
  if (text.empty() || addresses.size() > max_count) {
    return make_error(EINVAL, fmt::format("expected 1 to {} addresses", max_count));
  }
  std::vector<Endpoint> endpoints;
  for (const std::string& address : addresses) {
    Endpoint endpoint = TRY(parse_server_address(address));
    if (std::ranges::count(endpoints, endpoint) > 0) {
      return make_error(EINVAL, fmt::format("{} is listed twice", endpoint.to_string()));
    }
    endpoints.push_back(std::move(endpoint));
  }
  return endpoints;
}

Status parse_block_server(std::string_view text, Settings& settings) {
  const std::vector<Endpoint> endpoints = TRY(parse_server_addresses(text, /*max_count=*/2));
  settings.cluster.block_server = endpoints[0];
  settings.cluster.second_block_server =
      endpoints.size() == 2 ? std::optional(endpoints[1]) : std::nullopt;
  return {};
}

Status parse_lock_servers(std::string_view text, Settings& settings) {
  settings.cluster.lock_servers = TRY(parse_server_addresses(text, kMaxLockServerCount));
  return {};
}

Status parse_retired_lock_servers(std::string_view text, Settings& settings) {
  settings.cluster.retired_server_mask = 0;
  for (const std::string& element : split_list(text)) {
    uint32_t server_id = 0;
    const char* const end = element.data() + element.size();
    const auto [position, error] = std::from_chars(element.data(), end, server_id);
    if (error != std::errc() || position != end || server_id >= kMaxLockServerCount) {
      return make_error(EINVAL,
                        fmt::format("expected an index into lock_servers, not {:?}", element));
    }
    settings.cluster.retired_server_mask |= get_server_bit(server_id);
  }
  return {};
}

Status parse_lease(std::string_view text, Settings& settings) {
  settings.cluster.lease = TRY(parse_duration(text));
  if (settings.cluster.lease < kMinLease || settings.cluster.lease > kMaxLease) {
    return make_error(EINVAL, fmt::format("{} is outside the range {} to {}", text,
                                          format_duration(kMinLease), format_duration(kMaxLease)));
  }
  return {};
}

template <std::vector<std::string> Settings::* kCommand>
Status parse_command(std::string_view text, Settings& settings) {
  settings.*kCommand = split_list(text);
  if (!text.empty() && !(settings.*kCommand)[0].starts_with('/')) {
    return make_error(EINVAL, fmt::format("expected the absolute path of a program, not {:?}",
                                          (settings.*kCommand)[0]));
  }
  return {};
}

Status parse_power_fence_timeout(std::string_view text, Settings& settings) {
  settings.cluster.power_fence.timeout = TRY(parse_duration(text));
  if (settings.cluster.power_fence.timeout == Duration::zero()) {
    return make_error(EINVAL, "the timeout must not be 0");
  }
  return {};
}

Status parse_flush_latency(std::string_view text, Settings& settings) {
  settings.flush_latency = TRY(parse_duration(text));
  return {};
}

Status parse_polling(std::string_view text, Settings& settings) {
  settings.polling_duration = TRY(parse_duration(text));
  return {};
}

const std::map<std::string_view, DurabilityMode> kDurabilityModes = {
    {"group_sync", DurabilityMode::kGroupSync}, {"intent_log", DurabilityMode::kIntentLog}};

Status parse_durability_mode(std::string_view text, Settings& settings) {
  const auto found = kDurabilityModes.find(text);
  if (found == kDurabilityModes.end()) {
    return make_error(EINVAL, fmt::format("expected intent_log or group_sync, not {:?}", text));
  }
  settings.durability_mode = found->second;
  return {};
}

template <uint64_t Settings::* Field, uint64_t MinBytes>
Status parse_size_setting(std::string_view text, Settings& settings) {
  settings.*Field = TRY(parse_size(text));
  if (settings.*Field < MinBytes) {
    return make_error(EINVAL, fmt::format("{} is below {}", text, format_size(MinBytes)));
  }
  return {};
}

Status parse_discard_delay(std::string_view text, Settings& settings) {
  settings.discard_delay.reset();
  if (!boost::iequals(text, "off")) {
    settings.discard_delay = TRY(parse_duration(text));
  }
  return {};
}

Status parse_metrics_address(std::string_view text, Settings& settings) {
  settings.serves_metrics = !boost::iequals(text, "off");
  if (settings.serves_metrics) {
    settings.metrics_address = TRY(parse_endpoint(text));
    // Debian builds CivetWeb, the HTTP server of prometheus-cpp, without IPv6.
    if (settings.metrics_address->host.find(':') != std::string::npos) {
      return make_error(EINVAL, fmt::format("metrics are served only over IPv4, not at {}", text));
    }
  }
  return {};
}

Status parse_count(std::string_view text, uint32_t max_count, uint32_t& count) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end() || count == 0 || count > max_count) {
    return make_error(EINVAL,
                      fmt::format("expected a count from 1 to {}, not {:?}", max_count, text));
  }
  return {};
}

Status parse_node_count(std::string_view text, Settings& settings) {
  return parse_count(text, kMaxNodeCount, settings.node_count);
}

Status parse_mounts_per_node(std::string_view text, Settings& settings) {
  return parse_count(text, kMaxMountPointCount, settings.mounts_per_node);
}

const std::map<std::string_view, bool OptimizationOptions::*> kOptimizations = {
    {"contention_split", &OptimizationOptions::disables_contention_split},
    {"cpu_placement", &OptimizationOptions::disables_cpu_placement},
    {"deferred_return", &OptimizationOptions::disables_deferred_return},
    {"directory_cache", &OptimizationOptions::disables_directory_cache},
    {"early_create_reply", &OptimizationOptions::disables_early_create_reply},
    {"listing_pacing", &OptimizationOptions::disables_listing_pacing},
    {"orphan_batching", &OptimizationOptions::disables_orphan_batching},
    {"prefetch", &OptimizationOptions::disables_prefetch},
    {"rename_prediction", &OptimizationOptions::disables_rename_prediction},
    {"server_priority", &OptimizationOptions::disables_server_priority},
    {"rename_absorption", &OptimizationOptions::disables_rename_coalescing},
    {"snapshot_listing", &OptimizationOptions::disables_snapshot_listing},
    {"spare_cpu_polling", &OptimizationOptions::disables_spare_cpu_polling},
    {"time_slices", &OptimizationOptions::disables_time_slices}};

Status parse_disabled_optimizations(std::string_view text, Settings& settings) {
  settings.optimizations = {};
  for (const std::string& name : split_list(text)) {
    const auto found = kOptimizations.find(name);
    if (found == kOptimizations.end()) {
      return make_error(EINVAL,
                        fmt::format("unknown optimization {:?}; delete it or use one of {}", name,
                                    fmt::join(std::views::keys(kOptimizations), ", ")));
    }
    settings.optimizations.*found->second = true;
  }
  return {};
}

toml::array make_array(const std::vector<std::string>& elements) {
  toml::array array;
  array.insert(array.cend(), elements.begin(), elements.end());
  return array;
}

toml::array list_disabled_optimizations(const OptimizationOptions& options) {
  toml::array names;
  for (const auto& [name, is_disabled] : kOptimizations) {
    if (options.*is_disabled) {
      names.push_back(name);
    }
  }
  return names;
}

constexpr auto kSettings = std::to_array<SettingDefinition>({
    {"key_file", "FILE", "The cluster key, from keygen", parse_path<&Settings::key_file>},
    {"block_server", "HOST:PORT[,HOST:PORT]",
     "Address of the block server, and that of its standby, in any order", parse_block_server},
    {"standby_fence_command", "PROGRAM,ARGUMENT,...",
     "Fences the host of the other block server, whose name is appended (default: none)",
     parse_command<&Settings::standby_fence_command>},
    {"lock_servers", "HOST:PORT,...", "Addresses of the lock servers, in order of id",
     parse_lock_servers},
    {"lease", "DURATION", "Lease of a node; equal on all processes (default: 2s)", parse_lease},
    {"clock_mode", "MODE",
     "stoppable, or continuous if the node's machine is never stopped together with its clock "
     "(default: stoppable; for a new local cluster, continuous)",
     parse_clock_mode},
    {"power_fence_command", "PROGRAM,ARGUMENT,...",
     "Powers off the machine of an expired node, whose id is appended (default: none)",
     parse_command<&Settings::power_fence_command>},
    {"power_fence_timeout", "DURATION", "Timeout of one run of that command (default: 60s)",
     parse_power_fence_timeout},
    {"image", "FILE", "Image file or raw device", parse_path<&Settings::image>},
    {"snapshot_command", "PROGRAM,ARGUMENT,...",
     "Manages the storage's snapshots (default: reflinks)",
     parse_command<&Settings::snapshot_command>},
    {"retired_lock_servers", "ID,...",
     "Lock servers that are gone for good, and do not count towards a majority",
     parse_retired_lock_servers},
    {"state_directory", "DIRECTORY", "Where a server records the latest state of the volume",
     parse_path<&Settings::state_directory>},
    {"mount_points", "DIRECTORY,...", "The mount points", parse_mount_points},
    {"rename_ioctl", "MODE",
     "off, or on to serve libtandemfs and the preload library (default: off)",
     parse_switch<&Settings::serves_rename_ioctl>},
    {"buffered_writes", "MODE",
     "off, or on to let writes to a new file return before they are durable (default: off)",
     parse_switch<&Settings::buffers_writes>},
    {"flush_latency", "DURATION", "Least duration of a durable write, such as 1ms (default: 0)",
     parse_flush_latency},
    {"polling", "DURATION", "How long a process polls before it sleeps, such as 1ms (default: 0)",
     parse_polling},
    {"durability_mode", "MODE", "intent_log or group_sync (default: intent_log, except on tmpfs)",
     parse_durability_mode},
    {"log_size", "SIZE", "Size of the intent log (default: 1/32 of the image, from 16M to 512M)",
     parse_size_setting<&Settings::log_bytes, kMinLogBytes>},
    {"cache_size", "SIZE", "Size of the block server's cache (default: 1G)",
     parse_size_setting<&Settings::cache_bytes, kMinCacheBytes>},
    {"discard_delay", "DURATION",
     "Freed space is discarded after it has been unused for this long, or off (default: 10s)",
     parse_discard_delay},
    {"metrics_address", "IP:PORT",
     "Base address of the Prometheus metrics, or off (default: 127.0.0.1:10400)",
     parse_metrics_address},
    {"disable", "NAME,...", "Optimizations to turn off for a measurement",
     parse_disabled_optimizations},
    {"nodes", "COUNT", "Number of nodes, each with a mount (default: 3)", parse_node_count},
    {"mounts_per_node", "COUNT", "Number of mounts of each node (default: 1)",
     parse_mounts_per_node},
});

Result<std::string> convert_value_to_text(const toml::node& value) {
  if (const auto* text = value.as_string()) {
    return text->get();
  }
  if (const auto* integer = value.as_integer()) {
    return std::to_string(integer->get());
  }
  const toml::array* const array = value.as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous<std::string>() &&
                           !array->is_homogeneous<int64_t>())) {
    return make_error(EINVAL, "expected a quoted string, an integer or an array of either");
  }
  std::vector<std::string> elements;
  for (const toml::node& element : *array) {
    elements.push_back(element.is_string() ? element.as_string()->get()
                                           : std::to_string(element.as_integer()->get()));
    if (elements.back().find(',') != std::string::npos) {
      return make_error(EINVAL, fmt::format("the element {:?} contains a comma", elements.back()));
    }
  }
  return boost::algorithm::join(elements, ",");
}

Status apply_config_entry(std::string_view name, const toml::node& value, Settings& settings) {
  const SettingDefinition* const setting = find_setting(name);
  if (setting == nullptr) {
    std::array<std::string_view, kSettings.size()> names;
    std::ranges::transform(kSettings, names.begin(), &SettingDefinition::name);
    return make_error(EINVAL, fmt::format("unknown key; correct it, or delete it if CHANGELOG.md "
                                          "lists it as removed; the keys are {}",
                                          fmt::join(names, ", ")));
  }
  const std::string text = TRY(convert_value_to_text(value));
  return setting->parse(text, settings);
}

// Empty if no file applies.
std::filesystem::path find_config_file(const SettingSources& sources) {
  const bool uses_default = sources.config_file.empty() && !sources.flags.contains("key_file") &&
                            std::filesystem::exists(sources.default_config_file);
  return uses_default ? sources.default_config_file : sources.config_file;
}

Result<Settings> parse_config_file(const std::filesystem::path& path, std::string_view text) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(EINVAL,
                      fmt::format("{}:{}: {}; the file must be TOML in UTF-8, not UTF-16, with "
                                  "straight quotes, not curly ones",
                                  path.string(), error.source().begin.line, error.description()));
  }
  Settings settings;
  for (const auto& [key, value] : table) {
    if (const Status status = apply_config_entry(key.str(), value, settings); !status) {
      return make_error(EINVAL, fmt::format("{}:{}: {}: {}", path.string(), key.source().begin.line,
                                            key.str(), status.error().to_string()));
    }
  }
  for (auto* const file : {&settings.key_file, &settings.image, &settings.state_directory}) {
    if (!file->empty()) {
      *file = path.parent_path() / *file;
    }
  }
  return settings;
}

Status require_setting(bool is_present, std::string_view name) {
  if (is_present) {
    return {};
  }
  return make_error(EINVAL, fmt::format("missing {}, or {} in the configuration file",
                                        find_setting(name)->get_flag(), name));
}

}  // namespace

std::string SettingDefinition::get_flag() const {
  return "--" + boost::algorithm::replace_all_copy(std::string(name), "_", "-");
}

const SettingDefinition* find_setting(std::string_view name) {
  const auto* const setting = std::ranges::find(kSettings, name, &SettingDefinition::name);
  return setting == kSettings.end() ? nullptr : setting;
}

Result<std::string> read_config_text(const SettingSources& sources) {
  const std::filesystem::path path = find_config_file(sources);
  return path.empty() ? std::string() : read_text_file(path);
}

Result<Settings> load_settings(const SettingSources& sources) {
  return parse_settings(sources, TRY(read_config_text(sources)));
}

Result<Settings> parse_settings(const SettingSources& sources, std::string_view config_text) {
  Settings settings = TRY(parse_config_file(find_config_file(sources), config_text));
  for (const auto& [name, text] : sources.flags) {
    const SettingDefinition& setting = *find_setting(name);
    if (const Status status = setting.parse(text, settings); !status) {
      return make_error(EINVAL, setting.get_flag() + ": " + status.error().to_string());
    }
  }
  return settings;
}

std::string format_config_file(const Settings& settings) {
  toml::array lock_servers;
  for (const Endpoint& endpoint : settings.cluster.lock_servers) {
    lock_servers.push_back(endpoint.to_string());
  }
  toml::table table{{"key_file", settings.key_file.string()},
                    {"block_server", settings.cluster.block_server.to_string()},
                    {"lock_servers", lock_servers},
                    {"lease", format_duration(settings.cluster.lease)},
                    {"flush_latency", format_duration(settings.flush_latency)},
                    {"disable", list_disabled_optimizations(settings.optimizations)},
                    {"nodes", settings.node_count},
                    {"mounts_per_node", settings.mounts_per_node}};
  table.insert("clock_mode", get_clock_mode_name(settings.cluster.clock_mode));
  table.insert("polling", format_duration(settings.polling_duration));
  table.insert("discard_delay",
               settings.discard_delay ? format_duration(*settings.discard_delay) : "off");
  if (!settings.serves_metrics || settings.metrics_address) {
    table.insert("metrics_address",
                 settings.serves_metrics ? settings.metrics_address->to_string() : "off");
  }
  for (const auto& [name, mode] : kDurabilityModes) {
    if (settings.durability_mode == mode) {
      table.insert("durability_mode", name);
    }
  }
  if (settings.cluster.retired_server_mask != 0) {
    toml::array server_ids;
    for (const uint32_t server_id : list_server_ids(settings.cluster.retired_server_mask)) {
      server_ids.push_back(server_id);
    }
    table.insert("retired_lock_servers", server_ids);
  }
  if (!settings.state_directory.empty()) {
    table.insert("state_directory", settings.state_directory.string());
  }
  if (settings.serves_rename_ioctl) {
    table.insert("rename_ioctl", "on");
  }
  if (settings.buffers_writes) {
    table.insert("buffered_writes", "on");
  }
  if (settings.log_bytes != 0) {
    table.insert("log_size", std::to_string(settings.log_bytes));
  }
  if (settings.cache_bytes != 0) {
    table.insert("cache_size", std::to_string(settings.cache_bytes));
  }
  if (!settings.power_fence_command.empty()) {
    table.insert("power_fence_command", make_array(settings.power_fence_command));
    table.insert("power_fence_timeout", format_duration(settings.cluster.power_fence.timeout));
  }
  if (const std::optional<Endpoint>& second = settings.cluster.second_block_server) {
    table.insert_or_assign("block_server", toml::array{settings.cluster.block_server.to_string(),
                                                       second->to_string()});
  }
  if (!settings.standby_fence_command.empty()) {
    table.insert("standby_fence_command", make_array(settings.standby_fence_command));
  }
  if (!settings.snapshot_command.empty()) {
    table.insert("snapshot_command", make_array(settings.snapshot_command));
  }
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

Result<ClusterKey> load_cluster_key(const Settings& settings) {
  TRY(require_setting(!settings.key_file.empty(), "key_file"));
  return read_cluster_key(settings.key_file);
}

Status require_block_server(const Settings& settings) {
  return require_setting(!settings.cluster.block_server.host.empty(), "block_server");
}

Status require_lock_servers(const Settings& settings) {
  return require_setting(!settings.cluster.lock_servers.empty(), "lock_servers");
}

}  // namespace tandemfs
