#pragma once

// Resumes the connection of an earlier node process.
//
// A request that the process had read is answered exactly once. If the replayed journal holds its
// change, the reply follows from that. Otherwise it runs as a new request.

#include "fuse/handlers/directory_handlers.h"
#include "fuse/handlers/pending_creates.h"

namespace tandemfs {

struct RepeatedRequest {
  RequestRecord* record = nullptr;
  Bytes message;  // Empty for the original, which may be in a file. Another one asks for less.
};

// Restores the nodes and handles of the node's previous process, and answers those of its requests
// that must not run again. Returns the others.
Task<std::vector<RepeatedRequest>> resume_connection(MountContext& context,
                                                     DirectoryHandlers& directories,
                                                     PendingCreates& creates, int device);

}  // namespace tandemfs
