#pragma once

// Tells whether a thread sees a mount inside a mount of one filesystem. A mount table is read again
// only after poll(2) has reported a change, because a read costs more than a whole delivery.

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "base/file_descriptor.h"

namespace tandemfs {

class SubmountCache {
 public:
  // Returns false if procfs does not show the thread. All calls pass the same `device`.
  bool has_submount(pid_t thread_id, dev_t device);
  // An open table keeps the mounts of its namespace alive, so call this soon.
  void clear_tables() { tables_.clear(); }

 private:
  using FileId = std::pair<dev_t, uint64_t>;
  struct Table {
    FileDescriptor file;
    bool has_submount = false;
  };

  std::map<std::pair<FileId, FileId>, Table> tables_;  // By mount namespace and root directory.
};

}  // namespace tandemfs
