// What the kernel serves without a request: mappings, sendfile, and the offset of an append.

#include <atomic>
#include <csignal>
#include <deque>
#include <future>

#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

TEST_F(PageCacheTest, SharedMappingsAreRefused) {
  create_file("data");
  const FileDescriptor file = open_on(0);
  EXPECT_EQ(mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_EQ(errno, ENODEV);
  EXPECT_EQ(mmap(nullptr, 4, PROT_READ, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_EQ(errno, ENODEV);
  EXPECT_EQ(Mapping(file, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE).load(0, 4), "data");
}

TEST_F(PageCacheTest, SendfileAndPrivateMappingsSeeEachRemoteChangeAtOnce) {
  std::string content = "first";
  create_file(content);
  const FileDescriptor writer = open_on(0, O_WRONLY);
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const Mapping mapping(reader, kMebibyte, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(send_file(reader), content);
  for (uint64_t step = 0; step < select_size(40, 300); ++step) {
    const std::string tail = generate_data(3000, step);
    write_range(writer, content.size(), tail);
    ASSERT_TRUE(step % 2 == 0 ? send_file(reader, static_cast<off_t>(content.size())) == tail
                              : mapping.load(content.size(), tail.size()) == tail);
    content += tail;
    content.replace(0, 5, generate_data(5, step));
    write_range(writer, 0, content.substr(0, 5));
    ASSERT_EQ(mapping.load(0, 5), content.substr(0, 5));
    ASSERT_TRUE(send_file(reader) == content);
  }
  ASSERT_EQ(ftruncate(writer.get(), 3), 0);
  EXPECT_EQ(send_file(reader), content.substr(0, 3));
}

TEST_F(PageCacheTest, StoppingNodeDropsItsPagesBeforeItReleasesTheirLocks) {
  create_file("data");
  const Mapping mapping(open_on(1, O_RDONLY), kPageBytes, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.load(0, 4), "data");
  ASSERT_TRUE(mapping.is_resident(0));
  // This delays the exit of the node, which drops all pages too.
  pause_process("block");
  signal_process("node-1", SIGTERM);
  EXPECT_TRUE(wait_until([&] {
    return read_file("/proc/self/mounts").find(get_mount(1).string() + " ") == std::string::npos;
  }));
  EXPECT_FALSE(mapping.is_resident(0));
  signal_process("block", SIGCONT);
  wait_for_process_exit("node-1");
}

TEST_F(PageCacheTest, ReaderThatFaultsContinuouslyNeverSeesAnOlderValueThanWasWritten) {
  constexpr size_t kPageCount = 64;
  create_file(std::string(kPageCount * kPageBytes, '\0'));
  const FileDescriptor writer = open_on(0, O_WRONLY);
  const Mapping mapping(open_on(1, O_RDONLY), kPageCount * kPageBytes, PROT_READ, MAP_PRIVATE);
  const uint64_t write_count = select_size(150, 5000);
  std::atomic<uint64_t> written_value = 0;
  run_in_parallel(3, [&](size_t index) {
    while (written_value < write_count) {
      const uint64_t value = written_value;
      if (index == 0) {
        write_range(writer, (value + 1) * 7 % kPageCount * kPageBytes,
                    as_string_view(get_struct_bytes(value + 1)));
        ++written_value;
      } else {
        const char* page = mapping.get_address() + value * 7 % kPageCount * kPageBytes;
        ASSERT_GE(*reinterpret_cast<const volatile uint64_t*>(page), value);
      }
    }
  });
}

TEST_F(PageCacheTest, KernelOfAPausedNodeServesNoStalePage) {
  create_file("old");
  write_file(get_mount(0) / "mapped", "old");
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const Mapping mapping(open_on(1, O_RDONLY, "mapped"), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(send_file(reader), "old");
  ASSERT_EQ(mapping.load(0, 3), "old");
  pause_process("node-1");
  write_range(open_on(0), 0, "new");
  write_range(open_on(0, O_RDWR, "mapped"), 0, "new");
  auto sent = std::async(std::launch::async, [&] { return send_file(reader); });
  auto loaded = std::async(std::launch::async, [&] { return mapping.load(0, 3); });
  EXPECT_EQ(sent.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(sent.get(), "new");
  EXPECT_EQ(loaded.get(), "new");
}

TEST_F(PageCacheTest, FaultThatWaitsForAPausedNodeKeepsNoOtherPageReadable) {
  constexpr size_t kLastOffset = 8 * kMebibyte;
  create_file(std::string(kLastOffset, '.') + "old");
  const Mapping mapping(open_on(1, O_RDONLY), kLastOffset + 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.load(kLastOffset, 3), "old");
  pause_process("node-1");
  auto first_page = std::async(std::launch::async, [&] { return mapping.load(0, 3); });
  write_range(open_on(0), kLastOffset, "new");
  EXPECT_TRUE(
      wait_until([&] { return !mapping.is_resident(kLastOffset); }, std::chrono::seconds(10)));
  auto last_page = std::async(std::launch::async, [&] { return mapping.load(kLastOffset, 3); });
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(first_page.get(), "...");
  EXPECT_EQ(last_page.get(), "new");
}

TEST_F(PageCacheTest, ManyMappedFilesAreDroppedBeforeABlockServerRestartFreesTheirLocks) {
  constexpr size_t kThreadCount = 100;
  constexpr size_t kFilesPerThread = 150;
  std::array<std::deque<Mapping>, kThreadCount> mappings;
  run_in_parallel(kThreadCount, [&](size_t index) {
    const Path directory = get_mount(0) / std::to_string(index);
    create_directory(directory);
    for (size_t count = 0; count < kFilesPerThread; ++count) {
      const FileDescriptor file = open_file(directory / std::to_string(count), O_RDWR | O_CREAT);
      write_range(file, 0, "old");
      ASSERT_EQ(mappings.at(index).emplace_back(file, 3, PROT_READ, MAP_PRIVATE).load(0, 3), "old");
    }
  });
  clockid_t node_clock = 0;
  ASSERT_EQ(
      clock_getcpuclockid(std::stoi(read_file(get_directory() / "run/node-0.pid")), &node_clock),
      0);
  timespec start_cpu_time{};
  ASSERT_EQ(clock_gettime(node_clock, &start_cpu_time), 0);
  signal_process("block", SIGTERM);
  wait_for_process_exit("block");
  restart_processes();
  write_range(open_on(1, O_WRONLY, "0/0"), 0, "new");
  for (const std::deque<Mapping>& group : mappings) {
    ASSERT_EQ(
        std::ranges::count_if(group, [](const Mapping& mapping) { return mapping.is_resident(0); }),
        0);
  }
  EXPECT_EQ(mappings.front().front().load(0, 3), "new");
  timespec end_cpu_time{};
  ASSERT_EQ(clock_gettime(node_clock, &end_cpu_time), 0);
  EXPECT_LT(end_cpu_time.tv_sec - start_cpu_time.tv_sec, 8);
}

TEST_F(PageCacheTest, NodeDropsItsPagesAndRestartsWhenItsNotifierIsKilled) {
  create_file("old");
  const Mapping mapping(open_on(1, O_RDONLY), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  ASSERT_EQ(kill(get_notifier_id("node-1"), SIGKILL), 0);
  write_range(open_on(0), 0, "new");
  ASSERT_EQ(mapping.try_load(0, 3), "new");
  EXPECT_THAT(read_log("node-1"), testing::HasSubstr("FUSE notifier process"));
}

TEST_F(PageCacheTest, AppendsThatAlternateBetweenNodesLeaveTheOffsetAtTheEnd) {
  create_file("");
  const std::array files = {open_on(0, O_WRONLY | O_APPEND), open_on(1, O_WRONLY | O_APPEND)};
  off_t size = 0;
  for (int step = 0; step < 100; ++step) {
    const FileDescriptor& file = files.at(step % 5 % 2);
    ASSERT_EQ(try_write(file, std::string(100 + step, 'x')), 0);
    size += 100 + step;
    ASSERT_EQ(lseek(file.get(), 0, SEEK_CUR), size);
  }
}

TEST_F(PageCacheTest, SynchronousWritesSurviveACrashAndDirectOnesNeedNoAlignment) {
  create_file("");
  {
    write_range(open_on(0, O_WRONLY | O_DIRECT), 1, "direct");
    EXPECT_EQ(read_range(open_on(1, O_RDONLY | O_DIRECT), 2, 9), "irect");
    const FileDescriptor file = open_on(0, O_WRONLY | O_SYNC);
    write_range(file, 0, "durable");
    kill_processes(list_process_names());
  }
  restart_processes();
  EXPECT_EQ(read_file(get_mount(1) / "file"), "durable");
}

TEST_F(PageCacheTest, PrivateMappingSeesWritesThroughItsOwnDescriptor) {
  create_file("0");
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, 1, PROT_READ, MAP_PRIVATE);
  for (const std::string value : {"1", "2", "3"}) {
    write_range(file, 0, value);
    EXPECT_EQ(mapping.load(0, 1), value);
  }
}

}  // namespace
}  // namespace tandemfs
