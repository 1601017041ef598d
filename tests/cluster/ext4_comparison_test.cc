// The limits of docs/posix.md that ext4 shares. Each test shows the behavior on both.

#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class Ext4ComparisonTest : public FaultFixture {
 protected:
  void SetUp() override {
    struct statfs statistics{};
    ASSERT_EQ(statfs(get_directory().c_str(), &statistics), 0);
    if (statistics.f_type != EXT4_SUPER_MAGIC) {
      GTEST_SKIP() << "the temporary directory is not on ext4";
    }
    create_directory(reference);
    start_cluster({.node_count = 2, .lock_server_count = 1});
  }

  bool consume_marker(const char* name) const {
    return wait_until([&] { return std::filesystem::remove(get_directory() / name); });
  }

  // A shell inherits a lock in `directory`, and after `inject_fault` closes the descriptor and runs
  // `command`. That must write, after `recover`, while another process holds the lock through
  // `other_directory`.
  void expect_write_after_close(
      const Path& directory, const Path& other_directory, const std::string& command,
      const std::function<void()>& inject_fault = [] {},
      const std::function<void()>& recover = [] {}) const {
    // The lock's user may not signal the shell, so no node kills it.
    const std::string script = R"sh(
exec 8<&0 9>"$1/lock"
setpriv --reuid=5001 flock 9 && : >"$0/locked"
until rm "$0/faulted" 2>/dev/null; do sleep 0.05; done
exec 9>&-
write_when_told() { : >"$0/closed"; cat <&8; mkdir "$1/written"; }
)sh" + command;
    Subprocess shell({"sh", "-c", R"(sh -c "$0" "$@" | cat)", script, get_directory(), directory});
    ASSERT_TRUE(consume_marker("locked"));
    inject_fault();
    write_file(get_directory() / "faulted", "");
    ASSERT_TRUE(consume_marker("closed"));
    recover();
    const Subprocess holder({"flock", "--no-fork", other_directory / "lock", "sh", "-c",
                             R"(: >"$0/held"; exec cat)", get_directory()});
    ASSERT_TRUE(consume_marker("held"));
    EXPECT_EQ(shell.wait_for_exit().error_output, "");
    EXPECT_TRUE(exists(other_directory / "written"));
  }

  const Path reference = get_directory() / "reference";
};

TEST_F(Ext4ComparisonTest, ProcessThatHasClosedAnInheritedLockCanWrite) {
  const std::string command = R"(write_when_told "$1")";
  expect_write_after_close(reference, reference, command);
  expect_write_after_close(
      get_mount(0), get_mount(1), command, [&] { kill_processes({"node-0"}); },
      [&] { restart_processes(); });
}

TEST_F(Ext4ComparisonTest, OrphanWithoutTheDescriptorOfALockCanWrite) {
  const std::string command =
      R"((while kill -0 $$ 2>/dev/null; do sleep 0.01; done; write_when_told "$1") &)";
  expect_write_after_close(reference, reference, command);
  expect_write_after_close(get_mount(0), get_mount(1), command, [&] {
    pause_process("node-0");
    EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
    signal_process("node-0", SIGCONT);
    EXPECT_TRUE(wait_for_log("node-0", "may have lost a file lock"));
  });
}

TEST_F(Ext4ComparisonTest, OrdinaryUserCanCreateOnlyTheWhiteoutDevice) {
  for (const Path& path : {reference, get_mount(0)}) {
    ASSERT_EQ(chmod(path.c_str(), 0777), 0);
    const FileDescriptor directory = open_file(path, O_PATH);
    run_as_user({5001, 6001}, [&] {
      EXPECT_EQ(get_errno(mknodat(directory.get(), "whiteout", S_IFCHR, 0)), 0) << path;
      EXPECT_EQ(get_errno(mknodat(directory.get(), "character", S_IFCHR, 1)), EPERM) << path;
      EXPECT_EQ(get_errno(mknodat(directory.get(), "block", S_IFBLK, 0)), EPERM) << path;
    });
  }
}

TEST_F(Ext4ComparisonTest, RemovingAnAbsentAclKeepsTheChangeTime) {
  for (const Path& path : {reference / "file", get_mount(0) / "file"}) {
    write_file(path, "");
    const timespec old_time = get_status(path).st_ctim;
    std::this_thread::sleep_for(20ms);  // Exceeds the tick of ext4's clock.
    EXPECT_EQ(get_errno(removexattr(path.c_str(), "system.posix_acl_access")), 0) << path;
    const timespec new_time = get_status(path).st_ctim;
    EXPECT_EQ(std::pair(new_time.tv_sec, new_time.tv_nsec),
              std::pair(old_time.tv_sec, old_time.tv_nsec))
        << path;
  }
}

// The disk of this ext4 is a file of the volume, so one pause stalls both callers.
TEST_F(Ext4ComparisonTest, KilledCallerExitsOnlyWhenItsStalledDiskAnswers) {
  constexpr const char* kCallerScript = R"py(
import os, sys, time
directory, name, path = sys.argv[1:]
descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_SYNC)
os.write(descriptor, b"old")
with open(f"{directory}/run/{name}.pid", "w") as file:
    print(os.getpid(), file=file)
os.mkdir(f"{directory}/{name}")
while not os.path.exists(f"{directory}/paused"):
    time.sleep(0.01)
os.pwrite(descriptor, b"new", 0)
)py";
  const Path disk = get_mount(0) / "disk";
  run_checked_command({"/sbin/mkfs.ext4", "-q", disk, "8M"});
  const Subprocess ext4_caller(
      {"unshare", "--mount", "sh", "-c", R"(mount -o loop "$0" "$1" && shift && exec "$@")", disk,
       reference, "python3", "-c", kCallerScript, get_directory(), "ext4", reference / "file"});
  const Subprocess caller(
      {"python3", "-c", kCallerScript, get_directory(), "caller", get_mount(1) / "file"});
  ASSERT_TRUE(consume_marker("ext4") && consume_marker("caller"));
  const uint64_t request_count = query_counter("node-1", "fuse.requests");
  pause_process("block");
  write_file(get_directory() / "paused", "");
  for (const char* name : {"ext4", "caller"}) {
    const Path call_path = Path("/proc") / std::to_string(get_process_id(name)) / "syscall";
    EXPECT_TRUE(wait_until(
        [&] { return read_file(call_path).starts_with(std::to_string(SYS_pwrite64) + ' '); }));
  }
  EXPECT_TRUE(wait_until([&] { return query_counter("node-1", "fuse.requests") > request_count; }));
  std::this_thread::sleep_for(200ms);  // For the WRITE, which may follow a GETXATTR.
  ext4_caller.send_signal(SIGKILL);
  caller.send_signal(SIGKILL);
  EXPECT_FALSE(
      wait_until([&] { return !is_process_running("ext4") || !is_process_running("caller"); }, 1s));
  signal_process("block", SIGCONT);
  EXPECT_TRUE(
      wait_until([&] { return !is_process_running("ext4") && !is_process_running("caller"); }));
  EXPECT_THAT(read_file(get_mount(0) / "file"), testing::AnyOf("old", "new"));
}

}  // namespace
}  // namespace tandemfs
