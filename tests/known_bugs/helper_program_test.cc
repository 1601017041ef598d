// The preload library, and the helpers of mount(8) and umount(8).

#include <fmt/format.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

TEST(PreloadLibraryTest, InvalidPointerGivesEfault) {
  constexpr const char* kScript = R"(
import ctypes
ctypes.CDLL(None, use_errno=True).rename(ctypes.c_void_p(8), b"target")
raise SystemExit(ctypes.get_errno())
)";
  const auto run_rename = [&](const std::string& library) {
    return run_command(
               {"prlimit", "--core=0", "env", "LD_PRELOAD=" + library, "python3", "-c", kScript})
        .exit_code;
  };
  ASSERT_EQ(run_rename(""), EFAULT);
  const int exit_code = run_rename(TANDEMFS_PRELOAD_LIBRARY);
  ASSERT_THAT(exit_code, testing::AnyOf(EFAULT, 128 + SIGSEGV));
  EXPECT_KNOWN_BUG(63, exit_code == EFAULT);
}

class MountHelperTest : public FaultFixture {
 protected:
  // Mounts node 1 with mount.tandemfs, whose `tandemfs` also records the node's process id.
  void mount_with_helper() {
    start_cluster({.node_count = 1, .lock_server_count = 1});
    for (const char* name : {"bin", "sbin", "mnt/1"}) {
      fs::create_directory(get_directory() / name);
    }
    write_range(open_file(get_directory() / "bin/tandemfs", O_WRONLY | O_CREAT, 0755), 0,
                fmt::format("#!/bin/sh\necho $$ >{:?}\nexec {:?} \"$@\" --pid-file {:?}\n",
                            (get_directory() / "run/supervisor-1.pid").string(),
                            make_tandemfs_command({}).front(),
                            (get_directory() / "run/node-1.pid").string()));
    fs::copy(TANDEMFS_PACKAGING_DIRECTORY "/mount.tandemfs", get_directory() / "sbin");
    run_checked_command({get_directory() / "sbin/mount.tandemfs", "tandemfs", get_mount(1), "-o",
                         "id=1,config=" + get_config_path().string()});
  }
};

// Without an entry, mount(8) runs FUSE's generic helper, which passes its arguments to tandemfs.
TEST_F(MountHelperTest, RemountNeedsNoFstabEntry) {
  mount_with_helper();
  const Path program = make_tandemfs_command({}).front();
  const ProcessResult result = run_command(
      {"unshare", "--mount", "--propagation=slave", "sh", "-c",
       R"(mount --bind "$0" /usr/local/bin && echo installed && mount -o remount,ro "$1")",
       program.parent_path(), get_mount(1)});
  ASSERT_THAT(result.output, testing::StartsWith("installed")) << result.error_output;
  EXPECT_INTERMITTENT_BUG(63, result.exit_code == 0) << result.error_output;
}

TEST_F(MountHelperTest, UnmountFailsIfTheNodeCannotLeave) {
  mount_with_helper();
  pause_process("block");
  Subprocess helper(
      {TANDEMFS_PACKAGING_DIRECTORY "/umount.fuse.tandemfs", get_mount(1), "--no-canonicalize"});
  const int exit_code = helper.wait_for_exit(60s).exit_code;
  EXPECT_INTERMITTENT_BUG(63, exit_code != 0 && exit_code != 128 + SIGKILL)
      << "exit code: " << exit_code;
}

}  // namespace
}  // namespace tandemfs
