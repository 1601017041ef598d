#include "block/storage/block_cache.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <thread>

#include "base/counter.h"
#include "base/file_descriptor.h"

namespace tandemfs {
namespace {

Counter omitted_sector_counter("block.storage.unchanged_sectors");
Counter full_cache_counter("block.storage.full_cache_waits");
Counter image_write_counter("block.storage.image_writes");
Counter image_byte_counter("block.storage.image_written_bytes");

constexpr size_t kShardCount = 64;
// A CachePage, and its entries in the hash table and the write-back queue.
constexpr uint64_t kIndexBytesPerPage = 96;
constexpr size_t kBatchBlockCount = 256;
constexpr uint64_t kBatchBytes = kBatchBlockCount * kBlockBytes;
// A longer read is of a large file or a journal, and would only displace metadata.
constexpr uint64_t kMaxCachedReadBytes = 128 * kKibibyte;
constexpr SectorMask kAllSectors = 0xff;
// Two threads rarely need the same block, so the second polls.
constexpr std::chrono::microseconds kBusyPollInterval(100);

// The part of a range that lies within one block.
struct BlockPart {
  uint64_t block_offset = 0;
  uint64_t offset_in_block = 0;
  uint64_t offset_in_range = 0;
  uint64_t length = 0;

  SectorMask get_sectors() const {
    return ((1U << (length / kSectorBytes)) - 1) << (offset_in_block / kSectorBytes);
  }
};

// Calls `visit(offset_in_block, length)` for each run of sectors.
template <typename Visitor>
void visit_sector_runs(SectorMask sectors, const Visitor& visit) {
  for (unsigned remaining = sectors; remaining != 0;) {
    const int first = std::countr_zero(remaining);
    const int count = std::countr_one(remaining >> first);
    visit(first * kSectorBytes, count * kSectorBytes);
    remaining &= ~0U << (first + count);
  }
}

void copy_sectors(SectorMask sectors, const AlignedBlock& source, AlignedBlock& target) {
  visit_sector_runs(sectors, [&](uint64_t offset, uint64_t length) {
    std::memcpy(&target[offset], &source[offset], length);
  });
}

void store_part(CachePage& page, const BlockPart& part, ByteSpan data) {
  std::memcpy(&(*page.data)[part.offset_in_block], &data[part.offset_in_range], part.length);
  page.valid_sectors |= part.get_sectors();
  page.dirty_sectors |= part.get_sectors();
}

// A directory page is rewritten whole for each change, and a journal record is sent again to make
// it durable. The sectors whose content the log already has are omitted.
bool log_changed_sectors(LogWriter& log, const CachePage& page, const BlockPart& part,
                         ByteSpan data) {
  const ByteSpan content = data.subspan(part.offset_in_range, part.length);
  SectorMask changed_sectors = part.get_sectors();
  for (uint64_t index = 0; index < part.length; index += kSectorBytes) {
    const uint64_t offset = part.offset_in_block + index;
    const SectorMask sector = 1U << (offset / kSectorBytes);
    if ((page.logged_sectors & sector) != 0 &&
        std::memcmp(&content[index], &(*page.data)[offset], kSectorBytes) == 0) {
      changed_sectors &= ~sector;
    }
  }
  if (changed_sectors != part.get_sectors()) {
    omitted_sector_counter.add(part.length / kSectorBytes - std::popcount(changed_sectors));
  }
  boost::container::static_vector<LogWriter::Record, kBlockBytes / kSectorBytes> records;
  visit_sector_runs(changed_sectors, [&](uint64_t offset, uint64_t length) {
    records.push_back(
        {part.block_offset + offset, content.subspan(offset - part.offset_in_block, length)});
  });
  return records.empty() || log.try_append({records.data(), records.size()});
}

// Extends the last write if the range continues it, on the disk and in memory.
void append_write(std::vector<RangeWrite>& writes, uint64_t offset, ByteSpan data) {
  if (!writes.empty()) {
    RangeWrite& last = writes.back();
    if (last.offset + last.data.size() == offset &&
        last.data.data() + last.data.size() == data.data()) {
      last.data = {last.data.data(), last.data.size() + data.size()};
      return;
    }
  }
  writes.push_back({offset, data});
}

}  // namespace

Result<std::unique_ptr<BlockCache>> BlockCache::create(File& image, uint64_t capacity_bytes) {
  const uint64_t page_count =
      round_down(capacity_bytes / (kBlockBytes + kIndexBytesPerPage), kShardCount);
  void* const memory = mmap(nullptr, page_count * kBlockBytes, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    const int code = errno;
    return make_system_error(code,
                             fmt::format("cannot allocate a cache of {} bytes", capacity_bytes));
  }
  return std::unique_ptr<BlockCache>(
      new BlockCache(image, {static_cast<AlignedBlock*>(memory), page_count}));
}

BlockCache::BlockCache(File& image, std::span<AlignedBlock> memory)
    : image_(image), memory_(memory) {
  const size_t page_count = memory.size() / kShardCount;
  for (size_t index = 0; index < kShardCount; ++index) {
    shards_.push_back(std::make_unique<Shard>(memory.subspan(index * page_count, page_count)));
  }
}

BlockCache::~BlockCache() { munmap(memory_.data(), memory_.size_bytes()); }

BlockCache::Shard& BlockCache::get_shard(uint64_t block_offset) {
  constexpr int kShift = 64 - std::countr_zero(kShardCount);
  return *shards_[(block_offset / kBlockBytes * 0x9e3779b97f4a7c15) >> kShift];
}

template <typename Visitor>
uint64_t BlockCache::visit_blocks(uint64_t offset, uint64_t length, const Visitor& visit) {
  uint64_t done = 0;
  while (done < length) {
    const uint64_t offset_in_block = (offset + done) % kBlockBytes;
    const BlockPart part{.block_offset = offset + done - offset_in_block,
                         .offset_in_block = offset_in_block,
                         .offset_in_range = done,
                         .length = std::min(length - done, kBlockBytes - offset_in_block)};
    Shard& shard = get_shard(part.block_offset);
    const std::lock_guard lock(shard.mutex);
    if (!visit(shard, part)) {
      break;
    }
    done += part.length;
  }
  return done;
}

bool BlockCache::read_if_cached(uint64_t offset, std::span<uint8_t> output) {
  const auto copy_part = [&](Shard& shard, const BlockPart& part) {
    CachePage* const page = shard.find_page(part.block_offset);
    if (page == nullptr || (part.get_sectors() & ~page->valid_sectors) != 0) {
      return false;
    }
    std::memcpy(&output[part.offset_in_range], &(*page->data)[part.offset_in_block], part.length);
    shard.touch_page(*page, /*is_reuse=*/true);
    return true;
  };
  return visit_blocks(offset, output.size(), copy_part) == output.size();
}

Status BlockCache::read(uint64_t offset, std::span<uint8_t> output) {
  const bool should_cache = output.size() <= kMaxCachedReadBytes;
  while (!output.empty()) {
    const uint64_t length = std::min(output.size(), kBatchBytes - offset % kBlockBytes);
    TRY(read_batch(offset, output.first(length), should_cache));
    offset += length;
    output = output.subspan(length);
  }
  return {};
}

Status BlockCache::read_batch(uint64_t offset, std::span<uint8_t> output, bool should_cache) {
  const uint64_t begin = round_down(offset, kBlockBytes);
  const uint64_t end = std::min(round_up(offset + output.size(), kBlockBytes),
                                round_down(image_.get_size(), kSectorBytes));
  AlignedBuffer buffer(end - begin);
  visit_blocks(begin, end - begin, [](Shard& shard, const BlockPart& part) {
    shard.pin_offset(part.block_offset);
    return true;
  });
  Status status = image_.read(begin, buffer.get_bytes());
  visit_blocks(begin, end - begin, [&](Shard& shard, const BlockPart& part) {
    shard.unpin_offset(part.block_offset);
    CachePage* const page = status && should_cache ? shard.find_or_add_page(part.block_offset)
                                                   : shard.find_page(part.block_offset);
    if (status && page != nullptr) {
      AlignedBlock& block = buffer.get_block(part.offset_in_range / kBlockBytes);
      copy_sectors(page->valid_sectors, *page->data, block);
      copy_sectors(part.get_sectors() & ~page->valid_sectors, block, *page->data);
      page->valid_sectors |= part.get_sectors();
    }
    return true;
  });
  if (status) {
    std::memcpy(output.data(), &buffer.get_bytes()[offset - begin], output.size());
  }
  return status;
}

CachePage* BlockCache::get_writable_page(Shard& shard, uint64_t block_offset) {
  CachePage* const page = shard.find_or_add_page(block_offset);
  if (page == nullptr) {
    full_cache_counter.add();
    is_exhausted_ = true;
  }
  return page;
}

size_t BlockCache::write_some(uint64_t offset, ByteSpan data, LogWriter* log) {
  return visit_blocks(offset, data.size(), [&](Shard& shard, const BlockPart& part) {
    CachePage* const page = get_writable_page(shard, part.block_offset);
    if (page == nullptr || (log != nullptr && !log_changed_sectors(*log, *page, part, data))) {
      return false;
    }
    const bool is_rewrite = (page->valid_sectors & part.get_sectors()) == kAllSectors;
    store_part(*page, part, data);
    page->logged_sectors = log != nullptr ? page->logged_sectors | part.get_sectors() : 0;
    queue_page(shard, *page);
    shard.touch_page(*page, is_rewrite);
    return true;
  });
}

bool BlockCache::try_log_block(uint64_t block_offset, LogWriter& log) {
  Shard& shard = get_shard(block_offset);
  const std::lock_guard lock(shard.mutex);
  const CachePage* const page = shard.find_page(block_offset);
  if (page == nullptr) {
    return true;
  }
  std::vector<LogWriter::Record> records;
  visit_sector_runs(page->valid_sectors, [&](uint64_t offset, uint64_t length) {
    records.push_back({block_offset + offset, ByteSpan(*page->data).subspan(offset, length)});
  });
  return log.try_append(records, /*may_use_reserve=*/true);
}

Result<size_t> BlockCache::write_through_some(uint64_t offset, ByteSpan data) {
  std::vector<uint64_t> block_offsets;
  const uint64_t max_length = std::min(data.size(), kBatchBytes - offset % kBlockBytes);
  const size_t length = visit_blocks(offset, max_length, [&](Shard& shard, const BlockPart& part) {
    CachePage* const page = get_writable_page(shard, part.block_offset);
    if (page == nullptr) {
      return false;
    }
    store_part(*page, part, data);
    page->logged_sectors &= ~part.get_sectors();
    shard.touch_page(*page);
    block_offsets.push_back(part.block_offset);
    return true;
  });
  TRY(write_back(block_offsets));
  return visit_blocks(offset, length, [](Shard& shard, const BlockPart& part) {
    if (CachePage* const page = shard.find_page(part.block_offset);
        page != nullptr && shard.is_evictable(*page)) {
      shard.remove_page(*page);
    }
    return true;
  });
}

void BlockCache::queue_page(Shard& shard, CachePage& page) {
  if (!std::exchange(page.is_queued, true)) {
    shard.queued_offsets.push_back(page.offset);
    queued_count_.fetch_add(1, std::memory_order_relaxed);
  }
}

std::vector<uint64_t> BlockCache::take_queued_offsets() {
  is_exhausted_ = false;
  std::vector<uint64_t> offsets;
  for (const auto& shard : shards_) {
    std::unique_lock lock(shard->mutex);
    const std::vector<uint64_t> shard_offsets = std::exchange(shard->queued_offsets, {});
    lock.unlock();
    offsets.insert(offsets.end(), shard_offsets.begin(), shard_offsets.end());
  }
  queued_count_ -= offsets.size();
  std::ranges::sort(offsets);
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  return offsets;
}

double BlockCache::get_queued_fraction() const {
  return is_exhausted_ ? 1 : double(queued_count_) / double(memory_.size());
}

Status BlockCache::write_back(std::span<const uint64_t> block_offsets,
                              std::vector<uint64_t>* failed_offsets) {
  Status status;
  for (size_t index = 0; index < block_offsets.size(); index += kBatchBlockCount) {
    const auto batch =
        block_offsets.subspan(index, std::min(kBatchBlockCount, block_offsets.size() - index));
    for (std::vector pending_offsets(batch.begin(), batch.end()); true;) {
      if (Status result =
              write_batch(std::exchange(pending_offsets, {}), pending_offsets, failed_offsets);
          !result) {
        status = std::move(result);
      }
      if (pending_offsets.empty()) {
        break;
      }
      std::this_thread::sleep_for(kBusyPollInterval);
    }
  }
  return status;
}

Status BlockCache::write_batch(std::span<const uint64_t> block_offsets,
                               std::vector<uint64_t>& busy_offsets,
                               std::vector<uint64_t>* failed_offsets) {
  AlignedBuffer buffer(block_offsets.size() * kBlockBytes);
  std::vector<CachePage*> pages;
  std::vector<RangeWrite> writes;
  for (const uint64_t block_offset : block_offsets) {
    Shard& shard = get_shard(block_offset);
    const std::lock_guard lock(shard.mutex);
    CachePage* const page = shard.find_page(block_offset);
    if (page == nullptr || page->is_clean()) {
      continue;
    }
    if (std::exchange(page->is_being_written, true)) {
      busy_offsets.push_back(block_offset);
      continue;
    }
    const ByteSpan copy = buffer.get_block(pages.size()) = *page->data;
    // Filesystems and disks are quicker with a whole block.
    visit_sector_runs(page->valid_sectors == kAllSectors ? kAllSectors : page->dirty_sectors,
                      [&](uint64_t offset, uint64_t length) {
                        append_write(writes, block_offset + offset, copy.subspan(offset, length));
                      });
    page->dirty_sectors = 0;
    page->is_queued = false;
    pages.push_back(page);
  }

  Status status = image_.write_ranges(writes);
  image_write_counter.add(writes.size());
  for (const RangeWrite& write : writes) {
    if (write.is_written) {
      image_byte_counter.add(write.data.size());
      continue;
    }
    visit_blocks(write.offset, write.data.size(), [&](Shard& shard, const BlockPart& part) {
      if (failed_offsets != nullptr) {
        failed_offsets->push_back(part.block_offset);
      }
      CachePage& page = *shard.find_page(part.block_offset);
      page.dirty_sectors |= part.get_sectors();
      queue_page(shard, page);
      return true;
    });
  }
  for (CachePage* const page : pages) {
    Shard& shard = get_shard(page->offset);
    const std::lock_guard lock(shard.mutex);
    page->is_being_written = false;
    shard.touch_page(*page);
  }
  return status;
}

void BlockCache::invalidate_range(uint64_t offset, uint64_t length) {
  const auto invalidate_part = [](Shard& shard, const BlockPart& part) {
    CachePage* const page = shard.find_page(part.block_offset);
    if (page == nullptr || page->is_being_written) {
      return page == nullptr;
    }
    page->valid_sectors &= ~part.get_sectors();
    page->dirty_sectors &= page->valid_sectors;
    page->logged_sectors &= page->valid_sectors;
    page->is_queued &= !page->is_clean();
    if (page->valid_sectors == 0) {
      shard.remove_page(*page);
    } else {
      shard.touch_page(*page);
    }
    return true;
  };
  uint64_t done = visit_blocks(offset, length, invalidate_part);
  while (done < length) {
    std::this_thread::sleep_for(kBusyPollInterval);
    done += visit_blocks(offset + done, length - done, invalidate_part);
  }
}

}  // namespace tandemfs
