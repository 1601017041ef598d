#include "guest/guest_node.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <iostream>

#include "cli/settings.h"

namespace tandemfs {
namespace {

// Covers the download of the kernel and an emulated boot.
constexpr std::chrono::seconds kTimeout(240);

// QEMU's user-mode network forwards this address to the host's loopback interface.
std::string get_address_in_guest(const Endpoint& endpoint) {
  return fmt::format("10.0.2.2:{}", endpoint.port);
}

// `mount_command` receives the mount point as its last argument.
CommandLine make_guest_command(const Path& directory, const CommandLine& qemu_arguments,
                               const std::vector<CommandLine>& mount_command) {
  const auto make_socket_option = [&](const char* name) {
    return fmt::format("unix:{},server=on,wait=off", (directory / name).string());
  };
  const Path scripts = TANDEMFS_GUEST_DIRECTORY;
  std::vector<CommandLine> parts = {
      // The script's exit trap then kills QEMU if the test dies.
      {"setpriv", "--pdeathsig", "TERM", scripts / "run-command", "6.1"},
      {"-pidfile", directory / "qemu.pid"},
      {"-qmp", make_socket_option("monitor"), "-serial", make_socket_option("serial")},
      {"-netdev", "user,id=host,ipv6=off", "-device", "virtio-net,netdev=host,id=nic,romfile="},
      qemu_arguments,
      {"--", "python3", scripts / "read_on_request.py"}};
  parts.insert(parts.end(), mount_command.begin(), mount_command.end());
  CommandLine command;
  for (const CommandLine& part : parts) {
    command.insert(command.end(), part.begin(), part.end());
  }
  return command;
}

CommandLine make_node_command(const Path& directory, const Path& config_path, uint32_t node_id) {
  const Settings settings = load_settings({.config_file = config_path}).value();
  std::vector<std::string> lock_servers;
  std::ranges::transform(settings.cluster.lock_servers, std::back_inserter(lock_servers),
                         get_address_in_guest);
  return make_guest_command(
      directory,
      {"-virtfs", "local,mount_tag=cluster,readonly=on,security_model=none,multidevs=remap,path=" +
                      config_path.parent_path().string()},
      {{"sh", "-c", R"(mount --mkdir -t 9p -o trans=virtio cluster /run/cluster && exec "$@")",
        "sh"},
       make_tandemfs_command({"mount", "--id", std::to_string(node_id)}),
       {"--config", "/run/cluster" / config_path.filename()},
       {"--block-server", get_address_in_guest(settings.cluster.block_server)},
       {"--lock-servers", fmt::to_string(fmt::join(lock_servers, ","))}});
}

CommandLine make_cluster_command(const Path& directory, const Path& disk_path,
                                 bool accepts_standby) {
  // The lease is long enough for emulated servers on a busy host. The guest's clock is stopped
  // while the rest of its cluster runs on.
  constexpr const char* kScript = R"(
mkdir /var/tmp/cluster
cd /var/tmp/cluster
ln -s /dev/vdb disk.img
echo "$1" >cluster.toml
"$0" cluster up . --nodes 1 --lock-servers 1 --lease 10s --clock-mode stoppable
mount --bind mnt/0 "$2"
exec sleep infinity)";
  return make_guest_command(
      directory, {"-drive", "format=raw,if=virtio,file.locking=off,file=" + disk_path.string()},
      {{"sh", "-e", "-c", kScript},
       make_tandemfs_command(
           {accepts_standby ? "block_server = ['127.0.0.1:7000', '127.0.0.1:7001']" : ""})});
}

void connect_when_listening(auto& connection, const Path& path) {
  if (!wait_until(
          [&] {
            connection.close();
            connection.clear();
            connection.connect(boost::asio::local::stream_protocol::endpoint(path.string()));
            return connection.good();
          },
          kTimeout)) {
    throw std::runtime_error("QEMU does not listen on " + path.string());
  }
}

std::string receive_line(auto& connection) {
  connection.expires_after(kTimeout);
  std::string line;
  if (!std::getline(connection, line)) {
    throw std::runtime_error("no answer from the guest: " + connection.error().message());
  }
  return line;
}

}  // namespace

GuestNode::GuestNode(const Path& directory, const Path& config_path, uint32_t node_id)
    : directory_(directory), script_(make_node_command(directory, config_path, node_id)) {}

GuestNode::GuestNode(const Path& directory, const Path& disk_path, bool accepts_standby)
    : directory_(directory), script_(make_cluster_command(directory, disk_path, accepts_standby)) {}

GuestNode::~GuestNode() {
  script_.send_signal(SIGTERM);
  const ProcessResult result = script_.wait_for_exit();
  if (testing::Test::HasFailure()) {
    std::cerr << "--- output of the guest\n" << result.output << result.error_output;
  }
}

void GuestNode::wait_for_mount() {
  connect_when_listening(monitor_, directory_ / "monitor");
  connect_when_listening(serial_port_, directory_ / "serial");
  run_monitor_command("qmp_capabilities", nlohmann::json::object());
  const pid_t process_id = std::stoi(read_file(directory_ / "qemu.pid"));
  qemu_process_ = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  receive_line(serial_port_);
}

// QEMU's stop command also stops the guest's clocks. SIGSTOP leaves them following the host's.
void GuestNode::stop_machine(Clock clock) {
  if (clock == Clock::kFrozen) {
    run_monitor_command("stop", nlohmann::json::object());
  } else {
    send_signal(SIGSTOP);
  }
}

void GuestNode::resume_machine() {
  send_signal(SIGCONT);
  run_monitor_command("cont", nlohmann::json::object());
}

bool GuestNode::has_exited() const {
  pollfd event{qemu_process_.get(), POLLIN, 0};
  return poll(&event, 1, 0) == 1;
}

void GuestNode::set_network_link(bool is_up) {
  run_monitor_command("set_link", {{"name", "nic"}, {"up", is_up}});
}

void GuestNode::request_reads() { serial_port_ << '\n' << std::flush; }

nlohmann::json GuestNode::receive_read_results() {
  return nlohmann::json::parse(receive_line(serial_port_));
}

void GuestNode::run_monitor_command(const std::string& name, const nlohmann::json& arguments) {
  monitor_ << nlohmann::json{{"execute", name}, {"arguments", arguments}}.dump() << std::flush;
  nlohmann::json message;
  while (!message.contains("return")) {
    message = nlohmann::json::parse(receive_line(monitor_));
    if (message.contains("error")) {
      throw std::runtime_error(fmt::format("QMP command {} failed: {}", name, message.dump()));
    }
  }
}

void GuestNode::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, qemu_process_.get(), signal_number, nullptr, 0) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot signal QEMU");
  }
}

}  // namespace tandemfs
