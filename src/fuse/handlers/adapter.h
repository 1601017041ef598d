#pragma once

// Serves FUSE requests from a FileSystem.
//
// Only the entries of busy directories have a timeout (entry_cache.h), and every open uses direct
// I/O. Permissions are checked twice (credentials.h). An interrupt ends only a wait for a file lock
// or the call of a killed process, because an operation that may have committed cannot answer
// EINTR.

#include "fuse/handlers/attribute_handlers.h"
#include "fuse/handlers/control_channel.h"
#include "fuse/handlers/directory_handlers.h"
#include "fuse/handlers/lookup_handler.h"
#include "fuse/handlers/pending_creates.h"

namespace tandemfs {

// Adds the handlers that have state of their own.
struct FuseAdapter : MountContext {
  using MountContext::MountContext;
  // A cancelled request may use the members below.
  ~FuseAdapter() { handlers.close(); }

  // Handles `message` and returns true if it is one that has no reply.
  bool handle_notification(ByteSpan message);
  HandlerResult start_handler(Request& request);

  ListingBarrier listing_barrier;
  MovedDirectories moved_directories{*this};
  LookupHandler lookup_handler{*this, moved_directories};
  GetattrHandler getattr_handler{*this, moved_directories, listing_barrier};
  PendingCreates pending_creates{*this};
  DirectoryHandlers directory_handlers{*this, listing_barrier};
  ControlChannel control_channel{*this};
};

}  // namespace tandemfs
