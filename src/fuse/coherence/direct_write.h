#pragma once

// Decides where the data of a write call goes. RWF_APPEND and RWF_NOAPPEND are not in the protocol,
// and the offset of an append is the kernel's size, which another node may just have outdated. See
// journal/kernel-size.md.

#include "fuse/coherence/kernel_size.h"

namespace tandemfs {

struct DirectWrite {
  Credentials caller;
  pid_t thread_id = 0;
  InodeId inode;
  OpenFile file;
  bool has_append_flag = false;  // The descriptor has O_APPEND.
  uint64_t offset = 0;
  // The prefix of `data` that an earlier process of the node has written. A result includes it.
  uint64_t inherited_byte_count = 0;
  // Of a later request of a split append: the offset at which the earlier ones have ended.
  std::optional<uint64_t> append_offset;
  ByteSpan data;
};

// Fails with EINTR, and writes nothing, if the write may be either an append or an overwrite of
// another node's data. An append that another has followed, as after a fence, ends there: the
// result is short, or EINTR if the earlier parts were those of other requests.
Task<Result<WriteResult>> run_direct_write(FileSystem& file_system, KernelSize& kernel_size,
                                           const DirectWrite& write);

}  // namespace tandemfs
