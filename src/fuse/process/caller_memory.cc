#include "fuse/process/caller_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <atomic>
#include <boost/scope_exit.hpp>

#include "base/file_descriptor.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"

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

// Returns the file whose closing releases the lock, or an empty one if nothing may be copied.
FileDescriptor acquire_copy_lock(pid_t thread_id, std::span<const MemoryTransfer> transfers) {
  static const auto own_memfd =
      identify_file(FileDescriptor(memfd_create("tandemfs", MFD_CLOEXEC)).get(), "");
  const MemoryTransfer::LockFile& lock = *transfers.front().copy_lock;
  const FileDescriptor target(
      open(fmt::format("/proc/{}/fd/{}", thread_id, lock.descriptor).c_str(), O_PATH | O_CLOEXEC));
  // The caller can name any file, and opening a device has effects. All memfds have one device.
  const auto identity = identify_file(target.get(), "");
  if (!identity || !own_memfd || identity->first != own_memfd->first ||
      static_cast<uint32_t>(identity->second) != lock.inode_number) {
    return FileDescriptor();
  }
  FileDescriptor file(open(fmt::format("/proc/thread-self/fd/{}", target.get()).c_str(),
                           O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const auto [first, last] = std::ranges::minmax_element(transfers, {}, &MemoryTransfer::address);
  const struct flock range{
      .l_type = F_RDLCK,
      .l_whence = SEEK_SET,
      .l_start = static_cast<off_t>(first->address),
      .l_len = static_cast<off_t>(last->address - first->address + last->data.size())};
  const bool may_copy = fcntl(file.get(), F_OFD_SETLKW, &range) == 0 &&
                        (fcntl(file.get(), F_GET_SEALS) & F_SEAL_SEAL) == 0;
  return may_copy ? std::move(file) : FileDescriptor();
}

std::vector<MemoryTransfer> copy_memory(pid_t thread_id, std::vector<MemoryTransfer> transfers,
                                        const std::atomic<bool>& is_cancelled) {
  const bool needs_lock = transfers.front().copy_lock.has_value();
  const FileDescriptor lock =
      needs_lock ? acquire_copy_lock(thread_id, transfers) : FileDescriptor();
  // In this order, a caller that has found the lock free after the end of its call gets no copy.
  if ((needs_lock && !lock) || is_cancelled) {
    return transfers;
  }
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
  const auto is_cancelled = std::make_shared<std::atomic<bool>>();
  BOOST_SCOPE_EXIT_ALL(&) { *is_cancelled = true; };
  auto copy = [thread_id = thread_id_, transfers = std::move(transfers), is_cancelled]() mutable {
    return copy_memory(thread_id, std::move(transfers), *is_cancelled);
  };
  co_return std::move(
      *co_await run_blocking_call(helper_thread_slots, Instant::max(), std::move(copy)));
}

}  // namespace tandemfs
