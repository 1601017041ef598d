#pragma once

// Every metadata page is a PageHeader, a fixed part and an array of items. A page's image is its
// used bytes, as held in caches, journal records and value blocks. On the disk, zeros pad the
// image to the page size.

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/check.h"

namespace tandemfs {

// The version of a page that mkfs or grow has written and no transaction has changed.
inline constexpr uint64_t kInitialPageVersion = 1;

enum class PageType : uint16_t {
  kVersion1Region = 1,  // Read only; the first change of the region replaces it with kRegion.
  kChunkHeader,
  kReservation,
  kFreeQueue,
  kOrphans,
  kInode,
  kFreedInode,  // Header only. Replaces an inode before its sector is reused.
  kExtentNode,
  kDirectory,
  kFreedPage,  // Header only. Replaces a 4 KiB page before its block is reused.
  kXattr,
  kRegion,
  kOrphanOverflow,
};

struct PageHeader {
  uint64_t checksum = 0;  // Of the rest of the image, seeded with the volume id.
  uint64_t address = 0;
  uint64_t version = 0;
  PageType type{};
  uint16_t image_bytes = 0;
  uint32_t delta_result_bytes = 0;  // 0 except in a delta; see page_delta.h.
};

constexpr uint64_t get_page_bytes(PageType type) {
  const bool is_sector = type == PageType::kRegion || type == PageType::kVersion1Region ||
                         type == PageType::kOrphans || type == PageType::kOrphanOverflow ||
                         type == PageType::kInode || type == PageType::kFreedInode;
  return is_sector ? kSectorBytes : kBlockBytes;
}

// Requires an image of at least sizeof(PageHeader) bytes.
inline PageHeader get_page_header(ByteSpan image) {
  return *ByteReader(image).read_struct<PageHeader>();
}

// Returns an unsealed image with no body.
Bytes encode_empty_page(PageType type);

uint64_t compute_page_checksum(ByteSpan image, uint64_t volume_id);

// Sets the address, version, length and checksum of an encoded image.
void seal_page(Bytes& image, uint64_t address, uint64_t version, uint64_t volume_id);

// Whether `image` is a sealed image of a known type for `address`.
bool is_valid_image(ByteSpan image, uint64_t address, uint64_t volume_id);

// Returns the image within a page as read from the disk, or nullopt if the page is torn, corrupt,
// misplaced or of another size.
std::optional<ByteSpan> extract_image(ByteSpan page, uint64_t address, uint64_t volume_id);

// Returns `image` padded to its page size.
Bytes pad_image(ByteSpan image);

// The decoded form of a page. `Fields` is the fixed part.
template <PageType kPageType, PackedStruct FieldsType, PackedStruct Item>
struct Page : FieldsType {
  using Fields = FieldsType;
  static constexpr PageType kType = kPageType;
  static constexpr size_t kCapacity =
      (get_page_bytes(kType) - sizeof(PageHeader) - sizeof(Fields)) / sizeof(Item);

  std::vector<Item> items;

  // Returns an unsealed image.
  Bytes encode() const {
    CHECK(items.size() <= kCapacity);
    Bytes image;
    image.reserve(sizeof(PageHeader) + sizeof(Fields) + items.size() * sizeof(Item));
    append_struct(image, PageHeader{.type = kType});
    append_struct<Fields>(image, *this);
    append_bytes(image,
                 {reinterpret_cast<const uint8_t*>(items.data()), items.size() * sizeof(Item)});
    return image;
  }

  // Returns nullopt if `image` has another type or an impossible length.
  static std::optional<Page> decode(ByteSpan image) {
    ByteReader reader(image);
    const auto header = reader.read_struct<PageHeader>();
    const auto fields = reader.read_struct<Fields>();
    const ByteSpan body = reader.get_remaining();
    if (!header || !fields || header->type != kType || body.size() % sizeof(Item) != 0 ||
        body.size() / sizeof(Item) > kCapacity) {
      return std::nullopt;
    }
    if constexpr (std::is_same_v<Item, uint8_t>) {
      return Page{*fields, {body.begin(), body.end()}};
    } else {
      Page page{*fields, std::vector<Item>(body.size() / sizeof(Item))};
      std::ranges::copy(body, reinterpret_cast<uint8_t*>(page.items.data()));
      return page;
    }
  }
};

}  // namespace tandemfs
