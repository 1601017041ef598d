#pragma once

// The latest recoveries, for operators: who was fenced, why, and for how long. They are kept in
// sectors of the volume's header, so they outlive the coordinator. No decision depends on them:
// writes are plain, and a deposed coordinator may overwrite an entry.

#include <deque>

#include "base/fixed_text.h"
#include "block/block_device.h"
#include "runtime/wait.h"

namespace tandemfs {

// Between the reserved area and kSeparateClaimTokenOffset.
inline constexpr uint64_t kRecoveryHistoryOffset = 16 * kKibibyte;
inline constexpr uint64_t kRecoveryHistoryEntryCount = 80;
inline constexpr uint64_t kRecoveryHistoryEnd =
    kRecoveryHistoryOffset + kRecoveryHistoryEntryCount * kSectorBytes;

// A sector holds a checksum, this structure and zeros.
struct RecoveryEntry {
  static constexpr uint32_t kAllNodes = UINT32_MAX;

  uint64_t sequence = 0;      // Set by RecoveryHistory. Starts at 1.
  int64_t start_time_ns = 0;  // Of the fence, on the coordinator's wall clock.
  int64_t duration_ns = -1;   // Until the locks were reassigned. Negative if it has not finished.
  uint32_t node_id = 0;
  uint32_t generation = 0;
  uint32_t coordinator = 0;
  uint32_t replayer = 0;  // The node that replayed the journal, once the recovery has finished.
  FixedText<256> reason;
};

// Returns the entries from the oldest to the newest.
Task<Result<std::vector<RecoveryEntry>>> read_recovery_history(BlockDevice& device,
                                                               uint64_t volume_id);

// One coordinator term's writer.
class RecoveryHistory {
 public:
  RecoveryHistory(BlockDevice& device, uint64_t volume_id)
      : device_(device), volume_id_(volume_id) {}

  // Adds `entry`, or replaces the one with its node and start time. Does not wait for the disk.
  void record_entry(const RecoveryEntry& entry);

  // Performs the writes, until the task is cancelled.
  Task<> write_entries();

 private:
  Task<Status> write_entry(RecoveryEntry entry);

  BlockDevice& device_;
  const uint64_t volume_id_;
  std::optional<std::vector<RecoveryEntry>> written_entries_;  // Read before the first write.
  std::deque<RecoveryEntry> pending_entries_;
  WaitQueue arrivals_;
};

}  // namespace tandemfs
