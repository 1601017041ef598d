// The kernel issues a linked operation of io_uring at the exit of whichever system call its thread
// is in. procfs then shows the registers of that unrelated call.

#include <fmt/format.h>
#include <sys/socket.h>

#include <atomic>
#include <set>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

class IoUringTaskWorkTest : public PageCacheTest {
 protected:
  void SetUp() override {
    PageCacheTest::SetUp();
    if (!is_io_uring_permitted()) {
      GTEST_SKIP() << "io_uring is not permitted";
    }
    ASSERT_EQ(io_uring_queue_init(4, &ring_.emplace(), 0), 0);
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
    sockets_ = {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
    create_file("");
  }

  void TearDown() override {
    if (ring_) {
      io_uring_queue_exit(&*ring_);
    }
    PageCacheTest::TearDown();
  }

  // These two return the result of the last linked write. In the first, the other call is a
  // write(2).
  int write_after_socket_write(const FileDescriptor& file, std::string_view data, int flags) {
    char byte = 0;
    io_uring_sqe* const receive = io_uring_get_sqe(&*ring_);
    io_uring_prep_recv(receive, sockets_[0].get(), &byte, 1, 0);
    return run_linked_write(receive, file, data, flags,
                            [&] { EXPECT_EQ(try_write(sockets_[1], "x"), 0); });
  }

  int append_during_call(const FileDescriptor& file, std::string_view data,
                         const std::function<void()>& call) {
    __kernel_timespec duration{.tv_nsec = 100'000};
    io_uring_sqe* const timeout = io_uring_get_sqe(&*ring_);
    io_uring_prep_timeout(timeout, &duration, 0, IORING_TIMEOUT_ETIME_SUCCESS);
    return run_linked_write(timeout, file, data, RWF_APPEND, call);
  }

  // Node 1 keeps appending while node 0 repeats `append`, which may fail with EINTR.
  void expect_no_lost_append(
      const std::function<int(const FileDescriptor&, std::string_view)>& append) {
    std::array<std::set<std::string>, 2> records;
    std::atomic<bool> is_finished = false;
    run_in_parallel(2, [&](size_t node) {
      const FileDescriptor file = open_on(node, O_WRONLY | (node == 0 ? O_DIRECT : O_APPEND));
      for (int index = 0; !is_finished; ++index) {
        const std::string record = fmt::format("{}{:{}}", node, index, kPageBytes - 1);
        const auto result =
            node == 0 ? append(file, record) : ::write(file.get(), record.data(), kPageBytes);
        if (result == kPageBytes) {
          records[node].insert(record);
        } else {
          EXPECT_TRUE(node == 0 && result == -EINTR) << result;
        }
        if (node == 0) {
          is_finished = index == 300;
          std::this_thread::sleep_for(std::chrono::microseconds(index % 50 * 100));
        }
      }
    });
    records[0].merge(records[1]);
    const std::string content = read_file(get_mount(1) / "file");
    for (size_t offset = 0; offset < content.size(); offset += kPageBytes) {
      records[0].erase(content.substr(offset, kPageBytes));
    }
    EXPECT_EQ(records[0].size(), 0) << "returned appends are missing";
  }

  std::string linked_overwrite;  // Unless empty, ends the chain, at the second page.

 private:
  int run_linked_write(io_uring_sqe* first, const FileDescriptor& file, std::string_view data,
                       int flags, const std::function<void()>& call) {
    first->flags |= IOSQE_IO_LINK;
    io_uring_sqe* const write = io_uring_get_sqe(&*ring_);
    io_uring_prep_write(write, file.get(), data.data(), data.size(), 0);
    write->rw_flags = flags;
    if (!linked_overwrite.empty()) {
      write->flags |= IOSQE_IO_LINK;
      io_uring_prep_write(io_uring_get_sqe(&*ring_), file.get(), linked_overwrite.data(),
                          linked_overwrite.size(), kPageBytes);
    }
    const int operation_count = io_uring_submit(&*ring_);
    call();
    int result = 0;
    for (int count = 0; count < operation_count; ++count) {
      io_uring_cqe* completion = nullptr;
      while (io_uring_wait_cqe(&*ring_, &completion) == -EINTR) {
      }
      result = completion->res;
      io_uring_cqe_seen(&*ring_, completion);
    }
    return result;
  }

  std::optional<io_uring> ring_;
  std::array<FileDescriptor, 2> sockets_;
};

TEST_F(IoUringTaskWorkTest, OverwriteAfterALongWriteIsStored) {
  const FileDescriptor file = open_on(0, O_WRONLY | O_DIRECT);
  const std::string old_data(512 * kKibibyte, 'a');
  const std::string new_data(kPageBytes, 'b');
  ASSERT_EQ(write_after_socket_write(file, old_data, 0), old_data.size());
  ASSERT_EQ(run_with_io_uring([&](io_uring_sqe* operation) {
              io_uring_prep_write(operation, file.get(), new_data.data(), kPageBytes, kPageBytes);
            }),
            kPageBytes);
  EXPECT_EQ(std::ranges::count(read_file(get_mount(1) / "file"), 'b'), kPageBytes);
}

// Both writes have the same registers and the same count of finished write calls.
TEST_F(IoUringTaskWorkTest, OverwriteInTheChainOfALongWriteIsStored) {
  linked_overwrite.assign(kPageBytes, 'b');
  EXPECT_EQ(write_after_socket_write(open_on(0, O_WRONLY | O_DIRECT),
                                     std::string(512 * kKibibyte, 'a'), 0),
            kPageBytes);
  EXPECT_EQ(std::ranges::count(read_file(get_mount(1) / "file"), 'b'), kPageBytes);
}

TEST_F(IoUringTaskWorkTest, AppendAtTheExitOfAWriteOverwritesNoRemoteAppend) {
  expect_no_lost_append([&](const FileDescriptor& file, std::string_view record) {
    return write_after_socket_write(file, record, RWF_APPEND);
  });
}

TEST_F(IoUringTaskWorkTest, RollbackAtTheExitOfATruncationRemovesNoRemoteAppend) {
  const FileDescriptor other = open_file(get_mount(0) / "other", O_WRONLY | O_CREAT);
  off_t size = 0;
  expect_no_lost_append([&](const FileDescriptor& file, std::string_view record) {
    return append_during_call(file, record, [&] { EXPECT_EQ(ftruncate(other.get(), ++size), 0); });
  });
}

}  // namespace
}  // namespace tandemfs
