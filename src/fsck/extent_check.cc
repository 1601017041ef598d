#include "fsck/extent_check.h"

#include <algorithm>

#include "fsck/data_reader.h"
#include "fsck/xattr_check.h"

namespace tandemfs {
namespace {

// The file blocks at which the extents of a subtree may start.
struct KeyRange {
  uint64_t first_block = 0;
  uint64_t end_block = kMaxFileBlockCount;
};

// Visits the extents of one file in order.
struct ExtentWalk {
  CheckContext& context;
  SpaceMap& space;
  const InodeFields& inode;
  uint64_t inode_address = 0;
  uint64_t block_count = 0;
  uint64_t node_count = 0;
  uint64_t end_block = 0;  // Of the extents so far.
  uint64_t written_end_block = 0;
  DataCheck data_check;

  uint32_t get_supported_flags() const {
    const Superblock& superblock = context.superblock;
    return ((superblock.required_features & kFeatureUnwrittenExtents) != 0 ? kExtentFlagUnwritten
                                                                           : 0) |
           (superblock.format_version >= kBlockChecksumFormatVersion ? kExtentFlagChecksummed : 0);
  }

  Task<> verify_leaf(std::span<const Extent> extents) {
    return verify_extents(context.device, context.superblock, inode, extents, data_check);
  }

  void report_data_check() {
    data_check.compare_legacy_checksum(inode.get_legacy_checksum());
    DataReport& report = context.report.data;
    report.unverified_file_count += data_check.has_unverified_blocks() ? 1 : 0;
    if (data_check.is_damaged()) {
      report.damaged_files[inode_address] = {data_check.get_first_damaged_offset(),
                                             data_check.get_damaged_block_count()};
    } else if (const char* const description = describe_lost_data(inode);
               description != nullptr && context.verifies_data && inode.link_count > 0) {
      report.damaged_files[inode_address] = {.lost_data_description = description};
    }
  }

  void visit_leaf(const auto& page, KeyRange range) {
    if (page.is_packed() && (context.superblock.required_features & kFeaturePackedExtents) == 0) {
      context.add_error("inode {:#x} has packed extents, but the superblock lacks that feature",
                        inode_address);
    }
    for (const Extent& extent : page.items) {
      if (extent.file_block < std::max(end_block, range.first_block) ||
          extent.file_block >= range.end_block) {
        context.add_error("inode {:#x} has a misordered or overlapping extent at file block {}",
                          inode_address, extent.file_block);
      }
      end_block = std::max(end_block, extent.get_end_block());
      written_end_block = extent.is_unwritten() ? written_end_block : end_block;
      if ((extent.flags & ~get_supported_flags()) != 0) {
        context.add_error("inode {:#x} has an extent with unsupported flags {:#x}", inode_address,
                          extent.flags);
      }
      block_count += extent.block_count;
      space.claim_run({extent.address, extent.block_count, ChunkKind::kData},
                      {"inode", inode_address});
    }
  }

  Task<Status> visit_index(std::span<const Extent> entries, uint64_t depth, KeyRange range) {
    for (size_t index = 0; index < entries.size(); ++index) {
      const Extent& entry = entries[index];
      if (entry.block_count != 0 ||
          (index > 0 && entry.file_block <= entries[index - 1].file_block)) {
        context.add_error("inode {:#x} has a malformed index entry for extent node {:#x}",
                          inode_address, entry.address);
      }
      KeyRange child_range = range;
      if (index > 0) {
        child_range.first_block = std::max(range.first_block, entry.file_block);
      }
      if (index + 1 < entries.size()) {
        child_range.end_block = std::min(range.end_block, entries[index + 1].file_block);
      }
      CO_TRY(co_await visit_node(entry.address, depth - 1, child_range));
    }
    co_return Status();
  }

  Task<Status> visit_node(uint64_t address, uint64_t depth, KeyRange range) {
    ++block_count;
    ++node_count;
    // A node is claimed at most once, so a cycle ends here.
    if (!space.claim_run({address, 1, ChunkKind::kPages}, {"inode", inode_address})) {
      co_return Status();
    }
    const Bytes page = CO_TRY(co_await context.device.read(address, kBlockBytes));
    const auto node = space.decode_unit<ExtentNodePage>(page, address, "extent node");
    if (!node) {
      co_return Status();
    }
    if (node->inode_address != inode_address || node->depth != depth || node->items.empty()) {
      context.add_error(
          "extent node {:#x} has inode {:#x}, depth {} and {} entries, expected inode {:#x}, "
          "depth {} and at least one entry",
          address, node->inode_address, node->depth, node->items.size(), inode_address, depth);
    } else if (depth == 0) {
      visit_leaf(*node, range);
      if (context.verifies_data) {
        co_await verify_leaf(node->items);
      }
    } else {
      CO_TRY(co_await visit_index(node->items, depth, range));
    }
    co_return Status();
  }
};

}  // namespace

Task<Status> check_extent_tree(CheckContext& context, SpaceMap& space, uint64_t address,
                               const InodePage& inode) {
  ExtentWalk walk{context, space, inode, address};
  if (inode.xattr_address != 0 || (inode.flags & kInodeFlagHasAcl) != 0) {
    walk.block_count = CO_TRY(co_await check_xattrs(context, space, address, inode));
  }
  if (inode.extent_depth == 0) {
    walk.visit_leaf(inode, {});
    if (context.verifies_data) {
      co_await walk.verify_leaf(inode.items);
    }
  } else if (inode.extent_depth > kMaxExtentDepth || inode.items.empty()) {
    context.add_error("inode {:#x} has an invalid extent root: extent_depth {} with {} entries",
                      address, inode.extent_depth, inode.items.size());
  } else {
    CO_TRY(co_await walk.visit_index(inode.items, inode.extent_depth, {}));
  }
  walk.report_data_check();
  if (walk.block_count != inode.block_count) {
    context.add_error("inode {:#x} has block_count {}, but owns {} blocks", address,
                      inode.block_count, walk.block_count);
  }
  if (inode.unreported_node_count > walk.node_count) {
    context.add_error("inode {:#x} has unreported_node_count {}, but {} extent nodes", address,
                      inode.unreported_node_count, walk.node_count);
  }
  if (walk.written_end_block > divide_rounding_up(inode.size, kBlockBytes) &&
      (inode.flags & kInodeFlagTruncating) == 0) {
    context.add_error("inode {:#x} maps file block {}, beyond its size {}", address,
                      walk.written_end_block - 1, inode.size);
  }
  co_return Status();
}

}  // namespace tandemfs
