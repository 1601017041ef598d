#pragma once

// The pages of one shard of the BlockCache, and their replacement by a segmented LRU. Most of what
// nodes write, such as their journals, is never used again, and must not displace what is.

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "block/storage/block_arena.h"

namespace tandemfs {

inline constexpr uint64_t kNoLogPosition = UINT64_MAX;

struct CachePage : boost::intrusive::list_base_hook<> {
  uint64_t offset = 0;
  AlignedBlock* data = nullptr;
  // The log's head before the first logged write since the page's last write-back began.
  uint64_t log_position = kNoLogPosition;
  SectorMask valid_sectors = 0;
  SectorMask dirty_sectors = 0;
  bool is_queued = false;  // For write-back, since it became dirty.
  bool is_being_written = false;
  bool is_reused = false;
  bool has_been_written = false;  // To the image, which therefore has space for it.

  bool is_clean() const { return dirty_sectors == 0 && !is_being_written; }
};

// Not thread-safe.
class CacheShard {
 public:
  CacheShard(BlockArena& arena, size_t capacity) : arena_(arena), capacity_(capacity) {}

  CachePage* find_page(uint64_t offset);
  // Adds an empty page if there is none. Returns null if no page can be evicted for it.
  CachePage* find_or_add_page(uint64_t offset);
  // Call it after each use or change of a page. A clean one becomes the last to be evicted.
  void touch_page(CachePage& page, bool is_reuse = false);
  void remove_page(CachePage& page);
  // Keeps the page from being evicted until the next touch_page.
  void unlink_page(CachePage& page);
  size_t get_capacity() const { return capacity_; }
  // The lowest CachePage::log_position.
  uint64_t find_first_log_position() const;

  // The page of a pinned offset, present or future, is not evicted.
  void pin_offset(uint64_t offset) { ++pin_counts_[offset]; }
  void unpin_offset(uint64_t offset);
  bool is_evictable(const CachePage& page) const {
    return page.is_clean() && !pin_counts_.contains(page.offset);
  }

 private:
  using PageList = boost::intrusive::list<CachePage>;

  PageList& get_clean_list(bool is_reused) { return is_reused ? reused_pages_ : new_pages_; }
  bool evict_page(PageList& list);

  BlockArena& arena_;
  const size_t capacity_;
  std::deque<CachePage> pages_;  // Grows to capacity_.
  std::vector<CachePage*> free_pages_;
  boost::unordered_flat_map<uint64_t, CachePage*> pages_by_offset_;
  boost::unordered_flat_map<uint64_t, uint32_t> pin_counts_;
  // The clean pages, least recently used first.
  PageList new_pages_;
  PageList reused_pages_;
};

}  // namespace tandemfs
