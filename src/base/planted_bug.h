#pragma once

// Protocol bugs that the tests enable one at a time to show that the checkers detect them.
// Without the CMake option TANDEMFS_PLANTED_BUGS, is_bug_planted is the constant false and the
// compiler removes the faulty branches.

namespace tandemfs {

enum class PlantedBug {
  kNone,
  kSkipFence,
  kRegrantBeforeReplay,
  kAcknowledgeBeforeFlush,
  kKeepPageAfterRevocation,
  kReleaseBeforeWriteHome,
  kReplayIgnoresVersion,
  kTrimJournalBeforeFlush,
  kIgnoreLeaseExpiry,
  kGrantBeforeAllReports,
  kSkipAncestorCheck,
  kSkipListingLock,
  kReexecuteCommittedOperation,
  kCoalesceLaterRequest,
  kShowUndurableName,
  kReturnBeforeDurable,
  kReplayIgnoresConversion,
  kConvertWithoutTombstones,
  kSkipAdmissionConfirmation,
  kSkipChangeCount,
  kCountLostMark,
  kAdmitBeforeMarksAreSaved,
  kSkipDataVerification,
  kKeepChecksumOfZeroedBlock,
  kOmitRecordMirror,
  kApplyDeltasAcrossGap,
  kForgetChangedSectors,
  kKeepStagedOrphan,
  kIgnoreEventOrder,
  kKeepCachedEntries,
  kIgnoreLostCreate,
  kIgnoreLostBuffer,
  kUseStaleDeltaBase,
  kSkipLockedCacheShard,
  kConfirmBySentBatch,
  kConfirmByEarlierRecord,
  kConfirmByAnyWriteOrFlush,
};

#ifdef TANDEMFS_PLANTED_BUGS
inline PlantedBug planted_bug = PlantedBug::kNone;
inline bool is_bug_planted(PlantedBug bug) { return planted_bug == bug; }
#else
constexpr bool is_bug_planted(PlantedBug /*bug*/) { return false; }
#endif

}  // namespace tandemfs
