#include "fs/reservation/orphan_table.h"

#include <utility>

namespace tandemfs {

OrphanTable::OrphanTable(const Superblock& superblock, uint32_t slot, std::vector<OrphanPage> pages,
                         std::vector<uint64_t> overflow_addresses,
                         std::vector<Orphan> linked_orphans)
    : table_address_(superblock.get_orphan_page_address(slot, 0)),
      max_slot_page_count_(superblock.get_orphan_table_page_count()),
      pages_(std::move(pages)),
      overflow_addresses_(std::move(overflow_addresses)),
      linked_orphans_(std::move(linked_orphans)) {
  for (size_t index = 0; index < pages_.size(); ++index) {
    orphan_count_ += pages_[index].items.size();
    if (pages_[index].items.size() < OrphanPage::kCapacity) {
      unfilled_pages_.insert(index);
    }
  }
}

bool OrphanTable::needs_growth() const {
  return get_unreferenced_capacity() < get_slot_capacity() / 2 &&
         overflow_addresses_.size() < kMaxOrphanOverflowPageCount;
}

bool OrphanTable::can_shrink() const {
  return has_overflow_pages() && pages_.back().items.empty() &&
         get_unreferenced_capacity() >= get_slot_capacity() * 3 / 4 + OrphanPage::kCapacity;
}

size_t OrphanTable::insert_entry(const Orphan& orphan) {
  const size_t index = unfilled_pages_.empty() ? append_page() : *unfilled_pages_.begin();
  pages_[index].items.push_back(orphan);
  if (pages_[index].items.size() == OrphanPage::kCapacity) {
    unfilled_pages_.erase(index);
  }
  ++orphan_count_;
  return index;
}

size_t OrphanTable::add_orphan(const Orphan& orphan, const PageWriter& write_page) {
  const size_t index = insert_entry(orphan);
  store_page(index, write_page);
  return index;
}

// The linked orphans stand for the overflow pages that are missing, and have the same bound.
bool OrphanTable::may_link_orphan() const {
  return is_growth_blocked &&
         overflow_addresses_.size() * OrphanPage::kCapacity + linked_orphans_.size() <
             kMaxLinkedOrphanCount;
}

void OrphanTable::move_linked_orphans(size_t max_size, const PageWriter& write_page) {
  std::set<size_t> changed_indexes;
  for (; !linked_orphans_.empty() && size() < max_size; linked_orphans_.pop_back()) {
    const size_t index = insert_entry(linked_orphans_.back());
    moved_page_indexes_[linked_orphans_.back().address] = index;
    changed_indexes.insert(index);
  }
  for (const size_t index : changed_indexes) {
    store_page(index, write_page);
  }
}

std::optional<size_t> OrphanTable::find_page_index(const Orphan& orphan, size_t page_index) const {
  if (page_index != kLinkedPageIndex) {
    return page_index;
  }
  const auto moved = moved_page_indexes_.find(orphan.address);
  return moved != moved_page_indexes_.end() ? std::optional(moved->second) : std::nullopt;
}

void OrphanTable::remove_orphan(size_t page_index, const Orphan& orphan,
                                const PageWriter& write_page) {
  std::vector<Orphan>& orphans = pages_[page_index].items;
  orphans.erase(std::ranges::find(orphans, orphan));
  if (orphan.is_truncation == 0) {
    moved_page_indexes_.erase(orphan.address);
  }
  unfilled_pages_.insert(page_index);
  --orphan_count_;
  store_page(page_index, write_page);
}

void OrphanTable::add_overflow_page(uint64_t address, const PageWriter& write_page) {
  // Their images take at most 1/400 of the journal's ring.
  while (pages_.size() < max_slot_page_count_) {
    store_page(append_page(), write_page);
  }
  overflow_addresses_.push_back(address);
  const size_t index = append_page();
  pages_[index].overflow_address = std::exchange(pages_.front().overflow_address, address);
  store_page(index, write_page);
  store_page(0, write_page);
}

uint64_t OrphanTable::remove_overflow_page(const PageWriter& write_page) {
  const uint64_t address = overflow_addresses_.back();
  overflow_addresses_.pop_back();
  pages_.front().overflow_address = pages_.back().overflow_address;
  pages_.pop_back();
  unfilled_pages_.erase(pages_.size());
  write_page(address, encode_empty_page(PageType::kFreedInode));
  store_page(0, write_page);
  return address;
}

size_t OrphanTable::append_page() {
  unfilled_pages_.insert(pages_.size());
  pages_.emplace_back();
  return pages_.size() - 1;
}

void OrphanTable::store_page(size_t index, const PageWriter& write_page) const {
  const OrphanPage& page = pages_[index];
  if (index < max_slot_page_count_) {
    write_page(table_address_ + index * kSectorBytes, page.encode());
  } else {
    write_page(overflow_addresses_[index - max_slot_page_count_],
               OrphanOverflowPage{{page.overflow_address}, page.items}.encode());
  }
}

}  // namespace tandemfs
