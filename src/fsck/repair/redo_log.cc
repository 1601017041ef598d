#include "fsck/repair/redo_log.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

constexpr uint64_t kCommitOffset = kSectorBytes;

// A group is a sector of offsets, of which 0 is unused, and then a sector for each.
using GroupOffsets = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;
constexpr uint64_t kSectorsPerGroup = std::tuple_size_v<GroupOffsets> - 1;
constexpr uint64_t kGroupBytes = (1 + kSectorsPerGroup) * kSectorBytes;

struct Commit {
  uint64_t group_count = 0;
  uint64_t checksum = 0;  // Chained through all groups, from the volume id.
};

uint64_t get_groups_per_ring(const Superblock& superblock) {
  return superblock.journal_bytes / kGroupBytes;
}

uint64_t get_max_group_count(const Superblock& superblock) {
  return superblock.slot_count * get_groups_per_ring(superblock);
}

uint64_t get_group_address(const Superblock& superblock, uint64_t index) {
  const uint64_t groups_per_ring = get_groups_per_ring(superblock);
  return superblock.get_journal_ring_offset(static_cast<uint32_t>(index / groups_per_ring)) +
         index % groups_per_ring * kGroupBytes;
}

Task<Status> write_commit(BlockDevice& device, Commit commit) {
  Bytes sector;
  append_struct(sector, commit);
  sector.resize(kSectorBytes);
  co_return co_await device.write(kCommitOffset, sector, Durability::kDurable);
}

std::vector<DiskWrite> decode_group(ByteSpan group) {
  std::vector<DiskWrite> writes;
  ByteReader reader(group);
  const GroupOffsets offsets = *reader.read_struct<GroupOffsets>();
  for (size_t index = 0; index < kSectorsPerGroup && offsets[index] != 0; ++index) {
    const ByteSpan sector = *reader.read_bytes(kSectorBytes);
    writes.push_back({offsets[index], kSectorBytes, share_bytes({sector.begin(), sector.end()})});
  }
  return writes;
}

}  // namespace

Status check_redo_log_capacity(const Superblock& superblock,
                               const OverlayDevice::Sectors& sectors) {
  const uint64_t capacity = get_max_group_count(superblock) * kSectorsPerGroup;
  if (sectors.size() > capacity) {
    return make_error(ENOSPC, fmt::format("the repair changes {} bytes, but the journals, which "
                                          "hold its redo log, have room for {}",
                                          sectors.size() * kSectorBytes, capacity * kSectorBytes));
  }
  return {};
}

Task<Status> write_redo_log(BlockDevice& device, const Superblock& superblock,
                            const OverlayDevice::Sectors& sectors) {
  Commit commit{.checksum = superblock.volume_id};
  for (auto sector = sectors.upper_bound(0); sector != sectors.end(); ++commit.group_count) {
    GroupOffsets offsets{};
    Bytes group(kSectorBytes);
    for (size_t index = 0; index < kSectorsPerGroup && sector != sectors.end(); ++index, ++sector) {
      offsets[index] = sector->first;
      append_bytes(group, sector->second);
    }
    std::memcpy(group.data(), offsets.data(), kSectorBytes);
    group.resize(kGroupBytes);
    commit.checksum = compute_checksum(group, commit.checksum);
    CO_TRY(co_await device.write(get_group_address(superblock, commit.group_count), group,
                                 Durability::kVolatile));
  }
  CO_TRY(co_await device.flush());
  co_return co_await write_commit(device, commit);
}

Task<Result<bool>> apply_redo_log(BlockDevice& device, const Superblock& superblock,
                                  const ProgressCallback& on_progress) {
  // The commit may be visible and not yet durable.
  CO_TRY(co_await device.flush());
  const Bytes sector = CO_TRY(co_await device.read(kCommitOffset, kSectorBytes));
  const Commit commit = *ByteReader(sector).read_struct<Commit>();
  if (commit.group_count == 0 || commit.group_count > get_max_group_count(superblock)) {
    co_return false;
  }
  uint64_t checksum = superblock.volume_id;
  for (uint64_t index = 0; index < commit.group_count; ++index) {
    const Bytes group =
        CO_TRY(co_await device.read(get_group_address(superblock, index), kGroupBytes));
    checksum = compute_checksum(group, checksum);
  }
  if (checksum != commit.checksum) {
    co_return false;
  }
  for (uint64_t index = 0; index < commit.group_count; ++index) {
    on_progress("writing the repair", index, commit.group_count);
    const Bytes group =
        CO_TRY(co_await device.read(get_group_address(superblock, index), kGroupBytes));
    CO_TRY(co_await write_ranges(device, decode_group(group), kBulkBurstBytes));
  }
  CO_TRY(co_await device.flush());
  co_return true;
}

Task<Status> erase_redo_log(BlockDevice& device) { return write_commit(device, {}); }

}  // namespace tandemfs
