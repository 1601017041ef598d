// What the kernel decides from its copy of a file's size.

#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "cluster/blocked_write.h"
#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND, of Linux 6.9.

// Each of these writes `data` with the RWF_ `flags`, and returns 0 or errno.
using WriteFunction = int (*)(const FileDescriptor& file, off_t offset, std::string data,
                              int flags);

int write_by_pwritev2(const FileDescriptor& file, off_t offset, std::string data, int flags) {
  const iovec segment{data.data(), data.size()};
  return get_errno(pwritev2(file.get(), &segment, 1, offset, flags));
}

int write_by_io_uring(const FileDescriptor& file, off_t offset, std::string data, int flags) {
  const int result = run_with_io_uring([&, address = data.data()](io_uring_sqe* entry) {
    io_uring_prep_write(entry, file.get(), address, data.size(), offset);
    entry->rw_flags = flags;
  });
  return std::max(-result, 0);
}

int write_by_io_submit(const FileDescriptor& file, off_t offset, std::string data, int flags) {
  // Destroying a context takes tens of milliseconds.
  thread_local aio_context_t context = 0;
  EXPECT_TRUE(context != 0 || syscall(SYS_io_setup, 1, &context) == 0);
  iocb block{.aio_rw_flags = flags,
             .aio_lio_opcode = IOCB_CMD_PWRITE,
             .aio_fildes = static_cast<uint32_t>(file.get()),
             .aio_buf = std::bit_cast<uint64_t>(data.data()),
             .aio_nbytes = data.size(),
             .aio_offset = offset};
  iocb* blocks[] = {&block};
  io_event event{};
  if (syscall(SYS_io_submit, context, 1, blocks) != 1 ||
      syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) {
    return errno;
  }
  return std::max(-static_cast<int>(event.res), 0);
}

// FIONREAD sends no request.
off_t get_cached_size(const FileDescriptor& file) {
  int remaining_bytes = 0;
  EXPECT_EQ(ioctl(file.get(), FIONREAD, &remaining_bytes), 0);
  return lseek(file.get(), 0, SEEK_CUR) + remaining_bytes;
}

// Counts the records by their first byte, and those with different bytes under '?'.
std::map<char, size_t> count_records(std::string_view content, size_t record_bytes) {
  std::map<char, size_t> counts;
  for (size_t offset = 0; offset < content.size(); offset += record_bytes) {
    const std::string_view record = content.substr(offset, record_bytes);
    ++counts[record == std::string(record_bytes, record.front()) ? record.front() : '?'];
  }
  return counts;
}

class KernelSizeTest : public PageCacheTest {
 protected:
  void SetUp() override {
    PageCacheTest::SetUp();
    create_file("");
    std::filesystem::create_hard_link(get_mount(0) / "file", get_mount(0) / "alias");
  }

  // Indexes 0 to 2 give three kernel inodes of the file, on two nodes.
  FileDescriptor open_kernel_inode(size_t index, int flags = O_RDWR) {
    return open_on(index % 2, flags, index == 2 ? "alias" : "file");
  }

  void expect_whole_appends(int open_flags, size_t record_bytes, size_t record_count,
                            const std::function<void(const FileDescriptor&, std::string)>& append) {
    create_file("");
    run_in_parallel(3, [&](size_t index) {
      const FileDescriptor file = open_kernel_inode(index, open_flags);
      for (size_t count = 0; count < record_count; ++count) {
        append(file, std::string(record_bytes, static_cast<char>('A' + index)));
      }
    });
    const std::map<char, size_t> expected = {
        {'A', record_count}, {'B', record_count}, {'C', record_count}};
    EXPECT_EQ(count_records(read_file(get_mount(1) / "file"), record_bytes), expected);
  }

  // Each overwrite is at an offset that was the file's size before the preceding append.
  static void expect_sequential_writes(const FileDescriptor& first, const FileDescriptor& second,
                                       WriteFunction write_data) {
    EXPECT_EQ(write_data(second, 0, "AAAA", RWF_APPEND), 0);
    EXPECT_EQ(write_data(first, 0, "a", 0), 0);
    EXPECT_EQ(write_data(first, 0, "BBBB", RWF_APPEND), 0);
    EXPECT_EQ(write_data(second, 0, "CCCC", RWF_APPEND), 0);
    EXPECT_EQ(write_data(first, 8, "c", 0), 0);
    EXPECT_EQ(read_contents(second), "aAAABBBBcCCC");
    EXPECT_EQ(ftruncate(first.get(), 2), 0);
    EXPECT_EQ(write_data(second, 0, "D", RWF_APPEND), 0);
    EXPECT_EQ(read_contents(first), "aAD");
  }
};

TEST_F(KernelSizeTest, EveryKindOfSizeChangeReachesAnIdleOpenFileBeforeItReturns) {
  const FileDescriptor writer = open_kernel_inode(0);
  const std::array readers = {open_kernel_inode(1, O_RDONLY), open_kernel_inode(2, O_RDONLY)};
  const std::vector<std::pair<off_t, std::function<void()>>> changes = {
      {5, [&] { write_range(writer, 0, "12345"); }},
      {9000, [&] { EXPECT_EQ(ftruncate(writer.get(), 9000), 0); }},
      {100, [&] { std::filesystem::resize_file(get_mount(0) / "file", 100); }},
      {20000, [&] { EXPECT_EQ(fallocate(writer.get(), 0, 0, 20000), 0); }},
      {3 * kMebibyte, [&] { write_range(writer, 0, std::string(3 * kMebibyte, 'x')); }},
      {0, [&] { open_kernel_inode(0, O_WRONLY | O_TRUNC); }}};
  for (int round = 0; round < 5; ++round) {
    for (const auto& [size, change] : changes) {
      change();
      ASSERT_EQ(get_cached_size(readers[0]), size);
      ASSERT_EQ(get_cached_size(readers[1]), size);
    }
  }
}

TEST_F(KernelSizeTest, FirstUseAfterARemoteAppendFindsTheNewData) {
  using ReadFunction = std::function<std::string(const FileDescriptor&)>;
  const FileDescriptor copy = open_on(1, O_RDWR | O_CREAT, "copy");
  const std::vector<ReadFunction> read_functions = {
      [](const FileDescriptor& file) { return send_file(file); },
      [&](const FileDescriptor& file) {
        EXPECT_EQ(copy_file_range(file.get(), nullptr, copy.get(), nullptr, 100, 0), 4);
        return read_contents(copy);
      },
      [](const FileDescriptor& file) {
        return Mapping(file, 4, PROT_READ, MAP_PRIVATE).load(0, 4);
      }};
  for (size_t index = 0; index < read_functions.size(); ++index) {
    const FileDescriptor reader = open_on(1, O_RDWR | O_CREAT | O_EXCL, std::to_string(index));
    ASSERT_EQ(try_write(open_on(0, O_WRONLY | O_APPEND, std::to_string(index)), "tail"), 0);
    ASSERT_EQ(read_functions[index](reader), "tail") << "function " << index;
  }
}

void check_sendfile_during_truncations(const FileDescriptor& writer, const FileDescriptor& reader) {
  for (uint64_t round = 0; round < select_size(40, 1000) && !testing::Test::HasFailure(); ++round) {
    write_range(writer, 0, std::string(4 * kPageBytes, 'x'));
    auto truncation = std::async(std::launch::async, [&] { return ftruncate(writer.get(), 0); });
    for (std::string data; !(data = send_file(reader)).empty();) {
      EXPECT_EQ(data.find('\0'), std::string::npos) << data.size() << " bytes in round " << round;
    }
    EXPECT_EQ(truncation.get(), 0);
  }
}

TEST_F(KernelSizeTest, SendfileThatOverlapsARemoteTruncationReturnsNoZeros) {
  check_sendfile_during_truncations(open_on(0), open_on(1, O_RDONLY));
}

using KernelTruncationTest = KernelSizeTest;

TEST_F(KernelTruncationTest, SendfileThatOverlapsALocalTruncationReturnsNoZeros) {
  // The announcement to node 1 delays the reply after the truncation has taken effect.
  const FileDescriptor remote_file = open_on(1, O_RDONLY);
  const FileDescriptor file = open_on(0);
  check_sendfile_during_truncations(file, file);
}

// No update of the size can take i_rwsem, so node 1's kernel keeps the old size.
TEST_F(KernelTruncationTest, OnlyAMappingGetsTheZerosOfTheLastPageWhileTheSizeIsOutdated) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  const FileDescriptor remote_file = open_on(0);
  write_range(remote_file, 0, "kept, removed");
  const FileDescriptor file = open_on(1);
  const Mapping mapping(file, kPageBytes, PROT_READ, MAP_PRIVATE);
  const BlockedWrite write(file);
  ASSERT_EQ(ftruncate(remote_file.get(), 4), 0);
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  const int error = get_errno(sendfile(copy.get(), file.get(), nullptr, kPageBytes));
  EXPECT_THAT(error, testing::AnyOf(0, EINTR));
  EXPECT_EQ(read_contents(copy), error == 0 ? "kept" : "");
  EXPECT_EQ(mapping.load(0, 5), std::string("kept\0", 5));
}

// The write fails before it sends a request, and the kernel then truncates to its own size.
TEST_F(KernelTruncationTest, AsynchronousWriteThatFailsInTheKernelRemovesNoRemoteAppend) {
  const FileDescriptor file = open_on(1, O_WRONLY | O_APPEND | O_DIRECT);
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  pause_process("node-1");
  write_range(open_on(0), 0, "kept");
  std::atomic<pid_t> thread_id = 0;
  auto result = std::async(std::launch::async, [&] {
    iocb block{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(file.get()),
               .aio_nbytes = 1};
    iocb* blocks[] = {&block};
    io_event event{};
    thread_id = gettid();
    EXPECT_TRUE(syscall(SYS_io_submit, context, 1, blocks) == 1 &&
                syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) == 1);
    return event.res;
  });
  EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, SYS_io_submit); }));
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(result.get(), -EFAULT);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "kept");
}

TEST_F(KernelTruncationTest, FailedIoUringWritesRemoveNoRemoteAppend) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  const FileDescriptor file = open_on(1, O_WRONLY | O_APPEND | O_DIRECT);
  const std::jthread failing_writer([&](const std::stop_token& stop) {
    IoUring ring;
    while (!stop.stop_requested()) {
      ASSERT_EQ(ring.run_operation([&](io_uring_sqe* entry) {
        io_uring_prep_write(entry, file.get(), nullptr, 1, 0);
      }),
                -EFAULT);
    }
  });
  const FileDescriptor appender = open_on(0, O_WRONLY | O_APPEND);
  for (int count = 0; count < 300; ++count) {
    ASSERT_EQ(try_write(appender, "r"), 0);
  }
  EXPECT_EQ(get_status(appender).st_size, 300);
}

TEST_F(KernelTruncationTest, TruncationToTheKernelsOutdatedSizeTakesEffect) {
  const FileDescriptor file = open_on(1);
  pause_process("node-1");
  write_range(open_on(0), 0, "removed");
  std::atomic<pid_t> thread_id = 0;
  auto error = std::async(std::launch::async, [&] {
    thread_id = gettid();
    return get_errno(ftruncate(file.get(), 0));
  });
  EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, SYS_ftruncate); }));
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "");
}

TEST_F(KernelSizeTest, ReopeningWithoutALookupFindsTheCurrentSize) {
  const FileDescriptor path = open_on(1, O_PATH);
  for (const off_t size : {100, 10}) {
    std::filesystem::resize_file(get_mount(0) / "file", size);
    EXPECT_EQ(get_cached_size(reopen_file(path, O_RDONLY)), size);
  }
}

TEST_F(KernelSizeTest, LockFromTheEndStartsAtTheCurrentSize) {
  const FileDescriptor writer = open_on(0);
  const FileDescriptor locker = open_on(1);
  for (const off_t size : {100, 5000, 10}) {
    ASSERT_EQ(ftruncate(writer.get(), size), 0);
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_END, .l_len = 1};
    ASSERT_EQ(fcntl(locker.get(), F_OFD_SETLK, &lock), 0);
    lock = {.l_type = F_WRLCK};
    ASSERT_EQ(fcntl(writer.get(), F_OFD_GETLK, &lock), 0);
    EXPECT_EQ(lock.l_start, size);
    lock = {.l_type = F_UNLCK};
    ASSERT_EQ(fcntl(locker.get(), F_OFD_SETLK, &lock), 0);
  }
}

TEST_F(KernelSizeTest, UpdatesReachAnUnlinkedFileAndLeaveNoTrace) {
  const FileDescriptor writer = open_on(0, O_RDWR | O_CREAT, "unlinked");
  std::optional reader = open_on(1, O_RDONLY, "unlinked");
  std::filesystem::remove(get_mount(1) / "unlinked");
  write_range(writer, 0, "data");
  EXPECT_EQ(get_cached_size(*reader), 4);
  const struct stat status = get_status(*reader);
  EXPECT_EQ(status.st_mtim.tv_sec, status.st_ctim.tv_sec);
  EXPECT_THAT(list_names(get_mount(1)), testing::ElementsAre("alias", "file"));
  const uint64_t removed_count = query_counter("node-1", "fuse.removed_nodes");
  reader.reset();
  EXPECT_TRUE(
      wait_until([&] { return query_counter("node-1", "fuse.removed_nodes") > removed_count; }));
}

TEST_F(KernelSizeTest, FileThatIsOpenNowhereElseNeedsNoAnnouncementsOrInspections) {
  const FileDescriptor file = open_on(0, O_WRONLY | O_CREAT | O_EXCL, "new");
  const auto count_work = [&](const std::string& counter) {
    const uint64_t initial_count = query_counter("node-0", counter);
    for (int index = 0; index < 10; ++index) {
      EXPECT_EQ(try_write(file, std::string(kPageBytes, 'x')), 0);
      EXPECT_EQ(write_by_pwritev2(file, 0, "header", /*flags=*/0), 0);
    }
    return query_counter("node-0", counter) - initial_count;
  };
  EXPECT_EQ(count_work("fuse.inspected_system_calls"), 0);
  EXPECT_EQ(count_work("fs.size_announcements"), 0);
  // One announcement shows that the other node only knows the file.
  get_status(get_mount(1) / "new");
  EXPECT_LE(count_work("fs.size_announcements"), 1);
  EXPECT_EQ(query_counter("node-0", "fuse.size_updates"), 0);
  const FileDescriptor reader = open_on(1, O_RDONLY, "new");
  EXPECT_EQ(count_work("fs.size_announcements"), 10);
}

TEST_F(KernelSizeTest, AppendsThatTheKernelSplitsStayWhole) {
  constexpr size_t kSegmentCount = 600;
  for (const int open_flags : {O_WRONLY | O_APPEND, O_WRONLY}) {
    expect_whole_appends(open_flags, kSegmentCount, select_size(40, 400),
                         [&](const FileDescriptor& file, std::string record) {
                           const std::vector segments(kSegmentCount, iovec{record.data(), 1});
                           EXPECT_EQ(pwritev2(file.get(), segments.data(), kSegmentCount, -1,
                                              open_flags == O_WRONLY ? RWF_APPEND : 0),
                                     kSegmentCount);
                         });
  }
  expect_whole_appends(O_WRONLY | O_APPEND, 3 * kMebibyte, 4,
                       [](const FileDescriptor& file, const std::string& record) {
                         EXPECT_EQ(try_write(file, record), 0);
                       });
}

TEST_F(KernelSizeTest, FencedNodeAppendsAtTheTrueEndAndLearnsTheSizesThatItMissed) {
  const FileDescriptor file = open_on(0);
  const FileDescriptor idle = open_on(0, O_RDONLY | O_CREAT, "idle");
  ASSERT_EQ(fsync(idle.get()), 0);
  pause_process("node-0");
  auto append = std::async(std::launch::async,
                           [&] { return write_by_pwritev2(file, 0, "AAAA", RWF_APPEND); });
  write_range(open_on(1), 0, "BBBB");
  write_file(get_mount(1) / "idle", "data");
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(append.get(), 0);
  EXPECT_EQ(read_file(get_mount(1) / "file"), "BBBBAAAA");
  EXPECT_TRUE(wait_until([&] { return get_cached_size(idle) == 4; }, std::chrono::seconds(20)));
}

class WriteFlagTest : public KernelSizeTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (write_data == write_by_io_uring && !is_io_uring_permitted()) {
      GTEST_SKIP() << "io_uring is not permitted";
    }
    KernelSizeTest::SetUp();
  }

  const WriteFunction write_data = std::map<std::string, WriteFunction>{
      {"pwritev2", write_by_pwritev2},
      {"io_submit", write_by_io_submit},
      {"io_uring", write_by_io_uring}}.at(GetParam());
};

TEST_P(WriteFlagTest, SequentialAppendsAndOverwritesLandAtTheirOffsets) {
  for (const size_t index : {1, 2}) {
    const FileDescriptor file = open_kernel_inode(0, O_RDWR | O_TRUNC);
    expect_sequential_writes(file, open_kernel_inode(index), write_data);
  }
}

// With O_DIRECT, the kernel follows a failed asynchronous write with a truncation to its own size.
TEST_P(WriteFlagTest, ConcurrentAppendsAreAllKept) {
  for (const int open_flags : {O_WRONLY, O_WRONLY | O_DIRECT, O_WRONLY | O_APPEND}) {
    const int flags = (open_flags & O_APPEND) != 0 ? 0 : RWF_APPEND;
    const bool may_be_refused = write_data == write_by_io_uring && flags != 0;
    expect_whole_appends(open_flags, 10, select_size(60, 1000),
                         [&](const FileDescriptor& file, const std::string& record) {
                           int error = 0;
                           do {
                             error = write_data(file, 0, record, flags);
                           } while (may_be_refused && error == EINTR);
                           EXPECT_EQ(error, 0);
                         });
  }
}

TEST_P(WriteFlagTest, NoAppendFlagOverridesTheDescriptor) {
  const FileDescriptor file = open_on(0, O_RDWR | O_APPEND);
  write_range(open_on(1), 0, "AAAA");
  const int error = write_data(file, 0, "b", kNoAppendFlag);
  if (error == EOPNOTSUPP) {
    GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  }
  EXPECT_EQ(error, 0);
  EXPECT_EQ(write_data(file, 2, "c", kNoAppendFlag), 0);
  EXPECT_EQ(write_data(file, 1, "d", 0), 0);
  EXPECT_EQ(read_contents(file), "bAcAd");
}

INSTANTIATE_TEST_SUITE_P(Calls, WriteFlagTest, testing::Values("pwritev2", "io_submit", "io_uring"),
                         [](const auto& test) { return test.param; });

TEST_F(KernelSizeTest, StatOfAClosedFileIsFreshDuringALocalTruncation) {
  for (int round = 0; round < 300; ++round) {
    const Path local = get_mount(0) / std::to_string(round);
    const Path remote = get_mount(1) / std::to_string(round);
    write_file(local, "");
    const std::jthread truncator([&] {
      std::this_thread::sleep_for(std::chrono::microseconds(10 * round));
      EXPECT_EQ(truncate(local.c_str(), 1), 0);
    });
    ASSERT_EQ(truncate(remote.c_str(), 2), 0);
    ASSERT_THAT(get_status(local).st_size, testing::AnyOf(1, 2)) << "round " << round;
  }
}

}  // namespace
}  // namespace tandemfs
