// Replay has four steps, and each covers all journals before the next starts:
//
//   1. Flush, and summarize the records of every open journal.
//   2. Compare the summaries with the disk, and select what to write (replay_plan.h). Quarantine
//      what cannot be written.
//   3. Read the selected records again, state all in the headers, write their data and then
//      their pages, and flush.
//   4. Close the journals.
//
// An interruption before step 4 leaves every record unchanged. One during step 4 leaves some open,
// but the disk then durably holds the final image of every page: a repetition selects no page, and
// rewrites data only with the same bytes, because a file's live data is all in one journal.

#include "journal/replay.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "journal/batch_io.h"
#include "journal/quarantine.h"
#include "journal/record_reader.h"
#include "journal/replay_plan.h"
#include "journal/stale_header.h"
#include "runtime/scheduler.h"

namespace tandemfs {
namespace {

// Bounds memory: each journal in progress holds a read buffer and what it is about to write.
constexpr size_t kJournalConcurrency = 8;
constexpr size_t kHeaderCheckConcurrency = 16;
constexpr uint64_t kRingScanBytes = 256 * kKibibyte;

Counter replayed_journal_count("replay.journals");
Counter replayed_record_count("replay.records");
Counter trimmed_record_count("replay.records_trimmed");
Counter written_page_count("replay.pages_written");
Counter written_block_count("replay.blocks_written");

struct OpenJournal {
  JournalArea area;
  JournalHeader header;
  // The position of each record from header.start_sequence on, and then the end position.
  std::vector<uint64_t> positions;

  uint64_t get_end_sequence() const { return header.start_sequence + positions.size() - 1; }

  JournalHeader get_cursor(uint64_t sequence) const {
    JournalHeader cursor = header;
    cursor.start_sequence = sequence;
    cursor.start_position = positions[sequence - header.start_sequence];
    return cursor;
  }
};

// The reservation page lies between the header and the ring, so damage that has erased both of
// those has erased it too.
Task<Result<bool>> is_ring_unused(BlockDevice& device, const JournalArea& area) {
  const Superblock& superblock = area.get_superblock();
  const uint64_t address = superblock.get_reservation_address(area.get_slot());
  const Bytes page = CO_TRY(co_await device.read(address, kBlockBytes));
  bool is_unused = extract_image(page, address, superblock.volume_id).has_value();
  for (uint64_t position = 0; is_unused && position < area.get_ring_bytes();
       position += kRingScanBytes) {
    Bytes bytes(std::min(kRingScanBytes, area.get_ring_bytes() - position));
    CO_TRY(co_await area.read_ring(position, bytes));
    const uint64_t marker_bytes = position == 0 && has_empty_ring_marker(bytes) ? kSectorBytes : 0;
    is_unused = std::ranges::all_of(ByteSpan(bytes).subspan(marker_bytes),
                                    [](uint8_t byte) { return byte == 0; });
  }
  co_return is_unused;
}

// Replaces the corrupt header of a journal that has never had a record.
Task<Result<JournalHeader>> read_or_rebuild_header(BlockDevice& device, const JournalArea& area) {
  Result<JournalHeader> header = co_await area.read_header();
  if (header || header.error().code != EIO) {
    co_return header;
  }
  // A read error is no evidence of corruption.
  const Bytes sector = CO_TRY(co_await device.read(
      area.get_superblock().get_journal_header_address(area.get_slot()), kSectorBytes));
  header = decode_journal_header(area.get_superblock(), area.get_slot(), sector);
  if (header) {
    co_return header;
  }
  const bool is_unused = CO_TRY(co_await is_ring_unused(device, area));
  if (is_unused) {
    spdlog::warn("{}; it is replaced, because its ring is empty", header.error().message);
    header = JournalHeader{.is_rebuilt = 1};
    CO_TRY(co_await area.write_header(*header));
  }
  co_return header;
}

Task<Result<std::vector<OpenJournal>>> find_open_journals(BlockDevice& device,
                                                          const Superblock& superblock,
                                                          std::optional<uint32_t> slot) {
  const size_t slot_count = slot ? 1 : superblock.slot_count;
  const auto get_area = [&](size_t index) {
    return JournalArea(device, superblock, slot.value_or(static_cast<uint32_t>(index)));
  };
  std::vector<JournalHeader> headers(slot_count);
  const auto read_header = [&](size_t index) -> Task<Status> {
    const JournalArea area = get_area(index);
    headers[index] = CO_TRY(co_await read_or_rebuild_header(device, area));
    co_return Status();
  };
  CO_TRY(co_await run_concurrently(slot_count, slot_count, read_header));
  const std::optional<View> view = CO_TRY(co_await read_stored_view(device, superblock));
  const auto check_header = [&](size_t index) -> Task<Status> {
    const JournalArea area = get_area(index);
    const bool is_stale = CO_TRY(co_await is_header_stale(view, area, headers[index]));
    if (is_stale) {
      co_return make_error(
          EIO,
          fmt::format("the journal header of slot {} at {:#x} is stale: its ring holds a later "
                      "journal",
                      area.get_slot(), superblock.get_journal_header_address(area.get_slot())));
    }
    co_return Status();
  };
  CO_TRY(co_await run_concurrently(slot_count, kHeaderCheckConcurrency, check_header));
  std::vector<OpenJournal> journals;
  for (size_t index = 0; index < slot_count; ++index) {
    if (headers[index].state == JournalState::kOpen) {
      journals.push_back({.area = get_area(index), .header = headers[index]});
    }
  }
  co_return journals;
}

// `tail` is what the journal's own node knows, which makes the search for later records redundant.
Task<Status> scan_journal(OpenJournal& journal, ReplayPlan& plan, JournalTail tail = {}) {
  RecordReader reader(journal.area, journal.header);
  while (true) {
    const JournalHeader cursor = reader.get_cursor();
    journal.positions.push_back(cursor.start_position);
    if (cursor.start_sequence == cursor.verified_end_sequence) {
      co_return Status();
    }
    const auto body = CO_TRY(co_await reader.read_record());
    if (!body) {
      const bool has_durable_records =
          tail.journal_id == cursor.journal_id &&
          std::max(tail.durable_sequence, cursor.durable_sequence) < cursor.start_sequence;
      if (has_durable_records) {
        co_return Status();
      }
      co_return co_await reader.verify_end();
    }
    replayed_record_count.add();
    CO_TRY(plan.add_record({journal.area.get_slot(), cursor.start_sequence}, *body));
  }
}

Task<Status> read_selected_writes(const OpenJournal& journal, const ReplayPlan& plan,
                                  const ReplayPlan::Selection& selection, SelectedWrites& writes) {
  const uint32_t slot = journal.area.get_slot();
  auto selected = selection.lower_bound({slot, 0});
  const auto selected_end = selection.lower_bound({slot + 1, 0});
  if (selected == selected_end) {
    co_return Status();
  }
  RecordReader reader(journal.area, journal.get_cursor(selected->first.sequence));
  while (selected != selected_end) {
    const uint64_t sequence = reader.get_cursor().start_sequence;
    const auto body = CO_TRY(co_await reader.read_record());
    if (!body) {
      co_return make_error(
          EIO,
          fmt::format("record {} in the journal of slot {} changed during replay", sequence, slot));
    }
    if (sequence == selected->first.sequence) {
      plan.collect_writes(*body, selected->second, writes);
      ++selected;
    }
  }
  co_return Status();
}

Task<Status> quarantine_unreplayable_pages(BlockDevice& device,
                                           std::span<const OpenJournal> journals,
                                           const ReplayPlan& plan) {
  const ReplayPlan::Selection selection = CO_TRY(co_await plan.select_unreplayable_blocks(device));
  SelectedWrites writes;
  for (const OpenJournal& journal : journals) {
    CO_TRY(co_await read_selected_writes(journal, plan, selection, writes));
  }
  auto pages = CO_TRY(co_await plan.collect_unreplayable_pages(device, writes.blocks));
  if (pages.empty()) {
    co_return Status();
  }
  co_return co_await quarantine_pages(device, std::move(pages));
}

Task<Status> apply_journal(BlockDevice& device, const OpenJournal& journal, const ReplayPlan& plan,
                           const ReplayPlan::Selection& selection) {
  SelectedWrites writes;
  CO_TRY(co_await read_selected_writes(journal, plan, selection, writes));
  if (writes.blocks.empty() && writes.pages.empty()) {
    co_return Status();
  }
  // A crash may have left only one copy of a last record. Once a part of it is at home, damage to
  // that copy must not pass for the end of the journal.
  JournalHeader header = journal.header;
  header.durable_sequence = journal.get_end_sequence() - 1;
  if (header.durable_sequence > journal.header.durable_sequence) {
    CO_TRY(co_await journal.area.write_header(header));
  }
  written_block_count.add(writes.blocks.size());
  written_page_count.add(writes.pages.size());
  // A repeated live replay infers from an inode at home that its data is at home.
  CO_TRY(co_await write_ranges(device, std::move(writes.blocks), kBulkBurstBytes));
  co_return co_await write_ranges(device, std::move(writes.pages), kBulkBurstBytes);
}

Task<Status> close_journal(const OpenJournal& journal) {
  JournalHeader header = journal.get_cursor(journal.get_end_sequence());
  header.state = JournalState::kClosed;
  replayed_journal_count.add();
  return journal.area.write_header(header);
}

}  // namespace

Task<Status> replay_journals(BlockDevice& device, std::optional<uint32_t> slot) {
  const auto log_progress = [start = get_time()](std::string_view step) {
    spdlog::debug("replay {} after {} ms", step,
                  (get_time() - start) / std::chrono::milliseconds(1));
  };
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  // A record or a header can be visible and not yet durable.
  CO_TRY(co_await device.flush());
  auto journals = CO_TRY(co_await find_open_journals(device, superblock, slot));
  if (journals.empty()) {
    co_return Status();
  }
  log_progress("found open journals");

  ReplayPlan plan(superblock, slot.has_value());
  const auto scan = [&](size_t index) { return scan_journal(journals[index], plan); };
  CO_TRY(co_await run_concurrently(journals.size(), kJournalConcurrency, scan));
  log_progress("read the records");
  const ReplayPlan::Selection selection = CO_TRY(co_await plan.select_writes(device));
  CO_TRY(co_await quarantine_unreplayable_pages(device, journals, plan));
  log_progress("selected the writes");

  const auto apply = [&](size_t index) {
    return apply_journal(device, journals[index], plan, selection);
  };
  CO_TRY(co_await run_concurrently(journals.size(), kJournalConcurrency, apply));
  CO_TRY(co_await device.flush());
  log_progress("wrote and flushed");

  const auto close = [&](size_t index) { return close_journal(journals[index]); };
  co_return co_await run_concurrently(journals.size(), journals.size(), close);
}

Task<Status> trim_journal(BlockDevice& device, uint32_t slot, JournalTail tail) {
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  auto journals = CO_TRY(co_await find_open_journals(device, superblock, slot));
  if (journals.empty()) {
    co_return Status();
  }
  OpenJournal& journal = journals.front();
  ReplayPlan plan(superblock, /*is_live=*/false);
  CO_TRY(co_await scan_journal(journal, plan, tail));
  journal.header.verified_end_sequence = journal.get_end_sequence();
  const ReplayPlan::Selection missing = CO_TRY(co_await plan.select_missing_updates(device));
  const uint64_t sequence =
      missing.empty() ? journal.get_end_sequence() : missing.begin()->first.sequence;
  CO_TRY(co_await device.flush());  // What has been read can be visible and not yet durable.
  trimmed_record_count.add(sequence - journal.header.start_sequence);
  co_return co_await journal.area.write_header(journal.get_cursor(sequence));
}

}  // namespace tandemfs
