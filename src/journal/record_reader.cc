#include "journal/record_reader.h"

#include <fmt/format.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

// The read-ahead doubles between these, since many journals hold only a few records.
constexpr uint64_t kMinReadAheadBytes = 128 * kKibibyte;
constexpr uint64_t kMaxReadAheadBytes = 2 * kMebibyte;
// How far verify_end searches without finding a record. It exceeds the record of the largest write.
constexpr uint64_t kMaxDamageBytes = 2 * kMebibyte;

Counter discarded_record_count("replay.discarded_records");

}  // namespace

Task<Result<std::optional<RecordBody>>> RecordReader::read_record() {
  const auto header = CO_TRY(co_await read_record_header(next_.start_position));
  CO_TRY(check_record_readable(kSectorBytes));
  if (!header || header->sequence != next_.start_sequence) {
    co_return std::nullopt;
  }
  const std::span<uint8_t> record =
      CO_TRY(co_await read_bytes(next_.start_position, header->record_bytes));
  CO_TRY(check_record_readable(record.size()));
  if (!is_intact_record(*header, record) && !correct_record(*header, record)) {
    co_return std::nullopt;
  }
  auto body = decode_record_body(area_.get_superblock(), *header, record);
  if (!body) {
    co_return make_error(EIO, describe_next_record() + " is malformed");
  }
  ++next_.start_sequence;
  next_.start_position += header->record_bytes;
  co_return body;
}

Task<Status> RecordReader::verify_end() {
  if (next_.durable_sequence >= next_.start_sequence) {
    co_return make_error(
        EIO, describe_next_record() + " is corrupt: the header states that it was durable");
  }
  uint64_t position = next_.start_position;
  uint64_t search_end = position + kMaxDamageBytes;
  CO_TRY(co_await read_bytes(position, kMaxDamageBytes));  // With no read-ahead beyond it.
  while (position < std::min(search_end, limit_position_)) {
    const auto header = CO_TRY(co_await read_record_header(position));
    if (!header || header->sequence < next_.start_sequence) {
      position += kSectorBytes;
      continue;
    }
    if (header->durable_sequence >= next_.start_sequence) {
      co_return make_error(EIO, fmt::format("{} is corrupt: record {} states that it was durable",
                                            describe_next_record(), header->sequence));
    }
    discarded_record_count.add();
    position += header->record_bytes;
    search_end = position + kMaxDamageBytes;
  }
  co_return Status();
}

Task<Result<std::span<uint8_t>>> RecordReader::read_bytes(uint64_t position, uint64_t length) {
  const uint64_t end_position = std::min(position + length, limit_position_);
  if (end_position > buffer_position_ + buffer_.size()) {
    const uint64_t consumed_bytes = std::min(position - buffer_position_, buffer_.size());
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(consumed_bytes));
    buffer_position_ = position;
    const uint64_t kept_bytes = buffer_.size();
    read_ahead_bytes_ = std::clamp(2 * read_ahead_bytes_, kMinReadAheadBytes, kMaxReadAheadBytes);
    buffer_.resize(std::min(std::max(length, read_ahead_bytes_), limit_position_ - position));
    CO_TRY(co_await area_.read_available_blocks(
        position + kept_bytes, std::span(buffer_).subspan(kept_bytes), unreadable_positions_));
  }
  co_return std::span(buffer_).subspan(position - buffer_position_, end_position - position);
}

Task<Result<std::optional<RecordHeader>>> RecordReader::read_record_header(uint64_t position) {
  const ByteSpan sector = CO_TRY(co_await read_bytes(position, kSectorBytes));
  co_return decode_record_header(sector, next_.journal_id);
}

Status RecordReader::check_record_readable(uint64_t length) const {
  const auto position =
      unreadable_positions_.lower_bound(round_down(next_.start_position, kBlockBytes));
  if (position != unreadable_positions_.end() && *position < next_.start_position + length) {
    return make_error(EIO, fmt::format("cannot read the block at {:#x}, which may hold {}",
                                       area_.get_ring_address(*position), describe_next_record()));
  }
  return {};
}

std::string RecordReader::describe_next_record() const {
  return fmt::format("record {} at {:#x} in the journal of slot {}", next_.start_sequence,
                     area_.get_ring_address(next_.start_position), area_.get_slot());
}

}  // namespace tandemfs
