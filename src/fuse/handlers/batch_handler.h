#pragma once

// Serves the ioctl of libtandemfs. See journal/one-call.md.
//
// The operations of a request run concurrently, and share journal writes. Each change has a restart
// record of its own, so the node's next process knows which have committed. It reports those, and
// has the library send the others again.

#include "fuse/handlers/context.h"
#include "fuse/process/file_size_limits.h"

namespace tandemfs {

Task<Status> serve_batch(MountContext& context, FileSizeLimits& size_limits, Request& request,
                         InodeId directory);

// Answers each inherited batch in which an operation may have had an effect, and erases the records
// of all operations.
void answer_interrupted_batches(ConnectionState& connection, int device);

}  // namespace tandemfs
