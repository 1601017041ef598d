#pragma once

// The memory of the BlockCache. It is committed as the cache grows, by a thread that stays ahead of
// the allocations: zeroing a huge page takes as long as a hundred writes, and a writer would do it
// with its locks held.

#include <thread>

#include "block/storage/file.h"

namespace tandemfs {

// A buffer for direct I/O that is used many times. A transfer pins one huge page in place of each
// small one, and the device gets one segment.
inline constexpr size_t kHugePageBytes = 2 * kMebibyte;
struct alignas(kHugePageBytes) HugePage : std::array<uint8_t, kHugePageBytes> {
  HugePage();  // Leaves the bytes uninitialized.
};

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
