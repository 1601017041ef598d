// What a fence, or a restart of the block server, does to the holders of file locks on real mounts.

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <boost/noncopyable.hpp>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>
#include <thread>

#include "cluster/kernel_version.h"
#include "cluster/local_cluster.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {
namespace {

using testing::Each;
using testing::Pair;

// `command` is F_SETLK, F_OFD_SETLK or kFlockCommand.
constexpr int kFlockCommand = -1;
int try_lock(const FileDescriptor& file, int command, int16_t type) {
  struct flock lock{.l_type = type};
  const std::map<int16_t, int> operations = {
      {F_RDLCK, LOCK_SH}, {F_WRLCK, LOCK_EX}, {F_UNLCK, LOCK_UN}};
  return get_errno(command == kFlockCommand ? flock(file.get(), operations.at(type) | LOCK_NB)
                                            : fcntl(file.get(), command, &lock));
}

int rename_by_ioctl(const Path& directory) {
  const FileDescriptor control = open_file(directory / kControlPath, O_WRONLY);
  RenameIoctl arguments{.target_control_number = get_status(control).st_ino,
                        .source_name = "journal",
                        .target_name = "moved"};
  const int result = ioctl(control.get(), kRenameIoctlCommand, &arguments);
  EXPECT_LE(result, kRenamed);
  return get_errno(result);
}

// Returns the errno of each kind of change. Requires "journal", "first", "second" and "directory".
std::map<std::string, int> try_all_changes(const Path& mount) {
  const Path journal = mount / "journal";
  const FileDescriptor file = open_file(journal, O_WRONLY);
  return {{"write", try_write(file, "stale")},
          {"large write", try_write(file, std::string(kMebibyte, 'x'))},
          {"ftruncate", get_errno(ftruncate(file.get(), 1))},
          {"truncate", get_errno(truncate(journal.c_str(), 2))},
          {"O_TRUNC", try_open(journal, O_WRONLY | O_TRUNC)},
          {"fallocate", get_errno(fallocate(file.get(), 0, 0, 8192))},
          {"chmod", get_errno(chmod(journal.c_str(), 0600))},
          {"utimensat", get_errno(utimensat(AT_FDCWD, journal.c_str(), nullptr, 0))},
          {"setxattr", get_errno(setxattr(journal.c_str(), "user.key", "v", 1, 0))},
          {"removexattr", get_errno(removexattr(journal.c_str(), "user.key"))},
          {"O_CREAT", try_open(mount / "created", O_WRONLY | O_CREAT)},
          {"O_EXCL", try_open(mount / "exclusive", O_WRONLY | O_CREAT | O_EXCL)},
          {"mkdir", get_errno(mkdir((mount / "subdirectory").c_str(), 0755))},
          {"mkfifo", get_errno(mkfifo((mount / "fifo").c_str(), 0644))},
          {"symlink", get_errno(symlink("journal", (mount / "symlink").c_str()))},
          {"link", get_errno(link(journal.c_str(), (mount / "link").c_str()))},
          {"rename", try_rename(mount / "first", mount / "renamed")},
          {"unlink", get_errno(unlink((mount / "second").c_str()))},
          {"rmdir", get_errno(rmdir((mount / "directory").c_str()))},
          {"rename ioctl", rename_by_ioctl(mount)}};
}

constexpr int kKilledExitCode = 128 + SIGKILL;

// A child that runs `function`, and exits with its result. The constructor returns when the
// function has called its argument, which waits for resume.
class SuspendedProcess : boost::noncopyable {
 public:
  using Suspend = std::function<void()>;

  explicit SuspendedProcess(const std::function<int(const Suspend&)>& function) : id_(fork()) {
    if (id_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      [&]() noexcept { _exit(function([] { kill(getpid(), SIGSTOP); })); }();
    }
    siginfo_t information{};
    EXPECT_EQ(waitid(P_PID, id_, &information, WSTOPPED | WEXITED | WNOWAIT), 0);
    EXPECT_EQ(information.si_code, CLD_STOPPED);
  }
  ~SuspendedProcess() {
    if (id_ > 0) {
      kill(id_, SIGKILL);
      waitpid(id_, nullptr, 0);
    }
  }

  void resume() const { kill(id_, SIGCONT); }
  // Returns ProcessResult::exit_code, or -1 after a timeout.
  int wait_for_exit() const {
    siginfo_t information{};
    const auto has_exited = [&] {
      return waitid(P_PID, id_, &information, WEXITED | WNOWAIT | WNOHANG) == 0 &&
             information.si_pid != 0;
    };
    if (!wait_until(has_exited)) {
      return -1;
    }
    return information.si_status + (information.si_code == CLD_EXITED ? 0 : 128);
  }

 private:
  pid_t id_;
};

using Suspend = SuspendedProcess::Suspend;

class LostFileLockTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2,
                   .lock_server_count = 2,
                   .mounts_per_node = 2,
                   .serves_rename_ioctl = true,
                   .lease = kShortLease});
    for (const char* name : {"lock", "journal", "first", "second"}) {
      write_file(get_mount(1) / name, "valid");
    }
    std::filesystem::create_directory(get_mount(1) / "directory");
  }

  FileDescriptor open_on(size_t node, const char* name = "lock", int flags = O_RDWR) {
    return open_file(get_mount(node) / name, flags);
  }
  // Leaves node 0 paused.
  void take_lock_from_paused_node() {
    pause_process("node-0");
    wait_for_lock_on_second_node();
  }
  void wait_for_lock_on_second_node() {
    const FileDescriptor successor = open_on(1);
    for (const int command : {kFlockCommand, F_OFD_SETLK}) {
      EXPECT_TRUE(wait_until([&] { return try_lock(successor, command, F_WRLCK) == 0; }));
    }
  }
  void resume_node() { signal_process("node-0", SIGCONT); }
  void lose_lock() {
    take_lock_from_paused_node();
    resume_node();
  }

  // Runs `script` in mount 0 until it runs `sh -c "$SUSPEND"`. wait_for_exit resumes it.
  std::unique_ptr<Subprocess> start_script(const std::string& script) {
    const Path marker = get_directory() / "suspended";
    auto process = std::make_unique<Subprocess>(
        CommandLine{"env", "-C", get_mount(0), "MARKER=" + marker.string(),
                    "SUSPEND=touch \"$MARKER\"; cat", "sh", "-c", script});
    EXPECT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
    return process;
  }
};

class FormerHolderTest : public LostFileLockTest {
 protected:
  void SetUp() override {
    LostFileLockTest::SetUp();
    if (geteuid() != 0) {
      GTEST_SKIP() << "duplicating another process's descriptor requires root";
    }
  }
};

class LockKindTest : public FormerHolderTest,
                     public testing::WithParamInterface<std::tuple<int, int16_t>> {};

TEST_P(LockKindTest, IdleHolderIsKilledAndOtherProcessesAreUnaffected) {
  const FileDescriptor unlocked = open_on(0);
  const SuspendedProcess holder([&](const Suspend& suspend) {
    const FileDescriptor file = open_on(0);
    if (try_lock(file, std::get<0>(GetParam()), std::get<1>(GetParam())) == 0) {
      suspend();
    }
    return 0;
  });
  EXPECT_EQ(query_counter("node-0", "fuse.descriptor_inspections"), 0);
  lose_lock();
  EXPECT_THAT(try_all_changes(get_mount(0)), Each(Pair(testing::_, 0)));
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
  EXPECT_EQ(query_counter("node-0", "fs.killed_processes"), 1);
  EXPECT_EQ(try_lock(unlocked, std::get<0>(GetParam()), F_WRLCK), 0);
}

TEST_P(LockKindTest, NoCallThatWaitsAcrossTheFenceTakesEffectOrReturns) {
  const Path mount = get_mount(0) += ".1";
  const SuspendedProcess holder([&](const Suspend& suspend) {
    const FileDescriptor file = open_on(0);
    const FileDescriptor journal = open_file(mount / "journal", O_RDWR);
    const std::vector<std::function<int()>> calls = {
        [&] { return try_write(journal, "stale"); },
        [&] { return ftruncate(file.get(), 0); },
        [&] { return try_rename(get_mount(0) / "first", get_mount(0) / "renamed"); },
        [&] { return unlink((mount / "second").c_str()); },
        [&] { return access((mount / "first").c_str(), F_OK); },
        [&, byte = char{}]() mutable { return get_errno(pread(journal.get(), &byte, 1, 0)); },
        [&] { return try_lock(journal, kFlockCommand, F_WRLCK); },
        [&] { return try_lock(file, std::get<0>(GetParam()), F_UNLCK); }};
    if (try_lock(file, std::get<0>(GetParam()), std::get<1>(GetParam())) == 0) {
      suspend();
      run_in_parallel(calls.size(), [&](size_t index) { _exit(calls[index]()); });
    }
    return 0;
  });
  take_lock_from_paused_node();
  holder.resume();
  // The result is the same if a call starts after the node has resumed.
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  resume_node();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
  for (const char* name : {"lock", "journal", "first", "second"}) {
    EXPECT_EQ(read_file(get_mount(1) / name), "valid") << name;
  }
}

INSTANTIATE_TEST_SUITE_P(LostFileLock, LockKindTest,
                         testing::Combine(testing::Values(kFlockCommand, F_SETLK, F_OFD_SETLK),
                                          testing::Values(F_RDLCK, F_WRLCK)));

TEST_F(FormerHolderTest, InheritedDescriptorsCountAndOtherOpensOfTheLockFileDoNot) {
  const auto command = start_script(
      R"(flock -s lock sh -c 'sh -c "$SUSPEND"; rm journal; echo $?'; echo $?; rm first; echo $?)");
  const auto shell = start_script(
      R"(exec 9<lock; flock -s 9; sh -c "$SUSPEND"; flock -u 9; exec 9<&-; rm journal)");
  const auto unrelated =
      start_script(R"(exec 9>>lock; sh -c "$SUSPEND"; echo data >&9 && rmdir directory; echo $?)");
  lose_lock();
  EXPECT_EQ(unrelated->wait_for_exit().output, "0\n");
  EXPECT_EQ(command->wait_for_exit().output, "137\n0\n");
  EXPECT_EQ(shell->wait_for_exit().exit_code, kKilledExitCode);
  EXPECT_EQ(read_file(get_mount(1) / "journal"), "valid");
}

// The holder cannot close the file while its write waits, so its lock is still listed as lost.
TEST_F(FormerHolderTest, WaitingReadThroughTheSharedDescriptorOfAProcessLockSucceeds) {
  const FileDescriptor file = open_on(0);
  const SuspendedProcess holder([&](const Suspend& suspend) {
    if (try_lock(file, F_SETLK, F_WRLCK) == 0) {
      suspend();
    }
    return try_write(file, "stale");
  });
  const SuspendedProcess reader([&](const Suspend& suspend) {
    suspend();
    char byte = 0;
    return get_errno(pread(file.get(), &byte, 1, 0));
  });
  take_lock_from_paused_node();
  holder.resume();
  reader.resume();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  resume_node();
  EXPECT_EQ(reader.wait_for_exit(), 0);
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
}

TEST_F(FormerHolderTest, SharedDescriptorOfAProcessLockDoesNotCount) {
  const FileDescriptor file = open_on(0);
  const SuspendedProcess holder([&](const Suspend& suspend) {
    if (try_lock(file, F_SETLK, F_WRLCK) == 0) {
      suspend();
    }
    return 0;
  });
  lose_lock();
  EXPECT_EQ(try_write(file, "later"), 0);
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
}

TEST_F(FormerHolderTest, InheritedDescriptionLockCountsAndItsLockerAfterACloseDoesNot) {
  FileDescriptor file = open_on(0);
  ASSERT_EQ(try_lock(file, F_OFD_SETLK, F_WRLCK), 0);
  const SuspendedProcess holder([&](const Suspend& suspend) {
    suspend();
    return 0;
  });
  file = FileDescriptor();
  lose_lock();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
  EXPECT_EQ(try_write_file(get_mount(0) / "journal", "later"), 0);
}

TEST_F(FormerHolderTest, ProcessThatTheLockerMayNotSignalIsRefusedAndNotKilled) {
  const SuspendedProcess supervisor([&](const Suspend& suspend) {
    FileDescriptor file = open_on(0);
    EXPECT_EQ(fsync(file.get()), 0);  // After ENOSYS, the kernel would send no further FSYNC.
    const SuspendedProcess worker([&](const Suspend& suspend_worker) {
      if (setuid(5001) == 0 && flock(file.get(), LOCK_EX) == 0) {
        suspend_worker();
      }
      return 0;
    });
    suspend();
    EXPECT_EQ(worker.wait_for_exit(), kKilledExitCode);
    EXPECT_EQ(try_write(file, "stale"), EIO);
    EXPECT_EQ(get_errno(fsync(file.get())), EIO);
    EXPECT_EQ(get_errno(ftruncate(file.get(), 0)), EIO);
    EXPECT_EQ(try_write_file(get_mount(0) / "journal", "stale"), EIO);
    EXPECT_EQ(try_rename(get_mount(0) / "first", get_mount(0) / "renamed"), EIO);
    file = FileDescriptor();
    EXPECT_EQ(try_write_file(get_mount(0) / "journal", "stale"), EIO);
    return HasFailure() ? 1 : 0;
  });
  lose_lock();
  supervisor.resume();
  EXPECT_EQ(supervisor.wait_for_exit(), 0);
}

TEST_F(FormerHolderTest, RootProcessThatLockedWithAnotherEffectiveUserIsKilled) {
  const SuspendedProcess holder([&](const Suspend& suspend) {
    const FileDescriptor file = open_on(0);
    if (seteuid(5001) == 0 && flock(file.get(), LOCK_EX) == 0 && seteuid(0) == 0) {
      suspend();
    }
    return 0;
  });
  lose_lock();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
}

TEST_F(FormerHolderTest, HolderWhoseMainThreadHasExitedIsKilled) {
  if (is_kernel_older_than("6.9")) {
    GTEST_SKIP() << "PIDFD_THREAD needs Linux 6.9";
  }
  const SuspendedProcess holder([&](const Suspend& suspend) {
    const FileDescriptor file = open_on(0);
    const std::jthread locker([&] {
      if (wait_until([] { return access("/proc/self/cwd", F_OK) != 0; }) &&
          flock(file.get(), LOCK_EX) == 0) {
        suspend();
      }
    });
    return static_cast<int>(syscall(SYS_exit, 0));
  });
  lose_lock();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
}

TEST_F(FormerHolderTest, HolderWhoseLockingThreadHasExitedIsKilledAtARestart) {
  const SuspendedProcess holder([&](const Suspend& suspend) {
    const FileDescriptor file = open_on(0);
    if (std::async(std::launch::async, [&] { return flock(file.get(), LOCK_EX); }).get() == 0) {
      suspend();
    }
    return 0;
  });
  kill_processes({"node-0"});
  restart_processes();
  holder.resume();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
}

TEST_F(FormerHolderTest, NodeIsNotMountedWhileItsPausedPredecessorHasHolders) {
  const auto command = start_script(R"(flock lock sh -c "$SUSPEND")");
  take_lock_from_paused_node();
  const Path mount = get_directory() / "successor";
  std::filesystem::create_directory(mount);
  CommandLine successor = make_tandemfs_command(
      {"mount", mount, "--id", "0", "--config", get_config_path(), "--metrics-address", "off"});
  // LeakSanitizer cannot stop the thread that waits for the paused mount.
  successor.insert(successor.begin(), {"timeout", "30", "env", "ASAN_OPTIONS=detect_leaks=0"});
  const ProcessResult result = run_command(successor);
  kill_processes({"node-0"});
  restart_processes();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, testing::HasSubstr("has a locked file open"));
  EXPECT_EQ(command->wait_for_exit().exit_code, kKilledExitCode);
}

TEST_F(FormerHolderTest, EarlierSendfileThroughTheDescriptionDoesNotCount) {
  FileDescriptor file = open_on(0);
  ASSERT_EQ(sendfile(open_file("/dev/null", O_WRONLY).get(), file.get(), nullptr, 1), 1);
  const SuspendedProcess holder([&](const Suspend& suspend) {
    if (try_lock(file, F_SETLK, F_WRLCK) == 0) {
      suspend();
    }
    return 0;
  });
  file = FileDescriptor();
  lose_lock();
  EXPECT_EQ(holder.wait_for_exit(), kKilledExitCode);
  EXPECT_EQ(try_write_file(get_mount(0) / "journal", "later"), 0);
}

TEST_F(LostFileLockTest, ProcessWhoseUnreadMappingKeptTheLockFailsItsCalls) {
  const SuspendedProcess holder([&](const Suspend& suspend) {
    FileDescriptor file = open_on(0, "lock", O_RDONLY);
    if (mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), 0) != MAP_FAILED &&
        flock(file.get(), LOCK_EX) == 0) {
      file = FileDescriptor();
      suspend();
    }
    return try_write_file(get_mount(0) / "journal", "stale");
  });
  lose_lock();
  holder.resume();
  EXPECT_EQ(holder.wait_for_exit(), EIO);
  EXPECT_EQ(read_file(get_mount(0) / "journal"), "valid");
}

TEST_F(LostFileLockTest, ProcessWhoseMappingKeptTheLockFailsItsCallsUntilItExits) {
  const SuspendedProcess holder([&](const Suspend& suspend) {
    FileDescriptor file = open_on(0, "lock", O_RDONLY);
    auto* const page = static_cast<char*>(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), 0));
    if (flock(file.get(), LOCK_EX) == 0 && page[0] == 'v') {
      file = FileDescriptor();
      suspend();
    }
    const int write_error = try_write_file(get_mount(0) / "journal", "stale");
    munmap(page, 1);
    return write_error == EIO ? try_open(get_mount(0) / "journal", O_RDONLY) : write_error;
  });
  lose_lock();
  holder.resume();
  EXPECT_EQ(holder.wait_for_exit(), EIO);
  EXPECT_EQ(read_file(get_mount(0) / "journal"), "valid");
}

TEST_F(LostFileLockTest, HoldersCannotUseTheMountOfARestartedNode) {
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    const std::string journal = get_mount(0) / "journal";
    const std::string append = R"(sh -c "$SUSPEND"; echo stale >>)" + journal;
    const auto command = start_script("flock -s lock sh -c '" + append + "'");
    const auto shell =
        start_script(fmt::format("exec 9<lock; flock -s 9; {}; cat {}", append, journal));
    const auto unrelated =
        start_script(R"(exec 9<first; flock 9; flock -u 9; sh -c "$SUSPEND"; cat )" + journal);
    signal_process("node-0", signal_number);
    wait_for_process_exit("node-0");
    restart_processes();
    EXPECT_EQ(command->wait_for_exit().exit_code, kKilledExitCode);
    EXPECT_EQ(shell->wait_for_exit().output, "");
    EXPECT_EQ(unrelated->wait_for_exit().output, "valid");
  }
}

TEST_F(LostFileLockTest, LockThatNobodyRequestedSurvivesAFence) {
  const FileDescriptor holder = open_on(0);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  pause_process("node-0");
  EXPECT_TRUE(wait_until_node_is_absent(0));
  resume_node();
  EXPECT_THAT(try_all_changes(get_mount(0)), Each(Pair(testing::_, 0)));
  EXPECT_EQ(try_lock(open_on(1), kFlockCommand, F_RDLCK), EAGAIN);
  EXPECT_EQ(query_counter("node-0", "fs.reclaimed_file_lock_holders"), 1);
}

TEST_F(LostFileLockTest, BlockServerRestartCostsNoLock) {
  const FileDescriptor holder = open_on(0);
  const FileDescriptor competitor = open_on(1);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  ASSERT_EQ(try_lock(holder, F_OFD_SETLK, F_RDLCK), 0);
  auto waiter = std::async(std::launch::async, [&] { return flock(competitor.get(), LOCK_EX); });
  const std::vector<std::vector<std::string>> victim_sets = {
      {}, {"block"}, {"block", "lock-0"}, {"block", "lock-1"}, {"block", "lock-0", "lock-1"}};
  for (const auto& victims : victim_sets) {
    SCOPED_TRACE(testing::PrintToString(victims));
    if (victims.empty()) {
      signal_process("block", SIGTERM);
      wait_for_process_exit("block");
    }
    kill_processes(victims);
    // Its child process closes the locked descriptor while the block server is down.
    restart_processes();
    EXPECT_EQ(try_lock(competitor, F_OFD_SETLK, F_WRLCK), EAGAIN);
    EXPECT_EQ(try_write(holder, "valid"), 0);
    EXPECT_EQ(fsync(holder.get()), 0);
    EXPECT_EQ(waiter.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  }
  EXPECT_EQ(flock(holder.get(), LOCK_UN), 0);
  EXPECT_EQ(waiter.get(), 0);
}

}  // namespace
}  // namespace tandemfs
