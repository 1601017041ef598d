#include "journal/batch_io.h"

#include <algorithm>

#include "format/page.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxMergedBytes = 256 * kKibibyte;
// Transferring this many unused bytes costs about as much as another request.
constexpr uint64_t kMaxReadGapBytes = 8 * kKibibyte;
constexpr size_t kReadConcurrency = 128;

struct WorkQueue {
  std::function<Task<Status>(size_t)> operation;
  size_t count = 0;
  size_t next_index = 0;
  Status status;
};

Task<> run_worker(WorkQueue& queue) {
  while (queue.status && queue.next_index < queue.count) {
    Status status = co_await queue.operation(queue.next_index++);
    if (queue.status) {
      queue.status = std::move(status);
    }
  }
}

struct MergedRead {
  uint64_t address = 0;
  uint64_t end_address = 0;
  size_t first_index = 0;
  size_t end_index = 0;
};

std::vector<MergedRead> merge_reads(std::span<const DiskRange> ranges) {
  std::vector<MergedRead> reads;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const uint64_t address = ranges[index].address;
    const uint64_t end_address = address + ranges[index].length;
    if (reads.empty() || address < reads.back().address ||
        address > reads.back().end_address + kMaxReadGapBytes ||
        end_address - reads.back().address > kMaxMergedBytes) {
      reads.push_back({.address = address, .first_index = index});
    }
    reads.back().end_address = std::max(reads.back().end_address, end_address);
    reads.back().end_index = index + 1;
  }
  return reads;
}

// Removes the adjacent writes at the front of `writes` and returns them.
std::span<const DiskWrite> take_adjacent_writes(std::span<const DiskWrite>& writes) {
  size_t count = 1;
  while (count < writes.size() &&
         writes[count].address == writes[count - 1].address + writes[count - 1].length &&
         writes[count].address - writes.front().address < kMaxMergedBytes) {
    ++count;
  }
  return std::exchange(writes, writes.subspan(count)).first(count);
}

uint64_t get_total_length(std::span<const DiskWrite> adjacent_writes) {
  const DiskWrite& last = adjacent_writes.back();
  return last.address + last.length - adjacent_writes.front().address;
}

Task<Status> write_adjacent(BlockDevice& device, std::span<const DiskWrite> writes) {
  const uint64_t address = writes.front().address;
  Bytes buffer;
  buffer.reserve(get_total_length(writes));
  for (const DiskWrite& write : writes) {
    append_bytes(buffer, *write.content);
    buffer.resize(write.address + write.length - address);
  }
  co_return co_await device.write(address, buffer, Durability::kVolatile);
}

}  // namespace

Task<Status> run_concurrently(size_t count, size_t concurrency,
                              std::function<Task<Status>(size_t)> operation) {
  WorkQueue queue{.operation = std::move(operation), .count = count};
  TaskScope workers;
  for (size_t index = 1; index < std::min(count, concurrency); ++index) {
    workers.spawn(run_worker(queue));
  }
  co_await run_worker(queue);
  co_await workers.join();
  co_return std::move(queue.status);
}

Task<Status> read_ranges(BlockDevice& device, std::span<const DiskRange> ranges,
                         std::function<void(size_t, ByteSpan)> visit) {
  const std::vector<MergedRead> reads = merge_reads(ranges);
  const auto read_merged = [&](size_t read_index) -> Task<Status> {
    const MergedRead& read = reads[read_index];
    const Bytes bytes = CO_TRY(co_await device.read(read.address, read.end_address - read.address));
    for (size_t index = read.first_index; index < read.end_index; ++index) {
      const DiskRange& range = ranges[index];
      visit(index, ByteSpan(bytes).subspan(range.address - read.address, range.length));
    }
    co_return Status();
  };
  co_return co_await run_concurrently(reads.size(), kReadConcurrency, read_merged);
}

DiskWrite make_page_write(SharedBytes image) {
  const PageHeader header = get_page_header(*image);
  return {header.address, get_page_bytes(header.type), std::move(image)};
}

Task<Status> write_ranges(BlockDevice& device, std::vector<DiskWrite> writes,
                          uint64_t burst_bytes) {
  std::ranges::sort(writes, {}, &DiskWrite::address);
  std::span<const DiskWrite> remaining = writes;
  std::vector<std::span<const DiskWrite>> burst;
  const auto write_request = [&](size_t index) { return write_adjacent(device, burst[index]); };
  while (!remaining.empty()) {
    burst.clear();
    for (uint64_t cost = 0; cost < burst_bytes && !remaining.empty();) {
      burst.push_back(take_adjacent_writes(remaining));
      cost += get_burst_cost(get_total_length(burst.back()));
    }
    CO_TRY(co_await run_concurrently(burst.size(), burst.size(), write_request));
  }
  co_return Status();
}

}  // namespace tandemfs
