// The kernel opens a FIFO without a request. No route may lead a user to a pipe that it may not
// use.

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

const User kUser{5001, 6001};
constexpr int kWriteFlags = O_WRONLY | O_NONBLOCK;
constexpr int kReadFlags = O_RDONLY | O_NONBLOCK;

class FifoPermissionTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
  }

  static Path create_fifo(const Path& mount, mode_t mode, uid_t uid = 0) {
    const Path path = mount / (std::to_string(mode) + "." + std::to_string(uid));
    EXPECT_EQ(chmod(mount.c_str(), 0755), 0);
    EXPECT_EQ(mkfifo(path.c_str(), 0), 0);
    EXPECT_EQ(chown(path.c_str(), uid, 0), 0);
    EXPECT_EQ(chmod(path.c_str(), mode), 0);
    return path;
  }

  using Opener = std::function<FileDescriptor(const Path&, int flags)>;

  static FileDescriptor open_directly(const Path& path, int flags) {
    return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC));
  }

  static FileDescriptor reopen_file(const FileDescriptor& file, int flags) {
    return open_directly("/proc/self/fd/" + std::to_string(file.get()), flags);
  }

  static FileDescriptor open_through_o_path(const Path& path, int flags) {
    return reopen_file(open_file(path, O_PATH), flags);
  }

  static FileDescriptor open_through_other_direction(const Path& path, int flags) {
    return reopen_file(open_directly(path, flags == kReadFlags ? kWriteFlags : kReadFlags), flags);
  }

  static FileDescriptor open_through_io_uring(const Path& path, int flags) {
    return FileDescriptor(run_with_io_uring([&](io_uring_sqe* entry) {
      io_uring_prep_openat(entry, AT_FDCWD, path.c_str(), flags | O_CLOEXEC, 0);
    }));
  }

  // The directions in which kUser exchanges a byte with root: "", "r", "w" or "rw".
  static std::string find_usable_directions(const Path& path, const Opener& open_fifo) {
    const FileDescriptor peer = open_file(path, O_RDWR | O_NONBLOCK);
    FileDescriptor reader;
    FileDescriptor writer;
    run_as_user(kUser, [&] { reader = open_fifo(path, kReadFlags); });
    run_as_user(kUser, [&] { writer = open_fifo(path, kWriteFlags); });
    char byte = 0;
    const bool can_write = try_write(writer, "x") == 0 && read(peer.get(), &byte, 1) == 1;
    EXPECT_EQ(try_write(peer, "y"), 0);
    const bool can_read = read(reader.get(), &byte, 1) == 1 && byte == 'y';
    return std::string(can_read ? "r" : "") + (can_write ? "w" : "");
  }

  static void expect_permitted_directions(const Path& mount, const std::vector<Opener>& routes) {
    for (const auto& [mode, expected] :
         {std::pair{0600, ""}, {0644, "r"}, {0622, "w"}, {0666, "rw"}}) {
      const Path path = create_fifo(mount, mode);
      for (size_t index = 0; index < routes.size(); ++index) {
        EXPECT_EQ(find_usable_directions(path, routes[index]), expected)
            << "mode " << std::oct << mode << ", route " << index;
      }
      EXPECT_EQ(find_usable_directions(path, open_through_other_direction),
                mode == 0666 ? "rw" : "")
          << "mode " << std::oct << mode;
      EXPECT_EQ(unlink(path.c_str()), 0);
    }
  }
};

TEST_F(FifoPermissionTest, EveryRouteOpensExactlyThePermittedDirections) {
  start_cluster({.node_count = 1});
  expect_permitted_directions(get_mount(0), {open_directly, open_through_o_path});
  const Path closed = create_fifo(get_mount(0), 0600);
  const Path owned = create_fifo(get_mount(0), 0400, kUser.uid);
  EXPECT_EQ(find_usable_directions(owned, open_directly), "r");
  const FileDescriptor reader = open_file(closed, kReadFlags);
  run_as_user(kUser, [&] {
    EXPECT_EQ(try_open(closed, kWriteFlags), EACCES);
    EXPECT_EQ(try_open(closed, kReadFlags), EACCES);
    EXPECT_EQ(try_open(closed, O_CREAT | O_EXCL), EEXIST);
    EXPECT_EQ(try_open(closed / "below", O_RDONLY), ENOTDIR);
    EXPECT_EQ(get_status(closed).st_mode, S_IFIFO | 0600);
    EXPECT_EQ(run_command({"ls", "-l", get_mount(0)}).exit_code, 0);
  });
  EXPECT_EQ(try_open(closed, kWriteFlags), 0) << "the owner has lost its pipe";
}

TEST_F(FifoPermissionTest, IoUringOpensExactlyThePermittedDirections) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is disabled";
  }
  start_cluster({.node_count = 1});
  expect_permitted_directions(get_mount(0), {open_through_io_uring});
}

}  // namespace
}  // namespace tandemfs
