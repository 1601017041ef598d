#include "fs/coherence/size_subscriber.h"

#include <fcntl.h>

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A kernel that has the file open and does not use it.
class IdleKernel final : public KernelFile {
 public:
  IdleKernel(FileSystem& file_system, InodeId inode, uint64_t& size)
      : file_system_(file_system),
        inode_(inode),
        size_(size),
        subscriber_(file_system.create_size_subscriber(inode, *this, /*kernel_inode_id=*/1)) {}

  Task<> update_size() override {
    const uint64_t size = (co_await file_system_.get_attributes(inode_)).value().size;
    co_await sleep_for(100us);
    size_ = size;
  }
  Task<> verify_size() override { return update_size(); }
  Task<> wait_for_write_call() override { co_return; }

 private:
  FileSystem& file_system_;
  InodeId inode_;
  uint64_t& size_;
  std::unique_ptr<SizeSubscriber> subscriber_;
};

// Node 1 has the file open, and node 0 changes it.
class SizeSubscriberTest : public FaultInjectionTest {
 protected:
  void SetUp() override {
    FaultInjectionTest::SetUp();
    inode = create_file(0, root, "file", "");
    ASSERT_TRUE(lookup(1, root, "file"));
  }
  void TearDown() override {
    is_closed.set();
    simulator.run_for(1ms);
    FaultInjectionTest::TearDown();
  }

  void open_file() {
    cluster.spawn_client(1, keep_file_open());
    simulator.run_for(100ms);
  }
  Task<> keep_file_open() {
    IdleKernel kernel(get_node(1), inode, kernel_size);
    co_await kernel.verify_size();
    co_await is_closed.wait();
  }

  InodeId inode;
  uint64_t kernel_size = 0;
  Event is_closed;
};

TEST_F(SizeSubscriberTest, EachAppendIsAnnouncedBeforeItReturnsThroughALockServerFailure) {
  open_file();
  for (uint64_t size = 1; size <= 100; ++size) {
    if (size == 50) {
      cluster.kill_process({Role::kLockServer, cluster.get_coordinator()}, KillMode::kHost);
    }
    ASSERT_TRUE(write(0, inode, std::nullopt, "x"));
    ASSERT_EQ(kernel_size, size);
  }
}

TEST_F(SizeSubscriberTest, TruncationByACreatingOpenIsAnnounced) {
  ASSERT_TRUE(write(0, inode, 0, "data"));
  open_file();
  ASSERT_EQ(kernel_size, 4);
  ASSERT_TRUE(run(0, get_node(0).open_or_create(caller, root, "file", 0644, O_WRONLY | O_TRUNC)));
  EXPECT_EQ(kernel_size, 0);
}

TEST_F(SizeSubscriberTest, WriteThatAFenceInterruptsIsAnnouncedBeforeItReturns) {
  ASSERT_TRUE(write(0, inode, 0, "head"));
  ASSERT_TRUE(sync(0, inode));
  expect_faults();
  simulator.get_network().isolate("node0");
  std::optional<uint64_t> size_at_return;
  const auto write_tail = [&]() -> Task<> {
    EXPECT_TRUE(co_await get_node(0).write(caller, inode, 4, as_byte_span("tail")));
    size_at_return = kernel_size;
  };
  cluster.spawn_client(0, write_tail());
  simulator.run_for(4s);
  open_file();
  ASSERT_EQ(kernel_size, 4);
  simulator.get_network().heal_all();
  ASSERT_TRUE(simulator.run_until([&] { return size_at_return.has_value(); }));
  EXPECT_EQ(size_at_return, 8);
}

TEST_F(SizeSubscriberTest, FencedNodeReadsTheSizeWhenItRejoins) {
  open_file();
  expect_faults();
  simulator.get_network().isolate("node1");
  ASSERT_TRUE(write(0, inode, 0, "data"));
  ASSERT_EQ(kernel_size, 0);
  simulator.get_network().heal_all();
  simulator.run_for(3s);
  EXPECT_EQ(kernel_size, 4);
}

}  // namespace
}  // namespace tandemfs
