// A truncation while a call on another node holds the file's i_rwsem.

#include "cluster/blocked_write.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

constexpr int kOldSize = 400 * kMebibyte;
constexpr int kNewSize = 300 * kMebibyte;

class BusyKernelTruncationTest : public FaultFixture {
 protected:
  // Each transaction of an allocation takes a flush.
  void start_slow_cluster() {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    terminate_process("block");
    start_daemon("block", {"block-server", get_image_path(), "--flush-latency=50ms"});
    remote = open_file(get_mount(1) / "file", O_RDWR | O_CREAT);
    ASSERT_EQ(ftruncate(remote.get(), kOldSize), 0);
    local = open_file(get_mount(0) / "file", O_RDWR);
  }

  void truncate_during_allocation(int mode) {
    start_slow_cluster();
    const std::jthread allocator(
        [&] { EXPECT_EQ(get_errno(fallocate(local.get(), mode, 0, 200 * kMebibyte)), 0); });
    ASSERT_TRUE(wait_until([&] { return get_status(remote).st_blocks > 0; }));
    ASSERT_EQ(ftruncate(remote.get(), kNewSize), 0);
    EXPECT_EQ(get_kernel_size(local), kNewSize);
  }

  FileDescriptor local;
  FileDescriptor remote;
};

TEST_F(BusyKernelTruncationTest, WaitsForAnAllocationThatKeepsTheSize) {
  truncate_during_allocation(FALLOC_FL_KEEP_SIZE);
}

TEST_F(BusyKernelTruncationTest, WaitsForAnAllocationWithinTheFile) {
  truncate_during_allocation(0);
}

// After the truncation, the allocation extends the file, and so waits for the other kernel.
TEST_F(BusyKernelTruncationTest, AllocationThatBecomesAnExtensionDoesNotDeadlock) {
  start_slow_cluster();
  std::jthread allocator(
      [&] { EXPECT_EQ(get_errno(fallocate(local.get(), 0, 0, 100 * kMebibyte)), 0); });
  ASSERT_TRUE(wait_until([&] { return get_status(remote).st_blocks > 0; }));
  ASSERT_EQ(ftruncate(remote.get(), kMebibyte), 0);
  allocator.join();
  EXPECT_TRUE(wait_until([&] { return get_kernel_size(local) == get_status(remote).st_size; }));
}

TEST_F(BusyKernelTruncationTest, WaitsForAWriteInAPageFault) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  start_slow_cluster();
  std::future<bool> has_new_size;
  {
    const BlockedWrite write(local);
    has_new_size = std::async(std::launch::async, [&] {
      EXPECT_EQ(ftruncate(remote.get(), kNewSize), 0);
      return get_kernel_size(local) == kNewSize;
    });
    has_new_size.wait_for(15s);
  }
  EXPECT_KNOWN_BUG(766, has_new_size.get());
}

}  // namespace
}  // namespace tandemfs
