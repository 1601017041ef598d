#include "cluster/local_cluster.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <csignal>
#include <fstream>
#include <iostream>

namespace tandemfs {
namespace {

// Runs when the test closes the script's standard input or dies. If the test hangs on a mount
// instead, the timeout stops the cluster, which fails the pending system calls.
constexpr const char* kCleanupScript = R"(
timeout "${TANDEMFS_TEST_TIMEOUT:-$3}" cat >/dev/null
[ ! -d "$2/run" ] || "$1" cluster down "$2" || exit
[ -n "${TANDEMFS_TEST_KEEP_FILES+set}" ] || rm -rf --one-file-system "$2"
)";

constexpr size_t kPrintedLogBytes = 2000;

// Returns the state letter of proc(5), or 'X' for a process that no longer exists.
char read_process_state(pid_t process_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  const size_t name_end = line.rfind(')');
  return name_end == std::string::npos ? 'X' : line.at(name_end + 2);
}

// A child process closes the descriptors that it inherits, and each close waits for the daemon of
// its mount. This thread has a descriptor table of its own, so its children wait for no paused
// node.
boost::asio::thread_pool& get_isolated_thread() {
  static boost::asio::thread_pool& thread = *[] {
    auto* const pool = new boost::asio::thread_pool(1);
    post(*pool, boost::asio::use_future([] {
      close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE);
    })).get();
    return pool;
  }();
  return thread;
}

Path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "tandemfs-test-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  }
  chmod(path.c_str(), 0755);  // Tests also run as other users.
  return path;
}

}  // namespace

uint64_t select_size(uint64_t default_size, uint64_t full_size) {
  return std::getenv("TANDEMFS_TEST_FULL_SIZE") != nullptr ? full_size : default_size;
}

CommandLine make_tandemfs_command(CommandLine arguments) {
  arguments.insert(arguments.begin(), TANDEMFS_PROGRAM);
  return arguments;
}

ProcessResult run_checked_command(const CommandLine& command) {
  ProcessResult result = run_command(command);
  if (result.exit_code != 0) {
    throw std::runtime_error(fmt::format("`{}` exited with status {}:\n{:.4000}{:.4000}",
                                         fmt::join(command, " "), result.exit_code, result.output,
                                         result.error_output));
  }
  return result;
}

ClusterTest::ClusterTest()
    : directory_(create_temporary_directory()),
      cleanup_process_(std::make_unique<Subprocess>(
          CommandLine{"sh", "-c", kCleanupScript, "cleanup", TANDEMFS_PROGRAM, directory_,
                      std::to_string(select_size(300, 3600))})) {
  get_isolated_thread();  // Before the test opens a file.
}

void ClusterTest::TearDown() {
  if (std::filesystem::exists(get_image_path())) {
    EXPECT_NO_THROW(stop_cluster());
    const ProcessResult fsck = run_fsck();
    EXPECT_EQ(fsck.exit_code, 0) << fsck.output.substr(0, kPrintedLogBytes) << fsck.error_output;
    check_logs();
  }
  const ProcessResult cleanup = cleanup_process_->wait_for_exit();
  EXPECT_EQ(cleanup.exit_code, 0) << cleanup.error_output;
}

void ClusterTest::check_logs() const {
  const std::vector<std::string> names = list_names(directory_ / "log");
  for (const std::string& name : names) {
    const std::string log = read_file(directory_ / "log" / name);
    for (const char* marker : {"invariant violated", "Sanitizer", "terminate called"}) {
      EXPECT_EQ(log.find(marker), std::string::npos) << name << " contains " << marker;
    }
    // A supervisor replaces a node process that has crashed, so no call shows the crash.
    for (const int signal_number : {SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV}) {
      EXPECT_EQ(log.find(fmt::format("was killed by signal {}\n", signal_number)),
                std::string::npos)
          << name << " reports a crash with signal " << signal_number;
    }
  }
  if (HasFailure()) {
    for (const std::string& name : names) {
      const std::string log = read_file(directory_ / "log" / name);
      std::cerr << "--- end of " << (directory_ / "log" / name).string() << "\n"
                << log.substr(log.size() - std::min(log.size(), kPrintedLogBytes));
    }
  }
}

void ClusterTest::start_cluster(const ClusterShape& shape) {
  shape_ = shape;
  CommandLine command = make_tandemfs_command(
      {"cluster", "up", directory_, "--nodes", std::to_string(shape.node_count), "--lock-servers",
       std::to_string(shape.lock_server_count), "--size", shape.volume_size, "--mounts-per-node",
       std::to_string(shape.mounts_per_node)});
  if (shape.serves_rename_ioctl) {
    command.emplace_back("--rename-ioctl=on");
  }
  if (shape.buffers_writes) {
    command.emplace_back("--buffered-writes=on");
  }
  if (!shape.lease.empty()) {
    command.push_back("--lease=" + shape.lease);
  }
  if (!shape.clock_mode.empty()) {
    command.push_back("--clock-mode=" + shape.clock_mode);
  } else if (!exists(get_config_path())) {
    // A deployment's default. Without a configuration file, `cluster up` selects "continuous".
    command.emplace_back("--clock-mode=stoppable");
  }
  run_checked_command(command);
}

void ClusterTest::restart_processes() {
  run_checked_command(make_tandemfs_command({"cluster", "up", directory_}));
}

void ClusterTest::stop_cluster() {
  for (const std::string& name : list_process_names()) {
    EXPECT_TRUE(is_process_running(name)) << name << " has exited by itself";
  }
  run_checked_command(make_tandemfs_command({"cluster", "down", directory_}));
}

std::vector<std::string> ClusterTest::list_process_names() const {
  std::vector<std::string> names;
  for (const Path name : list_names(directory_ / "run")) {
    if (name.extension() == ".pid" && !name.native().starts_with("supervisor-") &&
        !ended_process_ids_.contains(read_process_id(name.stem()))) {
      names.push_back(name.stem());
    }
  }
  return names;
}

pid_t ClusterTest::read_process_id(const std::string& name) const {
  return std::stoi(read_file(directory_ / "run" / (name + ".pid")));
}

std::optional<std::string> ClusterTest::find_supervisor_name(const std::string& name) const {
  const std::string supervisor = "supervisor-" + name.substr(name.find('-') + 1);
  return name.starts_with("node-") && exists(directory_ / "run" / (supervisor + ".pid"))
             ? std::optional(supervisor)
             : std::nullopt;
}

bool ClusterTest::is_process_running(const std::string& name) const {
  const char state = read_process_state(read_process_id(name));
  return state != 'X' && state != 'Z';
}

void ClusterTest::signal_process(const std::string& name, int signal_number) {
  // The kernel kills a node's process with its supervisor.
  const std::string target =
      signal_number == SIGKILL ? find_supervisor_name(name).value_or(name) : name;
  if (!is_process_running(target) || kill(read_process_id(target), signal_number) != 0) {
    throw std::runtime_error(fmt::format("cannot send signal {} to {}", signal_number, name));
  }
}

void ClusterTest::wait_for_process_exit(const std::string& name) {
  // The main thread is a zombie while other threads still hold the process's files and locks.
  const Path threads = fmt::format("/proc/{}/task", read_process_id(name));
  EXPECT_TRUE(wait_until([&] {
    struct stat status{};
    constexpr nlink_t kLinkCountWithOneThread = 3;
    return !is_process_running(name) &&
           (stat(threads.c_str(), &status) != 0 || status.st_nlink <= kLinkCountWithOneThread);
  })) << name
      << " is running";
  ended_process_ids_.insert(read_process_id(name));
  if (const auto supervisor = find_supervisor_name(name)) {
    wait_for_process_exit(*supervisor);
  }
}

void ClusterTest::crash_node_process(const std::string& name, int signal_number) {
  const pid_t process_id = read_process_id(name);
  ASSERT_EQ(kill(process_id, signal_number), 0);
  ASSERT_TRUE(wait_until([&] { return read_process_id(name) != process_id; }));
}

void ClusterTest::kill_processes(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    signal_process(name, SIGKILL);
  }
  for (const std::string& name : names) {
    wait_for_process_exit(name);
  }
}

void ClusterTest::pause_process(const std::string& name) {
  signal_process(name, SIGSTOP);
  EXPECT_TRUE(wait_until([&] { return read_process_state(read_process_id(name)) == 'T'; }));
}

std::string ClusterTest::read_log(const std::string& name) const {
  return read_file(directory_ / "log" / (name + ".log"));
}

uint64_t ClusterTest::query_counter(const std::string& name, const std::string& counter) {
  const size_t previous_bytes = read_log(name).size();
  signal_process(name, SIGUSR1);
  std::string text;
  EXPECT_TRUE(wait_until([&] {
    text = read_log(name).substr(previous_bytes);
    return text.find("counters:") != std::string::npos && text.ends_with('\n');
  }));
  const size_t position = text.find(" " + counter + "=");
  return position == std::string::npos ? 0
                                       : std::stoull(text.substr(position + counter.size() + 2));
}

nlohmann::json ClusterTest::query_status() const {
  const auto run_status = [this] {
    return run_command(make_tandemfs_command({"status", "--json", "--config", get_config_path()}));
  };
  const ProcessResult result =
      post(get_isolated_thread(), boost::asio::use_future(run_status)).get();
  if (result.output.empty()) {
    throw std::runtime_error("status printed no report: " + result.error_output);
  }
  nlohmann::json report = nlohmann::json::parse(result.output);
  EXPECT_EQ(result.exit_code, report["problems"].empty() ? 0 : 1) << result.error_output;
  return report;
}

bool ClusterTest::wait_until_node_is_absent(size_t node) const {
  return wait_until([&] {
    const nlohmann::json nodes = query_status().at("nodes");
    return std::ranges::none_of(
        nodes, [&](const nlohmann::json& entry) { return entry.at("id") == node; });
  });
}

CommandLine ClusterTest::make_bench_command(const CommandLine& options) const {
  std::string mounts = get_mount(0);
  for (size_t node = 1; node < shape_.node_count; ++node) {
    mounts += "," + get_mount(node).string();
  }
  CommandLine command = make_tandemfs_command({"bench", "--json", "--quiet", "--mounts", mounts});
  command.insert(command.end(), options.begin(), options.end());
  return command;
}

nlohmann::json ClusterTest::check_bench_result(const ProcessResult& result) {
  EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
  return nlohmann::json::parse(result.output);
}

nlohmann::json ClusterTest::run_bench(const CommandLine& options) const {
  return check_bench_result(run_command(make_bench_command(options)));
}

ProcessResult ClusterTest::run_fsck() const {
  return run_command(make_tandemfs_command({"fsck", get_image_path()}));
}

}  // namespace tandemfs
