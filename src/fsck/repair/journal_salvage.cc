#include "fsck/repair/journal_salvage.h"

#include "format/page_address.h"
#include "journal/batch_io.h"
#include "journal/journal_area.h"
#include "journal/replay_plan.h"

namespace tandemfs {
namespace {

// The usable records of one journal.
struct SalvagedJournal {
  Bytes ring;                              // Twice in succession, so that no record wraps.
  std::map<uint64_t, RecordBody> records;  // By sequence.
  JournalHeader closed_header;
  bool has_valid_header = false;
  uint64_t lost_record_count = 0;
};

// Each journal starts at the beginning of the ring, so the first record is of the newest.
uint64_t find_journal_id(ByteSpan ring) {
  for (; !ring.empty(); ring = ring.subspan(kSectorBytes)) {
    const uint64_t journal_id = ByteReader(ring).read_struct<RecordHeader>()->journal_id;
    if (journal_id != 0 && decode_record_header(ring, journal_id)) {
      return journal_id;
    }
  }
  return 0;
}

// Returns the highest sequence that any record states to be durable.
uint64_t collect_records(const Superblock& superblock, SalvagedJournal& journal) {
  uint64_t durable_sequence = 0;
  for (uint64_t offset = 0; offset < superblock.journal_bytes; offset += kSectorBytes) {
    const ByteSpan bytes = ByteSpan(journal.ring).subspan(offset, superblock.journal_bytes);
    const auto header = decode_record_header(bytes, journal.closed_header.journal_id);
    if (!header || header->sequence < journal.closed_header.start_sequence) {
      continue;
    }
    durable_sequence = std::max(durable_sequence, header->durable_sequence);
    const ByteSpan record = bytes.first(std::min(header->record_bytes, bytes.size()));
    if (!is_intact_record(*header, record)) {
      continue;
    }
    if (auto body = decode_record_body(superblock, *header, record)) {
      journal.records[header->sequence] = std::move(*body);
    }
  }
  return durable_sequence;
}

// Returns nullopt for a closed journal.
Task<Result<std::optional<SalvagedJournal>>> read_journal(const JournalArea& area) {
  const Result<JournalHeader> header = co_await area.read_header();
  if (header && header->state == JournalState::kClosed) {
    co_return std::nullopt;
  }
  SalvagedJournal journal{.ring = Bytes(2 * area.get_ring_bytes()),
                          .has_valid_header = header.has_value()};
  const std::span ring(journal.ring.data(), area.get_ring_bytes());
  CO_TRY(co_await area.read_ring(0, ring));
  std::ranges::copy(ring, ring.data() + ring.size());
  JournalHeader& closed = journal.closed_header;
  closed = header ? *header : JournalHeader{.journal_id = find_journal_id(ring)};
  closed.state = JournalState::kClosed;
  const uint64_t durable_sequence = collect_records(area.get_superblock(), journal);
  if (!header && !journal.records.empty()) {
    closed.start_sequence = journal.records.begin()->first;
  }
  // A gap after the durable records is the end of the journal.
  uint64_t end_sequence = std::max(closed.start_sequence, durable_sequence + 1);
  while (journal.records.contains(end_sequence)) {
    ++end_sequence;
  }
  journal.records.erase(journal.records.lower_bound(end_sequence), journal.records.end());
  journal.lost_record_count = end_sequence - closed.start_sequence - journal.records.size();
  closed.start_sequence = end_sequence;
  co_return std::move(journal);
}

// A damaged journal may have lost the record of a later overwrite. Its data is therefore written
// only if the inode at home, which went there after the data, is older than the record.
Task<Status> drop_blocks_at_home(BlockDevice& device, const Superblock& superblock,
                                 RecordBody& body) {
  for (const ByteSpan image : body.images) {
    const PageHeader header = get_page_header(image);
    if (header.type != PageType::kInode || body.blocks.empty()) {
      continue;
    }
    const Bytes sector = CO_TRY(co_await device.read(header.address, kSectorBytes));
    const auto home = extract_image(sector, header.address, superblock.volume_id);
    if (home && get_page_header(*home).version >= header.version) {
      std::erase_if(body.blocks, [&](const RecordBlock& block) {
        return block.inode_address == header.address;
      });
    }
  }
  co_return Status();
}

// Replay needs the kind of each chunk that it writes to. If the chunk's header is corrupt, this
// gives `device` a substitute, with the kind of the summary or else that of the page.
Task<Status> substitute_chunk_header(OverlayDevice& device, const RepairContext& context,
                                     PageHeader page) {
  const auto kind = get_required_chunk_kind(page.type);
  if (!kind) {
    co_return Status();
  }
  RepairContext substitutes{device, context.superblock, context.options};
  const uint64_t chunk = context.superblock.get_chunk_index(page.address);
  const uint64_t address = context.superblock.get_chunk_address(chunk);
  if (const auto header = CO_TRY(co_await substitutes.read_page<ChunkHeaderPage>(address))) {
    co_return Status();
  }
  const auto region = CO_TRY(co_await substitutes.read_page<RegionPage>(
      context.superblock.get_region_address(chunk / kChunksPerRegion)));
  const uint64_t index = chunk % kChunksPerRegion;
  const bool has_summary = region && index < region->items.size();
  substitutes.highest_version = 0;  // Any header in a journal is newer.
  substitutes.write_image(
      address, ChunkHeaderPage{{.kind = has_summary ? region->items[index].kind : *kind}}.encode());
  co_return Status();
}

Task<Status> plan_journal(OverlayDevice& device, const RepairContext& context, uint32_t slot,
                          SalvagedJournal& journal, ReplayPlan& plan) {
  if (!journal.has_valid_header) {
    context.report_change("the journal header of slot {} is corrupt; found {} records", slot,
                          journal.records.size());
  }
  if (journal.lost_record_count > 0) {
    context.report_change("the journal of slot {} has lost {} committed records", slot,
                          journal.lost_record_count);
  }
  for (auto& [sequence, body] : journal.records) {
    if (!journal.has_valid_header || journal.lost_record_count > 0) {
      CO_TRY(co_await drop_blocks_at_home(device, context.superblock, body));
    }
    for (const ByteSpan image : body.images) {
      CO_TRY(co_await substitute_chunk_header(device, context, get_page_header(image)));
    }
    CO_TRY(plan.add_record({slot, sequence}, body));
  }
  co_return Status();
}

}  // namespace

Task<Status> salvage_journals(BlockDevice& device, const RepairContext& context) {
  const Superblock& superblock = context.superblock;
  OverlayDevice substitutes(device);
  ReplayPlan plan(superblock, false);
  std::map<uint32_t, JournalHeader> closed_headers;
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    context.options.on_progress("salvaging journals", slot, superblock.slot_count);
    const JournalArea area(device, superblock, slot);
    if (auto journal = CO_TRY(co_await read_journal(area))) {
      CO_TRY(co_await plan_journal(substitutes, context, slot, *journal, plan));
      closed_headers[slot] = journal->closed_header;
    }
  }
  const ReplayPlan::Selection selection = CO_TRY(co_await plan.select_writes(substitutes));
  for (const auto& [slot, header] : closed_headers) {
    const JournalArea area(device, superblock, slot);
    const SalvagedJournal journal = CO_TRY(co_await read_journal(area)).value_or(SalvagedJournal());
    SelectedWrites writes;
    for (const auto& [sequence, body] : journal.records) {
      if (const auto selected = selection.find({slot, sequence}); selected != selection.end()) {
        writes.add_record(body, selected->second);
      }
    }
    // A repetition infers from an inode at home that its data is at home.
    CO_TRY(co_await write_ranges(device, std::move(writes.blocks), kBulkBurstBytes));
    CO_TRY(co_await device.flush());
    CO_TRY(co_await write_ranges(device, std::move(writes.pages), kBulkBurstBytes));
  }
  CO_TRY(co_await device.flush());
  for (const auto& [slot, header] : closed_headers) {
    const JournalArea area(device, superblock, slot);
    CO_TRY(co_await area.write_header(header));
  }
  co_return Status();
}

}  // namespace tandemfs
