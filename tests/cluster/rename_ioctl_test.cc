// The preload library must give the results of the system call, and a forged ioctl no more.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/xattr.h>

#include <boost/scope_exit.hpp>
#include <map>

#include "cluster/capabilities.h"
#include "cluster/hidden_callers.h"
#include "cluster/preload_library.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

const User kUser{5001, 6001, {6002}};

class RenameIoctlTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 2, .serves_rename_ioctl = true});
    local = get_mount(0);
    remote = get_mount(1);
    ASSERT_EQ(chmod(local.c_str(), 0755), 0);
  }

  static void create_directory(const Path& path, mode_t mode, gid_t gid = 0) {
    fs::create_directory(path);
    write_file(path / "file", path.filename().string());
    ASSERT_EQ(chown(path.c_str(), 0, gid), 0);
    ASSERT_EQ(chmod(path.c_str(), mode), 0);
  }

  static void create_tree(const Path& base) {
    fs::create_directory(base);
    for (const auto& [name, mode] : {std::pair{"open", 0777},
                                     {"group", 0770},
                                     {"sticky", 01777},
                                     {"readable", 0755},
                                     {"closed", 0700},
                                     {"open/directory", 0777}}) {
      create_directory(base / name, mode, kUser.supplementary_groups[0]);
    }
    fs::create_hard_link(base / "open/file", base / "open/link");
    fs::create_symlink("../group", base / "open/symlink");
    ASSERT_EQ(mkfifo((base / "open/fifo").c_str(), 0666), 0);
  }

  static std::map<Path, std::string> describe_tree(const Path& base) {
    std::map<Path, std::string> entries;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(base)) {
      const mode_t mode = get_status(entry.path()).st_mode;
      entries[entry.path().lexically_relative(base)] =
          S_ISREG(mode) ? read_file(entry) : std::to_string(mode);
    }
    return entries;
  }

  static FileDescriptor open_control(const Path& directory) {
    return open_file(directory / kControlPath, O_WRONLY);
  }

  static uint64_t get_control_number(const Path& directory) {
    return get_status(directory / kControlPath).st_ino;
  }

  // Returns a RenameIoctlResult or the negated errno.
  static int forge_ioctl(const FileDescriptor& source, std::string_view source_name,
                         uint64_t target_number, std::string_view target_name, uint64_t flags = 0) {
    RenameIoctl request{target_number, flags};
    source_name.copy(request.source_name, sizeof(request.source_name));
    target_name.copy(request.target_name, sizeof(request.target_name));
    const int result = ioctl(source.get(), kRenameIoctlCommand, &request);
    return result < 0 ? -errno : result;
  }

  // Runs `function` on a thread whose mounts no other thread sees.
  static void run_with_private_mounts(const std::function<void()>& function) {
    run_in_parallel(1, [&](size_t) {
      ASSERT_EQ(unshare(CLONE_NEWNS), 0);
      ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), 0);
      function();
    });
  }

  uint64_t count_ioctl_renames() { return query_counter("node-0", "fuse.ioctl_renames"); }

  Path local;
  Path remote;
};

TEST_F(RenameIoctlTest, ResultsEqualThoseOfTheSystemCall) {
  const std::vector<std::string> names = {"open/file",
                                          "open/link",
                                          "open/absent",
                                          "open/directory",
                                          "open/directory/",
                                          "open/symlink",
                                          "open/symlink/file",
                                          "open/fifo",
                                          "open/file/",
                                          "open/file/x",
                                          "open/..",
                                          "sticky/file",
                                          "readable/file",
                                          "closed/file",
                                          "absent/file",
                                          "open/" + std::string(NAME_MAX, 'x'),
                                          "open/" + std::string(NAME_MAX + 1, 'x')};
  const unsigned all_flags[] = {0, RENAME_NOREPLACE, RENAME_EXCHANGE, 1U << 9};
  const uint64_t variant_count = select_size(1, 2 * std::size(all_flags));
  run_in_parallel(names.size(), [&](size_t source) {
    Path base;
    for (size_t index = 0; index < names.size() * variant_count; ++index) {
      const std::string& target = names[index % names.size()];
      const size_t variant = source + index % names.size() + index / names.size();
      const unsigned flags = all_flags[variant / 2 % std::size(all_flags)];
      SCOPED_TRACE(names[source] + " to " + target + ", variant " + std::to_string(variant));
      if (base.empty()) {
        base = local / (std::to_string(source) + "." + std::to_string(index));
        fs::create_directory(base);
        create_tree(base / "expected");
        create_tree(base / "actual");
      }
      int expected = 0;
      run_as_user(variant % 2 == 0 ? kUser : User(), [&] {
        expected = try_rename(base / "expected" / names[source], base / "expected" / target, flags);
        EXPECT_EQ(
            try_preloaded_rename(base / "actual" / names[source], base / "actual" / target, flags),
            expected);
      });
      if (expected == 0 || index + 1 == names.size() * variant_count) {
        EXPECT_EQ(describe_tree(base / "actual"), describe_tree(base / "expected"));
        base.clear();
      }
    }
  });
  EXPECT_GT(count_ioctl_renames(), 0);
}

TEST_F(RenameIoctlTest, UnmodifiedProgramUsesTheIoctlOnlyOnThisFilesystem) {
  create_directory(local / "from", 0755);
  create_directory(get_directory() / "outside", 0755);
  const auto move_file = [](const Path& source, const Path& target) {
    run_checked_command(
        {"env", std::string("LD_PRELOAD=") + TANDEMFS_PRELOAD_LIBRARY, "mv", source, target});
  };
  move_file(get_directory() / "outside/file", get_directory() / "outside/moved");
  EXPECT_EQ(try_preloaded_rename(get_directory() / "outside/moved", local / "moved"), EXDEV);
  EXPECT_EQ(try_preloaded_rename(local / "from/file", remote / "moved"), EXDEV);
  EXPECT_EQ(count_ioctl_renames(), 0);
  move_file(local / "from/file", local / "moved");
  EXPECT_EQ(count_ioctl_renames(), 1);
  EXPECT_EQ(read_file(remote / "moved"), "from");
  EXPECT_EQ(try_open(local / "from/file", O_RDONLY), ENOENT);
  EXPECT_THAT(list_names(local), ElementsAre("from", "moved"));
}

TEST_F(RenameIoctlTest, ForgedRequestPassesNoPermissionCheck) {
  create_tree(local / "tree");
  const Path base = local / "tree";
  create_directory(base / "closed/inner", 0777);
  create_directory(base / "revoked", 0700);
  ASSERT_EQ(chown((base / "revoked").c_str(), kUser.uid, kUser.gid), 0);
  write_file(remote / "tree/revoked/unseen", "");
  const auto expected_tree = describe_tree(remote);
  // Root holds the control file of the unreachable directory open.
  const FileDescriptor inner = open_control(base / "closed/inner");
  const uint64_t inner_number = get_status(inner).st_ino;
  run_as_user(kUser, [&] {
    const FileDescriptor open = open_control(base / "open");
    const uint64_t open_number = get_status(open).st_ino;
    EXPECT_EQ(try_open(base / "closed" / kControlPath, O_WRONLY), EACCES);
    EXPECT_EQ(try_open(base / "closed/inner" / kControlPath, O_WRONLY), EACCES);
    EXPECT_EQ(forge_ioctl(open, "file", inner_number, "x"), -EBADF);
    EXPECT_EQ(forge_ioctl(inner, "file", open_number, "x"), -EBADF);
    EXPECT_EQ(forge_ioctl(open, "file", UINT64_MAX, "x"), -EBADF);
    EXPECT_EQ(forge_ioctl(open_file(base / "open", O_DIRECTORY), "file", open_number, "x"),
              -ENOTTY);
    for (const auto& [name, error] :
         {std::pair{"revoked", EACCES}, {"readable", EACCES}, {"sticky", EPERM}}) {
      const FileDescriptor control = open_control(base / name);
      const bool is_revoked = name == std::string("revoked");
      const char* const source = is_revoked ? "unseen" : "file";
      if (is_revoked) {
        ASSERT_EQ(chmod((remote / "tree/revoked").c_str(), 0600), 0);
      }
      EXPECT_EQ(forge_ioctl(control, source, open_number, "x"), -error) << name;
      EXPECT_EQ(
          forge_ioctl(open, "file", get_status(control).st_ino, error == EPERM ? "file" : "x"),
          -error)
          << name;
    }
    ASSERT_EQ(chmod((remote / "tree/revoked").c_str(), 0700), 0);
    for (const char* name : {"", "..", "../closed/inner/file"}) {
      EXPECT_EQ(forge_ioctl(open, name, open_number, "x"), -EINVAL) << name;
      EXPECT_EQ(forge_ioctl(open, "file", open_number, name), -EINVAL) << name;
    }
    EXPECT_EQ(forge_ioctl(open, std::string(NAME_MAX + 1, 'x'), open_number, "x"), -ENAMETOOLONG);
    EXPECT_EQ(forge_ioctl(open, "file", open_number, "link", RENAME_EXCHANGE), -EINVAL);
  });
  EXPECT_EQ(describe_tree(remote), expected_tree);
}

TEST_F(RenameIoctlTest, ReadOnlyMountsAndMountPointsAreRespected) {
  for (const char* name : {"open", "protected", "bound"}) {
    create_directory(local / name, 0777);
  }
  write_file(local / "open/covered", "covered");
  const auto expected_tree = describe_tree(remote);
  run_with_private_mounts([&] {
    const Path read_only = local / "protected";
    const Path covered = local / "open/covered";
    for (const Path& path : {read_only, covered, local / "bound"}) {
      const Path source = path == covered ? get_config_path() : path;
      ASSERT_EQ(mount(source.c_str(), path.c_str(), nullptr, MS_BIND, nullptr), 0);
    }
    ASSERT_EQ(mount(nullptr, read_only.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr),
              0);
    EXPECT_EQ(try_preloaded_rename(read_only / "file", read_only / "x"), EROFS);
    EXPECT_EQ(try_preloaded_rename(local / "open/file", local / "bound/x"), EXDEV);
    EXPECT_EQ(try_preloaded_rename(covered, local / "open/x"), EBUSY);
    EXPECT_EQ(try_preloaded_rename(local / "open/file", covered), EBUSY);
    EXPECT_EQ(try_open(read_only / kControlPath, O_RDONLY), EPERM);
    const FileDescriptor open = open_control(local / "open");
    EXPECT_EQ(forge_ioctl(open, "file", get_control_number(read_only), "x"), -EBADF);
    EXPECT_EQ(forge_ioctl(open, "file", get_status(open).st_ino, "covered"), kNeedsSystemCall);
  });
  EXPECT_EQ(describe_tree(remote), expected_tree);
}

TEST_F(RenameIoctlTest, MountPointStaysBusyAfterFstatOfTheCoveredFile) {
  create_directory(local / "open", 0777);
  const Path covered = local / "open/covered";
  const FileDescriptor file = open_file(covered, O_CREAT | O_RDWR);
  run_with_private_mounts([&] {
    ASSERT_EQ(mount(get_config_path().c_str(), covered.c_str(), nullptr, MS_BIND, nullptr), 0);
    run_as_user(kUser, [&] {
      get_status(file);
      EXPECT_EQ(try_preloaded_rename(local / "open/file", covered), EBUSY);
      get_status(file);
      EXPECT_EQ(try_preloaded_rename(covered, local / "open/moved"), EBUSY);
    });
  });
}

TEST_F(RenameIoctlTest, ForgedRequestCrossesNoBindMount) {
  const Path bound = local / "bound";
  create_directory(bound, 0777);
  run_with_private_mounts([&] {
    ASSERT_EQ(mount(bound.c_str(), bound.c_str(), nullptr, MS_BIND, nullptr), 0);
    const FileDescriptor target = open_control(local);
    EXPECT_EQ(forge_ioctl(open_control(bound), "file", get_status(target).st_ino, "moved"),
              kNeedsSystemCall);
  });
  EXPECT_THAT(list_names(remote / "bound"), ElementsAre("file"));
}

TEST_F(RenameIoctlTest, CachedMountTableFollowsTheNodesNamespace) {
  const Path bound = local / "bound";
  create_directory(bound, 0777);
  const auto move_file = [&](const Path& source, const Path& target) {
    return try_preloaded_rename(source / "file", target / "file");
  };
  ASSERT_EQ(move_file(bound, local), 0);
  ASSERT_EQ(move_file(local, bound), 0);
  ASSERT_EQ(count_ioctl_renames(), 2);
  {
    ASSERT_EQ(mount(bound.c_str(), bound.c_str(), nullptr, MS_BIND, nullptr), 0);
    BOOST_SCOPE_EXIT_ALL(&) { umount2(bound.c_str(), MNT_DETACH); };
    const FileDescriptor target = open_control(local);
    EXPECT_EQ(forge_ioctl(open_control(bound), "file", get_status(target).st_ino, "file"),
              kNeedsSystemCall);
  }
  EXPECT_EQ(move_file(bound, local), 0);
  EXPECT_EQ(count_ioctl_renames(), 3);
}

TEST_F(RenameIoctlTest, RootWithoutCapabilitiesOverridesNoPermission) {
  for (const auto& [name, mode, error] :
       {std::tuple{"sticky", 01777, EPERM}, {"readable", 0755, EACCES}}) {
    const Path directory = local / name;
    create_directory(directory, mode);
    ASSERT_EQ(chown(directory.c_str(), kUser.uid, kUser.gid), 0);
    ASSERT_EQ(chown((directory / "file").c_str(), kUser.uid, kUser.gid), 0);
    run_without_capabilities(
        [&] { EXPECT_EQ(try_preloaded_rename(directory / "file", directory / "moved"), error); });
  }
}

using DefaultRenameIoctlTest = ClusterTest;

TEST_F(DefaultRenameIoctlTest, PreloadLibraryUsesTheSystemCall) {
  write_file(get_config_path(), "");  // `cluster up` enables the ioctl in a file that it creates.
  start_cluster({.node_count = 1});
  write_file(get_mount(0) / "file", "");
  EXPECT_EQ(try_open(get_mount(0) / kControlPath, O_WRONLY), ENAMETOOLONG);
  EXPECT_EQ(try_preloaded_rename(get_mount(0) / "file", get_mount(0) / "moved"), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.ioctl_renames"), 0);
}

TEST_F(RenameIoctlTest, ControlFileSupportsNothingElse) {
  const Path path = local / kControlPath;
  const FileDescriptor control = open_control(local);
  EXPECT_EQ(try_write(control, "x"), EPERM);
  EXPECT_EQ(get_errno(fsync(control.get())), EPERM);
  EXPECT_EQ(get_errno(ftruncate(control.get(), 1)), EPERM);
  EXPECT_EQ(get_errno(fchmod(control.get(), 0777)), EPERM);
  EXPECT_EQ(get_errno(fallocate(control.get(), 0, 0, 1)), EPERM);
  EXPECT_EQ(get_errno(flock(control.get(), LOCK_EX)), EPERM);
  EXPECT_EQ(get_errno(fsetxattr(control.get(), "user.x", "", 0, 0)), EPERM);
  EXPECT_EQ(get_errno(link(path.c_str(), (local / "link").c_str())), EPERM);
  EXPECT_EQ(get_errno(unlink(path.c_str())), EPERM);
  EXPECT_EQ(try_rename(path, local / "moved"), EPERM);
  EXPECT_THAT(list_names(local), ElementsAre());
}

TEST_F(RenameIoctlTest, ControlDirectorySupportsNothingElse) {
  const Path path = local / kControlDirectoryName;
  create_directory(local / "directory", 0755);
  const Path file = local / "directory/file";
  EXPECT_EQ(try_open(path, O_DIRECTORY), EPERM);
  EXPECT_EQ(try_open(path, O_WRONLY), EISDIR);  // An older library then makes the system call.
  EXPECT_EQ(try_open(path / "new", O_WRONLY | O_CREAT), EPERM);
  EXPECT_EQ(try_open(path / kControlPath, O_WRONLY), EPERM);
  EXPECT_EQ(get_errno(chmod(path.c_str(), 0777)), EPERM);
  EXPECT_EQ(get_errno(link(file.c_str(), (path / "new").c_str())), EPERM);
  EXPECT_EQ(try_rename(file, local / kControlPath), EPERM);
  EXPECT_EQ(try_rename(file, local / kControlPath, RENAME_EXCHANGE), EPERM);
  EXPECT_EQ(get_errno(rmdir(path.c_str())), ENAMETOOLONG);
  EXPECT_EQ(try_rename(path, local / "moved"), ENAMETOOLONG);
  EXPECT_EQ(try_rename(local / "directory", path), ENAMETOOLONG);
  EXPECT_EQ(try_preloaded_rename(file, local / "moved"), 0);
  EXPECT_EQ(get_errno(rmdir((local / "directory").c_str())), 0);
  EXPECT_THAT(list_names(local), ElementsAre("moved"));
}

TEST_F(RenameIoctlTest, WatchersGetNoEventForTheControlFile) {
  create_directory(local / "from", 0755);
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  for (const Path& path : {local, local / "from"}) {
    ASSERT_GE(inotify_add_watch(events.get(), path.c_str(), IN_ALL_EVENTS), 0);
  }
  ASSERT_EQ(try_preloaded_rename(local / "from/file", local / "moved"), 0);
  ASSERT_EQ(count_ioctl_renames(), 1);
  std::array<char, 4096> buffer{};
  EXPECT_EQ(get_errno(read(events.get(), buffer.data(), buffer.size())), EAGAIN);
}

using PreloadedProgramTest = ClusterTest;

TEST_F(PreloadedProgramTest, RunningProgramIsNotWritableAfterARename) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
  std::filesystem::copy_file("/bin/cat", get_mount(0) / "cat");
  const Subprocess program({get_mount(0) / "cat"});
  ASSERT_EQ(try_preloaded_rename(get_mount(0) / "cat", get_mount(0) / "renamed"), 0);
  EXPECT_EQ(try_open(get_mount(0) / "renamed", O_WRONLY), ETXTBSY);
}

// A seccomp filter gives the ioctl each error, as the kernel does when a node stops during it.
TEST_F(RenameIoctlTest, RenameWithAnUnknownOutcomeIsNotRepeated) {
  for (const int error : {EIO, ENOTCONN, ECONNABORTED, ENOTTY}) {
    write_file(local / "source", "");
    run_in_parallel(1, [&](size_t) {
      sock_filter instructions[] = {
          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | static_cast<uint32_t>(error)),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
      const sock_fprog program{std::size(instructions), instructions};
      ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
      EXPECT_EQ(try_preloaded_rename(local / "source", local / "target"),
                error == ENOTTY ? 0 : error);
    });
    EXPECT_EQ(fs::remove(remote / "target"), error == ENOTTY) << error;
  }
}

TEST(PreloadLibraryTest, InvalidPointerGivesEfault) {
  constexpr const char* kScript = R"(
import ctypes, errno, mmap
libc = ctypes.CDLL(None, use_errno=True)
pages = mmap.mmap(-1, 2 * mmap.PAGESIZE)
pages.write(b"x" * mmap.PAGESIZE)
end = ctypes.addressof(ctypes.c_char.from_buffer(pages)) + mmap.PAGESIZE
assert libc.mprotect(ctypes.c_void_p(end), mmap.PAGESIZE, 0) == 0
for path in map(ctypes.c_void_p, (0, 8, end - 3)):
    for arguments in (path, b"name"), (b"name", path):
        assert (libc.rename(*arguments), ctypes.get_errno()) == (-1, errno.EFAULT)
)";
  for (const std::string library : {"", TANDEMFS_PRELOAD_LIBRARY}) {
    const ProcessResult result = run_command(
        {"prlimit", "--core=0", "env", "LD_PRELOAD=" + library, "python3", "-c", kScript});
    EXPECT_EQ(result.exit_code, 0) << library << result.error_output;
  }
}

}  // namespace
}  // namespace tandemfs
