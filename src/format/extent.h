#pragma once

// The entries of an extent tree, and the pages that hold them. The checksums of a file's blocks
// follow their extent in the same page, so they need no I/O of their own and commit with it.

#include <variant>

#include "base/small_vector.h"
#include "format/page.h"

namespace tandemfs {

// The blocks are preallocated, and read as zeros. They may lie beyond the file's size.
inline constexpr uint32_t kExtentFlagUnwritten = 1;
// Each block has a checksum, or room for one if it is unwritten. Formats 1 and 2 lack this flag.
inline constexpr uint32_t kExtentFlagChecksummed = 2;
inline constexpr uint32_t kBlockChecksumFormatVersion = 3;
// A checksummed extent lies within one aligned group of this many file blocks. Seven such extents
// fill a node to 93%.
inline constexpr uint64_t kChecksumGroupBlockCount = 128;

using BlockChecksum = uint32_t;

// Entries are sorted by file_block. At depth 0 an entry maps block_count file blocks to consecutive
// blocks of one chunk. At a greater depth `address` is an extent node of the next lower depth,
// block_count is 0, and file_block is that of the subtree's first extent.
struct Extent {
  // Of the fields before `checksums`.
  static constexpr size_t kHeaderBytes = 24;

  uint64_t file_block = 0;
  uint64_t address = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;
  // One for each block if has_checksums, and otherwise empty. A body of 64 KiB allocates nothing.
  boost::container::small_vector<BlockChecksum, 16> checksums;

  uint64_t get_end_block() const { return file_block + block_count; }
  bool is_unwritten() const { return (flags & kExtentFlagUnwritten) != 0; }
  bool is_checksummed() const { return (flags & kExtentFlagChecksummed) != 0; }
  bool has_checksums() const { return is_checksummed() && !is_unwritten(); }
  // Whether it holds data that format 1 or 2 has written.
  bool lacks_checksums() const { return !is_checksummed() && !is_unwritten(); }
  // What it takes of a page's capacity unless it is packed. The checksums of unwritten blocks
  // count.
  size_t get_entry_bytes() const {
    return kHeaderBytes + (is_checksummed() ? block_count * sizeof(BlockChecksum) : 0);
  }
};

// A small file has one extent.
using ExtentList = SmallVector<Extent, 1>;

// A page whose entries exceed its capacity is *packed*: each sequence of checksummed entries that
// one extent would map but for kExtentFlagUnwritten is stored under one header. Writing or zeroing
// checksummed blocks therefore never changes sum_entry_bytes, and needs no free space. Decoding
// yields ordinary entries.

// What `entries` take of a page's capacity if it is packed.
size_t sum_entry_bytes(std::span<const Extent> entries);
// Whether a page with `entries` is packed, which requires kFeaturePackedExtents.
bool needs_packing(std::span<const Extent> entries, size_t capacity_bytes);
// How many of the first `entries` fit in `capacity_bytes`.
size_t count_fitting_entries(std::span<const Extent> entries, size_t capacity_bytes);

// Returns the part of `extent` within [first_block, end_block), which may have no block.
Extent clip_extent(const Extent& extent, uint64_t first_block, uint64_t end_block);
// Clips each of `extents`, and removes the empty ones.
void clip_extents(ExtentList& extents, uint64_t first_block, uint64_t end_block);

// The first file block that an entry with the start and the flags of `extent` cannot include.
uint64_t get_max_end_block(const Extent& extent);

// Appends `next` to `extent` if one entry can hold both.
bool try_merge_extents(Extent& extent, const Extent& next);

void append_extents(Bytes& image, std::span<const Extent> entries, size_t capacity_bytes);
// Appends to `entries`. Returns false if `bytes` is malformed or exceeds `capacity_bytes`.
bool decode_extents(ByteSpan bytes, size_t capacity_bytes, ExtentList& entries);

// Like Page, for items of variable length. A page with a Schedule type stores that instead if its
// fields say so.
template <PageType kPageType, PackedStruct FieldsType, typename Schedule = std::monostate>
struct ExtentPage : FieldsType {
  using Fields = FieldsType;
  static constexpr PageType kType = kPageType;
  static constexpr size_t kCapacityBytes =
      get_page_bytes(kType) - sizeof(PageHeader) - sizeof(Fields);
  static constexpr bool kHasSchedule = !std::is_same_v<Schedule, std::monostate>;

  ExtentList items;
  [[no_unique_address]] Schedule slice_schedule;

  bool is_packed() const { return needs_packing(items, kCapacityBytes); }

  // Returns an unsealed image. `image` is an empty buffer for it.
  Bytes encode(Bytes image = {}) const {
    const size_t item_bytes = sum_entry_bytes(items);
    CHECK(item_bytes <= kCapacityBytes);
    image.reserve(sizeof(PageHeader) + sizeof(Fields) + item_bytes);
    append_struct(image, PageHeader{.type = kType});
    append_struct<Fields>(image, *this);
    if constexpr (kHasSchedule) {
      if (this->has_slice_schedule()) {
        slice_schedule.append_to(image);
        return image;
      }
    }
    append_extents(image, items, kCapacityBytes);
    return image;
  }

  // Requires empty `items`. Returns false if `image` has another type or malformed items.
  bool decode_from(ByteSpan image) {
    constexpr size_t kFixedBytes = sizeof(PageHeader) + sizeof(Fields);
    if (image.size() < kFixedBytes || get_page_header(image).type != kType) {
      return false;
    }
    std::memcpy(static_cast<Fields*>(this), &image[sizeof(PageHeader)], sizeof(Fields));
    if constexpr (kHasSchedule) {
      if (this->has_slice_schedule()) {
        return slice_schedule.decode_from(image.subspan(kFixedBytes));
      }
    }
    return image.size() == kFixedBytes ||
           decode_extents(image.subspan(kFixedBytes), kCapacityBytes, items);
  }

  static std::optional<ExtentPage> decode(ByteSpan image) {
    std::optional<ExtentPage> page(std::in_place);
    if (!page->decode_from(image)) {
      page.reset();
    }
    return page;
  }
};

}  // namespace tandemfs
