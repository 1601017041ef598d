#include "format/page_delta.h"

#include <bitset>
#include <utility>

namespace tandemfs {
namespace {

// The unit of comparison. Shorter ranges save fewer instructions than they cost.
constexpr size_t kUnitBytes = 32;
constexpr size_t kRangesOffset = sizeof(PageHeader) + sizeof(DeltaFields);

bool has_deltas(PageType type) {
  return type == PageType::kDirectory || type == PageType::kExtentNode ||
         type == PageType::kReservation || type == PageType::kFreeQueue;
}

DeltaFields get_fields(ByteSpan delta) {
  return *ByteReader(delta.subspan(sizeof(PageHeader))).read_struct<DeltaFields>();
}

// The sectors that the nonempty range [begin, end) touches.
uint8_t get_sectors(size_t begin, size_t end) {
  return (1U << divide_rounding_up(end, kSectorBytes)) - (1U << (begin / kSectorBytes));
}

// Returns the offset of the first unit in [offset, end) that differs, or `end`.
size_t find_difference(const uint8_t* left, const uint8_t* right, size_t offset, size_t end) {
  constexpr size_t kStrideBytes = 8 * kUnitBytes;
  while (end - offset >= kStrideBytes &&
         std::memcmp(left + offset, right + offset, kStrideBytes) == 0) {
    offset += kStrideBytes;
  }
  while (offset < end && std::memcmp(left + offset, right + offset, kUnitBytes) == 0) {
    offset += kUnitBytes;
  }
  return offset;
}

// Calls `visit(offset, bytes)` for each range. Returns false at a malformed one.
template <typename Visitor>
bool visit_ranges(ByteSpan delta, const Visitor& visit) {
  const size_t result_bytes = get_page_header(delta).delta_result_bytes;
  for (ByteReader reader(delta.subspan(kRangesOffset)); !reader.empty();) {
    const auto range = reader.read_struct<DeltaRange>();
    const auto bytes = range ? reader.read_bytes(range->length) : std::nullopt;
    if (!bytes || range->offset < sizeof(PageHeader) ||
        range->offset + bytes->size() > result_bytes) {
      return false;
    }
    visit(range->offset, *bytes);
  }
  return true;
}

void seal_delta(std::span<uint8_t> delta, PageHeader header, uint64_t volume_id) {
  header.image_bytes = static_cast<uint16_t>(delta.size());
  std::memcpy(delta.data(), &header, sizeof(header));
  header.checksum = compute_page_checksum(delta, volume_id);
  std::memcpy(delta.data(), &header.checksum, sizeof(header.checksum));
}

}  // namespace

bool can_encode_delta(ByteSpan base, ByteSpan image) {
  const PageType type = get_page_header(image).type;
  return has_deltas(type) && get_page_header(base).type == type;
}

uint8_t append_delta(ByteSpan base, ByteSpan image, uint64_t volume_id, Bytes& output) {
  PageHeader header = get_page_header(image);
  const DeltaFields fields{get_page_header(base).version, header.checksum};
  CHECK(get_page_header(base).address == header.address && fields.base_version < header.version);
  const size_t start = output.size();
  append_struct(output, header);
  append_struct(output, fields);
  uint8_t sectors = get_sectors(0, sizeof(PageHeader));
  const auto append_range = [&](size_t begin, size_t end) {
    append_struct(output,
                  DeltaRange{static_cast<uint16_t>(begin), static_cast<uint16_t>(end - begin)});
    append_bytes(output, image.subspan(begin, end - begin));
    sectors |= get_sectors(begin, end);
  };

  static_assert(sizeof(PageHeader) % kUnitBytes == 0);
  const size_t units_end = round_down(std::min(base.size(), image.size()), kUnitBytes);
  size_t begin = find_difference(base.data(), image.data(), sizeof(PageHeader), units_end);
  while (begin < units_end) {
    size_t end = begin + kUnitBytes;
    while (end < units_end && std::memcmp(&base[end], &image[end], kUnitBytes) != 0) {
      end += kUnitBytes;
    }
    append_range(begin, end);
    begin = find_difference(base.data(), image.data(), end, units_end);
  }
  const ByteSpan tail = image.subspan(units_end);
  if (image.size() > base.size() ||
      !std::ranges::equal(tail, base.subspan(units_end, tail.size()))) {
    append_range(units_end, image.size());
  }
  if (image.size() < base.size()) {
    sectors |= get_sectors(image.size(), base.size());
  }

  header.delta_result_bytes = image.size();
  seal_delta(std::span(output).subspan(start), header, volume_id);
  return sectors;
}

bool is_valid_delta(ByteSpan delta) {
  const PageHeader header = get_page_header(delta);
  return has_deltas(header.type) && delta.size() >= kRangesOffset &&
         header.delta_result_bytes >= sizeof(PageHeader) &&
         header.delta_result_bytes <= kBlockBytes && get_base_version(delta) < header.version &&
         visit_ranges(delta, [](size_t, ByteSpan) {});
}

uint64_t get_base_version(ByteSpan delta) { return get_fields(delta).base_version; }

void apply_delta(ByteSpan delta, std::span<uint8_t, kBlockBytes> page) {
  PageHeader header = get_page_header(delta);
  header.checksum = get_fields(delta).result_checksum;
  header.image_bytes = static_cast<uint16_t>(std::exchange(header.delta_result_bytes, 0));
  std::memcpy(page.data(), &header, sizeof(header));
  visit_ranges(delta, [&](size_t offset, ByteSpan bytes) {
    std::ranges::copy(bytes, page.subspan(offset).begin());
  });
  std::ranges::fill(page.subspan(header.image_bytes), 0);
}

Bytes merge_deltas(std::span<const ByteSpan> deltas, uint64_t volume_id) {
  std::array<uint8_t, kBlockBytes> page{};
  std::bitset<kBlockBytes> is_assigned;
  for (const ByteSpan delta : deltas) {
    apply_delta(delta, page);
    visit_ranges(delta, [&](size_t offset, ByteSpan bytes) {
      for (size_t index = offset; index < offset + bytes.size(); ++index) {
        is_assigned.set(index);
      }
    });
  }
  const PageHeader header = get_page_header(deltas.back());
  Bytes merged;
  append_struct(merged, header);
  append_struct(merged, DeltaFields{get_base_version(deltas.front()),
                                    get_fields(deltas.back()).result_checksum});
  for (size_t end = 0; end < header.delta_result_bytes; ++end) {
    const size_t begin = end;
    while (end < header.delta_result_bytes && is_assigned[end]) {
      ++end;
    }
    if (end > begin) {
      append_struct(merged,
                    DeltaRange{static_cast<uint16_t>(begin), static_cast<uint16_t>(end - begin)});
      append_bytes(merged, ByteSpan(page).subspan(begin, end - begin));
    }
  }
  seal_delta(merged, header, volume_id);
  return merged;
}

}  // namespace tandemfs
