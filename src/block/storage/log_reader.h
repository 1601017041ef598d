#pragma once

// Reads the intent log that a block server left when it did not stop cleanly.

#include <functional>
#include <map>

#include "block/storage/log_layout.h"

namespace tandemfs {

// An EUCLEAN error that names the remedy. `damage` completes "the intent log".
tl::unexpected<Error> make_log_damage_error(const File& log, std::string_view damage);

class LogReader {
 public:
  // Returns nullopt if the log was never initialized. Fails with EXDEV if it belongs to another
  // image, and with EUCLEAN if its header is invalid.
  // With `restores_stamp`, an image whose stamp is lost counts as the log's own.
  static Result<std::optional<LogReader>> open(File& log, File& image, bool restores_stamp = false);

  // For a log that is refused with EUCLEAN. The reader visits every intact group that the image
  // needs. Returns nullopt if there is none.
  static Result<std::optional<LogReader>> open_damaged(File& log, File& image);

  using RecordVisitor = std::function<Status(uint64_t image_offset, ByteSpan data)>;

  // Visits, in order, the parts of the committed records that have not been revoked. Fails with
  // EUCLEAN, before the first visit, if a committed group is corrupt, and with EXDEV if the
  // image is an earlier or later copy. Returns the position at which the log ends.
  Result<uint64_t> visit_records(const RecordVisitor& visit) const;

  // `data` is empty for a revocation.
  using RawVisitor =
      std::function<Status(const LogRecordHeader& record, ByteSpan data, uint64_t data_position)>;

  // As visit_records, but in one pass: it visits every record, and may fail after some visits.
  Result<uint64_t> scan_records(const RawVisitor& visit) const;

  // `callback` runs before each group is visited.
  void set_progress_callback(std::function<void()> callback) { on_progress_ = std::move(callback); }

  const LogHeader& get_header() const { return header_; }
  // The stamp that the image lacks, if `open` has restored it.
  const std::optional<ImageStamp>& get_restored_stamp() const { return restored_stamp_; }
  // Whether open_damaged has found that a committed group is absent or corrupt.
  bool has_lost_groups() const { return has_lost_groups_; }
  // By position, the last groups that are invalid in the ring and that a parity slot has corrected,
  // with their padding.
  const std::map<uint64_t, Bytes>& get_reconstructed_groups() const {
    return reconstructed_groups_;
  }
  // Returns null unless a parity slot describes the group, and it was valid or could be corrected.
  const Bytes* find_last_group(uint64_t position) const;
  Status read_ring(uint64_t position, std::span<uint8_t> output) const;

 private:
  LogReader(File& log, File& image, const LogHeader& header)
      : log_(&log), image_(&image), header_(header), layout_(header) {}

  // Reads zeros for unreadable blocks, as long as all of them are at one location. The checksums
  // and the parity then treat them like any damage there. More could hide the end of the log.
  Status read_log(uint64_t offset, std::span<uint8_t> output) const;

  Status load_parity_slots(const ImageStamp& stamp);
  Status reconstruct_group(const ParityDescriptor& descriptor, uint64_t parity_offset);
  // The position up to which the commit record, a parity slot or `stamp` states that the log was
  // durable.
  Result<uint64_t> read_durable_position(const ImageStamp& stamp) const;
  // By position, the end position of each valid group in the ring.
  Result<std::map<uint64_t, uint64_t>> find_valid_groups() const;
  Status visit_group(uint64_t position, ByteSpan group, const ImageStamp& stamp,
                     const RawVisitor& visit) const;
  tl::unexpected<Error> make_corruption_error(uint64_t position) const;

  struct UnreadableRange {
    std::mutex mutex;
    uint64_t begin = UINT64_MAX;
    uint64_t end = 0;
  };

  File* log_;
  std::shared_ptr<UnreadableRange> unreadable_range_ = std::make_shared<UnreadableRange>();
  File* image_;
  LogHeader header_;
  LogLayout layout_;
  std::optional<ImageStamp> restored_stamp_;
  uint64_t latest_slot_position_ = 0;
  std::map<uint64_t, Bytes> reconstructed_groups_;
  // The other groups of the slots. A second read could fail, and would show them as torn.
  std::map<uint64_t, Bytes> intact_last_groups_;
  std::vector<uint64_t> salvaged_positions_;  // Ascending. Empty except after open_damaged.
  bool has_lost_groups_ = false;
  std::function<void()> on_progress_ = [] {};
};

}  // namespace tandemfs
