// State that the kernel keeps in its own inode, of which one file can have several.

#include <sys/socket.h>
#include <sys/un.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

class KernelInodeTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    fs::create_directory(first_path.parent_path());
    fs::create_directory(second_path.parent_path());
  }

  const Path first_path = get_mount(0) / "a/cat";
  const Path second_path = get_mount(0) / "b/cat";
};

// `function` is bind or connect.
int call_with_address(decltype(&connect) function, const FileDescriptor& socket, const Path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.string().copy(address.sun_path, sizeof(address.sun_path) - 1);
  return get_errno(function(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)));
}

TEST_F(KernelInodeTest, SocketAcceptsConnectionsThroughAHardLink) {
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(call_with_address(bind, listener, first_path), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  fs::create_hard_link(first_path, second_path);
  const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  const int error = call_with_address(connect, client, second_path);
  ASSERT_THAT(error, AnyOf(0, ECONNREFUSED));
  EXPECT_KNOWN_BUG(20, error == 0);
}

TEST_F(KernelInodeTest, FifoHasItsReaderThroughAHardLink) {
  ASSERT_EQ(mkfifo(first_path.c_str(), 0644), 0);
  fs::create_hard_link(first_path, second_path);
  const FileDescriptor reader = open_file(first_path, O_RDONLY | O_NONBLOCK);
  const int error = try_open(second_path, O_WRONLY | O_NONBLOCK);
  ASSERT_THAT(error, AnyOf(0, ENXIO));
  EXPECT_KNOWN_BUG(20, error == 0);
}

TEST_F(KernelInodeTest, ReadLeaseIsRefusedWhileAnotherNodeCanWrite) {
  const FileDescriptor writer = open_file(get_mount(1) / "file", O_WRONLY | O_CREAT);
  const FileDescriptor reader = open_file(get_mount(0) / "file", O_RDONLY);
  const int error = get_errno(fcntl(reader.get(), F_SETLEASE, F_RDLCK));
  if (error == EINVAL) {
    GTEST_SKIP() << "file leases are disabled";
  }
  ASSERT_THAT(error, AnyOf(0, EAGAIN));
  EXPECT_KNOWN_BUG(63, error == EAGAIN);
}

TEST_F(KernelInodeTest, SocketAcceptsConnectionsAfterARemoteRename) {
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(call_with_address(bind, listener, get_mount(0) / "old"), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  fs::rename(get_mount(1) / "old", get_mount(1) / "new");
  const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  const int error = call_with_address(connect, client, get_mount(0) / "new");
  ASSERT_THAT(error, AnyOf(0, ECONNREFUSED));
  EXPECT_KNOWN_BUG(20, error == 0);
}

// The kernel sends no request for the open of a FIFO.
TEST_F(KernelInodeTest, NewOwnerCanChangeTheModeOfAFifoAfterARemoteChown) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "chown requires root";
  }
  const User owner{.uid = 5000, .gid = 5000};
  ASSERT_EQ(mkfifo((get_mount(0) / "file").c_str(), 0644), 0);
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDWR);
  ASSERT_EQ(chown((get_mount(1) / "file").c_str(), owner.uid, owner.gid), 0);
  int error = 0;
  run_as_user(owner, [&] { error = get_errno(fchmod(file.get(), 0600)); });
  ASSERT_THAT(error, AnyOf(0, EPERM));
  EXPECT_INTERMITTENT_BUG(25, error == 0);
}

}  // namespace
}  // namespace tandemfs
