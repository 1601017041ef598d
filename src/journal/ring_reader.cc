#include "journal/ring_reader.h"

namespace tandemfs {
namespace {

// The read-ahead doubles between these, since many journals hold only a few records.
constexpr uint64_t kMinReadAheadBytes = 128 * kKibibyte;
constexpr uint64_t kMaxReadAheadBytes = 2 * kMebibyte;

}  // namespace

Task<Result<std::span<uint8_t>>> RingReader::read_bytes(uint64_t position, uint64_t length) {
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

std::optional<uint64_t> RingReader::find_unreadable_block(uint64_t position,
                                                          uint64_t length) const {
  const auto block = unreadable_positions_.lower_bound(round_down(position, kBlockBytes));
  if (block == unreadable_positions_.end() || *block >= position + length) {
    return std::nullopt;
  }
  return area_.get_ring_address(*block);
}

}  // namespace tandemfs
