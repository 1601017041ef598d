#pragma once

// A read of the mount table costs more than the rest of a rename, so the result for the node's own
// mount namespace is cached until poll(2) reports a change. The open table of another namespace
// would keep its mounts alive, so that one is read for each call.

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace tandemfs {

class CallerMounts {
 public:
  // Whether the thread's mount namespace has exactly one mount of the filesystem `device`, with no
  // mount inside it. A rename by that thread can then meet neither EXDEV nor EBUSY. Returns false
  // if that is unknown. All calls pass the same `device`.
  bool has_single_uncovered_mount(pid_t thread_id, dev_t device);

 private:
  // Whether the node's own table is as it was at the previous call.
  bool is_own_table_unchanged();

  FileDescriptor own_table_;
  bool is_own_mount_single_ = false;
};

}  // namespace tandemfs
