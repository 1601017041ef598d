#include "block/storage/log_reader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <boost/range/iterator_range.hpp>
#include <future>
#include <set>

namespace tandemfs {
namespace {

bool is_valid_group(const LogHeader& log_header, uint64_t position, ByteSpan group) {
  const auto header = *ByteReader(group).read_struct<LogGroupHeader>();
  return header.position == position &&
         header.checksum == compute_group_checksum(log_header, group);
}

// Returns no bytes unless `padded_group` is a valid group with its padding.
ByteSpan remove_padding(const LogHeader& log_header, uint64_t position, ByteSpan padded_group) {
  const uint64_t length = ByteReader(padded_group).read_struct<LogGroupHeader>()->length;
  const bool is_valid = length >= sizeof(LogGroupHeader) && length <= padded_group.size() &&
                        is_valid_group(log_header, position, padded_group.first(length));
  return is_valid ? padded_group.first(length) : ByteSpan();
}

// Reads groups at rising positions, with the disk working ahead of the caller.
class GroupReader {
 public:
  explicit GroupReader(const LogReader& log) : log_(log) {}

  // Returns no bytes unless a valid or correctable group starts at `position`. The next call
  // invalidates them.
  Result<ByteSpan> read_group(uint64_t position) {
    if (const Bytes* const group = log_.find_last_group(position)) {
      return remove_padding(log_.get_header(), position, *group);
    }
    chunks_.erase(chunks_.begin(), chunks_.lower_bound(round_down(position, kChunkBytes)));
    const auto header = *ByteReader(TRY(read_chunk_from(position))).read_struct<LogGroupHeader>();
    if (std::popcount(header.position ^ position) > 1) {
      return ByteSpan();
    }
    if (const ByteSpan group = TRY(read_with_parity(position, header.length)); !group.empty()) {
      if (is_valid_group(log_.get_header(), position, group.first(header.length))) {
        return group.first(header.length);
      }
      corrected_bytes_.assign(group.begin(), group.end() - sizeof(ByteParity));
      const auto parity = *ByteReader(group.last(sizeof(ByteParity))).read_struct<ByteParity>();
      if (correct_byte(corrected_bytes_, parity) && verify_correction(position)) {
        return corrected_bytes_;
      }
    }
    return header.position == position ? correct_length(header) : ByteSpan();
  }

 private:
  static constexpr uint64_t kChunkBytes = kMaxLogGroupBytes;
  static constexpr uint64_t kReadAheadBytes = 4 * kChunkBytes;

  bool verify_correction(uint64_t position) const {
    const bool is_valid = is_valid_group(log_.get_header(), position, corrected_bytes_);
    if (is_valid) {
      spdlog::warn("corrected a byte in the intent log's group at position {}", position);
    }
    return is_valid;
  }

  // A wrong length hides the parity, so this tries each of its bits.
  Result<ByteSpan> correct_length(const LogGroupHeader& stored) {
    for (uint64_t bit = 1; bit != 0; bit <<= 1) {
      LogGroupHeader header = stored;
      header.length ^= bit;
      if (const ByteSpan group = TRY(read_with_parity(header.position, header.length));
          !group.empty()) {
        corrected_bytes_.assign(group.begin(), group.end() - sizeof(ByteParity));
        std::ranges::copy(get_struct_bytes(header), corrected_bytes_.begin());
        if (verify_correction(header.position)) {
          return corrected_bytes_;
        }
      }
    }
    return ByteSpan();
  }

  // Returns no bytes if no group can have `length`.
  Result<ByteSpan> read_with_parity(uint64_t position, uint64_t length) {
    if (length < sizeof(LogGroupHeader) || length > kMaxLogGroupBytes ||
        length % sizeof(LogRecordHeader) != sizeof(ByteParity)) {
      return ByteSpan();
    }
    length += sizeof(ByteParity);
    const ByteSpan bytes = TRY(read_chunk_from(position));
    if (bytes.size() >= length) {
      return bytes.first(length);
    }
    const ByteSpan next_bytes = TRY(read_chunk_from(position + bytes.size()));
    joined_bytes_.assign(bytes.begin(), bytes.end());
    append_bytes(joined_bytes_, next_bytes.first(length - bytes.size()));
    return joined_bytes_;
  }

  Result<AlignedBuffer> read_chunk(uint64_t position) const {
    AlignedBuffer buffer(kChunkBytes);
    TRY(log_.read_ring(position, buffer.get_bytes()));
    return buffer;
  }

  Result<ByteSpan> read_chunk_from(uint64_t position) {
    const uint64_t begin = round_down(position, kChunkBytes);
    for (uint64_t next = begin; next < begin + kReadAheadBytes; next += kChunkBytes) {
      if (!chunks_.contains(next)) {
        chunks_[next] = std::async(std::launch::async, &GroupReader::read_chunk, this, next);
      }
    }
    return chunks_[begin].get().map([&](const AlignedBuffer& buffer) -> ByteSpan {
      return buffer.get_bytes().subspan(position - begin);
    });
  }

  const LogReader& log_;
  std::map<uint64_t, std::shared_future<Result<AlignedBuffer>>> chunks_;  // By position.
  Bytes joined_bytes_;
  Bytes corrected_bytes_;
};

tl::unexpected<Error> make_mismatch_error(const File& log, const File& image,
                                          const ImageStamp& stamp) {
  if (log.get_kind() == FileKind::kLogArea) {
    return make_error(
        EXDEV,
        fmt::format("the intent log in {} belongs to an earlier or later state of that volume{} "
                    "restore the whole volume, or run fsck --repair --salvage-log to give up the "
                    "log's writes",
                    image.get_path().string(),
                    is_stamp_lost(stamp)
                        ? ", or the volume's stamp is damaged. If no part of it has been restored, "
                          "run fsck --repair --restore-stamp. Otherwise"
                        : ";"));
  }
  return make_error(
      EXDEV, fmt::format("the intent log {} belongs to another image than {}, or to an earlier or "
                         "later state of it{} restore that image, or move the log away to give up "
                         "its writes",
                         log.get_path().string(), image.get_path().string(),
                         is_stamp_lost(stamp)
                             ? ", or the image's stamp is damaged. If neither file has been "
                               "replaced, run fsck --repair --restore-stamp. Otherwise"
                             : ";"));
}

// The stamp of an image that has every write before the log's tail, and every streamed one.
ImageStamp make_restored_stamp(const LogHeader& header) {
  constexpr uint64_t kUnreachedSyncCount = uint64_t{1} << 62;
  return {.log_id = header.log_id,
          .tail_position = header.tail_position,
          .run_id = header.run_ids[1],
          .sync_count = kUnreachedSyncCount};
}

Result<bool> belongs_to_image(const LogHeader& header, const File& log, File& image,
                              const ImageStamp& stamp) {
  if (header.version != kUnstampedLogVersion) {
    return stamp.log_id == header.log_id && stamp.tail_position >= header.tail_position &&
           (header.version >= kLinearLogVersion
                ? std::ranges::count(header.run_ids, stamp.run_id) > 0
                : stamp.run_id == 0);
  }
  // If both files are new, they were copied together. If only the image is, it was replaced.
  if (header.log_file_id == log.get_id() && header.image_file_id != image.get_id()) {
    return false;
  }
  std::array<uint8_t, kSectorBytes> sector;
  TRY(image.read(0, sector));
  return std::ranges::count(header.run_ids, compute_checksum(sector, 0)) > 0;
}

// Visits each range of `batch` as a record at `position`.
Status visit_batch(const WriteBatch& batch, uint64_t position, const LogReader::RawVisitor& visit) {
  Status status;
  Bytes padded;
  for (const WriteSegment& segment : batch.segments) {
    batch.visit_ranges(segment, [&](uint64_t offset, uint64_t length, ByteSpan data) {
      if (data.size() < length) {
        padded.assign(data.begin(), data.end());
        padded.resize(length);
        data = padded;
      }
      status = status ? visit({offset, length}, data, position) : status;
    });
  }
  return status;
}

// The group's checksum is valid, so this is no damage, and a salvage would lose its writes.
tl::unexpected<Error> make_image_size_error(const File& image) {
  return make_error(
      ENXIO,
      fmt::format("{} has {} bytes, and its intent log has writes beyond them; the volume was "
                  "growing, so rescan the device on this host, or extend the copy",
                  image.get_path().string(), image.get_size()));
}

}  // namespace

tl::unexpected<Error> make_log_damage_error(const File& log, std::string_view damage) {
  const bool is_area = log.get_kind() == FileKind::kLogArea;
  return make_error(EUCLEAN, fmt::format("the intent log {}{} {}; restore that {}, or run fsck "
                                         "--repair --salvage-log to apply what is intact",
                                         is_area ? "in " : "", log.get_path().string(), damage,
                                         is_area ? "volume" : "file"));
}

Result<std::optional<LogReader>> LogReader::open(File& log, File& image, bool restores_stamp) {
  std::array<uint8_t, sizeof(LogHeader)> bytes{};
  if (log.get_size() > 0) {
    TRY(log.read(0, bytes));
  }
  auto header = std::bit_cast<LogHeader>(bytes);
  if (bytes == decltype(bytes){} || is_empty_log_header(header)) {
    return std::nullopt;
  }
  if (!has_valid_checksum(header)) {
    return make_log_damage_error(log, "has a corrupt header");
  }
  if (header.version < kUnstampedLogVersion || header.version > kLogVersion) {
    return make_error(
        ENOTSUP, fmt::format("{} is not an intent log of version {} to {}", log.get_path().string(),
                             kUnstampedLogVersion, kLogVersion));
  }
  // Without the parity slots, nothing would show that a log extended with zeros has lost groups.
  if (header.version > kLinearLogVersion && log.get_size() < kSlotsEndOffset) {
    return make_log_damage_error(log, "is truncated before its first group");
  }
  if (header.tail_position % kBlockBytes != 0 || header.area_bytes < kMinLogBytes - kBlockBytes ||
      header.area_bytes + kBlockBytes != log.get_size()) {
    return make_error(EINVAL,
                      fmt::format("the intent log {} has {} bytes, but its header has a size of {} "
                                  "and tail_position {}; restore its size with truncate",
                                  log.get_path().string(), log.get_size(),
                                  header.area_bytes + kBlockBytes, header.tail_position));
  }
  const ImageStamp stored_stamp = TRY(read_image_stamp(image));
  std::optional<ImageStamp> restored_stamp;
  if (restores_stamp && is_stamp_lost(stored_stamp) && header.version >= kLinearLogVersion) {
    restored_stamp = make_restored_stamp(header);
  }
  const ImageStamp stamp = restored_stamp.value_or(stored_stamp);
  if (!TRY(belongs_to_image(header, log, image, stamp))) {
    return make_mismatch_error(log, image, stamp);
  }
  // The host that wrote a log area may have seen more of the device than the volume uses.
  if (header.image_bytes > image.get_size() && log.get_kind() != FileKind::kLogArea) {
    return make_error(EXDEV,
                      fmt::format("{} has {} bytes, but had {} when its intent log {} was written; "
                                  "keep the log, and extend the image with truncate",
                                  image.get_path().string(), image.get_size(), header.image_bytes,
                                  log.get_path().string()));
  }
  header.image_bytes = image.get_size();  // It may have been extended since the log was created.
  LogReader reader(log, image, header);
  reader.restored_stamp_ = restored_stamp;
  TRY(reader.load_parity_slots(stamp));
  return reader;
}

Status LogReader::load_parity_slots(const ImageStamp& stamp) {
  for (uint64_t index = 0; layout_.has_parity() && index < kParitySlotCount; ++index) {
    const uint64_t offset = LogLayout::get_slot_offset(index);
    std::array<uint8_t, kBlockBytes> block;
    TRY(read_log(offset, block));
    const auto descriptor = *ByteReader(block).read_struct<ParityDescriptor>();
    const auto [checksum, position, group_bytes] = descriptor;
    if (descriptor == make_parity_descriptor(stamp.run_id, position, group_bytes) &&
        (position | group_bytes) % kBlockBytes == 0 && group_bytes != 0 &&
        group_bytes <= kMaxLogGroupBytes) {
      latest_slot_position_ = std::max(latest_slot_position_, position);
      TRY(reconstruct_group(descriptor, offset + kBlockBytes));
    }
  }
  return {};
}

// The damaged lane is not known, so this tries each one. The group's checksum verifies the result.
Status LogReader::reconstruct_group(const ParityDescriptor& descriptor, uint64_t parity_offset) {
  Bytes stored_group(descriptor.group_bytes);
  TRY(read_ring(descriptor.position, stored_group));
  if (!remove_padding(header_, descriptor.position, stored_group).empty()) {
    intact_last_groups_[descriptor.position] = std::move(stored_group);
    return {};
  }
  Bytes parity(get_lane_parity_bytes(descriptor.group_bytes));
  TRY(read_log(parity_offset, parity));
  for (uint64_t lane_index = 0; lane_index < kLogLaneCount; ++lane_index) {
    Bytes group = stored_group;
    reconstruct_lane(group, descriptor.position, lane_index, parity);
    if (!remove_padding(header_, descriptor.position, group).empty()) {
      reconstructed_groups_[descriptor.position] = std::move(group);
      break;
    }
  }
  return {};
}

const Bytes* LogReader::find_last_group(uint64_t position) const {
  for (const auto* const groups : {&reconstructed_groups_, &intact_last_groups_}) {
    if (const auto entry = groups->find(position); entry != groups->end()) {
      return &entry->second;
    }
  }
  return nullptr;
}

Result<std::optional<LogReader>> LogReader::open_damaged(File& log, File& image) {
  const auto stamp = TRY(read_image_stamp(image));
  if (log.get_size() < kBlockBytes + kMaxLogGroupBytes) {
    return std::nullopt;
  }
  const auto stored = TRY(read_sector_struct<LogHeader>(log, 0));
  const bool has_header = has_valid_checksum(stored);
  const auto make_reader = [&](uint64_t version) {
    return LogReader(log, image,
                     {.version = version,
                      .log_id = has_header ? stored.log_id : stamp.log_id,
                      .area_bytes = round_down(log.get_size(), kBlockBytes) - kBlockBytes,
                      .image_bytes = image.get_size()});
  };
  // Without a header, the layout is the one in which more groups are valid.
  LogReader reader = make_reader(kLinearLogVersion);
  std::map<uint64_t, uint64_t> groups;
  if (!has_header || stored.version <= kLinearLogVersion) {
    groups = TRY(reader.find_valid_groups());
  }
  if ((!has_header || stored.version > kLinearLogVersion) && log.get_size() >= kMinLogBytes) {
    LogReader striped_reader = make_reader(kLogVersion);
    TRY(striped_reader.load_parity_slots(stamp));
    if (auto striped_groups = TRY(striped_reader.find_valid_groups());
        striped_groups.size() >= groups.size()) {
      reader = std::move(striped_reader);
      groups = std::move(striped_groups);
    }
  }
  const uint64_t min_position = has_header ? stored.tail_position : 0;
  uint64_t position = std::max(stamp.tail_position, min_position);
  auto group = groups.lower_bound(position);
  // The stamp's tail can be durable before the checkpoint's other writes. A group before a gap
  // below that tail would replace what the checkpoint has written with older data.
  while (position > min_position && group != groups.begin() &&
         std::prev(group)->second == position) {
    position = (--group)->first;
  }
  reader.has_lost_groups_ = has_header && position != min_position;
  for (; group != groups.end(); ++group) {
    reader.salvaged_positions_.push_back(group->first);
    reader.has_lost_groups_ |= std::exchange(position, group->second) != group->first;
  }
  reader.has_lost_groups_ |= position < TRY(reader.read_durable_position(stamp));
  return reader.salvaged_positions_.empty() ? std::nullopt : std::optional(std::move(reader));
}

Result<std::map<uint64_t, uint64_t>> LogReader::find_valid_groups() const {
  std::set<uint64_t> positions;
  for (const auto* const groups : {&reconstructed_groups_, &intact_last_groups_}) {
    for (const auto& [position, group] : *groups) {
      positions.insert(position);
    }
  }
  const AlignedBuffer buffer(kMaxLogGroupBytes);
  for (uint64_t start = 0; start < layout_.get_ring_bytes(); start += kMaxLogGroupBytes) {
    TRY(read_ring(start, buffer.get_bytes()));
    for (uint64_t offset = 0; offset < kMaxLogGroupBytes; offset += kBlockBytes) {
      const auto header =
          *ByteReader(buffer.get_bytes().subspan(offset)).read_struct<LogGroupHeader>();
      if (header.position % layout_.get_ring_bytes() == start + offset) {
        positions.insert(header.position);
      }
    }
  }
  std::map<uint64_t, uint64_t> groups;
  GroupReader group_reader(*this);
  for (const uint64_t position : positions) {
    if (const ByteSpan group = TRY(group_reader.read_group(position)); !group.empty()) {
      groups[position] = position + round_up(group.size(), kBlockBytes);
    }
  }
  return groups;
}

// The logs of earlier releases have no commit record.
Result<uint64_t> LogReader::read_durable_position(const ImageStamp& stamp) const {
  const auto record = TRY(read_sector_struct<LogCommitRecord>(*log_, kLogCommitRecordOffset));
  const bool is_valid = record == make_commit_record(header_.log_id, record.head_position);
  return std::max(
      {stamp.head_position, latest_slot_position_, is_valid ? record.head_position : 0});
}

Status LogReader::read_ring(uint64_t position, std::span<uint8_t> output) const {
  return layout_.visit_ring_range(position, output, std::bind_front(&LogReader::read_log, this));
}

Status LogReader::read_log(uint64_t offset, std::span<uint8_t> output) const {
  Status status = log_->read(offset, output);
  // A disk reports a medium error as ENODATA.
  if (status || !layout_.has_parity() ||
      (status.error().code != EIO && status.error().code != ENODATA)) {
    return status;
  }
  if (output.size() > kBlockBytes) {
    for (uint64_t done = 0; done < output.size(); done += kBlockBytes) {
      TRY(read_log(offset + done, output.subspan(done, kBlockBytes)));
    }
    return {};
  }
  UnreadableRange& range = *unreadable_range_;
  const std::lock_guard lock(range.mutex);
  range.begin = std::min(range.begin, offset);
  range.end = std::max(range.end, offset + kBlockBytes);
  if (range.end - range.begin > layout_.get_gap_bytes()) {
    return make_error(
        EIO, fmt::format("the intent log is unreadable at its offsets {} and {}: {}", range.begin,
                         range.end - kBlockBytes, status.error().to_string()));
  }
  spdlog::warn("the intent log is unreadable at its offset {}: {}", offset,
               status.error().to_string());
  std::ranges::fill(output, 0);
  return {};
}

Result<uint64_t> LogReader::visit_records(const RecordVisitor& visit) const {
  using Interval = boost::icl::interval<uint64_t>;
  // This pass also verifies the whole log, a prefix of which would replace newer data with older.
  boost::icl::interval_map<uint64_t, uint64_t> revocation_positions;
  TRY(scan_records([&](const LogRecordHeader& record, ByteSpan data, uint64_t position) {
    if (data.empty()) {
      revocation_positions.set(
          {Interval::right_open(record.image_offset, record.image_offset + record.length),
           position});
    }
    return Status();
  }));
  return scan_records(
      [&](const LogRecordHeader& record, ByteSpan data, uint64_t position) -> Status {
        if (data.empty()) {
          return {};
        }
        const uint64_t end_offset = record.image_offset + data.size();
        const auto visit_part = [&](uint64_t begin, uint64_t end) {
          const uint64_t index = begin - record.image_offset;
          return begin < end ? visit(begin, data.subspan(index, end - begin)) : Status();
        };
        uint64_t offset = record.image_offset;
        for (const auto& [range, revocation_position] : boost::make_iterator_range(
                 revocation_positions.equal_range(Interval::right_open(offset, end_offset)))) {
          if (revocation_position > position) {
            TRY(visit_part(offset, range.lower()));
            offset = range.upper();
          }
        }
        return visit_part(offset, end_offset);
      });
}

Status LogReader::visit_group(uint64_t position, ByteSpan group, const ImageStamp& stamp,
                              const RawVisitor& visit) const {
  on_progress_();
  for (ByteReader reader(group.subspan(sizeof(LogGroupHeader))); !reader.empty();) {
    auto record = reader.read_struct<LogRecordHeader>();
    if (!record) {
      return make_corruption_error(position);
    }
    if (record->length == kSyncCountFlag) {
      if (stamp.sync_count < record->image_offset) {
        return make_mismatch_error(*log_, *image_, stamp);
      }
      continue;
    }
    if (const uint64_t length = record->length ^ kBatchFlag; length <= kMaxLogGroupBytes) {
      const auto bytes = reader.read_bytes(round_up(length, sizeof(LogRecordHeader)));
      const Result<WriteBatch> batch = WriteBatch::decode(
          bytes ? bytes->first(length) : ByteSpan(), record->image_offset, header_.image_bytes);
      if (!batch) {
        return batch.error().code == ENOSPC ? make_image_size_error(*image_)
                                            : make_corruption_error(position);
      }
      TRY(visit_batch(*batch, position + (bytes->data() - group.data()), visit));
      continue;
    }
    const bool is_revocation = (record->length & kRevocationFlag) != 0;
    record->length &= ~kRevocationFlag;
    const auto data = reader.read_bytes(is_revocation ? 0 : record->length);
    if (!data || (record->image_offset | record->length) % kSectorBytes != 0) {
      return make_corruption_error(position);
    }
    if (record->image_offset > header_.image_bytes ||
        record->length > header_.image_bytes - record->image_offset) {
      return make_image_size_error(*image_);
    }
    TRY(visit(*record, *data, position + (data->data() - group.data())));
  }
  return {};
}

Result<uint64_t> LogReader::scan_records(const RawVisitor& visit) const {
  const ImageStamp stamp = restored_stamp_ ? *restored_stamp_ : TRY(read_image_stamp(*image_));
  uint64_t position = header_.tail_position;
  GroupReader group_reader(*this);
  if (!salvaged_positions_.empty()) {
    for (const uint64_t group_position : salvaged_positions_) {
      const ByteSpan group = TRY(group_reader.read_group(group_position));
      if (group.empty()) {
        return make_corruption_error(group_position);
      }
      TRY(visit_group(group_position, group, stamp, visit));
      position = group_position + round_up(group.size(), kBlockBytes);
    }
    return position;
  }
  while (true) {
    const ByteSpan group = TRY(group_reader.read_group(position));
    if (group.empty()) {
      break;
    }
    TRY(visit_group(position, group, stamp, visit));
    position += round_up(group.size(), kBlockBytes);
  }
  // A group is written only after its predecessor is durable, so a torn group has no successor.
  for (uint64_t distance = kBlockBytes; distance <= kMaxLogGroupBytes; distance += kBlockBytes) {
    if (!TRY(group_reader.read_group(position + distance)).empty()) {
      return make_corruption_error(position);
    }
  }
  // A log that ends before the stamp would undo later writes.
  if (position < stamp.tail_position) {
    return make_mismatch_error(*log_, *image_, stamp);
  }
  if (const uint64_t durable_position = TRY(read_durable_position(stamp));
      position < durable_position) {
    return make_log_damage_error(
        *log_,
        fmt::format("is corrupt at position {}, or is an earlier copy: it was durable up to {}",
                    position, durable_position));
  }
  return position;
}

tl::unexpected<Error> LogReader::make_corruption_error(uint64_t position) const {
  const std::lock_guard lock(unreadable_range_->mutex);
  return make_log_damage_error(
      *log_, unreadable_range_->end == 0
                 ? fmt::format("is corrupt at position {}", position)
                 : fmt::format("is corrupt or unreadable at position {}. Repair the path to the "
                               "disk and try again. If the read errors last",
                               position));
}

}  // namespace tandemfs
