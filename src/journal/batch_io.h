#pragma once

// Many small reads or writes as few large, concurrent requests.

#include <functional>

#include "block/block_device.h"

namespace tandemfs {

// Runs operation(0) to operation(count - 1), at most `concurrency` at once. Starts none after a
// failure, and returns the first error when those in progress have finished.
Task<Status> run_concurrently(size_t count, size_t concurrency,
                              std::function<Task<Status>(size_t index)> operation);

// Calls `visit` with the index and the content of each range, in no particular order. Ranges may
// overlap. Reads are merged if `ranges` is sorted by address.
Task<Status> read_ranges(BlockDevice& device, std::span<const DiskRange> ranges,
                         std::function<void(size_t index, ByteSpan content)> visit);

struct DiskWrite {
  uint64_t address = 0;
  uint64_t length = 0;  // Zeros pad `content` to this length.
  SharedBytes content;
};

// The write of a sealed image to its home address.
DiskWrite make_page_write(SharedBytes image);

// What a request of `length` bytes counts towards a burst. The minimum bounds the request count.
constexpr uint64_t get_burst_cost(uint64_t length) { return std::max(length, kBlockBytes); }

// Performs `writes`, which must not overlap, as volatile writes in no particular order, with about
// `burst_bytes` in flight.
Task<Status> write_ranges(BlockDevice& device, std::vector<DiskWrite> writes, uint64_t burst_bytes);

// For callers that do not share their connection with journal writes.
inline constexpr uint64_t kBulkBurstBytes = 2 * kMebibyte;

}  // namespace tandemfs
