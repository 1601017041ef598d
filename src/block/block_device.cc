#include "block/block_device.h"

namespace tandemfs {
namespace {

// The bytes of adjacent segments, or of the block of one segment with selected sectors.
struct ExpandedWrite {
  uint64_t offset = 0;
  Bytes data;
  SectorMask sectors = kAllSectors;
};

std::vector<ExpandedWrite> expand_batch(const WriteBatch& batch) {
  std::vector<ExpandedWrite> writes;
  for (const WriteSegment& segment : batch.segments) {
    // Zeros make a simulated disk expose any dependence on a released range.
    const SectorMask sectors = segment.sectors == kReleasedSectors ? kAllSectors : segment.sectors;
    if (writes.empty() || (writes.back().sectors & sectors) != kAllSectors ||
        writes.back().offset + writes.back().data.size() != segment.offset) {
      writes.push_back({.offset = segment.offset, .sectors = sectors});
    }
    ExpandedWrite& write = writes.back();
    write.data.resize(write.data.size() + segment.length);
    batch.visit_ranges(segment, [&](uint64_t offset, uint64_t, ByteSpan prefix) {
      std::ranges::copy(prefix, &write.data[offset - write.offset]);
    });
  }
  return writes;
}

Task<> run_expanded_write(BlockDevice& device, const ExpandedWrite& write, Durability durability,
                          Status& batch_status) {
  Task<Status> transfer =
      write.sectors == kAllSectors
          ? device.write(write.offset, write.data, durability)
          : device.write_sectors(write.offset, write.data, write.sectors, durability);
  if (Status status = co_await transfer; !status) {
    batch_status = std::move(status);
  }
}

Task<> run_posted_write(BlockDevice& device, PostedWrite& write) {
  write.handle_completion(co_await device.write_batch(write.batch, write.mode, Instant::min()));
}

}  // namespace

Task<Status> BlockDevice::write_batch(WriteBatch batch, BatchMode mode, Instant /*due_time*/) {
  const std::vector<ExpandedWrite> writes = expand_batch(batch);
  const Durability durability =
      mode == BatchMode::kDurable ? Durability::kDurable : Durability::kVolatile;
  Status status;
  TaskScope scope;
  for (const ExpandedWrite& write : writes) {
    scope.spawn(run_expanded_write(*this, write, durability, status));
  }
  co_await scope.join();
  co_return status;
}

Task<Status> BlockDevice::write_sectors(uint64_t offset, ByteSpan block, SectorMask sectors,
                                        Durability durability) {
  Bytes merged = CO_TRY(co_await read(offset, kBlockBytes));
  visit_sector_runs(sectors, [&](uint64_t offset_in_block, uint64_t length) {
    std::ranges::copy(block.subspan(offset_in_block, length), &merged[offset_in_block]);
  });
  co_return co_await write(offset, merged, durability);
}

void BlockDevice::post_write(PostedWrite& write) {
  write.tasks_.spawn(run_posted_write(*this, write));
}

Task<Result<bool>> BlockDevice::compare_and_write(uint64_t offset, ByteSpan expected,
                                                  ByteSpan replacement, Durability durability) {
  const Bytes content = CO_TRY(co_await read(offset, expected.size()));
  if (!std::ranges::equal(content, expected)) {
    co_return false;
  }
  CO_TRY(co_await write(offset, replacement, durability));
  co_return true;
}

}  // namespace tandemfs
