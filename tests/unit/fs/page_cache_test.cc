#include "fs/page_cache.h"

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A kernel that maps the first page of a file. Like Linux, it keeps the page locked while it fills
// it or writes it back, and an invalidation waits for that lock.
class ModelKernel final : public KernelInode {
 public:
  ModelKernel(FileSystem& file_system, InodeId inode, uint64_t id)
      : file_system_(file_system),
        inode_(inode),
        id_(id),
        cache_(file_system.create_page_cache(inode, *this, id)) {}

  // The result is valid until the caller's next suspension.
  Task<Bytes*> access_page(bool is_store) {
    while (!page_ || is_locked_) {
      co_await lock_page();
      if (!page_) {
        page_ = (co_await cache_->run_fill({0, kBlockBytes}, is_store,
                                           file_system_.read(inode_, 0, kBlockBytes)))
                    .value();
      }
      unlock_page();
      co_await sleep_for(50us);
    }
    is_dirty_ = is_dirty_ || is_store;
    co_return &*page_;
  }

  Task<> drop_pages(ByteRange /*range*/) override {
    // The rest of a larger file takes time, in which the page can be faulted in again.
    for (int pass = 0; pass < 1 + static_cast<int>(generate_random() % 2); ++pass) {
      co_await sleep_for(drop_latency);
      co_await lock_page();
      if (std::exchange(is_dirty_, false)) {
        const OpenFile file{.kernel_inode_id = id_, .is_write_back = true};
        write_back_error = get_error(co_await cache_->run_write_back(write_page(file)));
      }
      page_.reset();
      unlock_page();
    }
  }
  Task<> set_page_expiry(Instant /*expiry*/) override { co_return; }

  bool has_page() const { return page_.has_value(); }

  Duration drop_latency = 100us;
  Duration write_back_latency{};
  int write_back_error = 0;

 private:
  Task<Result<WriteResult>> write_page(OpenFile file) {
    if (write_back_latency > Duration::zero()) {
      co_await sleep_for(write_back_latency);
    }
    co_return co_await file_system_.write({}, inode_, 0, *page_, file);
  }
  Task<> lock_page() {
    while (std::exchange(is_locked_, true)) {
      co_await unlocked_.wait();
    }
  }
  void unlock_page() {
    is_locked_ = false;
    unlocked_.notify_all();
  }

  FileSystem& file_system_;
  InodeId inode_;
  uint64_t id_;
  std::optional<Bytes> page_;
  bool is_dirty_ = false;
  bool is_locked_ = false;
  WaitQueue unlocked_;
  std::unique_ptr<PageCache> cache_;
};

class PageCacheTest : public FileSystemTest {
 protected:
  void SetUp() override {
    FileSystemTest::SetUp();
    inode = create_file(0, root, "file", std::string(2, '\0'));
    ASSERT_TRUE(lookup(1, root, "file"));
  }
  void TearDown() override {
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  // The kernel lives as long as the node's process.
  ModelKernel& create_kernel(uint32_t node) {
    ModelKernel* kernel = nullptr;
    cluster.spawn_client(node, own_kernel(node, kernel));
    simulator.run_until([&] { return kernel != nullptr; });
    return *kernel;
  }
  Task<> own_kernel(uint32_t node, ModelKernel*& output) {
    ModelKernel kernel(get_node(node), inode, ++kernel_count);
    output = &kernel;
    co_await sleep_until(Instant::max());
  }

  InodeId inode;
  uint64_t kernel_count = 0;
};

TEST_F(PageCacheTest, StoresAndWritesToOnePageAreAllKeptThroughALockServerFailure) {
  constexpr int kIncrementCount = 80;
  int finished_count = 0;
  const auto increment = [&](ModelKernel& kernel) -> Task<> {
    for (int index = 0; index < kIncrementCount; ++index) {
      ++(co_await kernel.access_page(true))->front();
      co_await sleep_for(Duration(generate_random() % 400'000));
    }
    ++finished_count;
  };
  for (const uint32_t node : {0, 0, 1}) {
    cluster.spawn_client(node, increment(create_kernel(node)));
  }
  ModelKernel& reader = create_kernel(1);
  for (char value = 1; finished_count < 3; ++value) {
    if (value == 3) {
      cluster.kill_process({Role::kLockServer, cluster.get_coordinator()}, KillMode::kHost);
    }
    ASSERT_TRUE(write(value % 2, inode, 1, std::string(1, value)));
    ASSERT_EQ(run(1, reader.access_page(false))->at(1), static_cast<uint8_t>(value));
  }
  EXPECT_EQ(run(1, reader.access_page(false))->front(), 3 * kIncrementCount);
  EXPECT_GT(get_counter("fs.fills_admitted_during_invalidation"), 0U);
}

TEST_F(PageCacheTest, WritesThroughTheHoldersKernelInodeSurviveItsStores) {
  ModelKernel& kernel = create_kernel(0);
  // It outlives this function, and so captures nothing.
  const auto increment = [](ModelKernel& user) -> Task<> {
    while (true) {
      ++(co_await user.access_page(true))->front();
      co_await sleep_for(Duration(generate_random() % 400'000));
    }
  };
  cluster.spawn_client(0, increment(kernel));
  ModelKernel& reader = create_kernel(1);
  for (uint8_t value = 1; value < 50; ++value) {
    simulator.run_for(value * 100us);
    ASSERT_TRUE(run(0, get_node(0).write(caller, inode, 1, {&value, 1}, {.kernel_inode_id = 1})));
    ASSERT_EQ(run(1, reader.access_page(false))->at(1), value);
  }
}

// A fill that waits for the write keeps asking for the page lock that the write needs.
TEST_F(PageCacheTest, WriteThatLosesThePageLockFinishesDespiteTheFillsThatItDelays) {
  ModelKernel& kernel = create_kernel(0);
  // It outlives this function, and so captures nothing.
  const auto access_continuously = [](ModelKernel& user) -> Task<> {
    while (true) {
      co_await user.access_page(/*is_store=*/!user.has_page() && generate_random() % 2 == 0);
      co_await sleep_for(Duration(generate_random() % 400'000));
    }
  };
  const auto write_remotely = [&]() -> Task<> {
    EXPECT_TRUE(co_await get_node(1).write(caller, inode, 0, as_byte_span("r")));
  };
  cluster.spawn_client(0, access_continuously(kernel));
  for (int round = 0; round < 100; ++round) {
    cluster.spawn_client(1, write_remotely());
    simulator.run_for(round * 50us);
    auto local_write =
        get_node(0).write(caller, inode, 1, as_byte_span("w"), {.kernel_inode_id = 1});
    ASSERT_TRUE(run(0, run_with_timeout(std::move(local_write), 1s))) << "round " << round;
  }
}

// The local fill asks for the page lock while the restarted truncation is waiting for it.
TEST_F(PageCacheTest, TruncationFinishesDespiteTheFillsOfTwoNodes) {
  // It outlives this function, and so captures nothing.
  const auto read_continuously = [](ModelKernel& user) -> Task<> {
    while (true) {
      co_await user.access_page(/*is_store=*/false);
      co_await sleep_for(Duration(generate_random() % 400'000));
    }
  };
  for (const uint32_t node : {0, 1}) {
    ModelKernel& kernel = create_kernel(node);
    kernel.drop_latency = node == 0 ? 100us : 2ms;
    cluster.spawn_client(node, read_continuously(kernel));
  }
  for (uint64_t size = 1; size <= 100; ++size) {
    simulator.run_for(size * 50us);
    AttributeChanges changes{.size = size};
    changes.file = {.kernel_inode_id = 1, .blocks_write_back = true};
    ASSERT_TRUE(run(0, run_with_timeout(get_node(0).set_attributes(caller, inode, changes), 1s)))
        << "size " << size;
  }
}

TEST_F(PageCacheTest, DirtyPageOfAFencedNodeNeverReplacesAnotherNodesWrite) {
  expect_faults();
  ModelKernel& kernel = create_kernel(0);
  for (const bool has_remote_write : {false, true}) {
    run(0, kernel.access_page(true))->front() = has_remote_write ? 'b' : 'a';
    simulator.get_network().isolate("node0");
    simulator.run_for(3s);
    ASSERT_TRUE(!has_remote_write || write(1, inode, 1, "w"));
    simulator.get_network().heal_all();
    simulator.run_for(3s);
    EXPECT_EQ(kernel.write_back_error, has_remote_write ? EIO : 0);
    EXPECT_EQ(read(1, inode, 0, 1), "a");
  }
}

TEST_F(PageCacheTest, RemoteReadFetchesTheDirtyPages) {
  ModelKernel& kernel = create_kernel(0);
  for (const uint8_t value : {1, 2}) {
    run(0, kernel.access_page(true))->front() = value;
    EXPECT_EQ(run(1, get_node(1).read(inode, 0, 1, {.kernel_inode_id = 9})).value(), Bytes{value});
  }
}

TEST_F(PageCacheTest, PagesAreDroppedBeforeABlockServerRestartFreesTheirLock) {
  expect_faults();
  ModelKernel& kernel = create_kernel(1);
  run(1, kernel.access_page(false));
  kernel.drop_latency = 60ms;
  cluster.kill_process({Role::kBlockServer});
  cluster.start_process({Role::kBlockServer});
  ASSERT_TRUE(write(0, inode, 0, "w"));
  EXPECT_FALSE(kernel.has_page());
}

TEST_F(PageCacheTest, LiveNodeKeepsItsStoresThroughABlockServerRestart) {
  expect_faults();
  ModelKernel& kernel = create_kernel(0);
  ModelKernel& remote_kernel = create_kernel(1);
  for (const uint8_t value : {1, 2, 3}) {
    run(0, kernel.access_page(true))->front() = value;
    kernel.write_back_latency = 3s;  // Node 1 rejoins before the write-back.
    cluster.kill_process({Role::kBlockServer});
    cluster.start_process({Role::kBlockServer});
    if (value == 1) {
      ASSERT_TRUE(write(1, inode, 1, "w"));
    } else if (value == 2) {
      EXPECT_EQ(run(1, remote_kernel.access_page(true))->front(), value);
    }
    EXPECT_EQ(run(1, get_node(1).read(inode, 0, 2, {.kernel_inode_id = 9})).value(),
              (Bytes{value, 'w'}));
    EXPECT_EQ(kernel.write_back_error, 0);
  }
}

// The lost write-back and the remote write give the inode the same change count.
TEST_F(PageCacheTest, WriteBackThatAFenceInterruptsNeverReplacesAnotherNodesWrite) {
  expect_faults();
  ModelKernel& kernel = create_kernel(0);
  ASSERT_TRUE(write(0, inode, 0, "o."));
  ASSERT_TRUE(sync(0, inode));
  run(0, kernel.access_page(true))->back() = '!';
  simulator.get_network().isolate("node0");
  cluster.spawn_client(0, kernel.drop_pages({}));
  ASSERT_TRUE(write(1, inode, 0, "n"));
  simulator.get_network().heal_all();
  simulator.run_for(3s);
  EXPECT_EQ(kernel.write_back_error, EIO);
  EXPECT_EQ(read(1, inode, 0, 2), "n.");
}

}  // namespace
}  // namespace tandemfs
