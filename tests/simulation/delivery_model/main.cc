// Prints the rate and the latency of each second of a DeliveryModel.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/counter.h"
#include "simulation/delivery_model/delivery_model.h"

namespace tandemfs {
namespace {

double get_percentile_ms(const std::vector<Duration>& latencies, size_t percent) {
  const std::chrono::duration<double, std::milli> latency =
      latencies.empty() ? Duration() : latencies[(latencies.size() - 1) * percent / 100];
  return latency.count();
}

void print_latencies(std::string_view label, const std::vector<Duration>& latencies) {
  fmt::print("{:>6}  {:10}  {:6.1f}  {:6.1f}  {:6.1f}\n", label, latencies.size(),
             get_percentile_ms(latencies, 50), get_percentile_ms(latencies, 99),
             get_percentile_ms(latencies, 100));
}

void print_counters_per_delivery(const std::map<std::string, uint64_t>& initial_values,
                                 size_t delivery_count) {
  for (const auto& [name, value] : Counter::get_all_values()) {
    const auto initial = initial_values.find(name);
    const uint64_t count = value - (initial == initial_values.end() ? 0 : initial->second);
    if (count * 100 > delivery_count) {
      fmt::print("{:12.2f} {}\n", static_cast<double>(count) / static_cast<double>(delivery_count),
                 name);
    }
  }
}

void print_fault_effect(DeliveryModel& model, DeliveryModel::Fault fault) {
  using namespace std::chrono_literals;
  const std::vector<Duration> latencies =
      model.run_with_fault(fault, fault == DeliveryModel::Fault::kKill ? 4s : 12s);
  print_latencies("fault", latencies);
  fmt::print("{} deliveries took more than 25 ms\n",
             latencies.end() - std::ranges::upper_bound(latencies, 25ms));
}

int run_program(int argc, char** argv) {
  DeliveryModel::Options options;
  uint32_t duration_seconds = 15;
  uint32_t idle_seconds = 0;
  std::optional<uint32_t> listing_second;
  bool restarts_nodes = false;
  bool prints_counters = false;
  std::string fault;
  CLI::App app("Delivers mail in simulated time, with free CPU and bandwidth.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "The seed");
  app.add_option("--nodes", options.node_count, "Nodes")->check(CLI::Range(1U, kMaxNodeCount));
  app.add_option("--mounts-per-node", options.mounts_per_node, "Serial sections of each node")
      ->check(CLI::Range(1, 64));
  app.add_option("--threads", options.threads_per_mount, "Delivering threads for each mount")
      ->check(CLI::Range(1, 64));
  app.add_option("--round-trip", options.round_trip_us, "Microseconds between any two hosts");
  app.add_option("--array-packet", options.array_packet_us,
                 "Microseconds for each packet of the block server");
  app.add_option("--lock-packet", options.lock_packet_us, "The same for each lock server");
  app.add_option("--array-byte", options.array_byte_ns,
                 "Nanoseconds for each byte of the block server");
  app.add_option("--flush", options.flush_us, "Microseconds for a durable write");
  app.add_option("--request", options.request_us, "Microseconds between two FUSE requests");
  app.add_flag("--one-cpu", options.has_one_cpu, "A node's threads take turns for --request");
  app.add_option("--path-depth", options.path_depth,
                 "Directories that the kernel checks in each path; 0 for no path walks");
  auto* const names = app.add_option("--names", options.name_count,
                                     "Rename onto this many names; 0 for unique names");
  app.add_option("--race-percent", options.race_percent, "The share of renames that use --names")
      ->check(CLI::Range(0, 100));
  app.add_option("--readers", options.readers_per_node, "Threads of each node that read --names");
  app.add_option("--pollers", options.poller_count, "Threads in all that stat new/ in a loop");
  app.add_option("--listers", options.lister_count, "Threads in all that list new/ in a loop");
  app.add_option("--prefill", options.prefill_count, "Entries that the directory has at the start");
  app.add_option("--mailboxes", options.mailbox_count, "Maildirs, chosen by Zipf's law")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--consumers", options.consumers_per_node,
                 "Threads of each node that list, read and unlink the messages")
      ->excludes(names);
  app.add_flag("--move-to-cur", options.moves_to_cur, "Consumers rename each message first");
  app.add_option("--rate", options.rate, "Deliveries a second; 0 for a closed loop");
  app.add_option("--name-padding", options.name_padding_bytes, "Further bytes in each file name")
      ->check(CLI::Range(0, 192));
  app.add_flag("--change-name", options.changes_name, "Deliver under another name");
  using enum DeliveryModel::HostPart;
  const std::map<std::string, DeliveryModel::HostPart> host_parts = {{"none", kNone},
                                                                     {"common", kCommon},
                                                                     {"node", kOfNode},
                                                                     {"any", kOfAnyNode},
                                                                     {"random", kRandom}};
  app.add_option("--host-part", options.host_part, "The host name in the file names")
      ->transform(CLI::CheckedTransformer(host_parts));
  app.add_flag("--continuous", options.has_continuous_clocks, "The nodes trust their leases");
  app.add_flag("--link", options.uses_link, "Deliver by link and unlink")->excludes(names);
  app.add_option("--duration", duration_seconds, "Simulated seconds");
  app.add_option("--idle", idle_seconds, "Then pause for this many seconds, and run again");
  app.add_option("--list-after", listing_second, "List tmp/ after this many seconds of --idle");
  app.add_flag("--restart", restarts_nodes, "The nodes are unmounted for --idle");
  app.add_flag("--preload", options.uses_rename_ioctl, "Rename outside the serial section");
  app.add_flag("--no-coalescing", options.optimizations.disables_rename_coalescing,
               "Make every rename take its turn at the target's bucket");
  app.add_flag("--no-deferred-return", options.optimizations.disables_deferred_return,
               "Return each bucket at once, in packets of its own");
  app.add_option("--fault", fault, "Then kill one node, or stall it repeatedly")
      ->check(CLI::IsMember({"kill", "stall"}));
  app.add_flag("--counters", prints_counters, "Print the last second's counts a delivery");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  DeliveryModel model(options);
  fmt::print("second  deliveries  p50 ms  p99 ms  max ms\n");
  const uint32_t last_second = idle_seconds > 0 ? 2 * duration_seconds : duration_seconds;
  for (uint32_t second = 1; second <= last_second; ++second) {
    if (second == duration_seconds + 1) {
      const std::chrono::seconds duration(idle_seconds);
      const std::optional<std::chrono::seconds> listing_delay(listing_second);
      if (restarts_nodes) {
        model.restart_nodes(duration, listing_delay);
      } else {
        model.suspend_deliveries(duration, listing_delay);
      }
    }
    const auto counters = Counter::get_all_values();
    const std::vector<Duration> latencies = model.run_deliveries(std::chrono::seconds(1));
    print_latencies(std::to_string(second), latencies);
    if (const std::vector<Duration>& stats = model.get_stat_latencies(); !stats.empty()) {
      print_latencies("stats", stats);
    }
    if (prints_counters && second == last_second) {
      print_counters_per_delivery(counters, latencies.size());
    }
  }
  if (!fault.empty()) {
    print_fault_effect(model, fault == "kill" ? DeliveryModel::Fault::kKill
                                              : DeliveryModel::Fault::kRepeatedStall);
  }
  if (fault != "kill") {
    model.stop_and_verify();
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace tandemfs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the program with its message.
int main(int argc, char** argv) { return tandemfs::run_program(argc, argv); }
