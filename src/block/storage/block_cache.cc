#include "block/storage/block_cache.h"

#include <algorithm>
#include <bitset>
#include <boost/container/small_vector.hpp>
#include <set>
#include <thread>

#include "base/counter.h"
#include "base/injected_delay.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

Counter full_cache_counter("block.storage.full_cache_waits");
Counter released_block_counter("block.storage.released_dirty_blocks");
Counter image_write_counter("block.storage.image_writes");
Counter gap_block_counter("block.storage.gap_blocks");
Counter image_byte_counter("block.storage.image_written_bytes");

// Smaller shards would fill unevenly, and one full shard stops all writes to it.
constexpr size_t kShardPageCount = 128;
constexpr size_t kMinShardCount = 60;
constexpr size_t kMaxShardCount = 2048;
// A CachePage, and its entries in the hash table and the write-back queue.
constexpr uint64_t kIndexBytesPerPage = 96;
constexpr size_t kBatchBlockCount = 256;
constexpr uint64_t kBatchBytes = kBatchBlockCount * kBlockBytes;
// A longer read is of a large file or a journal, and would only displace metadata.
constexpr uint64_t kMaxCachedReadBytes = 128 * kKibibyte;
// A separate write costs the disk about as much time as 6 to 12 more blocks in one write do. See
// journal/large-directories.md.
constexpr uint64_t kMaxGapBytes = 4 * kBlockBytes;
// Two threads rarely need the same block, so the second polls.
constexpr std::chrono::microseconds kBusyPollInterval(100);

// The part of a range that lies within one block.
struct BlockPart {
  uint64_t block_offset = 0;
  uint64_t offset_in_block = 0;
  uint64_t offset_in_range = 0;
  uint64_t length = 0;

  SectorMask get_sectors() const {
    return get_sector_mask(offset_in_block, offset_in_block + length);
  }
};

// Returns the part of the range at `offset` that starts `done` bytes into it.
BlockPart get_block_part(uint64_t offset, uint64_t length, uint64_t done) {
  const uint64_t offset_in_block = (offset + done) % kBlockBytes;
  return {.block_offset = offset + done - offset_in_block,
          .offset_in_block = offset_in_block,
          .offset_in_range = done,
          .length = std::min(length - done, kBlockBytes - offset_in_block)};
}

bool is_unwritten(const CachePage* page) { return page != nullptr && !page->is_clean(); }

// A part of a batch, which gets `prefix` and then zeros.
struct BatchPart : BlockPart {
  ByteSpan prefix;
  size_t shard_index = 0;
  CachePage* page = nullptr;
};

using BatchParts = boost::container::small_vector<BatchPart, 16>;

BatchParts split_batch(const WriteBatch& batch) {
  BatchParts parts;
  for (const WriteSegment& segment : batch.segments) {
    batch.visit_ranges(segment, [&](uint64_t offset, uint64_t length, ByteSpan rest) {
      for (uint64_t done = 0; done < length; done += parts.back().length) {
        const BlockPart part = get_block_part(offset, length, done);
        parts.push_back({part, rest.first(std::min(part.length, rest.size()))});
        rest = rest.subspan(parts.back().prefix.size());
      }
    });
  }
  return parts;
}

size_t count_blocks_in_shard(const BatchParts& parts, size_t shard_index) {
  std::set<uint64_t> block_offsets;
  for (const BatchPart& part : parts) {
    if (part.shard_index == shard_index) {
      block_offsets.insert(part.block_offset);
    }
  }
  return block_offsets.size();
}

void copy_sectors(SectorMask sectors, const AlignedBlock& source, AlignedBlock& target) {
  visit_sector_runs(sectors, [&](uint64_t offset, uint64_t length) {
    std::memcpy(&target[offset], &source[offset], length);
  });
}

// Call it with the shards locked, before the append.
uint64_t get_log_position(const LogWriter* log) {
  return log != nullptr ? log->get_head_position() : kNoLogPosition;
}

// `part` gets `prefix` and then zeros.
void store_part(CachePage& page, const BlockPart& part, ByteSpan prefix, uint64_t log_position) {
  inject_delay();
  page.log_position = std::min(page.log_position, log_position);
  uint8_t* const output = &(*page.data)[part.offset_in_block];
  std::fill(std::ranges::copy(prefix, output).out, output + part.length, 0);
  page.valid_sectors |= part.get_sectors();
  page.dirty_sectors |= part.get_sectors();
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
  const uint64_t page_count = capacity_bytes / (kBlockBytes + kIndexBytesPerPage);
  const size_t shard_count =
      std::clamp(page_count / kShardPageCount, kMinShardCount, kMaxShardCount);
  return std::unique_ptr<BlockCache>(new BlockCache(
      image, TRY(BlockArena::create(round_down(page_count, shard_count))), shard_count));
}

BlockCache::BlockCache(File& image, std::unique_ptr<BlockArena> arena, size_t shard_count)
    : image_(image), arena_(std::move(arena)), queue_flags_(shard_count) {
  for (std::atomic<bool>& flag : queue_flags_) {
    shards_.push_back(
        std::make_unique<Shard>(*arena_, arena_->get_block_count() / shard_count, flag));
  }
}

// Locks the shards of a batch.
class BlockCache::ShardLocks {
 public:
  ShardLocks(BlockCache& cache, const BatchParts& parts) : cache_(cache) {
    for (const BatchPart& part : parts) {
      indexes_.push_back(part.shard_index);
      __builtin_prefetch(&cache_.shards_[part.shard_index]->mutex, /*rw=*/1);
    }
    std::ranges::sort(indexes_);
    indexes_.erase(std::ranges::unique(indexes_).begin(), indexes_.end());
    for (const size_t index : indexes_) {
      cache_.shards_[index]->mutex.lock();
    }
  }
  ShardLocks(const ShardLocks&) = delete;
  ShardLocks& operator=(const ShardLocks&) = delete;
  ~ShardLocks() {
    for (const size_t index : indexes_) {
      cache_.shards_[index]->mutex.unlock();
    }
  }

 private:
  BlockCache& cache_;
  boost::container::small_vector<size_t, BatchParts::static_capacity> indexes_;
};

size_t BlockCache::get_shard_index(uint64_t block_offset) const {
  return ((block_offset / kBlockBytes * 0x9e3779b97f4a7c15) >> 32) * shards_.size() >> 32;
}

BlockCache::Shard& BlockCache::get_shard(uint64_t block_offset) {
  return *shards_[get_shard_index(block_offset)];
}

template <typename Visitor>
uint64_t BlockCache::visit_blocks(uint64_t offset, uint64_t length, const Visitor& visit) {
  uint64_t done = 0;
  while (done < length) {
    const BlockPart part = get_block_part(offset, length, done);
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
  return read_in_batches(
      offset, output,
      output.size() <= kMaxCachedReadBytes ? ReadMode::kFillsCache : ReadMode::kUsesCache);
}

Status BlockCache::read_uncached(uint64_t offset, std::span<uint8_t> output) {
  return read_in_batches(offset, output, ReadMode::kUsesUnwrittenBlocks);
}

Status BlockCache::read_in_batches(uint64_t offset, std::span<uint8_t> output, ReadMode mode) {
  while (!output.empty()) {
    const uint64_t length = std::min(output.size(), kBatchBytes - offset % kBlockBytes);
    TRY(read_batch(offset, output.first(length), mode));
    offset += length;
    output = output.subspan(length);
  }
  return {};
}

Status BlockCache::read_batch(uint64_t offset, std::span<uint8_t> output, ReadMode mode) {
  const uint64_t begin = round_down(offset, kBlockBytes);
  const uint64_t end = std::min(round_up(offset + output.size(), kBlockBytes),
                                round_down(image_.get_size(), kSectorBytes));
  AlignedBuffer buffer(end - begin);
  // A block that is unwritten at the start may be clean before the read of the image has ended.
  std::bitset<kBatchBlockCount> uses_cache;
  const auto update_use = [&](Shard& shard, const BlockPart& part) {
    auto is_used = uses_cache[part.offset_in_range / kBlockBytes];
    is_used = is_used || mode != ReadMode::kUsesUnwrittenBlocks ||
              is_unwritten(shard.find_page(part.block_offset));
    return static_cast<bool>(is_used);
  };
  visit_blocks(begin, end - begin, [&](Shard& shard, const BlockPart& part) {
    shard.pin_offset(part.block_offset);
    update_use(shard, part);
    return true;
  });
  Status status = image_.read(begin, buffer.get_bytes());
  visit_blocks(begin, end - begin, [&](Shard& shard, const BlockPart& part) {
    shard.unpin_offset(part.block_offset);
    CachePage* const page = status && mode == ReadMode::kFillsCache
                                ? shard.find_or_add_page(part.block_offset)
                                : shard.find_page(part.block_offset);
    if (status && page != nullptr && update_use(shard, part)) {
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
    const LogWriter::Record record{offset + part.offset_in_range,
                                   data.subspan(part.offset_in_range, part.length)};
    const uint64_t log_position = get_log_position(log);
    if (page == nullptr || (log != nullptr && !log->try_append({&record, 1}))) {
      return false;
    }
    const bool is_rewrite = page->valid_sectors == kAllSectors && part.length == kBlockBytes;
    store_part(*page, part, record.data, log_position);
    queue_page(shard, *page);
    shard.touch_page(*page, is_rewrite);
    return true;
  });
}

Result<bool> BlockCache::try_write_batch(const WriteBatch& batch, LogWriter* log) {
  BatchParts parts = split_batch(batch);
  for (BatchPart& part : parts) {
    part.shard_index = get_shard_index(part.block_offset);
  }
  const ShardLocks locks(*this, parts);
  const auto missing = std::ranges::find_if(parts, [&](BatchPart& part) {
    Shard& shard = *shards_[part.shard_index];
    part.page = get_writable_page(shard, part.block_offset);
    if (part.page != nullptr) {
      shard.unlink_page(*part.page);
    }
    return part.page == nullptr;
  });
  const uint64_t log_position = get_log_position(log);
  const bool is_accepted =
      missing == parts.end() && (log == nullptr || log->try_append_batch(batch));
  for (const BatchPart& part : std::ranges::subrange(parts.begin(), missing)) {
    Shard& shard = *shards_[part.shard_index];
    // Journals fill a block in several writes, which are no reuse.
    const bool is_rewrite = (part.page->valid_sectors & part.get_sectors()) != 0;
    if (is_accepted) {
      store_part(*part.page, part, part.prefix, log_position);
      queue_page(shard, *part.page);
    }
    shard.touch_page(*part.page, is_rewrite);
  }
  if (missing != parts.end() && count_blocks_in_shard(parts, missing->shard_index) >
                                    shards_[missing->shard_index]->get_capacity()) {
    return make_error(EINVAL, "the batch has more blocks than a shard of the cache");
  }
  return is_accepted;
}

void BlockCache::release_blocks(uint64_t offset, uint64_t length) {
  uint64_t dirty_count = 0;
  visit_blocks(offset, length, [&](Shard& shard, const BlockPart& part) {
    CachePage* const page = shard.find_page(part.block_offset);
    if (page != nullptr && !page->is_being_written) {
      dirty_count += page->is_clean() ? 0 : 1;
      shard.remove_page(*page);
    }
    return true;
  });
  released_block_counter.add(dirty_count);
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
    store_part(*page, part, data.subspan(part.offset_in_range, part.length), kNoLogPosition);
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
    if (shard.queued_offsets.empty()) {
      shard.has_queued_offsets = true;
    }
    shard.queued_offsets.push_back(page.offset);
    written_areas_.insert(page.offset);
    queued_count_.fetch_add(1, std::memory_order_relaxed);
  }
}

std::vector<DiskRange> BlockCache::list_unwritten_blocks(DiskRange range) {
  std::vector<DiskRange> blocks;
  const uint64_t end = range.address + range.length;
  for (uint64_t offset = range.address; offset < end;) {
    const uint64_t area_end = std::min(end, round_up(offset + 1, WrittenAreas::kAreaBytes));
    if (written_areas_.contains(offset)) {
      visit_blocks(offset, area_end - offset, [&](Shard& shard, const BlockPart& part) {
        if (is_unwritten(shard.find_page(part.block_offset))) {
          blocks.push_back({offset + part.offset_in_range, part.length});
        }
        return true;
      });
    }
    offset = area_end;
  }
  return blocks;
}

uint64_t BlockCache::find_first_log_position() {
  uint64_t position = kNoLogPosition;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    const std::lock_guard lock(shard->mutex);
    position = std::min(position, shard->find_first_log_position());
  }
  return position;
}

std::vector<uint64_t> BlockCache::take_queue(bool locks_all_shards) {
  is_exhausted_ = false;
  std::vector<uint64_t> offsets;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if ((!locks_all_shards || is_bug_planted(PlantedBug::kSkipLockedCacheShard)) &&
        !queue_flags_[index]) {
      continue;
    }
    Shard* const shard = shards_[index].get();
    const std::lock_guard lock(shard->mutex);
    shard->has_queued_offsets = false;
    // Released blocks would distort the pace of a sweep.
    std::ranges::copy_if(shard->queued_offsets, std::back_inserter(offsets),
                         [&](uint64_t offset) { return shard->find_page(offset) != nullptr; });
    queued_count_ -= shard->queued_offsets.size();
    shard->queued_offsets.clear();
  }
  std::ranges::sort(offsets);
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  return offsets;
}

std::vector<uint64_t> BlockCache::add_gap_blocks(std::span<const uint64_t> block_offsets) {
  const auto is_rewritable = [](Shard& shard, const BlockPart& part) {
    const CachePage* const page = shard.find_page(part.block_offset);
    return page != nullptr && page->has_been_written && page->valid_sectors == kAllSectors;
  };
  std::vector<uint64_t> offsets;
  const auto add_block = [&](Shard& shard, const BlockPart& part) {
    if (!is_rewritable(shard, part)) {
      return false;
    }
    CachePage& page = *shard.find_page(part.block_offset);
    page.dirty_sectors = kAllSectors;
    shard.touch_page(page);
    offsets.push_back(part.block_offset);
    return true;
  };
  for (const uint64_t offset : block_offsets) {
    const uint64_t gap_offset = offsets.empty() ? offset : offsets.back() + kBlockBytes;
    const uint64_t gap_bytes = offset - gap_offset;
    if (gap_bytes <= kMaxGapBytes &&
        visit_blocks(gap_offset, gap_bytes, is_rewritable) == gap_bytes) {
      visit_blocks(gap_offset, gap_bytes, add_block);
    }
    offsets.push_back(offset);
  }
  gap_block_counter.add(offsets.size() - block_offsets.size());
  return offsets;
}

double BlockCache::get_queued_fraction() const {
  return is_exhausted_ ? 1 : double(queued_count_) / double(arena_->get_block_count());
}

Status BlockCache::write_back(std::span<const uint64_t> block_offsets,
                              std::vector<uint64_t>* failed_offsets) {
  Status status;
  for (size_t index = 0; index < block_offsets.size(); index += kBatchBlockCount) {
    const auto batch =
        block_offsets.subspan(index, std::min(kBatchBlockCount, block_offsets.size() - index));
    for (std::vector pending_offsets(batch.begin(), batch.end()); true;) {
      if (Status result =
              write_blocks(std::exchange(pending_offsets, {}), pending_offsets, failed_offsets);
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

Status BlockCache::write_blocks(std::span<const uint64_t> block_offsets,
                                std::vector<uint64_t>& busy_offsets,
                                std::vector<uint64_t>* failed_offsets) {
  static_assert(kBatchBytes <= sizeof(HugePage));
  // A File may call another cache, so the buffer is not shared while it is in use.
  thread_local std::unique_ptr<HugePage> spare_buffer;
  auto buffer = spare_buffer ? std::move(spare_buffer) : std::make_unique<HugePage>();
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
    const std::span copy = std::span(*buffer).subspan(pages.size() * kBlockBytes, kBlockBytes);
    std::ranges::copy(*page->data, copy.begin());
    // Filesystems and disks are quicker with a whole block.
    visit_sector_runs(page->valid_sectors == kAllSectors ? kAllSectors : page->dirty_sectors,
                      [&](uint64_t offset, uint64_t length) {
                        append_write(writes, block_offset + offset, copy.subspan(offset, length));
                      });
    page->dirty_sectors = 0;
    page->log_position = kNoLogPosition;
    page->is_queued = false;
    pages.push_back(page);
  }

  inject_delay();
  Status status = image_.write_ranges(writes);
  spare_buffer = std::move(buffer);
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
    page->has_been_written = status.has_value();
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
    if (page->is_clean()) {
      page->is_queued = false;
      page->log_position = kNoLogPosition;
    }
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
