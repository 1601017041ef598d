#include "fsck/repair/directory_trees.h"

#include "fsck/directory_check.h"

namespace tandemfs {
namespace {

// The first hash and the items of each page of one level.
using LevelContents = std::vector<std::pair<uint64_t, Bytes>>;

// Entries with equal hashes share a bucket. More than a page of them needs the hash key to create.
LevelContents pack_entries(std::span<const OwnedEntry> entries) {
  LevelContents contents(1);
  while (!entries.empty()) {
    std::vector<DirectoryEntry> group;
    for (const uint64_t hash = entries.front().hash; !entries.empty() && entries[0].hash == hash;) {
      group.push_back({hash, entries[0].inode_address, entries[0].type, entries[0].name});
      entries = entries.subspan(1);
    }
    const Bytes items = encode_entries(group);
    if (contents.back().second.size() + items.size() > DirectoryPage::kCapacity) {
      contents.emplace_back(group.front().hash, Bytes());
    }
    append_bytes(contents.back().second, items);
  }
  return contents;
}

LevelContents pack_children(std::span<const DirectoryChild> children) {
  LevelContents contents;
  while (!children.empty()) {
    const auto part = children.first(std::min(children.size(), kMaxDirectoryChildCount));
    contents.emplace_back(part.front().first_hash, encode_children(part));
    children = children.subspan(part.size());
  }
  return contents;
}

// By the address of each leaf whose hash range overlaps others, the highest version of those.
std::map<uint64_t, uint64_t> find_overlapping_leaves(std::vector<PageSummary> pages) {
  std::erase_if(pages, [](const PageSummary& page) { return !page.is_leaf; });
  std::ranges::sort(pages, {}, &PageSummary::first_hash);
  std::map<uint64_t, uint64_t> versions;
  for (auto page = pages.begin(); page != pages.end(); ++page) {
    for (auto other = page + 1; other != pages.end() && other->first_hash <= page->last_hash;
         ++other) {
      versions[page->address] = std::max(versions[page->address], other->version);
      versions[other->address] = std::max(versions[other->address], page->version);
    }
  }
  return versions;
}

}  // namespace

Task<Status> DirectoryTrees::claim_trees(std::span<const DirectoryRecord> directories) {
  for (const DirectoryRecord& directory : directories) {
    context_.options.on_progress("checking directory trees", trees_.size(), directories.size());
    DirectoryTree& tree = trees_.emplace_back(DirectoryTree{directory});
    CO_TRY(co_await walk_subtree(tree, {directory.root_address}));
    tree.is_broken |= std::ranges::any_of(list_owned_pages(tree), [this](const PageSummary& page) {
      return !page.is_stated_free && !space_.is_block_claimed(page.address);
    });
    if (!tree.is_broken) {
      tree.is_broken = CO_TRY(co_await has_other_schedule(tree));
    }
    if (tree.is_broken) {
      CO_TRY(co_await collect_surviving_pages(tree));
    }
  }
  co_return Status();
}

// An earlier version of the inode has an earlier schedule. A directory gets its first one only when
// it has several index pages.
Task<Result<bool>> DirectoryTrees::has_other_schedule(const DirectoryTree& tree) {
  if ((context_.superblock.required_features & kFeatureTimeSlices) == 0 ||
      (tree.slice_schedule.periods.empty() && tree.index_addresses.size() <= 1)) {
    co_return false;
  }
  for (const uint64_t address : tree.leaf_addresses) {
    const auto page = CO_TRY(co_await context_.read_valid_page<DirectoryPage>(address));
    for (const DirectoryEntry& entry :
         decode_entries(page).value_or(std::vector<DirectoryEntry>())) {
      if (entry.hash != hash_name(tree, entry.name) &&
          is_possible_name_hash(context_.superblock, entry.name, entry.hash)) {
        co_return true;
      }
    }
  }
  co_return false;
}

// A page is claimed at most once, so a cycle ends here.
Task<Status> DirectoryTrees::walk_subtree(DirectoryTree& tree, PageReference reference) {
  const PageSummary* page = pages_.find_page(tree.address, reference.address, PageType::kDirectory);
  if (page == nullptr) {
    tree.is_broken = true;
    co_return co_await salvage_entries(tree, reference);
  }
  if (page->owner_generation != tree.generation || page->role != reference.role ||
      page->first_hash != reference.first_hash || page->last_hash != reference.last_hash ||
      page->role == (page->is_leaf ? DirectoryRole::kIndex : DirectoryRole::kBucket) ||
      space_.claim_run({page->address, 1, ChunkKind::kPages}) != ClaimResult::kClaimed) {
    tree.is_broken = true;
    co_return Status();
  }
  (page->is_leaf ? tree.leaf_addresses : tree.index_addresses).push_back(page->address);
  if (page->is_leaf) {
    co_return Status();
  }
  const auto index_page = CO_TRY(co_await context_.read_valid_page<DirectoryPage>(page->address));
  const auto children = decode_children(index_page);
  if (!children || reference.depth >= kMaxDirectoryDepth) {
    tree.is_broken = true;
    co_return Status();
  }
  for (auto child = children->begin(); child != children->end(); ++child) {
    const auto next = std::next(child);
    CO_TRY(co_await walk_subtree(
        tree,
        {child->address, child->is_index != 0 ? DirectoryRole::kIndex : DirectoryRole::kBucket,
         child->first_hash, next == children->end() ? page->last_hash : next->first_hash - 1,
         reference.depth + 1}));
  }
  co_return Status();
}

// The keyed hash verifies a name wherever in the page it is found.
Task<Status> DirectoryTrees::salvage_entries(DirectoryTree& tree, PageReference reference) {
  if (!is_unit_address(context_.superblock, ChunkKind::kPages, reference.address)) {
    co_return Status();
  }
  const Bytes block = CO_TRY(co_await context_.device.read(reference.address, kBlockBytes));
  if (context_.extract_valid_image(block, reference.address)) {
    co_return Status();  // It has another owner.
  }
  std::vector<QuarantinedPage>& damaged_pages = context_.damaged_directory_pages;
  for (QuarantinedPage& page :
       std::ranges::equal_range(damaged_pages, reference.address, {}, &QuarantinedPage::address)) {
    page.directory_address = tree.address;
    page.directory_generation = tree.generation;
  }
  // All directories have one hash key, so it excludes neither a misdirected write of another's
  // page, nor an earlier use of the block that a replay has invalidated.
  Bytes restored_block = block;
  invert_page_checksum(restored_block);
  for (const ByteSpan candidate : {ByteSpan(block), ByteSpan(restored_block)}) {
    if (const auto image = extract_image(candidate, get_page_header(block).address,
                                         context_.superblock.volume_id)) {
      if (const auto page = DirectoryPage::decode(*image);
          !page || page->inode_address != tree.address) {
        co_return Status();
      }
    }
  }
  const DirectoryFields range{.first_hash = reference.first_hash, .last_hash = reference.last_hash};
  for (const DirectoryEntry& entry : find_verified_entries(context_.superblock, block)) {
    if (range.covers_hash(entry.hash) && is_valid_name(entry.name)) {
      tree.salvaged_entries.push_back({hash_name(tree, entry.name), std::string(entry.name), 0,
                                       entry.type, entry.inode_address});
    }
  }
  co_return Status();
}

std::vector<PageSummary> DirectoryTrees::list_owned_pages(const DirectoryTree& tree) const {
  std::vector<PageSummary> pages;
  std::ranges::copy_if(pages_.get_owned_pages(tree.address), std::back_inserter(pages),
                       [&](const PageSummary& page) {
                         return page.type == PageType::kDirectory &&
                                page.owner_generation == tree.generation;
                       });
  return pages;
}

Task<Status> DirectoryTrees::collect_surviving_pages(DirectoryTree& tree) {
  std::vector<PageSummary> pages = list_owned_pages(tree);
  const std::map<uint64_t, uint64_t> overlapping_versions = find_overlapping_leaves(pages);
  std::ranges::sort(pages, std::greater(), &PageSummary::version);
  tree.leaf_addresses.clear();
  tree.index_addresses.clear();
  for (const PageSummary& page : pages) {
    space_.claim_run({page.address, 1, ChunkKind::kPages});
    const auto overlap = overlapping_versions.find(page.address);
    if (overlap == overlapping_versions.end()) {
      (page.is_leaf ? tree.leaf_addresses : tree.index_addresses).push_back(page.address);
      continue;
    }
    tree.index_addresses.push_back(page.address);
    const auto leaf = CO_TRY(co_await context_.read_valid_page<DirectoryPage>(page.address));
    auto& entries =
        page.version > overlap->second ? tree.superseding_entries : tree.salvaged_entries;
    for (const DirectoryEntry& entry : decode_valid_entries(tree, leaf)) {
      entries.push_back({entry.hash, std::string(entry.name), 0, entry.type, entry.inode_address});
    }
  }
  co_return Status();
}

std::vector<DirectoryEntry> DirectoryTrees::decode_valid_entries(const DirectoryTree& tree,
                                                                 const DirectoryPage& page) const {
  std::vector<DirectoryEntry> entries;
  for (DirectoryEntry entry : decode_entries(page).value_or(entries)) {
    const uint64_t stored_hash = std::exchange(entry.hash, hash_name(tree, entry.name));
    if (is_valid_name(entry.name) &&
        (stored_hash == entry.hash ||
         ((tree.is_broken || tree.is_rebuilt) &&
          is_possible_name_hash(context_.superblock, entry.name, stored_hash)))) {
      entries.push_back(entry);
    }
  }
  sort_entries(entries);
  entries.erase(std::ranges::unique(entries, {}, &DirectoryEntry::name).begin(), entries.end());
  return entries;
}

Task<Result<std::vector<OwnedEntry>>> DirectoryTrees::read_entries(const DirectoryTree& tree) {
  std::vector<OwnedEntry> entries;
  for (uint32_t index = 0; index < tree.leaf_addresses.size(); ++index) {
    const auto page =
        CO_TRY(co_await context_.read_valid_page<DirectoryPage>(tree.leaf_addresses[index]));
    for (const DirectoryEntry& entry : decode_valid_entries(tree, page)) {
      entries.push_back(
          {entry.hash, std::string(entry.name), index, entry.type, entry.inode_address});
    }
  }
  const auto get_key = [](const OwnedEntry& entry) { return std::tie(entry.hash, entry.name); };
  std::ranges::sort(entries);
  entries.erase(std::ranges::unique(entries, {}, get_key).begin(), entries.end());
  co_return entries;
}

Result<std::vector<DirectoryChild>> DirectoryTrees::write_level(
    const DirectoryTree& tree, DirectoryRole role, std::span<std::pair<uint64_t, Bytes>> contents) {
  std::vector<DirectoryChild> children;
  const bool has_children = role == DirectoryRole::kIndex;
  for (size_t index = 0; index < contents.size(); ++index) {
    const DirectoryPage page{
        {.inode_address = tree.address,
         .inode_generation = tree.generation,
         .role = contents.size() == 1 ? DirectoryRole::kRoot : role,
         .has_children = has_children,
         .first_hash = contents[index].first,
         .last_hash = index + 1 < contents.size() ? contents[index + 1].first - 1 : kMaxNameHash},
        std::move(contents[index].second)};
    const uint64_t address = TRY(space_.allocate_unit(ChunkKind::kPages));
    context_.write_image(address, page.encode());
    children.push_back({page.first_hash, address, has_children});
  }
  return children;
}

bool DirectoryTrees::has_space_for_directory(uint64_t entry_count) const {
  // The inode, the partly filled pages, and the growth of the parent's tree.
  constexpr uint64_t kFixedBlockCount = 8;
  constexpr uint64_t kMinEntriesPerPage = 64;  // Including the index pages.
  return space_.has_free_blocks(kFixedBlockCount + entry_count / kMinEntriesPerPage);
}

// The pages are filled completely, so the new tree fits in the space of the old one.
Task<Status> DirectoryTrees::write_entries(DirectoryTree& tree, std::vector<OwnedEntry> entries) {
  for (auto* addresses : {&tree.leaf_addresses, &tree.index_addresses}) {
    for (const uint64_t address : std::exchange(*addresses, {})) {
      space_.free_page(address);
    }
  }
  std::ranges::sort(entries);
  LevelContents contents = pack_entries(std::exchange(entries, {}));
  for (DirectoryRole role = DirectoryRole::kBucket;; role = DirectoryRole::kIndex) {
    const auto children = CO_TRY(write_level(tree, role, contents));
    for (const DirectoryChild& child : children) {
      (child.is_index != 0 ? tree.index_addresses : tree.leaf_addresses).push_back(child.address);
    }
    if (children.size() == 1) {
      tree.root_address = children.front().address;
      break;
    }
    contents = pack_children(children);
  }
  tree.is_broken = false;
  tree.is_rebuilt = true;
  tree.has_changed = true;
  co_return co_await context_.edit_page<InodePage>(
      tree.address, [&](InodePage& inode) { inode.directory_root_address = tree.root_address; });
}

Task<Status> DirectoryTrees::filter_entries(DirectoryTree& tree,
                                            std::function<bool(const DirectoryEntry&)> is_kept) {
  for (const uint64_t address : tree.leaf_addresses) {
    auto page = CO_TRY(co_await context_.read_valid_page<DirectoryPage>(address));
    std::vector<DirectoryEntry> entries = decode_valid_entries(tree, page);
    std::erase_if(entries, std::not_fn(is_kept));
    if (Bytes items = encode_entries(entries); items.size() != page.items.size()) {
      page.items = std::move(items);
      context_.write_image(address, page.encode());
      tree.has_changed = true;
    }
  }
  co_return Status();
}

}  // namespace tandemfs
