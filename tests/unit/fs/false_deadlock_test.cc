// The lock server's records form a cycle, of which one edge has already ended on its node.

#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node N holds files[N], and waits[N] is its request for the other file.
class FalseDeadlockTest : public FileSystemTest {
 protected:
  struct Wait {
    TaskScope interruption;
    std::optional<int> error_code;
  };

  FalseDeadlockTest() : FileSystemTest({.node_count = 2, .lock_server_count = 1}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    for (uint32_t node = 0; node < files.size(); ++node) {
      files[node] = create_file(node, root, std::to_string(node));
      ASSERT_TRUE(run(node, get_locks(node).set_lock(make_request(node))));
    }
  }

  FileLocks& get_locks(uint32_t node) { return get_node(node).get_file_locks(); }
  FileLockRequest make_request(uint32_t file_index) const {
    return {.inode = files[file_index],
            .handle = file_index + 1,
            .lock = {.owner = 1, .type = FileLockType::kExclusive}};
  }
  Task<> wait_for_lock(uint32_t node) {
    waits[node].error_code = get_error(
        co_await get_locks(node).set_lock(make_request(1 - node), &waits[node].interruption));
  }
  void start_wait(uint32_t node) {
    get_process(node).spawn(wait_for_lock(node));
    simulator.run_for(100ms);
  }
  Task<> interrupt_wait(uint32_t node) {
    waits[node].interruption.close();
    co_await sleep_for(1ms);
  }
  Task<> release_file(uint32_t node) {
    EXPECT_TRUE(co_await get_locks(node).release_handle(files[node], node + 1));
  }
  void expect_grant_after_release(uint32_t waiting_node) {
    simulator.run_for(3s);
    EXPECT_EQ(waits[waiting_node].error_code, std::nullopt);
    run(1 - waiting_node, release_file(1 - waiting_node));
    simulator.run_for(1s);
    EXPECT_EQ(waits[waiting_node].error_code, 0);
  }

  const std::string server_name = HostId{Role::kLockServer, 0}.get_name();
  std::array<InodeId, 2> files;
  std::array<Wait, 2> waits;
};

TEST_F(FalseDeadlockTest, InterruptedWaitClosesNoCycle) {
  start_wait(0);
  simulator.get_network().partition("node0", server_name);
  run(0, interrupt_wait(0));
  ASSERT_EQ(waits[0].error_code, EINTR);
  start_wait(1);
  simulator.get_network().heal_all();
  expect_grant_after_release(1);
}

TEST_F(FalseDeadlockTest, ClosedDescriptionWithTheSameOwnerIdClosesNoCycle) {
  start_wait(1);
  ASSERT_TRUE(run(0, get_locks(0).close_descriptor(files[0], {.file = {.handle = 1}},
                                                   [this] { return release_file(0); })));
  start_wait(0);
  run(0, release_file(0));
  expect_grant_after_release(0);
  EXPECT_EQ(waits[1].error_code, 0);
}

TEST_F(FalseDeadlockTest, RealCycleIsReportedOnceTheOtherNodeAnswers) {
  start_wait(0);
  get_process(0).pause();
  start_wait(1);
  get_process(0).resume();
  simulator.run_for(1s);
  EXPECT_EQ(waits[1].error_code, EDEADLK);
  expect_grant_after_release(0);
}

}  // namespace
}  // namespace tandemfs
