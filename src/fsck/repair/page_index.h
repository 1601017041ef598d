#pragma once

// Every live 4 KiB page, by the inode that it names as its owner. A freed page is always replaced
// by a marker, so these are the owner's pages even if nothing refers to them any more.

#include "format/directory_page.h"
#include "fsck/repair/space_rebuilder.h"

namespace tandemfs {

struct PageSummary {
  uint64_t owner_address = 0;
  uint64_t address = 0;
  uint64_t version = 0;
  PageType type{};
  bool is_leaf = false;  // Holds directory entries or extents.
  // Such a page may be from before a restore, so it never overrides an intact structure.
  bool is_stated_free = false;
  // Allocated, although no valid inode, extent node or xattr page refers to it.
  bool is_detached = false;
  // The remaining fields are those of a directory page.
  DirectoryRole role{};
  uint32_t owner_generation = 0;
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;
};

class PageIndex {
 public:
  Task<Status> load(SpaceRebuilder& space);

  // Sorted by owner, and then by address.
  std::span<const PageSummary> get_all_pages() const { return pages_; }
  std::span<const PageSummary> get_owned_pages(uint64_t owner_address) const;
  const PageSummary* find_page(uint64_t owner_address, uint64_t address, PageType type) const;

  // So that no later repair takes them for live pages.
  void free_unclaimed_pages(SpaceRebuilder& space) const;

 private:
  std::vector<PageSummary> pages_;
};

}  // namespace tandemfs
