#pragma once

#include "history/driver/options.h"

namespace tandemfs::history {

// Runs recorders on a new cluster under the planned faults. Then kills every daemon, runs fsck,
// restarts, audits, shuts down, runs fsck again and checks the history.
// A failure of the cluster is a violation in the verdict. An error means that no history exists.
Result<Verdict> run_fault_test(const DriverOptions& options);

}  // namespace tandemfs::history
