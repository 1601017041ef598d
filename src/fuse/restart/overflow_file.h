#pragma once

// Restart state beyond the capacity of SharedMemory: a sparse, unlinked file in /tmp, and a sparse
// file in memory for the ranges that the first does not take. The supervisor keeps both open.

#include <atomic>
#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "runtime/task.h"

namespace tandemfs {

// Each write to an empty descriptor fails.
struct OverflowDescriptors {
  FileDescriptor disk;
  FileDescriptor memory;
};

class OverflowFile {
 public:
  enum class Location : uint8_t { kNone, kDisk, kMemory };

  // `descriptors` stay open until the process exits.
  explicit OverflowFile(const OverflowDescriptors& descriptors)
      : disk_(descriptors.disk.get()), memory_(descriptors.memory.get()) {}

  // These three return kNone if no file has taken `bytes`. Only the first waits for a blocked /tmp.
  Task<Location> write_range(off_t offset, Bytes bytes);
  Location write_range_now(off_t offset, ByteSpan bytes);
  Location write_range_to_memory(off_t offset, ByteSpan bytes) const;
  Result<Bytes> read_range(Location location, off_t offset, size_t byte_count) const;

  // Frees all ranges.
  void truncate_files();

 private:
  int disk_;
  int memory_;
  std::shared_ptr<std::atomic<bool>> is_truncating_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace tandemfs
