// `tandemfs reload`, and processes of different builds.

#include <fmt/format.h>

#include <list>
#include <regex>
#include <thread>

#include "cluster/next_build.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class UpgradeTest : public FaultFixture {
 protected:
  // Node 1 runs the installed program.
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "1G"});
    fs::create_symlink(make_tandemfs_command({}).front(), installed_program);
    start_node(1, {}, use_installed_program);
    ASSERT_TRUE(wait_for_mount(1));
    write_file(get_mount(1) / "file", "data");
  }

  CommandLine make_reload_command() const {
    return make_tandemfs_command({"reload", std::to_string(get_process_id("supervisor-1"))});
  }

  void expect_refusal(const std::string& message) const {
    const ProcessResult result = run_command(make_reload_command());
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr(message));
  }

  void expect_mount_to_work(const std::string& version) {
    ASSERT_EQ(wait_for_result(start_write(get_mount(1) / "other"), 60s), 0);
    const CommandLine status = {installed_program, "status", "--json", "--config",
                                get_config_path()};
    EXPECT_TRUE(wait_until([&] {
      const nlohmann::json report =
          version == "next" ? nlohmann::json::parse(run_command(status).output) : query_status();
      return report["nodes"].back().value("version", "") == version;
    }));
  }

  // Returns once `wrapper` has started `script`. The test itself keeps no file open while a mount
  // stalls, because each child process would block in closing it.
  std::unique_ptr<Subprocess> start_holder(CommandLine wrapper, const std::string& script) const {
    const Path ready = get_directory() / "ready";
    wrapper.insert(wrapper.end(), {"sh", "-c", R"(: >"$0"; )" + script, ready});
    auto holder = std::make_unique<Subprocess>(wrapper);
    EXPECT_TRUE(wait_until([&] { return fs::remove(ready); }));
    return holder;
  }

  void replace_server(const std::string& name, const CommandLine& arguments) {
    kill_processes({name});
    start_daemon(name, arguments, use_installed_program);
  }

  const std::string own_version = get_program_version().to_string();
  const Path installed_program = get_directory() / "tandemfs";
  const CommandLine use_installed_program = {"sh", "-c", R"(shift; exec "$0" "$@")",
                                             installed_program};
};

TEST_F(UpgradeTest, ReloadKeepsOpenFilesAndFailsNoCall) {
  install_file(installed_program, make_next_build());
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  fs::remove(get_mount(0) / "file");
  size_t delivery_count = 0;
  {
    const std::jthread writer([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++delivery_count) {
        const std::string name = std::to_string(delivery_count);
        ASSERT_EQ(try_write_file(get_mount(1) / "temporary", name), 0);
        ASSERT_EQ(try_rename(get_mount(1) / "temporary", get_mount(1) / name), 0);
      }
    });
    for (int round = 0; round < 3; ++round) {
      run_checked_command(make_reload_command());
      expect_mount_to_work("next");
    }
  }
  EXPECT_EQ(read_contents(file), "data");
  for (size_t index = 0; index < delivery_count; ++index) {
    ASSERT_EQ(read_file(get_mount(0) / std::to_string(index)), std::to_string(index));
  }
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/{}/exe", get_process_id("supervisor-1"))),
            installed_program);
  EXPECT_THAT(read_log("lock-0"), HasSubstr("its program is being reloaded"));
  const nlohmann::json status = query_status();
  EXPECT_EQ(status["nodes"][0]["version"], own_version);
  EXPECT_EQ(status["lock_servers"][0]["version"], own_version);
  EXPECT_EQ(status["block_server_version"], own_version);
}

TEST_F(UpgradeTest, SimultaneousReloadsAllSucceed) {
  std::list<Subprocess> reloads;
  for (int index = 0; index < 4; ++index) {
    reloads.emplace_back(make_reload_command());
  }
  for (Subprocess& reload : reloads) {
    const ProcessResult result = reload.wait_for_exit(60s);
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
  }
  expect_mount_to_work(own_version);
}

TEST_F(UpgradeTest, ReloadAppliesNewSettingsAndLosesNoBufferedWrite) {
  write_file(get_config_path(),
             "buffered_writes = 'on'\n" + std::regex_replace(read_file(get_config_path()),
                                                             std::regex("buffered_writes.*"), ""));
  run_checked_command(make_reload_command());
  size_t file_count = 0;
  {
    const std::jthread writer([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++file_count) {
        const FileDescriptor file =
            open_file(get_mount(1) / std::to_string(file_count), O_WRONLY | O_CREAT | O_EXCL);
        ASSERT_EQ(try_write(file, "first"), 0);
        std::this_thread::sleep_for(20ms);
        ASSERT_EQ(try_write(file, "second"), 0);
      }
    });
    ASSERT_TRUE(wait_until([&] { return query_counter("node-1", "fs.buffered_writes") > 0; }));
    run_checked_command(make_reload_command());
  }
  for (size_t index = 0; index < file_count; ++index) {
    ASSERT_EQ(read_file(get_mount(0) / std::to_string(index)), "firstsecond");
  }
}

// Bug 422.
TEST_F(UpgradeTest, CloseReportsWritesThatAreLostWhileBufferingIsTurnedOff) {
  const std::string config =
      std::regex_replace(read_file(get_config_path()), std::regex("buffered_writes.*"), "");
  write_file(get_config_path(), "buffered_writes = 'on'\n" + config);
  run_checked_command(make_reload_command());
  write_file(get_config_path(), config);
  // It starts first, because a child process would close its copy of `file`.
  const Path trigger = get_directory() / "trigger";
  CommandLine forced = make_reload_command();
  forced.insert(
      forced.begin(),
      {"sh", "-c", R"(until [ -e "$0" ]; do sleep 0.01; done; exec "$@" --force)", trigger});
  Subprocess reload(forced);
  const int file = open((get_mount(1) / "new").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  ASSERT_EQ(write(file, "data", 4), 4);
  const pid_t node_id = get_process_id("node-1");
  pause_process("block");
  write_file(trigger, "");
  EXPECT_TRUE(wait_until([&] { return kill(node_id, 0) != 0; }));
  signal_process("block", SIGCONT);
  // On a slow machine, the data is stored before the pause.
  const int close_error = get_errno(close(file));
  EXPECT_EQ(close_error, try_open(get_mount(0) / "new", O_RDONLY));
  reload.wait_for_exit();
}

TEST_F(UpgradeTest, UnusableProgramChangesNothing) {
  const pid_t node_id = get_process_id("node-1");
  for (const char* content : {"", "#!/bin/sh\nexit 0\n", "#!/bin/sh\nkill -SEGV $$\n"}) {
    install_file(installed_program, content);
    expect_refusal("the node keeps its program");
  }
  install_file(installed_program,
               make_next_build([](Versions& versions) { ++versions.restart_state; }));
  expect_refusal("the node keeps its program");
  EXPECT_THAT(read_log("node-1"), HasSubstr("the layout of another build"));
  install_file(installed_program, make_next_build());
  const std::string config = read_file(get_config_path());
  write_file(get_config_path(), config + "unknown_key = 1\n");
  expect_refusal("the node keeps its program");
  write_file(get_config_path(), config);
  EXPECT_EQ(get_process_id("node-1"), node_id);
  expect_mount_to_work(own_version);
}

TEST_F(UpgradeTest, ProgramWhoseNodeProcessCrashesIsRolledBack) {
  install_file(installed_program, make_next_build());
  const pid_t supervisor_id = get_process_id("supervisor-1");
  pause_process("lock-0");  // No node process can serve before it is killed.
  pid_t node_id = get_process_id("node-1");
  Subprocess reload(make_reload_command());
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(wait_until([&] { return get_process_id("node-1") != node_id; }));
    node_id = get_process_id("node-1");
    ASSERT_EQ(kill(node_id, SIGKILL), 0);
  }
  ASSERT_TRUE(wait_for_log("node-1", "returning to the previous one"));
  signal_process("lock-0", SIGCONT);
  reload.wait_for_exit();
  expect_mount_to_work(own_version);
  EXPECT_EQ(kill(supervisor_id, 0), 0);

  run_checked_command(make_reload_command());
  expect_mount_to_work("next");
}

TEST_F(UpgradeTest, SettingThatTheClusterRefusesIsRolledBack) {
  const std::string config = read_file(get_config_path());
  write_file(get_config_path(),
             std::regex_replace(config, std::regex("lease = .*"), "lease = '77s'"));
  run_command(make_reload_command());  // On a slow machine it returns before the rollback.
  ASSERT_TRUE(wait_for_log("node-1", "returning to the previous one"));
  EXPECT_THAT(read_log("node-1"), HasSubstr("has a lease of 77000 ms"));
  EXPECT_EQ(wait_for_result(start_write(get_mount(1) / "other"), 60s), 0);
  write_file(get_config_path(), config);
}

TEST_F(UpgradeTest, InterruptedReloadIsCancelled) {
  install_file(installed_program, make_next_build());
  pause_process("node-1");
  {
    Subprocess reload(make_reload_command());
    ASSERT_TRUE(wait_for_log("node-1", "a reload waits"));
    reload.send_signal(SIGKILL);
  }
  ASSERT_TRUE(wait_for_log("node-1", "the reload is cancelled"));
  signal_process("node-1", SIGCONT);
  expect_mount_to_work(own_version);
}

TEST_F(UpgradeTest, PowerFenceSparesANodeThatIsUpgradedAfterTheServers) {
  const Path record_path = get_directory() / "power-fence-call";
  write_file(get_config_path(), "power_fence_command = ['/bin/sh', '-c', ': >$0; exit 1', '" +
                                    record_path.string() + "']\n" + read_file(get_config_path()));
  terminate_process("node-0");
  write_file(get_directory() / "log/node-0.log", "");
  install_file(installed_program,
               make_next_build([](Versions& versions) { ++versions.lock_protocol; }));
  replace_server("lock-0", {"lock-server", "--id", "0"});
  start_node(0, {}, use_installed_program);  // It replays the journal of node 1.
  ASSERT_TRUE(wait_for_log("node-1", "upgrade the older side"));
  // Node 1 holds the file's lock until the coordinator has decided on the power fence.
  ASSERT_TRUE(wait_for_mount(0));
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
  EXPECT_FALSE(exists(record_path));
}

// The parameter is the order in which the node, the lock server and the block server are upgraded.
class ProtocolUpgradeTest : public UpgradeTest, public testing::WithParamInterface<const char*> {};

TEST_P(ProtocolUpgradeTest, CallsWaitUntilAllProcessesAgree) {
  terminate_process("node-0");
  const auto reader =
      start_holder({"sh", "-c", R"(exec "$@" 3<"$0")", get_mount(1) / "file"}, "cat; cat <&3");
  const auto holder = start_holder({"flock", "--no-fork", get_mount(1) / "file"}, "exec cat");
  install_file(installed_program, make_next_build([](Versions& versions) {
                 ++versions.lock_protocol;
                 ++versions.block_extension;
               }));
  BackgroundCall call;
  for (const char process : std::string_view(GetParam())) {
    if (process == 'n') {
      run_checked_command(make_reload_command());
    } else if (process == 'l') {
      replace_server("lock-0", {"lock-server", "--id", "0"});
    } else {
      replace_server("block", {"block-server", get_image_path()});
    }
    if (!call.valid()) {
      ASSERT_TRUE(wait_for_log("node-1", "upgrade the older side"));
      call = start_write(get_mount(1) / "waiting");
    }
  }
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  expect_mount_to_work("next");
  EXPECT_EQ(reader->wait_for_exit().output, "data");
  EXPECT_EQ(run_command({"flock", "--nonblock", get_mount(1) / "file", "true"}).exit_code, 1);
  EXPECT_EQ(holder->wait_for_exit().exit_code, 0);
}

INSTANTIATE_TEST_SUITE_P(Orders, ProtocolUpgradeTest, testing::Values("nlb", "lbn", "bnl"));

}  // namespace
}  // namespace tandemfs
