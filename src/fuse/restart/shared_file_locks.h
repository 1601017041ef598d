#pragma once

// The node's file locks in the memory that outlives its process.

#include "fs/coherence/file_lock_store.h"
#include "fuse/restart/double_buffer.h"
#include "fuse/restart/shared_table.h"

namespace tandemfs {

// A copy of what LockHolderFile has about `owner`, for the file of the node's next process.
struct LockerRecord {
  FileLockOwner owner;
  uint32_t locker_id = 0;  // 0 in the record of the owner itself.
  std::array<uint8_t, 16> content{};

  std::tuple<uint64_t, FileLockKind, uint64_t, uint32_t> get_key() const {
    return {owner.inode.number, owner.kind, owner.id, locker_id};
  }
};

class SharedFileLocks final : public FileLockStore {
 public:
  explicit SharedFileLocks(SharedMemory& memory);

  bool has_overflowed() const;
  // Each node process calls this first. `open_handles` are the handles of regular files whose
  // RELEASE has not been read.
  void recover_state(const std::set<uint64_t>& open_handles);

  void record_range(const FileLockRange& range) override { ranges_.insert_record({range}); }
  void erase_range(const FileLockRange& range) override;
  std::vector<FileLockRange> list_ranges() const override;
  void record_holder(const LockHolderRecord& holder) override;
  void erase_holder(const FileLockOwner& owner, uint64_t handle) override;
  std::vector<LockHolderRecord> list_holders() const override;
  void record_baseline(const FileLockBaseline& baseline) override {
    baseline_->store_value(baseline);
  }
  FileLockBaseline get_baseline() const override { return baseline_->get_value(); }

  SharedTable<LockerRecord>& get_lockers() { return lockers_; }

 private:
  struct KeyedRange : FileLockRange {
    std::tuple<uint64_t, FileLockKind, uint64_t, uint64_t, uint64_t, FileLockType> get_key() const {
      return {key.inode_number, key.kind, owner, start, end, type};
    }
  };

  DoubleBuffer<FileLockBaseline>* baseline_;
  SharedTable<KeyedRange> ranges_;
  SharedTable<LockHolderRecord> holders_;
  SharedTable<LockerRecord> lockers_;
};

}  // namespace tandemfs
