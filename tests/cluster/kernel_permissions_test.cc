// The kernel's copies of an inode's mode, owner and ACLs, after a change through another mount.

#include <sys/syscall.h>
#include <sys/xattr.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

std::jthread repeat_as_user(uid_t uid, const std::function<void()>& call) {
  return std::jthread([uid, call](const std::stop_token& stop) {
    run_as_user({uid, uid, {}}, [&] {
      while (!stop.stop_requested() && !testing::Test::HasFailure()) {
        call();
      }
    });
  });
}

// Returns an empty string if there is no ACL.
std::string read_acl(const FileDescriptor& file, const char* name) {
  std::string value(256, '\0');
  const ssize_t length = fgetxattr(file.get(), name, value.data(), value.size());
  EXPECT_THAT(get_errno(length), testing::AnyOf(0, ENODATA));
  value.resize(std::max<ssize_t>(length, 0));
  return value;
}

int try_fchmod_as_user(uid_t uid, const FileDescriptor& file) {
  int error = 0;
  run_as_user({uid, uid, {}}, [&] { error = get_errno(fchmod(file.get(), 0755)); });
  return error;
}

// Changes the mode of `remote_path` while `thread_count` threads repeat `call`, which returns an
// errno. Returns the number of wrong results among the calls that overlap no chmod.
int count_wrong_checks(const Path& remote_path, int step_count, size_t thread_count,
                       const std::function<int()>& call) {
  std::atomic<int> step = 1;  // Odd during chmod, and a multiple of 4 while access is denied.
  std::atomic<int> wrong_result_count = 0;
  const auto check_access = [&] {
    const int first_step = step;
    const int error = call();
    ASSERT_THAT(error, testing::AnyOf(0, EACCES));
    if (first_step == step && first_step % 2 == 0 && (error == EACCES) != (first_step % 4 == 0)) {
      ++wrong_result_count;
    }
  };
  std::vector<std::jthread> checkers;
  while (checkers.size() < thread_count) {
    checkers.push_back(repeat_as_user(1000, check_access));
  }
  for (; step < step_count && wrong_result_count == 0; ++step) {
    EXPECT_EQ(chmod(remote_path.c_str(), step % 4 == 1 ? 0757 : 0750), 0);
    ++step;
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(utimensat(AT_FDCWD, remote_path.c_str(), nullptr, 0), 0);
    }
  }
  checkers.clear();
  return wrong_result_count;
}

int try_read_access(const FileDescriptor& file) {
  return get_errno(faccessat(file.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS));
}

class KernelPermissionsTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "switching users requires root";
    }
    start_cluster({.node_count = 2, .lock_server_count = 1});
    std::filesystem::create_directory(remote / "directory");
    write_file(remote / "file", "");
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
};

TEST_F(KernelPermissionsTest, CheckUsesTheNewModeWhileTheAclIsBeingRead) {
  const FileDescriptor directory = open_file(local / "directory", O_DIRECTORY);
  const std::jthread acl_reader = repeat_as_user(0, [path = local / "directory"] {
    ASSERT_EQ(get_errno(getxattr(path.c_str(), kAccessAcl, nullptr, 0)), ENODATA);
  });
  for (const size_t thread_count : {2, 8}) {
    EXPECT_EQ(count_wrong_checks(remote / "directory", 1200, thread_count,
                                 [&] { return try_read_access(directory); }),
              0);
  }
}

TEST_F(KernelPermissionsTest, ConcurrentChecksOfAClosedFileUseTheNewMode) {
  const FileDescriptor file = open_file(local / "file", O_PATH);
  EXPECT_EQ(count_wrong_checks(remote / "file", 1200, 8, [&] { return try_read_access(file); }), 0);
}

// A write that fails in the kernel sends no request, and makes it discard the replies to all
// pending attribute requests.
TEST_F(KernelPermissionsTest, CheckWhoseReplyIsDiscardedUsesTheNewMode) {
  const FileDescriptor file = open_file(local / "file", O_WRONLY);
  const auto* const unmapped_address = std::bit_cast<const char*>(uintptr_t{1});
  for (const bool is_readable : {false, true}) {
    ASSERT_EQ(chmod((remote / "file").c_str(), is_readable ? 0644 : 0600), 0);
    pause_process("node-0");
    std::atomic<pid_t> thread_id = 0;
    const std::jthread checker([&] {
      run_as_user({5001, 6001}, [&] {
        thread_id = gettid();
        EXPECT_EQ(try_read_access(file), is_readable ? 0 : EACCES);
      });
    });
    EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, SYS_faccessat2); }));
    EXPECT_EQ(get_errno(pwrite(file.get(), unmapped_address, 1, 0)), EFAULT);
    signal_process("node-0", SIGCONT);
  }
}

// futimens checks the mode under i_rwsem. Each append invalidates the kernel's attributes.
TEST_F(KernelPermissionsTest, AttributeChangeUsesTheNewModeDuringAppends) {
  std::filesystem::create_hard_link(remote / "file", remote / "link");
  const FileDescriptor writer = open_file(remote / "file", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  const std::jthread appender = repeat_as_user(0, [&] { EXPECT_EQ(try_write(writer, "r"), 0); });
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  for (int round = 0; (round < 200 || std::chrono::steady_clock::now() < deadline) && !HasFailure();
       ++round) {
    ASSERT_EQ(chmod((remote / "link").c_str(), 0600), 0);
    get_status(local / "file");
    ASSERT_EQ(chmod((remote / "link").c_str(), 0666), 0);
    run_as_user({5001, 6001}, [&] { EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), 0); });
  }
}

TEST_F(KernelPermissionsTest, NewOwnerCanChangeTheModeAfterARemoteChown) {
  for (const char* const name : {"file", "directory", "."}) {
    const FileDescriptor file = open_file(local / name, O_RDONLY);
    for (uid_t uid = 5000; uid < 5020; ++uid) {
      ASSERT_EQ(chown((remote / name).c_str(), uid, uid), 0);
      ASSERT_EQ(try_fchmod_as_user(uid - 1, file), EPERM) << name;
      ASSERT_EQ(try_fchmod_as_user(uid, file), 0) << name;
    }
  }
}

// The kernel sends no request for the open of a FIFO, nor for O_PATH.
TEST_F(KernelPermissionsTest, NewOwnerCanChangeTheModeOfAnInodeThatTheNodeHasNotOpened) {
  ASSERT_EQ(mkfifo((remote / "fifo").c_str(), 0644), 0);
  for (const auto& [name, flags] :
       {std::pair{"fifo", O_RDWR}, {"file", O_PATH}, {"directory", O_PATH}, {".", O_PATH}}) {
    const FileDescriptor file = open_file(local / name, flags);
    const std::string path = "/proc/self/fd/" + std::to_string(file.get());
    for (uid_t uid = 5000; uid < 5020; ++uid) {
      ASSERT_EQ(chown((remote / name).c_str(), uid, uid), 0);
      int error = 0;
      run_as_user({uid, uid, {}}, [&] { error = get_errno(chmod(path.c_str(), 0755)); });
      ASSERT_EQ(error, 0) << name;
    }
  }
}

// Each read of an ACL makes the kernel discard the pending attribute replies.
TEST_F(KernelPermissionsTest, NewOwnerCanChangeTheModeWhileTheAclIsBeingRead) {
  const FileDescriptor file = open_file(local / "directory", O_DIRECTORY);
  std::vector<std::jthread> acl_readers;
  while (acl_readers.size() < 4) {
    acl_readers.push_back(repeat_as_user(0, [&] { ASSERT_EQ(read_acl(file, kAccessAcl), ""); }));
  }
  for (uid_t uid = 5000; uid < 5020; ++uid) {
    ASSERT_EQ(chown((remote / "directory").c_str(), uid, uid), 0);
    ASSERT_EQ(try_fchmod_as_user(uid, file), 0);
  }
  EXPECT_EQ(query_counter("node-0", "fuse.failed_permission_updates"), 0);
}

// lseek holds i_rwsem, so only an attribute reply can lower the kernel's size.
TEST_F(KernelPermissionsTest, SeekFollowsRemoteTruncationsWhileTheAclIsBeingRead) {
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  std::vector<std::jthread> loops;
  while (loops.size() < 4) {
    loops.push_back(repeat_as_user(0, [&] { ASSERT_EQ(read_acl(file, kAccessAcl), ""); }));
  }
  loops.push_back(repeat_as_user(
      0, [&] { ASSERT_THAT(lseek(file.get(), 0, SEEK_END), testing::AnyOf(0, 1)); }));
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    ASSERT_EQ(truncate((remote / "file").c_str(), round % 2), 0);
  }
}

TEST_F(KernelPermissionsTest, DescriptorHasNoOldAclOnAPausedNode) {
  run_checked_command({"setfacl", "-m", "u:1000:r", remote / "file"});
  // One inode has an ACL, and the other has none.
  const std::array names{"file", "directory"};
  const std::array files{open_file(local / names[0], O_RDONLY),
                         open_file(local / names[1], O_RDONLY)};
  ASSERT_NE(read_acl(files[0], kAccessAcl), "");
  ASSERT_EQ(read_acl(files[1], kAccessAcl), "");
  run_checked_command({"setfacl", "-m", "u:1001:r", remote});
  const std::string new_acl = read_acl(open_file(remote, O_DIRECTORY), kAccessAcl);
  pause_process("node-0");
  for (const char* const name : names) {
    EXPECT_EQ(setxattr((remote / name).c_str(), kAccessAcl, new_acl.data(), new_acl.size(), 0), 0);
  }
  const std::jthread resumer([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    signal_process("node-0", SIGCONT);
  });
  run_in_parallel(files.size(), [&](size_t index) {
    EXPECT_EQ(read_acl(files.at(index), kAccessAcl), new_acl) << names.at(index);
  });
}

// setattr_prepare compares the caller with the kernel's copy of the owner, and sends no request.
TEST_F(KernelPermissionsTest, PausedNodeRefusesTheNewOwnerUntilItHasRejoined) {
  ASSERT_EQ(mkfifo((remote / "fifo").c_str(), 0644), 0);
  const FileDescriptor fifo = open_file(local / "fifo", O_RDWR);
  pause_process("node-0");
  EXPECT_EQ(chown((remote / "fifo").c_str(), 5000, 5000), 0);
  const mode_t mode = get_status(remote / "fifo").st_mode;
  EXPECT_EQ(try_fchmod_as_user(5000, fifo), EPERM);
  EXPECT_EQ(get_status(remote / "fifo").st_mode, mode);
  signal_process("node-0", SIGCONT);
  EXPECT_TRUE(wait_until([&] { return try_fchmod_as_user(5000, fifo) == 0; }));
}

TEST_F(KernelPermissionsTest, DescriptorSeesEveryRemoteChangeOfAnAcl) {
  for (const auto& [name, acl_name, prefix] : {std::tuple{"file", kAccessAcl, "u:"},
                                               {"directory", kDefaultAcl, "d:u:"},
                                               {".", kAccessAcl, "u:"}}) {
    const FileDescriptor file = open_file(local / name, O_RDONLY);
    const Path path = remote / name;
    ASSERT_EQ(read_acl(file, acl_name), "");
    for (const CommandLine& command :
         {CommandLine{"setfacl", "-m", std::string(prefix) + "1000:r", path},
          CommandLine{"setfacl", "-m", std::string(prefix) + "1001:rw", path},
          CommandLine{"chmod", "715", path}}) {
      run_checked_command(command);
      const std::string acl = read_acl(file, acl_name);
      EXPECT_NE(acl, "") << name;
      EXPECT_EQ(acl, read_acl(open_file(path, O_RDONLY), acl_name)) << name;
    }
    run_checked_command({"setfacl", "-b", path});
    EXPECT_EQ(read_acl(file, acl_name), "") << name;
  }
}

TEST_F(KernelPermissionsTest, DescriptorHasNoOldAclFromAPermissionCheck) {
  const FileDescriptor root = open_file(local, O_PATH);
  FileDescriptor directory;
  run_as_user({1000, 1000, {}}, [&] {
    directory = FileDescriptor(openat(root.get(), "directory", O_DIRECTORY | O_CLOEXEC));
  });
  run_checked_command({"setfacl", "-m", "u:1000:r", remote / "directory"});
  EXPECT_NE(read_acl(directory, kAccessAcl), "");
}

TEST_F(KernelPermissionsTest, RejoinDeliversAMissedOwnerAndAcl) {
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  const FileDescriptor directory = open_file(local / "directory", O_DIRECTORY);
  run_checked_command({"setfacl", "-m", "u:1000:r", remote / "directory"});
  const std::string old_acl = read_acl(directory, kAccessAcl);
  pause_process("node-0");
  EXPECT_EQ(chown((remote / "file").c_str(), 5000, 5000), 0);
  EXPECT_EQ(chmod((remote / "directory").c_str(), 0715), 0);
  signal_process("node-0", SIGCONT);
  EXPECT_TRUE(wait_until([&] { return read_acl(directory, kAccessAcl) != old_acl; }));
  EXPECT_TRUE(wait_until([&] { return try_fchmod_as_user(5000, file) == 0; }));
}

// Each of these calls holds its own kernel's i_rwsem while it waits for the other kernel.
TEST_F(KernelPermissionsTest, ConcurrentChownsAndAppendsKeepEveryRecord) {
  constexpr size_t kRoundCount = 100;
  run_in_parallel(4, [&](size_t thread) {
    const FileDescriptor file = open_file(get_mount(thread % 2) / "file", O_WRONLY | O_APPEND);
    for (size_t round = 0; round < kRoundCount; ++round) {
      ASSERT_EQ(thread < 2 ? get_errno(fchown(file.get(), 5000 + 2 * round + thread, 0))
                           : try_write(file, "r"),
                0);
    }
  });
  EXPECT_EQ(read_file(local / "file"), std::string(2 * kRoundCount, 'r'));
  for (const char* const node : {"node-0", "node-1"}) {
    EXPECT_EQ(query_counter(node, "fuse.failed_permission_updates"), 0);
  }
}

}  // namespace
}  // namespace tandemfs
