#include "journal/journal_tail.h"

#include <fmt/format.h>

namespace tandemfs {
namespace {

constexpr uint64_t kMaxJournalIdStep = uint64_t{1} << 40;

bool is_later_journal_id(uint64_t id, uint64_t other_id) {
  return id != 0 && static_cast<int64_t>(id - other_id) > 0;
}

Task<Result<bool>> has_last_record_at(const JournalArea& area, const JournalTail& tail,
                                      uint64_t position) {
  Bytes sector(kSectorBytes);
  CO_TRY(co_await area.read_ring(position, sector));
  const auto record = decode_record_header(sector, tail.journal_id);
  co_return record && record->sequence == tail.durable_sequence;
}

Task<Result<bool>> has_durable_records(const JournalArea& area, const JournalHeader& header,
                                       const JournalTail& tail) {
  if (header.journal_id != tail.journal_id) {
    co_return header.is_rebuilt != 0 || is_later_journal_id(header.journal_id, tail.journal_id);
  }
  if (header.start_sequence > tail.durable_sequence || header.state == JournalState::kClosed) {
    co_return header.start_sequence > tail.durable_sequence;
  }
  const Result<bool> has_first_copy =
      co_await has_last_record_at(area, tail, tail.last_durable_position);
  if (has_first_copy.value_or(false)) {
    co_return true;
  }
  const bool has_mirror = CO_TRY(co_await has_last_record_at(
      area, tail, tail.last_durable_position + area.get_mirror_distance()));
  co_return has_mirror ? Result<bool>(true) : has_first_copy;
}

}  // namespace

uint64_t generate_journal_id(uint64_t previous_id) {
  const uint64_t step = generate_random() % (previous_id == 0 ? UINT64_MAX : kMaxJournalIdStep) + 1;
  return std::max<uint64_t>(previous_id + step, 1);
}

bool is_recent_successor_id(uint64_t id, uint64_t earlier_id) {
  return id != 0 && (earlier_id == 0 || id - earlier_id - 1 < 256 * kMaxJournalIdStep);
}

Task<Status> verify_journal_tail(const JournalArea& area, const JournalTail& tail) {
  const JournalHeader header = CO_TRY(co_await area.read_header());
  const bool is_complete = CO_TRY(co_await has_durable_records(area, header, tail));
  if (!is_complete) {
    co_return make_error(
        EUCLEAN, fmt::format("the volume has lost acknowledged writes: the journal of node {} was "
                             "durable up to record {}; serve the current image, or stop the block "
                             "server and run `tandemfs restore IMAGE` to accept this one",
                             area.get_slot(), tail.durable_sequence));
  }
  co_return {};
}

}  // namespace tandemfs
