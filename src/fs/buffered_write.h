#pragma once

// A write to an open file is the only change that returns before the array has received its record.
// The node keeps it. If a fence loses the record, the node repeats the write, provided
// that no other node has changed the inode meanwhile.

#include "base/bytes.h"
#include "fs/types.h"

namespace tandemfs {

// Differs after any change of an inode. Unlike the page's version, a repeated write reproduces it.
struct InodeVersion {
  uint64_t data_change_count = 0;
  int64_t change_time_ns = 0;

  bool operator==(const InodeVersion&) const = default;
};

struct BufferedWrite {
  // The sequence while the write is in an open batch (write_behind.h).
  static constexpr uint64_t kUncommittedSequence = UINT64_MAX;

  InodeId inode;
  OpenFile file;
  uint32_t thread_id = 0;
  uint32_t uid = 0;
  InodeVersion base_version;  // Before the write.
  int64_t time_ns = 0;
  uint64_t offset = 0;
  // The data is `buffer` from `start_index` on.
  SharedBytes buffer;
  size_t start_index = 0;
  uint64_t sequence = kUncommittedSequence;
};

}  // namespace tandemfs
