// Small writes that the kernel splits, because they have more than 256 segments.

#include <sys/mman.h>
#include <sys/uio.h>

#include <thread>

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
  create_file("");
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
  if (geteuid() != 0) {
    GTEST_SKIP() << "reading another process's memory requires root";
  }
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
