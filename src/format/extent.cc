#include "format/extent.h"

namespace tandemfs {
namespace {

struct ExtentHeader {
  uint64_t file_block = 0;
  uint64_t address = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;
};

static_assert(sizeof(ExtentHeader) == Extent::kHeaderBytes);

}  // namespace

size_t sum_entry_bytes(std::span<const Extent> entries) {
  size_t byte_count = 0;
  for (const Extent& entry : entries) {
    byte_count += entry.get_entry_bytes();
  }
  return byte_count;
}

size_t count_fitting_entries(std::span<const Extent> entries, size_t capacity_bytes) {
  size_t count = 0;
  for (; count < entries.size() && entries[count].get_entry_bytes() <= capacity_bytes; ++count) {
    capacity_bytes -= entries[count].get_entry_bytes();
  }
  return count;
}

Extent clip_extent(const Extent& extent, uint64_t first_block, uint64_t end_block) {
  first_block = std::clamp(first_block, extent.file_block, extent.get_end_block());
  end_block = std::clamp(end_block, first_block, extent.get_end_block());
  const uint64_t skipped_count = first_block - extent.file_block;
  Extent part{first_block, extent.address + skipped_count * kBlockBytes,
              static_cast<uint32_t>(end_block - first_block), extent.flags};
  if (extent.has_checksums()) {
    const auto checksums = std::span(extent.checksums.data() + skipped_count, part.block_count);
    part.checksums.assign(checksums.begin(), checksums.end());
  }
  return part;
}

void clip_extents(ExtentList& extents, uint64_t first_block, uint64_t end_block) {
  for (Extent& extent : extents) {
    if (extent.file_block < first_block || extent.get_end_block() > end_block) {
      extent = clip_extent(extent, first_block, end_block);
    }
  }
  erase_if(extents, [](const Extent& extent) { return extent.block_count == 0; });
}

uint64_t get_max_end_block(const Extent& extent) {
  return extent.is_checksummed() ? round_up(extent.file_block + 1, kChecksumGroupBlockCount)
                                 : UINT64_MAX;
}

// Extents of different chunks are never adjacent, because a chunk starts with its header.
bool try_merge_extents(Extent& extent, const Extent& next) {
  if (extent.get_end_block() != next.file_block || extent.flags != next.flags ||
      extent.address + extent.block_count * kBlockBytes != next.address ||
      next.get_end_block() > get_max_end_block(extent)) {
    return false;
  }
  extent.block_count += next.block_count;
  extent.checksums.insert(extent.checksums.end(), next.checksums.begin(), next.checksums.end());
  return true;
}

void append_extents(Bytes& image, std::span<const Extent> entries) {
  for (const Extent& entry : entries) {
    CHECK(entry.checksums.size() == (entry.has_checksums() ? entry.block_count : 0));
    append_struct(image,
                  ExtentHeader{entry.file_block, entry.address, entry.block_count, entry.flags});
    append_bytes(image, {reinterpret_cast<const uint8_t*>(entry.checksums.data()),
                         entry.checksums.size() * sizeof(BlockChecksum)});
  }
}

bool decode_extents(ByteSpan bytes, size_t capacity_bytes, ExtentList& entries) {
  entries.reserve(bytes.size() / (Extent::kHeaderBytes + sizeof(BlockChecksum)));
  while (!bytes.empty()) {
    const auto header = ByteReader(bytes).read_struct<ExtentHeader>();
    if (!header) {
      return false;
    }
    bytes = bytes.subspan(sizeof(ExtentHeader));
    Extent& entry = entries.emplace_back(
        Extent{header->file_block, header->address, header->block_count, header->flags});
    const size_t checksum_count = entry.has_checksums() ? entry.block_count : 0;
    const size_t checksum_bytes = checksum_count * sizeof(BlockChecksum);
    if (entry.get_entry_bytes() > capacity_bytes || checksum_bytes > bytes.size() ||
        entry.get_end_block() < entry.file_block ||
        entry.get_end_block() > get_max_end_block(entry)) {
      return false;
    }
    capacity_bytes -= entry.get_entry_bytes();
    entry.checksums.resize(checksum_count);
    std::ranges::copy(bytes.first(checksum_bytes),
                      reinterpret_cast<uint8_t*>(entry.checksums.data()));
    bytes = bytes.subspan(checksum_bytes);
  }
  return true;
}

}  // namespace tandemfs
