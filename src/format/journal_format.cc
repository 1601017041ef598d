#include "format/journal_format.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/bit_correction.h"
#include "base/checksum.h"
#include "format/page_address.h"
#include "format/page_delta.h"

namespace tandemfs {
namespace {

constexpr std::string_view kEmptyRingText = "tandemfs empty ring";

// Both headers start with the checksum of what follows it.
uint64_t compute_header_checksum(ByteSpan header, uint64_t seed) {
  return compute_checksum(header.subspan(sizeof(uint64_t)), seed);
}

uint64_t compute_body_checksum(ByteSpan record, uint64_t journal_id) {
  return compute_checksum(record.subspan(sizeof(RecordHeader)), journal_id);
}

bool is_valid_header(const RecordHeader& header, uint64_t journal_id) {
  return header.journal_id == journal_id &&
         header.header_checksum == compute_header_checksum(get_struct_bytes(header), journal_id) &&
         header.record_bytes != 0 && header.record_bytes % kSectorBytes == 0 &&
         header.record_bytes <= kMaxJournalBytes;
}

struct JournalHeaderSector {
  JournalHeader header;
  std::array<uint8_t, kSectorBytes - sizeof(JournalHeader)> padding{};
};

// `record` lacks only its parity.
void append_parity(Bytes& record) {
  append_struct(record, compute_byte_parity(ByteSpan(record).subspan(sizeof(RecordHeader))));
}

}  // namespace

Bytes encode_journal_header(const Superblock& superblock, uint32_t slot, JournalHeader header) {
  Bytes sector;
  append_struct(sector, header);
  sector.resize(kSectorBytes);
  header.checksum = compute_header_checksum(sector, superblock.volume_id + slot);
  std::memcpy(sector.data(), &header, sizeof(header));
  return sector;
}

Result<JournalHeader> decode_journal_header(const Superblock& superblock, uint32_t slot,
                                            ByteSpan sector) {
  auto stored = ByteReader(sector).read_struct<JournalHeaderSector>();
  if (stored) {
    stored = correct_bit(*stored, "a journal header", [&](const JournalHeaderSector& candidate) {
      return candidate.header.checksum ==
             compute_header_checksum(get_struct_bytes(candidate), superblock.volume_id + slot);
    });
  }
  const JournalHeader* header = stored ? &stored->header : nullptr;
  if (header == nullptr ||
      (header->state != JournalState::kClosed && header->state != JournalState::kOpen) ||
      header->start_sequence == 0 || header->start_position % kSectorBytes != 0 ||
      header->start_position > INT64_MAX) {
    return make_error(EIO, fmt::format("the journal header of slot {} at {:#x} is corrupt", slot,
                                       superblock.get_journal_header_address(slot)));
  }
  return *header;
}

void seal_record(Bytes& record, RecordHeader header, uint64_t checkpoint_sequence,
                 bool has_parity) {
  header.record_bytes = get_record_bytes(record.size() - sizeof(header));
  append_struct(record, checkpoint_sequence);
  if (has_parity) {
    record.resize(header.record_bytes - sizeof(ByteParity));
    append_parity(record);
  }
  record.resize(header.record_bytes);
  header.body_checksum = compute_body_checksum(record, header.journal_id);
  header.header_checksum = compute_header_checksum(get_struct_bytes(header), header.journal_id);
  std::memcpy(record.data(), &header, sizeof(header));
}

Bytes encode_record(uint64_t journal_id, uint64_t sequence, uint64_t durable_sequence,
                    const RecordBody& body, bool has_parity) {
  Bytes record(sizeof(RecordHeader));
  for (const ByteSpan image : body.images) {
    append_bytes(record, image);
  }
  for (const RecordBlock& block : body.blocks) {
    append_struct<BlockDescriptor>(record, block);
    append_bytes(record, block.content);
  }
  seal_record(record,
              {.journal_id = journal_id,
               .sequence = sequence,
               .durable_sequence = durable_sequence,
               .page_count = static_cast<uint32_t>(body.images.size()),
               .block_count = static_cast<uint32_t>(body.blocks.size())},
              body.checkpoint_sequence, has_parity);
  return record;
}

std::optional<RecordHeader> decode_record_header(ByteSpan bytes, uint64_t journal_id) {
  const auto header = ByteReader(bytes).read_struct<RecordHeader>();
  if (!header || journal_id == 0 || std::popcount(header->journal_id ^ journal_id) > 1) {
    return std::nullopt;
  }
  return correct_bit(*header, "the header of a journal record", [&](const RecordHeader& candidate) {
    return is_valid_header(candidate, journal_id);
  });
}

uint64_t find_journal_id(ByteSpan bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(kSectorBytes)) {
    const auto header = *ByteReader(bytes).read_struct<RecordHeader>();
    if (header.journal_id != 0 && decode_record_header(bytes, header.journal_id)) {
      return header.journal_id;
    }
  }
  return 0;
}

uint64_t find_verified_journal_id(const Superblock& superblock, ByteSpan bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(kSectorBytes)) {
    const auto header = *ByteReader(bytes).read_struct<RecordHeader>();
    if (header.page_count == 0 || header.record_bytes > bytes.size() ||
        !is_valid_header(header, header.journal_id)) {
      continue;
    }
    const ByteSpan record = bytes.first(header.record_bytes);
    if (is_intact_record(header, record) && decode_record_body(superblock, header, record)) {
      return header.journal_id;
    }
  }
  return 0;
}

Bytes encode_empty_ring_marker() {
  Bytes sector(kEmptyRingText.begin(), kEmptyRingText.end());
  sector.resize(kSectorBytes);
  return sector;
}

bool has_empty_ring_marker(ByteSpan ring_start) {
  return ring_start.size() >= kSectorBytes &&
         std::ranges::equal(ring_start.first(kSectorBytes), encode_empty_ring_marker());
}

bool is_intact_record(const RecordHeader& header, ByteSpan record) {
  return record.size() == header.record_bytes &&
         header.body_checksum == compute_body_checksum(record, header.journal_id);
}

bool correct_record(const RecordHeader& header, std::span<uint8_t> record) {
  if (record.size() != header.record_bytes) {
    return false;
  }
  Bytes corrected(record.begin(), record.end() - sizeof(ByteParity));
  // If this finds no byte, the wrong one may be in the parity.
  correct_byte(std::span(corrected).subspan(sizeof(RecordHeader)),
               *ByteReader(record.last(sizeof(ByteParity))).read_struct<ByteParity>());
  append_parity(corrected);
  if (!is_intact_record(header, corrected)) {
    return false;
  }
  spdlog::warn("corrected a byte in journal record {}", header.sequence);
  std::ranges::copy(corrected, record.begin());
  return true;
}

std::optional<RecordBody> decode_record_body(const Superblock& superblock,
                                             const RecordHeader& header, ByteSpan record) {
  RecordBody body;
  boost::unordered_flat_set<uint64_t> addresses;  // Two writes to one address would race in replay.
  ByteReader reader(record.subspan(sizeof(RecordHeader)));
  for (uint32_t index = 0; index < header.page_count; ++index) {
    const auto page = ByteReader(reader.get_remaining()).read_struct<PageHeader>();
    const auto image = page ? reader.read_bytes(page->image_bytes) : std::nullopt;
    if (!image || !is_valid_image(*image, page->address, superblock.volume_id) ||
        (is_delta(*image) && !is_valid_delta(*image)) ||
        !is_page_address(superblock, page->type, page->address) ||
        !addresses.insert(page->address).second) {
      return std::nullopt;
    }
    body.images.push_back(*image);
  }
  for (uint32_t index = 0; index < header.block_count; ++index) {
    const auto descriptor = reader.read_struct<BlockDescriptor>();
    const auto content = reader.read_bytes(kBlockBytes);
    if (!descriptor || !content ||
        !is_unit_address(superblock, ChunkKind::kData, descriptor->address) ||
        !addresses.insert(descriptor->address).second) {
      return std::nullopt;
    }
    body.blocks.push_back({*descriptor, *content});
  }
  if (reader.get_remaining().size() >= sizeof(uint64_t) + sizeof(ByteParity)) {
    body.checkpoint_sequence = *reader.read_struct<uint64_t>();
  }
  return body.checkpoint_sequence < header.sequence ? std::optional(std::move(body)) : std::nullopt;
}

}  // namespace tandemfs
