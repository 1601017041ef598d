#include "journal/superblock_io.h"

namespace tandemfs {

Task<Result<Superblock>> read_superblock(BlockDevice& device) {
  Bytes sector;
  if (device.get_size() >= kSectorBytes) {
    sector = CO_TRY(co_await device.read(0, kSectorBytes));
  }
  CO_TRY(co_await device.extend(0));  // The volume may have grown since the size was last read.
  co_return decode_superblock(sector, device.get_size());
}

Task<Result<SuperblockCopy>> read_superblock_copy(BlockDevice& device, Superblock superblock) {
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    const uint64_t address = get_superblock_copy_address(superblock, slot);
    const Bytes sector = CO_TRY(co_await device.read(address, kSectorBytes));
    const auto copy = decode_superblock_copy(sector, address);
    if (copy && copy->superblock.volume_id == superblock.volume_id) {
      co_return *copy;
    }
  }
  co_return SuperblockCopy();
}

Task<Result<Superblock>> update_superblock(BlockDevice& device,
                                           std::function<Status(Superblock&)> edit) {
  while (true) {
    const Bytes sector = CO_TRY(co_await device.read(0, kSectorBytes));
    CO_TRY(co_await device.extend(0));
    Superblock superblock = CO_TRY(decode_superblock(sector, device.get_size()));
    CO_TRY(edit(superblock));
    CO_TRY(validate_geometry(superblock));
    const Bytes replacement = encode_superblock(superblock);
    const bool is_written =
        CO_TRY(co_await device.compare_and_write(0, sector, replacement, Durability::kDurable));
    if (is_written) {
      co_return superblock;
    }
  }
}

}  // namespace tandemfs
