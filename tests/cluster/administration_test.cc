// What an operator does to a running cluster: watching it, restarting its parts, and growing it.

#include <fmt/format.h>
#include <sys/file.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <regex>
#include <sstream>
#include <thread>

#include "cluster/health_checks.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::Not;

constexpr size_t kNodeCount = 3;

// Delivers from each mount into one directory. Any error fails the test.
class DeliveryLoad {
 public:
  DeliveryLoad(const Path& mounts, const Path& directory) {
    std::filesystem::create_directories(mounts / "0" / directory);
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads_.emplace_back([=, this](const std::stop_token& stop_token) {
        deliver_messages(stop_token, node, mounts / std::to_string(node) / directory);
      });
    }
  }

  // The node's mount is not used while the returned lock is held.
  std::unique_lock<std::mutex> drain_node(size_t node) {
    nodes_[node].is_draining = true;
    std::unique_lock lock(nodes_[node].mutex);
    nodes_[node].is_draining = false;
    return lock;
  }

  void wait_for_deliveries(size_t node) {
    const uint64_t expected_count = nodes_[node].delivery_count + 20;
    ASSERT_TRUE(wait_until([&] { return nodes_[node].delivery_count >= expected_count; }))
        << "node " << node << " makes no progress";
  }

  // Stops the load, and expects every acknowledged message in `directory`.
  void stop_and_verify(const Path& directory) {
    threads_.clear();
    for (size_t node = 0; node < kNodeCount; ++node) {
      for (uint64_t index = 0; index < nodes_[node].delivery_count; ++index) {
        const std::string name = fmt::format("{}.{}", node, index);
        ASSERT_EQ(read_file(directory / name), name);
      }
    }
  }

 private:
  struct Node {
    std::mutex mutex;
    std::atomic<bool> is_draining = false;
    std::atomic<uint64_t> delivery_count = 0;
  };

  void deliver_messages(const std::stop_token& stop_token, size_t node, const Path& directory) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(nodes_[node].is_draining ? 10 : 1));
      const std::lock_guard lock(nodes_[node].mutex);
      const std::string name = fmt::format("{}.{}", node, nodes_[node].delivery_count.load());
      ASSERT_EQ(try_write_file(directory / (name + ".tmp"), name), 0);
      ASSERT_EQ(try_rename(directory / (name + ".tmp"), directory / name), 0);
      ++nodes_[node].delivery_count;
    }
  }

  std::array<Node, kNodeCount> nodes_;
  std::vector<std::jthread> threads_;
};

class AdministrationTest : public ClusterTest {
 protected:
  void start_cluster_with(const CommandLine& options, const std::string& volume_size = "64G") {
    CommandLine command =
        make_tandemfs_command({"cluster", "up", get_directory(), "--size", volume_size, "--nodes",
                               std::to_string(kNodeCount), "--clock-mode=stoppable"});
    command.insert(command.end(), options.begin(), options.end());
    run_checked_command(command);
    start_cluster({.node_count = kNodeCount, .volume_size = volume_size});
  }

  ProcessResult run_with_config(CommandLine arguments) const {
    arguments.insert(arguments.end(), {"--config", get_config_path()});
    return run_command(make_tandemfs_command(arguments));
  }

  void terminate_process(const std::string& name) {
    signal_process(name, SIGTERM);
    wait_for_process_exit(name);
  }

  void expect_no_failure_handling() const {
    for (const std::string& name : list_process_names()) {
      for (const char* text : {"fencing node", "rejoins", "drops lock server", "could not hand"}) {
        EXPECT_THAT(read_log(name), Not(HasSubstr(text))) << name;
      }
    }
    EXPECT_TRUE(wait_for_healthy_status(get_config_path()).at("recoveries").empty());
  }

  uint16_t get_metrics_port(const std::string& name) const {
    const std::string log = read_log(name);
    std::smatch match;
    EXPECT_TRUE(std::regex_search(log, match, std::regex(R"(http://127\.0\.0\.1:(\d+)/metrics)")));
    return std::stoi(match.str(1));
  }

  // Returns the value of each sample, by its name and labels.
  std::map<std::string, double> scrape_metrics(const std::string& name) const {
    boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(get_metrics_port(name)));
    stream << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
    std::map<std::string, double> samples;
    for (std::string line; std::getline(stream, line);) {
      if (line.starts_with("tandemfs_")) {
        const size_t separator = line.rfind(' ');
        EXPECT_TRUE(
            samples.emplace(line.substr(0, separator), std::stod(line.substr(separator))).second)
            << line;
      }
    }
    return samples;
  }

  uint64_t get_allocated_image_bytes() const {
    return get_status(get_image_path()).st_blocks * kSectorBytes;
  }
};

TEST_F(AdministrationTest, StatusShowsLeasesSpaceAndTheContendedDirectory) {
  start_cluster_with({});
  const std::string directory = "mail/line\nbreak";
  DeliveryLoad load(get_directory() / "mnt", directory);
  load.wait_for_deliveries(0);
  Json status;
  ASSERT_TRUE(wait_until([&] {
    status = wait_for_healthy_status(get_config_path());
    const Json& locks = status.at("contended_locks");
    return !locks.empty() && locks.front().value("path", "") == "/" + directory &&
           std::ranges::all_of(status.at("nodes"),
                               [](const Json& node) { return node.value("lease_ms", 0) > 0; });
  })) << status;
  EXPECT_EQ(status.at("nodes").size(), kNodeCount);
  EXPECT_THAT(status.at("nodes").front().at("address").get<std::string>(), HasSubstr("127.0.0.1"));
  EXPECT_EQ(status.at("space").at("total_bytes"), std::filesystem::space(get_mount(0)).capacity);
  EXPECT_LT(status.at("space").at("free_bytes"), status.at("space").at("total_bytes"));
  EXPECT_TRUE(wait_until([&] {
    return run_with_config({"status"}).output.find(R"("/mail/line\nbreak")") != std::string::npos;
  }));
}

TEST_F(AdministrationTest, StatusAndTheAvailabilityMetricFollowAnOutage) {
  start_cluster_with({});
  const auto wait_for_availability = [&](bool is_available) {
    return wait_until([&] {
      const bool is_reported =
          std::ranges::any_of(list_process_names(), [&](const std::string& name) {
            return name.starts_with("lock-") &&
                   scrape_metrics(name)["tandemfs_membership_is_cluster_available"] > 0;
          });
      return is_reported == is_available &&
             run_with_config({"status"}).exit_code == (is_available ? 0 : 1);
    });
  };
  ASSERT_TRUE(wait_for_availability(true));
  kill_processes({"block"});
  EXPECT_TRUE(wait_for_availability(false));
  const ProcessResult result = run_with_config({"status"});
  EXPECT_THAT(result.output, HasSubstr("lock servers"));
  EXPECT_THAT(result.error_output, HasSubstr("the coordinator's lease"));
  EXPECT_THAT(result.error_output, HasSubstr("the volume is unavailable"));
  restart_processes();
  EXPECT_TRUE(wait_for_availability(true));

  // No node is left to replay the journals.
  std::vector<std::string> nodes = list_process_names();
  std::erase_if(nodes, [](const std::string& name) { return !name.starts_with("node-"); });
  kill_processes(nodes);
  EXPECT_TRUE(wait_for_availability(false));
  restart_processes();
  EXPECT_TRUE(wait_for_availability(true));
}

TEST_F(AdministrationTest, StatusAndLogSayWhoWasFencedAndWhy) {
  start_cluster_with({});
  kill_processes({"node-1"});
  ASSERT_TRUE(wait_until_node_is_absent(1));
  Json recovery;
  ASSERT_TRUE(wait_until([&] {
    const Json recoveries = query_status().at("recoveries");
    const auto found =
        std::ranges::find_if(recoveries, [](const Json& entry) { return entry.at("node") == 1; });
    recovery = found == recoveries.end() ? Json::object() : *found;
    return recovery.contains("duration_ms");
  }));
  const auto reason = recovery.at("reason").get<std::string>();
  EXPECT_THAT(reason, HasSubstr("no heartbeat within its lease"));
  EXPECT_THAT(read_log("lock-" + recovery.at("coordinator").dump()),
              HasSubstr(fmt::format("fencing node 1 (generation {}): {}",
                                    recovery.at("generation").dump(), reason)));
  stop_cluster();
  restart_processes();
  EXPECT_THAT(run_with_config({"status"}).output, HasSubstr(reason));

  kill_processes({"block"});
  EXPECT_TRUE(query_status().contains("volume_error"));
  restart_processes();
}

TEST_F(AdministrationTest, MetricsCountTheWorkOfEachRole) {
  start_cluster_with({"--flush-latency", "2ms"});
  constexpr int kRenameCount = 20;
  for (int index = 0; index < kRenameCount; ++index) {
    write_file(get_mount(0) / "temporary", "message");
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "delivered"), 0);
    ASSERT_EQ(read_file(get_mount(1) / "delivered"), "message");
  }
  const auto node = scrape_metrics("node-0");
  EXPECT_EQ(node.at(R"(tandemfs_fs_operation_seconds_count{operation="rename"})"), kRenameCount);
  EXPECT_GE(node.at("tandemfs_journal_write_seconds_count"), kRenameCount);
  EXPECT_EQ(node.at(R"(tandemfs_journal_write_seconds_bucket{le="0.001024"})"), 0);
  EXPECT_GE(node.at("tandemfs_journal_write_seconds_sum"), kRenameCount * 0.002);
  EXPECT_GT(node.at("tandemfs_lock_client_wait_seconds_count"), 0);
  EXPECT_GT(node.at("tandemfs_fuse_requests_total"), kRenameCount);
  EXPECT_EQ(node.at("tandemfs_node_is_admitted"), 1);
  EXPECT_GE(
      scrape_metrics("block").at(
          R"(tandemfs_block_server_request_seconds_count{operation="durable_write_or_flush"})"),
      kRenameCount);
  double queued_request_count = 0;
  for (const char* name : {"lock-0", "lock-1", "lock-2"}) {
    auto server = scrape_metrics(name);
    EXPECT_EQ(server.at("tandemfs_membership_active_nodes"), kNodeCount);
    queued_request_count += server["tandemfs_lock_server_queue_seconds_count"];
  }
  EXPECT_GT(queued_request_count, 0);
}

// The shell locks its pid file as a node without a supervisor does.
TEST_F(AdministrationTest, ClusterDownStopsANodeWithoutASupervisor) {
  const Path pid_path = get_directory() / "run/node-0.pid";
  create_directories(pid_path.parent_path());
  write_file(pid_path, "");
  Subprocess node({"sh", "-c", R"(exec 9>>"$0"; flock 9; echo $$ >&9; exec sleep 60)", pid_path});
  ASSERT_TRUE(wait_until([&] { return !read_file(pid_path).empty(); }));
  const FileDescriptor pid_file = open_file(pid_path, O_RDONLY);
  stop_cluster();
  EXPECT_EQ(get_errno(flock(pid_file.get(), LOCK_SH | LOCK_NB)), 0);
}

TEST_F(AdministrationTest, ClusterUpRefusesPathsThatItWouldIgnore) {
  create_directories(get_directory());
  const Path config_path = get_directory() / "cluster.toml";
  for (const std::string line : {R"(image = "volume.img")", R"(mount_points = ["/srv/mail"])"}) {
    write_file(config_path, line);
    const ProcessResult result =
        run_command(make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "1"}));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr("remove " + line.substr(0, line.find(' '))));
    EXPECT_EQ(read_file(config_path), line);
    EXPECT_FALSE(exists(get_image_path()));
    stop_cluster();
  }
}

TEST_F(AdministrationTest, ConfiguredMetricsAddressThatIsInUseIsAnError) {
  start_cluster_with({"--metrics-address", "127.0.0.1:0"});
  const uint16_t used_port = get_metrics_port("block");
  terminate_process("lock-2");
  const ProcessResult result = run_with_config({"lock-server", "--id", "2", "--metrics-address",
                                                fmt::format("127.0.0.1:{}", used_port - 12)});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, HasSubstr(fmt::format("metrics on 127.0.0.1:{}", used_port)));
}

// Any wait for a lease would outlast the test.
TEST_F(AdministrationTest, EveryNodeAndLockServerRestartsUnderLoadWithoutALeaseWait) {
  start_cluster_with({"--lease", "600s"});
  DeliveryLoad load(get_directory() / "mnt", "mail");
  const auto restart_lock_server = [&](size_t id) {
    terminate_process(fmt::format("lock-{}", id));
    EXPECT_NE(query_status().at("coordinator"), id);
    load.wait_for_deliveries(0);
    wait_for_healthy_status(get_config_path());
    restart_processes();
    ASSERT_TRUE(
        wait_until([&] { return query_status().at("lock_servers").at(id).at("state") == "live"; }));
  };
  for (size_t index = 0; index < kNodeCount; ++index) {
    restart_lock_server(wait_for_healthy_status(get_config_path()).at("coordinator"));
    restart_lock_server(index);
    {
      const auto drained = load.drain_node(index);
      terminate_process(fmt::format("node-{}", index));
      load.wait_for_deliveries((index + 1) % kNodeCount);
      restart_processes();
    }
    load.wait_for_deliveries(index);
  }
  run_checked_command(make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "4"}));
  load.stop_and_verify(get_mount(3) / "mail");
  expect_no_failure_handling();
}

TEST_F(AdministrationTest, VolumeGrowsUnderLoadAndSurvivesACrash) {
  start_cluster_with({"--lease", "10s"}, "64M");
  DeliveryLoad load(get_directory() / "mnt", "mail");
  load.wait_for_deliveries(0);
  EXPECT_THAT(run_with_config({"grow", "--size", "32M"}).error_output, HasSubstr("cannot shrink"));
  EXPECT_THAT(run_with_config({"grow", "--size", "1T"}).error_output, HasSubstr("allows at most"));
  const ProcessResult result = run_with_config({"grow", "--size", "1G"});
  ASSERT_EQ(result.exit_code, 0) << result.error_output;
  EXPECT_GT(std::filesystem::space(get_mount(2)).capacity, 900 * kMebibyte);
  const std::string data = generate_data(80 * kMebibyte, 1);
  write_file(get_mount(1) / "temporary", data);
  ASSERT_EQ(try_rename(get_mount(1) / "temporary", get_mount(1) / "large"), 0);
  expect_no_failure_handling();

  kill_processes({"block"});  // The intent log has records beyond the size in its header.
  restart_processes();
  load.wait_for_deliveries(0);
  load.stop_and_verify(get_mount(0) / "mail");
  EXPECT_TRUE(read_file(get_mount(2) / "large") == data);
}

TEST_F(AdministrationTest, RemovingAFileShrinksTheImage) {
  start_cluster_with({"--discard-delay", "200ms"});
  const std::string data = generate_data(32 * kMebibyte, 1);
  for (const char* name : {"removed", "kept"}) {
    write_file(get_mount(0) / "temporary", data);
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
  }
  const uint64_t initial_bytes = get_allocated_image_bytes();
  std::filesystem::remove(get_mount(1) / "removed");
  EXPECT_TRUE(wait_until([&] {
    return get_allocated_image_bytes() < initial_bytes - 28 * kMebibyte;
  })) << initial_bytes
      << " bytes before, " << get_allocated_image_bytes() << " after";
  EXPECT_TRUE(read_file(get_mount(2) / "kept") == data);
}

TEST_F(AdministrationTest, DurabilitySettingsReachTheBlockServer) {
  const Path log_path = get_image_path().string() + ".log";
  start_cluster_with({"--durability-mode", "intent_log", "--log-size", "24M"});
  EXPECT_EQ(std::filesystem::file_size(log_path), 24 * kMebibyte);
  stop_cluster();
  start_cluster_with({"--durability-mode", "group_sync"});
  EXPECT_FALSE(std::filesystem::exists(log_path));
}

}  // namespace
}  // namespace tandemfs
