// The filesystem of a node's temporary files blocks writes.

#include <fmt/format.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <barrier>

#include "cluster/directory_streams.h"
#include "cluster/system_call_filter.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

// The filter has the effect of a frozen /tmp on node 1, without a mount namespace.
class BlockedTemporaryFileTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .lock_server_count = 1});
    std::promise<FileDescriptor> promise;
    std::future<FileDescriptor> listener = promise.get_future();
    // The node is killed when the thread that has started it exits.
    parent_thread_ =
        std::jthread([this, promise = std::move(promise)](const std::stop_token& token) mutable {
          FileDescriptor new_listener = intercept_system_call(SYS_pwrite64);
          start_node(1);
          promise.set_value(std::move(new_listener));
          while (!token.stop_requested()) {
            std::this_thread::sleep_for(10ms);
          }
        });
    listener_ = listener.get();
    ASSERT_TRUE(listener_);
    ASSERT_TRUE(wait_for_mount(1));
  }

  bool has_blocked_write(std::chrono::milliseconds timeout) const {
    pollfd request{.fd = listener_.get(), .events = POLLIN, .revents = 0};
    return poll(&request, 1, static_cast<int>(timeout.count())) == 1 && request.revents == POLLIN;
  }

  // Lets each pwrite continue until `call` has returned.
  int finish_call(const BackgroundCall& call) const {
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (wait_for_result(call, 0s) == kStillBlocked &&
           std::chrono::steady_clock::now() < deadline) {
      if (seccomp_notif request{};
          has_blocked_write(10ms) &&
          ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &request) == 0) {
        seccomp_notif_resp response{.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
      }
    }
    return wait_for_result(call, 0s);
  }

 private:
  std::jthread parent_thread_;
  FileDescriptor listener_;
};

TEST_F(BlockedTemporaryFileTest, ListingsStallNoOtherCallAndStayWhole) {
  std::filesystem::create_directory(get_mount(0) / "directory");
  for (int index = 0; index < 200; ++index) {
    write_file(get_mount(0) / "directory" / fmt::format("{:0255}", index), "");
  }
  const BackgroundCall listings = start_call([path = get_mount(1) / "directory"] {
    std::vector<FileDescriptor> streams;
    while (streams.size() < 400) {
      EXPECT_EQ(read_names(streams.emplace_back(open_file(path, O_RDONLY)), 1).size(), 2);
    }
    for (size_t index = 9; index < streams.size(); index += 10) {
      const std::vector<std::string> names = read_names(streams[index]);
      EXPECT_EQ(std::set(names.begin(), names.end()).size(), 200);
    }
    return 0;
  });
  ASSERT_TRUE(has_blocked_write(60s));
  EXPECT_EQ(wait_for_result(start_write(get_mount(1) / "file"), 60s), 0);
  EXPECT_EQ(finish_call(listings), 0);
}

TEST_F(BlockedTemporaryFileTest, QueuedWritesCompleteFromMemory) {
  constexpr size_t kWriterCount = 256;
  constexpr size_t kWriteBytes = 256 * kKibibyte;
  for (size_t index = 0; index < kWriterCount; ++index) {
    write_file(get_mount(1) / std::to_string(index), "");
  }
  const BackgroundCall writers = start_call([this] {
    std::barrier all_files_opened(kWriterCount, [this]() noexcept { pause_process("block"); });
    run_in_parallel(kWriterCount, [&](size_t index) {
      const std::string data = generate_data(kWriteBytes, index);
      const FileDescriptor file = open_file(get_mount(1) / std::to_string(index), O_WRONLY);
      all_files_opened.arrive_and_wait();
      write_range(file, 0, data);
    });
    return 0;
  });
  ASSERT_TRUE(has_blocked_write(60s));
  signal_process("block", SIGCONT);
  ASSERT_EQ(wait_for_result(writers, 60s), 0);
  for (size_t index = 0; index < kWriterCount; ++index) {
    ASSERT_TRUE(read_file(get_mount(0) / std::to_string(index)) ==
                generate_data(kWriteBytes, index));
  }
}

}  // namespace
}  // namespace tandemfs
