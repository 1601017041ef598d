#include "journal/record_reader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

// How far verify_end searches without finding a record. It exceeds the record of the largest write.
constexpr uint64_t kMaxDamageBytes = 2 * kMebibyte;

Counter discarded_record_count("replay.discarded_records");
Counter mirror_read_count("replay.mirror_reads");

}  // namespace

Task<Result<std::optional<RecordBody>>> RecordReader::read_record() {
  RecordCopy copy = CO_TRY(co_await read_copy(ring_, next_.start_position));
  if (!copy.header && next_.has_mirrors != 0) {
    const RecordCopy mirror =
        CO_TRY(co_await read_copy(mirrors_, next_.start_position + area_.get_mirror_distance()));
    if (mirror.header) {
      mirror_read_count.add();
      spdlog::warn("{} is torn or damaged; its second copy is used", describe_next_record());
    }
    // One readable copy shows that a record was not acknowledged, unless the header states it.
    if (!mirror.unreadable_address) {
      copy = mirror;
    }
  }
  if (copy.unreadable_address) {
    co_return make_error(EIO, fmt::format("cannot read the block at {:#x}, which may hold {}",
                                          *copy.unreadable_address, describe_next_record()));
  }
  if (!copy.header) {
    co_return std::nullopt;
  }
  auto body = decode_record_body(area_.get_superblock(), *copy.header, copy.bytes);
  if (!body) {
    co_return make_error(EIO, describe_next_record() + " is malformed");
  }
  ++next_.start_sequence;
  next_.start_position += copy.bytes.size();
  co_return body;
}

Task<Status> RecordReader::verify_end() {
  if (next_.durable_sequence >= next_.start_sequence) {
    co_return make_error(
        EIO, describe_next_record() + " is corrupt: the header states that it was durable");
  }
  uint64_t position = next_.start_position;
  uint64_t search_end = position + kMaxDamageBytes;
  std::set<uint64_t> discarded_sequences;
  CO_TRY(co_await ring_.read_bytes(position, kMaxDamageBytes));  // With no read-ahead beyond it.
  while (position < std::min(search_end, ring_.get_limit_position())) {
    const ByteSpan sector = CO_TRY(co_await ring_.read_bytes(position, kSectorBytes));
    const auto header = decode_record_header(sector, next_.journal_id);
    if (!header || header->sequence < next_.start_sequence) {
      position += kSectorBytes;
      continue;
    }
    if (header->durable_sequence >= next_.start_sequence) {
      co_return make_error(EIO, fmt::format("{} is corrupt: record {} states that it was durable",
                                            describe_next_record(), header->sequence));
    }
    discarded_sequences.insert(header->sequence);
    position += header->record_bytes;
    search_end = position + kMaxDamageBytes;
  }
  discarded_record_count.add(discarded_sequences.size());
  co_return Status();
}

Task<Result<RecordReader::RecordCopy>> RecordReader::read_copy(RingReader& reader,
                                                               uint64_t position) const {
  const ByteSpan sector = CO_TRY(co_await reader.read_bytes(position, kSectorBytes));
  const auto header = decode_record_header(sector, next_.journal_id);
  if (!header || header->sequence != next_.start_sequence) {
    co_return RecordCopy{.unreadable_address =
                             reader.find_unreadable_block(position, kSectorBytes)};
  }
  const std::span<uint8_t> bytes =
      CO_TRY(co_await reader.read_bytes(position, header->record_bytes));
  if (is_intact_record(*header, bytes) || correct_record(*header, bytes)) {
    co_return RecordCopy{header, bytes};
  }
  co_return RecordCopy{.unreadable_address = reader.find_unreadable_block(position, bytes.size())};
}

std::string RecordReader::describe_next_record() const {
  return fmt::format("record {} at {:#x} in the journal of slot {}", next_.start_sequence,
                     area_.get_ring_address(next_.start_position), area_.get_slot());
}

}  // namespace tandemfs
