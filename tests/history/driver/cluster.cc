#include "history/driver/cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>

namespace tandemfs::history {
namespace {

using Role = Target::Role;

constexpr Target kBlockServer{Role::kBlockServer};
constexpr Target kSecondBlockServer{Role::kBlockServer, 1};
// Powers off the host whose files start with $0. A paused process has no write in flight, and is
// left to its lease, so that it can resume beside its successor.
constexpr std::string_view kFenceScript =
    R"(touch "$0.fenced"; read -r pid <"$0.pid" || exit 0; )"
    R"(grep -qs '^State:.T' /proc/$pid/status || { kill -KILL $pid; )"
    R"(while grep -qs '^State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done; })";
// Between these lines of a log, one process of a node may report the death of another.
constexpr std::string_view kKillMarker = "the driver kills this daemon";
constexpr std::string_view kStartMarker = "the driver starts this daemon";

std::string format_quoted_endpoint(Target host) {
  return fmt::format("\"{}:7000\"", PrivateNetwork::get_address(host));
}

bool is_unexpected_log_line(std::string_view line, bool has_standby) {
  const auto contains_any = [&](std::initializer_list<std::string_view> texts) {
    return std::ranges::any_of(
        texts, [&](std::string_view text) { return line.find(text) != std::string_view::npos; });
  };
  // The coordinator may lose the block server, and a replaced one refuses the writes that it holds.
  return contains_any({"Sanitizer", ": runtime error: ", "Z [error] ", "Z [critical] "}) &&
         !contains_any({"cannot fence slot"}) &&
         !(has_standby && contains_any({" was taken over by host "}));
}

}  // namespace

std::vector<Target> list_hosts(const DriverOptions& options) {
  std::vector<Target> hosts = {kBlockServer};
  if (options.has_standby) {
    hosts.push_back(kSecondBlockServer);
  }
  for (uint32_t id = 0; id < options.lock_server_count; ++id) {
    hosts.push_back({Role::kLockServer, id});
  }
  for (uint32_t id = 0; id < options.node_count; ++id) {
    hosts.push_back({Role::kNode, id});
  }
  return hosts;
}

Cluster::~Cluster() {
  kill_daemon({Role::kAll});
  for (const std::string& mount_point : list_mount_points()) {
    ::umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  }
}

std::string Cluster::get_mount_point(uint32_t node, uint32_t index) const {
  return options_.directory / "mnt" /
         (index == 0 ? std::to_string(node) : fmt::format("{}.{}", node, index));
}

std::vector<std::string> Cluster::list_mount_points() const {
  std::vector<std::string> mount_points;
  for (uint32_t node = 0; node < options_.node_count; ++node) {
    for (uint32_t index = 0; index < options_.mount_count; ++index) {
      mount_points.push_back(get_mount_point(node, index));
    }
  }
  return mount_points;
}

std::string Cluster::get_log_path(const std::string& name) const {
  return options_.directory / "log" / (name + ".log");
}

std::vector<Target> Cluster::expand_target(Target target) const {
  return target.role == Role::kAll ? list_hosts(options_) : std::vector{target};
}

Status Cluster::create_volume() {
  std::filesystem::create_directories(options_.directory / "log");
  for (const std::string& mount_point : list_mount_points()) {
    std::filesystem::create_directories(mount_point);
  }
  network_ = TRY(PrivateNetwork::create(list_hosts(options_), get_log_path("network")));
  std::vector<std::string> lock_servers(options_.lock_server_count);
  for (uint32_t id = 0; id < lock_servers.size(); ++id) {
    lock_servers[id] = format_quoted_endpoint({Role::kLockServer, id});
  }
  std::ofstream(get_config_path()) << fmt::format(
      "key_file = \"cluster.key\"\nblock_server = {}\nlock_servers = [{}]\nlease = \"{}ms\"\n"
      "flush_latency = {:?}\n{}\n",
      options_.has_standby ? fmt::format("[{}, {}]", format_quoted_endpoint(kBlockServer),
                                         format_quoted_endpoint(kSecondBlockServer))
                           : format_quoted_endpoint(kBlockServer),
      fmt::join(lock_servers, ", "), std::llround(options_.lease_seconds * 1000),
      options_.flush_latency, fmt::join(options_.settings, "\n"));
  TRY(run_tool({"keygen", options_.directory / "cluster.key"}, 60 * kSecond));
  TRY(create_image());
  if (options_.has_standby) {
    TRY(attach_loop_devices());
  }
  return options_.initial_image.empty() ? format_volume() : Status();
}

Status Cluster::create_image() const {
  if (!options_.initial_image.empty()) {
    return run_command(
        {{"cp", "--sparse=always", options_.initial_image, get_image_path()}, get_log_path("cp")},
        600 * kSecond);
  }
  return run_command(
      {{"truncate", "--size", options_.volume_size, get_image_path()}, get_log_path("truncate")});
}

// Only a volume that is formatted through a device gets a log area.
Status Cluster::format_volume() const {
  std::vector<std::string> mkfs = {
      "mkfs", options_.has_standby ? device_paths_.front() : std::string(get_image_path()),
      "--nodes", std::to_string(options_.node_count)};
  if (!options_.journal_size.empty()) {
    mkfs.insert(mkfs.end(), {"--journal-size", options_.journal_size});
  }
  return run_tool(mkfs, 60 * kSecond);
}

Status Cluster::attach_loop_devices() {
  for (const Target host : {kBlockServer, kSecondBlockServer}) {
    const std::string output_path = get_host_path(host, ".device");
    TRY(run_command(
        {{"losetup", "--find", "--show", "--direct-io=on", get_image_path()}, output_path}));
    std::ifstream(output_path) >> device_paths_.emplace_back();
    // The open descriptor defers the detachment to its close.
    device_descriptors_.emplace_back(::open(device_paths_.back().c_str(), O_RDONLY | O_CLOEXEC));
    TRY(run_command({{"losetup", "--detach", device_paths_.back()}, output_path}));
  }
  return {};
}

bool Cluster::consume_host_fence(Target host) const {
  return std::filesystem::remove(get_host_path(host, ".fenced"));
}

std::map<uint64_t, Target> Cluster::read_boots() const {
  constexpr std::string_view kMarker = " with boot id ";
  std::map<uint64_t, Target> boots;
  for (const Target host : {kBlockServer, kSecondBlockServer}) {
    std::ifstream log(get_log_path(format_target(host)));
    for (std::string line; std::getline(log, line);) {
      if (const size_t offset = line.find(kMarker); offset != std::string::npos) {
        boots[std::stoull(line.substr(offset + kMarker.size()))] = host;
      }
    }
  }
  return boots;
}

Target Cluster::find_owner() const {
  const std::map<uint64_t, Target> boots = read_boots();
  return boots.empty() ? kBlockServer : boots.rbegin()->second;
}

uint64_t Cluster::count_failovers() const {
  uint64_t failover_count = 0;
  std::optional<Target> previous_host;
  for (const auto& [boot_id, host] : read_boots()) {
    failover_count += std::exchange(previous_host, host).value_or(host) != host ? 1 : 0;
  }
  return failover_count;
}

void Cluster::start_daemon(Target target) {
  for (const Target host : expand_target(target)) {
    const std::string id = std::to_string(host.id);
    std::vector<std::string> arguments = {"block-server", get_image_path()};
    const bool is_standby = host.role == Role::kBlockServer && options_.has_standby;
    if (is_standby) {
      arguments = {"block-server", device_paths_[host.id], "--standby",
                   fmt::format("--standby-fence-command=/bin/sh,-c,{},{}", kFenceScript,
                               get_host_path({host.role, 1 - host.id}, ""))};
    } else if (host.role == Role::kLockServer) {
      arguments = {"lock-server", "--id", id, "--state-directory", options_.directory};
    } else if (host.role == Role::kNode) {
      arguments = {"mount", "--id", id, "--pid-file", get_host_path(host, ".pid")};
      for (uint32_t index = 0; index < options_.mount_count; ++index) {
        arguments.push_back(get_mount_point(host.id, index));
        // Fails harmlessly unless an earlier process has left its mount behind.
        ::umount2(arguments.back().c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
      }
    }
    arguments.insert(arguments.begin(), options_.program);
    arguments.insert(arguments.end(), {"--config", get_config_path()});
    std::ofstream log(get_log_path(format_target(host)), std::ios::app);
    log << kStartMarker << '\n' << std::flush;
    log_offsets_[host] = log.tellp();
    daemons_.try_emplace(
        host, Command{arguments, get_log_path(format_target(host)), network_->get_namespace(host)});
    if (is_standby) {
      std::ofstream(get_host_path(host, ".pid")) << daemons_.at(host).get_id() << '\n';
    }
  }
}

void Cluster::kill_daemon(Target target) {
  for (const Target host : expand_target(target)) {
    std::ofstream(get_log_path(format_target(host)), std::ios::app) << kKillMarker << '\n';
  }
  signal_daemon(target, SIGKILL);
  for (const Target host : expand_target(target)) {
    std::filesystem::remove(get_host_path(host, ".pid"));
    daemons_.erase(host);
    stopping_hosts_.erase(host);
  }
}

void Cluster::request_stop(Target host) {
  signal_daemon(host, SIGTERM);
  stopping_hosts_.insert(host);
}

void Cluster::signal_daemon(Target target, int signal_number) {
  for (const Target host : expand_target(target)) {
    if (const auto daemon = daemons_.find(host); daemon != daemons_.end()) {
      daemon->second.send_signal(signal_number);
    }
  }
}

Status Cluster::kill_node_process(Target host) {
  const std::string path = get_host_path(host, ".pid");
  pid_t pid = 0;
  std::ifstream(path) >> pid;
  if (pid <= 0 || ::getpgid(pid) != daemons_.at(host).get_id()) {
    return make_error(ESRCH, fmt::format("{} names no process of {}", path, format_target(host)));
  }
  ::kill(pid, SIGKILL);
  expected_errors_.insert({fmt::format("node process {} has died", pid),
                           fmt::format("process {} was killed by signal 9", pid)});
  return {};
}

Command Cluster::make_reload_command(Target host) const {
  return make_tool_command({"reload", std::to_string(daemons_.at(host).get_id())});
}

std::map<Target, int> Cluster::reap_exited_daemons() {
  std::map<Target, int> exit_codes;
  for (auto& [host, daemon] : daemons_) {
    const auto exit_code = daemon.poll_exit_code();
    if (exit_code && !(exit_code == 0 && stopping_hosts_.contains(host))) {
      exit_codes[host] = *exit_code;
    }
    if (exit_code) {
      std::filesystem::remove(get_host_path(host, ".pid"));
    }
  }
  std::erase_if(daemons_, [&](const auto& entry) { return exit_codes.contains(entry.first); });
  return exit_codes;
}

bool Cluster::has_exited(Target host) {
  const auto daemon = daemons_.find(host);
  return daemon == daemons_.end() || daemon->second.poll_exit_code();
}

bool Cluster::has_logged_critical_error(Target host) const {
  std::ifstream log(get_log_path(format_target(host)));
  log.seekg(log_offsets_.at(host));
  for (std::string line; std::getline(log, line);) {
    if (line.find("Z [critical] ") != std::string::npos) {
      return true;
    }
  }
  return false;
}

std::vector<std::string> Cluster::find_unexpected_log_lines() const {
  std::vector<std::string> lines;
  for (const auto& entry : std::filesystem::directory_iterator(options_.directory / "log")) {
    std::ifstream log(entry.path());
    bool is_killed = false;
    for (std::string line; std::getline(log, line);) {
      if (line.ends_with(kKillMarker) || line.ends_with(kStartMarker)) {
        is_killed = line.ends_with(kKillMarker);
      } else if (!is_killed && is_unexpected_log_line(line, options_.has_standby) &&
                 !expected_errors_.contains(line.substr(line.find("] ") + 2))) {
        lines.push_back(fmt::format("{}: {}", entry.path().string(), line));
      }
    }
  }
  return lines;
}

bool Cluster::are_all_nodes_mounted() const {
  for (const std::string& mount_point : list_mount_points()) {
    // With these arguments the kernel sends no request to a daemon that may not answer.
    struct statx attributes{};
    if (::statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0 ||
        (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
      return false;
    }
  }
  return true;
}

Status Cluster::stop_daemons() {
  // The map is ordered by role, in this order.
  while (!daemons_.empty()) {
    Process& daemon = daemons_.begin()->second;
    daemon.send_signal(SIGTERM);
    TRY(daemon.wait_for_success(convert_from_seconds(options_.recovery_timeout_seconds)));
    daemons_.erase(daemons_.begin());
  }
  return {};
}

Command Cluster::make_tool_command(std::vector<std::string> arguments) const {
  const std::string log_path = get_log_path(arguments[0]);
  arguments.insert(arguments.begin(), options_.program);
  return {arguments, log_path, network_->get_namespace(kBlockServer)};
}

Status Cluster::run_tool(std::vector<std::string> arguments, Time timeout) const {
  return run_command(make_tool_command(std::move(arguments)), timeout);
}

Status Cluster::run_fsck() const {
  return run_tool(
      {"fsck", options_.has_standby ? device_paths_[find_owner().id] : get_image_path()},
      600 * kSecond);
}

void Cluster::log_status() const {
  std::ignore = run_tool({"status", "--config", get_config_path()}, 10 * kSecond);
}

void Cluster::log_node_counters() {
  for (uint32_t id = 0; id < options_.node_count; ++id) {
    signal_daemon({Role::kNode, id}, SIGUSR1);
  }
}

uint64_t Cluster::read_node_counter(const std::string& name) const {
  const std::string field = fmt::format(" {}=", name);
  uint64_t sum = 0;
  for (uint32_t id = 0; id < options_.node_count; ++id) {
    std::ifstream log(get_log_path(format_target({Role::kNode, id})));
    uint64_t previous_value = 0;
    for (std::string line; std::getline(log, line);) {
      if (const size_t offset = line.find(field); offset != std::string::npos) {
        const uint64_t value = std::stoull(line.substr(offset + field.size()));
        sum += value >= previous_value ? value - previous_value : value;  // Else a new process.
        previous_value = value;
      }
    }
  }
  return sum;
}

std::vector<Fault> Cluster::read_fences() const {
  std::vector<Fault> fences;
  for (uint32_t id = 0; id < options_.lock_server_count; ++id) {
    std::ifstream log(get_log_path(format_target({Role::kLockServer, id})));
    std::ranges::copy(parse_fences(log), std::back_inserter(fences));
  }
  return fences;
}

}  // namespace tandemfs::history
