#include "fs/data/read_ahead.h"

#include "base/counter.h"
#include "fs/data/verified_read.h"

namespace tandemfs {
namespace {

Counter prefetched_byte_count("fs.read_ahead_bytes");

// Together they bound the memory of idle streams to about 40 MiB.
constexpr size_t kMaxStreamCount = 8;
constexpr uint64_t kMaxWindowBytes = 4 * kMebibyte;
constexpr uint64_t kMaxRangeBytes = 256 * kKibibyte;

}  // namespace

Result<Bytes> ReadAhead::read_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                                   uint64_t length) {
  length = std::min(length, inode.size - std::min(offset, inode.size));
  if (length == 0) {
    return Bytes();
  }
  auto& content = transaction.get_state<std::optional<Bytes>>({inode.id.number, offset, length});
  if (content) {
    return *std::exchange(content, std::nullopt);
  }
  TransactionContext& session = transaction.get_session();
  BlockRange range = TRY(map_block_range(transaction, inode, offset / kBlockBytes,
                                         divide_rounding_up(offset + length, kBlockBytes)));
  const auto found = std::ranges::find_if(streams_, [&](const ReadStream& stream) {
    return stream.inode == inode.id && stream.next_offset == offset &&
           stream.data_change_count == inode.data_change_count;
  });
  std::list<ReadStream> current;
  if (found != streams_.end()) {
    TRY(request_ranges(transaction, inode, *found, length));
    current.splice(current.end(), streams_, found);
  } else if (offset + length < inode.size) {
    current.push_back({inode.id, inode.data_change_count, offset, offset});
  } else {
    return transaction.restart_for_result(
        content, read_byte_range(session, std::move(range), offset, length));
  }
  return transaction.restart_for_result(
      content, advance_stream(session, std::move(current), std::move(range), length, inode.size));
}

Task<Result<Bytes>> ReadAhead::advance_stream(BufferContext& session, std::list<ReadStream> current,
                                              BlockRange range, uint64_t length,
                                              uint64_t file_size) {
  ReadStream& stream = current.front();
  const uint64_t offset = stream.next_offset;
  Result<Bytes> content;
  if (stream.ranges.empty()) {
    content = CO_TRY(co_await read_byte_range(session, std::move(range), offset, length));
    stream.next_offset += length;
  } else if (content = co_await consume_ranges(stream, length); !content) {
    // The damage may lie outside this read.
    co_return co_await read_byte_range(session, std::move(range), offset, length);
  }
  if (stream.next_offset < file_size) {
    streams_.splice(streams_.begin(), current);
  }
  if (streams_.size() > kMaxStreamCount) {
    streams_.pop_back();
  }
  co_return content;
}

// The window is twice what the stream has read, which bounds the wasted transfers.
Status ReadAhead::request_ranges(Transaction& transaction, const Inode& inode, ReadStream& stream,
                                 uint64_t length) {
  const auto load_range = [](Task<Result<Bytes>> read, std::shared_ptr<Range> range) -> Task<> {
    range->content = co_await read;
    range->is_loaded.set();
  };
  TransactionContext& session = transaction.get_session();
  const uint64_t window_bytes =
      std::min(2 * (stream.next_offset - stream.start_offset), kMaxWindowBytes);
  const uint64_t range_bytes =
      std::min(round_up(length + window_bytes, kBlockBytes), kMaxRangeBytes);
  uint64_t offset = stream.ranges.empty() ? round_down(stream.next_offset, kBlockBytes)
                                          : stream.ranges.back()->end_offset;
  while (offset < std::min(stream.next_offset + length + window_bytes, inode.size)) {
    const uint64_t end_offset = std::min(offset + range_bytes, round_up(inode.size, kBlockBytes));
    BlockRange blocks =
        TRY(map_block_range(transaction, inode, offset / kBlockBytes, end_offset / kBlockBytes));
    const auto& range = stream.ranges.emplace_back(std::make_shared<Range>());
    range->offset = blocks.first_block * kBlockBytes;
    range->end_offset = offset = blocks.end_block * kBlockBytes;
    prefetched_byte_count.add(range->end_offset - range->offset);
    session.scope.spawn(load_range(prefetch_block_range(session, std::move(blocks)), range));
  }
  return {};
}

Task<Result<Bytes>> ReadAhead::consume_ranges(ReadStream& stream, uint64_t length) {
  Bytes content;
  content.reserve(length);
  const uint64_t end_offset = stream.next_offset + length;
  while (stream.next_offset < end_offset) {
    Range& range = *stream.ranges.front();
    co_await range.is_loaded.wait();
    if (!range.content) {
      co_return tl::unexpected(range.content.error());
    }
    const uint64_t byte_count = std::min(end_offset, range.end_offset) - stream.next_offset;
    append_bytes(content,
                 ByteSpan(*range.content).subspan(stream.next_offset - range.offset, byte_count));
    stream.next_offset += byte_count;
    if (stream.next_offset == range.end_offset) {
      stream.ranges.pop_front();
    }
  }
  co_return content;
}

}  // namespace tandemfs
