#include "fs/reservation/orphan_table.h"

#include <utility>

#include "base/check.h"

namespace tandemfs {
namespace {

// Any transaction can move linked orphans, and its record must stay small.
constexpr size_t kMaxMovedPageCount = 4;

}  // namespace

OrphanTable::OrphanTable(const Superblock& superblock, uint32_t slot, std::vector<OrphanPage> pages,
                         std::vector<uint64_t> overflow_addresses, uint64_t linked_orphan_address)
    : table_address_(superblock.get_orphan_page_address(slot, 0)),
      max_slot_page_count_(superblock.get_orphan_table_page_count()),
      pages_(std::move(pages)),
      overflow_addresses_(std::move(overflow_addresses)),
      linked_orphan_address_(linked_orphan_address) {
  if (linked_orphan_address != 0) {
    unloaded_addresses_.push_back(linked_orphan_address);
  }
  for (size_t index = 0; index < pages_.size(); ++index) {
    orphan_count_ += pages_[index].items.size();
    if (pages_[index].items.size() < OrphanPage::kCapacity) {
      unfilled_pages_.insert(index);
    }
  }
}

bool OrphanTable::needs_growth() const {
  return get_unreferenced_capacity() < get_slot_capacity() / 2 && !has_max_capacity();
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

// The loaded orphans stand for the overflow pages that are missing, and have the same bound.
bool OrphanTable::may_load_orphan() const {
  return overflow_addresses_.size() * OrphanPage::kCapacity + loaded_orphans_.size() <
         kMaxOrphanOverflowPageCount * OrphanPage::kCapacity;
}

void OrphanTable::link_orphan(const Orphan& orphan, bool is_loaded) {
  const uint64_t link = std::exchange(linked_orphan_address_, orphan.address);
  if (is_loaded) {
    loaded_orphans_[orphan.address] = {orphan, link};
  } else if (link != 0 && link == get_unloaded_address()) {
    unloaded_addresses_.back() = orphan.address;
  } else {
    unloaded_addresses_.push_back(orphan.address);
  }
}

void OrphanTable::add_loaded_orphans(std::span<const LinkedOrphan> orphans) {
  CHECK(orphans.front().orphan.address == get_unloaded_address());
  unloaded_addresses_.pop_back();
  for (const LinkedOrphan& linked : orphans) {
    loaded_orphans_[linked.orphan.address] = linked;
  }
  if (const uint64_t link = orphans.back().link; link != 0 && !is_loaded(link)) {
    unloaded_addresses_.push_back(link);
  }
}

void OrphanTable::move_linked_orphans(size_t max_size, const PageWriter& write_page) {
  std::set<size_t> changed_indexes;
  while (is_loaded(linked_orphan_address_) && size() < max_size &&
         changed_indexes.size() < kMaxMovedPageCount) {
    const LinkedOrphan top = loaded_orphans_.extract(linked_orphan_address_).mapped();
    linked_orphan_address_ = top.link;
    const size_t index = insert_entry(top.orphan);
    moved_page_indexes_[top.orphan.address] = index;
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
