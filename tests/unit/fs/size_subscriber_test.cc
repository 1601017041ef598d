#include "fs/coherence/size_subscriber.h"

#include <fcntl.h>

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A kernel that has the file open.
class FakeKernel final : public KernelFile {
 public:
  FakeKernel(FileSystem& file_system, InodeId inode, uint64_t& size)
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
  Task<> wait_for_write_call() override {
    while (call_byte_count_) {
      co_await call_ended_.wait();
    }
  }
  void record_announcing_change() override {}
  Task<std::optional<uint64_t>> read_call_byte_count(uint32_t /*thread_id*/) override {
    co_return call_byte_count_;
  }

  // One write call, which the kernel splits into `request_count` requests with `text` in each.
  Task<> append_text(std::string text, size_t request_count, Duration request_interval = {}) {
    const Credentials caller;
    call_byte_count_ = text.size() * request_count;
    for (size_t index = 0; index < request_count; ++index) {
      EXPECT_TRUE(co_await file_system_.write(caller, inode_, std::nullopt, as_byte_span(text),
                                              {.kernel_inode_id = 1}));
      co_await sleep_for(request_interval);
    }
    call_byte_count_.reset();
    call_ended_.notify_all();
  }

 private:
  std::optional<uint64_t> call_byte_count_;
  WaitQueue call_ended_;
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
    FakeKernel kernel(get_node(1), inode, kernel_size);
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

class SharedAppendTest : public FileSystemTest {
 protected:
  static constexpr uint32_t kNodeCount = 32;

  SharedAppendTest() : FileSystemTest({.node_count = kNodeCount}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    inode = create_file(0, root, "file", "");
    for (uint32_t node = 1; node < kNodeCount; ++node) {
      ASSERT_TRUE(lookup(node, root, "file"));
    }
  }

  // Each of the first `node_count` nodes repeats an open, an append of its own letter, and a close.
  // Those below `splitting_node_count` need three requests for the append.
  void run_appends(uint32_t node_count, size_t call_count, uint32_t splitting_node_count = 0) {
    uint32_t running_count = node_count;
    const auto append_repeatedly = [&](uint32_t node) -> Task<> {
      for (size_t index = 0; index < call_count; ++index) {
        uint64_t kernel_size = 0;
        FakeKernel kernel(get_node(node), inode, kernel_size);
        co_await kernel.verify_size();
        const size_t request_count = node < splitting_node_count ? 3 : 1;
        co_await kernel.append_text(std::string(3 / request_count, static_cast<char>('A' + node)),
                                    request_count);
      }
      --running_count;
    };
    for (uint32_t node = 0; node < node_count; ++node) {
      cluster.spawn_client(node, append_repeatedly(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return running_count == 0; }));
  }

  uint64_t count_lock_messages(uint32_t node_count, size_t total_call_count) {
    const auto get_count = [] {
      return get_counter("lock.client.requests") + get_counter("lock.server.broadcast_notices");
    };
    const uint64_t initial_count = get_count();
    run_appends(node_count, total_call_count / node_count);
    return get_count() - initial_count;
  }

  InodeId inode;
};

TEST_F(SharedAppendTest, LockMessagesOfAnAppendDoNotGrowWithItsWaiters) {
  constexpr size_t kCallCount = 256;
  const uint64_t few_waiters_count = count_lock_messages(4, kCallCount);
  const uint64_t many_waiters_count = count_lock_messages(kNodeCount, kCallCount);
  EXPECT_LE(many_waiters_count, few_waiters_count);
  EXPECT_LE(many_waiters_count, kCallCount * kNodeCount / 2);
}

TEST_F(SharedAppendTest, WholeCallDoesNotFallWithinASplitCall) {
  run_appends(/*node_count=*/8, /*call_count=*/20, /*splitting_node_count=*/3);
  const std::string content = read_path(0, root, "file");
  ASSERT_EQ(content.size(), 8 * 20 * 3);
  for (size_t offset = 0; offset < content.size(); offset += 3) {
    ASSERT_EQ(content.substr(offset, 3), std::string(3, content[offset])) << "offset " << offset;
  }
}

TEST_F(SharedAppendTest, WholeCallWaitsForASplitCallThatBeganWhileNoOtherNodeHadTheFileOpen) {
  size_t finished_count = 0;
  const auto append_alone = [&]() -> Task<> {
    uint64_t kernel_size = 0;
    FakeKernel kernel(get_node(0), inode, kernel_size);
    co_await kernel.verify_size();
    // Node 1 has set kInodeFlagLockedAppends. This announcement finds that it has closed the file.
    co_await sleep_for(200ms);
    co_await kernel.append_text("a", /*request_count=*/1);
    co_await kernel.append_text("b", /*request_count=*/2, /*request_interval=*/1s);
    ++finished_count;
  };
  const auto append_after = [&](Duration delay) -> Task<> {
    co_await sleep_for(delay);
    uint64_t kernel_size = 0;
    FakeKernel kernel(get_node(1), inode, kernel_size);
    co_await kernel.verify_size();
    co_await kernel.append_text("c", /*request_count=*/1);
    ++finished_count;
  };
  cluster.spawn_client(0, append_alone());
  cluster.spawn_client(1, append_after(100ms));
  cluster.spawn_client(1, append_after(700ms));
  ASSERT_TRUE(simulator.run_until([&] { return finished_count == 3; }));
  EXPECT_EQ(read_path(0, root, "file"), "cabbc");
}

}  // namespace
}  // namespace tandemfs
