// An append of several requests, which a page fault holds between two of them.

#include <future>

#include "cluster/blocked_write.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefixBytes = 2 * kMebibyte;

class SplitAppendTest : public PageCacheTest {
 protected:
  void SetUp() override {
    PageCacheTest::SetUp();
    if (!BlockedWrite::is_permitted()) {
      GTEST_SKIP() << "userfaultfd is not permitted";
    }
    create_file("");
    local = open_on(0, O_WRONLY | O_APPEND);
  }

  int append_remotely() { return try_write(open_on(1, O_WRONLY | O_APPEND), "remote"); }

  // Requires that both appends have returned, the local one with `byte_count`.
  void expect_consecutive_appends(size_t byte_count) {
    const std::string content = read_file(get_mount(1) / "file");
    EXPECT_EQ(content.find("remote"), byte_count);
    EXPECT_EQ(content.size(), byte_count + 6);
  }

  FileDescriptor local;
};

TEST_F(SplitAppendTest, SlowPageFaultLetsNoOtherAppendIn) {
  std::future<int> remote_append;
  {
    const BlockedWrite write(local, kPrefixBytes);
    remote_append = std::async(std::launch::async, [this] { return append_remotely(); });
    EXPECT_EQ(remote_append.wait_for(3s), std::future_status::timeout);
  }
  EXPECT_EQ(remote_append.get(), 0);
  expect_consecutive_appends(kPrefixBytes + 1);
}

TEST_F(SplitAppendTest, AppendThatAnotherHasFollowedDuringAFenceIsShort) {
  {
    const BlockedWrite write(local, kPrefixBytes, /*expected_bytes=*/kPrefixBytes);
    pause_process("node-0");
    EXPECT_EQ(append_remotely(), 0);
    signal_process("node-0", SIGCONT);
  }
  expect_consecutive_appends(kPrefixBytes);
}

TEST_F(SplitAppendTest, ReloadWaitsForTheEndOfTheCall) {
  const int supervisor_id = std::stoi(read_file(get_directory() / "run/supervisor-0.pid"));
  std::future<int> remote_append;
  std::future<ProcessResult> reload;
  {
    const BlockedWrite write(local, kPrefixBytes);
    remote_append = std::async(std::launch::async, [this] { return append_remotely(); });
    reload = std::async(std::launch::async, run_checked_command,
                        make_tandemfs_command({"reload", std::to_string(supervisor_id)}));
    EXPECT_EQ(remote_append.wait_for(1500ms), std::future_status::timeout);
  }
  reload.get();
  EXPECT_EQ(remote_append.get(), 0);
  expect_consecutive_appends(kPrefixBytes + 1);
}

TEST_F(SplitAppendTest, AppendStaysWholeAcrossACrashAndAFence) {
  {
    const BlockedWrite write(local, kPrefixBytes);
    crash_node_process("node-0");
    pause_process("node-0");
    EXPECT_TRUE(wait_until_node_is_absent(0));
    signal_process("node-0", SIGCONT);
  }
  EXPECT_EQ(append_remotely(), 0);
  expect_consecutive_appends(kPrefixBytes + 1);
}

}  // namespace
}  // namespace tandemfs
