#pragma once

// Appends to the intent log. Records collect in one buffer while the previous group is written
// from the other.

#include <mutex>

#include "block/adaptive_mutex.h"
#include "block/storage/block_arena.h"
#include "block/storage/log_reader.h"

namespace tandemfs {

// For the unwritable blocks that a checkpoint logs again, so that it can free a full ring.
inline constexpr uint64_t kLogReserveBytes = kMebibyte;

// Thread-safe, but only one thread may commit.
class LogWriter {
 public:
  struct Record {
    uint64_t image_offset = 0;
    ByteSpan data;
    uint64_t flagged_length = 0;  // The LogRecordHeader::length of a record without data.
  };

  // Durably starts an empty log in `log`, which has at least kMinLogBytes. With
  // `pads_first_lap`, most commits in the ring's first lap are quicker, and a few are slower.
  static Result<std::unique_ptr<LogWriter>> create(File& log, File& image, bool pads_first_lap);

  // Continues, in its own layout, a log that `reader` has verified up to `head_position`.
  static Result<std::unique_ptr<LogWriter>> resume(File& log, File& image, const LogReader& reader,
                                                   uint64_t head_position, bool pads_first_lap);

  // For such a log whose records have all been written to the image: empties it and calls
  // detach_image. It writes only the header, so an unwritable block of the ring stops nothing.
  static Status detach_applied_log(File& log, File& image, const LogReader& reader,
                                   uint64_t head_position);

  // Buffers all of `records`, or none and returns false if the next group or the ring is full.
  // Only with `may_use_reserve` can they take the last kLogReserveBytes of the ring.
  bool try_append(std::span<const Record> records, bool may_use_reserve = false);
  bool try_append_batch(const WriteBatch& batch);

  // Makes the appended records durable, with one flush if the log has parity slots. A group for
  // which the storage has no space is written first by the next call.
  Status commit();

  Status sync_image();
  // Makes the log depend on the last completed sync of the image.
  Record make_sync_record() const {
    return {.image_offset = completed_sync_count_, .flagged_length = kSyncCountFlag};
  }

  // Call it before a write-back, after which an earlier copy of the log no longer fits the image.
  Status stamp_head_position();

  // Syncs the image, and durably releases the ring before `position`, a former head
  // position.
  Status advance_tail(uint64_t position);

  // Syncs the image, which holds every logged write, and marks it as complete without the log.
  Status detach_image();

  Status get_sync_status() const { return log_.get_sync_status(); }
  uint64_t get_buffered_bytes() const { return open_bytes_; }
  uint64_t get_tail_position() const { return tail_position_; }
  uint64_t get_ring_bytes() const { return layout_.get_ring_bytes(); }
  // The end of the durable groups.
  uint64_t get_head_position() const { return head_position_; }

 private:
  using GroupBuffer = HugePage;
  static_assert(std::max(kMaxLogGroupBytes, kParitySlotBytes) <= sizeof(HugePage));

  LogWriter(File& log, File& image, const LogHeader& header, bool pads_first_lap)
      : log_(log),
        image_(image),
        ring_(header),
        layout_(header),
        pads_first_lap_(pads_first_lap),
        header_(header) {}

  // Returns the position of `record_bytes` more bytes in open_buffer_, or null if the group or the
  // ring is full. Requires buffer_mutex_.
  uint8_t* extend_open_group(uint64_t record_bytes, bool may_use_reserve);
  // Returns the length to write for the group in committing_buffer_, which it may pad with zeros.
  uint64_t pad_in_first_lap(uint64_t position, uint64_t group_bytes);
  // These add to pending_writes_.
  void add_ring_writes(uint64_t position, ByteSpan bytes);
  void add_parity_write(uint64_t position, ByteSpan group);
  Status write_pending_group();
  Status attach_image();
  Status attach_existing_log(uint64_t tail_position, uint64_t head_position);
  // Durably writes header_block_ with the current head position. Requires header_block_mutex_.
  Status write_header_block();
  // These require header_mutex_.
  Status change_run_id(uint64_t run_id);
  Status write_header();
  Status stamp_and_sync_image();
  // Requires stamp_mutex_.
  Status write_stamp(ImageStamp stamp);

  File& log_;
  File& image_;
  const LogHeader ring_;  // For the fields that never change.
  const LogLayout layout_;
  const bool pads_first_lap_;
  std::atomic<uint64_t> head_position_ = 0;
  std::atomic<uint64_t> tail_position_ = 0;
  uint64_t padded_end_position_ = 0;
  std::unique_ptr<GroupBuffer> committing_buffer_ = std::make_unique<GroupBuffer>();
  const std::unique_ptr<HugePage> slot_buffer_ = std::make_unique<HugePage>();
  uint64_t next_slot_index_ = 0;
  uint64_t attached_run_id_ = 0;
  std::vector<RangeWrite> pending_writes_;
  uint64_t pending_group_bytes_ = 0;  // Of the group in pending_writes_, until it is durable.

  AdaptiveMutex buffer_mutex_;  // Guards the changes of the next three members.
  std::unique_ptr<GroupBuffer> open_buffer_ = std::make_unique<GroupBuffer>();
  std::atomic<uint64_t> open_bytes_ = sizeof(LogGroupHeader);
  uint64_t open_position_ = 0;

  std::mutex header_mutex_;  // Guards the changes of the next three members, and their writes.
  LogHeader header_;
  ImageStamp stamp_;
  std::atomic<uint64_t> completed_sync_count_ = 0;

  // Unlike header_mutex_, these two are never held during a sync of the image.
  std::mutex stamp_mutex_;
  ImageStamp written_stamp_;
  std::mutex header_block_mutex_;
  const std::unique_ptr<AlignedBlock> header_block_ = std::make_unique<AlignedBlock>();
};

}  // namespace tandemfs
