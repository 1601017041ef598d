#include "fsck/repair/file_repair.h"

#include <sys/stat.h>

#include "format/page_address.h"
#include "format/xattr_page.h"
#include "fsck/data_reader.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMinExtentsPerNode = 64;  // Including the index nodes.
// For rebuilt directories and lost+found.
constexpr uint64_t kMetadataBlockCount = 64;

auto find_addresses(const std::set<uint64_t>& addresses, const Extent& extent) {
  const auto first = addresses.lower_bound(extent.address);
  const uint64_t length = std::min(extent.block_count * kBlockBytes, UINT64_MAX - extent.address);
  return std::ranges::subrange(first, addresses.lower_bound(extent.address + length));
}

bool is_verifiable(const Superblock& superblock, const Extent& extent) {
  return is_valid_run(superblock, {extent.address, extent.block_count, ChunkKind::kData}) &&
         extent.file_block <= kMaxFileBlockCount - extent.block_count;
}

uint64_t count_blocks(std::span<const Extent> extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    block_count += extent.block_count;
  }
  return block_count;
}

ExtentList merge_extents(ExtentList extents) {
  std::ranges::sort(extents, {}, &Extent::file_block);
  ExtentList merged;
  for (const Extent& extent : extents) {
    if (merged.empty() || !try_merge_extents(merged.back(), extent)) {
      merged.push_back(extent);
    }
  }
  return merged;
}

void add_required_features(Superblock& superblock, const auto& extent_page) {
  superblock.required_features |= extent_page.is_packed() ? kFeaturePackedExtents : 0;
}

}  // namespace

Task<Result<std::optional<DamagedFile>>> FileRepairer::claim_blocks(uint64_t address,
                                                                    InodePage inode,
                                                                    uint64_t version,
                                                                    bool needs_rewrite) {
  const uint64_t stated_block_count = std::exchange(inode.block_count, 0);
  DamagedFile file{address, std::move(inode)};
  bool is_intact = !needs_rewrite;
  if (const uint64_t xattr_address = find_newer_detached_page(address, version, PageType::kXattr)) {
    file.inode.xattr_address = xattr_address;
    is_intact = false;
  }
  if (file.inode.xattr_address != 0 || (file.inode.flags & kInodeFlagHasAcl) != 0) {
    const bool are_xattrs_intact = CO_TRY(co_await claim_xattrs(file));
    is_intact &= are_xattrs_intact;
  }
  ExtentTree tree;
  bool has_lost_extents = false;
  if (!S_ISREG(file.inode.mode) && !S_ISLNK(file.inode.mode)) {
    is_intact &= file.inode.items.empty() && file.inode.extent_depth == 0;
  } else {
    bool is_tree_intact = true;
    if (file.inode.extent_depth == 0) {
      tree.extents = file.inode.items;
      add_required_features(context_.superblock, file.inode);
    } else {
      is_tree_intact =
          CO_TRY(co_await read_subtree(address, file.inode.items, file.inode.extent_depth, tree));
    }
    if (!is_tree_intact || find_newer_detached_page(address, version, PageType::kExtentNode) != 0) {
      is_intact = false;
      file.has_lost_data = has_lost_extents = true;
      tree.extents = CO_TRY(co_await read_surviving_extents(address));
    }
  }
  // The rebuilt orphan tables have no truncation entries.
  if ((file.inode.flags & kInodeFlagTruncating) != 0) {
    clip_extents(tree.extents, 0, divide_rounding_up(file.inode.size, kBlockBytes));
    file.inode.flags &= ~kInodeFlagTruncating;
    is_intact = false;
  }
  co_await find_page_like_data(tree.extents);
  const std::set<uint64_t> foreign_addresses =
      co_await find_foreign_blocks(file.inode, tree.extents);
  if (!claim_extents(file, tree.extents, foreign_addresses) || has_lost_extents) {
    is_intact = false;
    const uint64_t kept_count = file.inode.block_count + count_blocks(file.extents) +
                                file.shared_extents.size() +
                                (has_lost_extents ? 0 : tree.node_addresses.size());
    file.lost_block_count = stated_block_count - std::min(stated_block_count, kept_count);
  }
  if (context_.should_verify_data) {
    ExtentList extents = file.extents;
    extents.insert(extents.end(), file.shared_extents.begin(), file.shared_extents.end());
    const bool is_data_intact = co_await verifier_.verify_file(address, file.inode, extents);
    is_intact &= is_data_intact;
  }
  is_intact &= file.inode.unreported_node_count <= tree.node_addresses.size();
  if (!is_intact || stated_block_count != file.inode.block_count + count_blocks(file.extents) +
                                              tree.node_addresses.size()) {
    co_return std::move(file);
  }
  for (const uint64_t node_address : tree.node_addresses) {
    space_.claim_run({node_address, 1, ChunkKind::kPages});
  }
  co_return std::nullopt;
}

uint64_t FileRepairer::find_newer_detached_page(uint64_t owner_address, uint64_t version,
                                                PageType type) const {
  uint64_t address = 0;
  for (const PageSummary& page : pages_.get_owned_pages(owner_address)) {
    if (page.type == type && page.is_detached && page.version > version) {
      address = page.address;
      version = page.version;
    }
  }
  return address;
}

Task<Result<bool>> FileRepairer::claim_xattrs(DamagedFile& file) {
  InodePage& inode = file.inode;
  std::vector<uint64_t> addresses;
  Bytes content;
  uint64_t address = inode.xattr_address;
  while (addresses.size() < kMaxXattrPageCount &&
         pages_.find_page(file.address, address, PageType::kXattr) != nullptr) {
    const auto page = CO_TRY(co_await context_.read_valid_page<XattrPage>(address));
    addresses.push_back(std::exchange(address, page.next_address));
    append_bytes(content, page.items);
  }
  const bool had_acl = (inode.flags & kInodeFlagHasAcl) != 0;
  inode.flags &= ~kInodeFlagHasAcl;
  const auto xattrs = address == 0 && !addresses.empty() ? decode_xattrs(content) : std::nullopt;
  if (had_acl && !(xattrs && has_acl(*xattrs))) {
    // The group bits were the mask of the ACL, which may also have denied access to others.
    inode.mode &= ~uint32_t{S_IRWXG | S_IRWXO};
    file.has_lost_data = true;
  }
  if (!xattrs) {
    inode.xattr_address = 0;
    file.has_lost_data = true;
    co_return false;
  }
  for (const uint64_t page_address : addresses) {
    space_.claim_run({page_address, 1, ChunkKind::kPages});
  }
  context_.superblock.required_features |= kFeatureXattrs;
  inode.block_count = addresses.size();
  inode.flags |= has_acl(*xattrs) ? kInodeFlagHasAcl : 0;
  co_return had_acl == has_acl(*xattrs);
}

// The keys must ascend strictly, so no node is visited twice.
Task<Result<bool>> FileRepairer::read_subtree(uint64_t owner_address,
                                              std::span<const Extent> entries, uint64_t depth,
                                              ExtentTree& tree) {
  if (entries.empty() || depth > kMaxExtentDepth) {
    co_return false;
  }
  for (const Extent& entry : entries) {
    if (!tree.extents.empty() && entry.file_block <= tree.extents.back().file_block) {
      co_return false;
    }
    if (depth == 0) {
      tree.extents.push_back(entry);
      continue;
    }
    if (entry.block_count != 0 ||
        pages_.find_page(owner_address, entry.address, PageType::kExtentNode) == nullptr) {
      co_return false;
    }
    const auto node = CO_TRY(co_await context_.read_valid_page<ExtentNodePage>(entry.address));
    tree.node_addresses.push_back(entry.address);
    add_required_features(context_.superblock, node);
    const bool is_intact =
        CO_TRY(co_await read_subtree(owner_address, node.items, depth - 1, tree));
    if (!is_intact || node.depth != depth - 1 || node.items.front().file_block < entry.file_block) {
      co_return false;
    }
  }
  co_return true;
}

Task<Result<ExtentList>> FileRepairer::read_surviving_extents(uint64_t owner_address) {
  ExtentList extents;
  for (const PageSummary& page : pages_.get_owned_pages(owner_address)) {
    if (page.type == PageType::kExtentNode && page.is_leaf) {
      const auto node = CO_TRY(co_await context_.read_valid_page<ExtentNodePage>(page.address));
      extents.insert(extents.end(), node.items.begin(), node.items.end());
    }
  }
  std::ranges::sort(extents, {}, &Extent::file_block);
  co_return extents;
}

Task<> FileRepairer::find_page_like_data(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    if (extent.is_unwritten() || !extent.has_checksums() ||
        !is_verifiable(context_.superblock, extent)) {
      continue;
    }
    for (uint64_t file_block = extent.file_block; file_block < extent.get_end_block();
         ++file_block) {
      const uint64_t address = extent.address + (file_block - extent.file_block) * kBlockBytes;
      if (!space_.is_kind_inferred(address)) {
        continue;
      }
      // The overlay may have changes for what the block seemed to be.
      const Result<Bytes> content = co_await context_.device.get_base().read(address, kBlockBytes);
      DataCheck check;
      if (content) {
        check.add_extent(clip_extent(extent, file_block, file_block + 1), *content);
      }
      if (content && !check.is_damaged()) {
        context_.page_like_data_addresses.insert(address);
      }
    }
  }
}

Task<std::set<uint64_t>> FileRepairer::find_foreign_blocks(const InodePage& inode,
                                                           std::span<const Extent> extents) {
  std::set<uint64_t> addresses;
  for (const Extent& extent : extents) {
    if (!is_verifiable(context_.superblock, extent)) {
      continue;
    }
    for (const uint64_t address : find_addresses(context_.shared_addresses, extent)) {
      const uint64_t file_block = extent.file_block + (address - extent.address) / kBlockBytes;
      const std::array block = {clip_extent(extent, file_block, file_block + 1)};
      DataCheck check;
      co_await verify_extents(context_.device, context_.superblock, inode, block, check);
      if (extent.is_unwritten() || check.is_damaged()) {
        addresses.insert(address);
      }
    }
  }
  co_return addresses;
}

bool FileRepairer::claim_extents(DamagedFile& file, std::span<const Extent> extents,
                                 const std::set<uint64_t>& foreign_addresses) {
  const uint64_t stated_size = file.inode.size;
  uint64_t end_block = 0;
  bool is_complete = true;
  for (const Extent& extent : extents) {
    const bool is_well_formed = extent.file_block >= end_block &&
                                extent.file_block <= kMaxFileBlockCount - extent.block_count &&
                                extent.flags <= (kExtentFlagUnwritten | kExtentFlagChecksummed);
    ClaimResult result = ClaimResult::kInvalid;
    if (is_well_formed) {
      const Run run{extent.address, extent.block_count, ChunkKind::kData};
      const bool has_foreign_block = is_valid_run(context_.superblock, run) &&
                                     !find_addresses(foreign_addresses, extent).empty();
      result = has_foreign_block ? ClaimResult::kShared : space_.claim_run(run);
    }
    is_complete &= result == ClaimResult::kClaimed;
    if (result == ClaimResult::kInvalid) {
      continue;
    }
    end_block = extent.get_end_block();
    if (extent.is_unwritten()) {
      context_.superblock.required_features |= kFeatureUnwrittenExtents;
    } else if (end_block > divide_rounding_up(file.inode.size, kBlockBytes)) {
      file.inode.size = end_block * kBlockBytes;
    }
    if (result == ClaimResult::kClaimed) {
      file.extents.push_back(extent);
      continue;
    }
    for (uint64_t file_block = extent.file_block; file_block < end_block; ++file_block) {
      const Extent block = clip_extent(extent, file_block, file_block + 1);
      if (!foreign_addresses.contains(block.address) &&
          space_.claim_run({block.address, 1, ChunkKind::kData}) == ClaimResult::kClaimed) {
        file.extents.push_back(block);
      } else {
        shared_addresses_.insert(block.address);
        file.shared_extents.push_back(block);
      }
    }
  }
  is_complete &= file.inode.size == stated_size;
  file.has_lost_data |= !is_complete;
  return is_complete;
}

bool FileRepairer::can_allocate_data(uint64_t block_count) const {
  return block_count == 0 || space_.has_free_blocks(block_count + block_count / kMinExtentsPerNode +
                                                    kMetadataBlockCount);
}

// A hole would read as zeros, so each lost block is replaced by one that fails its checksum, or on
// a full volume the whole file fails. The lost blocks of a sparse file cannot be told from its
// holes.
void FileRepairer::replace_lost_blocks(DamagedFile& file) {
  const uint64_t end_block = divide_rounding_up(file.inode.size, kBlockBytes);
  ExtentList kept = merge_extents(file.extents);
  clip_extents(kept, 0, end_block);
  if (end_block - count_blocks(kept) > file.lost_block_count) {
    return;
  }
  if (!can_allocate_data(end_block - count_blocks(kept))) {
    file.inode.flags |= kInodeFlagDataLost;
    return;
  }
  kept.push_back({.file_block = end_block});
  uint64_t file_block = 0;
  for (const Extent& next : kept) {
    for (; file_block < next.file_block; ++file_block) {
      const Result<uint64_t> address = space_.allocate_unit(ChunkKind::kData);
      if (!address) {
        file.inode.flags |= kInodeFlagDataLost;
        return;
      }
      // Whatever the block holds, it matches no more often than any other damage.
      const Extent block{file_block, *address, 1, kExtentFlagChecksummed, {BlockChecksum{0}}};
      if (file.extents.empty() || !try_merge_extents(file.extents.back(), block)) {
        file.extents.push_back(block);
      }
    }
    file_block = next.get_end_block();
  }
}

Task<Status> FileRepairer::rewrite_file(DamagedFile& file) {
  const bool has_space = can_allocate_data(file.shared_extents.size());
  for (Extent block : file.shared_extents) {
    if (const Result<uint64_t> address =
            has_space ? space_.allocate_unit(ChunkKind::kData) : make_error(ENOSPC)) {
      const Bytes content = CO_TRY(co_await context_.device.read(block.address, kBlockBytes));
      context_.device.store_sectors(*address, content);
      block.address = *address;
      file.extents.push_back(block);
    } else if (!block.is_unwritten()) {
      file.inode.flags |= kInodeFlagDataLost;
    }
  }
  replace_lost_blocks(file);
  InodePage& inode = file.inode;
  inode.items = merge_extents(std::move(file.extents));
  inode.block_count += count_blocks(inode.items);
  inode.unreported_node_count = 0;
  for (inode.extent_depth = 0; sum_entry_bytes(inode.items) > InodePage::kCapacityBytes;
       ++inode.extent_depth) {
    const ExtentList level = std::exchange(inode.items, {});
    for (std::span rest = level; !rest.empty();) {
      const auto items = rest.first(count_fitting_entries(rest, ExtentNodePage::kCapacityBytes));
      const uint64_t address = CO_TRY(space_.allocate_unit(ChunkKind::kPages));
      const ExtentNodePage node{{file.address, inode.extent_depth}, {items.begin(), items.end()}};
      add_required_features(context_.superblock, node);
      context_.write_image(address, node.encode());
      inode.items.push_back({items.front().file_block, address});
      ++inode.block_count;
      ++inode.unreported_node_count;
      rest = rest.subspan(items.size());
    }
  }
  add_required_features(context_.superblock, inode);
  context_.write_image(file.address, inode.encode());
  co_return Status();
}

}  // namespace tandemfs
