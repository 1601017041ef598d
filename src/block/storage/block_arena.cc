#include "block/storage/block_arena.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace tandemfs {
namespace {

constexpr size_t kHugePageBlockCount = kHugePageBytes / kBlockBytes;
// The committed blocks exceed the allocated ones by at most this, and at most by a factor of 2.
constexpr size_t kMaxLeadBlockCount = 32 * kHugePageBlockCount;
constexpr size_t kStopCount = SIZE_MAX;

}  // namespace

HugePage::HugePage() {
  madvise(data(), size(), MADV_DONTNEED);  // The allocator may have used it with small pages.
  madvise(data(), size(), MADV_HUGEPAGE);
}

Result<std::unique_ptr<BlockArena>> BlockArena::create(size_t block_count) {
  const size_t byte_count = block_count * kBlockBytes;
  void* const memory =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    const int code = errno;
    return make_system_error(code, fmt::format("cannot allocate a cache of {} bytes", byte_count));
  }
  // Nearly every access is to a block that was not used recently, and so would miss the TLB.
  madvise(memory, byte_count, MADV_HUGEPAGE);
  return std::unique_ptr<BlockArena>(
      new BlockArena({static_cast<AlignedBlock*>(memory), block_count}));
}

BlockArena::BlockArena(std::span<AlignedBlock> blocks)
    : blocks_(blocks), thread_([this] { populate_pages(); }) {}

BlockArena::~BlockArena() {
  allocated_count_ = kStopCount;
  allocated_count_.notify_one();
  thread_.join();
  munmap(blocks_.data(), blocks_.size_bytes());
}

AlignedBlock& BlockArena::allocate_block() {
  const size_t index = allocated_count_++;
  CHECK(index < blocks_.size());
  if (index % kHugePageBlockCount == kHugePageBlockCount / 2) {
    allocated_count_.notify_one();
  }
  return blocks_[index];
}

void BlockArena::populate_pages() {
  prctl(PR_SET_NAME, "block-memory");
  for (size_t populated_count = 0; populated_count < blocks_.size();) {
    const size_t allocated_count = allocated_count_;
    if (allocated_count == kStopCount) {
      return;
    }
    if (populated_count >= allocated_count + std::min(allocated_count, kMaxLeadBlockCount)) {
      allocated_count_.wait(allocated_count);
      continue;
    }
    const size_t count = std::min(kHugePageBlockCount, blocks_.size() - populated_count);
    madvise(&blocks_[populated_count], count * kBlockBytes, MADV_POPULATE_WRITE);
    populated_count += count;
  }
}

}  // namespace tandemfs
