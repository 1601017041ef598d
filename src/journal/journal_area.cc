#include "journal/journal_area.h"

#include <fmt/format.h>

#include <algorithm>

#include "journal/batch_io.h"

namespace tandemfs {
namespace {

// Small enough that the server reads one part while it sends another.
constexpr uint64_t kMaxReadBytes = 512 * kKibibyte;

}  // namespace

JournalArea::RingParts JournalArea::split_transfer(uint64_t position, uint64_t length,
                                                   uint64_t max_part_bytes) const {
  RingParts parts;
  for (uint64_t offset = 0; offset < length; offset += parts.back().length) {
    const uint64_t bytes_to_wrap =
        get_mirror_distance() - (position + offset) % get_mirror_distance();
    parts.push_back({get_ring_address(position + offset), offset,
                     std::min({length - offset, bytes_to_wrap, max_part_bytes}),
                     get_ring_address(position + offset + get_mirror_distance())});
  }
  return parts;
}

Task<Result<JournalHeader>> JournalArea::read_header() const {
  if (slot_ >= superblock_.slot_count) {
    co_return make_error(EINVAL, fmt::format("slot {} does not exist: the volume has slot_count {}",
                                             slot_, superblock_.slot_count));
  }
  const Bytes sector =
      CO_TRY(co_await device_.read(superblock_.get_journal_header_address(slot_), kSectorBytes));
  co_return decode_journal_header(superblock_, slot_, sector);
}

Task<Status> JournalArea::write_header(JournalHeader header, Durability durability) const {
  const Bytes sector = encode_journal_header(superblock_, slot_, header);
  co_return co_await device_.write(superblock_.get_journal_header_address(slot_), sector,
                                   durability);
}

Task<Status> JournalArea::read_ring(uint64_t position, std::span<uint8_t> output) const {
  const auto parts = split_transfer(position, output.size(), kMaxReadBytes);
  const auto read_part = [&](size_t index) -> Task<Status> {
    const RingPart& part = parts[index];
    const Bytes bytes = CO_TRY(co_await device_.read(part.address, part.length));
    std::ranges::copy(bytes, output.subspan(part.offset).begin());
    co_return Status();
  };
  co_return co_await run_concurrently(parts.size(), parts.size(), std::cref(read_part));
}

Task<Status> JournalArea::read_available_blocks(uint64_t position, std::span<uint8_t> output,
                                                std::set<uint64_t>& unreadable_positions) const {
  // Direct I/O reports a medium error as ENODATA.
  if (Status status = co_await read_ring(position, output);
      status || (status.error().code != EIO && status.error().code != ENODATA)) {
    co_return status;
  }
  const uint64_t first_block = position / kBlockBytes;
  const uint64_t end_block = divide_rounding_up(position + output.size(), kBlockBytes);
  if (end_block - first_block == 1) {
    std::ranges::fill(output, 0);
    unreadable_positions.insert(first_block * kBlockBytes);
    co_return Status();
  }
  const uint64_t middle = (first_block + end_block) / 2 * kBlockBytes;
  CO_TRY(co_await read_available_blocks(position, output.first(middle - position),
                                        unreadable_positions));
  co_return co_await read_available_blocks(middle, output.subspan(middle - position),
                                           unreadable_positions);
}

Task<Status> JournalArea::write_ring(uint64_t position, ByteSpan bytes,
                                     Durability durability) const {
  const auto parts = split_transfer(position, bytes.size());
  const auto write_part = [&](size_t index) {
    const RingPart& part = parts[index];
    return device_.write(part.address, bytes.subspan(part.offset, part.length), durability);
  };
  co_return co_await run_concurrently(parts.size(), parts.size(), std::cref(write_part));
}

}  // namespace tandemfs
