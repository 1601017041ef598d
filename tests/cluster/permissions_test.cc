// Root sets modes and owners on one mount; other users meet them on another.

#include <sys/socket.h>
#include <sys/un.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr uid_t kUserId = 5001;
constexpr uid_t kOtherUserId = 5002;
constexpr gid_t kPrimaryGroupId = 6001;
constexpr gid_t kSupplementaryGroupId = 6002;
constexpr gid_t kForeignGroupId = 6003;

class PermissionsTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 2});
    ASSERT_EQ(chmod(get_mount(0).c_str(), 0755), 0);
  }

  // Creates `name` through mount 0, and returns its path in mount 1.
  Path create_inode(const Path& name, mode_t mode, uid_t uid = 0, gid_t gid = 0) {
    const Path path = get_mount(0) / name;
    if (S_ISDIR(mode)) {
      std::filesystem::create_directory(path);
    } else {
      write_file(path, "data");
    }
    EXPECT_EQ(chown(path.c_str(), uid, gid), 0);
    EXPECT_EQ(chmod(path.c_str(), mode & ALLPERMS), 0);
    return get_mount(1) / name;
  }

  static void run_unprivileged(const std::function<void()>& function) {
    run_as_user({kUserId, kPrimaryGroupId, {kSupplementaryGroupId}}, function);
  }
};

TEST_F(PermissionsTest, OpenUsesOwnerGroupOrOtherBits) {
  const Path owned = create_inode("owned", 0477, kUserId);
  const Path primary = create_inode("primary", 0640, 0, kPrimaryGroupId);
  const Path supplementary = create_inode("supplementary", 0620, 0, kSupplementaryGroupId);
  const Path foreign = create_inode("foreign", 0660, 0, kForeignGroupId);
  run_unprivileged([&] {
    EXPECT_EQ(try_open(owned, O_RDONLY), 0);
    EXPECT_EQ(try_open(owned, O_WRONLY), EACCES);
    EXPECT_EQ(try_open(primary, O_RDONLY), 0);
    EXPECT_EQ(try_open(primary, O_RDONLY | O_TRUNC), EACCES);
    EXPECT_EQ(get_errno(truncate(primary.c_str(), 0)), EACCES);
    EXPECT_EQ(try_open(supplementary, O_WRONLY), 0);
    EXPECT_EQ(try_open(supplementary, O_RDWR), EACCES);
    EXPECT_EQ(try_open(foreign, O_RDONLY | O_CREAT), EACCES);
    EXPECT_EQ(get_errno(access(primary.c_str(), R_OK)), 0);
    EXPECT_EQ(get_errno(access(primary.c_str(), W_OK)), EACCES);
  });
  EXPECT_EQ(read_file(primary), "data");
  ASSERT_EQ(chmod((get_mount(0) / "primary").c_str(), 0600), 0);
  run_unprivileged([&] { EXPECT_EQ(try_open(primary, O_RDONLY), EACCES); });
}

TEST_F(PermissionsTest, DirectoriesRequireSearchReadAndWritePermission) {
  const Path unsearchable = create_inode("unsearchable", S_IFDIR | 0744);
  const Path unreadable = create_inode("unreadable", S_IFDIR | 0711);
  const Path writable = create_inode("writable", S_IFDIR | 0777);
  const Path hidden = create_inode("unsearchable/file", 0666);
  const Path visible = create_inode("unreadable/file", 0666, kUserId);
  EXPECT_EQ(read_file(hidden), "data");  // The kernel now has the dentry.
  run_unprivileged([&] {
    EXPECT_EQ(try_open(hidden, O_RDONLY), EACCES);
    EXPECT_THAT(list_names(unsearchable), testing::ElementsAre("file"));
    EXPECT_EQ(try_open(unreadable, O_DIRECTORY), EACCES);
    EXPECT_EQ(read_file(visible), "data");
    write_file(writable / "new", "");
    EXPECT_EQ(try_open(unreadable / "new", O_CREAT), EACCES);
    EXPECT_EQ(get_errno(mkdir((unreadable / "new").c_str(), 0755)), EACCES);
    EXPECT_EQ(get_errno(symlink("target", (unreadable / "new").c_str())), EACCES);
    EXPECT_EQ(get_errno(link(visible.c_str(), (unreadable / "new").c_str())), EACCES);
    EXPECT_EQ(get_errno(unlink(visible.c_str())), EACCES);
    EXPECT_EQ(get_errno(rmdir(writable.c_str())), EACCES);
    EXPECT_EQ(try_rename(visible, writable / "moved"), EACCES);
    EXPECT_EQ(try_rename(writable / "new", unreadable / "new"), EACCES);
  });
  const struct stat status = get_status(get_mount(0) / "writable/new");
  EXPECT_EQ(status.st_uid, kUserId);
  EXPECT_EQ(status.st_gid, kPrimaryGroupId);
}

TEST_F(PermissionsTest, StickyAndSetgidDirectoriesApplyTheirRules) {
  const Path shared = create_inode("shared", S_IFDIR | 03777, 0, kForeignGroupId);
  const Path foreign = create_inode("shared/foreign", 0666, kOtherUserId);
  run_unprivileged([&] {
    write_file(shared / "own", "");
    std::filesystem::create_directory(shared / "child");
    EXPECT_EQ(get_status(shared / "own").st_gid, kForeignGroupId);
    EXPECT_NE(get_status(shared / "child").st_mode & S_ISGID, 0);
    EXPECT_EQ(get_errno(unlink(foreign.c_str())), EPERM);
    EXPECT_EQ(try_rename(foreign, shared / "moved"), EPERM);
    EXPECT_EQ(try_rename(shared / "own", foreign), EPERM);
    EXPECT_EQ(get_errno(unlink((shared / "own").c_str())), 0);
  });
}

TEST_F(PermissionsTest, OnlyTheOwnerChangesAttributes) {
  const Path own = create_inode("own", 0644, kUserId, kPrimaryGroupId);
  const Path foreign = create_inode("foreign", 0666, kOtherUserId);
  run_unprivileged([&] {
    const timespec times[] = {{1, 0}, {1, 0}};
    EXPECT_EQ(get_errno(chmod(foreign.c_str(), 0777)), EPERM);
    EXPECT_EQ(get_errno(chown(foreign.c_str(), kUserId, -1)), EPERM);
    EXPECT_EQ(get_errno(utimensat(AT_FDCWD, foreign.c_str(), times, 0)), EPERM);
    EXPECT_EQ(get_errno(utimensat(AT_FDCWD, foreign.c_str(), nullptr, 0)), 0);
    EXPECT_EQ(get_errno(chown(own.c_str(), kOtherUserId, -1)), EPERM);
    EXPECT_EQ(get_errno(chown(own.c_str(), -1, kForeignGroupId)), EPERM);
    EXPECT_EQ(get_errno(chown(own.c_str(), -1, kSupplementaryGroupId)), 0);
    const FileDescriptor file = open_file(own, O_WRONLY);
    EXPECT_EQ(get_errno(chmod(own.c_str(), 0)), 0);
    EXPECT_EQ(try_write(file, "still writable"), 0);
    EXPECT_EQ(get_errno(ftruncate(file.get(), 5)), 0);
  });
  EXPECT_EQ(read_file(get_mount(0) / "own"), "still");
  EXPECT_EQ(get_status(get_mount(0) / "own").st_gid, kSupplementaryGroupId);
}

TEST_F(PermissionsTest, WriteTruncationAndChownClearSetIdBits) {
  const Path written = create_inode("written", 06777);
  const Path truncated = create_inode("truncated", 06777);
  const Path opened = create_inode("opened", 06777);
  const Path transferred = create_inode("transferred", 06777);
  run_unprivileged([&] {
    EXPECT_EQ(try_write(open_file(written, O_WRONLY), "x"), 0);
    EXPECT_EQ(get_errno(truncate(truncated.c_str(), 1)), 0);
    EXPECT_EQ(try_open(opened, O_WRONLY | O_TRUNC), 0);
  });
  EXPECT_EQ(chown(transferred.c_str(), kUserId, -1), 0);
  for (const Path& path : {written, truncated, opened, transferred}) {
    EXPECT_EQ(get_status(path).st_mode & ALLPERMS, 0777) << path;
  }
}

TEST_F(PermissionsTest, ExecutionRequiresTheCallersExecuteBit) {
  std::filesystem::copy_file("/bin/true", get_mount(0) / "program");
  const auto run_with_mode = [&](mode_t mode) {
    EXPECT_EQ(chmod((get_mount(0) / "program").c_str(), mode), 0);
    // setpriv itself keeps its capabilities until it has executed a program.
    return run_command({"setpriv", "--reuid", std::to_string(kUserId), "--regid",
                        std::to_string(kPrimaryGroupId), "--clear-groups", "env",
                        get_mount(1) / "program"});
  };
  EXPECT_EQ(run_with_mode(0711).exit_code, 0);
  EXPECT_THAT(run_with_mode(0744).error_output, testing::HasSubstr("Permission denied"));
}

TEST_F(PermissionsTest, ConnectingToASocketRequiresWritePermission) {
  const Path path = get_mount(1) / "socket";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(listener.get(), generic_address, sizeof(address)), 0);
  ASSERT_EQ(listen(listener.get(), 8), 0);
  for (const auto& [mode, expected_error] : {std::pair{0755, EACCES}, std::pair{0702, 0}}) {
    ASSERT_EQ(chmod((get_mount(0) / "socket").c_str(), mode), 0);
    run_unprivileged([&] {
      const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
      EXPECT_EQ(get_status(path).st_mode, S_IFSOCK | mode);
      EXPECT_EQ(get_errno(connect(client.get(), generic_address, sizeof(address))), expected_error);
    });
  }
}

}  // namespace
}  // namespace tandemfs
