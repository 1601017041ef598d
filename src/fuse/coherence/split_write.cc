#include "fuse/coherence/split_write.h"

#include <algorithm>

#include "base/counter.h"
#include "fs/reservation/slot_allocator.h"
#include "fuse/coherence/split_append_gate.h"
#include "fuse/process/file_size_limits.h"
#include "fuse/process/system_call.h"

namespace tandemfs {
namespace {

// A request that the kernel has ended has a byte in each of 256 pages.
constexpr size_t kMinSplitRequestBytes = 256;
// Each segment can add two partial pages to the 64 pages of kMaxAtomicWriteBytes.
constexpr size_t kMaxUnsplitSegmentCount = 96;

Counter joined_write_count("fuse.joined_write_calls");

}  // namespace

ReadyOrTask<> SplitWrite::prepare_write(ByteSpan data) {
  const SplitWriteRecord previous = connection_.get_split_write(node_.id);
  if (previous.thread_id == write_.thread_id && write_.offset > previous.start_offset) {
    return continue_or_begin_call(data, previous);
  }
  return begin_call(data, previous);
}

Task<> SplitWrite::continue_or_begin_call(ByteSpan data, SplitWriteRecord previous) {
  const std::optional<uint64_t> call_id =
      co_await identify_write_call(write_.thread_id, write_.file.handle);
  if (call_id != previous.call_id) {
    co_await begin_call(data, previous);
    co_return;
  }
  record_ = previous;
  is_written_ = write_.offset + data.size() <= record_.written_end_offset;
  if (record_.is_append) {
    write_.append_offset = write_.offset + record_.append_displacement;
  }
}

ReadyOrTask<> SplitWrite::begin_call(ByteSpan data, const SplitWriteRecord& previous) {
  if (previous.thread_id != 0) {
    connection_.record_split_write(node_.id, {});
  }
  return needs_inspection(data.size()) ? inspect_first_request(data) : ReadyOrTask<>();
}

// A delivery reads no procfs. Its small writes extend a file without O_APPEND, through the handle
// of a CREATE, which alone has O_CREAT.
bool SplitWrite::is_every_split_inspected() const {
  const HandleRecord* const handle =
      connection_.get_handles().find_record({node_.id, write_.file.handle});
  return write_.has_append_flag || (handle != nullptr && (handle->open_flags & O_CREAT) == 0);
}

bool SplitWrite::needs_inspection(size_t byte_count) const {
  return byte_count >= kMaxAtomicWriteBytes ||
         (byte_count >= kMinSplitRequestBytes &&
          (write_.offset < node_.kernel_size.max || is_every_split_inspected()));
}

Task<> SplitWrite::inspect_first_request(ByteSpan data) {
  const std::optional<WriteCall> call = co_await inspect_write_call(write_.thread_id);
  const bool is_small = data.size() < kMaxAtomicWriteBytes;
  if (!call || call->byte_count == data.size() ||
      (is_small && call->segment_count <= kMaxUnsplitSegmentCount)) {
    co_return;
  }
  const std::optional<uint64_t> call_number = read_write_call_count(write_.thread_id);
  const std::optional<uint64_t> call_id =
      co_await identify_write_call(write_.thread_id, write_.file.handle);
  if (!call_number || !call_id) {
    co_return;
  }
  record_ = {.thread_id = write_.thread_id,
             .is_append = write_.has_append_flag ? (call->flags & kWriteFlagNoAppend) == 0
                                                 : (call->flags & kWriteFlagAppend) != 0,
             .call_id = *call_id,
             .start_offset = write_.offset};
  if (is_small && can_write_whole_call(*call)) {
    call_data_ = co_await read_write_call_data(write_.thread_id, *call, kMaxAtomicWriteBytes);
    // The kernel shortens the call at the caller's RLIMIT_FSIZE.
    const uint64_t size_limit = FileSizeLimits().get_limit(write_.thread_id);
    call_data_.resize(
        std::min(call_data_.size(), size_limit - std::min(size_limit, write_.offset)));
    if (call_data_.size() > data.size() &&
        std::equal(data.begin(), data.end(), call_data_.begin())) {
      joined_write_count.add();
      write_.data = call_data_;
      record_.written_end_offset = write_.offset + call_data_.size();
    }
  }
  if (record_.is_append && write_.data.empty()) {
    co_await begin_split_append(write_.thread_id, *call_number);
  }
  connection_.record_split_write(node_.id, record_);
}

// This must be the call's first request. An earlier one can have escaped needs_inspection.
bool SplitWrite::can_write_whole_call(const WriteCall& call) const {
  if (record_.is_append) {
    return is_every_split_inspected();
  }
  return write_.offset ==
         (call.offset ? call.offset : find_file_position(write_.thread_id, call.descriptor));
}

void SplitWrite::record_result(const WriteResult& result) {
  if (record_.thread_id != 0 && !is_written_) {
    // It stays 0 unless the first request has written the whole call, so no other is skipped.
    const uint64_t end_offset = write_.offset + result.byte_count;
    record_.written_end_offset = std::min(record_.written_end_offset, end_offset);
    record_.append_displacement = result.end_offset - end_offset;
    connection_.record_split_write(node_.id, record_);
  }
}

}  // namespace tandemfs
