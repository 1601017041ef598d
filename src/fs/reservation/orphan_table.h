#pragma once

// A slot allocator's inodes with no link. The slot has a fixed number of pages for them. Orphans
// that stay referenced could fill those and block every other unlink, so the table grows by
// overflow pages until half of the slot's capacity is left for the others, and shrinks again.
//
// If the volume has no space for an overflow page, further orphans are linked through their inodes.
// That list is a stack, so no link ever changes. Its top moves into the next free entry of the
// table, and only then can that inode be freed.
//
// A linked orphan need not be in memory. Those that cannot be freed for a long time are linked
// without being loaded, so that only the volume's size limits their number.

#include <functional>
#include <map>
#include <set>

#include "format/space_pages.h"
#include "format/superblock.h"
#include "fs/types.h"

namespace tandemfs {

// Receives an unsealed image. A later image of an address replaces an earlier one.
using PageWriter = std::function<void(uint64_t address, Bytes image)>;

inline InodeId get_inode_id(const Orphan& orphan) {
  return {orphan.address / kSectorBytes, orphan.generation, orphan.is_directory != 0};
}

struct LinkedOrphan {
  Orphan orphan;
  uint64_t link = 0;  // InodeFields::get_orphan_link.
};

class OrphanTable {
 public:
  // Stands for the page index of a linked orphan. See find_page_index.
  static constexpr size_t kLinkedPageIndex = SIZE_MAX;

  // `pages` ends with the overflow pages, oldest first, which are at `overflow_addresses`.
  OrphanTable(const Superblock& superblock, uint32_t slot, std::vector<OrphanPage> pages,
              std::vector<uint64_t> overflow_addresses, uint64_t linked_orphan_address = 0);

  // Without the linked orphans.
  size_t size() const { return orphan_count_; }
  const std::vector<OrphanPage>& get_pages() const { return pages_; }
  // The pages in the slot that have been written.
  size_t get_slot_page_count() const { return pages_.size() - overflow_addresses_.size(); }
  size_t get_slot_capacity() const { return max_slot_page_count_ * OrphanPage::kCapacity; }
  size_t get_capacity() const {
    return get_slot_capacity() + overflow_addresses_.size() * OrphanPage::kCapacity;
  }
  bool has_overflow_pages() const { return !overflow_addresses_.empty(); }

  bool has_max_capacity() const {
    return overflow_addresses_.size() == kMaxOrphanOverflowPageCount;
  }

  bool needs_growth() const;
  bool can_shrink() const;

  // Returns the index of the orphan's page. Requires size() < get_capacity().
  size_t add_orphan(const Orphan& orphan, const PageWriter& write_page);
  void remove_orphan(size_t page_index, const Orphan& orphan, const PageWriter& write_page);
  void add_overflow_page(uint64_t address, const PageWriter& write_page);
  // Returns the page's address, which the caller frees. Requires can_shrink().
  uint64_t remove_overflow_page(const PageWriter& write_page);

  // FreeQueueFields::linked_orphan_address: the top of the stack.
  uint64_t get_linked_orphan_address() const { return linked_orphan_address_; }
  bool is_loaded(uint64_t linked_address) const { return loaded_orphans_.contains(linked_address); }
  // The newest linked orphan that is not loaded, or 0.
  uint64_t get_unloaded_address() const {
    return unloaded_addresses_.empty() ? 0 : unloaded_addresses_.back();
  }
  bool may_load_orphan() const;
  bool may_link_orphan() const { return is_growth_blocked && may_load_orphan(); }
  void link_orphan(const Orphan& orphan, bool is_loaded);
  // `orphans` follow the links from get_unloaded_address(), and none of them is loaded.
  void add_loaded_orphans(std::span<const LinkedOrphan> orphans);
  // Moves loaded orphans from the top of the stack into the table, until that has `max_size`
  // entries or a few pages have changed.
  void move_linked_orphans(size_t max_size, const PageWriter& write_page);
  // Resolves kLinkedPageIndex. Returns nullopt while the orphan is linked.
  std::optional<size_t> find_page_index(const Orphan& orphan, size_t page_index) const;

  // The latest attempt to add an overflow page has failed.
  bool is_growth_blocked = false;
  // The orphans that are waiting for a node to drop its references, or to rejoin.
  size_t referenced_count = 0;

 private:
  size_t get_unreferenced_capacity() const {
    return get_capacity() - std::min(get_capacity(), referenced_count);
  }
  size_t insert_entry(const Orphan& orphan);
  size_t append_page();
  void store_page(size_t index, const PageWriter& write_page) const;

  uint64_t table_address_;
  size_t max_slot_page_count_;
  std::vector<OrphanPage> pages_;
  std::vector<uint64_t> overflow_addresses_;
  std::set<size_t> unfilled_pages_;
  size_t orphan_count_ = 0;
  uint64_t linked_orphan_address_;
  std::map<uint64_t, LinkedOrphan> loaded_orphans_;  // By address.
  // The newest orphan of each part of the stack that is not loaded, from the bottom.
  std::vector<uint64_t> unloaded_addresses_;
  std::map<uint64_t, size_t> moved_page_indexes_;  // Of formerly linked orphans, by address.
};

}  // namespace tandemfs
