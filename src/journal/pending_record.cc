#include "journal/pending_record.h"

namespace tandemfs {

void PendingRecord::encode(RecordHeader header, const JournalArea& area) {
  encoded.reserve(get_record_bytes(max_body_bytes));
  encoded.resize(sizeof(RecordHeader));
  for (const RecordEntry& entry : entries) {
    if (!entry.is_data) {
      ++header.page_count;
      append_bytes(encoded, *entry.content);
    }
  }
  for (const RecordEntry& entry : entries) {
    if (entry.is_data) {
      ++header.block_count;
      append_struct(encoded, BlockDescriptor{entry.address, entry.inode_address, entry.data_epoch});
      append_bytes(encoded, *entry.content);
    }
  }
  const uint64_t record_bytes = get_record_bytes(encoded.size() - sizeof(RecordHeader));
  seal_record(encoded, header, /*has_parity=*/!area.can_mirror(record_bytes));
}

WriteBatch PendingRecord::make_batch(const JournalArea::RingPart& part, bool has_mirror,
                                     std::vector<WriteSegment>& segments) {
  const ByteSpan data = remove_trailing_zeros(ByteSpan(encoded).subspan(part.offset, part.length));
  segments.clear();
  segments.push_back({part.address, part.length, 0, data.size()});
  if (has_mirror) {
    segments.push_back({part.mirror_address, part.length, 0, data.size()});
  }
  return {segments, data};
}

void PendingRecord::clear() {
  clear_for_reuse(entries);
  clear_for_reuse(encoded);
  max_body_bytes = 0;
}

}  // namespace tandemfs
