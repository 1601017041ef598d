// The kernel keeps the state of a FIFO or socket in its inode, so all names need one node ID.

#include <poll.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <atomic>
#include <barrier>

#include "cluster/fifo_race.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::Contains;
using testing::Ge;
using testing::Le;
using testing::UnorderedElementsAre;

// `function` is bind or connect.
int call_with_address(decltype(&connect) function, const FileDescriptor& socket, const Path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.string().copy(address.sun_path, sizeof(address.sun_path) - 1);
  return get_errno(function(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)));
}

int try_connect(const Path& path) {
  return call_with_address(connect, FileDescriptor(socket(AF_UNIX, SOCK_STREAM, 0)), path);
}

class SpecialFileTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    fs::create_directory(local / "a");
    fs::create_directory(local / "b");
  }

  // In each round, `mount` and node 1 rename one FIFO to one absent name. Node 1 uses no flags.
  void check_racing_renames(const Path& mount, unsigned flags) const {
    for (uint64_t round = 0; round < select_size(150, 3000) && !HasFailure(); ++round) {
      const std::string name = std::to_string(round) + "." + std::to_string(flags);
      ASSERT_EQ(mkfifo((mount / "a" / name).c_str(), 0644), 0);
      if (round % 2 == 0) {
        fs::create_hard_link(mount / "a" / name, mount / "a" / (name + ".link"));
      }
      std::array<int, 2> errors{};
      std::barrier start(2);
      run_in_parallel(2, [&](size_t index) {
        const Path& base = index == 0 ? mount : remote;
        start.arrive_and_wait();
        errors[index] = try_rename(base / "a" / name, base / "b" / name, index == 0 ? flags : 0);
      });
      EXPECT_THAT(errors, UnorderedElementsAre(0, ENOENT)) << "round " << round;
    }
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
};

TEST_F(SpecialFileTest, SocketAcceptsConnectionsByEachName) {
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(call_with_address(bind, listener, local / "a/s"), 0);
  ASSERT_EQ(listen(listener.get(), 16), 0);
  fs::create_hard_link(local / "a/s", local / "b/s");
  EXPECT_EQ(try_connect(local / "b/s"), 0);
  EXPECT_EQ(try_connect(local / "a/s"), 0);
  fs::remove(local / "a/s");
  EXPECT_EQ(try_connect(local / "b/s"), 0);
  fs::rename(remote / "b/s", remote / "new");
  EXPECT_EQ(try_connect(local / "new"), 0);
  EXPECT_EQ(try_connect(local / "b/s"), ENOENT);
  crash_node_process("node-0");
  fs::create_hard_link(remote / "new", remote / "link");
  EXPECT_EQ(try_connect(local / "link"), 0);
}

TEST_F(SpecialFileTest, FifoHasItsReaderByEachName) {
  ASSERT_EQ(mkfifo((local / "a/f").c_str(), 0644), 0);
  fs::create_hard_link(local / "a/f", local / "b/f");
  const FileDescriptor reader = open_file(local / "a/f", O_RDONLY | O_NONBLOCK);
  EXPECT_EQ(try_open(local / "b/f", O_WRONLY | O_NONBLOCK), 0);
  fs::rename(remote / "a/f", remote / "new");
  EXPECT_EQ(try_open(local / "new", O_WRONLY | O_NONBLOCK), 0);
  EXPECT_EQ(try_rename(local / "new", local / "b/f"), 0);
  EXPECT_THAT(list_names(remote), Contains("new"));
  EXPECT_EQ(try_open(local / "new", O_WRONLY | O_NONBLOCK), 0);
  EXPECT_EQ(try_open(local / "b/f", O_WRONLY | O_NONBLOCK), 0);
}

TEST_F(SpecialFileTest, RemovedFifoIsEvictedByEachName) {
  ASSERT_EQ(mkfifo((local / "a/f").c_str(), 0644), 0);
  fs::rename(remote / "a/f", remote / "b/f");
  get_status(local / "b/f");
  const uint64_t removed_count = query_counter("node-0", "fuse.removed_nodes");
  fs::remove(remote / "b/f");
  EXPECT_TRUE(
      wait_until([&] { return query_counter("node-0", "fuse.removed_nodes") > removed_count; }));
}

TEST_F(SpecialFileTest, LinkSucceedsWhileOtherNamesAreRemoved) {
  ASSERT_EQ(mkfifo((local / "f").c_str(), 0644), 0);
  constexpr size_t kLinkerCount = 4;
  std::atomic<size_t> running_count = kLinkerCount;
  run_in_parallel(kLinkerCount + 2, [&](size_t index) {
    if (index >= kLinkerCount) {
      while (running_count != 0 && !HasFailure()) {
        EXPECT_THAT(get_status(local / "f").st_nlink, AllOf(Ge(1), Le(kLinkerCount + 1)));
      }
      return;
    }
    const Path path = local / std::to_string(index) / "link";
    fs::create_directory(path.parent_path());
    for (uint64_t round = 0; round < select_size(100, 5000) && !HasFailure(); ++round) {
      EXPECT_EQ(get_errno(link((local / "f").c_str(), path.c_str())), 0) << "round " << round;
      EXPECT_EQ(get_errno(unlink(path.c_str())), 0) << "round " << round;
    }
    --running_count;
  });
}

TEST_F(SpecialFileTest, WatchReportsTheRemovalOfTheLastName) {
  ASSERT_EQ(mkfifo((local / "a/f").c_str(), 0644), 0);
  fs::create_hard_link(local / "a/f", local / "b/f");
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watcher.get(), (local / "a/f").c_str(), IN_DELETE_SELF), 0);
  fs::remove(local / "a/f");
  fs::remove(local / "b/f");
  pollfd request{.fd = watcher.get(), .events = POLLIN};
  EXPECT_TRUE(wait_until([&] { return poll(&request, 1, 0) == 1; }));
}

TEST_F(SpecialFileTest, OnlyOneOfTwoRacingRenamesSucceeds) {
  check_racing_renames(local, 0);
  check_racing_renames(local, RENAME_EXCHANGE);
}

}  // namespace
}  // namespace tandemfs
