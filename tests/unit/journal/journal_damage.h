#pragma once

#include <map>

#include "journal/journal_area.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

// Damages one location in one copy of one of the last records of `slot`: a byte, a sector, a block
// or the whole copy, as a lost write would. Does nothing if the journal is closed or empty, or may
// hold a record that is too large for a mirror.
inline void damage_one_record_copy(SimulatedDisk& disk, const Superblock& superblock, uint32_t slot,
                                   Random& random) {
  const JournalArea area(disk, superblock, slot);
  const Result<JournalHeader> journal = decode_journal_header(
      superblock, slot,
      disk.read_immediately(superblock.get_journal_header_address(slot), kSectorBytes));
  if (!journal || journal->state != JournalState::kOpen) {
    return;
  }
  const Bytes ring = disk.read_immediately(area.get_ring_address(0), area.get_ring_bytes());
  std::multimap<uint64_t, std::pair<uint64_t, uint64_t>> copies;  // Position and length.
  for (uint64_t position = 0; position < ring.size(); position += kSectorBytes) {
    const auto record = decode_record_header(ByteSpan(ring).subspan(position), journal->journal_id);
    if (!record || record->sequence < journal->start_sequence) {
      continue;
    }
    if (!area.can_mirror(record->record_bytes)) {
      return;
    }
    copies.emplace(record->sequence, std::pair(position, record->record_bytes));
  }
  if (copies.empty()) {
    return;
  }
  const uint64_t index = random.draw_below(std::min<uint64_t>(copies.size(), 6));
  auto [position, length] = std::next(copies.rbegin(), static_cast<ptrdiff_t>(index))->second;
  if (random.draw_chance(0.75)) {
    const uint64_t unit = random.draw_element(std::array{uint64_t{1}, kSectorBytes, kBlockBytes});
    position = round_down(position + random.draw_below(length), unit);
    length = unit;
  }
  const uint8_t value = random.draw_chance(0.5) ? 0 : 0xa5;
  for (const JournalArea::RingPart& part : area.split_transfer(position, length)) {
    disk.write_immediately(part.address, Bytes(part.length, value));
  }
}

}  // namespace tandemfs
