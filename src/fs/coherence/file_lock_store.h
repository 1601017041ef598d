#pragma once

// The file locks that a node's process leaves to its successor, whose holders are still running.
//
// The records only say what the holders believe. The successor holds a lock once the coordinator
// has admitted it with the locks of its NodeIdentity, or once it has reclaimed that lock.

#include "fs/coherence/file_lock_history.h"
#include "fs/coherence/lost_file_locks.h"
#include "lock/node_file_locks.h"

namespace tandemfs {

// One handle through which `owner` has set a file lock. It exists for as long as the owner's ranges
// do, unless the handle has been released.
struct LockHolderRecord {
  FileLockOwner owner;
  uint64_t handle = 0;
  uint32_t uid = 0;
  uint32_t process_id = 0;
  uint32_t thread_id = 0;
  // The lock is lost, or its server may have a record of it that proves nothing.
  bool is_lost = false;

  std::tuple<uint64_t, FileLockKind, uint64_t> get_key() const {
    return {handle, owner.kind, owner.id};
  }
};

class FileLockStore : public RangeRecorder {
 public:
  virtual std::vector<FileLockRange> list_ranges() const = 0;

  // Replaces the record with the same key.
  virtual void record_holder(const LockHolderRecord& holder) = 0;
  virtual void erase_holder(const FileLockOwner& owner, uint64_t handle) = 0;
  virtual std::vector<LockHolderRecord> list_holders() const = 0;

  virtual void record_baseline(const FileLockBaseline& baseline) = 0;
  virtual FileLockBaseline get_baseline() const = 0;
};

}  // namespace tandemfs
