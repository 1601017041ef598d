// Callers that get the thread ID of an earlier caller.

#include <linux/sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <bit>
#include <thread>

#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

constexpr size_t kCallBytes = 2 * kMebibyte;

class ReusedThreadIdTest : public PageCacheTest {
 protected:
  void SetUp() override {
    PageCacheTest::SetUp();
    if (geteuid() != 0) {
      GTEST_SKIP() << "choosing a process ID requires root";
    }
    create_file("");
  }

  // Runs a process whose only write call writes `data`. All have one ID and equal registers.
  void write_in_child(const FileDescriptor& file, char value) {
    std::ranges::fill(data_, value);
    clone_args arguments{.exit_signal = SIGCHLD};
    if (child_id_ != 0) {
      arguments.set_tid = std::bit_cast<uintptr_t>(&child_id_);
      arguments.set_tid_size = 1;
    }
    const auto child_id = static_cast<pid_t>(syscall(SYS_clone3, &arguments, sizeof(arguments)));
    if (child_id == 0) {
      const auto count = syscall(SYS_write, file.get(), data_.data(), kCallBytes, 0L, 0L, 0L);
      _exit(count == kCallBytes ? 0 : 1);
    }
    ASSERT_GT(child_id, 0) << errno;
    child_id_ = child_id;
    int status = 0;
    ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
    EXPECT_EQ(status, 0);
    // No ID wraps around within one tick of a process's start time.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }

  static void expect_overwrite(const std::string& content) {
    EXPECT_EQ(content.find_first_not_of('a'), kPageBytes);
    EXPECT_EQ(std::ranges::count(content, 'b'), kCallBytes);
    EXPECT_EQ(content.size(), kPageBytes + kCallBytes);
  }

 private:
  std::string data_ = std::string(kCallBytes, 0);
  pid_t child_id_ = 0;
};

TEST_F(ReusedThreadIdTest, OverwriteThroughAnInheritedDescriptorIsStored) {
  const FileDescriptor file = open_on(0, O_WRONLY);
  for (const char value : {'a', 'b'}) {
    ASSERT_GE(lseek(file.get(), value == 'a' ? 0 : kPageBytes, SEEK_SET), 0);
    write_in_child(file, value);
  }
  expect_overwrite(read_file(get_mount(1) / "file"));
}

TEST_F(ReusedThreadIdTest, OverwriteAfterAnAppendIsStored) {
  write_in_child(open_on(0, O_WRONLY | O_APPEND), 'a');
  const FileDescriptor file = open_on(0, O_WRONLY);
  ASSERT_EQ(lseek(file.get(), kPageBytes, SEEK_SET), kPageBytes);
  write_in_child(file, 'b');
  expect_overwrite(read_file(get_mount(1) / "file"));
}

}  // namespace
}  // namespace tandemfs
