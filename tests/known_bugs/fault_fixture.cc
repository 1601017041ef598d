#include "known_bugs/fault_fixture.h"

#include <fmt/format.h>

#include <fstream>

namespace tandemfs {

int wait_for_result(const BackgroundCall& call, std::chrono::milliseconds timeout) {
  return call.wait_for(timeout) == std::future_status::ready ? call.get() : kStillBlocked;
}

void FaultFixture::SetUp() {
  if (geteuid() != 0) {
    GTEST_SKIP() << "injecting faults requires root";
  }
}

void FaultFixture::TearDown() {
  kill_cluster();
  ClusterTest::TearDown();
}

BackgroundCall FaultFixture::start_call(std::function<int()> function) {
  return calls_.emplace_back(std::async(std::launch::async, [function = std::move(function)] {
    close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE);
    return function();
  }));
}

BackgroundCall FaultFixture::start_read(const Path& path) {
  return start_call([path] {
    const FileDescriptor file(open(path.c_str(), O_RDONLY));
    char byte = 0;
    return get_errno(file ? read(file.get(), &byte, 1) : -1);
  });
}

BackgroundCall FaultFixture::start_write(const Path& path) {
  return start_call([path] { return try_write_file(path, "data"); });
}

Subprocess& FaultFixture::start_daemon(const std::string& name, const CommandLine& arguments,
                                       const CommandLine& prefix) {
  constexpr const char* kScript = R"(
exec >>"$1" 2>&1
shift
echo $$ >"$0.new" && mv "$0.new" "$0" && exec setpriv --pdeathsig KILL "$@"
)";
  const Path pid_path = get_directory() / "run" / (name + ".pid");
  std::filesystem::remove(pid_path);
  CommandLine options = {"--config", get_config_path()};
  Path command_pid_path = pid_path;
  if (name.starts_with("node-")) {
    command_pid_path.replace_filename("supervisor" + name.substr(name.find('-')) + ".pid");
    options.insert(options.end(), {"--pid-file", pid_path});
  }
  CommandLine command = {"sh", "-c", kScript, command_pid_path,
                         get_directory() / "log" / (name + ".log")};
  for (const CommandLine& part : {prefix, make_tandemfs_command(arguments), options}) {
    command.insert(command.end(), part.begin(), part.end());
  }
  Subprocess& daemon = daemons_.emplace_back(command);
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(pid_path); }));
  return daemon;
}

Subprocess& FaultFixture::start_node(size_t node, CommandLine options, const CommandLine& prefix) {
  std::filesystem::create_directory(get_mount(node));
  options.insert(options.begin(), {"mount", get_mount(node), "--id", std::to_string(node)});
  return start_daemon(fmt::format("node-{}", node), options, prefix);
}

bool FaultFixture::wait_for_log(const std::string& name, const std::string& text,
                                std::chrono::seconds timeout) const {
  return wait_until([&] { return read_log(name).find(text) != std::string::npos; }, timeout);
}

bool FaultFixture::wait_for_mount(size_t node, std::chrono::seconds timeout) const {
  return wait_for_log(fmt::format("node-{}", node), "is mounted on", timeout);
}

void FaultFixture::terminate_process(const std::string& name) {
  signal_process(name, SIGTERM);
  wait_for_process_exit(name);
}

void FaultFixture::kill_cluster() {
  if (!std::filesystem::exists(get_directory() / "run")) {
    return;
  }
  for (const std::string& name : list_process_names()) {
    // A supervisor can be between two node processes.
    const std::string target = find_supervisor_name(name).value_or(name);
    std::string command_line;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", get_process_id(target))),
                 command_line);
    if (command_line.find(get_directory()) != std::string::npos) {
      kill(get_process_id(target), SIGKILL);
    } else if (!command_line.empty()) {
      // The process has exited by itself, and an unrelated one has its id.
      std::filesystem::remove(get_directory() / "run" / (name + ".pid"));
    }
  }
  daemons_.clear();
  for (const std::string& name : list_process_names()) {
    wait_for_process_exit(name);
  }
  calls_.clear();
}

pid_t FaultFixture::get_process_id(const std::string& name) const {
  return std::stoi(read_file(get_directory() / "run" / (name + ".pid")));
}

uint64_t FaultFixture::get_memory_bytes(const std::string& name, const std::string& field) const {
  const std::string status = read_file(fmt::format("/proc/{}/status", get_process_id(name)));
  return std::stoull(status.substr(status.find(field + ":")).substr(field.size() + 1)) * kKibibyte;
}

size_t FaultFixture::query_coordinator() const {
  nlohmann::json coordinator;
  EXPECT_TRUE(wait_until([&] {
    coordinator = query_status().at("coordinator");
    return !coordinator.is_null();
  }));
  return coordinator;
}

ClusterConfig FaultFixture::read_cluster_config() const {
  return load_settings({.config_file = get_config_path()}).value().cluster;
}

std::string format_lock_servers_flag(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> addresses;
  std::ranges::transform(endpoints, std::back_inserter(addresses), &Endpoint::to_string);
  return fmt::format("--lock-servers={}", fmt::join(addresses, ","));
}

}  // namespace tandemfs
