// Processes are killed and paused. Callers on surviving mounts may see only a delay.

#include <csignal>
#include <future>

#include "cluster/health_checks.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FaultTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = select_size(3, 8)}); }

  void TearDown() override {
    wait_for_healthy_status(get_config_path());
    expect_no_logged_errors(get_directory());
    ClusterTest::TearDown();
  }

  // Delivers until finish_load, or until every mount has failed.
  void start_load(CommandLine options = {}) {
    options.insert(options.end(), {"--directory", "mail", "--threads", "2", "--duration", "3000",
                                   "--warmup", "0", "--record", get_directory() / "record"});
    load_.emplace(make_bench_command(options));
    wait_for_deliveries("node-0");
  }

  void wait_for_deliveries(const std::string& node) {
    constexpr uint64_t kRequestCount = 3000;
    const uint64_t initial_count = query_counter(node, "fuse.requests");
    ASSERT_TRUE(wait_until([&] {
      return query_counter(node, "fuse.requests") > initial_count + kRequestCount;
    })) << node
        << " makes no progress";
  }

  void wait_for_load_result() {
    EXPECT_GT(check_bench_result(load_->wait_for_exit()).at("acknowledged"), 0);
  }

  void finish_load() {
    load_->send_signal(SIGINT);
    wait_for_load_result();
  }

  void verify_record() {
    EXPECT_GT(run_bench({"--verify", get_directory() / "record"}).at("verified"), 0);
  }

  std::string get_lock_server_name(uint64_t distance_from_coordinator) const {
    const nlohmann::json status = query_status();
    const uint64_t id = status.at("coordinator").get<uint64_t>() + distance_from_coordinator;
    return "lock-" + std::to_string(id % status.at("lock_servers").size());
  }

  void kill_and_restart_under_load(const std::string& name) {
    start_load();
    kill_processes({name});
    wait_for_deliveries("node-0");
    restart_processes();
    wait_for_deliveries("node-1");
    finish_load();
  }

  void kill_one_node_and_then_everything(const std::string& layout) {
    start_load({"--layout", layout, "--tolerate-mount-failure"});
    kill_processes({"node-1"});
    ASSERT_TRUE(wait_until_node_is_absent(1));
    wait_for_deliveries("node-0");
    kill_processes(list_process_names());
    wait_for_load_result();
    const ProcessResult fsck = run_fsck();
    EXPECT_EQ(fsck.exit_code, 0) << fsck.output << fsck.error_output;
    restart_processes();
    verify_record();
  }

  void pause_until_expelled(size_t node) {
    pause_process("node-" + std::to_string(node));
    ASSERT_TRUE(wait_until_node_is_absent(node));
  }

 private:
  std::optional<Subprocess> load_;
};

TEST_F(FaultTest, KillingANodeAndThenEverythingLosesNoDelivery) {
  kill_one_node_and_then_everything("hot");
}

TEST_F(FaultTest, KillingANodeAndThenEverythingLosesNoRacingDelivery) {
  kill_one_node_and_then_everything("race");
}

TEST_F(FaultTest, TwoNodesDieAtOnceAndReturn) {
  start_load({"--tolerate-mount-failure"});
  kill_processes({"node-1", "node-2"});
  restart_processes();
  wait_for_deliveries("node-0");
  finish_load();
  verify_record();
}

TEST_F(FaultTest, LockServerDiesAndReturnsUnderLoad) {
  kill_and_restart_under_load(get_lock_server_name(1));
}

TEST_F(FaultTest, CoordinatorDiesAndReturnsUnderLoad) {
  kill_and_restart_under_load(get_lock_server_name(0));
}

TEST_F(FaultTest, CoordinatorIsPausedAndDeposedUnderLoad) {
  start_load();
  const std::string coordinator = get_lock_server_name(0);
  pause_process(coordinator);
  ASSERT_TRUE(wait_until([&] { return get_lock_server_name(0) != coordinator; }));
  wait_for_deliveries("node-0");
  signal_process(coordinator, SIGCONT);
  wait_for_deliveries("node-1");
  finish_load();
}

TEST_F(FaultTest, BlockServerRestartsUnderLoad) {
  start_load();
  for (int restart = 0; restart < 2; ++restart) {
    kill_processes({"block"});
    restart_processes();
    wait_for_deliveries("node-0");
  }
  finish_load();
}

TEST_F(FaultTest, NodeIsPausedPastItsLeaseUnderLoad) {
  start_load();
  pause_until_expelled(1);
  wait_for_deliveries("node-0");
  signal_process("node-1", SIGCONT);
  wait_for_deliveries("node-1");
  finish_load();
  EXPECT_GT(query_counter("node-1", "fs.rejoins"), 0);
}

TEST_F(FaultTest, TemporaryFileWrittenAcrossAPauseIsDeliveredWhole) {
  const std::string data = generate_data(200'000, 1);
  const FileDescriptor file = open_file(get_mount(1) / "temporary", O_WRONLY | O_CREAT | O_EXCL);
  ASSERT_EQ(try_write(file, data.substr(0, 70'000)), 0);
  pause_until_expelled(1);
  write_file(get_mount(0) / "other", "other");
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(try_write(file, data.substr(70'000)), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(try_rename(get_mount(1) / "temporary", get_mount(1) / "delivered"), 0);
  EXPECT_TRUE(read_file(get_mount(0) / "delivered") == data);
  EXPECT_THAT(list_names(get_mount(1)), ElementsAre("delivered", "other"));
}

TEST_F(FaultTest, PausedNodeServesNothingStale) {
  for (const char* name : {"rewritten", "replaced", "removed"}) {
    write_file(get_mount(0) / name, "old");
    ASSERT_EQ(read_file(get_mount(1) / name), "old");
  }
  ASSERT_EQ(try_open(get_mount(1) / "created", O_RDONLY), ENOENT);
  const FileDescriptor file = open_file(get_mount(1) / "rewritten", O_RDONLY);
  pause_process("node-1");
  write_file(get_mount(0) / "rewritten", "newer");
  write_file(get_mount(0) / "created", "new");
  write_file(get_mount(0) / "temporary", "new");
  EXPECT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "replaced"), 0);
  EXPECT_EQ(unlink((get_mount(0) / "removed").c_str()), 0);

  // These calls are queued before the daemon resumes and can notice its expired lease.
  const std::function<void()> checks[] = {
      [&] { EXPECT_EQ(read_contents(file), "newer"); },
      [&] { EXPECT_EQ(get_status(file).st_size, 5); },
      [&] { EXPECT_EQ(read_file(get_mount(1) / "replaced"), "new"); },
      [&] { EXPECT_EQ(try_open(get_mount(1) / "created", O_RDONLY), 0); },
      [&] { EXPECT_EQ(try_open(get_mount(1) / "removed", O_RDONLY), ENOENT); }};
  auto completion = std::async(std::launch::async, [&] {
    run_in_parallel(std::size(checks), [&](size_t index) { checks[index](); });
  });
  EXPECT_EQ(completion.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  signal_process("node-1", SIGCONT);
  completion.get();
}

TEST_F(FaultTest, TerminationAndExternalUnmountMakeUnsyncedWritesDurable) {
  write_file(get_mount(0) / "first", "first");
  signal_process("node-0", SIGTERM);
  write_file(get_mount(1) / "second", "second");
  run_checked_command({"fusermount3", "-u", get_mount(1)});
  for (const size_t node : {0, 1}) {
    const std::string name = "node-" + std::to_string(node);
    wait_for_process_exit(name);
    EXPECT_THAT(read_log(name), testing::HasSubstr("has left the cluster"));
    EXPECT_THAT(list_names(get_mount(node)), IsEmpty()) << "still mounted";
  }
  EXPECT_EQ(read_file(get_mount(2) / "first"), "first");
  EXPECT_EQ(read_file(get_mount(2) / "second"), "second");
}

TEST_F(FaultTest, TerminationWithoutABlockServerEndsAfterATimeout) {
  write_file(get_mount(0) / "file", "data");
  pause_process("block");
  auto result = std::async(std::launch::async,
                           [&] { return try_rename(get_mount(0) / "file", get_mount(0) / "new"); });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  signal_process("block", SIGCONT);
  EXPECT_THAT(result.get(), testing::AnyOf(ECONNABORTED, ENOTCONN));
  EXPECT_THAT(read_log("node-0"), testing::HasSubstr("timed out leaving the cluster"));
}

}  // namespace
}  // namespace tandemfs
