// The ring holds three consecutive ranges of records, and a record moves only towards the first:
//
//   checkpoint_ .. durable_   durable, and needed by replay
//   durable_ .. issued_       in durable writes, which complete in any order
//   after issued_             in memory; all are sealed except possibly the last
//
// A damaged record looks like a torn one. One durable write therefore stores each record twice,
// half a ring apart, and the records that replay needs take at most half the ring. A record that is
// too large for that is stored once, and counts as durable only when a durable header states it.
// That write follows the record's, or a torn record could look like a damaged one. See
// journal/one-flush.md.
//
// Ring space is reused only after the header that releases it is durable, and that header is
// written only after the released records' updates have been written home and flushed.

#include "journal/journal.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/page.h"
#include "journal/journal_area.h"
#include "journal/write_back.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

// Beyond this many durable writes after durable_, transactions accumulate in the open record.
constexpr uint64_t kMaxCommitsInFlight = 16;
// A record is sealed at this size, so that a small commit is not held up by a large transfer.
constexpr uint64_t kMaxSharedRecordBytes = 256 * kKibibyte;
constexpr uint64_t kMaxUndurableBytes = 8 * kMebibyte;
// The header states the last record after this time without another one, which would state it.
// Damage to both of its copies is then reported.
constexpr Duration kIdleHeaderDelay = std::chrono::milliseconds(100);

Counter transaction_count("journal.transactions");
Counter record_count("journal.records");
Counter record_byte_count("journal.record_bytes");
Counter durable_write_count("journal.durable_writes");
Counter unmirrored_record_count("journal.unmirrored_records");
Counter checkpoint_count("journal.checkpoints");
Counter ring_full_count("journal.ring_full");
Counter capacity_wait_count("journal.capacity_waits");
LatencyHistogram write_latency("journal.write");

Durability get_commit_durability() {
  return is_bug_planted(PlantedBug::kAcknowledgeBeforeFlush) ? Durability::kVolatile
                                                             : Durability::kDurable;
}

// For the coordinator's records and the slot. Returns false after ENOSPC for the slot. Any other
// error is left to the later write.
Task<bool> allocate_backing_for_slot(BlockDevice& device, const JournalArea& area) {
  const Superblock& superblock = area.get_superblock();
  const uint64_t start = superblock.get_journal_header_address(area.get_slot());
  const uint64_t end = superblock.get_journal_header_address(area.get_slot() + 1);
  std::ignore = co_await device.allocate_range(0, superblock.slots_offset);
  const Status status = co_await device.allocate_range(start, end - start);
  co_return status || status.error().code != ENOSPC;
}

// The end of a record in the journal.
struct Boundary {
  uint64_t sequence = 0;
  uint64_t position = 0;
};

struct RecordEntry {
  HomeUpdate update;
  // For data only.
  uint64_t inode_address = 0;
  uint64_t data_epoch = 0;

  uint64_t get_encoded_bytes() const {
    return update.is_data ? kEncodedBlockBytes : update.content->size();
  }
};

struct Record {
  std::vector<RecordEntry> entries;
  uint64_t body_bytes = 0;
  Instant commit_deadline;
  SharedBytes encoded;  // Set once the record is issued.
  uint32_t pending_write_count = 0;
  WaitQueue durability_waiters;
};

class RingJournal final : public Journal {
 public:
  RingJournal(BlockDevice& device, const JournalArea& area, const JournalHeader& header,
              Options options, bool has_backing)
      : device_(device),
        area_(area),
        id_(header.journal_id),
        earlier_outcomes_(header.earlier_outcomes),
        options_(std::move(options)),
        has_backing_(has_backing),
        write_back_(device) {
    scope_.spawn(run_commits());
    scope_.spawn(run_header_writes());
    scope_.spawn(run_checkpoints());
  }

  uint64_t get_id() const override { return id_; }
  uint64_t get_appended_sequence() const override { return durable_.sequence + records_.size(); }
  uint64_t get_durable_sequence() const override { return durable_.sequence; }
  uint64_t get_dirty_sequence(uint64_t owner) const override {
    return write_back_.get_dirty_sequence(owner);
  }
  SharedBytes find_dirty(uint64_t owner, uint64_t address) const override {
    return write_back_.find_dirty(owner, address);
  }

  bool has_backing() const override { return has_backing_; }

  Task<Status> allocate_backing() override {
    if (co_await allocate_backing_for_slot(device_, area_)) {
      has_backing_ = true;
    }
    co_return has_backing_ ? Status() : make_error(ENOSPC);
  }

  Task<> wait_for_capacity() override {
    while (undurable_bytes_ > std::min(kMaxUndurableBytes, area_.get_ring_bytes() / 2)) {
      capacity_wait_count.add();
      co_await records_.front().durability_waiters.wait();
    }
  }

  uint64_t append(std::vector<PageUpdate> pages, std::vector<DataUpdate> data) override {
    CHECK(!is_closed_);
    const uint64_t transaction_bytes = measure_transaction(pages, data);
    if (transaction_bytes == 0) {
      return get_appended_sequence();
    }
    transaction_count.add();
    if (has_open_record_ && records_.back().body_bytes + transaction_bytes > get_seal_bytes()) {
      seal_record();
      request_durability(get_appended_sequence());
    }
    if (!has_open_record_) {
      open_record();
    }
    const uint64_t sequence = get_appended_sequence();
    for (PageUpdate& page : pages) {
      add_entry({.update = {make_page_write(std::move(page.image)), page.owner, sequence, false}});
    }
    for (DataUpdate& block : data) {
      DiskWrite write{block.address, kBlockBytes, std::move(block.block)};
      add_entry({.update = {std::move(write), block.owner, sequence, true},
                 .inode_address = block.inode_address,
                 .data_epoch = block.data_epoch});
    }
    if (records_.back().body_bytes >= get_seal_bytes()) {
      seal_record();
      request_durability(get_appended_sequence());
    }
    return sequence;
  }

  Task<> wait_until_durable(uint64_t sequence) override {
    request_durability(sequence);
    while (durable_.sequence < sequence) {
      co_await get_record(sequence).durability_waiters.wait();
    }
  }

  JournalTail copy_tail() const override {
    return {.journal_id = id_,
            .durable_sequence = durable_.sequence,
            .last_durable_position = last_durable_position_,
            .has_records_in_flight = issued_.sequence > durable_.sequence};
  }

  Task<> write_home(uint64_t owner) override {
    const uint64_t sequence = write_back_.get_dirty_sequence(owner);
    co_await wait_until_durable(sequence);
    co_await write_back_.write_owner(owner, sequence);
  }

  Task<> write_all_home() override {
    const uint64_t sequence = get_appended_sequence();
    co_await wait_until_durable(sequence);
    co_await write_back_.write_all(sequence);
  }

  void write_home_with_next_record(uint64_t owner) override { write_back_.expedite_owner(owner); }

  Task<> close() override {
    is_close_requested_ = true;
    checkpoint_waiters_.notify_all();
    co_await close_completion_.wait();
  }

 private:
  uint64_t get_seal_bytes() const {
    return std::min(kMaxSharedRecordBytes, area_.get_ring_bytes() / 8);
  }
  uint64_t get_checkpoint_bytes() const { return area_.get_ring_bytes() / 4; }
  Record& get_record(uint64_t sequence) { return records_[sequence - durable_.sequence - 1]; }

  // Checks the contract of append, since replay cannot apply a record that violates it.
  uint64_t measure_transaction(std::span<const PageUpdate> pages,
                               std::span<const DataUpdate> data) const {
    uint64_t bytes = data.size() * kEncodedBlockBytes;
    for (const PageUpdate& page : pages) {
      bytes += page.image->size();
    }
    for (const DataUpdate& block : data) {
      CHECK(block.block->size() == kBlockBytes);
      CHECK(std::ranges::any_of(pages, [&](const PageUpdate& page) {
        return page.owner == block.owner &&
               get_page_header(*page.image).address == block.inode_address;
      }));
    }
    CHECK(get_record_bytes(bytes) <= area_.get_ring_bytes());
    return bytes;
  }

  void open_record() {
    records_.emplace_back().entries.reserve(8);
    has_open_record_ = true;
    records_.back().commit_deadline = get_time() + options_.commit_delay;
    commit_waiters_.notify_all();
  }

  void request_durability(uint64_t sequence) {
    CHECK(sequence <= get_appended_sequence());
    if (sequence > durability_target_) {
      durability_target_ = sequence;
      commit_waiters_.notify_all();
    }
  }

  void add_entry(RecordEntry entry) {
    write_back_.add_appended(entry.update);
    Record& record = records_.back();
    record.body_bytes += entry.get_encoded_bytes();
    undurable_bytes_ += entry.get_encoded_bytes();
    const auto [index, is_new] =
        open_entry_indexes_.emplace(entry.update.address, record.entries.size());
    if (is_new) {
      record.entries.push_back(std::move(entry));
      return;
    }
    RecordEntry& replaced = record.entries[index->second];
    record.body_bytes -= replaced.get_encoded_bytes();
    undurable_bytes_ -= replaced.get_encoded_bytes();
    replaced = std::move(entry);
  }

  void seal_record() {
    for (const RecordEntry& entry : records_.back().entries) {
      open_entry_indexes_.erase(entry.update.address);
    }
    has_open_record_ = false;
  }

  // Runs from the ready queue, so all transactions of one event-loop iteration share a record.
  Task<> run_commits() {
    while (true) {
      if (get_time() >= get_commit_deadline()) {
        durability_target_ = get_appended_sequence();
      }
      issue_records();
      co_await commit_waiters_.wait_until(get_commit_deadline());
    }
  }

  Instant get_commit_deadline() {
    return durability_target_ < get_appended_sequence()
               ? get_record(durability_target_ + 1).commit_deadline
               : Instant::max();
  }

  void issue_records() {
    while (issued_.sequence < durability_target_ && issue_next_record()) {
      start_durable_write();
    }
  }

  // The open record is sealed only when it can be written, and accepts transactions until then.
  bool issue_next_record() {
    if (issued_.sequence - durable_.sequence >= kMaxCommitsInFlight) {
      return false;
    }
    const uint64_t sequence = issued_.sequence + 1;
    Record& record = get_record(sequence);
    const uint64_t record_bytes = get_record_bytes(record.body_bytes);
    const uint64_t end_position = issued_.position + record_bytes;
    // Any record fits in an empty ring, where it overwrites no mirror that replay may need.
    is_ring_full_ = end_position - checkpoint_.position > area_.get_mirror_distance() &&
                    issued_.sequence > checkpoint_.sequence;
    if (is_ring_full_) {
      ring_full_count.add();
      checkpoint_waiters_.notify_all();
      return false;
    }
    if (has_open_record_ && sequence == get_appended_sequence()) {
      seal_record();
    }
    record.encoded = share_bytes(encode_entries(sequence, !area_.can_mirror(record_bytes)));
    unmirrored_record_count.add(area_.can_mirror(record_bytes) ? 0 : 1);
    record_count.add();
    record_byte_count.add(record.encoded->size());
    issued_ = {sequence, end_position};
    update_ring_pressure();
    return true;
  }

  // Writes the last issued record. Each request is a task of its own, so all are sent in ring
  // order.
  void start_durable_write() {
    durable_write_count.add();
    Record& record = get_record(issued_.sequence);
    const uint64_t length = record.encoded->size();
    for (const auto& part : area_.split_transfer(issued_.position - length, length)) {
      ++record.pending_write_count;
      scope_.spawn(run_write(issued_.sequence, record.encoded, part));
    }
    write_back_.write_expedited_owners(durable_.sequence);
  }

  void update_ring_pressure() {
    write_back_.set_ring_pressure(issued_.position - checkpoint_.position >
                                  area_.get_ring_bytes() * 3 / 8);
  }

  Bytes encode_entries(uint64_t sequence, bool has_parity) {
    const std::vector<RecordEntry>& entries = get_record(sequence).entries;
    RecordBody body;
    body.images.reserve(entries.size());
    for (const auto& [update, inode_address, data_epoch] : entries) {
      if (update.is_data) {
        body.blocks.push_back({{update.address, inode_address, data_epoch}, *update.content});
      } else {
        body.images.emplace_back(*update.content);
      }
    }
    return encode_record(id_, sequence, durable_.sequence, body, has_parity);
  }

  Task<Status> write_part(ByteSpan record, JournalArea::RingPart part) {
    const ByteSpan bytes = record.subspan(part.offset, part.length);
    if (!area_.can_mirror(record.size()) || is_bug_planted(PlantedBug::kOmitRecordMirror) ||
        is_bug_planted(PlantedBug::kAcknowledgeBeforeFlush)) {
      return device_.write(part.address, bytes, get_commit_durability());
    }
    return device_.write_mirrored(part.address, part.mirror_address, bytes, Instant::min());
  }

  Task<> run_write(uint64_t sequence, SharedBytes buffer, JournalArea::RingPart part) {
    const Instant start_time = get_time();
    if (const Status status = co_await write_part(*buffer, part); !status) {
      spdlog::debug("write of journal record {} failed: {}", sequence, status.error().to_string());
      co_return;
    }
    write_latency.record(get_time() - start_time);
    --get_record(sequence).pending_write_count;
    while (written_sequence_ < issued_.sequence &&
           get_record(written_sequence_ + 1).pending_write_count == 0) {
      ++written_sequence_;
    }
    retire_records();
    if (written_sequence_ > durable_.sequence) {
      header_waiters_.notify_all();
    }
  }

  void retire_records() {
    while (durable_.sequence < written_sequence_ &&
           (durable_.sequence < stated_sequence_ ||
            area_.can_mirror(records_.front().encoded->size()))) {
      retire_record();
    }
    if (issued_.sequence < get_appended_sequence()) {
      commit_waiters_.notify_all();
    }
  }

  // The only writer of the header, so header writes are never concurrent.
  Task<> run_header_writes() {
    while (true) {
      const bool is_awaited = next_checkpoint_ || written_sequence_ > durable_.sequence;
      if (!is_awaited && get_time() < idle_header_time_) {
        co_await header_waiters_.wait_until(idle_header_time_);
      } else if (const Status status = co_await write_header(is_awaited); !status) {
        spdlog::debug("write of the journal header failed: {}", status.error().to_string());
        co_return;
      }
    }
  }

  Task<Status> write_header(bool is_awaited) {
    idle_header_time_ = Instant::max();
    const bool is_checkpoint = next_checkpoint_.has_value();
    const Boundary start = next_checkpoint_.value_or(checkpoint_);
    const JournalHeader header{.journal_id = id_,
                               .state = is_closed_ ? JournalState::kClosed : JournalState::kOpen,
                               .start_sequence = start.sequence + 1,
                               .start_position = start.position,
                               .durable_sequence = written_sequence_,
                               .has_unmounted = is_close_requested_ ? 1U : 0U,
                               .has_mirrors = 1,
                               .earlier_outcomes = earlier_outcomes_};
    CO_TRY(co_await area_.write_header(header,
                                       is_awaited ? Durability::kDurable : Durability::kVolatile));
    if (is_awaited) {
      stated_sequence_ = header.durable_sequence;
    }
    if (is_checkpoint) {
      checkpoint_ = start;
      next_checkpoint_.reset();
      is_ring_full_ = false;
      update_ring_pressure();
      checkpoint_waiters_.notify_all();
    }
    retire_records();
    co_return Status();
  }

  void retire_record() {
    Record& record = records_.front();
    record.durability_waiters.notify_all();
    for (RecordEntry& entry : record.entries) {
      write_back_.add_ready(std::move(entry.update));
    }
    undurable_bytes_ -= record.body_bytes;
    last_durable_position_ = durable_.position;
    durable_ = {durable_.sequence + 1, durable_.position + record.encoded->size()};
    records_.pop_front();
    if (options_.on_record_durable) {
      options_.on_record_durable(copy_tail());
    }
    if (durable_.sequence > stated_sequence_ &&
        std::exchange(idle_header_time_, get_time() + kIdleHeaderDelay) == Instant::max()) {
      header_waiters_.notify_all();
    }
    if (checkpoint_deadline_ == Instant::max()) {
      checkpoint_deadline_ = get_time() + options_.checkpoint_interval;
      checkpoint_waiters_.notify_all();
    } else if (is_checkpoint_due_to_size()) {
      checkpoint_waiters_.notify_all();
    }
  }

  bool is_checkpoint_due_to_size() const {
    return durable_.position - checkpoint_.position >= (is_ring_full_ ? 1 : get_checkpoint_bytes());
  }

  Task<> run_checkpoints() {
    Status status;
    while (status && !is_closed_) {
      if (is_close_requested_) {
        co_await wait_until_durable(get_appended_sequence());
        status = co_await write_checkpoint();
      } else if (is_checkpoint_due_to_size() || get_time() >= checkpoint_deadline_) {
        status = co_await write_checkpoint();
      } else {
        co_await checkpoint_waiters_.wait_until(checkpoint_deadline_);
      }
    }
    if (status) {
      close_completion_.set();
    } else {
      spdlog::debug("checkpoint failed: {}", status.error().to_string());
    }
  }

  Task<Status> write_checkpoint() {
    checkpoint_count.add();
    const Boundary target = durable_;
    checkpoint_deadline_ = Instant::max();
    co_await write_back_.write_all(target.sequence);
    if (!is_bug_planted(PlantedBug::kTrimJournalBeforeFlush)) {
      CO_TRY(co_await device_.flush());
    }
    is_closed_ = is_close_requested_ && target.sequence == get_appended_sequence();
    next_checkpoint_ = target;
    header_waiters_.notify_all();
    while (next_checkpoint_) {
      co_await checkpoint_waiters_.wait();
    }
    co_return Status();
  }

  BlockDevice& device_;
  const JournalArea area_;
  const uint64_t id_;
  const EarlierOutcomes earlier_outcomes_;
  const Options options_;
  bool has_backing_;

  Boundary checkpoint_;
  Boundary durable_;
  Boundary issued_;
  uint64_t written_sequence_ = 0;       // The writes of all records up to this one have completed.
  uint64_t stated_sequence_ = 0;        // The durable_sequence of the last durable header.
  bool is_ring_full_ = false;           // The next record waits for a checkpoint.
  uint64_t last_durable_position_ = 0;  // The start of the last durable record.
  // The last record that is to be durable as soon as possible.
  uint64_t durability_target_ = 0;
  std::deque<Record> records_;  // Those after durable_.
  uint64_t undurable_bytes_ = 0;

  bool has_open_record_ = false;
  boost::unordered_flat_map<uint64_t, size_t> open_entry_indexes_;  // By address.
  WaitQueue commit_waiters_;

  Instant checkpoint_deadline_ = Instant::max();
  std::optional<Boundary> next_checkpoint_;  // Flushed at home, and not yet in a durable header.
  Instant idle_header_time_ = Instant::max();
  WaitQueue header_waiters_;
  WaitQueue checkpoint_waiters_;
  bool is_close_requested_ = false;
  bool is_closed_ = false;
  Event close_completion_;

  WriteBack write_back_;
  TaskScope scope_;
};

}  // namespace

std::optional<uint64_t> SlotOutcome::find_last_sequence(uint64_t id) const {
  if (id == journal_id) {
    return last_sequence;
  }
  const auto* const found = std::ranges::find(earlier_outcomes, id, &JournalOutcome::journal_id);
  return found != earlier_outcomes.end() ? std::optional(found->last_sequence) : std::nullopt;
}

Task<Result<SlotOutcome>> Journal::read_outcome(BlockDevice& device, const Superblock& superblock,
                                                uint32_t slot) {
  const JournalArea area(device, superblock, slot);
  const JournalHeader header = CO_TRY(co_await area.read_header());
  if (header.state != JournalState::kClosed) {
    co_return make_error(EIO, fmt::format("the journal of slot {} has not been replayed", slot));
  }
  co_return SlotOutcome{{header.journal_id, header.start_sequence - 1}, header.earlier_outcomes};
}

Task<Result<std::unique_ptr<Journal>>> Journal::open(BlockDevice& device,
                                                     const Superblock& superblock, uint32_t slot,
                                                     Options options) {
  // Overwriting the header of an open journal would discard acknowledged records.
  const SlotOutcome previous = CO_TRY(co_await read_outcome(device, superblock, slot));
  const JournalArea area(device, superblock, slot);
  JournalHeader header{.journal_id = generate_journal_id(previous.journal_id),
                       .state = JournalState::kOpen,
                       .has_mirrors = 1,
                       .earlier_outcomes = previous.earlier_outcomes};
  if (previous.journal_id != options.own_previous_id) {
    std::shift_right(header.earlier_outcomes.begin(), header.earlier_outcomes.end(), 1);
    header.earlier_outcomes.front() = {previous.journal_id, previous.last_sequence};
  }
  // A failure must not keep the node from reading.
  const bool has_backing = co_await allocate_backing_for_slot(device, area);
  // Whatever the ring holds must not pass for a later journal; see stale_header.h. A marker without
  // space would fail the commits of all nodes.
  if (has_backing) {
    const Bytes marker = encode_empty_ring_marker();
    CO_TRY(co_await area.write_ring(0, marker, Durability::kDurable));
  }
  CO_TRY(co_await area.write_header(header));
  co_return std::make_unique<RingJournal>(device, area, header, std::move(options), has_backing);
}

}  // namespace tandemfs
