#pragma once

// A slot allocator's inodes with no link. The slot has a fixed number of pages for them. Orphans
// that stay referenced could fill those and block every other unlink, so the table grows by
// overflow pages until half of the slot's capacity is left for the others, and shrinks again.

#include <functional>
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

class OrphanTable {
 public:
  // `pages` ends with the overflow pages, oldest first, which are at `overflow_addresses`.
  OrphanTable(const Superblock& superblock, uint32_t slot, std::vector<OrphanPage> pages,
              std::vector<uint64_t> overflow_addresses);

  size_t size() const { return orphan_count_; }
  const std::vector<OrphanPage>& get_pages() const { return pages_; }
  // The pages in the slot that have been written.
  size_t get_slot_page_count() const { return pages_.size() - overflow_addresses_.size(); }
  size_t get_slot_capacity() const { return max_slot_page_count_ * OrphanPage::kCapacity; }
  size_t get_capacity() const {
    return get_slot_capacity() + overflow_addresses_.size() * OrphanPage::kCapacity;
  }
  bool has_overflow_pages() const { return !overflow_addresses_.empty(); }

  bool needs_growth() const;
  bool can_shrink() const;

  // Returns the index of the orphan's page. Requires size() < get_capacity().
  size_t add_orphan(const Orphan& orphan, const PageWriter& write_page);
  void remove_orphan(size_t page_index, const Orphan& orphan, const PageWriter& write_page);
  void add_overflow_page(uint64_t address, const PageWriter& write_page);
  // Returns the page's address, which the caller frees. Requires can_shrink().
  uint64_t remove_overflow_page(const PageWriter& write_page);

  // The orphans that are waiting for a node to drop its references, or to rejoin.
  size_t referenced_count = 0;

 private:
  size_t get_unreferenced_capacity() const { return get_capacity() - referenced_count; }
  size_t append_page();
  void store_page(size_t index, const PageWriter& write_page) const;

  uint64_t table_address_;
  size_t max_slot_page_count_;
  std::vector<OrphanPage> pages_;
  std::vector<uint64_t> overflow_addresses_;
  std::set<size_t> unfilled_pages_;
  size_t orphan_count_ = 0;
};

}  // namespace tandemfs
