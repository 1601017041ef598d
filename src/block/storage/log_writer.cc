#include "block/storage/log_writer.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/check.h"
#include "base/counter.h"
#include "base/injected_delay.h"

namespace tandemfs {
namespace {

Counter logged_byte_counter("block.storage.logged_bytes");
Counter parity_byte_counter("block.storage.parity_bytes");
Counter full_buffer_counter("block.storage.full_buffer_waits");
Counter full_log_counter("block.storage.full_log_waits");

// The first write to a reserved block also needs two writes of the filesystem's metadata, which
// nearly double the time of a short commit. One padded write serves many such commits. For longer
// groups the zeros cost more than they save.
constexpr uint64_t kPaddedWriteBytes = 512 * kKibibyte;
constexpr uint64_t kMaxPaddedGroupBytes = 64 * kKibibyte;
static_assert(kPaddedWriteBytes <= kMaxLogGroupBytes);

uint8_t* copy_bytes(ByteSpan bytes, uint8_t* output) {
  return std::ranges::copy(bytes, output).out;
}

uint64_t generate_nonzero_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(1)(entropy);
}

}  // namespace

Result<std::unique_ptr<LogWriter>> LogWriter::create(File& log, File& image, bool pads_first_lap) {
  CHECK(log.get_size() >= kMinLogBytes && log.get_size() % kBlockBytes == 0);
  const LogHeader header{.log_id = generate_nonzero_id(),
                         .area_bytes = log.get_size() - kBlockBytes};
  std::unique_ptr<LogWriter> writer(new LogWriter(log, image, header, pads_first_lap));
  TRY(writer->attach_image());
  return writer;
}

Result<std::unique_ptr<LogWriter>> LogWriter::resume(File& log, File& image,
                                                     const LogReader& reader,
                                                     uint64_t head_position, bool pads_first_lap) {
  const LogHeader& header = reader.get_header();
  std::unique_ptr<LogWriter> writer(new LogWriter(log, image, header, pads_first_lap));
  // The new run id voids the parity slots.
  for (const auto& [position, group] : reader.get_reconstructed_groups()) {
    spdlog::warn("reconstructed the intent log's torn or damaged group at position {}", position);
    writer->add_ring_writes(position, group);
  }
  // Also with no write: a killed process may have written its last group without the flush.
  TRY(log.write_ranges_durably(writer->pending_writes_));
  TRY(writer->attach_existing_log(header.tail_position, head_position));
  return writer;
}

Status LogWriter::detach_applied_log(File& log, File& image, const LogReader& reader,
                                     uint64_t head_position) {
  // Before the stamp states it: a killed process may have written its last group without the flush.
  TRY(log.sync());
  TRY(image.sync());
  LogWriter writer(log, image, reader.get_header(), /*pads_first_lap=*/false);
  TRY(writer.attach_existing_log(head_position, head_position));
  return writer.detach_image();
}

Status LogWriter::attach_existing_log(uint64_t tail_position, uint64_t head_position) {
  head_position_ = head_position;
  open_position_ = head_position;
  tail_position_ = tail_position;
  header_.tail_position = tail_position;
  stamp_ = TRY(read_image_stamp(image_));
  return attach_image();
}

Status LogWriter::attach_image() {
  const std::lock_guard lock(header_mutex_);
  header_.version = std::max(header_.version, kLinearLogVersion);
  header_.image_bytes = image_.get_size();
  stamp_.log_id = header_.log_id;
  stamp_.tail_position = header_.tail_position;
  attached_run_id_ = generate_nonzero_id();
  return change_run_id(attached_run_id_);
}

Status LogWriter::detach_image() {
  const std::lock_guard lock(header_mutex_);
  return change_run_id(0);
}

// The two files match after a crash at any step.
Status LogWriter::change_run_id(uint64_t run_id) {
  TRY(stamp_and_sync_image());
  header_.run_ids = {stamp_.run_id, run_id};
  TRY(write_header());
  stamp_.run_id = run_id;
  TRY(stamp_and_sync_image());
  header_.run_ids = {run_id, run_id};
  return write_header();
}

uint8_t* LogWriter::extend_open_group(uint64_t record_bytes, bool may_use_reserve) {
  const uint64_t group_bytes = open_bytes_ + record_bytes;
  if (group_bytes > kMaxLogGroupBytes) {
    full_buffer_counter.add();
    return nullptr;
  }
  if (open_position_ + group_bytes + (may_use_reserve ? 0 : kLogReserveBytes) >
      tail_position_ + get_ring_bytes()) {
    full_log_counter.add();
    return nullptr;
  }
  open_bytes_.store(group_bytes, std::memory_order_relaxed);
  return open_buffer_->data() + group_bytes - record_bytes;
}

bool LogWriter::try_append(std::span<const Record> records, bool may_use_reserve) {
  uint64_t record_bytes = 0;
  for (const Record& record : records) {
    record_bytes += sizeof(LogRecordHeader) + record.data.size();
  }
  const std::lock_guard lock(buffer_mutex_);
  uint8_t* output = extend_open_group(record_bytes, may_use_reserve);
  if (output == nullptr) {
    return false;
  }
  for (const Record& record : records) {
    const uint64_t length = record.data.empty() ? record.flagged_length : record.data.size();
    output = copy_bytes(get_struct_bytes(LogRecordHeader{record.image_offset, length}), output);
    output = copy_bytes(record.data, output);
  }
  return true;
}

bool LogWriter::try_append_batch(const WriteBatch& batch) {
  const LogRecordHeader header{batch.segments.size(), batch.get_encoded_bytes() | kBatchFlag};
  const uint64_t record_bytes =
      sizeof(header) + round_up(batch.get_encoded_bytes(), sizeof(header));
  const std::lock_guard lock(buffer_mutex_);
  uint8_t* const record = extend_open_group(record_bytes, /*may_use_reserve=*/false);
  if (record == nullptr) {
    return false;
  }
  uint8_t* output = copy_bytes(get_struct_bytes(header), record);
  output = copy_bytes(batch.get_segment_bytes(), output);
  std::fill(copy_bytes(batch.data, output), record + record_bytes, 0);
  return true;
}

Status LogWriter::commit() {
  if (pending_group_bytes_ != 0) {
    TRY(write_pending_group());
  }
  LogGroupHeader header{.position = head_position_};
  {
    const std::lock_guard lock(buffer_mutex_);
    header.length = open_bytes_.exchange(sizeof(LogGroupHeader));
    if (header.length == sizeof(LogGroupHeader)) {
      return {};
    }
    open_buffer_.swap(committing_buffer_);
    open_position_ += round_up(header.length, kBlockBytes);
  }
  const std::span group(committing_buffer_->data(), round_up(header.length, kBlockBytes));
  copy_bytes(get_struct_bytes(header), group.data());
  header.checksum = compute_group_checksum(ring_, group.first(header.length));
  copy_bytes(get_struct_bytes(header), group.data());
  copy_bytes(get_struct_bytes(compute_byte_parity(group.first(header.length))),
             &group[header.length]);

  pending_writes_.clear();
  add_ring_writes(header.position, {group.data(), pad_in_first_lap(header.position, group.size())});
  if (layout_.has_parity()) {
    add_parity_write(header.position, group);
  }
  pending_group_bytes_ = group.size();
  return write_pending_group();
}

Status LogWriter::write_pending_group() {
  TRY(log_.write_ranges_durably(pending_writes_));
  logged_byte_counter.add(pending_group_bytes_);
  inject_delay();
  head_position_ += std::exchange(pending_group_bytes_, 0);
  if (layout_.has_parity()) {
    return {};
  }
  const std::lock_guard lock(header_block_mutex_);
  return write_header_block();
}

void LogWriter::add_ring_writes(uint64_t position, ByteSpan bytes) {
  std::ignore = layout_.visit_ring_range(position, bytes, [this](uint64_t offset, ByteSpan part) {
    pending_writes_.push_back({offset, part});
    return Status();
  });
}

void LogWriter::add_parity_write(uint64_t position, ByteSpan group) {
  const std::span slot(slot_buffer_->data(), kBlockBytes + get_lane_parity_bytes(group.size()));
  std::fill_n(slot.data(), kBlockBytes, 0);
  copy_bytes(get_struct_bytes(make_parity_descriptor(attached_run_id_, position, group.size())),
             slot.data());
  compute_lane_parity(group, slot.subspan(kBlockBytes));
  pending_writes_.push_back({LogLayout::get_slot_offset(next_slot_index_), slot});
  next_slot_index_ = (next_slot_index_ + 1) % kParitySlotCount;
  parity_byte_counter.add(slot.size());
}

uint64_t LogWriter::pad_in_first_lap(uint64_t position, uint64_t group_bytes) {
  if (!pads_first_lap_ || position + group_bytes <= padded_end_position_ ||
      group_bytes > kMaxPaddedGroupBytes || position + kPaddedWriteBytes > get_ring_bytes()) {
    return group_bytes;
  }
  std::fill_n(committing_buffer_->data() + group_bytes, kPaddedWriteBytes - group_bytes, 0);
  padded_end_position_ = position + kPaddedWriteBytes;
  return kPaddedWriteBytes;
}

Status LogWriter::write_stamp(ImageStamp stamp) {
  stamp.head_position = head_position_;
  TRY(write_image_stamp(image_, stamp, Durability::kVolatile));
  written_stamp_ = stamp;
  return {};
}

Status LogWriter::stamp_head_position() {
  const uint64_t head_position = head_position_;
  const std::lock_guard lock(stamp_mutex_);
  return written_stamp_.head_position >= head_position ? Status() : write_stamp(written_stamp_);
}

// The log refers to a sync count only after the sync, so the stamp may be durable before the data.
Status LogWriter::stamp_and_sync_image() {
  ++stamp_.sync_count;
  {
    const std::lock_guard lock(stamp_mutex_);
    TRY(write_stamp(stamp_));
  }
  TRY(image_.sync());
  inject_delay();
  completed_sync_count_ = stamp_.sync_count;
  return {};
}

Status LogWriter::sync_image() {
  const std::lock_guard lock(header_mutex_);
  return stamp_and_sync_image();
}

Status LogWriter::advance_tail(uint64_t position) {
  const std::lock_guard lock(header_mutex_);
  stamp_.tail_position = position;
  TRY(stamp_and_sync_image());
  header_.tail_position = position;
  TRY(write_header());
  inject_delay();
  tail_position_ = position;
  return {};
}

Status LogWriter::write_header() {
  header_.checksum = compute_header_checksum(header_);
  const std::lock_guard lock(header_block_mutex_);
  copy_bytes(get_struct_bytes(header_), header_block_->data());
  return write_header_block();
}

Status LogWriter::write_header_block() {
  copy_bytes(get_struct_bytes(make_commit_record(ring_.log_id, head_position_)),
             header_block_->data() + kLogCommitRecordOffset);
  std::array writes = {RangeWrite{0, *header_block_}};
  return log_.write_ranges_durably(writes);
}

}  // namespace tandemfs
