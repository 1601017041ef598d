// Measures deliveries in simulated time, where only round trips and flushes have a cost. It shows
// what the protocol allows on a network, repeatably and without the machines.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "base/counter.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefillTaskCount = 64;
constexpr size_t kMaxVerifiedBodyCount = 256;

struct Options {
  uint64_t seed = 1;
  uint32_t node_count = 64;
  uint32_t mounts_per_node = 1;
  uint32_t threads_per_mount = 4;
  uint32_t round_trip_us = 3000;
  uint32_t flush_us = 1000;
  uint32_t request_us = 0;
  uint32_t name_count = 0;
  uint32_t race_percent = 100;
  uint32_t prefill_count = 0;
  uint32_t duration_seconds = 15;
  OptimizationOptions optimizations;
  bool prints_counters = false;
};

// The kernel holds the parent directory's lock through a create and through a rename.
struct Mount {
  Task<> lock() {
    const uint64_t ticket = next_ticket++;
    while (ticket != current_ticket) {
      co_await waiters.wait();
    }
  }
  void unlock() {
    ++current_ticket;
    waiters.notify_all();
  }

  uint64_t next_ticket = 0;
  uint64_t current_ticket = 0;
  WaitQueue waiters;
};

ClusterSettings make_cluster_settings(const Options& options) {
  const Duration one_way = std::chrono::microseconds(options.round_trip_us) / 2;
  return {.node_count = options.node_count,
          .lock_server_count = 3,
          .disk_bytes = 256 * kGibibyte,
          .format = {},
          .optimizations = options.optimizations,
          .flush_latency = std::chrono::microseconds(options.flush_us),
          .network_latency = {one_way * 9 / 10, one_way * 11 / 10, 0},
          .disk_latency = {10us, 50us, 0}};
}

std::string make_name(uint64_t id) {
  return fmt::format("1700000000.R{:016x}.mx.mail.example", id);
}

Bytes make_body(uint64_t id) {
  Bytes body;
  append_struct(body, id);
  body.resize(4 * kKibibyte, 'm');
  return body;
}

class DeliveryModel {
 public:
  explicit DeliveryModel(const Options& options)
      : options_(options),
        mounts_(size_t{options.node_count} * options.mounts_per_node),
        simulator_(options.seed),
        cluster_(simulator_, make_cluster_settings(options)) {}
  DeliveryModel(const DeliveryModel&) = delete;
  DeliveryModel& operator=(const DeliveryModel&) = delete;
  ~DeliveryModel() { simulator_.kill_all_processes(); }

  void run_model() {
    cluster_.start_all_processes();
    CHECK(simulator_.run_until([&] { return cluster_.are_all_nodes_mounted(); }));
    for (const char* name : {"tmp", "new"}) {
      cluster_.find_process({Role::kNode, 0})
          ->run(create_directory(cluster_.get_file_system(0), name));
    }
    for (size_t index = 0; index < kPrefillTaskCount; ++index) {
      ++running_task_count_;
      cluster_.spawn_client(0, prefill_directory(cluster_.get_file_system(0)));
    }
    wait_for_tasks();
    for (size_t index = 0; index < mounts_.size() * options_.threads_per_mount; ++index) {
      const size_t mount_index = index % mounts_.size();
      const uint32_t node = mount_index % options_.node_count;
      ++running_task_count_;
      cluster_.spawn_client(node,
                            deliver_messages(cluster_.get_file_system(node), mounts_[mount_index]));
    }
    std::map<std::string, uint64_t> counters;
    fmt::print("second  deliveries  p50 ms  p99 ms  max ms\n");
    for (uint32_t second = 1; second <= options_.duration_seconds; ++second) {
      counters = Counter::get_all_values();
      latencies_.clear();
      simulator_.run_for(1s);
      std::ranges::sort(latencies_);
      fmt::print("{:6}  {:10}  {:6.1f}  {:6.1f}  {:6.1f}\n", second, latencies_.size(),
                 get_percentile_ms(50), get_percentile_ms(99), get_percentile_ms(100));
    }
    if (options_.prints_counters) {
      print_counters_per_delivery(counters);
    }
    is_stopping_ = true;
    wait_for_tasks();
    const uint32_t reader = options_.node_count - 1;
    cluster_.find_process({Role::kNode, reader})
        ->run(verify_deliveries(cluster_.get_file_system(reader)));
  }

 private:
  void wait_for_tasks() {
    CHECK(simulator_.run_until([&] { return running_task_count_ == 0; }));
  }

  double get_percentile_ms(size_t percent) const {
    const std::chrono::duration<double, std::milli> latency =
        latencies_.empty() ? Duration() : latencies_[(latencies_.size() - 1) * percent / 100];
    return latency.count();
  }

  void print_counters_per_delivery(const std::map<std::string, uint64_t>& initial_values) const {
    for (const auto& [name, value] : Counter::get_all_values()) {
      const auto initial = initial_values.find(name);
      const uint64_t count = value - (initial == initial_values.end() ? 0 : initial->second);
      if (count * 100 > latencies_.size()) {
        fmt::print("{:12.2f} {}\n",
                   static_cast<double>(count) / static_cast<double>(latencies_.size()), name);
      }
    }
  }

  static Task<> create_directory(FileSystem& file_system, std::string name) {
    (co_await file_system.create({}, file_system.get_root(), name, {S_IFDIR | 0755})).value();
  }

  static Task<InodeId> open_directory(FileSystem& file_system, std::string name) {
    const auto found = co_await file_system.lookup({}, file_system.get_root(), name);
    co_return found.value().id;
  }

  static Task<std::vector<std::string>> list_names(FileSystem& file_system, InodeId directory) {
    const auto listing = file_system.open_listing(directory);
    std::vector<std::string> names;
    for (uint64_t cookie = 0;;) {
      const std::vector<ListedEntry> entries =
          (co_await listing->read_entries(cookie, 4096)).value();
      if (entries.empty()) {
        std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
        co_return names;
      }
      for (const ListedEntry& entry : entries) {
        names.push_back(entry.name);
      }
      cookie = entries.back().cookie;
    }
  }

  Task<> prefill_directory(FileSystem& file_system) {
    const InodeId delivered = co_await open_directory(file_system, "new");
    while (next_id_ < options_.prefill_count) {
      const std::string name = make_name(next_id_++);
      const auto file = co_await file_system.create({}, delivered, name, {S_IFREG | 0644});
      file_system.drop_references(file.value().id, 1);
    }
    --running_task_count_;
  }

  // The time from the reply to one FUSE request until the next request.
  Task<> wait_for_kernel() const {
    if (options_.request_us > 0) {
      co_await sleep_for(std::chrono::microseconds(options_.request_us));
    }
  }

  std::string choose_target_name(uint64_t id) {
    Random& random = simulator_.get_random();
    return options_.name_count > 0 && random.draw_below(100) < options_.race_percent
               ? fmt::format("name{}", random.draw_below(options_.name_count))
               : make_name(id);
  }

  Task<> deliver_messages(FileSystem& file_system, Mount& mount) {
    const InodeId temporary = co_await open_directory(file_system, "tmp");
    const InodeId delivered = co_await open_directory(file_system, "new");
    // The kernel keeps the dentry of a delivered file.
    std::optional<InodeId> previous_file;
    while (!is_stopping_) {
      const uint64_t id = next_id_++;
      const std::string name = make_name(id);
      const std::string target_name = choose_target_name(id);
      const Bytes body = make_body(id);
      const Instant start_time = get_time();
      co_await mount.lock();
      std::ignore = co_await file_system.lookup({}, temporary, name);
      co_await wait_for_kernel();
      const InodeId file =
          (co_await file_system.create({}, temporary, name, {S_IFREG | 0644})).value().id;
      mount.unlock();
      co_await wait_for_kernel();
      (co_await file_system.write({}, file, 0, body)).value();
      co_await wait_for_kernel();
      const Status sync_status = co_await file_system.sync(file);
      CHECK(sync_status.has_value());
      co_await mount.lock();
      co_await wait_for_kernel();
      file_system.drop_references((co_await file_system.lookup({}, temporary, name)).value().id, 1);
      co_await wait_for_kernel();
      const Result<Attributes> target = co_await file_system.lookup({}, delivered, target_name);
      if (previous_file) {
        file_system.drop_references(*previous_file, 1);
      }
      co_await wait_for_kernel();
      const uint64_t first_concurrent_index = rename_count_;
      (co_await file_system.rename({}, temporary, name, delivered, target_name,
                                   RenameMode::kReplace))
          .value();
      record_rename(target_name, id, first_concurrent_index);
      mount.unlock();
      if (target) {
        file_system.drop_references(target->id, 1);
      }
      previous_file = file;
      latencies_.push_back(get_time() - start_time);
    }
    --running_task_count_;
  }

  // A rename that returned before this one started can no longer hold the name.
  void record_rename(const std::string& name, uint64_t id, uint64_t first_concurrent_index) {
    std::map<uint64_t, uint64_t>& ids = possible_ids_[name];
    ids.erase(ids.begin(), ids.lower_bound(first_concurrent_index));
    ids[rename_count_++] = id;
  }

  Task<> verify_deliveries(FileSystem& file_system) {
    const InodeId temporary = co_await open_directory(file_system, "tmp");
    const InodeId delivered = co_await open_directory(file_system, "new");
    const std::vector<std::string> temporary_names = co_await list_names(file_system, temporary);
    CHECK(temporary_names.empty());
    const std::vector<std::string> names = co_await list_names(file_system, delivered);
    CHECK(names.size() == options_.prefill_count + possible_ids_.size());
    size_t found_count = 0;
    for (const std::string& name : names) {
      const auto ids = possible_ids_.find(name);
      if (ids != possible_ids_.end() && ++found_count <= kMaxVerifiedBodyCount) {
        const InodeId file = (co_await file_system.lookup({}, delivered, name)).value().id;
        const Bytes body = (co_await file_system.read(file, 0, kMebibyte)).value();
        CHECK(std::ranges::any_of(
            ids->second, [&](const auto& item) { return body == make_body(item.second); }));
      }
    }
    CHECK(found_count == possible_ids_.size());
  }

  const Options options_;
  std::vector<Mount> mounts_;
  Simulator simulator_;
  SimulatedCluster cluster_;
  uint64_t next_id_ = 0;
  uint64_t rename_count_ = 0;
  size_t running_task_count_ = 0;
  bool is_stopping_ = false;
  // For each delivered name, the messages that it may have, by the index of their rename's return.
  std::map<std::string, std::map<uint64_t, uint64_t>> possible_ids_;
  // Of the current second.
  std::vector<Duration> latencies_;
};

int run_program(int argc, char** argv) {
  Options options;
  CLI::App app("Delivers into one directory in simulated time, with free CPU and bandwidth.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "The seed");
  app.add_option("--nodes", options.node_count, "Nodes")->check(CLI::Range(1U, kMaxNodeCount));
  app.add_option("--mounts-per-node", options.mounts_per_node, "Serial sections of each node")
      ->check(CLI::Range(1, 64));
  app.add_option("--threads", options.threads_per_mount, "Delivering threads for each mount")
      ->check(CLI::Range(1, 64));
  app.add_option("--round-trip", options.round_trip_us, "Microseconds between any two hosts");
  app.add_option("--flush", options.flush_us, "Microseconds for a durable write");
  app.add_option("--request", options.request_us, "Microseconds between two FUSE requests");
  app.add_option("--names", options.name_count, "Rename onto this many names; 0 for unique names");
  app.add_option("--race-percent", options.race_percent, "The share of renames that use --names")
      ->check(CLI::Range(0, 100));
  app.add_option("--prefill", options.prefill_count, "Entries that the directory has at the start");
  app.add_option("--duration", options.duration_seconds, "Simulated seconds");
  app.add_flag("--no-absorption", options.optimizations.disables_rename_absorption,
               "Make every rename take its turn at the target's bucket");
  app.add_flag("--counters", options.prints_counters, "Print the last second's counts a delivery");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  DeliveryModel(options).run_model();
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace tandemfs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the program with its message.
int main(int argc, char** argv) { return tandemfs::run_program(argc, argv); }
