#include "journal/pending_record.h"

#include "base/counter.h"
#include "format/directory_page.h"
#include "format/page_delta.h"

namespace tandemfs {
namespace {

Counter delta_count("journal.deltas");
Counter early_block_count("journal.blocks_home_with_record");
Counter cold_page_count("journal.cold_pages");

// The array's cache keeps a page for about this long at the peak. See journal/large-directories.md.
constexpr int64_t kColdPageAgeNs = 2'000'000'000;

// Whether `base` is a directory page that was unchanged for kColdPageAgeNs before `image`.
bool is_cold_page(ByteSpan base, ByteSpan image) {
  const auto get_change_time_ns = [](ByteSpan page) {
    const auto fields = ByteReader(page.subspan(sizeof(PageHeader))).read_struct<DirectoryFields>();
    return fields ? fields->contention_time_ns : 0;
  };
  return get_page_header(image).type == PageType::kDirectory &&
         get_change_time_ns(image) - kColdPageAgeNs > get_change_time_ns(base);
}

void append_page(RecordEntry& entry, uint64_t volume_id, Bytes& output) {
  const ByteSpan image = *entry.content;
  const SharedBytes base = std::move(entry.base);
  const bool has_base = base && can_encode_delta(*base, image);
  const size_t start = output.size();
  if (has_base && image.size() <= kSectorBytes) {
    // A short image stays whole, so that it depends on neither the disk nor another record.
    entry.sectors = get_sector_mask(0, std::max(base->size(), image.size()));
  } else if (has_base) {
    entry.sectors = append_delta(*base, image, volume_id, output);
  }
  if (output.size() > start && output.size() - start < image.size()) {
    delta_count.add();
  } else {
    output.resize(start);
    append_bytes(output, image);
  }
  // For a block that the array has not cached, each run of sectors is a disk write of its own.
  if (has_base && is_cold_page(*base, image)) {
    cold_page_count.add();
    entry.sectors = kAllSectors;
  }
}

}  // namespace

void PendingRecord::encode(RecordHeader header, const JournalArea& area) {
  encoded.reserve(get_record_bytes(max_body_bytes));
  encoded.resize(sizeof(RecordHeader));
  for (RecordEntry& entry : entries) {
    if (!entry.is_data) {
      ++header.page_count;
      append_page(entry, area.get_superblock().volume_id, encoded);
    }
  }
  for (RecordEntry& entry : entries) {
    if (entry.is_data) {
      ++header.block_count;
      append_struct(encoded, BlockDescriptor{entry.address, entry.inode_address, entry.data_epoch});
      entry.encoded_offset = encoded.size();
      append_bytes(encoded, *entry.content);
    }
  }
  const uint64_t record_bytes = get_record_bytes(encoded.size() - sizeof(RecordHeader));
  seal_record(encoded, header, checkpoint.sequence, /*has_parity=*/!area.can_mirror(record_bytes));
}

WriteBatch PendingRecord::make_batch(const JournalArea::RingPart& part, bool has_mirror,
                                     std::vector<WriteSegment>& segments) {
  const ByteSpan data = remove_trailing_zeros(ByteSpan(encoded).subspan(part.offset, part.length));
  segments.clear();
  segments.push_back({part.address, part.length, 0, data.size()});
  if (has_mirror) {
    segments.push_back({part.mirror_address, part.length, 0, data.size()});
  }
  for (RecordEntry& entry : entries) {
    if (entry.goes_home_with_record && entry.encoded_offset >= part.offset &&
        entry.encoded_offset + kBlockBytes <= part.offset + part.length) {
      early_block_count.add();
      const uint64_t offset = std::min(entry.encoded_offset - part.offset, data.size());
      segments.push_back(
          {entry.address, kBlockBytes, offset, std::min(kBlockBytes, data.size() - offset)});
      entry.sectors = 0;
    }
  }
  return {segments, data};
}

void PendingRecord::clear() {
  clear_for_reuse(entries);
  clear_for_reuse(encoded);
  max_body_bytes = 0;
}

}  // namespace tandemfs
