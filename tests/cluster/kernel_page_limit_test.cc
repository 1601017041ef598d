// The limits of docs/posix.md that follow from the kernel's own pages and size of a file.

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/sendfile.h>
#include <sys/vfs.h>

#include <csignal>

#include "cluster/blocked_write.h"
#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

using KernelPageLimitTest = PageCacheTest;

bool is_on_ext4(const Path& path) {
  struct statfs statistics{};
  return statfs(path.c_str(), &statistics) == 0 && statistics.f_type == EXT4_SUPER_MAGIC;
}

TEST_F(KernelPageLimitTest, OnlyANewPrivateMappingIsSureToSeeAWriteAsOnExt4) {
  if (!is_on_ext4(get_directory())) {
    GTEST_SKIP() << "the temporary directory is not on ext4";
  }
  for (const auto& [local, remote] :
       {std::pair{get_directory(), get_directory()}, {get_mount(0), get_mount(1)}}) {
    write_file(local / "file", "old.");
    const FileDescriptor file = open_file(local / "file", O_RDONLY);
    const Mapping mapping(file, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    mapping.store(3, "!");
    write_range(open_file(remote / "file", O_WRONLY), 0, "new");
    EXPECT_EQ(mapping.load(0, 4), "old!") << local;
    EXPECT_EQ(Mapping(file, 4, PROT_READ, MAP_PRIVATE).load(0, 4), "new.") << local;
  }
}

TEST_F(KernelPageLimitTest, NodeWarnsIfAndOnlyIfSendfileUsesCachedPages) {
  constexpr uint64_t kCallCount = 100;
  create_file("data");
  const FileDescriptor file = open_on(1, O_RDONLY);
  const FileDescriptor sink = open_file(get_directory() / "sink", O_WRONLY | O_CREAT);
  const uint64_t initial_count = query_counter("node-1", "fuse.requests");
  for (uint64_t index = 0; index < kCallCount; ++index) {
    off_t offset = 0;
    ASSERT_EQ(sendfile(sink.get(), file.get(), &offset, 4), 4);
  }
  const bool is_cached = query_counter("node-1", "fuse.requests") - initial_count < kCallCount;
  const std::string log = read_log("node-1");
  EXPECT_EQ(log.find("splice from its page cache") != std::string::npos, is_cached) << log;
  EXPECT_EQ(log.find("splice probe"), std::string::npos) << log;
}

TEST_F(KernelPageLimitTest, MappingIsStaleOnlyUntilANodeWithoutNotifierAndWatchdogResumes) {
  create_file("old");
  const FileDescriptor file = open_on(1, O_RDONLY);
  const Mapping mapping(file, 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  pause_process("node-1");
  const pid_t notifier_id = get_notifier_id("node-1");
  const pid_t watchdog_id =
      std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", notifier_id)));
  EXPECT_EQ(kill(watchdog_id, SIGKILL), 0);
  EXPECT_EQ(kill(notifier_id, SIGKILL), 0);
  write_range(open_on(0, O_WRONLY), 0, "new");
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(read_contents(file), "new");
  EXPECT_TRUE(wait_until([&] { return mapping.try_load(0, 3) == "new"; }));
}

TEST_F(KernelPageLimitTest, KernelKeepsTheOldSizeUntilItsPausedNodeHasRejoined) {
  create_file("old");
  const FileDescriptor file = open_on(1, O_RDONLY);
  pause_process("node-1");
  EXPECT_EQ(try_write(open_on(0, O_WRONLY | O_APPEND), "new"), 0);
  EXPECT_EQ(get_kernel_size(file), 3);
  signal_process("node-1", SIGCONT);
  EXPECT_TRUE(wait_until([&] { return get_kernel_size(file) == 6; }));
  EXPECT_EQ(send_file(file, 3), "new");
}

// sendfile is such a splice to an internal pipe, followed by one from it.
TEST_F(KernelPageLimitTest, SpliceThatOverlapsATruncationSendsZerosOnExt4) {
  if (!is_on_ext4(get_directory())) {
    GTEST_SKIP() << "the temporary directory is not on ext4";
  }
  write_file(get_directory() / "reference", "kept, removed");
  const FileDescriptor file = open_file(get_directory() / "reference", O_RDWR);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const std::array pipe_files = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  std::string data(13, '?');
  ASSERT_EQ(splice(file.get(), nullptr, ends[1], nullptr, data.size(), 0), data.size());
  ASSERT_EQ(ftruncate(file.get(), 4), 0);
  ASSERT_EQ(read(ends[0], data.data(), data.size()), data.size());
  EXPECT_EQ(data, "kept" + std::string(9, '\0'));
}

TEST_F(KernelPageLimitTest, SendfileGetsZerosOnlyInTheRestOfAMappedLastPage) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  create_file("kept, removed");
  const std::array files = {open_on(0), open_on(1)};
  const Mapping mapping(files[1], kPageBytes, PROT_READ, MAP_PRIVATE);
  const BlockedWrite write(files[1]);
  ASSERT_EQ(ftruncate(files[0].get(), 4), 0);
  ASSERT_EQ(mapping.load(0, 4), "kept");
  EXPECT_THAT(send_file(files[1]), testing::AnyOf("kept", "kept" + std::string(9, '\0')));
}

// Each size is a multiple of the page size, so no last page has room for zeros.
TEST_F(KernelPageLimitTest, SendfileDuringRewritesOnTwoNodesSendsDataOrFailsWithoutAnEffect) {
  const std::string content(4 * kPageBytes, 'x');
  create_file("");
  const std::array files = {open_on(0), open_on(1)};
  std::atomic<int> writer_count = 2;
  run_in_parallel(3, [&](size_t index) {
    if (index < files.size()) {
      for (int round = 0; round < 40; ++round) {
        EXPECT_EQ(ftruncate(files.at(index).get(), 0), 0);
        write_range(files.at(index), 0, content);
      }
      --writer_count;
      return;
    }
    while (writer_count > 0) {
      const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
      off_t offset = 0;
      const int error = get_errno(sendfile(copy.get(), files[0].get(), &offset, kMebibyte));
      const std::string data = read_contents(copy);
      ASSERT_THAT(error, testing::AnyOf(0, EINTR));
      ASSERT_EQ(data.size(), offset);
      ASSERT_TRUE(error == 0 ? content.starts_with(data) : data.empty());
    }
  });
  EXPECT_TRUE(send_file(files[0]) == content);
  EXPECT_EQ(query_counter("node-0", "fuse.size_update_timeouts"), 0);
}

}  // namespace
}  // namespace tandemfs
