#include "fsck/repair/page_index.h"

#include "format/inode_pages.h"
#include "format/xattr_page.h"

namespace tandemfs {
namespace {

// A malformed page gets no owner.
PageSummary summarize_page(ByteSpan image) {
  const PageHeader header = get_page_header(image);
  PageSummary summary{.address = header.address, .version = header.version, .type = header.type};
  if (const auto page = DirectoryPage::decode(image); page && page->has_children <= 1) {
    summary.owner_address = page->inode_address;
    summary.is_leaf = page->has_children == 0;
    summary.role = page->role;
    summary.owner_generation = page->inode_generation;
    summary.first_hash = page->first_hash;
    summary.last_hash = page->last_hash;
  } else if (const auto node = ExtentNodePage::decode(image)) {
    summary.owner_address = node->inode_address;
    summary.is_leaf = node->depth == 0;
  } else if (const auto xattrs = XattrPage::decode(image)) {
    summary.owner_address = xattrs->inode_address;
  }
  return summary;
}

void collect_references(ByteSpan image, std::set<uint64_t>& addresses) {
  ExtentList children;
  if (const auto inode = InodePage::decode(image)) {
    addresses.insert({inode->xattr_address, inode->directory_root_address});
    if (inode->extent_depth > 0) {
      children = inode->items;
    }
  } else if (const auto node = ExtentNodePage::decode(image); node && node->depth > 0) {
    children = node->items;
  } else if (const auto xattrs = XattrPage::decode(image)) {
    addresses.insert(xattrs->next_address);
  }
  for (const Extent& child : children) {
    addresses.insert(child.address);
  }
}

}  // namespace

Task<Status> PageIndex::load(SpaceRebuilder& space) {
  std::set<uint64_t> referenced_addresses;
  const auto add_references = [&](uint64_t, ByteSpan,
                                  std::optional<ByteSpan> image) -> Task<Status> {
    if (image) {
      collect_references(*image, referenced_addresses);
    }
    co_return Status();
  };
  CO_TRY(co_await space.scan_units(ChunkKind::kInodes, "scanning references", add_references));
  const auto add_page = [&](uint64_t address, ByteSpan,
                            std::optional<ByteSpan> image) -> Task<Status> {
    if (image) {
      collect_references(*image, referenced_addresses);
      pages_.push_back(summarize_page(*image));
      pages_.back().is_stated_free = space.is_stated_free(address, ChunkKind::kPages);
    }
    co_return Status();
  };
  CO_TRY(co_await space.scan_units(ChunkKind::kPages, "scanning pages", add_page));
  for (PageSummary& page : pages_) {
    page.is_detached = !page.is_stated_free && !referenced_addresses.contains(page.address);
  }
  std::ranges::sort(pages_, {}, [](const PageSummary& page) {
    return std::pair(page.owner_address, page.address);
  });
  co_return Status();
}

std::span<const PageSummary> PageIndex::get_owned_pages(uint64_t owner_address) const {
  return std::ranges::equal_range(pages_, owner_address, {}, &PageSummary::owner_address);
}

const PageSummary* PageIndex::find_page(uint64_t owner_address, uint64_t address,
                                        PageType type) const {
  const auto pages = get_owned_pages(owner_address);
  const auto page = std::ranges::lower_bound(pages, address, {}, &PageSummary::address);
  return page != pages.end() && page->address == address && page->type == type ? &*page : nullptr;
}

void PageIndex::free_unclaimed_pages(SpaceRebuilder& space) const {
  for (const PageSummary& page : pages_) {
    if (!space.is_block_claimed(page.address)) {
      space.free_page(page.address);
    }
  }
}

}  // namespace tandemfs
