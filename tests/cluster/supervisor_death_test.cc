// A node's supervisor dies, or its successors cannot start. service_manager.py stands for systemd.

#include <fmt/format.h>
#include <sys/mount.h>

#include <boost/scope_exit.hpp>

#include "cluster/directory_streams.h"
#include "cluster/next_build.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::vector<pid_t> list_child_ids(pid_t process_id) {
  std::istringstream text(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
  return {std::istream_iterator<pid_t>(text), {}};
}

// Begins with `process_id`.
std::vector<pid_t> list_process_tree(pid_t process_id) {
  std::vector<pid_t> ids = {process_id};
  for (size_t index = 0; index < ids.size(); ++index) {
    std::ranges::copy(list_child_ids(ids[index]), std::back_inserter(ids));
  }
  return ids;
}

// The fixture knows the service manager of node 1 as "supervisor-1".
class SupervisorDeathTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .lock_server_count = 1});
    fs::create_directory(second_mount);
  }

  void TearDown() override {
    kill_cluster();
    umount2(second_mount.c_str(), MNT_DETACH);
    FaultFixture::TearDown();
  }

  // `wrapper` runs the node's command line.
  Subprocess& start_service(CommandLine wrapper = {}) {
    wrapper.insert(wrapper.begin(), TANDEMFS_SERVICE_MANAGER);
    fs::create_directory(get_mount(1));
    Subprocess& manager =
        start_daemon("node-1", {"mount", get_mount(1), second_mount, "--id", "1"}, wrapper);
    EXPECT_TRUE(wait_for_log("node-1", "service is ready"));
    write_file(get_mount(1) / "file", "data");
    return manager;
  }

  pid_t get_supervisor_id() const { return list_child_ids(get_process_id("supervisor-1")).at(0); }

  void kill_supervisor() { ASSERT_EQ(kill(get_supervisor_id(), SIGKILL), 0); }

  void kill_all_service_processes() {
    for (const pid_t process_id : list_process_tree(get_supervisor_id())) {
      kill(process_id, SIGKILL);
    }
  }

  void expect_both_mounts_to_work() {
    ASSERT_EQ(wait_for_result(start_write(get_mount(1) / "file"), 60s), 0);
    ASSERT_EQ(wait_for_result(start_read(second_mount / "file"), 60s), 0);
  }

  void expect_clean_stop(Subprocess& manager) {
    manager.send_signal(SIGTERM);
    EXPECT_EQ(manager.wait_for_exit(60s).exit_code, 0);
    EXPECT_THAT(read_log("node-1"), HasSubstr("service exited with 0 and 0 stored files"));
    EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
    EXPECT_EQ(try_open(second_mount / "file", O_RDONLY), ENOENT);
  }

  const Path second_mount = get_directory() / "second";
};

TEST_F(SupervisorDeathTest, OpenFilesAndListingsSurvive) {
  Subprocess& manager = start_service();
  {
    const FileDescriptor file = open_file(second_mount / "file", O_RDONLY);
    fs::remove(get_mount(1) / "file");
    // The last ones are in the listing file.
    const std::vector<FileDescriptor> directories = fill_listing_table(get_mount(1));
    kill_supervisor();
    expect_both_mounts_to_work();
    kill_all_service_processes();
    expect_both_mounts_to_work();
    EXPECT_EQ(read_contents(file), "data");
    EXPECT_EQ(read_names(directories.front()).size(), 100);
    EXPECT_EQ(read_names(directories.back()).size(), 100);
  }
  expect_clean_stop(manager);
  EXPECT_THAT(read_log("node-1"), HasSubstr("has left the cluster"));
}

// Each call would fail if it took effect twice.
TEST_F(SupervisorDeathTest, DeliveriesTakeEffectOnce) {
  start_service();
  const auto delivery_count = std::make_shared<std::atomic<uint64_t>>();
  const std::stop_source stop;
  BOOST_SCOPE_EXIT_ALL(&) { std::ignore = stop.request_stop(); };
  fs::create_directory(get_mount(1) / "new");
  std::vector<BackgroundCall> results;
  for (const Path& mount : {get_mount(1), get_mount(1), second_mount, second_mount}) {
    results.push_back(start_call([=] {
      while (!stop.stop_requested()) {
        const std::string name = std::to_string(++*delivery_count);
        EXPECT_EQ(try_write(open_file(mount / name, O_WRONLY | O_CREAT | O_EXCL | O_APPEND), name),
                  0);
        fs::create_hard_link(mount / name, mount / "new" / name);
        EXPECT_TRUE(fs::remove(mount / name));
      }
      return 0;
    }));
  }
  for (uint64_t index = 0; index < select_size(4, 100); ++index) {
    const uint64_t min_delivery_count = *delivery_count + 50;
    ASSERT_TRUE(wait_until([&] { return *delivery_count >= min_delivery_count; }));
    index % 2 == 0 ? kill_supervisor() : kill_all_service_processes();
  }
  std::ignore = stop.request_stop();
  for (const BackgroundCall& result : results) {
    ASSERT_EQ(wait_for_result(result, 60s), 0);
  }
  const std::vector<std::string> names = list_names(get_mount(0) / "new");
  EXPECT_EQ(names.size(), *delivery_count);
  for (const std::string& name : names) {
    ASSERT_EQ(read_file(get_mount(0) / "new" / name), name);
  }
}

TEST_F(SupervisorDeathTest, CallerWaitsKillablyWhileNoProcessRuns) {
  start_service();
  pause_process("supervisor-1");
  kill_all_service_processes();
  const BackgroundCall call = start_read(get_mount(1) / "file");
  EXPECT_EQ(run_command({"timeout", "1", "stat", get_mount(1) / "other"}).exit_code, 124);
  EXPECT_EQ(wait_for_result(call, 0s), kStillBlocked);
  signal_process("supervisor-1", SIGCONT);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
}

TEST_F(SupervisorDeathTest, LockHolderKeepsItsLock) {
  start_service();
  Subprocess holder({"sh", "-c", R"(exec 9>"$1/lock"; flock 9; : >"$0/locked"; exec cat)",
                     get_directory(), get_mount(1)});
  ASSERT_TRUE(wait_until([&] { return fs::exists(get_directory() / "locked"); }));
  kill_all_service_processes();
  expect_both_mounts_to_work();
  EXPECT_EQ(run_command({"flock", "--nonblock", get_mount(0) / "lock", "true"}).exit_code, 1);
  EXPECT_EQ(holder.wait_for_exit(60s).exit_code, 0);
}

TEST_F(SupervisorDeathTest, CallsWaitWhileTheConfigurationIsInvalid) {
  start_service();
  const std::string config = read_file(get_config_path());
  write_file(get_config_path(), "invalid");
  kill_supervisor();
  const BackgroundCall call = start_write(get_mount(1) / "other");
  EXPECT_TRUE(wait_for_log("node-1", "calls wait until this is corrected"));
  write_file(get_directory() / "new.toml", config);
  fs::rename(get_directory() / "new.toml", get_config_path());
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_THAT(read_log("node-1"), testing::Not(HasSubstr("service exited with 1")));
}

TEST_F(SupervisorDeathTest, StopBeforeTheNewNodeHasJoinedUnmounts) {
  Subprocess& manager = start_service();
  pause_process("lock-0");
  const pid_t node_id = get_process_id("node-1");
  kill_supervisor();
  ASSERT_TRUE(wait_until([&] { return get_process_id("node-1") != node_id; }));
  expect_clean_stop(manager);
  signal_process("lock-0", SIGCONT);
}

TEST_F(SupervisorDeathTest, AbortedConnectionIsMountedAgain) {
  Subprocess& manager = start_service();
  {
    const FileDescriptor root = open_file(get_mount(1), O_PATH);
    ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE)), EBUSY);
  }
  ASSERT_TRUE(wait_for_log("node-1", "service exited with 1 and 0 stored files"));
  ASSERT_TRUE(wait_until([&] {
    return try_open(get_mount(1) / "file", O_RDONLY) == 0 &&
           try_open(second_mount / "file", O_RDONLY) == 0;
  }));
  expect_clean_stop(manager);
}

// The wrapper runs the program `copy` instead once that exists.
TEST_F(SupervisorDeathTest, AnotherBuildResumesTheMountsOnlyIfItKnowsTheirState) {
  const Path copy = get_directory() / "copy";
  Subprocess& manager = start_service(
      {"sh", "-c", R"([ -e "$0" ] || exec "$@"; shift; exec "$0" "$@")", copy.string()});
  {
    const FileDescriptor file = open_file(second_mount / "file", O_RDONLY);
    run_checked_command(make_tandemfs_command({"reload", std::to_string(get_supervisor_id())}));
    install_file(copy, make_next_build());
    kill_supervisor();
    EXPECT_EQ(read_contents(file), "data");
  }
  install_file(copy, make_next_build([](Versions& versions) { ++versions.restart_state; }));
  kill_supervisor();
  ASSERT_TRUE(wait_for_log("node-1", "the layout of another build"));
  ASSERT_TRUE(wait_until([&] { return try_open(second_mount / "file", O_RDONLY) == 0; }));
  expect_both_mounts_to_work();
  expect_clean_stop(manager);
}

}  // namespace
}  // namespace tandemfs
