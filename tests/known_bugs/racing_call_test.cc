// Calls whose FUSE requests lack what the node needs to order them with other nodes' calls.

#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <future>

#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

class RacingCallTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "");
  }

  std::array<FileDescriptor, 2> open_on_both_nodes(int flags) const {
    return {open_file(get_mount(0) / "file", flags), open_file(get_mount(1) / "file", flags)};
  }

  // Repeats `is_correct` for each index below `thread_count`, for 5 s or until it returns false.
  static bool is_always_correct(const std::function<bool(size_t)>& is_correct,
                                size_t thread_count = 2) {
    const auto deadline = std::chrono::steady_clock::now() + 5s;
    std::atomic<bool> has_failed = false;
    run_in_parallel(thread_count, [&](size_t index) {
      while (!has_failed && std::chrono::steady_clock::now() < deadline) {
        if (!is_correct(index)) {
          has_failed = true;
        }
      }
    });
    return !has_failed;
  }
};

TEST_F(RacingCallTest, OffsetAfterAnAppendIsTheEndOfItsRecord) {
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  std::atomic<uint64_t> next_record = 10'000'000;
  const bool are_offsets_correct = is_always_correct([&](size_t node) {
    const std::string record = std::to_string(next_record++);
    EXPECT_EQ(try_write(files[node], record), 0);
    const off_t offset = lseek(files[node].get(), 0, SEEK_CUR);
    return read_range(files[node], offset - record.size(), record.size()) == record;
  });
  EXPECT_INTERMITTENT_BUG(30, are_offsets_correct);
}

TEST_F(RacingCallTest, SendfileOnAPausedNodeMissesNoAppend) {
  write_file(get_mount(0) / "file", "old");
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  ASSERT_EQ(read_contents(files[1]), "old");
  pause_process("node-1");
  EXPECT_EQ(try_write(files[0], "new"), 0);
  auto copy = std::async(std::launch::async, [&] { return send_file(files[1], 3); });
  copy.wait_for(2s);
  signal_process("node-1", SIGCONT);
  const std::string data = copy.get();
  ASSERT_THAT(data, AnyOf("", "new"));
  EXPECT_INTERMITTENT_BUG(30, data == "new");
}

class RacingIoUringTest : public RacingCallTest {
 protected:
  void SetUp() override {
    if (!is_io_uring_permitted()) {
      GTEST_SKIP() << "io_uring is not permitted";
    }
    RacingCallTest::SetUp();
  }

  static int submit_write(const FileDescriptor& file, const std::string& data, uint64_t offset,
                          int flags) {
    return run_with_io_uring([&](io_uring_sqe* entry) {
      io_uring_prep_write(entry, file.get(), data.data(), data.size(), offset);
      entry->rw_flags = flags;
    });
  }
};

TEST_F(RacingIoUringTest, WriteAtTheEndGivesNoEintr) {
  const auto files = open_on_both_nodes(O_WRONLY);
  std::atomic<uint64_t> next_offset = 0;
  const bool has_no_eintr = is_always_correct([&](size_t node) {
    const int result = submit_write(files[node], "x", next_offset++, 0);
    EXPECT_THAT(result, AnyOf(1, -EINTR));
    return result != -EINTR;
  });
  EXPECT_INTERMITTENT_BUG(29, has_no_eintr);
}

TEST_F(RacingIoUringTest, WriteWithNoAppendLandsAtItsOffset) {
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  if (submit_write(files[0], "x", 0, kNoAppendFlag) == -EOPNOTSUPP) {
    GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  }
  std::atomic<uint64_t> next_index = 0;
  const bool are_offsets_honored = is_always_correct([&](size_t node) {
    const uint64_t index = next_index++;
    const std::string record = std::to_string(10'000'000 + index);
    const uint64_t offset = index * record.size();
    const int result = submit_write(files[node], record, offset, kNoAppendFlag);
    EXPECT_THAT(result, AnyOf(std::ssize(record), -EINTR));
    return result < 0 || read_range(files[node], offset, record.size()) == record;
  });
  EXPECT_INTERMITTENT_BUG(29, are_offsets_honored);
}

}  // namespace
}  // namespace tandemfs
