// Writes of many segments. The kernel splits a call after 256 pages, and each segment takes its
// own.

#include <sys/mman.h>
#include <sys/uio.h>

#include <atomic>
#include <bit>
#include <thread>

#include "cluster/caller_32.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using VectoredWriteTest = PageCacheTest;

constexpr int kSegmentCount = 600;
constexpr size_t kSegmentBytes = 16;
constexpr size_t kCallBytes = kSegmentCount * kSegmentBytes;

std::vector<iovec> split_into_segments(std::string& data) {
  std::vector<iovec> segments;
  for (size_t offset = 0; offset < data.size(); offset += kSegmentBytes) {
    segments.push_back({&data[offset], kSegmentBytes});
  }
  return segments;
}

TEST_F(VectoredWriteTest, SmallWriteOfManySegmentsIsAtomic) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "reading another process's memory requires root";
  }
  create_file(std::string(kCallBytes, 'a'));
  const std::array files = {open_on(0), open_on(1)};
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string data = read_range(files[1], 0, kCallBytes);
      ASSERT_EQ(std::ranges::count(data, data.at(0)), kCallBytes);
    }
  });
  for (int round = 0; round < 100; ++round) {
    std::string data(kCallBytes, static_cast<char>('a' + (round % 26)));
    const std::vector<iovec> segments = split_into_segments(data);
    ASSERT_EQ(lseek(files[0].get(), 0, SEEK_SET), 0);
    ASSERT_EQ(round % 2 == 0 ? pwritev(files[0].get(), segments.data(), kSegmentCount, 0)
                             : writev(files[0].get(), segments.data(), kSegmentCount),
              kCallBytes);
  }
}

// Repeats `append` for 100 records, and returns whether node 1 saw only whole ones.
bool are_extensions_atomic(const FileDescriptor& reader,
                           const std::function<ssize_t(const iovec*)>& append) {
  std::atomic<bool> has_seen_prefix = false;
  {
    const std::jthread observer([&](const std::stop_token& stop) {
      while (!stop.stop_requested() && !has_seen_prefix) {
        has_seen_prefix = get_status(reader).st_size % kCallBytes != 0;
      }
    });
    std::string data(kCallBytes, 'a');
    for (int round = 0; round < 100; ++round) {
      EXPECT_EQ(append(split_into_segments(data).data()), kCallBytes);
    }
  }
  EXPECT_EQ(get_status(reader).st_size, 100 * kCallBytes);
  return !has_seen_prefix;
}

TEST_F(VectoredWriteTest, SmallAppendOfManySegmentsIsAtomic) {
  create_file("");
  const FileDescriptor file = open_on(0, O_WRONLY | O_APPEND);
  EXPECT_TRUE(are_extensions_atomic(open_on(1), [&](const iovec* segments) {
    return writev(file.get(), segments, kSegmentCount);
  }));
}

TEST_F(VectoredWriteTest, SmallExtensionOfManySegmentsIsAtomic) {
  create_file("");
  const FileDescriptor file = open_on(0, O_WRONLY);
  EXPECT_TRUE(are_extensions_atomic(open_on(1), [&](const iovec* segments) {
    return writev(file.get(), segments, kSegmentCount);
  }));
}

TEST_F(VectoredWriteTest, SmallExtensionByTheCreatingDescriptorIsAtomic) {
  const FileDescriptor file = open_file(get_mount(0) / "file", O_WRONLY | O_CREAT);
  const bool is_atomic = are_extensions_atomic(open_on(1), [&](const iovec* segments) {
    return writev(file.get(), segments, kSegmentCount);
  });
  EXPECT_KNOWN_BUG(721, is_atomic);
}

TEST_F(VectoredWriteTest, SmallAppendByTheFlagOfTheCallIsAtomic) {
  create_file("");
  const FileDescriptor file = open_on(0, O_WRONLY);
  EXPECT_TRUE(are_extensions_atomic(open_on(1), [&](const iovec* segments) {
    return pwritev2(file.get(), segments, kSegmentCount, 0, RWF_APPEND);
  }));
}

#ifdef __x86_64__
TEST_F(VectoredWriteTest, SmallWriteOfA32BitProgramIsAtomic) {
  if (!Caller32::is_supported()) {
    GTEST_SKIP() << "the kernel runs no 32-bit programs";
  }
  create_file("");
  const FileDescriptor file = open_on(0, O_WRONLY);
  const Caller32 caller;
  const std::string segment = generate_data(kSegmentBytes, 1);
  std::string expected;
  EXPECT_TRUE(are_extensions_atomic(open_on(1), [&](const iovec*) {
    const auto offset = static_cast<uint32_t>(expected.size());
    while (expected.size() < offset + kCallBytes) {
      expected += segment;
    }
    return caller.write_segments(file.get(), segment, kSegmentCount, offset);
  }));
  EXPECT_TRUE(read_file(get_mount(1) / "file") == expected);
}
#endif

// The node reads the data before the kernel has read its last segment.
TEST_F(VectoredWriteTest, AppendWhoseDataChangesIsWrittenOnce) {
  create_file("");
  const FileDescriptor file = open_on(0, O_WRONLY | O_APPEND);
  std::string data(kCallBytes, 'a');
  const std::vector<iovec> segments = split_into_segments(data);
  const std::jthread modifier([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ++std::atomic_ref(data.back());
      std::this_thread::sleep_for(10us);
    }
  });
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(writev(file.get(), segments.data(), kSegmentCount), kCallBytes);
  }
  EXPECT_EQ(get_status(get_mount(1) / "file").st_size, 50 * kCallBytes);
}

TEST_F(VectoredWriteTest, UnreadableSegmentShortensTheCall) {
  create_file("");
  std::string data(kCallBytes, 'a');
  std::vector<iovec> segments = split_into_segments(data);
  segments.back().iov_base = nullptr;
  EXPECT_EQ(writev(open_on(0, O_WRONLY | O_APPEND).get(), segments.data(), kSegmentCount),
            kCallBytes - kSegmentBytes);
  EXPECT_EQ(get_status(get_mount(1) / "file").st_size, kCallBytes - kSegmentBytes);
}

// Each segment begins and ends in a partial page, which takes the most pages that 256 KiB can.
TEST_F(VectoredWriteTest, WriteOf96SegmentsAnd256KibibytesIsAtomic) {
  constexpr size_t kLength = 256 * kKibibyte;
  create_file(std::string(kLength, 'a'));
  const std::array files = {open_on(0), open_on(1)};
  std::string memory(kLength + 2 * kPageBytes, 'a');
  char* const last_byte_of_page = &memory[~std::bit_cast<uintptr_t>(memory.data()) % kPageBytes];
  std::vector<iovec> segments(95, {last_byte_of_page, 2});
  segments.push_back({last_byte_of_page, kLength - 2 * segments.size()});
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string data = read_range(files[1], 0, kLength);
      ASSERT_EQ(std::ranges::count(data, data.at(0)), kLength);
    }
  });
  for (int round = 0; round < 100; ++round) {
    std::ranges::fill(memory, static_cast<char>('a' + (round % 26)));
    ASSERT_EQ(pwritev(files[0].get(), segments.data(), 96, 0), kLength);
  }
}

TEST_F(VectoredWriteTest, EachCallWritesItsDataOnceAtItsOffset) {
  create_file("");
  const FileDescriptor file = open_on(0);
  std::string data = generate_data(kCallBytes, 1);
  const std::vector<iovec> segments = split_into_segments(data);
  ASSERT_EQ(writev(file.get(), segments.data(), kSegmentCount), kCallBytes);
  ASSERT_EQ(pwritev2(file.get(), segments.data(), kSegmentCount, -1, 0), kCallBytes);
  ASSERT_EQ(pwritev2(file.get(), segments.data(), kSegmentCount, 0, RWF_APPEND), kCallBytes);
  ASSERT_EQ(pwritev(file.get(), segments.data(), kSegmentCount, 7), kCallBytes);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 2 * kCallBytes);
  EXPECT_TRUE(read_file(get_mount(1) / "file") ==
              (data + data + data).replace(7, kCallBytes, data));
}

TEST_F(VectoredWriteTest, FileSizeLimitShortensTheCall) {
  create_file(std::string(100, 'a'));
  const ProcessResult result = run_command(
      {"prlimit", "--fsize=5000", "python3", "-B", "-c",
       "import os, sys; print(os.writev(os.open(sys.argv[1], os.O_WRONLY), [b'x' * 16] * 600))",
       get_mount(0) / "file"});
  EXPECT_EQ(result.output, "5000\n");
  EXPECT_EQ(get_status(get_mount(1) / "file").st_size, 5000);
}

using VectoredWriteRestartTest = FaultFixture;

// The results must be the same whether or not the first request's record has become durable.
TEST_F(VectoredWriteRestartTest, CallInProgressReturnsItsLength) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
  write_file(get_mount(0) / "file", std::string(kCallBytes, 'a'));
  const uint64_t commit_count = query_counter("node-0", "fs.transaction_commits");
  const BackgroundCall call = start_call([path = get_mount(0) / "file"] {
    std::string data(kCallBytes, 'b');
    const FileDescriptor file = open_file(path, O_WRONLY);
    const ssize_t count = pwritev(file.get(), split_into_segments(data).data(), kSegmentCount, 0);
    EXPECT_TRUE(count < 0 || count == kCallBytes) << count;
    return get_errno(count);
  });
  ASSERT_TRUE(
      wait_until([&] { return query_counter("node-0", "fs.transaction_commits") > commit_count; }));
  crash_node_process("node-0");
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(std::ranges::count(read_file(get_mount(1) / "file"), 'b'), kCallBytes);
}

// The last segment is in a mapping of node 2, whose pause holds the call between two requests.
TEST_F(VectoredWriteRestartTest, LaterSegmentsAreNotWrittenAgain) {
  start_cluster({.node_count = 3, .lock_server_count = 1});
  write_file(get_mount(2) / "source", std::string(kCallBytes, 'b'));
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
  write_file(get_mount(0) / "file", std::string(kCallBytes, 'a'));
  const FileDescriptor source = open_file(get_mount(2) / "source", O_RDONLY);
  void* const mapping = mmap(nullptr, kCallBytes, PROT_READ, MAP_PRIVATE, source.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const uint64_t commit_count = query_counter("node-0", "fs.transaction_commits");
  const BackgroundCall call = start_call([mapping, path = get_mount(0) / "file"] {
    std::string data(kCallBytes, 'b');
    auto segments = split_into_segments(data);
    segments.back().iov_base = mapping;
    return get_errno(pwritev(open_file(path, O_WRONLY).get(), segments.data(), kSegmentCount, 0));
  });
  ASSERT_TRUE(
      wait_until([&] { return query_counter("node-0", "fs.transaction_commits") > commit_count; }));
  pause_process("node-2");
  EXPECT_EQ(madvise(mapping, kCallBytes, MADV_DONTNEED), 0);
  EXPECT_EQ(posix_fadvise(source.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_TRUE(wait_until([&] { return read_file(get_mount(1) / "file").ends_with('b'); }));
  write_range(open_file(get_mount(1) / "file", O_WRONLY), 0, std::string(kCallBytes, 'c'));
  crash_node_process("node-0");
  signal_process("node-2", SIGCONT);
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(std::ranges::count(read_file(get_mount(1) / "file"), 'c'), kCallBytes);
  munmap(mapping, kCallBytes);
}

}  // namespace
}  // namespace tandemfs
