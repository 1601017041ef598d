#include "format/quarantine.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "format/page_address.h"
#include "format/page_delta.h"

namespace tandemfs {
namespace {

// Starts a sector. The pages follow, and then zeros.
struct EntryHeader {
  uint64_t header_checksum = 0;  // Of the two other fields.
  uint64_t body_checksum = 0;
  uint64_t body_bytes = 0;
};

// Follows QuarantinedPageFields, and precedes the three lists.
struct ListLengths {
  uint32_t change_count = 0;
  uint32_t block_count = 0;
  uint32_t name_count = 0;
};

// Precedes the bytes of a name.
struct NameHeader {
  uint64_t version = 0;
  uint64_t inode_address : 48 = 0;  // In sectors.
  uint64_t type : 8 = 0;
  uint64_t name_bytes : 8 = 0;
};

// An entry holds file data, so the seed is one that no user can learn, unlike the volume id.
uint64_t compute_entry_checksum(const Superblock& superblock, ByteSpan bytes) {
  return compute_checksum(bytes, compute_checksum(superblock.name_hash_key, superblock.volume_id));
}

uint64_t compute_header_checksum(const Superblock& superblock, const EntryHeader& header) {
  return compute_entry_checksum(superblock,
                                get_struct_bytes(header).subspan(sizeof(header.header_checksum)));
}

void append_page(Bytes& body, const QuarantinedPage& page) {
  append_struct<QuarantinedPageFields>(body, page);
  append_struct(body, ListLengths{static_cast<uint32_t>(page.changes.size()),
                                  static_cast<uint32_t>(page.blocks.size()),
                                  static_cast<uint32_t>(page.names.size())});
  for (const Bytes& change : page.changes) {
    append_bytes(body, change);
  }
  for (const QuarantinedBlock& block : page.blocks) {
    append_struct<BlockDescriptor>(body, block);
    append_bytes(body, block.content);
  }
  for (const RecordedName& name : page.names) {
    append_struct(body, NameHeader{name.version, name.inode_address / kSectorBytes, name.type,
                                   name.name.size()});
    append_bytes(body, as_byte_span(name.name));
  }
}

std::optional<ByteSpan> read_change(const Superblock& superblock, ByteReader& reader,
                                    uint64_t address) {
  const auto header = ByteReader(reader).read_struct<PageHeader>();
  const auto change = header ? reader.read_bytes(header->image_bytes) : std::nullopt;
  const bool is_valid = change && is_valid_image(*change, address, superblock.volume_id) &&
                        is_page_address(superblock, header->type, address) &&
                        (!is_delta(*change) || is_valid_delta(*change));
  return is_valid ? change : std::nullopt;
}

std::optional<QuarantinedPage> read_page(const Superblock& superblock, ByteReader& reader) {
  const auto fields = reader.read_struct<QuarantinedPageFields>();
  const auto lengths = reader.read_struct<ListLengths>();
  if (!fields || !lengths || lengths->change_count == 0) {
    return std::nullopt;
  }
  QuarantinedPage page{*fields};
  while (page.changes.size() < lengths->change_count) {
    const auto change = read_change(superblock, reader, page.address);
    if (!change) {
      return std::nullopt;
    }
    page.changes.emplace_back(change->begin(), change->end());
  }
  while (page.blocks.size() < lengths->block_count) {
    const auto descriptor = reader.read_struct<BlockDescriptor>();
    const auto content = reader.read_bytes(kBlockBytes);
    if (!descriptor || !content ||
        !is_unit_address(superblock, ChunkKind::kData, descriptor->address)) {
      return std::nullopt;
    }
    page.blocks.push_back({*descriptor, {content->begin(), content->end()}});
  }
  while (page.names.size() < lengths->name_count) {
    const auto header = reader.read_struct<NameHeader>();
    const auto name = header ? reader.read_bytes(header->name_bytes) : std::nullopt;
    if (!name) {
      return std::nullopt;
    }
    page.names.push_back({header->version, header->inode_address * kSectorBytes,
                          static_cast<uint8_t>(header->type), std::string(as_string_view(*name))});
  }
  return page;
}

}  // namespace

uint64_t get_quarantine_address(const Superblock& superblock) {
  return has_quarantine(superblock)
             ? superblock.get_region_address(superblock.region_table_capacity)
             : superblock.chunks_offset;
}

Status reserve_quarantine_entry(Superblock& superblock, uint64_t entry_bytes,
                                uint64_t device_bytes) {
  const uint64_t table_end = superblock.get_region_address(
      divide_rounding_up(superblock.get_chunk_index(device_bytes), kChunksPerRegion));
  const uint64_t address = get_quarantine_address(superblock);
  if (table_end + entry_bytes > address) {
    return make_error(ENOSPC, fmt::format("the quarantine has room for {} bytes, not {}",
                                          address - std::min(address, table_end), entry_bytes));
  }
  superblock.region_table_capacity =
      (address - entry_bytes - superblock.region_table_offset) / kSectorBytes;
  superblock.format_version = kFormatVersion;
  superblock.required_features |= kFeatureQuarantine;
  return {};
}

void release_quarantine(Superblock& superblock) {
  if (has_quarantine(superblock)) {
    superblock.required_features &= ~kFeatureQuarantine;
    superblock.region_table_capacity =
        (superblock.chunks_offset - superblock.region_table_offset) / kSectorBytes;
  }
}

Bytes encode_quarantine_entry(const Superblock& superblock,
                              std::span<const QuarantinedPage> pages) {
  Bytes body;
  for (const QuarantinedPage& page : pages) {
    append_page(body, page);
  }
  EntryHeader header{.body_checksum = compute_entry_checksum(superblock, body),
                     .body_bytes = body.size()};
  header.header_checksum = compute_header_checksum(superblock, header);
  Bytes entry;
  append_struct(entry, header);
  append_bytes(entry, body);
  entry.resize(round_up(entry.size(), kSectorBytes));
  return entry;
}

std::vector<QuarantinedPage> decode_quarantine(const Superblock& superblock, ByteSpan area) {
  std::vector<QuarantinedPage> pages;
  for (; !area.empty(); area = area.subspan(kSectorBytes)) {
    ByteReader entry(area);
    const EntryHeader header = *entry.read_struct<EntryHeader>();
    const auto body = header.header_checksum == compute_header_checksum(superblock, header)
                          ? entry.read_bytes(header.body_bytes)
                          : std::nullopt;
    if (!body || header.body_checksum != compute_entry_checksum(superblock, *body)) {
      continue;
    }
    ByteReader reader(*body);
    while (auto page = read_page(superblock, reader)) {
      pages.push_back(std::move(*page));
    }
  }
  return pages;
}

void invert_page_checksum(std::span<uint8_t> page) {
  for (uint8_t& byte : page.first(sizeof(PageHeader::checksum))) {
    byte = ~byte;
  }
}

}  // namespace tandemfs
