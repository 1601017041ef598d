#pragma once

// The image as the block server's threads share it. A write goes to the image's page cache, so
// it is visible at once and survives the death of the process. DurabilityMode selects how it
// then reaches the disk.
//
// Invariants with the intent log:
// - An extent's mutex is held from a write's append until it is in the image and marked dirty,
//   so the log and the image agree on the order of overlapping writes.
// - Every write is logged, and a flush is a commit. Replay thus leaves each sector with its last
//   committed content and never undoes a flushed write. A streamed write is instead synced in
//   the image, so that it is written only once, and then revokes the records of its range.
// - A sector is omitted from a record only if the log, or the durable image, already ends with
//   the same content for it.

#include "block/storage/checkpointer.h"
#include "block/storage/durability_mode.h"
#include "block/storage/group_committer.h"

namespace tandemfs {

struct ImageStoreOptions {
  DurabilityMode mode = DurabilityMode::kIntentLog;
  Duration min_commit_interval{};
  bool is_read_only = false;
};

// Thread-safe. After a sync or a commit has failed, every call fails.
class ImageStore {
 public:
  // `log` is needed for kIntentLog only; its former content must have been replayed.
  static Result<std::unique_ptr<ImageStore>> create(File& image, File* log,
                                                    ImageStoreOptions options);

  uint64_t get_size() const { return round_down(image_.get_size(), kSectorBytes); }
  DurabilityMode get_mode() const { return mode_; }
  // A commit makes durable every write that returned before it started.
  GroupCommitter& get_committer() { return committer_; }

  // Fails for a read-only store, and for a range that overlaps the reserved area.
  Status check_writable(uint64_t offset, uint64_t length) const;

  // These may wait for the disk.
  Status read(uint64_t offset, std::span<uint8_t> output);
  Status discard(uint64_t offset, uint64_t length);
  Status extend(uint64_t size);
  Status sync_range(uint64_t offset, uint64_t length);
  Status sync();
  // Makes the image durable and complete by itself. No write may follow.
  Status close();
  // Writes and syncs `data`, and drops it from the page cache, where it would displace metadata.
  // It is durable once try_revoke_records of its range has been committed. Until then, no other
  // write may overlap it. Requires the intent log.
  Result<LogWriter::Record> write_streamed(uint64_t offset, ByteSpan data);

  // Returns false if the caller must use `read`.
  bool read_if_cached(uint64_t offset, std::span<uint8_t> output);

  // Whether the block that contains `offset` is in the page cache.
  bool is_cached(uint64_t offset) {
    uint8_t byte = 0;
    return image_.read_if_cached(offset, {&byte, 1});
  }

  // Writes a prefix of `data` and returns its length. If that is not all, the log's buffer is
  // full; continue after a commit.
  Result<size_t> write_some(uint64_t offset, ByteSpan data);

  // Returns false if the log's buffer is full. `sync_record` is the result of write_streamed.
  bool try_revoke_records(uint64_t offset, uint64_t length, const LogWriter::Record& sync_record);

 private:
  static constexpr size_t kStripeCount = 1024;
  static constexpr size_t kRecentBlocksPerStripe = 256;  // 1 GiB of blocks in 2 MiB of memory.

  // The state of every kStripeCount-th extent, in hash order.
  struct Stripe {
    AdaptiveMutex mutex;
    // A direct-mapped set of the end offsets of blocks whose whole content has been logged.
    std::array<uint64_t, kRecentBlocksPerStripe> recent_blocks{};

    uint64_t& get_recent_block_entry(uint64_t offset);
  };

  ImageStore(File& image, std::unique_ptr<LogWriter> log, ImageStoreOptions options);

  Stripe& get_stripe(uint64_t offset);
  // Calls `visit(stripe, offset, length)` for each part of a range within one extent, with the
  // stripe locked, until it returns false. Returns the length of the parts that it accepted.
  template <typename Visitor>
  Result<uint64_t> visit_extents(uint64_t offset, uint64_t length, const Visitor& visit);

  Result<bool> write_logged(Stripe& stripe, uint64_t offset, ByteSpan data);
  Status commit();
  void wait_for_writes();

  File& image_;
  const DurabilityMode mode_;
  const bool is_read_only_;
  const std::unique_ptr<LogWriter> log_;
  std::array<Stripe, kStripeCount> stripes_;
  SyncGuard sync_guard_;
  std::optional<Checkpointer> checkpointer_;
  GroupCommitter committer_;
};

}  // namespace tandemfs
