// A whole machine stops past its lease: its kernel, its node and the node's callers.

#include <fmt/format.h>
#include <sys/xattr.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "cluster/loop_device.h"
#include "guest/guest_node.h"
#include "known_bugs/faulty_disk.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;
using enum GuestNode::Clock;

constexpr uint32_t kGuestNodeId = 1;

constexpr const char* kResultsBeforeChange = R"({
  "pread": "old", "fstat": 3, "open": "old", "lookup_created": false, "lookup_removed": true,
  "directory_mode": "0o40700", "open_moved": true,
  "readdir": ["directory", "overwritten", "removed", "replaced"]})";
constexpr const char* kResultsAfterChange = R"({
  "pread": "newer", "fstat": 5, "open": "newer", "lookup_created": true, "lookup_removed": false,
  "directory_mode": "0o40750", "open_moved": false,
  "readdir": ["created", "directory", "overwritten", "replaced"]})";

// Usage: power-off DIRECTORY NODE_ID
constexpr const char* kPowerOffScript = R"sh(#!/bin/sh -e
cd "$1"
echo "$2" >>fenced-node-ids
test -e power-switch-is-reachable
kill -KILL "$(cat qemu.pid)" || true
tail --pid "$(cat qemu.pid)" --sleep-interval 0.05 --follow /dev/null
)sh";

class StoppedMachineTest : public ClusterTest {
 protected:
  void TearDown() override {
    guest_.reset();
    ClusterTest::TearDown();
  }

  // The guest reaches only 127.0.0.1, which `cluster up` does not select. A socket that is bound
  // and does not listen keeps the kernel from assigning its port again, and lets a server listen on
  // it.
  std::string reserve_address() {
    tcp::socket& socket = reserved_sockets_.emplace_back(io_context_, tcp::v4());
    socket.set_option(tcp::socket::reuse_address(true));
    socket.bind({boost::asio::ip::address_v4::loopback(), 0});
    return fmt::format("127.0.0.1:{}", socket.local_endpoint().port());
  }

  void create_files() const {
    for (const char* name : {"overwritten", "replaced", "removed"}) {
      write_file(get_mount(0) / name, "old");
    }
    ASSERT_EQ(mkdir((get_mount(0) / "directory").c_str(), 0700), 0);
    std::filesystem::create_directory(get_mount(0) / "directory/moved");
  }

  // On return the guest's node caches all files.
  void start_cluster_and_guest(const std::string& settings = "", bool maps_file = false) {
    // The lease is long enough for an emulated node on a busy host.
    write_file(get_config_path(),
               fmt::format("lease = '5s'\nblock_server = '{}'\nlock_servers = ['{}']\n{}",
                           reserve_address(), reserve_address(), settings));
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "8G"});
    create_files();
    nlohmann::json expected_results = nlohmann::json::parse(kResultsBeforeChange);
    if (maps_file) {
      ASSERT_EQ(setxattr((get_mount(0) / "overwritten").c_str(), "user.is_mapped", "", 0, 0), 0);
      expected_results["mapping"] = "old";
    }
    guest_ = std::make_unique<GuestNode>(get_directory(), get_config_path(), kGuestNodeId);
    guest_->wait_for_mount();
    EXPECT_EQ(read_in_guest(), expected_results);
  }

  nlohmann::json read_in_guest() {
    guest_->request_reads();
    guest_->receive_read_results();
    return guest_->receive_read_results();
  }

  // Waits for the locks of the guest's node.
  void change_files() const {
    write_range(open_file(get_mount(0) / "overwritten", O_WRONLY), 0, "newer");
    write_file(get_mount(0) / "created", "newer");
    write_file(get_mount(0) / "removed", "newer");
    std::filesystem::rename(get_mount(0) / "removed", get_mount(0) / "replaced");
    std::filesystem::rename(get_mount(0) / "directory/moved", get_mount(0) / "directory/other");
    EXPECT_EQ(chmod((get_mount(0) / "directory").c_str(), 0750), 0);
  }

  // Returns the results of the calls that finish while the network link is down, when no server
  // can tell the node that its lease has ended.
  nlohmann::json read_after_stop_and_change(GuestNode::Clock clock) {
    guest_->set_network_link(false);
    guest_->stop_machine(clock);
    change_files();
    guest_->request_reads();
    guest_->resume_machine();
    nlohmann::json results = guest_->receive_read_results();
    guest_->set_network_link(true);
    return results;
  }

  boost::asio::io_context io_context_;
  std::vector<tcp::socket> reserved_sockets_;
  std::unique_ptr<GuestNode> guest_;
};

TEST_F(StoppedMachineTest, FirstReadsAreFreshIfTheClockAdvances) {
  start_cluster_and_guest();
  EXPECT_EQ(read_after_stop_and_change(kAdvancing), nlohmann::json::object());
  EXPECT_EQ(guest_->receive_read_results(), nlohmann::json::parse(kResultsAfterChange));
}

TEST_F(StoppedMachineTest, FirstReadsAreFreshIfTheClockIsFrozen) {
  start_cluster_and_guest();
  EXPECT_EQ(read_after_stop_and_change(kFrozen), nlohmann::json::object());
  EXPECT_EQ(guest_->receive_read_results(), nlohmann::json::parse(kResultsAfterChange));
}

TEST_F(StoppedMachineTest, OnlyAnExistingMappingCanBeStaleIfTheClockIsFrozen) {
  start_cluster_and_guest("", /*maps_file=*/true);
  nlohmann::json results = read_after_stop_and_change(kFrozen);
  results.erase("mapping");
  EXPECT_EQ(results, nlohmann::json::object());
  results = guest_->receive_read_results();
  EXPECT_THAT(results.value("mapping", ""), testing::AnyOf("old", "new"));
  results.erase("mapping");
  EXPECT_EQ(results, nlohmann::json::parse(kResultsAfterChange));
}

// The guest holds the old block server, its lock server and a node, whose leases all seem valid
// when it resumes. The fence cuts it off from the disk, and leaves it running.
TEST_F(StoppedMachineTest, BlockServerWithAFrozenClockConfirmsNothingAfterATakeover) {
  write_file(get_config_path(), "durability_mode = 'group_sync'\n");
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  create_files();
  stop_cluster();
  const Path backing_path = get_directory() / "backing.img";
  std::filesystem::rename(get_image_path(), backing_path);
  FaultyDisk disk(backing_path, get_directory() / "disk");
  std::filesystem::create_symlink(disk.get_path(1), get_image_path());
  guest_ = std::make_unique<GuestNode>(get_directory(), disk.get_path(0));
  guest_->wait_for_mount();
  EXPECT_EQ(read_in_guest(), nlohmann::json::parse(kResultsBeforeChange));

  guest_->stop_machine(kFrozen);
  disk.set_stalled(true);
  run_checked_command(
      make_tandemfs_command({"take-over", get_image_path(), "--fence-command", "/bin/true"}));
  restart_processes();
  change_files();
  guest_->request_reads();
  guest_->resume_machine();
  EXPECT_EQ(guest_->receive_read_results(), nlohmann::json::object());

  stop_cluster();
  disk.inject_fault({.operation = DiskOperation::kWrite});  // For the guest's blocked writes.
  disk.set_stalled(false);
  guest_.reset();
  std::filesystem::rename(backing_path, get_image_path());
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / "replaced"), "newer");
}

// The same with a standby, which waits only for the short lease.
TEST_F(StoppedMachineTest, BlockServerWithAFrozenClockConfirmsNothingBesideItsStandby) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  create_files();
  stop_cluster();
  FaultyDisk disk(get_image_path(), get_directory() / "disk");
  guest_ = std::make_unique<GuestNode>(get_directory(), disk.get_path(0), /*accepts_standby=*/true);
  guest_->wait_for_mount();
  EXPECT_EQ(read_in_guest(), nlohmann::json::parse(kResultsBeforeChange));

  guest_->stop_machine(kFrozen);
  disk.set_stalled(true);
  std::vector<FileDescriptor> descriptors;
  const Path device = attach_loop_device(get_image_path(), kSectorBytes, descriptors);
  const std::string addresses = reserve_address() + "," + reserve_address();
  const auto make_daemon_command = [&](CommandLine arguments) {
    arguments.insert(arguments.end(), {"--config", get_config_path(), "--block-server", addresses});
    arguments = make_tandemfs_command(arguments);
    arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "TERM"});
    return arguments;
  };
  Subprocess standby(make_daemon_command(
      {"block-server", device, "--standby", "--standby-fence-command", "/bin/true"}));
  Subprocess lock_server(make_daemon_command({"lock-server", "--id", "0"}));
  Subprocess node(make_daemon_command({"mount", "--id", "0", get_mount(0)}));
  EXPECT_TRUE(wait_until([&] { return exists(get_mount(0) / "replaced"); }));
  change_files();
  guest_->request_reads();
  guest_->resume_machine();
  EXPECT_EQ(guest_->receive_read_results(), nlohmann::json::object());

  for (Subprocess* daemon : {&node, &lock_server, &standby}) {
    daemon->send_signal(SIGTERM);
    const ProcessResult result = daemon->wait_for_exit();
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
  }
  disk.inject_fault({.operation = DiskOperation::kWrite});  // For the guest's blocked writes.
  disk.set_stalled(false);
  guest_.reset();
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / "replaced"), "newer");
}

class PowerFencedMachineTest : public StoppedMachineTest {
 protected:
  void SetUp() override {
    const Path script = get_directory() / "power-off";
    write_range(open_file(script, O_WRONLY | O_CREAT, 0755), 0, kPowerOffScript);
    start_cluster_and_guest(fmt::format("power_fence_command = [{:?}, {:?}]\n", script.string(),
                                        get_directory().string()));
    guest_->stop_machine(kFrozen);
  }

  void expect_change_only_after_power_off() {
    std::future<bool> had_guest_exited = std::async(std::launch::async, [&] {
      change_files();
      return guest_->has_exited();
    });
    EXPECT_TRUE(wait_until(
        [&] { return query_counter("lock-0", "membership.power_fence_failures") >= 2; }));
    EXPECT_EQ(had_guest_exited.wait_for(0s), std::future_status::timeout);
    EXPECT_THAT(read_log("lock-0"),
                testing::ContainsRegex("power fence of node 1 failed.* exited with status 1"));

    write_file(get_directory() / "power-switch-is-reachable", "");
    EXPECT_TRUE(had_guest_exited.get());
    EXPECT_THAT(read_file(get_directory() / "fenced-node-ids"), testing::MatchesRegex("(1\n)+"));
  }
};

TEST_F(PowerFencedMachineTest, FrozenMachineIsOffBeforeItsLocksAreReassigned) {
  expect_change_only_after_power_off();
}

TEST_F(PowerFencedMachineTest, FrozenMachineIsOffBeforeARestartedBlockServerIsUsed) {
  kill_processes({"block"});
  // `cluster up` may wait for node 0.
  std::future<void> restart = std::async(std::launch::async, [&] { restart_processes(); });
  expect_change_only_after_power_off();
  restart.get();
}

}  // namespace
}  // namespace tandemfs
