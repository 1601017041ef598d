#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using UnlinkedFileTest = FaultFixture;

TEST_F(UnlinkedFileTest, StaysReadableAfterALongPauseWithoutAConnection) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(1) / "file", "data");
  std::promise<void> read_signal;
  const auto is_open = std::make_shared<std::atomic<bool>>();
  const BackgroundCall call = start_call([=, this, may_read = read_signal.get_future().share()] {
    const FileDescriptor file = open_file(get_mount(0) / "file", O_RDONLY);
    *is_open = true;
    may_read.wait();
    char byte = 0;
    return get_errno(read(file.get(), &byte, 1));
  });
  ASSERT_TRUE(wait_until([&] { return is_open->load(); }));
  std::filesystem::remove(get_mount(1) / "file");
  pause_process("node-0");
  EXPECT_TRUE(wait_until_node_is_absent(0));
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  std::this_thread::sleep_for(13s);  // Longer than the grace period of 5 leases.
  signal_process("node-0", SIGCONT);
  read_signal.set_value();
  const int error = wait_for_result(call, 60s);
  ASSERT_THAT(error, testing::AnyOf(0, ESTALE));
  EXPECT_INTERMITTENT_BUG(23, error == 0);
}

}  // namespace
}  // namespace tandemfs
