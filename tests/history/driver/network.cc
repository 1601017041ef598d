#include "history/driver/network.h"

#include <fmt/format.h>
#include <sched.h>

#include <boost/algorithm/string.hpp>
#include <future>
#include <list>

#include "bench/posix.h"
#include "history/driver/process.h"

namespace tandemfs::history {
namespace {

Result<int> create_namespace() {
  // unshare affects only the calling thread, which ends here.
  const auto enter_namespace = []() -> Result<int> {
    TRY(bench::check_call(::unshare(CLONE_NEWNET), "unshare", "CLONE_NEWNET"));
    const int descriptor = ::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
    TRY(bench::check_call(descriptor, "open", "/proc/thread-self/ns/net"));
    return descriptor;
  };
  return std::async(std::launch::async, enter_namespace).get();
}

}  // namespace

Result<std::unique_ptr<PrivateNetwork>> PrivateNetwork::create(const std::vector<Target>& hosts,
                                                               const std::string& log_path) {
  auto network = std::make_unique<PrivateNetwork>();
  network->log_path_ = log_path;
  network->bridge_namespace_ = TRY(create_namespace());
  TRY(network->run_command_line(network->bridge_namespace_,
                                "ip link add name bridge0 up type bridge"));
  for (const Target host : hosts) {
    TRY(network->add_host(host));
  }
  return network;
}

PrivateNetwork::~PrivateNetwork() {
  for (const auto& [host, descriptor] : namespaces_) {
    ::close(descriptor);
  }
  ::close(bridge_namespace_);
}

std::string PrivateNetwork::get_address(Target host) {
  return fmt::format("10.0.{}.{}", static_cast<int>(host.role), host.id + 1);
}

Status PrivateNetwork::run_command_line(int network_namespace,
                                        const std::string& command_line) const {
  Command command{{}, log_path_, network_namespace};
  boost::algorithm::split(command.arguments, command_line, boost::algorithm::is_space());
  return run_command(command);
}

Status PrivateNetwork::add_host(Target host) {
  const int descriptor = TRY(create_namespace());
  namespaces_[host] = descriptor;
  TRY(run_command_line(
      bridge_namespace_,
      fmt::format("ip link add name {} master bridge0 up type veth peer name eth0 netns "
                  "/proc/{}/fd/{}",
                  format_target(host), ::getpid(), descriptor)));
  TRY(run_command_line(descriptor,
                       fmt::format("ip address add {}/16 dev eth0", get_address(host))));
  TRY(run_command_line(descriptor, "ip link set dev eth0 up"));
  TRY(run_command_line(descriptor, "ip link set dev lo up"));
  return run_command({{"nft",
                       "add table ip faults; "
                       "add chain ip faults input { type filter hook input priority 0; }"},
                      log_path_,
                      descriptor});
}

Status PrivateNetwork::block_links(const std::vector<Link>& links) {
  blocked_links_.insert(links.begin(), links.end());
  return update_filters(links);
}

Status PrivateNetwork::unblock_links(const std::vector<Link>& links) {
  for (const Link& link : links) {
    blocked_links_.extract(link);
  }
  return update_filters(links);
}

Status PrivateNetwork::limit_bandwidth(Target host, uint32_t kilobits_per_second) const {
  const auto format_command = [&](const std::string& device) {
    return kilobits_per_second == 0
               ? fmt::format("tc qdisc delete dev {} root", device)
               : fmt::format("tc qdisc add dev {} root tbf rate {}kbit burst 4k latency 2s", device,
                             kilobits_per_second);
  };
  TRY(run_command_line(bridge_namespace_, format_command(format_target(host))));
  return run_command_line(get_namespace(host), format_command("eth0"));
}

Status PrivateNetwork::update_filters(const std::vector<Link>& changed_links) const {
  std::map<Target, std::string> scripts;
  for (const auto& [sender, receiver] : changed_links) {
    scripts[receiver] = "flush chain ip faults input";
  }
  for (const auto& [sender, receiver] : blocked_links_) {
    if (scripts.contains(receiver)) {
      scripts[receiver] +=
          fmt::format("; add rule ip faults input ip saddr {} drop", get_address(sender));
    }
  }
  std::list<Process> processes;
  for (const auto& [receiver, script] : scripts) {
    processes.emplace_back(Command{{"nft", script}, log_path_, get_namespace(receiver)});
  }
  for (Process& process : processes) {
    TRY(process.wait_for_success(60 * kSecond));
  }
  return {};
}

}  // namespace tandemfs::history
