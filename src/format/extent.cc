#include "format/extent.h"

#include <algorithm>
#include <bitset>

namespace tandemfs {
namespace {

struct ExtentHeader {
  uint64_t file_block = 0;
  uint64_t address = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;
};

static_assert(sizeof(ExtentHeader) == Extent::kHeaderBytes);

// Marks the block_count of a packed entry. A program without packing finds that count too high for
// any page. A value follows for each block: its checksum, or for an unwritten block the entry's
// sentinel, which is stored in the flags above kSentinelShift.
constexpr uint32_t kPackedCountBit = uint32_t{1} << 31;
constexpr uint32_t kSentinelShift = 8;

// Whether `next` follows `extent` in the file and on the volume, within the limit of one entry.
// Extents of different chunks are never adjacent, because a chunk starts with its header.
bool is_adjacent(const Extent& extent, const Extent& next) {
  return extent.get_end_block() == next.file_block &&
         extent.address + extent.block_count * kBlockBytes == next.address &&
         next.get_end_block() <= get_max_end_block(extent);
}

// Whether a packed page stores `entries[index]` under the header of its predecessor.
bool shares_header(std::span<const Extent> entries, size_t index) {
  return index > 0 && entries[index].is_checksummed() && entries[index - 1].is_checksummed() &&
         is_adjacent(entries[index - 1], entries[index]);
}

size_t get_packed_bytes(std::span<const Extent> entries, size_t index) {
  return entries[index].get_entry_bytes() -
         (shares_header(entries, index) ? Extent::kHeaderBytes : 0);
}

void append_checksums(Bytes& image, const Extent& entry) {
  CHECK(entry.checksums.size() == (entry.has_checksums() ? entry.block_count : 0));
  append_bytes(image, {reinterpret_cast<const uint8_t*>(entry.checksums.data()),
                       entry.checksums.size() * sizeof(BlockChecksum)});
}

// Returns the lowest value that is no checksum of `entries`, which lie within one group.
BlockChecksum choose_sentinel(std::span<const Extent> entries) {
  std::bitset<kChecksumGroupBlockCount + 1> is_used;
  for (const Extent& entry : entries) {
    for (const BlockChecksum checksum : entry.checksums) {
      if (checksum < is_used.size()) {
        is_used.set(checksum);
      }
    }
  }
  BlockChecksum sentinel = 0;
  while (is_used.test(sentinel)) {
    ++sentinel;
  }
  return sentinel;
}

void append_packed_entry(Bytes& image, std::span<const Extent> entries) {
  const Extent& first = entries.front();
  const auto block_count = static_cast<uint32_t>(entries.back().get_end_block() - first.file_block);
  const BlockChecksum sentinel = choose_sentinel(entries);
  append_struct(image, ExtentHeader{first.file_block, first.address, block_count | kPackedCountBit,
                                    kExtentFlagChecksummed | sentinel << kSentinelShift});
  for (const Extent& entry : entries) {
    append_checksums(image, entry);
    for (uint32_t index = 0; entry.is_unwritten() && index < entry.block_count; ++index) {
      append_struct(image, sentinel);
    }
  }
}

// Replaces the last of `entries` with its written and unwritten parts.
void unpack_last_entry(ExtentList& entries, BlockChecksum sentinel) {
  const Extent packed = std::move(entries.back());
  entries.pop_back();
  for (uint32_t start = 0, end = 0; start < packed.block_count; start = end) {
    const bool is_unwritten = packed.checksums[start] == sentinel;
    while (end < packed.block_count && (packed.checksums[end] == sentinel) == is_unwritten) {
      ++end;
    }
    Extent& part = entries.emplace_back(
        clip_extent(packed, packed.file_block + start, packed.file_block + end));
    if (is_unwritten) {
      part.flags |= kExtentFlagUnwritten;
      part.checksums.clear();
    }
  }
}

}  // namespace

size_t sum_entry_bytes(std::span<const Extent> entries) {
  size_t byte_count = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    byte_count += get_packed_bytes(entries, index);
  }
  return byte_count;
}

bool needs_packing(std::span<const Extent> entries, size_t capacity_bytes) {
  size_t byte_count = 0;
  for (const Extent& entry : entries) {
    byte_count += entry.get_entry_bytes();
  }
  return byte_count > capacity_bytes;
}

size_t count_fitting_entries(std::span<const Extent> entries, size_t capacity_bytes) {
  size_t count = 0;
  for (; count < entries.size() && get_packed_bytes(entries, count) <= capacity_bytes; ++count) {
    capacity_bytes -= get_packed_bytes(entries, count);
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

bool try_merge_extents(Extent& extent, const Extent& next) {
  if (extent.flags != next.flags || !is_adjacent(extent, next)) {
    return false;
  }
  extent.block_count += next.block_count;
  extent.checksums.insert(extent.checksums.end(), next.checksums.begin(), next.checksums.end());
  return true;
}

void append_extents(Bytes& image, std::span<const Extent> entries, size_t capacity_bytes) {
  const bool is_packed = needs_packing(entries, capacity_bytes);
  while (!entries.empty()) {
    size_t count = 1;
    while (is_packed && count < entries.size() && shares_header(entries, count)) {
      ++count;
    }
    if (const Extent& entry = entries.front(); count == 1) {
      append_struct(image,
                    ExtentHeader{entry.file_block, entry.address, entry.block_count, entry.flags});
      append_checksums(image, entry);
    } else {
      append_packed_entry(image, entries.first(count));
    }
    entries = entries.subspan(count);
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
    const bool is_packed = header->block_count > kPackedCountBit &&
                           header->block_count <= kPackedCountBit + kChecksumGroupBlockCount;
    Extent& entry = entries.emplace_back(
        is_packed
            ? Extent{header->file_block, header->address, header->block_count - kPackedCountBit,
                     kExtentFlagChecksummed}
            : Extent{header->file_block, header->address, header->block_count, header->flags});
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
    if (is_packed) {
      unpack_last_entry(entries, header->flags >> kSentinelShift);
    }
  }
  return true;
}

}  // namespace tandemfs
