#include "fs/coherence/file_lock_usage.h"

#include <bit>
#include <boost/scope_exit.hpp>
#include <numeric>

#include "base/counter.h"

namespace tandemfs {
namespace {

static_assert(sizeof(FileLockUsageSector) == kSectorBytes);
constexpr uint64_t kHashesPerByte = 4;
constexpr uint64_t kHashesPerSector = kHashesPerByte * sizeof(FileLockUsageSector::bitmap);
constexpr uint8_t kConflictsWithShared = 1;
constexpr uint8_t kConflictsWithExclusive = 2;

Counter write_count("fs.file_lock_usage_writes");

struct BitPosition {
  explicit BitPosition(FileLockKey key) {
    const uint64_t hash = compute_checksum(get_struct_bytes(key), 0);
    sector_index = hash / kHashesPerSector % kFileLockUsageSectorCount;
    byte_index = hash % kHashesPerSector / kHashesPerByte;
    shift = hash % kHashesPerByte * 2;
  }

  uint8_t get_bits(const FileLockUsageSector& sector) const {
    return sector.bitmap[byte_index] >> shift;
  }

  uint64_t sector_index = 0;
  uint64_t byte_index = 0;
  uint64_t shift = 0;
};

uint8_t get_use_bits(FileLockType type) {
  return kConflictsWithExclusive | (type == FileLockType::kExclusive ? kConflictsWithShared : 0);
}

uint64_t get_sector_address(const Superblock& superblock, uint32_t slot, uint64_t sector_index) {
  return superblock.get_reservation_address(slot) -
         (kFileLockUsageSectorCount - sector_index) * kSectorBytes;
}

uint64_t compute_sector_checksum(const Superblock& superblock, const FileLockUsageSector& sector) {
  return compute_checksum(get_struct_bytes(sector).subspan(sizeof(sector.checksum)),
                          superblock.volume_id);
}

// Returns nullopt for a damaged sector.
std::optional<FileLockUsageSector> decode_sector(const Superblock& superblock, ByteSpan bytes) {
  const auto sector = ByteReader(bytes).read_struct<FileLockUsageSector>().value();
  const bool is_valid = sector.checksum == compute_sector_checksum(superblock, sector) ||
                        std::ranges::all_of(bytes, std::logical_not());
  return is_valid ? std::optional(sector) : std::nullopt;
}

// Evaluates to nullopt for an unreadable or damaged sector.
Task<std::optional<FileLockUsageSector>> read_sector(BufferContext& session, uint32_t slot,
                                                     uint64_t sector_index) {
  const Result<Bytes> bytes = co_await session.device->read(
      get_sector_address(session.superblock, slot, sector_index), kSectorBytes);
  co_return bytes ? decode_sector(session.superblock, *bytes) : std::nullopt;
}

bool contains_use(const FileLockUsageSector& sector, BitPosition position, FileLockType type,
                  ViewVersion version) {
  const uint8_t bits = get_use_bits(type);
  return sector.erased_version >= version ||
         (sector.last_version >= version && (position.get_bits(sector) & bits) == bits);
}

bool is_half_full(const FileLockUsageSector& sector) {
  return std::transform_reduce(sector.bitmap.begin(), sector.bitmap.end(), uint64_t{0}, std::plus(),
                               std::popcount<uint8_t>) >= kHashesPerSector;
}

}  // namespace

Task<FileLockUsage> FileLockUsage::read_record(BufferContext& session, uint32_t slot) {
  const Result<Bytes> bytes = co_await session.device->read(
      get_sector_address(session.superblock, slot, 0), kFileLockUsageSectorCount * kSectorBytes);
  FileLockUsage usage;
  for (size_t index = 0; bytes && index < kFileLockUsageSectorCount; ++index) {
    usage.sectors_[index] = decode_sector(
        session.superblock, ByteSpan(*bytes).subspan(index * kSectorBytes, kSectorBytes));
  }
  co_return usage;
}

bool FileLockUsage::has_conflict(FileLockKey key, FileLockType type, ViewVersion version) const {
  const BitPosition position(key);
  const std::optional<FileLockUsageSector>& sector = sectors_[position.sector_index];
  const uint8_t conflict_bit =
      type == FileLockType::kExclusive ? kConflictsWithExclusive : kConflictsWithShared;
  return !sector || sector->erased_version > version ||
         (sector->last_version > version && (position.get_bits(*sector) & conflict_bit) != 0);
}

bool FileLockUsageWriter::is_recorded(const View& view, FileLockKey key, FileLockType type) const {
  if (view.has_expired_file_locks == 0 || type == FileLockType::kUnlocked) {
    return true;
  }
  const BitPosition position(key);
  const auto& sector = sectors_[position.sector_index].durable;
  return sector && contains_use(*sector, position, type, get_view_version(view));
}

Task<> FileLockUsageWriter::record_use(BufferContext& session, const View& view, FileLockKey key,
                                       FileLockType type, ViewVersion obsolete_version) {
  const ViewVersion version = get_view_version(view);
  const BitPosition position(key);
  Sector& state = sectors_[position.sector_index];
  while (state.is_busy) {
    co_await sector_released_.wait();
  }
  state.is_busy = true;
  BOOST_SCOPE_EXIT_ALL(&) {
    state.is_busy = false;
    sector_released_.notify_all();
  };
  const uint32_t slot = session.options.node_id;
  FileLockUsageSector sector;
  if (state.durable) {
    sector = *state.durable;
    if (contains_use(sector, position, type, version)) {
      co_return;
    }
  } else {
    sector = (co_await read_sector(session, slot, position.sector_index))
                 .value_or(FileLockUsageSector{.erased_version = version});
  }
  // Within one view nothing is erased, so that each bit costs at most one write.
  if (sector.last_version < obsolete_version ||
      (sector.last_version < version && is_half_full(sector))) {
    sector = {.erased_version = std::max(sector.erased_version, sector.last_version)};
  }
  sector.last_version = std::max(sector.last_version, version);
  sector.bitmap[position.byte_index] |= get_use_bits(type) << position.shift;
  sector.checksum = compute_sector_checksum(session.superblock, sector);
  write_count.add();
  // A cancelled write may still take effect, and erase the bits of `durable`. It then raises
  // erased_version to their version.
  if (!co_await session.device->write(
          get_sector_address(session.superblock, slot, position.sector_index),
          get_struct_bytes(sector), Durability::kDurable)) {
    co_await sleep_until(Instant::max());
  }
  state.durable = sector;
}

}  // namespace tandemfs
