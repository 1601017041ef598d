#include "fs/allocation/backing_space.h"

#include "fs/allocation/context.h"

namespace tandemfs {
namespace {

// One request covers this much, and so serves many small writes.
constexpr uint64_t kAllocationBytes = kMebibyte;
// A request that has to allocate stalls the array's write-back. From these sizes of its
// reservations, a node therefore allocates ahead of them.
constexpr uint64_t kBusyDataBlockCount = 128;
constexpr uint64_t kBusyPageBytes = 32 * kKibibyte;
// If that fails, a write that is too short to be streamed allocates each of its blocks.
constexpr size_t kMaxSingleBlockCount = 32;

Task<Status> allocate_range(AllocationContext& session, DiskRange range) {
  const Status status = co_await session.device->allocate_range(range.address, range.length);
  if (status || status.error().code != ENOSPC) {
    co_return Status();
  }
  session.start_volume_discard();
  co_return status;
}

bool needs_backing(std::pair<uint64_t, uint64_t> backed_range, uint64_t address) {
  return address != 0 && (address < backed_range.first || address >= backed_range.second);
}

uint64_t get_chunk_end(const Superblock& superblock, uint64_t address) {
  return superblock.get_chunk_address(superblock.get_chunk_index(address) + 1);
}

Task<Status> allocate_backing_for_data(AllocationContext& session, BlockAddresses addresses,
                                       bool are_reserved) {
  std::pair<uint64_t, uint64_t> local_range;
  auto& range = are_reserved ? session.slot_allocator->backed_range : local_range;
  for (const uint64_t address : addresses) {
    if (needs_backing(range, address)) {
      const uint64_t chunk_end = get_chunk_end(session.superblock, address);
      if (are_reserved &&
          session.slot_allocator->get_available_unit_count(ChunkKind::kData) >=
              kBusyDataBlockCount &&
          co_await allocate_range(session, {address, chunk_end - address})) {
        range = {address, chunk_end};
        continue;
      }
      uint64_t end = std::min(address + kAllocationBytes, chunk_end);
      const Status status = co_await allocate_range(session, {address, end - address});
      if (!status) {
        if (addresses.size() > kMaxSingleBlockCount) {
          co_return status;
        }
        end = address + kBlockBytes;
        CO_TRY(co_await allocate_range(session, {address, kBlockBytes}));
      }
      range = {address, end};
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> allocate_backing_for_pages(AllocationContext& session, std::vector<DiskRange> ranges) {
  std::ranges::sort(ranges, {}, &DiskRange::address);
  for (size_t index = 0; index < ranges.size();) {
    const uint64_t start = ranges[index].address;
    uint64_t end = start;
    for (; index < ranges.size() && ranges[index].address < start + kAllocationBytes; ++index) {
      end = std::max(end, ranges[index].address + ranges[index].length);
    }
    const uint64_t ahead_end =
        std::min(round_up(end, kAllocationBytes), get_chunk_end(session.superblock, end - 1));
    if (end - start < kBusyPageBytes ||
        !co_await allocate_range(session, {start, ahead_end - start})) {
      CO_TRY(co_await allocate_range(session, {start, end - start}));
    }
  }
  co_return Status();
}

void require_backing_for_data(Transaction& transaction, std::span<const uint64_t> addresses,
                              bool are_reserved) {
  auto& session = transaction.get_session<AllocationContext>();
  if (!are_reserved ||
      std::ranges::any_of(addresses,
                          std::bind_front(needs_backing, session.slot_allocator->backed_range))) {
    transaction.run_before_commit(
        allocate_backing_for_data(session, {addresses.begin(), addresses.end()}, are_reserved));
  }
}

}  // namespace tandemfs
