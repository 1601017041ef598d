// What the node cannot learn about the callers that use the kernel's copy of a file.

#include <sys/uio.h>
#include <sys/xattr.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/blocked_write.h"
#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

using KernelFileStateTest = PageCacheTest;

std::jthread repeat_in_background(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested() && !testing::Test::HasFailure()) {
      function();
    }
  });
}

// Repeats `is_correct` for 5 s, or until it returns false.
bool is_always_correct(const std::function<bool()>& is_correct) {
  for (const auto deadline = steady_clock::now() + 5s; steady_clock::now() < deadline;) {
    if (!is_correct()) {
      return false;
    }
  }
  return true;
}

// Calls sendfile for the first page of `file`, which may fail with EINTR.
bool is_zero_byte_sent(const FileDescriptor& file) {
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  EXPECT_THAT(get_errno(sendfile(copy.get(), file.get(), nullptr, kPageBytes)),
              testing::AnyOf(0, EINTR));
  return read_contents(copy).find('\0') != std::string::npos;
}

TEST_F(KernelFileStateTest, SmallIoUringWriteOfManySegmentsIsAtomic) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  constexpr int kSegmentCount = 300;
  create_file(std::string(kSegmentCount, 'a'));
  const std::array files = {open_on(0), open_on(1)};
  char byte = 'a';
  const std::vector<iovec> segments(kSegmentCount, {&byte, 1});
  const std::jthread writer = repeat_in_background([&] {
    byte = byte == 'a' ? 'b' : 'a';
    EXPECT_EQ(run_with_io_uring([&](io_uring_sqe* entry) {
                io_uring_prep_writev(entry, files[0].get(), segments.data(), kSegmentCount, 0);
              }),
              kSegmentCount);
  });
  const bool are_writes_atomic = is_always_correct([&] {
    const std::string data = read_range(files[1], 0, kSegmentCount);
    return data.at(0) == data.at(kSegmentCount - 1);
  });
  EXPECT_INTERMITTENT_BUG(95, are_writes_atomic);
}

TEST_F(KernelFileStateTest, SendfileIsCorrectWhileTwoNodesRewriteTheFile) {
  create_file("");
  const std::array files = {open_on(0), open_on(1)};
  const auto rewrite_file = [&](size_t node) {
    EXPECT_EQ(ftruncate(files.at(node).get(), 0), 0);
    write_range(files.at(node), 0, std::string(4 * kPageBytes, 'x'));
  };
  const std::array threads = {repeat_in_background([&] { rewrite_file(0); }),
                              repeat_in_background([&] { rewrite_file(1); })};
  const bool are_copies_correct = is_always_correct([&] {
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    off_t offset = 0;
    const int error = get_errno(sendfile(copy.get(), files[0].get(), &offset, kMebibyte));
    EXPECT_THAT(error, testing::AnyOf(0, EINTR));
    return error == 0 && read_contents(copy).find('\0') == std::string::npos;
  });
  EXPECT_INTERMITTENT_BUG(123, are_copies_correct);
}

TEST_F(KernelFileStateTest, MappingsStallNoTruncationOnTwoNodes) {
  constexpr size_t kMappingBytes = 16 * kPageBytes;
  create_file("");
  const std::array files = {open_on(0), open_on(1)};
  const auto read_mapping = [&](size_t node) {
    const Mapping mapping(files.at(node), kMappingBytes, PROT_READ, MAP_PRIVATE);
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    // Beyond the end of the file, this gives EFAULT instead of SIGBUS.
    EXPECT_THAT(get_errno(write(copy.get(), mapping.get_address(), kMappingBytes)),
                testing::AnyOf(0, EFAULT));
    std::this_thread::sleep_for(20ms);
  };
  std::atomic<size_t> truncation_count = 0;
  const auto truncate_file = [&](size_t node) {
    std::this_thread::sleep_for(3ms);
    const auto start_time = steady_clock::now();
    const auto size = static_cast<off_t>(++truncation_count * 17389 % 40000);
    EXPECT_EQ(ftruncate(files.at(node).get(), size), 0);
    return steady_clock::now() - start_time < 900ms;
  };
  const std::array threads = {repeat_in_background([&] { read_mapping(0); }),
                              repeat_in_background([&] { read_mapping(1); }),
                              repeat_in_background([&] { truncate_file(1); })};
  const bool are_truncations_prompt = is_always_correct([&] { return truncate_file(0); });
  EXPECT_INTERMITTENT_BUG(215, are_truncations_prompt);
}

// The bug needs a kernel whose sendfile uses the page cache, such as Linux 7.3.
TEST_F(KernelFileStateTest, SendfileGetsNoZerosFromThePageOfAMapping) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  create_file("kept, removed");
  const std::array files = {open_on(0), open_on(1)};
  const Mapping mapping(files[1], kPageBytes, PROT_READ, MAP_PRIVATE);
  const BlockedWrite write(files[1]);
  ASSERT_EQ(ftruncate(files[0].get(), 4), 0);
  ASSERT_EQ(mapping.load(0, 4), "kept");
  EXPECT_INTERMITTENT_BUG(123, !is_zero_byte_sent(files[1]));
}

}  // namespace
}  // namespace tandemfs
