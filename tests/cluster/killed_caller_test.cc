// Signals to a caller that is in a long fallocate, or waits for a stalled node.

#include <fmt/format.h>
#include <sys/syscall.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class KilledCallerTest : public FaultFixture {
 protected:
  // Returns once `fallocate --length LENGTH` has allocated a part of the file.
  void start_allocation(const std::string& length) {
    write_file(get_config_path(), "flush_latency = '5ms'\n");
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "200G"});
    write_file(get_mount(0) / "file", "data");
    const uint64_t initial_free_bytes = get_free_bytes(get_mount(0));
    caller.emplace(CommandLine{"sh", "-c", R"(echo $$ >"$0"; exec fallocate --length "$1" "$2")",
                               get_directory() / "run/caller.pid", length, get_mount(0) / "file"});
    ASSERT_TRUE(wait_until(
        [&] { return get_free_bytes(get_mount(0)) < initial_free_bytes - 256 * kMebibyte; }));
  }

  std::optional<Subprocess> caller;
};

// The whole allocation takes more than 100 s.
TEST_F(KilledCallerTest, LeavesALargeAllocationAndTheContentUnchanged) {
  ASSERT_NO_FATAL_FAILURE(start_allocation("190G"));
  caller->send_signal(SIGKILL);
  if (!wait_until([&] { return !is_process_running("caller"); }, 3s)) {
    kill_cluster();
    FAIL() << "the killed caller has not exited";
  }
  ASSERT_EQ(get_status(get_mount(0) / "file").st_size, 4);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "data");
}

TEST_F(KilledCallerTest, NonfatalSignalDoesNotEndAnAllocation) {
  ASSERT_NO_FATAL_FAILURE(start_allocation("2G"));
  caller->send_signal(SIGSTOP);
  EXPECT_TRUE(
      wait_until([&] { return get_status(get_mount(0) / "file").st_size == 2 * kGibibyte; }));
  caller->send_signal(SIGCONT);
}

// The parameter is the server that is down.
class StalledCallerTest : public FaultFixture, public testing::WithParamInterface<std::string> {
 protected:
  // Returns once the process `name` is blocked in creating the directory `name`.
  Subprocess& start_caller(const std::string& name) {
    const Path pid_path = get_directory() / "run" / (name + ".pid");
    Subprocess& caller = callers_.emplace_back(
        CommandLine{"sh", "-c", R"(echo $$ >"$0.new"; mv "$0.new" "$0"; exec mkdir "$1")", pid_path,
                    get_mount(0) / name});
    EXPECT_TRUE(wait_until([&] {
      return std::filesystem::exists(pid_path) &&
             read_file(fmt::format("/proc/{}/syscall", get_process_id(name)))
                 .starts_with(fmt::format("{} ", SYS_mkdir));
    }));
    return caller;
  }

 private:
  std::list<Subprocess> callers_;
};

TEST_P(StalledCallerTest, OnlyAFatalSignalEndsACallByPath) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  kill_processes({GetParam()});
  if (GetParam() == "block") {
    ASSERT_TRUE(wait_for_log("node-0", "stalls its operations"));
  } else {
    std::this_thread::sleep_for(read_cluster_config().lease * 3 / 2);
  }
  Subprocess& survivor = start_caller("survivor");
  Subprocess& victim = start_caller("victim");
  survivor.send_signal(SIGSTOP);
  victim.send_signal(SIGSTOP);
  // The node reads both requests and their INTERRUPTs meanwhile.
  std::this_thread::sleep_for(1s);
  victim.send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return !is_process_running("victim"); }, kHangTimeout));
  survivor.send_signal(SIGCONT);
  restart_processes();
  EXPECT_EQ(survivor.wait_for_exit().exit_code, 0);
  EXPECT_THAT(list_names(get_mount(0)), testing::ElementsAre("survivor"));
}

INSTANTIATE_TEST_SUITE_P(Servers, StalledCallerTest, testing::Values("block", "lock-0"));

}  // namespace
}  // namespace tandemfs
