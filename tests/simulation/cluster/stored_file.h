#pragma once

#include "format/data_checksum.h"
#include "format/superblock.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

// Direct access to a file on a simulated disk. Its pages and blocks must be at home.
class StoredFile {
 public:
  StoredFile(SimulatedDisk& disk, const Superblock& superblock, uint64_t inode_address)
      : disk_(disk), volume_id_(superblock.volume_id), inode_address_(inode_address) {}

  // Changes one bit of a block. Returns false if the block is not written.
  bool damage_block(uint64_t file_block) {
    bool is_written = false;
    auto inode = read_page<InodePage>(inode_address_);
    edit_leaves(inode.items, inode.extent_depth, [&](const ExtentList& extents) {
      for (const Extent& extent : extents) {
        const Extent block = clip_extent(extent, file_block, file_block + 1);
        if (block.block_count > 0 && !block.is_unwritten()) {
          Bytes byte = disk_.read_immediately(block.address + 1, 1);
          byte[0] ^= 1;
          disk_.write_immediately(block.address + 1, byte);
          is_written = true;
        }
      }
    });
    return is_written;
  }

  // Gives the file the layout of format 2. No node may have it cached.
  void remove_block_checksums(bool has_legacy_checksum) {
    auto inode = read_page<InodePage>(inode_address_);
    edit_leaves(inode.items, inode.extent_depth, [&](ExtentList& extents) {
      for (Extent& extent : std::exchange(extents, {})) {
        for (size_t index = 0; index < extent.checksums.size(); ++index) {
          inode.legacy_checksum ^=
              hash_block(extent.file_block + index,
                         disk_.read_immediately(extent.address + index * kBlockBytes, kBlockBytes));
        }
        extent.flags &= ~kExtentFlagChecksummed;
        extent.checksums.clear();
        if (extents.empty() || !try_merge_extents(extents.back(), extent)) {
          extents.push_back(extent);
        }
      }
    });
    inode.legacy_checksum_version = has_legacy_checksum ? inode.data_change_count + 1 : 0;
    write_page(inode_address_, inode);
  }

 private:
  void edit_leaves(ExtentList& entries, uint64_t depth,
                   const std::function<void(ExtentList&)>& edit) {
    if (depth == 0) {
      edit(entries);
      return;
    }
    for (const Extent& entry : entries) {
      auto node = read_page<ExtentNodePage>(entry.address);
      edit_leaves(node.items, depth - 1, edit);
      write_page(entry.address, node);
    }
  }

  template <typename PageT>
  PageT read_page(uint64_t address) const {
    const Bytes page = disk_.read_immediately(address, get_page_bytes(PageT::kType));
    return PageT::decode(extract_image(page, address, volume_id_).value()).value();
  }

  template <typename PageT>
  void write_page(uint64_t address, const PageT& page) {
    Bytes image = page.encode();
    const uint64_t version = get_page_header(disk_.read_immediately(address, kSectorBytes)).version;
    seal_page(image, address, version, volume_id_);
    disk_.write_immediately(address, pad_image(image));
  }

  SimulatedDisk& disk_;
  uint64_t volume_id_;
  uint64_t inode_address_;
};

}  // namespace tandemfs
