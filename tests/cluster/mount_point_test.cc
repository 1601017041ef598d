// What a mount point leads to while its node does not serve.

#include <fmt/format.h>
#include <sys/mount.h>

#include <boost/scope_exit.hpp>
#include <regex>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

class MountPointTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
  }

  // Kills node 1 and mounts it again, while a caller polls. Returns the new node.
  Subprocess& replace_mount() {
    kill_processes({"node-1"});
    const BackgroundCall call = start_call([path = get_mount(1) / "file"] {
      int error = ENOTCONN;
      for (const auto deadline = std::chrono::steady_clock::now() + 60s;
           (error == ENOTCONN || error == ECONNABORTED) &&
           std::chrono::steady_clock::now() < deadline;
           std::this_thread::sleep_for(20us)) {
        error = try_open(path, O_RDONLY);
      }
      return error;
    });
    Subprocess& node = start_daemon("node-1", {"mount", get_mount(1), "--id", "1"});
    EXPECT_EQ(wait_for_result(call, 60s), 0);
    return node;
  }
};

TEST_F(MountPointTest, ExistingFileIsNotMissingWhileItsMountIsReplaced) {
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  replace_mount();
  replace_mount();
  terminate_process("node-1");
  EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
}

TEST_F(MountPointTest, UnmountOfAReplacedMountLeavesNoMount) {
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  Subprocess& node = replace_mount();
  ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_DETACH)), 0);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
}

// mount.tandemfs passes an automount point in this way.
TEST_F(MountPointTest, NodeMountsThroughTheLinkOfADescriptor) {
  fs::create_directory(get_mount(1));
  FileDescriptor directory = open_file(get_mount(1), O_PATH | O_CLOEXEC);
  start_daemon("node-1",
               {"mount", fmt::format("/proc/{}/fd/{}", getpid(), directory.get()), "--id", "1"});
  ASSERT_TRUE(wait_for_log("node-1", "is mounted on " + get_mount(1).string()));
  directory = FileDescriptor();
  crash_node_process("node-1");
  EXPECT_EQ(wait_for_result(start_read(get_mount(1) / "file"), 60s), 0);
  terminate_process("node-1");
  EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
}

TEST_F(MountPointTest, UnprotectedDirectoryAcceptsFilesAfterAnyUnmount) {
  terminate_process("node-0");
  EXPECT_EQ(try_write_file(get_mount(0) / "after_tandemfs", "data"), 0);
  // The reference is the local filesystem.
  const Path source = get_directory() / "source";
  fs::create_directory(source);
  ASSERT_EQ(get_errno(mount(source.c_str(), get_mount(0).c_str(), nullptr, MS_BIND, nullptr)), 0);
  ASSERT_EQ(get_errno(umount2(get_mount(0).c_str(), MNT_DETACH)), 0);
  EXPECT_EQ(try_write_file(get_mount(0) / "after_local", "data"), 0);
}

TEST_F(MountPointTest, CallAfterAKillOfTheSupervisorWithoutSystemdChangesNothing) {
  kill_processes({"node-0"});
  EXPECT_THAT(wait_for_result(start_write(get_mount(0) / "new"), 60s),
              testing::AnyOf(ENOTCONN, ECONNABORTED));
  restart_processes();
  EXPECT_THAT(list_names(get_mount(0)), testing::ElementsAre("file"));
}

TEST_F(MountPointTest, CommandOfTheDeploymentGuideProtectsItsMountPoint) {
  const std::string guide = read_file(TANDEMFS_DEPLOYMENT_DOCUMENT);
  const std::string section = guide.substr(guide.find("## Without systemd"));
  std::smatch match;
  ASSERT_TRUE(std::regex_search(section, match, std::regex("\ntandemfs (mount .*)\n")));
  std::istringstream words(match.str(1));
  const CommandLine arguments{std::istream_iterator<std::string>(words), {}};

  const Path mount_point = get_mount(0);
  terminate_process("node-0");
  if (run_command({"chattr", "+i", mount_point}).exit_code != 0) {
    GTEST_SKIP() << "cannot set the immutable attribute";
  }
  run_checked_command({"chattr", "-i", mount_point});
  BOOST_SCOPE_EXIT_ALL(&) {
    kill_cluster();
    umount2(mount_point.c_str(), MNT_DETACH);
    run_command({"chattr", "-i", mount_point});
  };
  write_file(get_config_path(), fmt::format("mount_points = ['{}']\n{}", mount_point.string(),
                                            read_file(get_config_path())));
  start_daemon("node-0", arguments);
  ASSERT_TRUE(wait_until([&] { return fs::exists(mount_point / "file"); }));
  terminate_process("node-0");
  EXPECT_EQ(try_write_file(mount_point / "local", "data"), EPERM);
}

}  // namespace
}  // namespace tandemfs
