#include "fsck/converted_blocks.h"

#include "journal/batch_io.h"

namespace tandemfs {

Task<Result<std::vector<uint64_t>>> find_invalid_converted_units(BlockDevice& device,
                                                                 const Superblock& superblock,
                                                                 const ChunkMap& map) {
  std::vector<DiskRange> ranges;
  for (const uint64_t block :
       map.find_blocks([&](uint64_t address) { return map.is_converted_to_metadata(address); })) {
    ranges.push_back({block, kBlockBytes});
  }
  std::vector<uint64_t> addresses;
  CO_TRY(co_await read_ranges(device, ranges, [&](size_t index, ByteSpan content) {
    const uint64_t block = ranges[index].address;
    const uint64_t unit_bytes = get_unit_bytes(map.get_block_kind(block));
    for (uint64_t offset = 0; offset < kBlockBytes; offset += unit_bytes) {
      if (!extract_image(content.subspan(offset, unit_bytes), block + offset,
                         superblock.volume_id)) {
        addresses.push_back(block + offset);
      }
    }
  }));
  co_return addresses;
}

}  // namespace tandemfs
