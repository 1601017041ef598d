#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "block/write_batch.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace tandemfs {

enum class Durability : uint8_t {
  kVolatile,  // Visible to all readers on return; durable after a later flush.
  kDurable,   // Force unit access: durable on return.
  // As kDurable, for bulk data, where bandwidth matters more than latency and caching. No other
  // write may overlap it while it is in progress.
  kStreamed,
};

struct DiskRange {
  uint64_t address = 0;
  uint64_t length = 0;
};

// The state of BlockDevice::post_write, which its owner can reuse once it has completed. Its
// destruction cancels the completion, and may or may not cancel the write.
class PostedWrite {
 public:
  PostedWrite() = default;
  PostedWrite(const PostedWrite&) = delete;
  PostedWrite& operator=(const PostedWrite&) = delete;
  virtual ~PostedWrite() { detach(); }

  // Never called from within post_write. It may post, but must not destroy this object or the
  // device.
  virtual void handle_completion(const Status& status) = 0;

  // For the device: `reference` points to this object until `detach` or its destruction.
  void attach(PostedWrite*& reference) { *(reference_ = &reference) = this; }
  void detach() {
    if (reference_ != nullptr) {
      *std::exchange(reference_, nullptr) = nullptr;
    }
  }

  WriteBatch batch;  // What it refers to must stay valid until the completion.
  BatchMode mode = BatchMode::kVolatile;

 private:
  friend class BlockDevice;

  PostedWrite** reference_ = nullptr;
  TaskScope tasks_;
};

// An array of sectors: the array as a node sees it, an image file, or a simulated disk.
// Offsets and lengths are multiples of kSectorBytes, and a length is at most kMaxTransferBytes.
// Any number of calls may be in progress, and they complete in any order.
//
// A crash never tears a sector but may tear a longer write. A concurrent reader sees the part of
// a write that lies within one aligned 4 KiB block entirely or not at all.
class BlockDevice {
 public:
  static constexpr uint64_t kMaxTransferBytes = 32 * kMebibyte;

  virtual ~BlockDevice() = default;

  virtual uint64_t get_size() const = 0;
  virtual Task<Result<Bytes>> read(uint64_t offset, uint64_t length) = 0;
  // Takes from a cache only the blocks that have yet to be written to the disk, and caches nothing.
  // A block that is written meanwhile may be torn.
  virtual Task<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) {
    return read(offset, length);
  }
  // Returns ascending, disjoint parts of a range, outside which it reads as zeros.
  virtual Task<Result<std::vector<DiskRange>>> list_data_ranges(DiskRange range) {
    co_return std::vector{range};
  }
  virtual Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) = 0;
  // A kDurable write whose result is not needed before `due_time`. It may return as late as that,
  // which saves a wakeup.
  virtual Task<Status> write_durably_by(uint64_t offset, ByteSpan data, Instant /*due_time*/) {
    return write(offset, data, Durability::kDurable);
  }
  // `batch` must be one that WriteBatch::decode accepts. Its segments take effect in any order.
  // `due_time` is as for write_durably_by.
  virtual Task<Status> write_batch(WriteBatch batch, BatchMode mode, Instant due_time);
  // As write_batch. Over a BlockClient it needs no allocation and no coroutine. It is not ordered
  // with other calls.
  virtual void post_write(PostedWrite& write);
  // The part of the default write_batch that writes `sectors` of the aligned `block`. By default it
  // reads and rewrites the other sectors.
  virtual Task<Status> write_sectors(uint64_t offset, ByteSpan block, SectorMask sectors,
                                     Durability durability);
  // Atomically replaces `expected` with `replacement`, which have one length and lie within one
  // aligned 4 KiB block. Returns false, and writes nothing, if the disk holds other bytes. The
  // default reads and then writes, which is atomic only on a device with no other writer.
  virtual Task<Result<bool>> compare_and_write(uint64_t offset, ByteSpan expected,
                                               ByteSpan replacement, Durability durability);
  // Makes durable every write, from any client, that completed before the call.
  virtual Task<Status> flush() = 0;
  // Deallocates a range, whose content is then unspecified.
  virtual Task<Status> discard(uint64_t offset, uint64_t length) = 0;
  // Reserves space in the filesystem under a sparse image for a range of up to 2 GiB, and keeps its
  // content. The length 0 only tests for free space. Fails with ENOSPC or EOPNOTSUPP.
  virtual Task<Status> allocate_range(uint64_t /*offset*/, uint64_t /*length*/) {
    co_return make_error(EOPNOTSUPP);
  }
  // Durably enlarges the device to at least `size`, and updates get_size, also for an enlargement
  // by anyone else. Fails with ENOSPC if the device cannot be that large.
  virtual Task<Status> extend(uint64_t size) {
    co_return size <= get_size() ? Status() : make_error(ENOSPC);
  }
};

}  // namespace tandemfs
