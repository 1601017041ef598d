// Two direct-I/O loop devices on one file stand for two hosts on one LUN: each has its own page
// cache and its own locks.

#include <fmt/format.h>

#include <csignal>

#include "block/storage/reserved_area.h"
#include "cluster/loop_device.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

constexpr size_t kFilesPerRound = 50;

class FailoverTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    if (try_open("/dev/loop-control", O_RDWR) != 0) {
      GTEST_SKIP() << "loop devices are unavailable";
    }
    run_checked_command({"truncate", "--size", "256M", lun_path});
    for (Path& device : devices) {
      device = attach_loop_device(lun_path, GetParam(), device_descriptors);
    }
    run_checked_command(make_tandemfs_command({"mkfs", devices[0]}));
    select_host(0);
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
  }

  void select_host(size_t host) {
    std::filesystem::remove(get_image_path());
    std::filesystem::create_symlink(devices.at(host), get_image_path());
  }

  ProcessResult run_block_server(size_t host) const {
    return Subprocess(make_tandemfs_command({"block-server", devices.at(host), "--config",
                                             get_config_path(), "--listen", "127.0.0.1:0",
                                             "--metrics-address", "off"}))
        .wait_for_exit(std::chrono::seconds(20));
  }

  void expect_refusal_on_host(size_t host) const {
    for (const ProcessResult& result :
         {run_block_server(host),
          run_command(make_tandemfs_command({"mkfs", "--force", devices.at(host)})),
          run_command(make_tandemfs_command({"fsck", "--repair", devices.at(host)}))}) {
      EXPECT_NE(result.exit_code, 0);
      EXPECT_THAT(result.error_output, HasSubstr("tandemfs take-over"));
    }
  }

  // `script` is the fence command. Its $0 is the cluster's directory, and $1 the old host's name.
  CommandLine make_take_over_command(const std::string& script) const {
    return make_tandemfs_command(
        {"take-over", devices[1], "--fence-command",
         fmt::format("/bin/sh,-c,{},{}", script, get_directory().string())});
  }

  void deliver_files() {
    for (size_t index = 0; index < kFilesPerRound; ++index) {
      const std::string name = std::to_string(file_count++);
      write_file(get_mount(0) / "temporary", name);
      ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
    }
  }

  void expect_all_files() const {
    const std::vector<std::string> names = list_names(get_mount(1));
    EXPECT_EQ(names.size(), file_count);
    for (const std::string& name : names) {
      EXPECT_EQ(read_file(get_mount(1) / name), name);
    }
  }

  const Path lun_path = get_directory() / "lun";
  std::array<Path, 2> devices;
  std::vector<FileDescriptor> device_descriptors;
  size_t file_count = 0;
};

TEST_P(FailoverTest, CleanFailoverAndFailbackKeepEveryFile) {
  deliver_files();
  for (const size_t host : {1, 0}) {
    stop_cluster();
    select_host(host);
    EXPECT_THAT(run_fsck().output, HasSubstr(fmt::format("\n{} files", file_count)));
    restart_processes();
    deliver_files();
  }
  expect_all_files();
}

TEST_P(FailoverTest, OtherHostIsRefusedWhileTheServerRunsAndAfterItsCrash) {
  expect_refusal_on_host(1);
  deliver_files();
  kill_processes({"block"});
  expect_refusal_on_host(1);
  restart_processes();
  deliver_files();
  expect_all_files();
}

TEST_P(FailoverTest, MountsSurviveATakeoverFromACrashedHost) {
  deliver_files();
  kill_processes({"block"});
  run_checked_command(make_take_over_command("true"));
  expect_refusal_on_host(0);
  select_host(1);
  restart_processes();
  deliver_files();
  expect_all_files();
}

TEST_P(FailoverTest, PausedServerWritesNothingAfterATakeover) {
  deliver_files();
  write_file(get_mount(0) / "temporary", "pending");
  pause_process("block");
  Subprocess pending_rename({"mv", get_mount(0) / "temporary", get_mount(0) / "pending"});
  run_checked_command(make_take_over_command("true"));  // Leaves the server to its lease.
  const Path copy_path = get_directory() / "copy";
  run_checked_command({"cp", "--sparse=always", lun_path, copy_path});
  signal_process("block", SIGCONT);
  wait_for_process_exit("block");
  EXPECT_THAT(read_log("block"), HasSubstr("was taken over by"));
  EXPECT_EQ(run_command({"cmp", lun_path, copy_path}).exit_code, 0);

  select_host(1);
  restart_processes();
  EXPECT_EQ(pending_rename.wait_for_exit().exit_code, 0);
  ++file_count;
  expect_all_files();
}

TEST_P(FailoverTest, TakeoverWithoutASuccessfulFenceChangesNothing) {
  pause_process("block");
  const auto read_reserved_area = [&] {
    return read_range(open_file(lun_path, O_RDONLY), kReservedAreaBegin,
                      kReservedAreaEnd - kReservedAreaBegin);
  };
  const std::string reserved_area = read_reserved_area();
  for (const auto& [command, message] :
       {std::pair(make_tandemfs_command({"take-over", devices[1]}), "Give --fence-command"),
        std::pair(make_tandemfs_command({"take-over", lun_path}), "Give --fence-command"),
        std::pair(make_take_over_command("exit 3"), "exited with status 3"),
        std::pair(make_tandemfs_command({"reserve", devices[1]}), "tandemfs take-over")}) {
    const ProcessResult result = run_command(command);
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr(message));
  }
  EXPECT_TRUE(read_reserved_area() == reserved_area);
  signal_process("block", SIGCONT);
  deliver_files();
  expect_all_files();
}

TEST_P(FailoverTest, TakeoverWaitsForTheFenceCommand) {
  deliver_files();
  Subprocess takeover(make_take_over_command(
      R"(echo $1 >$0/fenced-host; until test -e $0/is-off; do sleep 0.01; done)"));
  ASSERT_TRUE(wait_until([&] { return exists(get_directory() / "fenced-host"); }));
  deliver_files();  // The old host still owns the volume.
  kill_processes({"block"});
  write_file(get_directory() / "is-off", "");
  EXPECT_EQ(takeover.wait_for_exit().exit_code, 0);
  EXPECT_EQ(read_file(get_directory() / "fenced-host"), read_file("/proc/sys/kernel/hostname"));
  select_host(1);
  restart_processes();
  deliver_files();
  expect_all_files();
}

TEST_P(FailoverTest, OwnerThatStartsDuringTheFenceCommandKeepsTheVolume) {
  Subprocess takeover(make_take_over_command(
      R"(touch $0/is-fencing; until test -e $0/has-restarted; do sleep 0.01; done)"));
  ASSERT_TRUE(wait_until([&] { return exists(get_directory() / "is-fencing"); }));
  kill_processes({"block"});
  restart_processes();
  write_file(get_directory() / "has-restarted", "");
  EXPECT_THAT(takeover.wait_for_exit().error_output, HasSubstr("is in use on"));
  deliver_files();
  expect_all_files();
}

TEST_P(FailoverTest, ReleasedVolumeIsTakenWithoutAFence) {
  stop_cluster();
  run_checked_command(make_take_over_command("exit 1"));
  select_host(1);
  restart_processes();
}

INSTANTIATE_TEST_SUITE_P(SectorSizes, FailoverTest, testing::Values(512, 4096));

}  // namespace
}  // namespace tandemfs
