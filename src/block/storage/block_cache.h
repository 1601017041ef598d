#pragma once

// The block server's write-back cache of an image, in blocks with valid bits for their sectors, so
// that no write needs a read.
//
// Invariants:
// - A valid sector has its latest content in the cache, and any other sector on the disk.
// - A block's shard is locked for each copy from or to it, together with the append to the log. So
//   readers see it whole, and the log and the cache agree on the order of its writes.
// - Only a batch locks several shards, in ascending order. It waits while it holds some, so there
//   are enough shards that waits are rare and form no convoy (journal/cache-lock-convoy.md).
// - No lock is held during disk I/O. A read pins its offsets, so that whatever is written meanwhile
//   is still cached when it merges. At most one write of a block is in flight, from a copy.

#include "block/storage/cache_shard.h"
#include "block/storage/log_writer.h"
#include "block/storage/written_areas.h"

namespace tandemfs {

inline constexpr uint64_t kMinCacheBytes = 16 * kMebibyte;
inline constexpr uint64_t kDefaultCacheBytes = kGibibyte;

// Thread-safe.
class BlockCache {
 public:
  // `capacity_bytes` includes the index. Memory is committed when it is first used.
  static Result<std::unique_ptr<BlockCache>> create(File& image, uint64_t capacity_bytes);

  // Returns false if the caller must use `read`.
  bool read_if_cached(uint64_t offset, std::span<uint8_t> output);
  // Writes a prefix of `data`, appends that to `log` unless it is null, and queues its
  // blocks for write-back. Returns its length, which is short if the cache or the log is full.
  size_t write_some(uint64_t offset, ByteSpan data, LogWriter* log);
  // The same for all of `batch` at once. Returns false, and writes nothing, if the cache or the log
  // is full. Fails with EINVAL if the batch can never fit in the cache.
  Result<bool> try_write_batch(const WriteBatch& batch, LogWriter* log);
  // Forgets whole blocks, even dirty ones, except those that are being written back.
  void release_blocks(uint64_t offset, uint64_t length);
  // Appends the cached sectors of a block to `log`, even to its reserve. Returns false if it is
  // full.
  bool try_log_block(uint64_t block_offset, LogWriter& log);

  // Empties the write-back queue, and returns its block offsets in ascending order. They cover each
  // write that was logged before this call, even if it had not returned.
  std::vector<uint64_t> take_queued_offsets() { return take_queue(/*locks_all_shards=*/true); }
  // The lowest CachePage::log_position, which the log's tail must not pass.
  uint64_t find_first_log_position();
  // Returns the ascending `block_offsets` together with the cached blocks that close short gaps
  // between them, and makes those dirty. The result must be passed to write_back.
  std::vector<uint64_t> add_gap_blocks(std::span<const uint64_t> block_offsets);
  uint64_t get_queued_count() const { return queued_count_; }
  // The queue's length as a fraction of the capacity, or 1 if a write has found the cache full
  // since the queue was taken.
  double get_queued_fraction() const;
  // The parts of `range`, one for each block, whose latest content the image may lack.
  std::vector<DiskRange> list_unwritten_blocks(DiskRange range);

  // The remaining functions wait for the disk.

  Status read(uint64_t offset, std::span<uint8_t> output);
  // See BlockDevice::read_uncached.
  Status read_uncached(uint64_t offset, std::span<uint8_t> output);
  // On success, the image has every earlier write to these blocks, but is not synced. A block whose
  // write fails is queued again and added to `failed_offsets`, and does not keep the others from
  // being written.
  Status write_back(std::span<const uint64_t> block_offsets,
                    std::vector<uint64_t>* failed_offsets = nullptr);
  // The same for all writes that have returned. That is too little for a checkpoint.
  Status write_back_all() { return write_back(take_queue(/*locks_all_shards=*/false)); }
  // Writes a prefix of `data` to the image, without logging or keeping it, and returns its length.
  Result<size_t> write_through_some(uint64_t offset, ByteSpan data);
  // Forgets the sectors of a range, even dirty ones.
  void invalidate_range(uint64_t offset, uint64_t length);

 private:
  struct alignas(64) Shard : CacheShard {
    Shard(BlockArena& arena, size_t capacity, std::atomic<bool>& has_queued_offsets)
        : CacheShard(arena, capacity), has_queued_offsets(has_queued_offsets) {}

    AdaptiveMutex mutex;  // Guards the shard.
    std::atomic<bool>& has_queued_offsets;
    std::vector<uint64_t> queued_offsets;
  };

  BlockCache(File& image, std::unique_ptr<BlockArena> arena, size_t shard_count);

  class ShardLocks;

  size_t get_shard_index(uint64_t block_offset) const;
  Shard& get_shard(uint64_t block_offset);
  // Calls `visit(shard, part)` for each part of a range within one block, with the shard locked,
  // until it returns false. Returns the length of the parts that it accepted.
  template <typename Visitor>
  uint64_t visit_blocks(uint64_t offset, uint64_t length, const Visitor& visit);
  CachePage* get_writable_page(Shard& shard, uint64_t block_offset);
  void queue_page(Shard& shard, CachePage& page);
  std::vector<uint64_t> take_queue(bool locks_all_shards);
  enum class ReadMode : uint8_t { kFillsCache, kUsesCache, kUsesUnwrittenBlocks };
  Status read_in_batches(uint64_t offset, std::span<uint8_t> output, ReadMode mode);
  Status read_batch(uint64_t offset, std::span<uint8_t> output, ReadMode mode);
  // Adds the blocks that another thread is writing to `busy_offsets`.
  Status write_blocks(std::span<const uint64_t> block_offsets, std::vector<uint64_t>& busy_offsets,
                      std::vector<uint64_t>* failed_offsets);

  File& image_;
  const std::unique_ptr<BlockArena> arena_;
  // One for each shard. They are contiguous, because each commit without a log reads them all. A
  // write sets its flag before it returns, but after its append to the log.
  std::vector<std::atomic<bool>> queue_flags_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::atomic<uint64_t> queued_count_ = 0;
  std::atomic<bool> is_exhausted_ = false;
  WrittenAreas written_areas_;
};

}  // namespace tandemfs
