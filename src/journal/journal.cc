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
#include "journal/pending_record.h"
#include "journal/ring_releaser.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

// Beyond this many durable writes after durable_, transactions accumulate in the open record.
constexpr uint64_t kMaxCommitsInFlight = 16;
// A record is sealed at this size, so that a small commit is not held up by a large transfer.
constexpr uint64_t kMaxSharedRecordBytes = 256 * kKibibyte;
// Frequent checkpoints release most records before the block server writes them in place.
constexpr uint64_t kMaxCheckpointBytes = 512 * kKibibyte;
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
Counter paced_record_count("journal.paced_records");
Counter capacity_wait_count("journal.capacity_waits");
LatencyHistogram write_latency("journal.write");

BatchMode get_commit_mode() {
  return is_bug_planted(PlantedBug::kAcknowledgeBeforeFlush) ? BatchMode::kVolatile
                                                             : BatchMode::kDurable;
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
        releaser_(device, area_, [this] { commit_waiters_.notify_all(); }),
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

  bool has_capacity() const override {
    return undurable_bytes_ <= std::min(kMaxUndurableBytes, area_.get_ring_bytes() / 2);
  }

  Task<> wait_for_capacity() override {
    while (!has_capacity()) {
      capacity_wait_count.add();
      co_await records_.front()->durability_waiters.wait();
    }
  }

  uint64_t append(std::span<const PageUpdate> pages, std::span<const DataUpdate> data) override {
    CHECK(!is_closed_);
    const uint64_t transaction_bytes = measure_transaction(pages, data);
    if (transaction_bytes == 0) {
      return get_appended_sequence();
    }
    transaction_count.add();
    if (has_open_record_ &&
        records_.back()->max_body_bytes + transaction_bytes > get_seal_bytes()) {
      seal_open_record();
    }
    if (!has_open_record_) {
      open_record();
    }
    const uint64_t sequence = get_appended_sequence();
    for (const PageUpdate& page : pages) {
      add_entry(page.owner,
                {{get_page_header(*page.image).address, page.image, sequence}, page.base});
    }
    for (const DataUpdate& block : data) {
      add_entry(block.owner, {{block.address, block.block, sequence, /*is_data=*/true},
                              /*base=*/nullptr,
                              block.inode_address,
                              block.data_epoch,
                              /*goes_home_with_record=*/block.is_new});
    }
    if (records_.back()->max_body_bytes >= get_seal_bytes()) {
      seal_open_record();
    }
    return sequence;
  }

  WaitQueue* request_durability(uint64_t sequence) override {
    if (sequence <= durable_.sequence) {
      return nullptr;
    }
    CHECK(sequence <= get_appended_sequence());
    PendingRecord& record = get_record(sequence);
    if (sequence <= durability_target_) {
      return &record.durability_waiters;
    }
    const bool is_open = has_open_record_ && sequence == get_appended_sequence();
    if (is_open && should_defer_commit_ && should_defer_commit_()) {
      return &record.durability_waiters;
    }
    if (!is_open || pacer_.get_delay() == Duration::zero()) {
      durability_target_ = sequence;
      commit_waiters_.notify_all();
    } else if (const Instant deadline = get_iteration_time() + pacer_.get_delay();
               deadline < record.commit_deadline) {
      paced_record_count.add();
      record.commit_deadline = deadline;
      commit_waiters_.notify_all();
    }
    return &record.durability_waiters;
  }

  void set_commit_filter(std::function<bool()> should_defer) override {
    should_defer_commit_ = std::move(should_defer);
  }

  std::optional<uint64_t> commit_open_record() override {
    if (!has_open_record_) {
      return std::nullopt;
    }
    durability_target_ = get_appended_sequence();
    CHECK(durability_target_ > issued_.sequence);
    commit_waiters_.notify_all();
    return durability_target_;
  }

  const CommitPacer& get_pacer() const override { return pacer_; }

  JournalTail copy_tail() const override {
    return {.journal_id = id_,
            .durable_sequence = durable_.sequence,
            .last_durable_position = last_durable_position_,
            .has_records_in_flight = issued_.sequence > durable_.sequence};
  }

  WaitQueue* request_write_home(uint64_t owner, uint64_t sequence) override {
    WaitQueue* const queue = request_durability(sequence);
    return queue != nullptr ? queue : write_back_.request_owner(owner, sequence);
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
  // One request of a record.
  struct RecordWrite final : PostedWrite {
    void handle_completion(const Status& status) override {
      journal->complete_write(*this, status);
    }

    RingJournal* journal = nullptr;
    uint64_t sequence = 0;
    std::vector<WriteSegment> segments;
  };

  uint64_t get_seal_bytes() const {
    return std::min(kMaxSharedRecordBytes, area_.get_ring_bytes() / 8);
  }
  uint64_t get_checkpoint_bytes() const {
    return std::min(kMaxCheckpointBytes, area_.get_ring_bytes() / 4);
  }
  PendingRecord& get_record(uint64_t sequence) {
    return *records_[sequence - durable_.sequence - 1];
  }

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
    records_.push_back(&record_pool_.acquire());
    has_open_record_ = true;
    records_.back()->commit_deadline = get_iteration_time() + options_.commit_delay;
    commit_waiters_.notify_all();
  }

  void seal_open_record() {
    has_open_record_ = false;
    request_durability(get_appended_sequence());
  }

  void add_entry(uint64_t owner, RecordEntry entry) {
    PendingRecord& record = *records_.back();
    record.max_body_bytes += entry.get_max_encoded_bytes();
    undurable_bytes_ += entry.get_max_encoded_bytes();
    WriteBack::AppendedUpdate& latest =
        write_back_.begin_append(owner, entry.address, entry.sequence);
    if (latest.sequence != entry.sequence) {
      if (latest.content) {
        entry.base = entry.is_data ? nullptr : std::move(latest.content);
        entry.goes_home_with_record = false;  // The earlier content may still be on its way home.
      }
      latest = {entry.content, entry.sequence, record.entries.size()};
      record.entries.push_back(std::move(entry));
      return;
    }
    latest.content = entry.content;
    RecordEntry& replaced = record.entries[latest.entry_index];
    record.max_body_bytes -= replaced.get_max_encoded_bytes();
    undurable_bytes_ -= replaced.get_max_encoded_bytes();
    entry.base = std::move(replaced.base);
    entry.goes_home_with_record = replaced.goes_home_with_record;
    replaced = std::move(entry);
  }

  // Runs from the ready queue, so all transactions of one event-loop iteration share a record.
  Task<> run_commits() {
    while (true) {
      if (durability_target_ < get_appended_sequence() && get_time() >= get_commit_deadline()) {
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
    PendingRecord& record = get_record(sequence);
    const uint64_t end_position = issued_.position + get_record_bytes(record.max_body_bytes);
    // Any record fits in an empty ring, where it overwrites no mirror that replay may need.
    is_ring_full_ = end_position - checkpoint_.position > area_.get_mirror_distance() &&
                    issued_.sequence > checkpoint_.sequence;
    if (is_ring_full_) {
      ring_full_count.add();
      checkpoint_waiters_.notify_all();
      return false;
    }
    if (end_position > releaser_.get_position_limit()) {
      return false;
    }
    record.checkpoint = checkpoint_;
    has_open_record_ &= sequence != get_appended_sequence();
    record.encode({.journal_id = id_, .sequence = sequence, .durable_sequence = durable_.sequence},
                  area_);
    record_count.add();
    record_byte_count.add(record.encoded.size());
    issued_ = {sequence, issued_.position + record.encoded.size()};
    releaser_.add_record(issued_.position);
    update_ring_pressure();
    return true;
  }

  // Writes the last issued record.
  void start_durable_write() {
    durable_write_count.add();
    PendingRecord& record = get_record(issued_.sequence);
    record.issue_time = get_iteration_time();
    const uint64_t length = record.encoded.size();
    const bool has_mirror =
        area_.can_mirror(length) && !is_bug_planted(PlantedBug::kOmitRecordMirror);
    if (!has_mirror) {
      unmirrored_record_count.add();
    }
    for (const auto& part :
         area_.split_transfer(issued_.position - length, length, WriteBatch::kMaxDataBytes)) {
      RecordWrite& write = write_pool_.acquire();
      write.journal = this;
      write.sequence = issued_.sequence;
      write.batch = record.make_batch(part, has_mirror, write.segments);
      write.mode = get_commit_mode();
      ++record.pending_write_count;
      device_.post_write(write);
    }
    write_back_.write_expedited_owners(durable_.sequence);
  }

  void update_ring_pressure() {
    write_back_.set_ring_pressure(issued_.position - checkpoint_.position >
                                  area_.get_ring_bytes() * 3 / 8);
  }

  void complete_write(RecordWrite& write, const Status& status) {
    if (!status) {
      spdlog::debug("write of journal record {} failed: {}", write.sequence,
                    status.error().to_string());
      return;
    }
    write_pool_.release(write);
    PendingRecord& record = get_record(write.sequence);
    write_latency.record(get_iteration_time() - record.issue_time);
    pacer_.record_latency(get_iteration_time() - record.issue_time);
    --record.pending_write_count;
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
            area_.can_mirror(records_.front()->encoded.size()))) {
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
      // One checkpoint behind, so that replay still works if the array loses this header's write.
      if (!is_closed_) {
        releaser_.release_records(std::min(checkpoint_.position, stated_checkpoint_position_));
      }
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
    PendingRecord& record = *records_.front();
    record.durability_waiters.notify_all();
    for (HomeUpdate& update : record.entries) {
      write_back_.add_ready(std::move(update));
    }
    undurable_bytes_ -= record.max_body_bytes;
    last_durable_position_ = durable_.position;
    stated_checkpoint_position_ = record.checkpoint.position;
    durable_ = {durable_.sequence + 1, durable_.position + record.encoded.size()};
    record.clear();
    record_pool_.release(record);
    records_.pop_front();
    if (options_.on_record_durable) {
      options_.on_record_durable(copy_tail());
    }
    if (durable_.sequence > stated_sequence_ &&
        std::exchange(idle_header_time_, get_iteration_time() + kIdleHeaderDelay) ==
            Instant::max()) {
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
      while (releaser_.get_position_limit() != UINT64_MAX) {
        co_await commit_waiters_.wait();  // A late release would erase records of the next journal.
      }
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
  uint64_t stated_checkpoint_position_ = 0;  // By that record.
  // The last record that is to be durable as soon as possible.
  uint64_t durability_target_ = 0;
  ObjectPool<PendingRecord> record_pool_;
  ObjectPool<RecordWrite> write_pool_;
  std::deque<PendingRecord*> records_;  // Those after durable_.
  uint64_t undurable_bytes_ = 0;

  bool has_open_record_ = false;
  WaitQueue commit_waiters_;
  CommitPacer pacer_;
  std::function<bool()> should_defer_commit_;

  Instant checkpoint_deadline_ = Instant::max();
  std::optional<Boundary> next_checkpoint_;  // Flushed at home, and not yet in a durable header.
  Instant idle_header_time_ = Instant::max();
  WaitQueue header_waiters_;
  WaitQueue checkpoint_waiters_;
  bool is_close_requested_ = false;
  bool is_closed_ = false;
  Event close_completion_;

  RingReleaser releaser_;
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

Task<> Journal::wait_until_durable(uint64_t sequence) {
  if (WaitQueue* const queue = request_durability(sequence)) {
    co_await queue->wait();
  }
}

Task<> Journal::write_home(uint64_t owner) {
  const uint64_t sequence = get_dirty_sequence(owner);
  while (WaitQueue* const queue = request_write_home(owner, sequence)) {
    co_await queue->wait();
  }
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
    std::ranges::rotate(header.earlier_outcomes, header.earlier_outcomes.end() - 1);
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
