// A daemon ends, or fails without ending.

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <boost/scope_exit.hpp>

#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

pid_t get_first_child_id(pid_t process_id) {
  return std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
}

// Blocks each pwrite of this thread and its future children until the returned seccomp listener is
// closed. The listener is readable while a call is blocked, and empty without CAP_SYS_ADMIN.
FileDescriptor block_pwrite_calls() {
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwrite64, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(instructions), instructions};
  return FileDescriptor(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)));
}

using DaemonFailureTest = FaultFixture;

// The filter has the effect of a frozen /tmp, without a mount namespace.
TEST_F(DaemonFailureTest, BlockedTemporaryFileDoesNotStallOtherCalls) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  std::filesystem::create_directory(get_mount(0) / "directory");
  for (int index = 0; index < 200; ++index) {
    write_file(get_mount(0) / "directory" / fmt::format("{:0255}", index), "");
  }
  std::promise<FileDescriptor> listener_promise;
  // The node is killed when the thread that has started it exits.
  const std::jthread parent_thread([&](const std::stop_token& token) {
    FileDescriptor new_listener = block_pwrite_calls();
    if (new_listener) {
      start_node(1);
    }
    listener_promise.set_value(std::move(new_listener));
    while (!token.stop_requested()) {
      std::this_thread::sleep_for(10ms);
    }
  });
  const FileDescriptor listener = listener_promise.get_future().get();
  if (!listener) {
    GTEST_SKIP() << "cannot install a seccomp filter";
  }
  ASSERT_TRUE(wait_for_mount(1));
  start_call([path = get_mount(1) / "directory"] {
    std::vector<std::filesystem::directory_iterator> streams;
    std::error_code error;
    while (streams.size() < 500 && !error) {
      streams.emplace_back(path, error);
    }
    return error.value();
  });
  pollfd request{.fd = listener.get(), .events = POLLIN, .revents = 0};
  ASSERT_EQ(poll(&request, 1, 60'000), 1);
  ASSERT_EQ(request.revents, POLLIN);
  const int result = wait_for_result(start_write(get_mount(1) / "file"));
  kill_processes({"node-1"});
  EXPECT_KNOWN_BUG(208, result == 0);
}

TEST_F(DaemonFailureTest, MappingIsNotStaleIfNotifierAndWatchdogDieDuringAPause) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "old");
  const Mapping mapping(open_file(get_mount(1) / "file", O_RDONLY), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  pause_process("node-1");
  const pid_t notifier_id = get_first_child_id(get_process_id("node-1"));
  EXPECT_EQ(kill(get_first_child_id(notifier_id), SIGKILL), 0);
  EXPECT_EQ(kill(notifier_id, SIGKILL), 0);
  write_range(open_file(get_mount(0) / "file", O_WRONLY), 0, "new");
  auto load = std::async(std::launch::async, [&] { return mapping.try_load(0, 3); });
  load.wait_for(kHangTimeout);
  kill_processes({"node-1"});
  EXPECT_INTERMITTENT_BUG(61, load.get() != "old");
}

}  // namespace
}  // namespace tandemfs
