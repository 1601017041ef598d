// The calls in progress when a node stops, or when its connection is aborted.

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <latch>

#include "known_bugs/fault_fixture.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

// Discards the first whole page of `buffer`. An access to it waits until the result is closed.
FileDescriptor block_page_fault(std::string& buffer) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  char* const page =
      buffer.data() + page_bytes - std::bit_cast<uintptr_t>(buffer.data()) % page_bytes;
  FileDescriptor faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
  uffdio_api api{.api = UFFD_API};
  uffdio_register region{.range = {std::bit_cast<uintptr_t>(page), page_bytes},
                         .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT_EQ(ioctl(faults.get(), UFFDIO_API, &api), 0);
  EXPECT_EQ(ioctl(faults.get(), UFFDIO_REGISTER, &region), 0);
  EXPECT_EQ(madvise(page, page_bytes, MADV_DONTNEED), 0);
  return faults;
}

bool wait_for_page_fault(const FileDescriptor& faults) {
  pollfd fault{.fd = faults.get(), .events = POLLIN};
  return poll(&fault, 1, 60'000) == 1 && fault.revents == POLLIN;
}

class NodeStopTest : public FaultFixture {
 protected:
  void TearDown() override {
    test_end_->count_down();
    FaultFixture::TearDown();
  }

  // Returns node 1. The test's processes can pause for any time without a fence.
  Subprocess& start_cluster_with_child_node() {
    write_file(get_config_path(), "lease = '300s'\nrename_ioctl = 'on'\n");
    start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
    Subprocess& node = start_node(1);
    EXPECT_TRUE(wait_for_mount(1));
    return node;
  }

  // Runs `operation` on the name "file" of node 1, with `buffer` as its content. The thread
  // outlives the call, because the node reaches the buffer by its ID.
  BackgroundCall start_operation(tandemfs_operation_kind kind,
                                 const std::shared_ptr<std::string>& buffer) {
    const uint64_t initial_count = query_counter("node-1", "fuse.batch_operations");
    const auto result = std::make_shared<std::promise<int>>();
    BackgroundCall call = result->get_future().share();
    start_call([test_end = test_end_, kind, buffer, result, path = get_mount(1)] {
      tandemfs_operation operation{.kind = kind,
                                   .name = "file",
                                   .data = buffer->data(),
                                   .buffer = buffer->data(),
                                   .size = buffer->size(),
                                   .mode = 0600};
      tandemfs_channel* const channel = tandemfs_open_channel(open_file(path, O_PATH).get());
      tandemfs_run_batch(channel, &operation, 1);
      tandemfs_close_channel(channel);
      result->set_value(operation.error);
      test_end->wait();
      return 0;
    });
    EXPECT_TRUE(wait_until(
        [&] { return query_counter("node-1", "fuse.batch_operations") > initial_count; }));
    return call;
  }

  // Node 0 keeps the lock of "file", so that node 1 can reach its control file but not the data.
  void pause_owner_of_file(const std::string& content) {
    write_file(get_mount(0) / "file", "");
    EXPECT_EQ(try_open(get_mount(1) / "file", O_PATH), 0);
    write_range(open_file(get_mount(0) / "file", O_WRONLY), 0, content);
    EXPECT_EQ(try_open(get_mount(1), O_RDONLY), 0);
    pause_process("node-0");
  }

  // The mount stays, because the node declines an operation whose caller does not have it.
  void abort_connection() {
    const FileDescriptor root = open_file(get_mount(1), O_PATH);
    ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE)), EBUSY);
  }

 private:
  // It outlives the threads, which the base class joins.
  const std::shared_ptr<std::latch> test_end_ = std::make_shared<std::latch>(1);
};

TEST_F(NodeStopTest, StopEndsTheWaitOfAWatch) {
  Subprocess& node = start_cluster_with_child_node();
  const auto is_started = std::make_shared<std::atomic<bool>>();
  const BackgroundCall call = start_call([is_started, path = get_mount(1)] {
    tandemfs_watch* const watch = tandemfs_open_watch(open_file(path, O_PATH).get());
    tandemfs_event event{};
    while (tandemfs_read_event(watch, &event, /*timeout_ms=*/-1) >= 0) {
      *is_started = true;
    }
    const int error = errno;
    tandemfs_close_watch(watch);
    return error;
  });
  ASSERT_TRUE(wait_until([&] { return is_started->load(); }));
  ASSERT_EQ(wait_for_result(call, 500ms), kStillBlocked);
  signal_process("node-1", SIGTERM);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  EXPECT_EQ(wait_for_result(call), ENOTCONN);
  EXPECT_THAT(read_log("node-1"), HasSubstr("has left the cluster"));
}

// The put lasts longer than FuseOptions::unmount_timeout.
TEST_F(NodeStopTest, StopFinishesALongPut) {
  Subprocess& node = start_cluster_with_child_node();
  const std::string content = generate_data(2 * kMebibyte, 1);
  pause_owner_of_file("old");
  const BackgroundCall call = start_operation(TANDEMFS_PUT, std::make_shared<std::string>(content));
  signal_process("node-1", SIGTERM);
  EXPECT_EQ(wait_for_result(call, 11s), kStillBlocked);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  EXPECT_TRUE(read_file(get_mount(0) / "file") == content);
}

TEST_F(NodeStopTest, StopEndsAPutWhosePageFaultLasts) {
  Subprocess& node = start_cluster_with_child_node();
  const auto buffer = std::make_shared<std::string>(2 * kMebibyte, 'n');
  const FileDescriptor faults = block_page_fault(*buffer);
  const BackgroundCall call = start_operation(TANDEMFS_PUT, buffer);
  ASSERT_TRUE(wait_for_page_fault(faults));
  signal_process("node-1", SIGTERM);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  EXPECT_THAT(wait_for_result(call), testing::AnyOf(ENOTCONN, ECONNABORTED));
  EXPECT_THAT(list_names(get_mount(0)), testing::IsEmpty());
}

TEST_F(NodeStopTest, AbortedGetReturnsOnlyAfterACopyThatHasStarted) {
  Subprocess& node = start_cluster_with_child_node();
  write_file(get_mount(0) / "file", std::string(2 * kMebibyte, 'f'));
  const auto buffer = std::make_shared<std::string>(2 * kMebibyte, 'b');
  FileDescriptor faults = block_page_fault(*buffer);
  const BackgroundCall call = start_operation(TANDEMFS_GET, buffer);
  ASSERT_TRUE(wait_for_page_fault(faults));
  abort_connection();
  EXPECT_EQ(wait_for_result(call, 500ms), kStillBlocked);
  faults = FileDescriptor();
  ASSERT_EQ(wait_for_result(call), ECONNABORTED);
  std::ranges::fill(*buffer, 'b');
  ASSERT_EQ(node.wait_for_exit(60s).exit_code, 1);
  EXPECT_EQ(buffer->find('f'), std::string::npos);
}

TEST_F(NodeStopTest, AbortedPutHasNoLaterEffect) {
  Subprocess& node = start_cluster_with_child_node();
  pause_owner_of_file("old");
  const BackgroundCall call =
      start_operation(TANDEMFS_PUT, std::make_shared<std::string>(2 * kMebibyte, 'n'));
  abort_connection();
  EXPECT_EQ(wait_for_result(call), ECONNABORTED);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 1);
  EXPECT_TRUE(read_file(get_mount(0) / "file") == "old");
}

TEST_F(NodeStopTest, AbortedGetDoesNotWriteToItsBuffer) {
  Subprocess& node = start_cluster_with_child_node();
  pause_owner_of_file(std::string(2 * kMebibyte, 'f'));
  const auto buffer = std::make_shared<std::string>(2 * kMebibyte, 'b');
  const BackgroundCall call = start_operation(TANDEMFS_GET, buffer);
  abort_connection();
  EXPECT_EQ(wait_for_result(call), ECONNABORTED);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 1);
  EXPECT_EQ(buffer->find('f'), std::string::npos);
}

}  // namespace
}  // namespace tandemfs
