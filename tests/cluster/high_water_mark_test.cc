// An older image is served by a block server that has no record of the volume, as on another host.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/scope_exit.hpp>

#include "block/storage/volume_ownership.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class HighWaterMarkTest : public FaultFixture {
 protected:
  // Leaves a running cluster with a message that backup_path lacks.
  void start_after_backup(uint64_t lock_server_count) {
    start_cluster({.node_count = 1, .lock_server_count = lock_server_count, .volume_size = "256M"});
    stop_cluster();
    copy_file(get_image_path(), backup_path);
    restart_processes();
    write_file(message_path, "body");
  }

  static void copy_file(const Path& source, const Path& target) {
    run_checked_command({"cp", "--sparse=always", source, target});
  }

  void remove_state_files(const std::string& pattern) {
    run_checked_command({"find", get_directory(), "-maxdepth", "1", "-name", pattern, "-delete"});
  }

  void replace_image(const Path& source) {
    std::filesystem::remove(get_image_path().string() + ".log");
    copy_file(source, get_image_path());
    remove_state_files("boot-id-*");
  }

  void run_on_image(CommandLine arguments) {
    arguments.push_back(get_image_path());
    run_checked_command(make_tandemfs_command(arguments));
  }

  void serve_restored_backup() {
    copy_file(backup_path, get_image_path());
    run_on_image({"restore"});
    start_daemon("block", {"block-server", get_image_path()});
  }

  // The host is this cluster's own, and `cluster up` selects higher ports.
  void change_lock_server_address() {
    const Endpoint address = read_cluster_config().lock_servers.front();
    write_file(get_config_path(),
               boost::replace_first_copy(read_file(get_config_path()), address.to_string(),
                                         Endpoint{address.host, 11000}.to_string()));
  }

  // Returns the error message.
  std::string expect_refused_start() {
    const ProcessResult start =
        run_command(make_tandemfs_command({"cluster", "up", get_directory()}));
    EXPECT_EQ(start.exit_code, 1);
    EXPECT_THAT(start.error_output, HasSubstr("older than the high-water mark"));
    return start.error_output;
  }

  bool wait_for_problem(const std::string& text) {
    return wait_until([&] {
      const ProcessResult status =
          run_command(make_tandemfs_command({"status", "--config", get_config_path()}));
      return status.exit_code == 1 && status.error_output.find(text) != std::string::npos;
    });
  }

  const Path backup_path = get_directory() / "backup.img";
  const Path message_path = get_mount(0) / "message";
};

TEST_F(HighWaterMarkTest, OlderImageIsRefusedUntilTheCurrentOneReturns) {
  start_after_backup(3);
  stop_cluster();
  copy_file(get_image_path(), get_directory() / "current.img");
  replace_image(backup_path);
  run_on_image({"take-over"});
  expect_refused_start();
  remove_state_files("mark-*-0");
  expect_refused_start();
  replace_image(get_directory() / "current.img");
  restart_processes();
  EXPECT_EQ(read_file(message_path), "body");
}

TEST_F(HighWaterMarkTest, HostThatHasServedARefusedImageAcceptsTheCurrentOne) {
  start_after_backup(1);
  stop_cluster();
  copy_file(get_image_path(), get_directory() / "current.img");
  replace_image(backup_path);
  expect_refused_start();
  copy_file(get_directory() / "current.img", get_image_path());
  restart_processes();
  EXPECT_EQ(read_file(message_path), "body");
}

TEST_F(HighWaterMarkTest, OlderImageIsRefusedAfterABootWithAFutureClock) {
  constexpr uint64_t kFutureBootId = uint64_t{1} << 62;
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  stop_cluster();
  {
    const auto image = open_file(get_image_path(), FileAccess::kReadWrite).value();
    ASSERT_TRUE(VolumeOwnership::acquire(*image).value()->release(kFutureBootId));
  }
  copy_file(get_image_path(), backup_path);
  restart_processes();
  write_file(message_path, "body");
  stop_cluster();
  replace_image(backup_path);
  expect_refused_start();
}

TEST_F(HighWaterMarkTest, OlderImageIsRefusedAfterACrashOfAllProcesses) {
  start_after_backup(3);
  kill_processes(list_process_names());
  replace_image(backup_path);
  expect_refused_start();
  run_on_image({"restore"});
  restart_processes();
  EXPECT_FALSE(std::filesystem::exists(message_path));
}

TEST_F(HighWaterMarkTest, OlderImageIsRefusedWhileTheLaterNodeIsPaused) {
  start_after_backup(1);
  pause_process("node-0");
  terminate_process("lock-0");
  terminate_process("block");
  replace_image(backup_path);
  run_on_image({"take-over"});
  start_daemon("block", {"block-server", get_image_path()});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  start_node(1);
  EXPECT_TRUE(wait_for_problem("run `tandemfs restore IMAGE`"));
  EXPECT_THAT(read_log("lock-0"), HasSubstr("run `tandemfs restore IMAGE`"));
  EXPECT_FALSE(wait_for_mount(1, 3s));
}

TEST_F(HighWaterMarkTest, EachRestoreOfOneBackupStartsANewIncarnation) {
  start_after_backup(1);
  for (const char* name : {"first.img", "second.img"}) {
    stop_cluster();
    copy_file(backup_path, get_image_path());
    run_on_image({"restore"});
    restart_processes();
    EXPECT_FALSE(std::filesystem::exists(message_path));
    write_file(message_path, name);
    stop_cluster();
    copy_file(get_image_path(), get_directory() / name);
  }
  for (const Path& image : {get_directory() / "first.img", backup_path}) {
    replace_image(image);
    expect_refused_start();
  }
  replace_image(get_directory() / "second.img");
  restart_processes();
  EXPECT_EQ(read_file(message_path), "second.img");
}

TEST_F(HighWaterMarkTest, RefusalNamesTheRestoreThatExceedsAFutureIncarnation) {
  constexpr uint64_t kFutureIncarnation = uint64_t{1} << 62;
  start_after_backup(1);
  stop_cluster();
  run_on_image({"restore", "--after", std::to_string(kFutureIncarnation - 1)});
  restart_processes();
  stop_cluster();
  replace_image(backup_path);
  run_on_image({"restore"});
  EXPECT_THAT(expect_refused_start(),
              HasSubstr(fmt::format("restore --after {} IMAGE", kFutureIncarnation)));
  run_on_image({"restore", "--after", std::to_string(kFutureIncarnation)});
  restart_processes();
  EXPECT_FALSE(std::filesystem::exists(message_path));
}

TEST_F(HighWaterMarkTest, NodeOfAnEarlierIncarnationExitsAndStallsNobody) {
  start_after_backup(1);
  pause_process("node-0");
  terminate_process("block");
  serve_restored_backup();
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  signal_process("node-0", SIGCONT);
  wait_for_process_exit("node-0");
  EXPECT_THAT(read_log("node-0"), HasSubstr("replaced by a restored backup"));
  EXPECT_FALSE(std::filesystem::exists(get_mount(1) / "message"));
  EXPECT_EQ(query_counter("node-1", "fs.rejoins"), 0);
}

TEST_F(HighWaterMarkTest, RestartedProcessOfAnEarlierIncarnationExits) {
  start_after_backup(1);
  terminate_process("block");
  crash_node_process("node-0");
  serve_restored_backup();
  ASSERT_TRUE(wait_for_log("node-0", "replaced by a restored backup"));
  EXPECT_TRUE(wait_until([&] { return !is_process_running("supervisor-0"); }));
  wait_for_process_exit("node-0");
}

TEST_F(HighWaterMarkTest, BlockServerRestartWaitsForAMajorityOrARetirement) {
  start_cluster({.node_count = 1, .lock_server_count = 3, .volume_size = "256M"});
  ASSERT_TRUE(wait_until([&] {
    const nlohmann::json servers = query_status()["lock_servers"];
    return std::ranges::all_of(servers,
                               [](const auto& server) -> bool { return server["is_voter"]; });
  }));
  kill_processes({"lock-1", "lock-2"});
  write_file(message_path, "body");
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path()});
  EXPECT_TRUE(wait_for_problem("waiting for [1, 2]"));
  terminate_process("lock-0");
  write_file(get_config_path(), read_file(get_config_path()) + "retired_lock_servers = [1, 2]\n");
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  EXPECT_EQ(wait_for_result(start_read(message_path), 60s), 0);
}

TEST_F(HighWaterMarkTest, CorruptMarkAndNewVolumeStart) {
  start_after_backup(1);
  stop_cluster();
  run_checked_command({"sh", "-c", R"(printf damage 1<>$(ls "$0"/mark-*-0))", get_directory()});
  restart_processes();
  EXPECT_THAT(read_log("lock-0"), HasSubstr("continuing without a high-water mark"));
  stop_cluster();
  run_on_image({"mkfs", "--force"});
  restart_processes();
  EXPECT_FALSE(std::filesystem::exists(message_path));
  stop_cluster();
  replace_image(backup_path);
  expect_refused_start();
}

TEST_F(HighWaterMarkTest, RefusedRestoreChangesNothing) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  const CommandLine restore = make_tandemfs_command({"restore", get_image_path()});
  EXPECT_THAT(run_command(restore).error_output, HasSubstr("in use"));
  stop_cluster();
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const std::string superblock = read_range(image, 0, kSectorBytes);
  write_range(image, 64, "damage");
  copy_file(get_image_path(), backup_path);
  EXPECT_THAT(run_command(restore).error_output, HasSubstr("corrupt superblock"));
  run_checked_command({"cmp", get_image_path(), backup_path});
  write_range(image, 0, superblock);
}

TEST_F(HighWaterMarkTest, LockServerRefusesAnUnusableStateDirectory) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  const ProcessResult result =
      run_command(make_tandemfs_command({"lock-server", "--id", "0", "--config", get_config_path(),
                                         "--state-directory", get_image_path()}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, HasSubstr("needs a writable state directory"));
}

TEST_F(HighWaterMarkTest, MarkOfARestoredCopyDoesNotRefuseTheOriginal) {
  start_after_backup(1);
  stop_cluster();
  const Path copy_directory = get_directory() / "copy";
  std::filesystem::create_directory(copy_directory);
  copy_file(backup_path, copy_directory / "disk.img");
  run_checked_command(make_tandemfs_command({"restore", copy_directory / "disk.img"}));
  // The copies of the marks make the two state directories act as one.
  const auto copy_marks = [](const Path& source, const Path& target) {
    run_checked_command({"sh", "-c", R"(cp "$0"/mark-* "$1")", source, target});
  };
  const auto original_names = list_names(get_directory());
  copy_marks(get_directory(), copy_directory);
  const ProcessResult start = run_command(make_tandemfs_command(
      {"cluster", "up", copy_directory, "--nodes=1", "--lock-servers=1", "--metrics-address=off"}));
  run_command(make_tandemfs_command({"cluster", "down", copy_directory}));
  ASSERT_EQ(start.exit_code, 0) << start.error_output;
  copy_marks(copy_directory, get_directory());
  restart_processes();
  EXPECT_EQ(read_file(message_path), "body");

  stop_cluster();
  change_lock_server_address();
  restart_processes();
  EXPECT_EQ(read_file(message_path), "body");

  // Bug 925: the server moves to a machine that has only the copy's mark.
  stop_cluster();
  remove_state_files("mark-*");
  copy_marks(copy_directory, get_directory());
  for (const std::string& name : original_names) {
    if (name.starts_with("mark-")) {
      remove_state_files(name);
    }
  }
  restart_processes();
  EXPECT_EQ(read_file(message_path), "body");
}

TEST_F(HighWaterMarkTest, EarlierIncarnationIsRefusedAtANewAddress) {
  start_after_backup(1);
  stop_cluster();
  run_on_image({"restore"});
  restart_processes();
  stop_cluster();
  replace_image(backup_path);
  change_lock_server_address();
  expect_refused_start();
  run_on_image({"restore"});
}

TEST_F(HighWaterMarkTest, OlderImageIsRefusedAtANewAddress) {
  start_after_backup(1);
  stop_cluster();
  replace_image(backup_path);
  change_lock_server_address();
  expect_refused_start();
  run_on_image({"restore"});
}

TEST_F(HighWaterMarkTest, RestoredCopyMountsBesideAWaitingNodeWithALockHolder) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  const Path marker = get_directory() / "locked";
  const Path copy_directory = get_directory() / "copy";
  std::filesystem::create_directory(copy_directory);
  const Subprocess holder({"flock", "--no-fork", get_mount(0) / "lock", "sh", "-c",
                           R"(: >"$0"; exec sleep 600)", marker});
  // The holder's exit would wait for the block server.
  BOOST_SCOPE_EXIT_ALL(&) {
    kill_cluster();
    run_command(make_tandemfs_command({"cluster", "down", copy_directory}));
  };
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  terminate_process("block");
  ASSERT_TRUE(wait_for_log("node-0", "is waiting for the block server"));
  copy_file(get_image_path(), copy_directory);
  run_checked_command(make_tandemfs_command({"restore", copy_directory / "disk.img"}));
  run_checked_command(make_tandemfs_command({"cluster", "up", copy_directory, "--nodes", "1",
                                             "--lock-servers", "1", "--metrics-address", "off"}));
  EXPECT_TRUE(std::filesystem::exists(copy_directory / "mnt" / "0" / "lock"));
}

}  // namespace
}  // namespace tandemfs
