#include "block/storage/cache_shard.h"

#include <algorithm>

namespace tandemfs {

CachePage* CacheShard::find_page(uint64_t offset) {
  const auto entry = pages_by_offset_.find(offset);
  return entry == pages_by_offset_.end() ? nullptr : entry->second;
}

CachePage* CacheShard::find_or_add_page(uint64_t offset) {
  if (CachePage* const page = find_page(offset)) {
    return page;
  }
  if (free_pages_.empty() && pages_.size() < capacity_) {
    free_pages_.push_back(&pages_.emplace_back(CachePage{.data = &arena_.allocate_block()}));
  }
  // New pages keep a third of the clean ones, so that they stay long enough to be reused.
  const bool evicts_reused = reused_pages_.size() > 2 * new_pages_.size();
  if (free_pages_.empty() && !evict_page(get_clean_list(evicts_reused)) &&
      !evict_page(get_clean_list(!evicts_reused))) {
    return nullptr;
  }
  CachePage* const page = free_pages_.back();
  free_pages_.pop_back();
  *page = {.offset = offset, .data = page->data};
  pages_by_offset_.emplace(offset, page);
  touch_page(*page);
  return page;
}

void CacheShard::touch_page(CachePage& page, bool is_reuse) {
  unlink_page(page);
  page.is_reused |= is_reuse;
  if (page.is_clean()) {
    get_clean_list(page.is_reused).push_back(page);
  }
}

void CacheShard::remove_page(CachePage& page) {
  unlink_page(page);
  page.log_position = kNoLogPosition;
  pages_by_offset_.erase(page.offset);
  free_pages_.push_back(&page);
}

uint64_t CacheShard::find_first_log_position() const {
  uint64_t position = kNoLogPosition;
  for (const CachePage& page : pages_) {
    position = std::min(position, page.log_position);
  }
  return position;
}

void CacheShard::unpin_offset(uint64_t offset) {
  if (const auto entry = pin_counts_.find(offset); --entry->second == 0) {
    pin_counts_.erase(entry);
  }
}

void CacheShard::unlink_page(CachePage& page) {
  if (page.is_linked()) {
    get_clean_list(page.is_reused).erase(PageList::s_iterator_to(page));
  }
}

bool CacheShard::evict_page(PageList& list) {
  const auto page = std::ranges::find_if(list, std::bind_front(&CacheShard::is_evictable, this));
  if (page == list.end()) {
    return false;
  }
  remove_page(*page);
  return true;
}

}  // namespace tandemfs
