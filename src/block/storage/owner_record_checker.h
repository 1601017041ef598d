#pragma once

#include "block/ownership_confirmer.h"
#include "block/storage/commit_waiter.h"

namespace tandemfs {

// Checks the owner record on one thread, for all event loops. All calls that arrive during one
// check share the next, which starts without waiting for a loop. See journal/raw-device-time.md.
class OwnerRecordChecker {
 public:
  // `check_record` reads the record from the device, and fails unless it names this server.
  explicit OwnerRecordChecker(std::function<Status()> check_record);

  // `loop` must outlive this object.
  std::unique_ptr<OwnershipConfirmer> create_confirmer(EventLoop& loop);

 private:
  Status run_check();

  const std::function<Status()> check_record_;
  bool has_last_check_failed_ = false;
  GroupCommitter checks_;
};

}  // namespace tandemfs
