// Two loop devices on one file stand for two hosts on one LUN. The configuration and the commands
// are read from docs/standby.md, and the command line of the server from its unit.

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/replace.hpp>

#include "cluster/loop_device.h"
#include "cluster/next_build.h"
#include "cluster/system_call_filter.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;
using testing::Not;

// Returns the first block in `language` below `heading`.
std::string read_manual_block(const std::string& heading, const std::string& language) {
  std::string text = read_file(Path(TANDEMFS_SOURCE_DIRECTORY) / "docs/standby.md");
  text = text.substr(text.find("## " + heading + "\n"));
  text = text.substr(text.find("```" + language + "\n") + language.size() + 4);
  return text.substr(0, text.find("```"));
}

// Defines systemctl for one host. $1 is the directory of the units, $2 that of the cluster, $3 the
// name of the process, and $4 holds the options that replace the host's defaults.
constexpr const char* kServiceManagerScript = R"sh(
set -e
PATH=$0:$PATH units=$1 pid_file=$2/run/$3.pid log=$2/log/$3.log options=$4 config=$2/cluster.toml
tandemfs() { command tandemfs "$@" --config "$config"; }
systemctl() {
  for unit; do :; done
  command_line=$(sed -n 's/^ExecStart=//p' "$units/$unit.service")
  case $1 in
    enable | start)
      setsid $command_line $options </dev/null >>"$log" 2>&1 &
      echo $! >"$pid_file" ;;
    disable | stop)
      pid=$(cat "$pid_file" 2>/dev/null) && kill "$pid" || return 0
      while grep -qs '^State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done ;;
  esac
}
)sh";

// Records the host's name, and fails until the file is-fence-working exists. It leaves the old
// owner to its lease, so a test must first kill or pause it.
constexpr const char* kFenceScript = R"sh(#!/bin/sh
cd "$(dirname "$0")" && echo "$1" >>fenced-hosts && test -e is-fence-working
)sh";

class StandbyTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    if (IsSkipped() || try_open("/dev/loop-control", O_RDWR) != 0) {
      GTEST_SKIP() << "loop devices are unavailable";
    }
    run_checked_command({"truncate", "--size", "256M", lun_path});
    for (Path& device : devices) {
      device = attach_loop_device(lun_path, kSectorBytes, device_descriptors);
    }
    run_checked_command(make_tandemfs_command({"mkfs", devices[0]}));
    std::filesystem::create_symlink(devices[0], get_image_path());
    write_range(open_file(fence_path, O_WRONLY | O_CREAT, 0755), 0, kFenceScript);
    start_cluster({.node_count = 2, .lock_server_count = 3, .volume_size = "256M"});
    stop_cluster();

    const Endpoint endpoint = read_cluster_config().block_server;
    // The host is this cluster's own, and `cluster up` selects higher ports.
    addresses = {endpoint.to_string(), Endpoint{endpoint.host, 11000}.to_string()};
    std::string config = read_file(get_config_path());
    boost::replace_first(config, "block_server =", "# block_server =");
    config += read_manual_block("Setting it up", "toml");
    for (const auto& [example, actual] :
         std::map<std::string, std::string>{{"192.0.2.10:10809", addresses[0]},
                                            {"192.0.2.20:10809", addresses[1]},
                                            {"image =", "# Each host has its own device: image ="},
                                            {"/usr/local/sbin/power-off-host", fence_path}}) {
      boost::replace_all(config, example, actual);
    }
    write_file(get_config_path(), config);
    restart_processes();
  }

  static std::string get_process_name(size_t host) { return host == 0 ? "block" : "second-block"; }

  void run_script(size_t host, const std::string& script) const {
    run_checked_command(
        {"sh", "-c", kServiceManagerScript + script,
         Path(make_tandemfs_command({}).front()).parent_path(),
         Path(TANDEMFS_SOURCE_DIRECTORY) / "packaging/systemd", get_directory(),
         get_process_name(host),
         fmt::format("{} --config {} --listen {} --metrics-address off", devices.at(host).string(),
                     get_config_path().string(), addresses.at(host))});
  }

  void set_up_hosts() {
    run_script(0, read_manual_block("Setting it up", "sh"));
    ASSERT_EQ(wait_for_result(start_write(get_mount(0) / "first"), 60s), 0);
    run_script(1, read_manual_block("Setting it up", "sh"));
    wait_for_roles(/*owner=*/0);
  }

  std::string get_status_text() const {
    return run_command(make_tandemfs_command({"status", "--config", get_config_path()})).output;
  }

  void wait_for_status(const std::string& expected_text) const {
    EXPECT_TRUE(wait_until([&] {
      return get_status_text().find(expected_text) != std::string::npos;
    })) << get_status_text();
  }

  void wait_for_roles(size_t owner) const {
    wait_for_status(fmt::format("block server: {}\nstandby: {}, ready\n", addresses.at(owner),
                                addresses.at(1 - owner)));
  }

  void expect_call_completes() {
    const std::string name = fmt::format("file-{}", file_count++);
    ASSERT_EQ(wait_for_result(start_write(get_mount(0) / name), 60s), 0);
    for (size_t index = 0; index < file_count; ++index) {
      EXPECT_EQ(read_file(get_mount(1) / fmt::format("file-{}", index)), "data");
    }
  }

  ProcessResult run_standby(const Path& device, CommandLine options) const {
    options.insert(options.begin(), {"block-server", device, "--standby", "--config",
                                     get_config_path(), "--metrics-address", "off"});
    return Subprocess(make_tandemfs_command(options)).wait_for_exit(60s);
  }

  void enable_fence() const { write_file(get_directory() / "is-fence-working", ""); }

  const Path lun_path = get_directory() / "lun";
  const Path fence_path = get_directory() / "power-off-host";
  const Path fenced_hosts_path = get_directory() / "fenced-hosts";
  std::array<Path, 2> devices;
  std::array<std::string, 2> addresses;
  std::vector<FileDescriptor> device_descriptors;
  size_t file_count = 0;
};

TEST_F(StandbyTest, ManualMovesTheVolumeAndMovesItBack) {
  wait_for_status("standby: none is running");
  set_up_hosts();
  for (const size_t owner : {0, 1}) {
    expect_call_completes();
    run_script(owner, read_manual_block("Moving the volume", "sh"));
    wait_for_roles(1 - owner);
  }
  expect_call_completes();
}

TEST_F(StandbyTest, KilledOwnerIsReplacedOnlyAfterTheFenceHasSucceeded) {
  set_up_hosts();
  kill_processes({"block"});
  const BackgroundCall call = start_write(get_mount(0) / "pending");
  wait_for_status("because the fence command failed");
  EXPECT_THAT(read_log("second-block"), Not(HasSubstr("with boot id")));
  EXPECT_EQ(wait_for_result(call, 0s), kStillBlocked);
  EXPECT_THAT(read_file(fenced_hosts_path),
              testing::StartsWith(read_file("/proc/sys/kernel/hostname")));

  enable_fence();
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  std::filesystem::remove(get_directory() / "is-fence-working");
  run_script(0, "systemctl start tandemfs-standby");
  wait_for_roles(/*owner=*/1);
  expect_call_completes();
}

TEST_F(StandbyTest, PausedOwnerExitsWhenItResumes) {
  set_up_hosts();
  expect_call_completes();
  pause_process("block");
  enable_fence();
  expect_call_completes();
  signal_process("block", SIGCONT);
  wait_for_process_exit("block");
  EXPECT_THAT(read_log("block"), HasSubstr("was taken over by"));
  expect_call_completes();
}

TEST_F(StandbyTest, OwnerOfAnotherProtocolVersionIsFencedOnlyAfterItHasDied) {
  set_up_hosts();
  const Path program = get_directory() / "next-tandemfs";
  install_file(program, make_next_build([](Versions& versions) { ++versions.block_extension; }));
  kill_processes({"lock-0", "lock-1", "lock-2"});
  signal_process("second-block", SIGSTOP);
  for (const std::string id : {"0", "1", "2"}) {
    write_file(get_directory() / "log" / ("lock-" + id + ".log"), "");
    start_daemon("lock-" + id, {"lock-server", "--id", id},
                 {"sh", "-c", R"(shift; exec "$0" "$@")", program});
    ASSERT_TRUE(wait_for_log("lock-" + id, "will reconnect"));
  }
  std::filesystem::remove(fenced_hosts_path);
  signal_process("second-block", SIGCONT);
  EXPECT_FALSE(wait_until([&] { return exists(fenced_hosts_path); }, 3s));
  kill_processes({"block"});
  EXPECT_TRUE(wait_until([&] { return exists(fenced_hosts_path); }));
}

TEST_F(StandbyTest, RefusesToStartWithoutAFenceOrASharedDevice) {
  const Path file_path = get_directory() / "without-log-area";
  run_checked_command(make_tandemfs_command({"mkfs", file_path, "--size", "256M"}));
  for (const auto& [device, option, message] : std::vector<std::array<std::string, 3>>{
           {devices[1], "--standby-fence-command=", "set standby_fence_command"},
           {devices[1], "--standby-fence-command=/missing", "is not an executable file"},
           {devices[1], "--block-server=" + addresses[1], "the addresses of both hosts"},
           {attach_loop_device(file_path, kSectorBytes, device_descriptors),
            "--durability-mode=intent_log", "has no area for an intent log"},
           {lun_path, "--lease=2s", "needs a block device"}}) {
    CommandLine options = {option};
    if (option.ends_with('=')) {
      options = {option.substr(0, option.size() - 1), ""};
    }
    const ProcessResult result = run_standby(device, options);
    EXPECT_EQ(result.exit_code, 1) << option;
    EXPECT_THAT(result.error_output, HasSubstr(message));
  }
  expect_call_completes();
}

TEST_F(StandbyTest, ReadOnlyDeviceFencesNobody) {
  devices[1] =
      attach_loop_device(lun_path, kSectorBytes, device_descriptors, /*is_read_only=*/true);
  run_script(1, "systemctl start tandemfs-standby");
  wait_for_status(fmt::format("cannot take over: its device {} is read-only", devices[1].string()));
  kill_processes({"block"});
  EXPECT_FALSE(wait_until([&] { return exists(fenced_hosts_path); }, 2s));
}

TEST_F(StandbyTest, DeviceThatRejectsWritesFencesNobody) {
  std::jthread([&] {
    ASSERT_EQ(filter_system_call(SYS_pwritev2, SECCOMP_RET_ERRNO | EIO), 0);
    run_script(1, "systemctl start tandemfs-standby");
  }).join();
  wait_for_status("cannot take over: the device rejects writes");
  kill_processes({"block"});
  EXPECT_FALSE(wait_until([&] { return exists(fenced_hosts_path); }, 6s));
}

TEST_F(StandbyTest, TakeOverOfADeviceThatRejectsWritesFencesNobody) {
  std::jthread([&] {
    ASSERT_EQ(filter_system_call(SYS_pwritev2, SECCOMP_RET_ERRNO | EIO), 0);
    const ProcessResult result = run_command(
        make_tandemfs_command({"take-over", devices[1], "--fence-command", fence_path}));
    EXPECT_THAT(result.error_output, HasSubstr("the device rejects writes"));
  }).join();
  EXPECT_FALSE(exists(fenced_hosts_path));
}

TEST_F(StandbyTest, DoesNotListenOnTheAddressOfAnotherHost) {
  CommandLine command = {
      "unshare", "--net", "sh", "-c", R"(echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind && exec "$@")",
      "sh"};
  std::ranges::copy(make_tandemfs_command({"block-server", devices[1], "--standby", "--config",
                                           get_config_path(), "--metrics-address", "off",
                                           "--block-server=192.0.2.10:10809,192.0.2.20:10809"}),
                    std::back_inserter(command));
  const ProcessResult result = Subprocess(command).wait_for_exit(60s);
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, HasSubstr("192.0.2.10:10809 is no address of this host"));
}

TEST_F(StandbyTest, OwnerWithASlowFinalSyncIsNotFenced) {
  run_script(0, "systemctl stop tandemfs-block-server");
  std::atomic<bool> should_delay_sync = false;
  std::promise<void> start_signal;
  const std::jthread sync_interceptor([&](const std::stop_token& stop) {
    const FileDescriptor listener = intercept_system_call(SYS_fdatasync);
    run_script(0, "systemctl start tandemfs-standby");
    start_signal.set_value();
    while (!stop.stop_requested()) {
      pollfd event{.fd = listener.get(), .events = POLLIN};
      seccomp_notif call{};
      if (poll(&event, 1, 10) == 1 && ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) {
        std::this_thread::sleep_for(should_delay_sync.exchange(false) ? 6s : 0s);
        seccomp_notif_resp response{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
      }
    }
  });
  start_signal.get_future().wait();
  expect_call_completes();
  run_script(1, "systemctl start tandemfs-standby");
  wait_for_roles(/*owner=*/0);
  std::filesystem::remove(fenced_hosts_path);

  // The stop waits for this sync, which outlasts even the standby's timeout for a new owner.
  should_delay_sync = true;
  ASSERT_TRUE(wait_until([&] { return !should_delay_sync; }));
  terminate_process("block");
  const bool has_fenced = exists(fenced_hosts_path);
  enable_fence();
  expect_call_completes();
  EXPECT_FALSE(has_fenced);
}

TEST_F(StandbyTest, CopyOfTheDeviceFencesNobody) {
  const Path copy_path = get_directory() / "copy";
  pause_process("block");
  run_checked_command({"cp", "--sparse=always", lun_path, copy_path});
  signal_process("block", SIGCONT);
  devices[1] = attach_loop_device(copy_path, kSectorBytes, device_descriptors);
  run_script(1, "systemctl start tandemfs-standby");
  wait_for_status("cannot take over: its device holds an earlier copy of the volume");
  terminate_process("second-block");
  EXPECT_FALSE(exists(fenced_hosts_path));
}

class ReleasedCopyTest : public StandbyTest {
 protected:
  // Gives host 1 a copy from a clean stop, which lacks the file of one call.
  void attach_released_copy() {
    const Path copy_path = get_directory() / "copy";
    stop_cluster();
    run_checked_command({"cp", "--sparse=always", lun_path, copy_path});
    restart_processes();
    expect_call_completes();
    devices[1] = attach_loop_device(copy_path, kSectorBytes, device_descriptors);
    // The second host has no record of the volume.
    run_checked_command({"sh", "-c", R"(rm "$0"/boot-id-*)", get_directory()});
  }
};

TEST_F(ReleasedCopyTest, StandbyDoesNotServeIt) {
  attach_released_copy();
  run_script(1, "systemctl start tandemfs-standby");
  wait_for_status("cannot take over: its device holds an earlier copy of the volume");
  terminate_process("second-block");
  EXPECT_THAT(read_log("second-block"), Not(HasSubstr("with boot id")));
}

TEST_F(ReleasedCopyTest, StandbyDoesNotServeItAfterARestore) {
  attach_released_copy();
  run_checked_command(make_tandemfs_command({"restore", devices[1]}));
  run_script(1, "systemctl start tandemfs-standby");
  wait_for_status("cannot take over: its device holds a restored copy");
  terminate_process("second-block");
  EXPECT_THAT(read_log("second-block"), Not(HasSubstr("with boot id")));
}

TEST_F(ReleasedCopyTest, UsageReadsOnlyTheBlockServerOfItsNode) {
  attach_released_copy();
  // The script opens the log in the background.
  write_file(get_directory() / "log/second-block.log", "");
  run_script(1, "systemctl start tandemfs-block-server");
  ASSERT_TRUE(wait_for_log("second-block", "with boot id"));
  for (int run = 0; run < 20; ++run) {
    const ProcessResult usage =
        run_checked_command(make_tandemfs_command({"usage", "--json", get_mount(0)}));
    ASSERT_EQ(nlohmann::json::parse(usage.output)["total"]["files"], 1);
  }
  terminate_process("second-block");
}

TEST_F(StandbyTest, ServesAVolumeThatHasBeenRestoredInPlace) {
  terminate_process("block");
  run_checked_command(make_tandemfs_command({"restore", devices[0]}));
  write_file(get_directory() / "log/second-block.log", "");
  run_script(1, "systemctl start tandemfs-standby");
  EXPECT_TRUE(wait_for_log("second-block", "with boot id"));
  terminate_process("second-block");
}

TEST_F(StandbyTest, DeviceThatLacksAGrowthFencesNobodyUntilItIsRescanned) {
  set_up_hosts();
  std::filesystem::resize_file(lun_path, 512 * kMebibyte);
  run_checked_command({"losetup", "--set-capacity", devices[0]});
  run_checked_command(
      make_tandemfs_command({"grow", "--size", "512M", "--config", get_config_path()}));
  wait_for_status("bytes) is smaller than the volume");
  kill_processes({"block"});
  EXPECT_FALSE(wait_until([&] { return exists(fenced_hosts_path); }, 2s));
  enable_fence();
  run_checked_command({"losetup", "--set-capacity", devices[1]});
  expect_call_completes();
}

}  // namespace
}  // namespace tandemfs
