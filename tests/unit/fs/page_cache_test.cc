#include "fs/coherence/page_cache.h"

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A kernel that maps the first page of a file. Like Linux, it keeps the page locked while it fills
// it, and an invalidation waits for that lock.
class ModelKernel final : public KernelInode {
 public:
  ModelKernel(FileSystem& file_system, InodeId inode, uint64_t id)
      : file_system_(file_system),
        inode_(inode),
        cache_(file_system.create_page_cache(inode, *this, id)) {}

  // The result is valid until the caller's next suspension.
  Task<const Bytes*> access_page() {
    while (!page_ || is_locked_) {
      co_await lock_page();
      if (!page_) {
        page_ =
            (co_await cache_->run_fill({0, kBlockBytes}, file_system_.read(inode_, 0, kBlockBytes)))
                .value();
      }
      unlock_page();
      co_await sleep_for(50us);
    }
    co_return &*page_;
  }

  Task<> drop_pages(ByteRange /*range*/) override {
    // The rest of a larger file takes time, in which the page can be faulted in again.
    for (int pass = 0; pass < 1 + static_cast<int>(generate_random() % 2); ++pass) {
      co_await sleep_for(drop_latency);
      co_await lock_page();
      page_.reset();
      unlock_page();
    }
  }
  Task<> set_page_expiry(Instant /*expiry*/) override { co_return; }

  bool has_page() const { return page_.has_value(); }

  Duration drop_latency = 100us;

 private:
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
  std::optional<Bytes> page_;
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

Task<> read_continuously(ModelKernel& kernel) {
  while (true) {
    co_await kernel.access_page();
    co_await sleep_for(Duration(generate_random() % 400'000));
  }
}

TEST_F(PageCacheTest, EveryKernelSeesEachWriteThroughALockServerFailure) {
  std::vector<std::pair<uint32_t, ModelKernel*>> kernels;
  for (const uint32_t node : {0, 0, 1}) {
    kernels.emplace_back(node, &create_kernel(node));
    cluster.spawn_client(node, read_continuously(*kernels.back().second));
  }
  for (char value = 1; value < 40; ++value) {
    if (value == 3) {
      cluster.kill_process({Role::kLockServer, cluster.get_coordinator()}, KillMode::kHost);
    }
    ASSERT_TRUE(write(value % 2, inode, 1, std::string(1, value)));
    for (const auto& [node, kernel] : kernels) {
      ASSERT_EQ(run(node, kernel->access_page())->at(1), static_cast<uint8_t>(value));
    }
  }
  EXPECT_GT(get_counter("fs.fills_admitted_during_invalidation"), 0U);
}

TEST_F(PageCacheTest, SoleHolderSeesWritesThroughItsOwnKernelInode) {
  inode = create_file(0, root, "local", std::string(2, '\0'));
  ModelKernel& kernel = create_kernel(0);
  cluster.spawn_client(0, read_continuously(kernel));
  const uint64_t release_count = get_counter("fs.page_lock_releases");
  for (uint8_t value = 1; value < 50; ++value) {
    simulator.run_for(value * 100us);
    ASSERT_TRUE(run(0, get_node(0).write(caller, inode, 1, {&value, 1}, {.kernel_inode_id = 1})));
    ASSERT_EQ(run(0, kernel.access_page())->at(1), value);
  }
  EXPECT_EQ(get_counter("fs.page_lock_releases"), release_count);
}

// A fill that waits for the write keeps asking for the page lock that the write needs.
TEST_F(PageCacheTest, WriteThatLosesThePageLockFinishesDespiteTheFillsThatItDelays) {
  ModelKernel& kernel = create_kernel(0);
  const auto write_remotely = [&]() -> Task<> {
    EXPECT_TRUE(co_await get_node(1).write(caller, inode, 0, as_byte_span("r")));
  };
  cluster.spawn_client(0, read_continuously(kernel));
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
  for (const uint32_t node : {0, 1}) {
    ModelKernel& kernel = create_kernel(node);
    kernel.drop_latency = node == 0 ? 100us : 2ms;
    cluster.spawn_client(node, read_continuously(kernel));
  }
  for (uint64_t size = 1; size <= 100; ++size) {
    simulator.run_for(size * 50us);
    AttributeChanges changes{.size = size};
    changes.file = {.kernel_inode_id = 1, .drops_own_pages = true};
    ASSERT_TRUE(run(0, run_with_timeout(get_node(0).set_attributes(caller, inode, changes), 1s)))
        << "size " << size;
  }
}

TEST_F(PageCacheTest, PagesAreDroppedBeforeABlockServerRestartFreesTheirLock) {
  expect_faults();
  ModelKernel& kernel = create_kernel(1);
  run(1, kernel.access_page());
  kernel.drop_latency = 60ms;
  cluster.kill_process({Role::kBlockServer});
  cluster.start_process({Role::kBlockServer});
  ASSERT_TRUE(write(0, inode, 0, "w"));
  EXPECT_FALSE(kernel.has_page());
}

}  // namespace
}  // namespace tandemfs
