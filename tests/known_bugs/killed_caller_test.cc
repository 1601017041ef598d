// SIGKILL for a process whose request the node has already read.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class UnkillableCallerTest : public FaultFixture {
 protected:
  // Starts node 1 under `prefix`, and there an allocation that takes more than 100 s.
  void start_allocation(const CommandLine& prefix) {
    write_file(get_config_path(), "flush_latency = '5ms'\n");
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "200G"});
    start_node(1, {}, prefix);
    ASSERT_TRUE(wait_for_mount(1));
    const uint64_t initial_free_bytes = get_free_bytes(get_mount(1));
    caller_.emplace(CommandLine{"sh", "-c", R"(echo $$ >"$0"; exec fallocate --length 190G "$1")",
                                get_directory() / "run/caller.pid", get_mount(1) / "file"});
    ASSERT_TRUE(wait_until(
        [&] { return get_free_bytes(get_mount(1)) < initial_free_bytes - 256 * kMebibyte; }));
  }

  // Returns whether the caller has exited within 3 s.
  bool kill_caller() {
    caller_->send_signal(SIGKILL);
    return wait_until([&] { return !is_process_running("caller"); }, 3s);
  }

 private:
  std::optional<Subprocess> caller_;
};

TEST_F(UnkillableCallerTest, ExitsWhileTheBlockServerIsPaused) {
  ASSERT_NO_FATAL_FAILURE(start_allocation({}));
  pause_process("block");
  const bool has_exited = kill_caller();
  EXPECT_INTERMITTENT_BUG(35, has_exited);
}

}  // namespace
}  // namespace tandemfs
