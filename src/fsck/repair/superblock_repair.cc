#include "fsck/repair/superblock_repair.h"

#include "format/region_page.h"
#include "journal/mkfs.h"
#include "journal/replay.h"
#include "runtime/scheduler.h"

namespace tandemfs {
namespace {

// Covers the second slot of any geometry, and about 60 slots of the default one.
constexpr uint64_t kCopySearchBytes = 2 * kMaxJournalBytes;
constexpr uint64_t kReadBytes = 4 * kMebibyte;

// Whether the root inode or the first region page is where `superblock` expects it.
Task<Result<bool>> has_matching_page(BlockDevice& device, const Superblock& superblock) {
  for (const uint64_t address : {superblock.root_inode_address, superblock.get_region_address(0)}) {
    if (address + kSectorBytes <= device.get_size()) {
      const Bytes sector = CO_TRY(co_await device.read(address, kSectorBytes));
      if (extract_image(sector, address, superblock.volume_id)) {
        co_return true;
      }
    }
  }
  co_return false;
}

// Only the first slot's copy is at an address that no earlier volume and no file's data can have.
// Any other must be supported by the damaged superblock or by the volume's pages.
Task<Result<std::optional<SuperblockCopy>>> find_copy(BlockDevice& device,
                                                      const Superblock& damaged,
                                                      const ProgressCallback& on_progress) {
  std::optional<SuperblockCopy> best;
  std::tuple<bool, bool, int64_t> best_rank;
  const uint64_t end = round_down(std::min(kCopySearchBytes, device.get_size()), kBlockBytes);
  for (uint64_t start = 0; start < end; start += kReadBytes) {
    on_progress("searching for a superblock", start, end);
    const Bytes bytes = CO_TRY(co_await device.read(start, std::min(kReadBytes, end - start)));
    for (uint64_t offset = kSectorBytes; offset < bytes.size(); offset += kBlockBytes) {
      const auto copy =
          decode_superblock_copy(ByteSpan(bytes).subspan(offset, kSectorBytes), start + offset);
      if (!copy) {
        continue;
      }
      if (start + offset == kVolumeHeaderBytes + kSectorBytes) {
        co_return copy;
      }
      const bool has_page = CO_TRY(co_await has_matching_page(device, copy->superblock));
      const std::tuple rank(copy->superblock.volume_id == damaged.volume_id, has_page,
                            copy->write_time_ns);
      if (!best || rank > best_rank) {
        best = copy;
        best_rank = rank;
      }
    }
  }
  co_return best;
}

// The volume may have grown since the copy was written. It extends to the last chunk that a region
// page lists, or else to the end of that region or of the device.
Task<Result<uint64_t>> infer_chunk_count(BlockDevice& device, const Superblock& superblock) {
  if (device.get_size() < superblock.get_volume_bytes()) {
    co_return superblock.chunk_count;
  }
  const uint64_t max_chunk_count = superblock.get_chunk_index(device.get_size());
  uint64_t region_count = superblock.get_region_count();
  for (uint64_t region = region_count;
       region < superblock.region_table_capacity && region * kChunksPerRegion < max_chunk_count;
       ++region) {
    const uint64_t address = superblock.get_region_address(region);
    const Bytes sector = CO_TRY(co_await device.read(address, kSectorBytes));
    region_count = extract_image(sector, address, superblock.volume_id) ? region + 1 : region_count;
  }
  const uint64_t last_address = superblock.get_region_address(region_count - 1);
  const Bytes last_sector = CO_TRY(co_await device.read(last_address, kSectorBytes));
  const auto image = extract_image(last_sector, last_address, superblock.volume_id);
  const auto last_region = image ? decode_region(*image, superblock.chunk_bytes) : std::nullopt;
  const uint64_t last_count = last_region ? last_region->page.items.size() : kChunksPerRegion;
  co_return std::clamp((region_count - 1) * kChunksPerRegion + last_count, superblock.chunk_count,
                       max_chunk_count);
}

Result<LoadedSuperblock> validate_superblock(Superblock superblock, SuperblockState state,
                                             uint64_t device_bytes) {
  superblock.required_features &= ~kFeatureRepairPending;
  return LoadedSuperblock{TRY(decode_superblock(encode_superblock(superblock), device_bytes)),
                          state};
}

}  // namespace

Task<Result<LoadedSuperblock>> load_superblock(BlockDevice& device, const RepairOptions& options) {
  Bytes sector(kSectorBytes);
  if (device.get_size() >= kSectorBytes) {
    sector = CO_TRY(co_await device.read(0, kSectorBytes));
  }
  const Result<Superblock> decoded = decode_superblock(sector, device.get_size());
  if (decoded) {
    const SuperblockCopy copy = CO_TRY(co_await read_superblock_copy(device, *decoded));
    if (copy.superblock.chunk_count > decoded->chunk_count) {  // The write of a growth was lost.
      co_return validate_superblock(copy.superblock, SuperblockState::kRestored, device.get_size());
    }
    co_return LoadedSuperblock{*decoded};
  }
  const Error& error = decoded.error();
  const Superblock stored = *ByteReader(sector).read_struct<Superblock>();
  if (error.code == EINPROGRESS) {
    co_return validate_superblock(stored, SuperblockState::kRepairPending, device.get_size());
  }
  const bool has_magic = stored.magic == kSuperblockMagic;
  if (has_magic && error.code != EIO) {
    co_return tl::unexpected(error);
  }
  auto copy = CO_TRY(co_await find_copy(device, stored, options.on_progress));
  if (!copy) {
    co_return make_error(error.code, error.message + "; no copy of a superblock was found");
  }
  if (!has_magic && !options.restores_missing_superblock) {
    co_return make_error(error.code, error.message +
                                         "; unless the device has been reused for something else, "
                                         "--restore-superblock restores it from a copy");
  }
  copy->superblock.format_version = kFormatVersion;  // The copy may be older than an upgrade.
  copy->superblock.chunk_count = CO_TRY(co_await infer_chunk_count(device, copy->superblock));
  co_return validate_superblock(copy->superblock, SuperblockState::kRestored, device.get_size());
}

Task<Status> refresh_superblock_copies(BlockDevice& device, const Superblock& superblock,
                                       const GrowthHistory& history) {
  const Bytes new_sector = encode_superblock_copy({superblock, get_wall_time_ns(), history});
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    const uint64_t address = get_superblock_copy_address(superblock, slot);
    const Bytes sector = CO_TRY(co_await device.read(address, kSectorBytes));
    const auto copy = decode_superblock_copy(sector, address);
    if (!copy || copy->superblock.volume_id != superblock.volume_id ||
        copy->superblock.journal_bytes != superblock.journal_bytes) {
      CO_TRY(co_await device.write(address, new_sector, Durability::kVolatile));
    }
  }
  co_return co_await device.flush();
}

}  // namespace tandemfs
