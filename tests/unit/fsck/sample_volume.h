#pragma once

#include <dirent.h>
#include <sys/stat.h>

#include "format/data_checksum.h"
#include "format/region_page.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {

// A consistent volume, built page by page, with every structure that fsck checks:
//
//   /              root page -> index page -> two buckets
//   /file, /link   one inode with one extent
//   /sparse        a file with an extent node, whose first block has no checksum
//   /outer/inner   two small directories
//
// Slot 1 has an orphaned file, an orphaned directory, a reservation and a free queue.
struct SampleVolume : TestVolume {
  static constexpr uint32_t kGeneration = 77;
  static constexpr uint64_t kMiddleHash = kMaxNameHash / 2;

  SampleVolume() {
    write_file(file, 2, {add_checksums({0, file_blocks, 2}, Bytes(2 * kBlockBytes))});
    write_file(orphan, 0, {});
    write_sparse_file();
    write_directory(outer, outer_page, root, {make_entry("inner", inner, DT_DIR)});
    write_directory(inner, inner_page, outer, {});
    write_directory(orphan_directory, orphan_page, root, {});
    edit_page<InodePage>(orphan_directory, [](auto& inode) { inode.link_count = 0; });
    write_root_tree({make_entry("file", file, DT_REG), make_entry("link", file, DT_REG),
                     make_entry("sparse", sparse, DT_REG), make_entry("outer", outer, DT_DIR)});
    write_page(reservation,
               ReservationPage{{.orphan_page_count = 1},
                               {{allocate(ChunkKind::kInodes, 3), 3, ChunkKind::kInodes}}});
    write_page(free_queue, FreeQueuePage{{}, {{allocate(ChunkKind::kData), 1, ChunkKind::kData}}});
    write_page(orphan_table,
               OrphanPage{{}, {{orphan, kGeneration, 0}, {orphan_directory, kGeneration, 1}}});
  }

  template <typename PageT>
  PageT read_page(uint64_t address) const {
    const Bytes page = disk.read_immediately(address, get_page_bytes(PageT::kType));
    return PageT::decode(extract_image(page, address, superblock.volume_id).value()).value();
  }
  template <typename PageT>
  void write_page(uint64_t address, const PageT& page) {
    store_page(seal_update(address, 2, page.encode()));
  }
  template <typename PageT>
  void edit_page(uint64_t address, const std::function<void(PageT&)>& edit) {
    auto page = read_page<PageT>(address);
    edit(page);
    write_page(address, page);
  }
  // Sorts the entries after `edit`.
  void edit_entries(uint64_t address,
                    const std::function<void(std::vector<DirectoryEntry>&)>& edit) {
    edit_page<DirectoryPage>(address, [&](DirectoryPage& page) {
      auto entries = decode_entries(page).value();
      edit(entries);
      std::ranges::sort(entries, {}, &DirectoryEntry::hash);
      page.items = encode_entries(entries);
    });
  }
  DirectoryEntry make_entry(std::string_view name, uint64_t address, uint8_t type) const {
    return {hash_name(superblock, name), address, type, name};
  }

  // Takes the next units of the one chunk of `kind`.
  uint64_t allocate(ChunkKind kind, uint64_t count = 1) {
    const uint64_t chunk = static_cast<uint64_t>(kind) - 1;
    const uint64_t address = superblock.get_chunk_address(chunk);
    const uint64_t first_unit = allocated_counts[chunk];
    allocated_counts[chunk] += count;
    ChunkMap map(address, superblock.chunk_bytes, kind, 0);
    map.allocated.insert({address + kBlockBytes, static_cast<uint32_t>(first_unit), kind});
    const ChunkUsage old_usage = map.compute_usage();
    map.allocated.insert({address + kBlockBytes, static_cast<uint32_t>(first_unit + count), kind});
    write_page(address, ChunkHeaderPage::decode(map.encode()).value());
    edit_page<RegionPage>(superblock.get_region_address(0), [&](RegionPage& page) {
      replace_chunk_usage(page, chunk, old_usage, map.compute_usage(), superblock.chunk_bytes);
    });
    return get_unit_address(chunk, kind, first_unit);
  }

  void write_file(uint64_t address, uint32_t link_count, const ExtentList& extents) {
    InodePage inode{{.generation = kGeneration, .mode = S_IFREG | 0644, .link_count = link_count},
                    extents};
    for (const Extent& extent : extents) {
      inode.block_count += extent.block_count;
      inode.size = extent.get_end_block() * kBlockBytes - 100;
    }
    write_page(address, inode);
  }

  void write_sparse_file() {
    const ExtentList extents = {
        {0, allocate(ChunkKind::kData), 1},
        add_checksums({10, allocate(ChunkKind::kData), 1}, Bytes(kBlockBytes))};
    write_file(sparse, 1, extents);
    write_page(extent_node, ExtentNodePage{{.inode_address = sparse}, extents});
    edit_page<InodePage>(sparse, [&](InodePage& inode) {
      inode.extent_depth = 1;
      inode.items = {{0, extent_node}};
      ++inode.block_count;
    });
  }

  void write_directory(uint64_t address, uint64_t page_address, uint64_t parent_address,
                       const std::vector<DirectoryEntry>& subdirectories) {
    write_page(address, InodePage{{.generation = kGeneration,
                                   .mode = S_IFDIR | 0755,
                                   .link_count = 1,
                                   .directory_root_address = page_address,
                                   .parent_address = parent_address}});
    write_page(page_address, DirectoryPage{{.inode_address = address,
                                            .inode_generation = kGeneration,
                                            .subdirectory_count = subdirectories.size()},
                                           encode_entries(subdirectories)});
  }

  void write_root_tree(const std::vector<DirectoryEntry>& entries) {
    auto page = read_page<DirectoryPage>(root_page);
    page.role = DirectoryRole::kBucket;
    page.last_hash = kMiddleHash - 1;
    write_page(low_bucket, page);
    page.first_hash = kMiddleHash;
    page.last_hash = kMaxNameHash;
    write_page(high_bucket, page);
    page.first_hash = 0;
    page.role = DirectoryRole::kIndex;
    page.has_children = 1;
    page.items = encode_children(
        std::vector<DirectoryChild>{{0, low_bucket, 0}, {kMiddleHash, high_bucket, 0}});
    write_page(index_page, page);
    page.role = DirectoryRole::kRoot;
    page.subdirectory_count = 1;
    page.items = encode_children(std::vector<DirectoryChild>{{0, index_page, 1}});
    write_page(root_page, page);
    for (const DirectoryEntry& entry : entries) {
      edit_entries(get_bucket(entry.name), [&](auto& bucket) { bucket.push_back(entry); });
    }
  }

  uint64_t get_bucket(std::string_view name) const {
    return hash_name(superblock, name) < kMiddleHash ? low_bucket : high_bucket;
  }

  std::array<uint64_t, 3> allocated_counts = {1, 1, 0};  // By chunk.
  const uint64_t root = superblock.root_inode_address;
  const uint64_t root_page = read_page<InodePage>(root).directory_root_address;
  const uint64_t index_page = allocate(ChunkKind::kPages);
  const uint64_t low_bucket = allocate(ChunkKind::kPages);
  const uint64_t high_bucket = allocate(ChunkKind::kPages);
  const uint64_t file = allocate(ChunkKind::kInodes);
  const uint64_t file_blocks = allocate(ChunkKind::kData, 2);
  const uint64_t sparse = allocate(ChunkKind::kInodes);
  const uint64_t extent_node = allocate(ChunkKind::kPages);
  const uint64_t outer = allocate(ChunkKind::kInodes);
  const uint64_t outer_page = allocate(ChunkKind::kPages);
  const uint64_t inner = allocate(ChunkKind::kInodes);
  const uint64_t inner_page = allocate(ChunkKind::kPages);
  const uint64_t orphan = allocate(ChunkKind::kInodes);
  const uint64_t orphan_directory = allocate(ChunkKind::kInodes);
  const uint64_t orphan_page = allocate(ChunkKind::kPages);
  const uint64_t reservation = superblock.get_reservation_address(1);
  const uint64_t free_queue = superblock.get_free_queue_address(1);
  const uint64_t orphan_table = superblock.get_orphan_page_address(1, 0);
  const uint64_t region = superblock.get_region_address(0);
  const uint64_t data_header = superblock.get_chunk_address(kDataChunk);
};

}  // namespace tandemfs
