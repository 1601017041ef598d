#include "fuse/restart/shared_file_locks.h"

namespace tandemfs {
namespace {

// A change records its new ranges before it erases the old ones.
constexpr size_t kMaxRangeCount = 2 * kMaxFileLockItemCount + 1;
constexpr size_t kMaxHolderCount = size_t{1} << 20;

}  // namespace

SharedFileLocks::SharedFileLocks(SharedMemory& memory)
    : baseline_(memory.map_array<DoubleBuffer<FileLockBaseline>>(1)),
      ranges_(memory, kMaxRangeCount),
      holders_(memory, kMaxHolderCount),
      lockers_(memory, kMaxHolderCount) {}

bool SharedFileLocks::has_overflowed() const {
  return ranges_.has_overflowed() || holders_.has_overflowed() || lockers_.has_overflowed();
}

void SharedFileLocks::recover_state(const std::set<uint64_t>& open_handles) {
  ranges_.build_index();
  holders_.build_index();
  lockers_.build_index();
  for (const LockHolderRecord* const holder : holders_.list_records()) {
    if (!open_handles.contains(holder->handle)) {
      holders_.erase_record(holder->get_key());
    }
  }
}

void SharedFileLocks::erase_range(const FileLockRange& range) {
  ranges_.erase_record(KeyedRange{range}.get_key());
}

std::vector<FileLockRange> SharedFileLocks::list_ranges() const {
  std::vector<FileLockRange> ranges;
  for (const FileLockRange* const range : ranges_.list_records()) {
    ranges.push_back(*range);
  }
  return ranges;
}

void SharedFileLocks::record_holder(const LockHolderRecord& holder) {
  if (LockHolderRecord* const record = holders_.insert_record(holder)) {
    *record = holder;
    order_stores();
  }
}

void SharedFileLocks::erase_holder(const FileLockOwner& owner, uint64_t handle) {
  holders_.erase_record(LockHolderRecord{owner, handle}.get_key());
}

std::vector<LockHolderRecord> SharedFileLocks::list_holders() const {
  std::vector<LockHolderRecord> holders;
  for (const LockHolderRecord* const holder : holders_.list_records()) {
    holders.push_back(*holder);
  }
  return holders;
}

}  // namespace tandemfs
