#include "fs/inode/extent_tree.h"

#include <algorithm>

#include "base/counter.h"
#include "format/xattr_page.h"
#include "fs/allocation/features.h"

namespace tandemfs {
namespace {

Counter node_split_count("fs.extent_node_splits");
Counter root_growth_count("fs.extent_root_growths");

// Leaves room for a path of emptied nodes, the inode, its xattrs and a directory's root page.
constexpr size_t kMaxFreedExtentCount =
    SlotAllocator::kMaxFreedRunCount - kMaxExtentDepth - kMaxXattrPageCount - 2;

// An insertion leaves this room in a node, and in an inode with preallocated blocks. A full volume
// then still permits a hole there.
constexpr size_t kSpareBytes = 2 * Extent::kHeaderBytes;

using Entries = ExtentList;

// The index of the entry whose subtree covers `file_block`.
size_t find_child(const Entries& entries, uint64_t file_block) {
  const auto next = std::ranges::upper_bound(entries, file_block, {}, &Extent::file_block);
  return std::max<size_t>(next - entries.begin(), 1) - 1;
}

Result<Entries> read_node(Transaction& transaction, const Inode& inode, uint64_t address,
                          uint64_t depth) {
  auto node = TRY(transaction.read_page<ExtentNodePage>(inode.get_resource(), address));
  if (node.inode_address != inode.get_address() || node.depth != depth || node.items.empty() ||
      !are_valid_extents(transaction.get_session().superblock, node.items, depth)) {
    return report_corrupt_page(address);
  }
  return std::move(node.items);
}

void write_node(Transaction& transaction, const Inode& inode, uint64_t address, uint64_t depth,
                Entries entries) {
  const ExtentNodePage node{{inode.get_address(), depth}, std::move(entries)};
  if (node.is_packed()) {
    require_feature(transaction, kFeaturePackedExtents);
  }
  transaction.write_image(inode.get_resource(), address, node.encode());
}

// Moves `entries` into a new node and returns the entry that points to it.
Result<Extent> create_node(Transaction& transaction, Inode& inode, uint64_t depth,
                           Entries entries) {
  // A change of mapped blocks must not fail while only root's reserve is free. Users cannot exhaust
  // it that way: a hole frees a block, and only the extents of formats 1 and 2 grow when written.
  const uint64_t address =
      TRY(transaction.allocate_unit(ChunkKind::kPages, ReserveAccess::kAnyCaller));
  Extent pointer{.file_block = entries.front().file_block, .address = address};
  ++inode.block_count;
  ++inode.unreported_node_count;
  write_node(transaction, inode, address, depth, std::move(entries));
  return pointer;
}

void free_node(Transaction& transaction, Inode& inode, uint64_t address) {
  transaction.free_page(inode.get_resource(), address, ChunkKind::kPages);
  --inode.block_count;
  inode.unreported_node_count -= inode.unreported_node_count > 0 ? 1 : 0;
}

Status collect_extents(Transaction& transaction, const Inode& inode, const Entries& entries,
                       uint64_t depth, uint64_t first_block, uint64_t end_block, size_t max_count,
                       Entries& output) {
  for (size_t index = find_child(entries, first_block);
       index < entries.size() && entries[index].file_block < end_block && output.size() < max_count;
       ++index) {
    const Extent& entry = entries[index];
    if (depth > 0) {
      const Entries children = TRY(read_node(transaction, inode, entry.address, depth - 1));
      TRY(collect_extents(transaction, inode, children, depth - 1, first_block, end_block,
                          max_count, output));
    } else if (entry.get_end_block() > first_block) {
      output.push_back(entry);
    }
  }
  return {};
}

// Joins the entry at `index` to its predecessor if it continues that.
void merge_with_previous(Entries& entries, size_t index) {
  if (index > 0 && index < entries.size() &&
      try_merge_extents(entries[index - 1], entries[index])) {
    entries.erase(entries.begin() + static_cast<ptrdiff_t>(index));
  }
}

void insert_into_leaf(Entries& entries, const Extent& extent) {
  const auto next = std::ranges::upper_bound(entries, extent.file_block, {}, &Extent::file_block);
  const size_t index = next - entries.begin();
  entries.insert(next, extent);
  merge_with_previous(entries, index + 1);
  merge_with_previous(entries, index);
}

// `part` lies within one entry.
void remove_from_leaf(Entries& entries, const Extent& part) {
  auto position = entries.begin() + static_cast<ptrdiff_t>(find_child(entries, part.file_block));
  const Extent extent = std::move(*position);
  position = entries.erase(position);
  for (const Extent& rest : {clip_extent(extent, part.get_end_block(), UINT64_MAX),
                             clip_extent(extent, 0, part.file_block)}) {
    if (rest.block_count > 0) {
      position = entries.insert(position, rest);
    }
  }
}

// A change of the leaf that covers `file_block`. It adds at most two entries and the checksums of
// one group.
struct LeafEdit {
  uint64_t file_block = 0;
  std::function<void(Entries&)> apply;
  size_t spare_bytes = 0;
};

// May leave `entries` empty or above its capacity. Returns whether `entries` changed.
Result<bool> edit_subtree(Transaction& transaction, Inode& inode, Entries& entries, uint64_t depth,
                          const LeafEdit& edit) {
  if (depth == 0) {
    edit.apply(entries);
    return true;
  }
  const auto entry = entries.begin() + static_cast<ptrdiff_t>(find_child(entries, edit.file_block));
  const uint64_t address = entry->address;
  Entries children = TRY(read_node(transaction, inode, address, depth - 1));
  const bool has_child_changed = TRY(edit_subtree(transaction, inode, children, depth - 1, edit));
  if (!has_child_changed) {
    return false;
  }
  if (children.empty()) {
    free_node(transaction, inode, address);
    entries.erase(entry);
    return true;
  }
  // With a lower key, an extent inserted into the previous subtree could extend past that key.
  bool has_changed =
      std::exchange(entry->file_block, children.front().file_block) != children.front().file_block;
  if (const size_t byte_count = sum_entry_bytes(children);
      byte_count + (depth == 1 ? edit.spare_bytes : 0) > ExtentNodePage::kCapacityBytes) {
    node_split_count.add();
    // A file that grows at its end keeps full nodes.
    const bool is_append =
        entry + 1 == entries.end() && children.back().file_block <= edit.file_block;
    const size_t kept_count =
        is_append ? children.size() - 1 : count_fitting_entries(children, byte_count / 2);
    const auto middle = children.begin() + static_cast<ptrdiff_t>(kept_count);
    const Extent pointer =
        TRY(create_node(transaction, inode, depth - 1, {middle, children.end()}));
    children.erase(middle, children.end());
    entries.insert(entry + 1, pointer);
    has_changed = true;
  }
  write_node(transaction, inode, address, depth - 1, std::move(children));
  return has_changed;
}

Status edit_tree(Transaction& transaction, Inode& inode, const LeafEdit& edit) {
  TRY(edit_subtree(transaction, inode, inode.items, inode.extent_depth, edit));
  const size_t spare_bytes =
      std::ranges::any_of(inode.items, &Extent::is_unwritten) ? edit.spare_bytes : 0;
  if (inode.items.empty()) {
    inode.extent_depth = 0;
  } else if (sum_entry_bytes(inode.items) + spare_bytes > InodePage::kCapacityBytes) {
    root_growth_count.add();
    const Extent pointer = TRY(create_node(transaction, inode, inode.extent_depth, inode.items));
    inode.items = {pointer};
    ++inode.extent_depth;
  } else if (inode.is_packed()) {
    require_feature(transaction, kFeaturePackedExtents);
  }
  return {};
}

// Returns the longest start of `extent` that one entry can hold, and leaves the rest.
Extent take_first_entry(Extent& extent) {
  const uint64_t end_block = get_max_end_block(extent);
  if (extent.get_end_block() <= end_block) {
    return std::exchange(extent, {});
  }
  Extent entry = clip_extent(extent, 0, end_block);
  extent = clip_extent(extent, end_block, UINT64_MAX);
  return entry;
}

// Makes `file_block` the start of an entry, if it is written.
Status divide_written_extent(Transaction& transaction, Inode& inode, uint64_t file_block) {
  const Entries extents = TRY(find_extents(transaction, inode, file_block, file_block + 1));
  if (extents.empty() || extents[0].is_unwritten() || extents[0].file_block == file_block) {
    return {};
  }
  const auto divide = [&](Entries& leaf) {
    const auto entry = leaf.begin() + static_cast<ptrdiff_t>(find_child(leaf, file_block));
    *entry = clip_extent(extents[0], file_block, UINT64_MAX);
    leaf.insert(entry, clip_extent(extents[0], 0, file_block));
  };
  return edit_tree(transaction, inode, {file_block, divide});
}

// An extent that a transaction frees in ascending parts, or in descending checksum groups, takes
// one run of the free queue.
void free_blocks(Transaction& transaction, const Extent& part) {
  const Run freed{part.address, part.block_count, ChunkKind::kData};
  const bool ends_group = part.get_end_block() == get_max_end_block(part);
  for (Run& run : transaction.slot_allocator_changes.freed) {
    if (run.kind == freed.kind &&
        (run.get_end() == freed.address || (ends_group && freed.get_end() == run.address))) {
      run.address = std::min(run.address, freed.address);
      run.unit_count += freed.unit_count;
      return;
    }
  }
  transaction.free_run(freed);
}

Result<bool> free_subtree(Transaction& transaction, Inode& inode, Entries& entries, uint64_t depth,
                          uint64_t first_block) {
  while (!entries.empty()) {
    Extent& last = entries.back();
    if (depth == 0 && last.get_end_block() <= first_block) {
      break;
    }
    if (transaction.slot_allocator_changes.freed.size() >= kMaxFreedExtentCount) {
      return false;
    }
    if (depth == 0) {
      const Extent freed = clip_extent(last, first_block, UINT64_MAX);
      free_blocks(transaction, freed);
      inode.block_count -= freed.block_count;
      last = clip_extent(last, 0, first_block);
      if (last.block_count > 0) {
        break;
      }
    } else {
      Entries children = TRY(read_node(transaction, inode, last.address, depth - 1));
      const bool is_done = TRY(free_subtree(transaction, inode, children, depth - 1, first_block));
      if (!children.empty()) {
        write_node(transaction, inode, last.address, depth - 1, std::move(children));
        return is_done;
      }
      free_node(transaction, inode, last.address);
    }
    entries.pop_back();
  }
  return true;
}

}  // namespace

Result<Entries> find_extents(Transaction& transaction, const Inode& inode, uint64_t first_block,
                             uint64_t end_block, size_t max_count) {
  Entries extents;
  TRY(collect_extents(transaction, inode, inode.items, inode.extent_depth, first_block, end_block,
                      max_count, extents));
  return extents;
}

Status insert_extent(Transaction& transaction, Inode& inode, Extent extent) {
  inode.block_count += extent.block_count;
  while (extent.block_count > 0) {
    const Extent entry = take_first_entry(extent);
    const auto insert = [&](Entries& leaf) { insert_into_leaf(leaf, entry); };
    TRY(edit_tree(transaction, inode, {entry.file_block, insert, kSpareBytes}));
  }
  return {};
}

Status update_extent(Transaction& transaction, Inode& inode, Extent extent) {
  while (extent.block_count > 0) {
    const Extent entry = take_first_entry(extent);
    const auto replace = [&](Entries& leaf) {
      remove_from_leaf(leaf, entry);
      insert_into_leaf(leaf, entry);
    };
    TRY(edit_tree(transaction, inode, {entry.file_block, replace}));
  }
  return {};
}

Result<uint64_t> mark_range_unwritten(Transaction& transaction, Inode& inode, uint64_t first_block,
                                      uint64_t end_block) {
  if (first_block == end_block) {
    return end_block;
  }
  TRY(divide_written_extent(transaction, inode, end_block));
  const Entries extents =
      TRY(find_extents(transaction, inode, first_block, end_block, kMaxFreedExtentCount));
  for (const Extent& extent : extents) {
    if (!extent.is_unwritten()) {
      Extent part = clip_extent(extent, first_block, end_block);
      part.flags |= kExtentFlagUnwritten;
      part.checksums.clear();
      TRY(update_extent(transaction, inode, std::move(part)));
    }
  }
  return extents.size() < kMaxFreedExtentCount
             ? end_block
             : std::min(end_block, extents.back().get_end_block());
}

Result<uint64_t> free_extent_range(Transaction& transaction, Inode& inode, uint64_t first_block,
                                   uint64_t end_block) {
  while (first_block < end_block) {
    const Entries extents = TRY(find_extents(transaction, inode, first_block, end_block, 1));
    if (extents.empty()) {
      break;
    }
    if (transaction.slot_allocator_changes.freed.size() >= kMaxFreedExtentCount) {
      return first_block;
    }
    const Extent part = clip_extent(extents.front(), first_block, end_block);
    const auto remove = [&](Entries& leaf) { remove_from_leaf(leaf, part); };
    TRY(edit_tree(transaction, inode, {part.file_block, remove}));
    free_blocks(transaction, part);
    inode.block_count -= part.block_count;
    first_block = part.get_end_block();
  }
  return end_block;
}

Result<bool> free_extents(Transaction& transaction, Inode& inode, uint64_t first_block) {
  const bool is_done =
      TRY(free_subtree(transaction, inode, inode.items, inode.extent_depth, first_block));
  if (inode.items.empty()) {
    inode.extent_depth = 0;
  }
  return is_done;
}

}  // namespace tandemfs
