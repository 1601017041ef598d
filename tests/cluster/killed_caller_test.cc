// Signals to a caller that is in a long fallocate.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class KilledCallerTest : public FaultFixture {
 protected:
  // Returns once `fallocate --length LENGTH` has allocated a part of the file.
  void start_allocation(const std::string& length) {
    write_file(get_config_path(), "flush_latency = '5ms'\n");
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "200G"});
    write_file(get_mount(0) / "file", "data");
    const uint64_t initial_free_bytes = get_free_bytes(get_mount(0));
    caller.emplace(CommandLine{"sh", "-c", R"(echo $$ >"$0"; exec fallocate --length "$1" "$2")",
                               get_directory() / "run/caller.pid", length, get_mount(0) / "file"});
    ASSERT_TRUE(wait_until(
        [&] { return get_free_bytes(get_mount(0)) < initial_free_bytes - 256 * kMebibyte; }));
  }

  std::optional<Subprocess> caller;
};

// The whole allocation takes more than 100 s.
TEST_F(KilledCallerTest, LeavesALargeAllocationAndTheContentUnchanged) {
  ASSERT_NO_FATAL_FAILURE(start_allocation("190G"));
  caller->send_signal(SIGKILL);
  if (!wait_until([&] { return !is_process_running("caller"); }, 3s)) {
    kill_cluster();
    FAIL() << "the killed caller has not exited";
  }
  ASSERT_EQ(get_status(get_mount(0) / "file").st_size, 4);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "data");
}

TEST_F(KilledCallerTest, NonfatalSignalDoesNotEndAnAllocation) {
  ASSERT_NO_FATAL_FAILURE(start_allocation("2G"));
  caller->send_signal(SIGSTOP);
  EXPECT_TRUE(
      wait_until([&] { return get_status(get_mount(0) / "file").st_size == 2 * kGibibyte; }));
  caller->send_signal(SIGCONT);
}

}  // namespace
}  // namespace tandemfs
