#include "format/page.h"

#include <algorithm>

#include "base/checksum.h"

namespace tandemfs {

uint64_t compute_page_checksum(ByteSpan image, uint64_t volume_id) {
  return compute_checksum(image.subspan(sizeof(PageHeader::checksum)), volume_id);
}

Bytes encode_empty_page(PageType type) {
  Bytes image;
  append_struct(image, PageHeader{.type = type});
  return image;
}

void seal_page(Bytes& image, uint64_t address, uint64_t version, uint64_t volume_id) {
  PageHeader header = get_page_header(image);
  header.address = address;
  header.version = version;
  header.image_bytes = static_cast<uint16_t>(image.size());
  std::memcpy(image.data(), &header, sizeof(header));
  header.checksum = compute_page_checksum(image, volume_id);
  std::memcpy(image.data(), &header.checksum, sizeof(header.checksum));
}

bool is_valid_image(ByteSpan image, uint64_t address, uint64_t volume_id) {
  const auto header = ByteReader(image).read_struct<PageHeader>();
  return header && header->address == address && header->image_bytes == image.size() &&
         header->type >= PageType::kVersion1Region && header->type <= PageType::kOrphanOverflow &&
         image.size() <= get_page_bytes(header->type) &&
         header->checksum == compute_page_checksum(image, volume_id);
}

std::optional<ByteSpan> extract_image(ByteSpan page, uint64_t address, uint64_t volume_id) {
  const auto header = ByteReader(page).read_struct<PageHeader>();
  if (!header || page.size() != get_page_bytes(header->type) || header->image_bytes > page.size() ||
      header->delta_result_bytes != 0) {
    return std::nullopt;
  }
  static constexpr std::array<uint8_t, kBlockBytes> kZeros{};
  const ByteSpan image = page.first(header->image_bytes);
  const ByteSpan padding = page.subspan(image.size());
  if (!is_valid_image(image, address, volume_id) ||
      !std::equal(padding.begin(), padding.end(), kZeros.begin())) {
    return std::nullopt;
  }
  return image;
}

Bytes pad_image(ByteSpan image) {
  Bytes page(get_page_bytes(get_page_header(image).type));
  std::ranges::copy(image, page.begin());
  return page;
}

}  // namespace tandemfs
