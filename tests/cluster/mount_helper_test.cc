// The flags of packaging/mount.tandemfs, and the order of the systemd units.

#include <sys/mount.h>
#include <sys/statvfs.h>

#include <csignal>
#include <fstream>
#include <regex>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

class MountHelperTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "the helper requires root";
    }
    start_cluster({.node_count = 1});
    for (const char* name : {"bin", "sbin", "mount", "bound"}) {
      fs::create_directory(get_directory() / name);
    }
    fs::create_symlink(make_tandemfs_command({}).front(), get_directory() / "bin/tandemfs");
    fs::copy(TANDEMFS_PACKAGING_DIRECTORY "/mount.tandemfs", get_directory() / "sbin");
  }

  void TearDown() override {
    umount2(bind_mount_point.c_str(), MNT_DETACH);
    run_command({TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs", mount_point, "--lazy"});
    if (fs::exists(fstab_path)) {
      run_command({"chattr", "-i", mount_point});
    }
    ClusterTest::TearDown();
  }

  void run_helper(const std::string& options) {
    run_checked_command({"env", "LIBMOUNT_FSTAB=" + fstab_path.string(),
                         get_directory() / "sbin/mount.tandemfs", "tandemfs", mount_point, "-o",
                         options + ",id=1,config=" + get_config_path().string()});
  }

  void add_fstab_entry() {
    write_file(fstab_path, "tandemfs " + mount_point.string() + "/ tandemfs id=1 0 0\n");
  }

  void mount_and_unmount() {
    run_helper("rw");
    EXPECT_EQ(try_write_file(mount_point / "file", "data"), 0);
    run_checked_command({TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs", mount_point});
  }

  bool can_set_immutable_attribute() {
    return run_command({"chattr", "+i", bind_mount_point}).exit_code == 0 &&
           run_command({"chattr", "-i", bind_mount_point}).exit_code == 0;
  }

  static uint64_t get_mount_flags(const Path& path) {
    struct statvfs statistics{};
    EXPECT_EQ(statvfs(path.c_str(), &statistics), 0);
    return statistics.f_flag & (ST_RDONLY | ST_NOEXEC | ST_NOSUID | ST_NODEV);
  }

  const Path mount_point = get_directory() / "mount";
  const Path fstab_path = get_directory() / "fstab";
  const Path bind_mount_point = get_directory() / "bound";
};

TEST_F(MountHelperTest, UnmountedDirectoryOfAnFstabEntryAcceptsNoFile) {
  if (!can_set_immutable_attribute()) {
    GTEST_SKIP() << "cannot set the immutable attribute";
  }
  add_fstab_entry();
  for (int count = 0; count < 2; ++count) {
    mount_and_unmount();
    EXPECT_EQ(try_write_file(mount_point / "local", ""), EPERM);
  }
}

TEST_F(MountHelperTest, DirectoryOfAnFstabEntryWithASymbolicLinkAcceptsNoFile) {
  if (!can_set_immutable_attribute()) {
    GTEST_SKIP() << "cannot set the immutable attribute";
  }
  fs::create_symlink(".", get_directory() / "a link");
  write_file(fstab_path,
             "tandemfs " + get_directory().string() + "/a\\040link/mount tandemfs id=1 0 0\n");
  mount_and_unmount();
  EXPECT_EQ(try_write_file(mount_point / "local", ""), EPERM);
}

TEST_F(MountHelperTest, NonemptyDirectoryOfAnFstabEntryStaysMutable) {
  add_fstab_entry();
  write_file(mount_point / "local", "");
  mount_and_unmount();
  EXPECT_TRUE(fs::remove(mount_point / "local"));
}

TEST_F(MountHelperTest, DirectoryWithoutAnFstabEntryCanBeRemoved) {
  mount_and_unmount();
  EXPECT_TRUE(fs::remove(mount_point));
}

// systemctl kill signals every process of a unit.
TEST_F(MountHelperTest, CounterSignalToAllProcessesKeepsTheMount) {
  run_helper("rw");
  size_t process_count = 0;
  for (const Path& entry : fs::directory_iterator("/proc")) {
    std::string command;
    for (std::ifstream file(entry / "cmdline"); std::getline(file, command, '\0');) {
      if (command == mount_point) {
        process_count += kill(std::stoi(entry.filename()), SIGUSR1) == 0 ? 1 : 0;
        break;
      }
    }
  }
  ASSERT_GE(process_count, 3);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_EQ(try_write_file(mount_point / "file", "data"), 0);
  EXPECT_THAT(list_names(get_mount(0)), testing::ElementsAre("file"));
  EXPECT_EQ(
      run_command({TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs", mount_point}).exit_code,
      0);
}

class AutomountTest : public MountHelperTest {
 protected:
  // Runs `script` in a mount namespace of its own, as the automounter of `mount_point`. autofs
  // blocks an access by any other process group until the reader of its pipe has answered.
  // $0 is `mount_point`.
  ProcessResult run_as_automounter(const std::string& script) {
    constexpr const char* kAutomounter = R"py(
import os, subprocess, sys
reader, writer = os.pipe()
options = f"fd={writer},pgrp={os.getpgrp()},minproto=5,maxproto=5,direct"
if subprocess.call(["mount", "-t", "autofs", "-o", options, "test", sys.argv[4]], pass_fds=[writer]):
    sys.exit(77)
sys.exit(subprocess.call(sys.argv[1:]))
)py";
    constexpr const char* kFunctions = R"sh(
helper=$1 config=$2 unmount_helper=$3
mount_node() { "$helper" tandemfs "$1" -o "id=1,timeout=30,config=$config"; }
unmount_node() { "$unmount_helper" "$1"; }
)sh";
    return run_command({"env", "LIBMOUNT_FSTAB=" + fstab_path.string(), "unshare", "--mount",
                        "--propagation=slave", "setsid", "--wait", "python3", "-c", kAutomounter,
                        "sh", "-ec", kFunctions + script, mount_point,
                        get_directory() / "sbin/mount.tandemfs", get_config_path(),
                        Path(TANDEMFS_PACKAGING_DIRECTORY) / "umount.fuse.tandemfs"});
  }
};

TEST_F(AutomountTest, NodeMountsOnAnAutomountPoint) {
  const ProcessResult result = run_as_automounter(R"(mount_node "$0"; unmount_node "$0")");
  if (result.exit_code == 77) {
    GTEST_SKIP() << "cannot mount autofs";
  }
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
}

TEST_F(AutomountTest, NodeBelowAnAutomountedParentLeavesTheProcessGroup) {
  const ProcessResult result = run_as_automounter(R"sh(
mount -t tmpfs test "$0"
mkdir "$0/child"
mount_node "$0/child"
node=$(grep -lsx tandemfs /proc/[0-9]*/comm | while read -r path; do
  if grep -qszxF "$0/child" "${path%comm}cmdline"; then echo "${path%comm}stat"; break; fi
done)
node_group=$(cut -d ' ' -f 5 "$node") || true
unmount_node "$0/child"
[ "$node_group" -ne "$(cut -d ' ' -f 5 /proc/self/stat)" ]
)sh");
  if (result.exit_code == 77) {
    GTEST_SKIP() << "cannot mount autofs";
  }
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
}

TEST_F(AutomountTest, DirectoryUnderAnAutomountPointAcceptsNoFile) {
  if (!can_set_immutable_attribute()) {
    GTEST_SKIP() << "cannot set the immutable attribute";
  }
  add_fstab_entry();
  const ProcessResult result =
      run_as_automounter(R"(for count in 1 2; do mount_node "$0"; unmount_node "$0"; done)");
  if (result.exit_code == 77) {
    GTEST_SKIP() << "cannot mount autofs";
  }
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
  EXPECT_EQ(try_write_file(mount_point / "local", ""), EPERM);
}

TEST_F(MountHelperTest, ReadOnlyMountIsNeverWritable) {
  {
    const std::jthread creator([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        try_open(mount_point / "file", O_CREAT | O_WRONLY);
      }
    });
    run_helper("ro,noexec");
  }
  EXPECT_THAT(list_names(get_mount(0)), testing::IsEmpty());
  EXPECT_EQ(get_mount_flags(mount_point), ST_RDONLY | ST_NOEXEC | ST_NOSUID | ST_NODEV);
  run_helper("remount,rw");
  EXPECT_EQ(get_mount_flags(mount_point), ST_NOSUID | ST_NODEV);
}

TEST_F(MountHelperTest, ReadOnlyRemountReachesEveryCopyOfTheMount) {
  run_helper("rw");
  ASSERT_EQ(mount(mount_point.c_str(), bind_mount_point.c_str(), nullptr, MS_BIND, nullptr), 0);
  run_helper("remount,ro");
  EXPECT_EQ(try_write_file(bind_mount_point / "file", ""), EROFS);
}

TEST_F(MountHelperTest, RemountNeedsNoFstabEntry) {
  run_helper("noexec");
  fs::copy_symlink(TANDEMFS_PACKAGING_DIRECTORY "/mount.fuse.tandemfs",
                   get_directory() / "sbin/mount.fuse.tandemfs");
  run_checked_command({"unshare", "--mount", "--propagation=slave", "sh", "-c",
                       R"(mount --bind "$0" /sbin && mount -o remount,ro "$1")",
                       get_directory() / "sbin", mount_point});
  EXPECT_EQ(try_write_file(mount_point / "file", ""), EROFS);
}

TEST_F(MountHelperTest, KeyFileIsRelativeToASymbolicLinkToTheConfiguration) {
  const Path target = get_directory() / "bin/cluster.toml";
  const Path link = get_directory() / "link.toml";
  const std::string config = read_file(get_config_path());
  std::smatch match;
  ASSERT_TRUE(std::regex_search(config, match, std::regex("key_file = .(.*).")));
  fs::copy_file(get_config_path().parent_path() / match.str(1), get_directory() / "copy.key");
  write_file(target, match.format("$`key_file = 'copy.key'$'"));
  fs::create_symlink(target, link);
  const ProcessResult result = run_command({get_directory() / "sbin/mount.tandemfs", "tandemfs",
                                            mount_point, "-o", "id=1,config=" + link.string()});
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
}

TEST_F(MountHelperTest, UnmountSucceedsOnlyIfTheNodeLeaves) {
  const Path helper = TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs";
  // A mount namespace that another test creates cannot copy a mount of this one.
  run_checked_command(
      {"unshare", "--mount", "--propagation=slave", "sh", "-c",
       R"("$0/sbin/mount.tandemfs" tandemfs "$0/mount" -o "id=1,config=$1" && "$2" "$0/mount")",
       get_directory(), get_config_path(), helper});

  run_helper("rw");
  fs::create_directory(mount_point / "directory");
  pause_process("block");
  const ProcessResult result =
      Subprocess({helper, mount_point}).wait_for_exit(std::chrono::seconds(60));
  signal_process("block", SIGCONT);
  EXPECT_EQ(result.exit_code, 32);
  EXPECT_THAT(result.error_output, testing::HasSubstr("is unmounted, but"));
}

// A helper thread of the node uses the mount for a moment, as `directory` does here.
TEST_F(MountHelperTest, UnmountRetriesWhileTheMountIsBusy) {
  const Path helper = TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs";
  run_helper("rw");
  FileDescriptor directory = open_file(mount_point, O_PATH | O_CLOEXEC);
  const ProcessResult result = run_command({helper, mount_point});
  EXPECT_EQ(result.exit_code, 32);
  EXPECT_THAT(result.error_output, testing::HasSubstr("target is busy"));
  EXPECT_EQ(try_write_file(mount_point / "file", "data"), 0);

  // The helper runs this script between two attempts. It returns once the mount is unused.
  const Path bin_directory = get_directory() / "bin";
  write_file(bin_directory / "sleep", R"(#!/bin/sh
: >"$0.started"
until [ -e "$0.closed" ]; do /bin/sleep 0.01; done
exec /bin/sleep "$@"
)");
  fs::permissions(bin_directory / "sleep", fs::perms::owner_all);
  Subprocess unmount(
      {"env", "PATH=" + bin_directory.string() + ":/usr/bin:/bin", helper, mount_point});
  EXPECT_TRUE(wait_until([&] { return fs::exists(bin_directory / "sleep.started"); }));
  directory = FileDescriptor();
  write_file(bin_directory / "sleep.closed", "");
  EXPECT_THAT(unmount.wait_for_exit().error_output, testing::Not(testing::HasSubstr("is busy")));
  EXPECT_FALSE(fs::exists(mount_point / "file"));
}

// The helper thread that delivers a new owner outlives the descriptor.
TEST_F(MountHelperTest, RemoteChownDoesNotFailAnUnmountAfterTheLastClose) {
  run_helper("rw");
  const std::jthread changer([path = get_mount(0)](const std::stop_token& stop) {
    for (uid_t uid = 5000; !stop.stop_requested(); ++uid) {
      ASSERT_EQ(chown(path.c_str(), uid, 0), 0);
    }
  });
  ASSERT_EQ(try_open(mount_point, O_DIRECTORY), 0);
  const ProcessResult result =
      run_command({TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs", mount_point});
  EXPECT_THAT(result.error_output, testing::Not(testing::HasSubstr("is busy")));
  EXPECT_EQ(get_status(mount_point).st_dev, get_status(get_directory()).st_dev);
}

using ServiceUnitTest = ClusterTest;

// Without one, it accepts an earlier copy of the image.
TEST(BlockServerUnitTest, HasAStateDirectory) {
  EXPECT_THAT(read_file(TANDEMFS_PACKAGING_DIRECTORY "/systemd/tandemfs-block-server.service"),
              testing::HasSubstr("\nStateDirectory="));
}

TEST(BlockServerUnitTest, StopsBeforeTheServicesOfItsDevice) {
  for (const std::string name : {"block-server", "standby"}) {
    const std::string unit =
        read_file(TANDEMFS_PACKAGING_DIRECTORY "/systemd/tandemfs-" + name + ".service");
    for (const std::string service : {"iscsid", "open-iscsi", "multipathd"}) {
      EXPECT_THAT(unit, testing::ContainsRegex("\nAfter=[^\n]*" + service + "\\.service")) << name;
    }
  }
}

TEST_F(ServiceUnitTest, StateDirectoryOnANetworkDeviceFormsNoOrderingCycle) {
  if (run_command({"sh", "-c", "command -v systemd-analyze"}).exit_code != 0) {
    GTEST_SKIP() << "systemd-analyze is not installed";
  }
  const Path unit_path = get_directory() / "tandemfs-block-server.service";
  std::string unit = read_file(TANDEMFS_PACKAGING_DIRECTORY "/systemd" / unit_path.filename());
  const std::string command = "ExecStart=tandemfs";
  write_file(unit_path, unit.replace(unit.find(command), command.size(),
                                     "ExecStart=" + make_tandemfs_command({}).front()));
  const auto has_cycle = [&](const std::string& options) {
    write_file(get_directory() / "var-lib-tandemfs.mount",
               "[Mount]\nWhat=none\nWhere=/var/lib/tandemfs\nType=tmpfs\nOptions=" + options);
    return run_command({"systemd-analyze", "verify", "--man=no", unit_path})
               .error_output.find("ordering cycle") != std::string::npos;
  };
  ASSERT_FALSE(has_cycle("defaults"));
  EXPECT_FALSE(has_cycle("_netdev"));
}

}  // namespace
}  // namespace tandemfs
