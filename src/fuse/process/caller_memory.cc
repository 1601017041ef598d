#include "fuse/process/caller_memory.h"

#include <sys/uio.h>

#include "fuse/process/blocking_call.h"

namespace tandemfs {
namespace {

// Each kind of lease has 16 MiB, so that large files do not delay small ones.
constexpr uint64_t kSmallCapacityBytes = 256 * kKibibyte;
constexpr ptrdiff_t kSmallLeaseCount = 64;
constexpr ptrdiff_t kLargeLeaseCount = 8;
// Outlasts a recovery, during which the leases are not returned.
constexpr Duration kLeaseTimeout = std::chrono::seconds(10);

std::counting_semaphore<> small_lease_slots(kSmallLeaseCount);
std::counting_semaphore<> large_lease_slots(kLargeLeaseCount);
std::counting_semaphore<> helper_thread_slots(kSmallLeaseCount + kLargeLeaseCount);

std::vector<MemoryTransfer> copy_memory(pid_t thread_id, std::vector<MemoryTransfer> transfers) {
  for (MemoryTransfer& transfer : transfers) {
    const iovec local{transfer.data.data(), transfer.data.size()};
    const iovec remote{std::bit_cast<void*>(transfer.address), transfer.data.size()};
    const auto copy = transfer.is_write ? process_vm_writev : process_vm_readv;
    transfer.has_succeeded = copy(thread_id, &local, 1, &remote, 1, 0) == std::ssize(transfer.data);
  }
  return transfers;
}

}  // namespace

Task<std::unique_ptr<CallerMemory>> CallerMemory::acquire(pid_t thread_id, uint64_t byte_count) {
  const bool is_small = byte_count <= kSmallCapacityBytes;
  std::counting_semaphore<>& slots = is_small ? small_lease_slots : large_lease_slots;
  if (!co_await acquire_thread_slot(slots, get_time() + kLeaseTimeout)) {
    co_return nullptr;
  }
  co_return std::unique_ptr<CallerMemory>(
      new CallerMemory(thread_id, slots, is_small ? kSmallCapacityBytes : kMaxCapacityBytes));
}

// A timeout would let the helper write to the memory of a call that has returned.
Task<std::vector<MemoryTransfer>> CallerMemory::run_transfers(
    std::vector<MemoryTransfer> transfers) const {
  if (transfers.empty()) {
    co_return transfers;
  }
  auto copy = [thread_id = thread_id_, transfers = std::move(transfers)]() mutable {
    return copy_memory(thread_id, std::move(transfers));
  };
  co_return std::move(
      *co_await run_blocking_call(helper_thread_slots, Instant::max(), std::move(copy)));
}

}  // namespace tandemfs
