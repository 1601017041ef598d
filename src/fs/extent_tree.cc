#include "fs/extent_tree.h"

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter node_split_count("fs.extent_node_splits");
Counter root_growth_count("fs.extent_root_growths");

// Leaves room for a path of emptied nodes, the inode and a directory's root page.
constexpr size_t kMaxFreedExtentCount = Ledger::kMaxFreedRunCount - kMaxExtentDepth - 2;

using Entries = std::vector<Extent>;

// The index of the entry whose subtree covers `file_block`.
size_t find_child(const Entries& entries, uint64_t file_block) {
  const auto next = std::ranges::upper_bound(entries, file_block, {}, &Extent::file_block);
  return std::max<size_t>(next - entries.begin(), 1) - 1;
}

Task<Result<Entries>> read_node(Transaction& transaction, const Inode& inode, uint64_t address,
                                uint64_t depth) {
  auto node = CO_TRY(co_await transaction.read_page<ExtentNodePage>(inode.get_resource(), address));
  if (node.inode_address != inode.get_address() || node.depth != depth || node.items.empty() ||
      !are_valid_extents(transaction.get_session().superblock, node.items, depth)) {
    co_return report_corrupt_page(address);
  }
  co_return std::move(node.items);
}

void write_node(Transaction& transaction, const Inode& inode, uint64_t address, uint64_t depth,
                Entries entries) {
  const ExtentNodePage node{{inode.get_address(), depth}, std::move(entries)};
  transaction.write_image(inode.get_resource(), address, node.encode());
}

// Moves `entries` into a new node and returns the entry that points to it.
Result<Extent> create_node(Transaction& transaction, Inode& inode, uint64_t depth,
                           Entries entries) {
  const uint64_t address = TRY(transaction.allocate_unit(ChunkKind::kPages));
  const Extent pointer{.file_block = entries.front().file_block, .address = address};
  ++inode.block_count;
  write_node(transaction, inode, address, depth, std::move(entries));
  return pointer;
}

Task<Status> collect_extents(Transaction& transaction, const Inode& inode, const Entries& entries,
                             uint64_t depth, uint64_t first_block, uint64_t end_block,
                             Entries& output) {
  for (size_t index = find_child(entries, first_block);
       index < entries.size() && entries[index].file_block < end_block; ++index) {
    const Extent& entry = entries[index];
    if (depth > 0) {
      const Entries children =
          CO_TRY(co_await read_node(transaction, inode, entry.address, depth - 1));
      CO_TRY(co_await collect_extents(transaction, inode, children, depth - 1, first_block,
                                      end_block, output));
    } else if (entry.get_end_block() > first_block) {
      output.push_back(entry);
    }
  }
  co_return {};
}

void insert_into_leaf(Entries& entries, const Extent& extent) {
  const auto next = std::ranges::upper_bound(entries, extent.file_block, {}, &Extent::file_block);
  if (next != entries.begin()) {
    Extent& previous = *std::prev(next);
    if (previous.get_end_block() == extent.file_block &&
        previous.address + previous.block_count * kBlockBytes == extent.address) {
      previous.block_count += extent.block_count;
      return;
    }
  }
  entries.insert(next, extent);
}

// May leave `entries` one above its capacity. Returns whether `entries` changed.
Task<Result<bool>> insert_into_subtree(Transaction& transaction, Inode& inode, Entries& entries,
                                       uint64_t depth, const Extent& extent) {
  if (depth == 0) {
    insert_into_leaf(entries, extent);
    co_return true;
  }
  const size_t index = find_child(entries, extent.file_block);
  const uint64_t address = entries[index].address;
  bool has_changed = extent.file_block < entries[index].file_block;
  entries[index].file_block = std::min(entries[index].file_block, extent.file_block);

  Entries children = CO_TRY(co_await read_node(transaction, inode, address, depth - 1));
  const bool has_child_changed =
      CO_TRY(co_await insert_into_subtree(transaction, inode, children, depth - 1, extent));
  if (children.size() > ExtentNodePage::kCapacity) {
    node_split_count.add();
    // A file that grows at its end keeps full nodes.
    const bool is_append =
        index + 1 == entries.size() && children.back().file_block == extent.file_block;
    const auto middle =
        is_append ? children.end() - 1 : children.begin() + std::ssize(children) / 2;
    const Extent pointer =
        CO_TRY(create_node(transaction, inode, depth - 1, {middle, children.end()}));
    children.erase(middle, children.end());
    entries.insert(entries.begin() + static_cast<ptrdiff_t>(index) + 1, pointer);
    has_changed = true;
  }
  if (has_child_changed) {
    write_node(transaction, inode, address, depth - 1, std::move(children));
  }
  co_return has_changed;
}

Task<Result<bool>> free_subtree(Transaction& transaction, Inode& inode, Entries& entries,
                                uint64_t depth, uint64_t first_block) {
  while (!entries.empty()) {
    Extent& last = entries.back();
    if (depth == 0 && last.get_end_block() <= first_block) {
      break;
    }
    if (transaction.ledger_changes.freed.size() >= kMaxFreedExtentCount) {
      co_return false;
    }
    if (depth == 0) {
      const auto kept_count =
          static_cast<uint32_t>(first_block - std::min(first_block, last.file_block));
      const uint32_t freed_count = last.block_count - kept_count;
      transaction.free_run(
          {last.address + kept_count * kBlockBytes, freed_count, ChunkKind::kData});
      inode.block_count -= freed_count;
      last.block_count = kept_count;
      if (kept_count > 0) {
        break;
      }
    } else {
      Entries children = CO_TRY(co_await read_node(transaction, inode, last.address, depth - 1));
      const bool is_done =
          CO_TRY(co_await free_subtree(transaction, inode, children, depth - 1, first_block));
      if (!children.empty()) {
        write_node(transaction, inode, last.address, depth - 1, std::move(children));
        co_return is_done;
      }
      transaction.free_page(inode.get_resource(), last.address, ChunkKind::kPages);
      --inode.block_count;
    }
    entries.pop_back();
  }
  co_return true;
}

}  // namespace

Task<Result<Entries>> find_extents(Transaction& transaction, const Inode& inode,
                                   uint64_t first_block, uint64_t end_block) {
  Entries extents;
  CO_TRY(co_await collect_extents(transaction, inode, inode.items, inode.extent_depth, first_block,
                                  end_block, extents));
  co_return extents;
}

Task<Status> insert_extent(Transaction& transaction, Inode& inode, Extent extent) {
  CO_TRY(co_await insert_into_subtree(transaction, inode, inode.items, inode.extent_depth, extent));
  inode.block_count += extent.block_count;
  if (inode.items.size() > InodePage::kCapacity) {
    root_growth_count.add();
    const Extent pointer = CO_TRY(create_node(transaction, inode, inode.extent_depth, inode.items));
    inode.items = {pointer};
    ++inode.extent_depth;
  }
  co_return {};
}

Task<Result<bool>> free_extents(Transaction& transaction, Inode& inode, uint64_t first_block) {
  const bool is_done = CO_TRY(
      co_await free_subtree(transaction, inode, inode.items, inode.extent_depth, first_block));
  if (inode.items.empty()) {
    inode.extent_depth = 0;
  }
  co_return is_done;
}

}  // namespace tandemfs
