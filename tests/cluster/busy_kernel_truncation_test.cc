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

// A wait for the fault could deadlock, and only its end lets the kernel take the lower size.
TEST_F(BusyKernelTruncationTest, ReachesTheKernelAfterAWriteInAPageFault) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  start_slow_cluster();
  {
    const BlockedWrite write(local);
    ASSERT_EQ(ftruncate(remote.get(), kNewSize), 0);
    EXPECT_EQ(get_status(local).st_size, kNewSize);
  }
  EXPECT_TRUE(wait_until([&] { return get_kernel_size(local) == kNewSize; }));
}

}  // namespace
}  // namespace tandemfs
