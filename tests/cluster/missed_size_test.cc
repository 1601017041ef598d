// Changes of a file's size that a node misses while its process is being replaced.

#include <sys/file.h>

#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

constexpr size_t kFileCount = 20;
constexpr off_t kOldSize = 1000;

class MissedSizeTest : public PageCacheTest {
 protected:
  // Node 1 resizes the files while node 0 is paused. `check` runs for each of node 0's descriptors,
  // concurrently with the restart of that node.
  void check_after_restart(off_t new_size,
                           const std::function<void(const FileDescriptor&)>& check) {
    std::vector<FileDescriptor> files;
    for (size_t index = 0; index < kFileCount; ++index) {
      write_file(get_mount(1) / std::to_string(index), std::string(kOldSize, 'x'));
      files.push_back(open_on(0, O_RDWR, std::to_string(index)));
    }
    pause_process("node-0");
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_EQ(truncate((get_mount(1) / std::to_string(index)).c_str(), new_size), 0);
    }
    const std::jthread checker(
        [&] { run_in_parallel(kFileCount, [&](size_t index) { check(files[index]); }); });
    crash_node_process("node-0");
  }
};

TEST_F(MissedSizeTest, SeekToTheEndFindsATruncation) {
  check_after_restart(
      10, [](const FileDescriptor& file) { EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 10); });
}

TEST_F(MissedSizeTest, SendfileUnderALockFindsAnExtension) {
  check_after_restart(2 * kOldSize, [](const FileDescriptor& file) {
    ASSERT_EQ(flock(file.get(), LOCK_SH), 0);
    EXPECT_EQ(std::ssize(send_file(file)), 2 * kOldSize);
  });
}

// procfs does not show whether such a write is an append. It holds i_rwsem during the restart.
TEST_F(MissedSizeTest, IoUringWriteKeepsItsOffsetInARestart) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  create_file("abcdef");
  const FileDescriptor file = open_on(0);
  const std::jthread writer([&](const std::stop_token& stop) {
    IoUring ring;
    while (!stop.stop_requested()) {
      ASSERT_EQ(ring.run_operation([&](io_uring_sqe* entry) {
        io_uring_prep_write(entry, file.get(), "XY", 2, 2);
      }),
                2);
    }
  });
  ASSERT_TRUE(wait_until([&] { return read_file(get_mount(1) / "file") != "abcdef"; }));
  for (int round = 0; round < 3; ++round) {
    pause_process("node-0");
    crash_node_process("node-0");
    EXPECT_EQ(read_file(get_mount(0) / "file"), "abXYef");
  }
}

}  // namespace
}  // namespace tandemfs
