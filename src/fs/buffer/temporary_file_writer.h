#pragma once

// Writes temporary files on a thread, because a frozen or hung /tmp would stop the event loop until
// the node is fenced.
//
// The loop still waits for each write, for a limited time. That wait keeps it from reading requests
// faster than the file takes their data. A write that exceeds the limit continues alone, and no
// other starts until it has returned, so a late write never overwrites a later one.

#include <functional>

#include "runtime/task.h"

namespace tandemfs {

// Returns whether it has succeeded. It may outlive its caller, so it must own its data.
using TemporaryFileWrite = std::function<bool()>;

// Also returns false if `write` times out, or does not start because an earlier one has timed out.
bool try_temporary_file_write(TemporaryFileWrite write);

// Waits for the result of `write`, however long that takes.
Task<bool> run_temporary_file_write(TemporaryFileWrite write);

}  // namespace tandemfs
