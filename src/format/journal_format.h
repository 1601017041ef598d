#pragma once

// The header and the records of a slot's journal. See docs/format.md.

#include "base/byte_parity.h"
#include "format/superblock.h"

namespace tandemfs {

enum class JournalState : uint64_t { kClosed = 1, kOpen };

// How a journal ended.
struct JournalOutcome {
  uint64_t journal_id = 0;
  uint64_t last_sequence = 0;  // Records up to this one took effect, and no later record did.
};

// Newest first. An unused element has journal id 0.
using EarlierOutcomes = std::array<JournalOutcome, 16>;

// Occupies one sector, so an update is atomic.
struct JournalHeader {
  uint64_t checksum = 0;    // Of the rest of the sector, seeded with the volume id plus the slot.
  uint64_t journal_id = 0;  // 0 if the slot has never been used.
  JournalState state = JournalState::kClosed;
  // The first record that replay needs. In a closed journal, one more than the last record.
  uint64_t start_sequence = 1;
  // Of that record. Positions count bytes since the journal was opened and never wrap.
  uint64_t start_position = 0;
  // Every record up to this one was durable before the write of this header started.
  uint64_t durable_sequence = 0;
  // 1 if this header has replaced a corrupt one. journal_id may then be that of an earlier journal.
  uint64_t is_rebuilt = 0;
  // 1 from when a repair has skipped committed records until it has verified the files' data.
  uint64_t has_lost_records = 0;
  // 1 once the process that opened this journal has unmounted. It then needs no power fence.
  uint64_t has_unmounted = 0;
  // 1 if each acknowledged record after durable_sequence has a second copy, half a ring away.
  uint64_t has_mirrors = 0;
  // Of the last journals that another process than their own has replaced. Theirs may still return.
  EarlierOutcomes earlier_outcomes{};
  // One more than the last record, once the journal's fenced node has verified that. Otherwise 0.
  uint64_t verified_end_sequence = 0;
};

Bytes encode_journal_header(const Superblock& superblock, uint32_t slot, JournalHeader header);
// Corrects one wrong bit. Fails with EIO and a message that names the slot and the header's
// address.
Result<JournalHeader> decode_journal_header(const Superblock& superblock, uint32_t slot,
                                            ByteSpan sector);

// Starts a sector. It is followed by the page images, the data blocks, the checkpoint sequence,
// zeros, and the ByteParity of those, which ends a sector and is zero in a mirrored record. It has
// a checksum of its own so that a search for records can test each sector.
struct RecordHeader {
  uint64_t header_checksum = 0;  // Of the rest of this structure, seeded with the journal id.
  uint64_t body_checksum = 0;    // Of the rest of the record, seeded with the journal id.
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  // Every record up to this one was durable before the write of this record started.
  uint64_t durable_sequence = 0;
  uint64_t record_bytes = 0;
  uint32_t page_count = 0;
  uint32_t block_count = 0;
};

// Precedes each data block. The record also holds an image of the inode.
struct BlockDescriptor {
  uint64_t address = 0;
  uint64_t inode_address = 0;
  uint64_t data_epoch = 0;
};

inline constexpr uint64_t kEncodedBlockBytes = sizeof(BlockDescriptor) + kBlockBytes;

struct RecordBlock : BlockDescriptor {
  ByteSpan content;
};

// The content of a record. It does not own the bytes.
struct RecordBody {
  std::vector<ByteSpan> images;  // Whole images and deltas.
  std::vector<RecordBlock> blocks;
  // Every record up to this one was durably at home before the write of this record started, and
  // may be missing from the ring. 0 in formats 1 and 2.
  uint64_t checkpoint_sequence = 0;
};

// `body_bytes` is the sum of the image sizes plus kEncodedBlockBytes for each block.
constexpr uint64_t get_record_bytes(uint64_t body_bytes) {
  return round_up(sizeof(RecordHeader) + body_bytes + sizeof(uint64_t) + sizeof(ByteParity),
                  kSectorBytes);
}

// Completes `record`, which is the space for its header, its pages and its blocks. `header` lacks
// only the length and the checksums.
void seal_record(Bytes& record, RecordHeader header, uint64_t checkpoint_sequence, bool has_parity);

Bytes encode_record(uint64_t journal_id, uint64_t sequence, uint64_t durable_sequence,
                    const RecordBody& body, bool has_parity = true);

// Returns nullopt unless `bytes` starts with a header of the journal `journal_id` in which at most
// one bit is wrong.
std::optional<RecordHeader> decode_record_header(ByteSpan bytes, uint64_t journal_id);

// Returns the journal id of the first record header that starts a sector of `bytes`, or 0. Each
// journal starts at the beginning of its ring, so the first record of a ring is of the newest
// journal.
uint64_t find_journal_id(ByteSpan bytes);
// Considers only intact records with a page of this volume. File data in a record that has wrapped
// can pass for a record header, and mkfs leaves the records of an earlier volume.
uint64_t find_verified_journal_id(const Superblock& superblock, ByteSpan bytes);

// The first sector of a ring from the opening of a journal until its first record.
Bytes encode_empty_ring_marker();
bool has_empty_ring_marker(ByteSpan ring_start);

// Whether `record`, of header.record_bytes bytes, was written completely.
bool is_intact_record(const RecordHeader& header, ByteSpan record);

// Corrects one wrong byte in the body of `record`, and returns whether it is then intact. Otherwise
// it leaves `record` unchanged.
bool correct_record(const RecordHeader& header, std::span<uint8_t> record);

// Requires an intact record. Returns nullopt if an image or an address in it is invalid, or if it
// repeats an address.
std::optional<RecordBody> decode_record_body(const Superblock& superblock,
                                             const RecordHeader& header, ByteSpan record);

}  // namespace tandemfs
