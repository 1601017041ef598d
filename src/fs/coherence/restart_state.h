#pragma once

// What a node's process leaves to its successor, which serves the same callers after a crash.

#include "fs/coherence/file_lock_store.h"
#include "fs/mount_options.h"

namespace tandemfs {

class RestartRecorder : public SurvivingHolderRecorder {
 public:
  // Decides each earlier JournaledChange. Precedes the opening of each journal, which overwrites
  // `outcome` on the volume.
  virtual void record_journal_outcome(const SlotOutcome& outcome) = 0;
  virtual void record_journal_tail(const JournalTail& tail) = 0;
  virtual void record_durable_view(const DurableView& view) = 0;
  virtual void record_identity(const NodeIdentity& identity) = 0;
  // True from before the kernel gets a page of any file until all such files are closed.
  virtual void record_has_page_caches(bool has_page_caches) = 0;
  virtual FileLockStore& get_file_lock_store() = 0;
};

}  // namespace tandemfs
