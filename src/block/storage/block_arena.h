#pragma once

// The memory of the BlockCache. It is committed as the cache grows, by a thread that stays ahead of
// the allocations: zeroing a huge page takes as long as a hundred writes, and a writer would do it
// with its locks held.

#include <thread>

#include "block/storage/file.h"

namespace tandemfs {

// Thread-safe.
class BlockArena {
 public:
  static Result<std::unique_ptr<BlockArena>> create(size_t block_count);
  BlockArena(const BlockArena&) = delete;
  BlockArena& operator=(const BlockArena&) = delete;
  ~BlockArena();

  size_t get_block_count() const { return blocks_.size(); }
  // Call it at most get_block_count() times.
  AlignedBlock& allocate_block();

 private:
  explicit BlockArena(std::span<AlignedBlock> blocks);

  void populate_pages();

  const std::span<AlignedBlock> blocks_;
  std::atomic<size_t> allocated_count_ = 0;
  std::thread thread_;
};

}  // namespace tandemfs
