#include "block/storage/log_writer.h"

#include <random>

#include "base/check.h"
#include "base/counter.h"

namespace tandemfs {
namespace {

Counter logged_byte_counter("block.storage.logged_bytes");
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

}  // namespace

Result<std::unique_ptr<LogWriter>> LogWriter::create(File& log, File& image, bool pads_first_lap) {
  CHECK(log.get_size() >= kMinLogBytes && log.get_size() % kBlockBytes == 0);
  const uint64_t checksum = TRY(read_first_sector_checksum(image));
  std::array<uint8_t, kStampedImageSignature.size()> signature;
  TRY(image.read(0, signature));
  const bool is_stamped = as_string_view(signature) == kStampedImageSignature &&
                          image.get_size() >= kImageStampOffset + kSectorBytes;
  std::random_device entropy;
  const LogHeader header{.version = is_stamped ? kStampedLogVersion : kLogVersion,
                         .log_id = std::uniform_int_distribution<uint64_t>()(entropy),
                         .ring_bytes = log.get_size() - kBlockBytes,
                         .log_file_id = log.get_id(),
                         .image_file_id = image.get_id(),
                         .image_bytes = image.get_size(),
                         .first_sector_checksums = {checksum, checksum}};
  std::unique_ptr<LogWriter> writer(new LogWriter(log, image, header, pads_first_lap));
  TRY(writer->write_stamp(0));
  TRY(writer->write_header());
  return writer;
}

std::optional<uint64_t> LogWriter::try_append(std::span<const Record> records) {
  uint64_t record_bytes = 0;
  for (const Record& record : records) {
    record_bytes += sizeof(LogRecordHeader) + record.data.size();
  }
  const std::lock_guard lock(buffer_mutex_);
  if (open_bytes_ + record_bytes > kMaxLogGroupBytes) {
    return std::nullopt;
  }
  uint8_t* output = open_buffer_->data() + open_bytes_;
  for (const Record& record : records) {
    const uint64_t length =
        record.revoked_bytes > 0 ? record.revoked_bytes | kRevocationFlag : record.data.size();
    output = copy_bytes(get_struct_bytes(LogRecordHeader{record.image_offset, length}), output);
    output = copy_bytes(record.data, output);
  }
  return open_bytes_ += record_bytes;
}

Status LogWriter::commit() {
  LogGroupHeader header{.position = head_position_};
  {
    const std::lock_guard lock(buffer_mutex_);
    header.length = std::exchange(open_bytes_, sizeof(LogGroupHeader));
    open_buffer_.swap(committing_buffer_);
  }
  if (header.length == sizeof(LogGroupHeader)) {
    return {};
  }
  const std::span group(committing_buffer_->data(), round_up(header.length, kBlockBytes));
  copy_bytes(get_struct_bytes(header), group.data());
  header.checksum = compute_group_checksum(ring_, group.first(header.length));
  copy_bytes(get_struct_bytes(header), group.data());

  const uint64_t end_position = header.position + group.size();
  {
    std::unique_lock lock(space_mutex_);
    while (end_position - durable_tail_position_ > ring_.ring_bytes) {
      if (are_space_waits_cancelled_) {
        return make_error(EIO, "the intent log is full and checkpoints have stopped");
      }
      full_log_counter.add();
      space_changed_.wait(lock);
    }
  }
  const ByteSpan padded_group(group.data(), pad_in_first_lap(header.position, group.size()));
  TRY(transfer_ring_range(ring_, header.position, padded_group,
                          [this](uint64_t offset, ByteSpan part) {
                            return log_.write(offset, part, Durability::kDurable);
                          }));
  logged_byte_counter.add(group.size());
  head_position_ = end_position;
  return {};
}

uint64_t LogWriter::pad_in_first_lap(uint64_t position, uint64_t group_bytes) {
  if (!pads_first_lap_ || position + group_bytes <= padded_end_position_ ||
      group_bytes > kMaxPaddedGroupBytes || position + kPaddedWriteBytes > ring_.ring_bytes) {
    return group_bytes;
  }
  std::fill_n(committing_buffer_->data() + group_bytes, kPaddedWriteBytes - group_bytes, 0);
  padded_end_position_ = position + kPaddedWriteBytes;
  return kPaddedWriteBytes;
}

Status LogWriter::write_stamp(uint64_t position) {
  if (ring_.version != kStampedLogVersion) {
    return {};
  }
  std::array<uint8_t, kSectorBytes> sector{};
  copy_bytes(get_struct_bytes(ImageStamp{ring_.log_id, position}), sector.data());
  return image_.write(kImageStampOffset, sector, Durability::kDurable);
}

Status LogWriter::advance_tail(uint64_t position) {
  TRY(write_stamp(position));
  {
    const std::lock_guard lock(header_mutex_);
    header_.tail_position = position;
    TRY(write_header());
  }
  const std::lock_guard lock(space_mutex_);
  durable_tail_position_ = position;
  space_changed_.notify_one();
  return {};
}

Status LogWriter::set_first_sector_checksums(std::array<uint64_t, 2> checksums) {
  const std::lock_guard lock(header_mutex_);
  header_.first_sector_checksums = checksums;
  return write_header();
}

void LogWriter::cancel_space_waits() {
  const std::lock_guard lock(space_mutex_);
  are_space_waits_cancelled_ = true;
  space_changed_.notify_one();
}

Status LogWriter::write_header() {
  header_.checksum = compute_header_checksum(header_);
  alignas(kBlockBytes) std::array<uint8_t, kBlockBytes> block{};
  copy_bytes(get_struct_bytes(header_), block.data());
  return log_.write(0, block, Durability::kDurable);
}

}  // namespace tandemfs
