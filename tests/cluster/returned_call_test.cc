// A call that has returned stays done, on real mounts. Node 0 calls and fails; node 1 goes on.

#include <sys/file.h>

#include <csignal>
#include <future>

#include "cluster/health_checks.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

enum class Fault { kPause, kPauseAndPlannedRestart, kPauseAndBlockServerKill, kKill };

class ReturnedCallTest : public ClusterTest, public testing::WithParamInterface<Fault> {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    const FileDescriptor file = open_file(first_path, O_WRONLY | O_CREAT);
    ASSERT_EQ(try_write(file, "head"), 0);
    ASSERT_EQ(fsync(file.get()), 0);
  }

  void TearDown() override {
    wait_for_healthy_status(get_config_path());
    expect_no_logged_errors(get_directory());
    ClusterTest::TearDown();
  }

  void run_during_fault(const std::function<void()>& action) {
    // The child closes its inherited descriptors at its exec, which would wait for a paused node.
    std::optional<Subprocess> restart;
    const Path barrier_path = get_directory() / "restart-barrier";
    if (GetParam() == Fault::kPauseAndPlannedRestart ||
        GetParam() == Fault::kPauseAndBlockServerKill) {
      CommandLine command = make_tandemfs_command({"cluster", "up", get_directory()});
      command.insert(
          command.begin(),
          {"sh", "-c", R"(touch "$0"; while [ -e "$0" ]; do sleep 0.02; done; exec "$@")",
           barrier_path});
      restart.emplace(command);
      ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(barrier_path); }));
    }
    if (GetParam() == Fault::kKill) {
      kill_processes({"node-0"});
    } else {
      pause_process("node-0");
    }
    if (restart) {
      signal_process("block", GetParam() == Fault::kPauseAndPlannedRestart ? SIGTERM : SIGKILL);
      wait_for_process_exit("block");
      std::filesystem::remove(barrier_path);
    }
    action();
    if (GetParam() == Fault::kKill) {
      restart_processes();
    } else {
      signal_process("node-0", SIGCONT);
    }
    EXPECT_TRUE(!restart || restart->wait_for_exit().exit_code == 0);
  }

  const Path first_path = get_mount(0) / "file";
  const Path second_path = get_mount(1) / "file";
};

TEST_P(ReturnedCallTest, UnlinkSparesTheNextFileOfThatName) {
  ASSERT_EQ(unlink(first_path.c_str()), 0);
  run_during_fault([&] {
    const FileDescriptor file = open_file(second_path, O_WRONLY | O_CREAT | O_TRUNC);
    EXPECT_EQ(try_write(file, "second"), 0);
    EXPECT_EQ(fsync(file.get()), 0);
  });
  EXPECT_EQ(read_file(first_path), "second");
  EXPECT_EQ(read_file(second_path), "second");
}

TEST_P(ReturnedCallTest, LaterChmodPrevails) {
  ASSERT_EQ(chmod(first_path.c_str(), 0666), 0);
  run_during_fault([&] {
    EXPECT_EQ(get_status(second_path).st_mode, S_IFREG | 0666);
    EXPECT_EQ(chmod(second_path.c_str(), 0600), 0);
  });
  EXPECT_EQ(get_status(first_path).st_mode, S_IFREG | 0600);
}

TEST_P(ReturnedCallTest, ExclusiveCreationHasOneWinner) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
  ASSERT_EQ(try_open(get_mount(0) / "lock", kFlags), 0);
  run_during_fault([&] { EXPECT_EQ(try_open(get_mount(1) / "lock", kFlags), EEXIST); });
  EXPECT_EQ(fsync(open_file(get_mount(0), O_RDONLY).get()), 0);
  EXPECT_EQ(get_status(get_mount(0) / "lock").st_ino, get_status(get_mount(1) / "lock").st_ino);
}

TEST_P(ReturnedCallTest, ClosedAppendIsVisible) {
  ASSERT_EQ(try_write(open_file(first_path, O_WRONLY | O_APPEND), "tail"), 0);
  run_during_fault([&] {
    EXPECT_EQ(fsync(open_file(second_path, O_RDONLY).get()), 0);
    EXPECT_EQ(try_rename(second_path, get_mount(1) / "renamed"), 0);
    EXPECT_EQ(read_file(get_mount(1) / "renamed"), "headtail");
  });
  EXPECT_EQ(read_file(get_mount(0) / "renamed"), "headtail");
}

TEST_P(ReturnedCallTest, NewFileThatWasClosedBeforeSyncfsIsComplete) {
  const std::string data = generate_data(1'000'000, 1);
  ASSERT_EQ(try_write(open_file(get_mount(0) / "new", O_WRONLY | O_CREAT | O_EXCL), data), 0);
  ASSERT_EQ(syncfs(open_file(get_mount(0), O_RDONLY).get()), 0);
  run_during_fault([&] { EXPECT_TRUE(read_file(get_mount(1) / "new") == data); });
}

TEST_P(ReturnedCallTest, RemoteRenamePublishesTheWritesOfAnOpenFile) {
  const FileDescriptor file = open_file(first_path, O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(file, "tail"), 0);
  run_during_fault([&] {
    EXPECT_EQ(try_rename(second_path, get_mount(1) / "renamed"), 0);
    EXPECT_EQ(read_file(get_mount(1) / "renamed"), "headtail");
  });
  EXPECT_EQ(read_file(get_mount(0) / "renamed"), "headtail");
}

TEST_P(ReturnedCallTest, FileThatIsOpenDuringSyncfsIsComplete) {
  const std::string data = generate_data(1'000'000, 1);
  const FileDescriptor file = open_file(first_path, O_WRONLY);
  ASSERT_EQ(try_write(file, data), 0);
  ASSERT_EQ(syncfs(file.get()), 0);
  run_during_fault([&] { EXPECT_TRUE(read_file(second_path) == data); });
}

std::string get_fault_name(const testing::TestParamInfo<Fault>& info) {
  return std::array{"Pause", "PauseAndPlannedRestart", "PauseAndBlockServerKill", "Kill"}.at(
      info.index);
}

INSTANTIATE_TEST_SUITE_P(Faults, ReturnedCallTest,
                         testing::Values(Fault::kPause, Fault::kPauseAndPlannedRestart,
                                         Fault::kPauseAndBlockServerKill, Fault::kKill),
                         get_fault_name);

// The nodes stay mounted while the block server is restarted on a copy from before a rename.
class OlderImageTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
    write_file(get_mount(0) / "temporary", "message");
    stop_block_server();
    run_checked_command({"cp", "--sparse=always", get_image_path(), other_image_path});
    restart_processes();
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "delivered"), 0);
    ASSERT_EQ(read_file(get_mount(1) / "delivered"), "message");
  }

  void stop_block_server() {
    signal_process("block", SIGTERM);
    wait_for_process_exit("block");
  }

  // As on other hosts, servers that start afterwards cannot recognize an older image themselves.
  void remove_state_files() const {
    for (const std::string& name : list_names(get_directory())) {
      if (name.starts_with("boot-id-") || name.starts_with("mark-")) {
        std::filesystem::remove(get_directory() / name);
      }
    }
  }

  void exchange_images() {
    stop_block_server();
    remove_state_files();
    ASSERT_EQ(try_rename(get_image_path(), other_image_path, RENAME_EXCHANGE), 0);
  }

  void expect_refusal_until_the_current_image_returns() {
    std::optional<Subprocess> restart(make_tandemfs_command({"cluster", "up", get_directory()}));
    EXPECT_TRUE(wait_until([&] {
      return read_log("lock-0").find("no node is admitted") != std::string::npos &&
             read_log("node-1").find("has lost acknowledged writes") != std::string::npos;
    }));
    auto content =
        std::async(std::launch::async, [&] { return read_file(get_mount(1) / "delivered"); });
    EXPECT_EQ(content.wait_for(2s), std::future_status::timeout);
    restart.reset();
    exchange_images();
    restart_processes();
    EXPECT_EQ(content.get(), "message");
  }

  const Path other_image_path = get_directory() / "other.img";
};

TEST_F(OlderImageTest, MountedNodesRefuseIt) {
  exchange_images();
  expect_refusal_until_the_current_image_returns();
}

TEST_F(OlderImageTest, ReaderThatConnectsAfterTheElectionIsNotAdmitted) {
  // This copy has the reader's current journal, so only the view record shows that it is older.
  const auto copy_image = [](const Path& source, const Path& target) {
    run_checked_command({"sh", "-c",
                         R"(cp "$0" "$1" && { [ ! -e "$0.log" ] || cp "$0.log" "$1.log"; })",
                         source, target});
  };
  pause_process("block");
  copy_image(get_image_path(), other_image_path);
  signal_process("block", SIGCONT);
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  restart_processes();
  write_file(get_mount(0) / "later", "message");
  std::this_thread::sleep_for(
      3s);  // Beyond a lease, whose renewal reports the durable view record.
  ASSERT_EQ(read_file(get_mount(1) / "later"), "message");

  pause_process("node-1");
  kill_processes({"block", "lock-0", "node-0"});
  copy_image(other_image_path, get_image_path());
  remove_state_files();
  const size_t log_bytes = read_log("lock-0").size();
  std::optional<Subprocess> restart(make_tandemfs_command({"cluster", "up", get_directory()}));
  EXPECT_TRUE(wait_until([&] {
    return read_log("lock-0").find("is the coordinator from", log_bytes) != std::string::npos;
  }));
  signal_process("node-1", SIGCONT);
  EXPECT_TRUE(wait_until([&] {
    return read_log("lock-0").find("writes that node 1 knows") != std::string::npos ||
           read_log("node-1").find("has lost acknowledged writes") != std::string::npos;
  }));
  auto error =
      std::async(std::launch::async, [&] { return try_open(get_mount(1) / "later", O_RDONLY); });
  EXPECT_EQ(error.wait_for(2s), std::future_status::timeout);
  EXPECT_TRUE(wait_until([&] {
    return query_status().at("problems").dump().find("writes that node 1 knows") !=
           std::string::npos;
  }));
  restart.reset();  // It would start node 1 again.
  kill_processes({"node-1"});
}

TEST_F(OlderImageTest, OneRemainingNodeMakesRestartedProcessesRefuseIt) {
  exchange_images();
  kill_processes({"node-0", "lock-0"});
  remove_state_files();
  expect_refusal_until_the_current_image_returns();
}

}  // namespace
}  // namespace tandemfs
