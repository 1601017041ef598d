#include "fsck/repair/journal_salvage.h"

#include "format/inode_pages.h"
#include "fsck/repair/excluded_updates.h"
#include "journal/batch_io.h"
#include "journal/quarantine.h"
#include "journal/record_reader.h"
#include "journal/recorded_names.h"
#include "journal/replay_plan.h"
#include "journal/stale_header.h"

namespace tandemfs {
namespace {

// The usable records of one journal.
struct SalvagedJournal {
  Bytes ring;                              // Twice in succession, so that no record wraps.
  std::map<uint64_t, RecordBody> records;  // By sequence.
  JournalHeader closed_header;
  bool has_valid_header = false;
  bool has_foreign_record = false;  // An intact one with pages that are invalid in this volume.
  uint64_t lost_record_count = 0;
};

// Returns the highest sequence that the header or any record states to be durable.
uint64_t collect_records(const Superblock& superblock, SalvagedJournal& journal) {
  uint64_t durable_sequence = journal.closed_header.durable_sequence;
  for (uint64_t offset = 0; offset < superblock.journal_bytes; offset += kSectorBytes) {
    const std::span bytes = std::span(journal.ring).subspan(offset, superblock.journal_bytes);
    const auto header = decode_record_header(bytes, journal.closed_header.journal_id);
    if (!header || header->sequence < journal.closed_header.start_sequence) {
      continue;
    }
    durable_sequence = std::max(durable_sequence, header->durable_sequence);
    const std::span record = bytes.first(std::min(header->record_bytes, bytes.size()));
    if (!is_intact_record(*header, record) && !correct_record(*header, record)) {
      continue;
    }
    if (auto body = decode_record_body(superblock, *header, record)) {
      journal.records[header->sequence] = std::move(*body);
    } else {
      journal.has_foreign_record = true;
    }
  }
  return durable_sequence;
}

// Drops the records before the last gap among those that a checkpoint has released.
void skip_released_records(SalvagedJournal& journal) {
  uint64_t last_missing = 0;
  for (const auto& [sequence, body] : journal.records) {
    last_missing = std::max(last_missing, body.checkpoint_sequence);
  }
  while (last_missing > 0 && journal.records.contains(last_missing)) {
    --last_missing;
  }
  journal.records.erase(journal.records.begin(), journal.records.upper_bound(last_missing));
  uint64_t& start_sequence = journal.closed_header.start_sequence;
  start_sequence = std::max(start_sequence, last_missing + 1);
}

// Fails unless ordinary replay, which needs every record to be readable, agrees with `journal`.
Task<Status> check_records_readable(const JournalArea& area, const JournalHeader& header,
                                    const SalvagedJournal& journal) {
  RecordReader reader(area, header);
  for (bool has_record = true; has_record;) {
    has_record = CO_TRY(co_await reader.read_record()).has_value();
  }
  if (journal.lost_record_count > 0 ||
      reader.get_cursor().start_sequence != journal.closed_header.start_sequence) {
    co_return make_error(
        EIO, fmt::format("the journal of slot {} has both corrupt records and unreadable blocks",
                         area.get_slot()));
  }
  co_return Status();
}

// Returns nullopt for a closed journal.
Task<Result<std::optional<SalvagedJournal>>> read_journal(BlockDevice& device,
                                                          const JournalArea& area) {
  Result<JournalHeader> header = co_await area.read_header();
  if (header) {
    const auto view = CO_TRY(co_await read_stored_view(device, area.get_superblock()));
    const bool is_stale = CO_TRY(co_await is_header_stale(view, area, *header));
    if (is_stale) {
      header = make_error(
          EIO, fmt::format("the journal header of slot {} is an earlier version", area.get_slot()));
    } else if (header->state == JournalState::kClosed) {
      co_return std::nullopt;
    }
  }
  SalvagedJournal journal{.ring = Bytes(2 * area.get_ring_bytes()),
                          .has_valid_header = header.has_value()};
  const std::span ring(journal.ring.data(), area.get_ring_bytes());
  std::set<uint64_t> unreadable_positions;
  auto reading =
      header ? area.read_available_blocks(0, ring, unreadable_positions) : area.read_ring(0, ring);
  CO_TRY(co_await std::move(reading));
  std::ranges::copy(ring, ring.data() + ring.size());
  JournalHeader& closed = journal.closed_header;
  if (header) {
    closed = *header;
  } else {
    const uint64_t id = find_verified_journal_id(area.get_superblock(), journal.ring);
    closed = {.journal_id = id != 0 ? id : find_journal_id(ring), .is_rebuilt = 1};
  }
  closed.state = JournalState::kClosed;
  const uint64_t durable_sequence = collect_records(area.get_superblock(), journal);
  const auto has_pages = [](const auto& entry) { return !entry.second.images.empty(); };
  if (!header && journal.has_foreign_record && std::ranges::none_of(journal.records, has_pages)) {
    co_return SalvagedJournal{.closed_header = {.is_rebuilt = 1}};  // Unused since mkfs.
  }
  if (!header && !journal.records.empty()) {
    closed.start_sequence = journal.records.begin()->first;
  }
  skip_released_records(journal);
  // A gap after the durable records is the end of the journal.
  uint64_t end_sequence = std::max(closed.start_sequence, durable_sequence + 1);
  while (journal.records.contains(end_sequence)) {
    ++end_sequence;
  }
  journal.records.erase(journal.records.lower_bound(end_sequence), journal.records.end());
  journal.lost_record_count = end_sequence - closed.start_sequence - journal.records.size();
  closed.start_sequence = end_sequence;
  closed.has_lost_records = journal.lost_record_count > 0 ? 1 : 0;
  if (!unreadable_positions.empty()) {
    CO_TRY(co_await check_records_readable(area, *header, journal));
  }
  co_return std::move(journal);
}

// Returns nullopt for another page than an inode.
std::optional<uint64_t> find_data_change_count(ByteSpan image) {
  const auto fields = ByteReader(image.subspan(sizeof(PageHeader))).read_struct<InodeFields>();
  return fields && get_page_header(image).type == PageType::kInode
             ? std::optional(fields->data_change_count)
             : std::nullopt;
}

// `last_change_counts` has the data_change_count of each inode's last image, by its address, and
// gains those of `body` that it lacks. Unless `precedes_lost_record`, the journal holds each change
// up to that count.
Task<Status> drop_overwritten_blocks_of_record(BlockDevice& device, const Superblock& superblock,
                                               RecordBody& body, bool precedes_lost_record,
                                               std::map<uint64_t, uint64_t>& last_change_counts) {
  for (const ByteSpan image : body.images) {
    const PageHeader header = get_page_header(image);
    const std::optional<uint64_t> change_count = find_data_change_count(image);
    if (!change_count) {
      continue;
    }
    const uint64_t last_change_count =
        last_change_counts.try_emplace(header.address, *change_count).first->second;
    if (body.blocks.empty()) {
      continue;
    }
    const Bytes sector = CO_TRY(co_await device.read(header.address, kSectorBytes));
    const auto home = extract_image(sector, header.address, superblock.volume_id);
    if (home && get_page_header(*home).version >= header.version &&
        find_data_change_count(*home).value_or(UINT64_MAX) >
            (precedes_lost_record ? *change_count : last_change_count)) {
      std::erase_if(body.blocks, [&](const RecordBlock& block) {
        return block.inode_address == header.address;
      });
    }
  }
  co_return Status();
}

// A damaged journal may have lost the record of a later overwrite. A block is therefore dropped if
// the inode at home has a later change of its data that the journal may lack. An inode at home does
// not prove that its blocks are, because a power loss reorders writes.
Task<Status> drop_overwritten_blocks(BlockDevice& device, const Superblock& superblock,
                                     SalvagedJournal& journal) {
  std::map<uint64_t, uint64_t> last_change_counts;
  uint64_t expected_sequence = journal.closed_header.start_sequence;
  for (auto record = journal.records.rbegin(); record != journal.records.rend(); ++record) {
    const bool precedes_lost_record = record->first != --expected_sequence;
    CO_TRY(co_await drop_overwritten_blocks_of_record(device, superblock, record->second,
                                                      precedes_lost_record, last_change_counts));
  }
  co_return Status();
}

Task<Status> plan_journal(BlockDevice& device, const RepairContext& context, uint32_t slot,
                          SalvagedJournal& journal, ReplayPlan& plan) {
  if (!journal.has_valid_header) {
    context.report_change("the journal header of slot {} is corrupt or stale; found {} records",
                          slot, journal.records.size());
  }
  if (journal.lost_record_count > 0) {
    context.report_change("the journal of slot {} has lost {} committed records", slot,
                          journal.lost_record_count);
  }
  if (!journal.has_valid_header || journal.lost_record_count > 0) {
    CO_TRY(co_await drop_overwritten_blocks(device, context.superblock, journal));
  }
  for (const auto& [sequence, body] : journal.records) {
    CO_TRY(plan.add_record({slot, sequence}, body));
  }
  co_return Status();
}

// The quarantine counts as the journal of the slot after the last, with a record for each page.
struct SalvagePlan : ReplayPlan {
  std::vector<QuarantinedPage> quarantine;
};

RecordBody make_record(const QuarantinedPage& page) {
  RecordBody body{.images = {page.changes.begin(), page.changes.end()}};
  for (const QuarantinedBlock& block : page.blocks) {
    body.blocks.push_back({block, block.content});
  }
  return body;
}

Task<Result<SelectedWrites>> read_selected_writes(BlockDevice& device, const Superblock& superblock,
                                                  uint32_t slot, const SalvagePlan& plan,
                                                  const ReplayPlan::Selection& selection) {
  SelectedWrites writes;
  const std::ranges::subrange records(selection.lower_bound({slot, 0}),
                                      selection.lower_bound({slot + 1, 0}));
  if (records.empty() || slot == superblock.slot_count) {
    for (const auto& [record, addresses] : records) {
      RecordBody body = make_record(plan.quarantine[record.sequence]);
      body.images.resize(1);  // The page is written once.
      plan.collect_writes(body, addresses, writes);
    }
    co_return writes;
  }
  const JournalArea area(device, superblock, slot);
  SalvagedJournal journal = CO_TRY(co_await read_journal(device, area)).value_or(SalvagedJournal());
  for (const auto& [record, addresses] : records) {
    plan.collect_writes(journal.records[record.sequence], addresses, writes);
  }
  co_return writes;
}

Task<Status> write_selection(BlockDevice& device, const Superblock& superblock,
                             const SalvagePlan& plan, const ReplayPlan::Selection& selection) {
  for (uint32_t slot = 0; slot <= superblock.slot_count; ++slot) {
    SelectedWrites writes =
        CO_TRY(co_await read_selected_writes(device, superblock, slot, plan, selection));
    if (!writes.blocks.empty()) {
      // A repetition drops the blocks of an inode at home that has a later change.
      CO_TRY(co_await write_ranges(device, std::move(writes.blocks), kBulkBurstBytes));
      CO_TRY(co_await device.flush());
    }
    CO_TRY(co_await write_ranges(device, std::move(writes.pages), kBulkBurstBytes));
  }
  co_return co_await device.flush();
}

Task<Status> write_excluded_updates(BlockDevice& device, const RepairContext& context,
                                    const SalvagePlan& plan) {
  std::vector<ExcludedUpdate> updates = plan.list_excluded_updates();
  if (updates.empty()) {
    co_return Status();
  }
  ReplayPlan::Selection selection;
  for (const ExcludedUpdate& update : updates) {
    selection[update.record].push_back(update.address);
  }
  for (auto& [record, addresses] : selection) {
    std::ranges::sort(addresses);
  }
  std::vector<DiskWrite> images;
  for (uint32_t slot = 0; slot <= context.superblock.slot_count; ++slot) {
    const SelectedWrites writes =
        CO_TRY(co_await read_selected_writes(device, context.superblock, slot, plan, selection));
    images.insert(images.end(), writes.pages.begin(), writes.pages.end());
  }
  selection = CO_TRY(co_await select_current_updates(device, context, std::move(updates), images));
  co_return co_await write_selection(device, context.superblock, plan, selection);
}

// The records from which an earlier replay took these names no longer exist.
void add_quarantined_names(std::vector<QuarantinedPage>& pages,
                           std::span<const QuarantinedPage> quarantine) {
  for (const QuarantinedPage& stored : quarantine) {
    const auto page =
        std::ranges::lower_bound(pages, stored.address, {}, &QuarantinedPage::address);
    if (page != pages.end() && page->address == stored.address) {
      page->names.insert(page->names.end(), stored.names.begin(), stored.names.end());
      sort_recorded_names(page->names);
    }
  }
}

}  // namespace

Task<Result<std::vector<QuarantinedPage>>> salvage_journals(BlockDevice& device,
                                                            const RepairContext& context) {
  const Superblock& superblock = context.superblock;
  SalvagePlan plan{{superblock, false}};
  plan.tolerate_damage();
  std::map<uint32_t, JournalHeader> closed_headers;
  for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
    context.options.on_progress("salvaging journals", slot, superblock.slot_count);
    const JournalArea area(device, superblock, slot);
    if (auto journal = CO_TRY(co_await read_journal(device, area))) {
      CO_TRY(co_await plan_journal(device, context, slot, *journal, plan));
      closed_headers[slot] = journal->closed_header;
    }
  }
  plan.quarantine = CO_TRY(co_await read_quarantine(device, superblock));
  for (size_t index = 0; index < plan.quarantine.size(); ++index) {
    CO_TRY(plan.add_record({superblock.slot_count, index}, make_record(plan.quarantine[index])));
  }
  if (closed_headers.empty() && plan.quarantine.empty()) {
    co_return std::vector<QuarantinedPage>();
  }
  CO_TRY(co_await device.flush());  // A record can be visible and not yet durable.
  const ReplayPlan::Selection selection = CO_TRY(co_await plan.select_writes(device));
  auto damaged_pages = CO_TRY(co_await plan.collect_unreplayable_pages(device, {}));
  add_quarantined_names(damaged_pages, plan.quarantine);
  CO_TRY(co_await invalidate_home_pages(device, superblock.volume_id, damaged_pages));
  CO_TRY(co_await write_selection(device, superblock, plan, selection));
  CO_TRY(co_await write_excluded_updates(device, context, plan));
  for (const auto& [slot, header] : closed_headers) {
    const JournalArea area(device, superblock, slot);
    CO_TRY(co_await area.write_header(header));
  }
  co_return damaged_pages;
}

}  // namespace tandemfs
