// The limits of docs/posix.md that follow from a size that the kernel of a paused or blocked node
// still has.

#include <poll.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <future>

#include "cluster/blocked_write.h"
#include "cluster/caller_32.h"
#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

class PausedSizeLimitTest : public PageCacheTest {
 protected:
  // Leaves node 1 paused, with a kernel that knows only the first three bytes of "oldnew".
  FileDescriptor open_and_miss_append(int flags) {
    create_file("old");
    FileDescriptor file = open_on(1, flags);
    // io_uring polls a file, which is a request only the first time on each mount.
    pollfd event{.fd = file.get(), .events = POLLIN};
    EXPECT_EQ(poll(&event, 1, 0), 1);
    pause_process("node-1");
    write_range(open_on(0), 3, "new");
    return file;
  }

  // Resumes node 1 once `call` waits in the system call `number`, and returns its result.
  int resume_during_call(int64_t number, const std::function<int()>& call) {
    std::atomic<pid_t> thread_id = 0;
    auto result = std::async(std::launch::async, [&] {
      thread_id = gettid();
      return call();
    });
    EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, number); }));
    signal_process("node-1", SIGCONT);
    return result.get();
  }
};

TEST_F(PausedSizeLimitTest, AsynchronousReadEndsAtTheOldSizeUntilTheRejoin) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  const FileDescriptor file = open_and_miss_append(O_RDONLY | O_DIRECT);
  std::string data = "...";
  const auto read_appended_bytes = [&] {
    return run_with_io_uring([&](io_uring_sqe* entry) {
      io_uring_prep_read(entry, file.get(), data.data(), data.size(), 3);
    });
  };
  EXPECT_EQ(read_appended_bytes(), 0);
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(read_range(file, 3, 3), "new");
  EXPECT_TRUE(wait_until([&] { return read_appended_bytes() != 0; }));
}

TEST_F(PausedSizeLimitTest, LockFromTheEndStartsAtTheOldSize) {
  const FileDescriptor file = open_and_miss_append(O_RDWR);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_END, .l_len = 1};
  ASSERT_EQ(resume_during_call(SYS_fcntl, [&] { return fcntl(file.get(), F_OFD_SETLK, &lock); }),
            0);
  lock = {.l_type = F_WRLCK};
  ASSERT_EQ(fcntl(open_on(0).get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_start, 3);
}

TEST_F(PausedSizeLimitTest, SendfileEndsAtTheOldSizeOnlyOnAKernelOfWhichTheNodeWarns) {
  const FileDescriptor file = open_and_miss_append(O_RDONLY);
  if (read_log("node-1").find("splice from its page cache") != std::string::npos) {
    EXPECT_EQ(send_file(file, 3), "");
    signal_process("node-1", SIGCONT);
  } else {
    EXPECT_EQ(resume_during_call(SYS_sendfile, [&] { return send_file(file, 3).compare("new"); }),
              0);
  }
}

#ifdef __x86_64__
TEST_F(PausedSizeLimitTest, HiddenTruncationToTheOldSizeChangesNothingIfItGivesEintr) {
  if (!Caller32::is_supported()) {
    GTEST_SKIP() << "the kernel runs no 32-bit programs";
  }
  const FileDescriptor file = open_and_miss_append(O_RDWR);
  const auto truncate_file = [&] { return Caller32().truncate_file(file.get(), 3); };
  // It succeeds only if the rejoin has raised the kernel's size before the request is served.
  const int result = resume_during_call(Caller32::kFtruncate, truncate_file);
  EXPECT_THAT(result, testing::AnyOf(-EINTR, 0));
  EXPECT_EQ(read_file(get_mount(0) / "file"), result == 0 ? "old" : "oldnew");
  EXPECT_TRUE(wait_until([&] { return truncate_file() == 0; }));
  EXPECT_EQ(read_file(get_mount(0) / "file"), "old");
}
#endif

class BlockedSizeLimitTest : public PageCacheTest {
 protected:
  void SetUp() override {
    if (!BlockedWrite::is_permitted() || !is_io_uring_permitted()) {
      GTEST_SKIP() << "userfaultfd or io_uring is not permitted";
    }
    PageCacheTest::SetUp();
  }
};

TEST_F(BlockedSizeLimitTest, HiddenWriteFromAMappedLastPageSendsItOrGivesEfault) {
  create_file("kept, removed");
  const FileDescriptor file = open_on(1);
  const Mapping mapping(file, kPageBytes, PROT_READ, MAP_PRIVATE);
  const BlockedWrite write(file);
  ASSERT_EQ(ftruncate(open_on(0).get(), 4), 0);
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  const int result = run_with_io_uring([&](io_uring_sqe* entry) {
    io_uring_prep_write(entry, copy.get(), mapping.get_address(), 4, 0);
  });
  EXPECT_THAT(result, testing::AnyOf(4, -EFAULT));
  EXPECT_EQ(read_contents(copy), result == 4 ? "kept" : "");
}

}  // namespace
}  // namespace tandemfs
