#pragma once

#include "base/bytes.h"
#include "base/result.h"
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
  virtual Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) = 0;
  // A kVolatile write that may return only with a durable write of this caller that is in progress,
  // which saves a reply and a wakeup.
  virtual Task<Status> write_lazily(uint64_t offset, ByteSpan data) {
    return write(offset, data, Durability::kVolatile);
  }
  // A kDurable write whose result is not needed before `due_time`. It may return as late as that,
  // which saves a wakeup.
  virtual Task<Status> write_durably_by(uint64_t offset, ByteSpan data, Instant /*due_time*/) {
    return write(offset, data, Durability::kDurable);
  }
  // As write_durably_by, to two ranges that do not overlap. They share one flush, and a crash may
  // tear either or both.
  virtual Task<Status> write_mirrored(uint64_t offset, uint64_t mirror_offset, ByteSpan data,
                                      Instant due_time) {
    Status mirror_status;
    const auto write_mirror = [&]() -> Task<> {
      mirror_status = co_await write_durably_by(mirror_offset, data, due_time);
    };
    TaskScope scope;
    scope.spawn(write_mirror());
    const Status status = co_await write_durably_by(offset, data, due_time);
    co_await scope.join();
    co_return status ? mirror_status : status;
  }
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
