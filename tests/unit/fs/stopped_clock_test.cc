// A node resumes after its expulsion with a lease that is still valid by its own clock.

#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class StoppedClockTest : public FileSystemTest {
 protected:
  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    file = create_file(0, root, "old", "data");
    list(0, root);
  }

  void stop_first_node() {
    simulator.get_network().isolate("node0");
    get_process(0).pause_with_clock();
  }

  // Starts `call` on node 0 before any server can reach that node.
  template <typename T>
  T resume_and_run(Task<T> call) {
    std::optional<T> result;
    get_process(0).resume();
    get_process(0).spawn(detail::store_task_result(std::move(call), result));
    simulator.run_for(100ms);
    EXPECT_FALSE(result.has_value());
    simulator.get_network().heal_all();
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }, 1min));
    return std::move(result).value();
  }

  InodeId file;
};

TEST_F(StoppedClockTest, LookupSeesARename) {
  stop_first_node();
  ASSERT_TRUE(rename(1, root, "old", root, "new"));
  EXPECT_EQ(get_error(resume_and_run(get_node(0).lookup(caller, root, "old"))), ENOENT);
}

TEST_F(StoppedClockTest, AttributesShowAWrite) {
  stop_first_node();
  ASSERT_TRUE(write(1, file, 0, "longer data"));
  EXPECT_EQ(resume_and_run(get_node(0).get_attributes(file)).value().size, 11);
}

TEST_F(StoppedClockTest, ListingSeesARename) {
  stop_first_node();
  ASSERT_TRUE(rename(1, root, "old", root, "new"));
  const auto read_last_name = [this]() -> Task<std::string> {
    const auto listing = get_node(0).open_listing(root);
    co_return (co_await listing->read_entries(0, 10)).value().back().name;
  };
  EXPECT_EQ(resume_and_run(read_last_name()), "new");
}

TEST_F(StoppedClockTest, CreateOfARemovedNameSucceeds) {
  stop_first_node();
  ASSERT_TRUE(unlink(1, root, "old"));
  EXPECT_TRUE(resume_and_run(get_node(0).create(caller, root, "old", {.mode = S_IFREG})));
  EXPECT_TRUE(lookup(1, root, "old"));
}

TEST_F(StoppedClockTest, PingThatPrecedesACallDoesNotConfirmIt) {
  std::optional<Result<Attributes>> earlier_result;
  get_process(0).spawn(
      detail::store_task_result(get_node(0).lookup(caller, root, "old"), earlier_result));
  simulator.run_for(1ns);
  ASSERT_FALSE(earlier_result.has_value());
  // The reply to the ping waits in the node's socket.
  get_process(0).pause_with_clock();
  simulator.run_for(10ms);
  simulator.get_network().isolate("node0");
  ASSERT_TRUE(rename(1, root, "old", root, "new"));
  EXPECT_EQ(get_error(resume_and_run(get_node(0).lookup(caller, root, "old"))), ENOENT);
  EXPECT_TRUE(earlier_result.value());
}

TEST_F(StoppedClockTest, LostFileLockIsNotGrantedAgain) {
  const FileLockRequest request{
      .inode = file, .handle = 1, .lock = {.owner = 1, .type = FileLockType::kExclusive}};
  ASSERT_TRUE(run(0, get_node(0).get_file_locks().set_lock(request, nullptr)));
  stop_first_node();
  wait_for_file_lock_release();
  ASSERT_TRUE(run(1, get_node(1).get_file_locks().set_lock(request, nullptr)));
  EXPECT_FALSE(resume_and_run(get_node(0).get_file_locks().set_lock(request, nullptr)));
}

}  // namespace
}  // namespace tandemfs
