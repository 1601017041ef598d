#include "journal/mkfs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "block/storage/log_format.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/journal_format.h"
#include "format/region_page.h"
#include "format/superblock_copy.h"
#include "journal/batch_io.h"
#include "runtime/scheduler.h"

namespace tandemfs {
namespace {

constexpr uint64_t kChunkAlignment = 64 * kKibibyte;
constexpr uint64_t kGrowthFactor = 16;
constexpr uint64_t kJournalBytesPerOrphanByte = 32;

constexpr uint64_t kMaxDefaultJournalBytes = 32 * kMebibyte;
constexpr uint64_t kMinDefaultJournalBytes = 2 * kMebibyte;
constexpr uint64_t kMinDefaultChunkBytes = 256 * kKibibyte;
constexpr uint64_t kDeviceBytesPerJournalByte = 8;
// Enough for each of 256 nodes to fill several chunks of each kind.
constexpr uint64_t kTargetChunkCount = 8192;

constexpr uint64_t kRootInodeChunk = 0;
constexpr uint64_t kRootPageChunk = 1;

// On a small device the rings shrink first, and then the number of slots.
FormatOptions apply_defaults(FormatOptions options, uint64_t device_bytes) {
  const uint64_t total_journal_bytes = device_bytes / kDeviceBytesPerJournalByte;
  if (options.journal_bytes == 0) {
    const uint32_t slot_count = options.slot_count != 0 ? options.slot_count : kMaxSlotCount;
    options.journal_bytes = std::clamp(round_down(total_journal_bytes / slot_count, kMebibyte),
                                       kMinDefaultJournalBytes, kMaxDefaultJournalBytes);
  }
  if (options.slot_count == 0) {
    options.slot_count = static_cast<uint32_t>(
        std::clamp<uint64_t>(total_journal_bytes / options.journal_bytes, 1, kMaxSlotCount));
  }
  if (options.chunk_bytes == 0) {
    options.chunk_bytes = std::clamp(std::bit_floor(device_bytes / kTargetChunkCount),
                                     kMinDefaultChunkBytes, kMaxChunkBytes);
  }
  return options;
}

Result<Superblock> plan_volume(const FormatOptions& options, uint64_t device_bytes) {
  TRY(validate_sizes(options.slot_count, options.journal_bytes, options.chunk_bytes));
  Superblock superblock{
      .slot_count = options.slot_count,
      .volume_id = generate_random(),
      .slots_offset = kVolumeHeaderBytes,
      .orphan_table_bytes =
          round_up(options.journal_bytes / kJournalBytesPerOrphanByte, kBlockBytes),
      .journal_bytes = options.journal_bytes,
      .region_table_capacity =
          kGrowthFactor * (device_bytes / options.chunk_bytes / kChunksPerRegion + 1),
      .chunk_bytes = options.chunk_bytes,
      .root_inode_generation = generate_random() % UINT32_MAX + 1};
  superblock.name_hash_key = std::bit_cast<decltype(superblock.name_hash_key)>(
      std::array{generate_random(), generate_random()});
  superblock.region_table_offset = superblock.get_journal_header_address(options.slot_count);
  if (options.has_log_area && device_bytes >= kDeviceBytesPerJournalByte * kMinLogAreaBytes) {
    superblock.region_table_offset +=
        options.slot_count * superblock.get_default_log_part_bytes(device_bytes);
    superblock.required_features |= kFeatureLogArea;
  }
  superblock.chunks_offset =
      round_up(superblock.get_region_address(superblock.region_table_capacity), kChunkAlignment);
  const uint64_t required_bytes = superblock.get_chunk_address(kMinChunkCount);
  if (device_bytes < required_bytes) {
    return make_error(
        EINVAL, fmt::format("the device ({} bytes) is too small: slot_count {}, journal_bytes {} "
                            "and chunk_bytes {} need at least {} bytes",
                            device_bytes, options.slot_count, options.journal_bytes,
                            options.chunk_bytes, required_bytes));
  }
  superblock.chunk_count = (device_bytes - superblock.chunks_offset) / options.chunk_bytes;
  superblock.root_inode_address = superblock.get_chunk_address(kRootInodeChunk) + kBlockBytes;
  TRY(validate_geometry(superblock));
  return superblock;
}

// Builds everything of an empty volume except the superblock.
class EmptyVolumeBuilder {
 public:
  EmptyVolumeBuilder(const Superblock& superblock, const FormatOptions& options)
      : superblock_(superblock) {
    for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
      add_slot(slot);
    }
    for (uint64_t region = 0; region < superblock.get_region_count(); ++region) {
      add_region(region);
    }
    add_root_directory(options);
    if (superblock.has_log_area()) {
      writes_.push_back({superblock.get_log_area().first_address, kBlockBytes,
                         share_bytes(encode_empty_log_header())});
    }
  }

  std::vector<DiskWrite> take_writes() { return std::move(writes_); }

 private:
  void add_page(uint64_t address, Bytes image) {
    seal_page(image, address, kInitialPageVersion, superblock_.volume_id);
    writes_.push_back(make_page_write(share_bytes(std::move(image))));
  }

  void add_slot(uint32_t slot) {
    Bytes sectors = encode_journal_header(superblock_, slot, {});
    append_bytes(sectors, encode_superblock_copy({superblock_, get_wall_time_ns()}));
    writes_.push_back({superblock_.get_journal_header_address(slot), kBlockBytes,
                       share_bytes(std::move(sectors))});
    add_page(superblock_.get_reservation_address(slot), ReservationPage().encode());
    add_page(superblock_.get_free_queue_address(slot), FreeQueuePage().encode());
  }

  void add_region(uint64_t region) {
    RegionPage page;
    page.items.resize(count_region_chunks(superblock_.chunk_count, region));
    if (region == 0) {
      add_chunk(page, kRootInodeChunk, ChunkKind::kInodes);
      add_chunk(page, kRootPageChunk, ChunkKind::kPages);
    }
    add_page(superblock_.get_region_address(region), page.encode());
  }

  // Allocates the chunk's first unit.
  void add_chunk(RegionPage& region, uint64_t chunk, ChunkKind kind) {
    const uint64_t address = superblock_.get_chunk_address(chunk);
    ChunkMap map(address, superblock_.chunk_bytes, kind, 0);
    map.allocated.insert({address + kBlockBytes, 1, kind});
    add_page(address, map.encode());
    replace_chunk_usage(region, chunk, {}, map.compute_usage(), superblock_.chunk_bytes);
  }

  void add_root_directory(const FormatOptions& options) {
    const int64_t time_ns = get_wall_time_ns();
    InodePage inode;
    inode.generation = static_cast<uint32_t>(superblock_.root_inode_generation);
    inode.mode = S_IFDIR | 0755;
    inode.uid = options.root_uid;
    inode.gid = options.root_gid;
    inode.link_count = 1;
    inode.access_time_ns = inode.modification_time_ns = time_ns;
    inode.change_time_ns = inode.birth_time_ns = time_ns;
    inode.directory_root_address = superblock_.get_chunk_address(kRootPageChunk) + kBlockBytes;
    inode.parent_address = superblock_.root_inode_address;
    add_page(superblock_.root_inode_address, inode.encode());

    DirectoryPage root;
    root.inode_address = superblock_.root_inode_address;
    root.inode_generation = inode.generation;
    root.modification_time_ns = root.change_time_ns = time_ns;
    add_page(inode.directory_root_address, root.encode());
  }

  const Superblock& superblock_;
  std::vector<DiskWrite> writes_;
};

}  // namespace

Task<Result<Superblock>> format_volume(BlockDevice& device, FormatOptions options) {
  options = apply_defaults(options, device.get_size());
  const Superblock superblock = CO_TRY(plan_volume(options, device.get_size()));

  // The old superblock is invalid before anything that it describes changes.
  const Bytes zeros(kVolumeHeaderBytes);
  CO_TRY(co_await device.write(0, zeros, Durability::kDurable));
  std::vector<DiskWrite> writes = EmptyVolumeBuilder(superblock, options).take_writes();
  CO_TRY(co_await write_ranges(device, std::move(writes), kBulkBurstBytes));
  CO_TRY(co_await device.flush());
  const Bytes sector = encode_superblock(superblock);
  CO_TRY(co_await device.write(0, sector, Durability::kDurable));
  co_return decode_superblock(sector, device.get_size());
}

}  // namespace tandemfs
