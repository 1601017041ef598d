#pragma once

// The image as the block server's threads share it. A write goes to the cache, where it is visible
// at once, and the next commit makes it durable in the way that DurabilityMode selects.
//
// With the intent log, every write is logged, and a flush is a commit. Replay thus leaves each
// sector with its last committed content and never undoes a flushed write. A streamed write is
// instead synced in the image, and then revokes the records of its range.

#include "block/storage/checkpointer.h"
#include "block/storage/durability_mode.h"
#include "block/storage/group_committer.h"
#include "format/log_area.h"

namespace tandemfs {

struct ImageStoreOptions {
  uint64_t cache_bytes = kDefaultCacheBytes;
  Duration min_commit_interval{};
  bool is_read_only = false;
  LogArea log_area;  // Reserved like kReservedAreaBegin, also while it holds no log.
  std::function<void()> on_replay_progress = [] {};  // Called by `create`, for each group.
};

// Thread-safe. After a sync has failed, every call fails. Destruction without `close` loses the
// uncommitted writes.
class ImageStore {
 public:
  // `log` is null for DurabilityMode::kGroupSync. A log that has records is continued.
  static Result<std::unique_ptr<ImageStore>> create(File& image, File* log,
                                                    const ImageStoreOptions& options = {});

  uint64_t get_size() const { return round_down(image_.get_size(), kSectorBytes); }
  // A commit makes durable every write that returned before it started.
  GroupCommitter& get_committer() { return committer_; }
  Status check_no_sync_failed() const;
  // Zeroes the parts of `data`, which was read at `offset`, that belong to the block server. A copy
  // of the export is thus complete without a log, and has no owner.
  void erase_reserved_ranges(uint64_t offset, std::span<uint8_t> data) const;

  // Returns false if the caller must use `read`.
  bool read_if_cached(uint64_t offset, std::span<uint8_t> output);
  // Writes a prefix of `data`, requests a delayed commit, and returns the prefix's length. If that
  // is not all, continue after a commit or a checkpoint has made room.
  Result<size_t> write_some(uint64_t offset, ByteSpan data);
  // The same for all of `batch` or, if it returns false, nothing.
  Result<bool> try_write_batch(const WriteBatch& batch);

  // The remaining functions wait for the disk.

  Status read(uint64_t offset, std::span<uint8_t> output);
  // These two are those of BlockDevice.
  Status read_uncached(uint64_t offset, std::span<uint8_t> output);
  std::vector<DiskRange> list_data_ranges(DiskRange range);
  // Writes `data` to the image only, and returns without waiting for its sync. A commit that starts
  // after `on_completion` makes it durable. Until that call, no other write may overlap it.
  void write_streamed(uint64_t offset, ByteSpan data,
                      const GroupCommitter::Callback& on_completion);
  Status discard(uint64_t offset, uint64_t length);
  // Also succeeds for a few blocks that have no space, if the log can keep them indefinitely.
  Status allocate_range(uint64_t offset, uint64_t length);
  Status extend(uint64_t size);
  // Makes the image durable and complete by itself. No write may be in progress or follow.
  Status close();
  // The same, but the image is complete only with the log. Its time does not depend on the number
  // of dirty blocks.
  Status close_keeping_log();

 private:
  ImageStore(File& image, std::unique_ptr<BlockCache> cache, std::unique_ptr<LogWriter> log,
             const ImageStoreOptions& options, bool has_shared_log);

  // Calls `visit(begin, end)` for each part of a range that belongs to the block server.
  template <typename Visitor>
  void visit_reserved_ranges(uint64_t offset, uint64_t length, const Visitor& visit) const;
  // Fails after a failed sync, for a read-only store, and for a range that has such a part.
  Status check_writable(uint64_t offset, uint64_t length) const;
  Status get_checkpoint_status() const;
  void schedule_commit();
  Status wait_for_space();
  Status write_through(uint64_t offset, ByteSpan data);
  // For a range whose content a completed sync has made durable in the image.
  Status revoke_records(uint64_t offset, uint64_t length);
  Status commit();
  Status write_volume_header_in_place();

  File& image_;
  const bool is_read_only_;
  const LogArea log_area_;
  // A standby polls the volume's header, which precedes the reserved area, and cannot read the log
  // meanwhile. It refuses a device whose view record is older than a lock server's mark, so a
  // commit also makes that header durable in place.
  const bool has_shared_log_;
  // Of the cache's changes of that header. The replay of the log counts as one.
  std::atomic<uint64_t> started_header_write_count_ = 1;
  std::atomic<uint64_t> ended_header_write_count_ = 1;
  uint64_t synced_header_write_count_ = 0;  // Only for commits.
  const std::unique_ptr<BlockCache> cache_;
  const std::unique_ptr<LogWriter> log_;
  // The blocks that may have no space: those of the replayed log, and those from allocate_range.
  std::atomic<uint64_t> unbacked_block_count_ = cache_->get_queued_count();
  GroupCommitter committer_;
  std::optional<Checkpointer> checkpointer_;
  // With a log, concurrent streamed writes and discards share its syncs of the image.
  std::optional<GroupCommitter> image_syncer_;
};

// How often a write that has found the cache or the log full tries again.
inline constexpr std::chrono::microseconds kSpacePollInterval(200);

}  // namespace tandemfs
