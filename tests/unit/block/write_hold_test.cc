#include "block/write_hold.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "net/event_loop.h"
#include "test_support.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class WriteHoldTest : public testing::Test {
 protected:
  std::future<Status> start_write(const std::function<Status()>& write = [] { return Status(); }) {
    return std::async(std::launch::async, [this, write] { return hold.run_write(write); });
  }

  OpenGate gate;
  WriteHold hold{gate};
  EventLoop loop{generate_cluster_key()};
};

TEST_F(WriteHoldTest, WriteWaitsUntilTheHoldEnds) {
  const uint64_t hold_id = loop.run(hold.start_hold(1h));
  std::future<Status> write = start_write();
  EXPECT_EQ(write.wait_for(50ms), std::future_status::timeout);
  EXPECT_TRUE(hold.end_hold(hold_id));
  EXPECT_TRUE(write.get());
}

TEST_F(WriteHoldTest, HoldWaitsForARunningWrite) {
  std::promise<void> started;
  std::atomic<bool> has_finished = false;
  std::future<Status> write = start_write([&] {
    started.set_value();
    std::this_thread::sleep_for(50ms);
    has_finished = true;
    return Status();
  });
  started.get_future().wait();
  const uint64_t hold_id = loop.run(hold.start_hold(1h));
  EXPECT_TRUE(has_finished);
  EXPECT_TRUE(hold.end_hold(hold_id));
  EXPECT_TRUE(write.get());
}

TEST_F(WriteHoldTest, ExpiredHoldAdmitsWritesAndCannotEndItsSuccessor) {
  const uint64_t expired_id = loop.run(hold.start_hold(10ms));
  EXPECT_TRUE(start_write().get());
  EXPECT_FALSE(hold.end_hold(expired_id));
  const uint64_t hold_id = loop.run(hold.start_hold(1h));
  EXPECT_FALSE(hold.end_hold(expired_id));
  EXPECT_TRUE(hold.end_hold(hold_id));
}

}  // namespace
}  // namespace tandemfs
