#pragma once

// The quarantine keeps, until a repair, the journaled changes that a replay could not write home.
// It occupies the end of the region table's room for growth, and is a sequence of entries, each
// with the pages of one replay. See docs/format.md and journal/quarantine.md.

#include <string>

#include "format/journal_format.h"
#include "format/page.h"

namespace tandemfs {

struct QuarantinedBlock : BlockDescriptor {
  Bytes content;
};

// A directory entry that a journal has held. It may have been removed since.
struct RecordedName {
  uint64_t version = 0;  // Of the change that added it.
  uint64_t inode_address = 0;
  uint8_t type = 0;
  std::string name;
};

struct QuarantinedPageFields {
  uint64_t address = 0;
  uint64_t version = 0;  // Of the last change. A page of a lower version must not be read.
  // Of a directory page that cannot be rebuilt. They are wrong if its first sector is corrupt.
  uint64_t directory_address = 0;
  uint64_t directory_generation = 0;
};

struct QuarantinedPage : QuarantinedPageFields {
  // The latest known image, and then a delta if that is not the last. Either may be absent.
  std::vector<Bytes> changes;
  std::vector<QuarantinedBlock> blocks;  // The journaled data of an inode that the disk lacks.
  std::vector<RecordedName> names;       // Of a directory page that cannot be rebuilt.
};

inline bool has_quarantine(const Superblock& superblock) {
  return (superblock.required_features & kFeatureQuarantine) != 0;
}
// The quarantine extends from this address to superblock.chunks_offset.
uint64_t get_quarantine_address(const Superblock& superblock);

// Extends the quarantine downwards by `entry_bytes`. Fails with ENOSPC if that would leave no room
// for the region pages of a volume that fills `device_bytes`.
Status reserve_quarantine_entry(Superblock& superblock, uint64_t entry_bytes,
                                uint64_t device_bytes);
// Returns the quarantine's space to the region table.
void release_quarantine(Superblock& superblock);

// The result is whole sectors.
Bytes encode_quarantine_entry(const Superblock& superblock, std::span<const QuarantinedPage> pages);
// Returns the pages of all intact entries in `area`. An interrupted replay leaves a gap.
std::vector<QuarantinedPage> decode_quarantine(const Superblock& superblock, ByteSpan area);

// Makes a valid page invalid, and keeps its content. A second call restores it.
void invert_page_checksum(std::span<uint8_t> page);

}  // namespace tandemfs
