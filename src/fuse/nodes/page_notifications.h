#pragma once

// The part of the notifier process that acts on the kernel's pages and cached entries. An
// invalidation can wait for the daemon, so each runs on a thread of its own and delays no other.

#include <climits>

#include "fuse/nodes/node_table.h"

namespace tandemfs {

struct PageCommand {
  enum class Kind : uint64_t {
    kDropPages,    // Of `length` bytes from `offset`.
    kExtendSize,   // To `length`.
    kSetExpiry,    // At `length` nanoseconds of CLOCK_BOOTTIME, or when the daemon exits.
    kExpireEntry,  // Of `length` bytes of `name`, in the directory `node`.
  };

  Kind kind = Kind::kDropPages;
  uint64_t id = 0;  // Sent back on completion, except for kSetExpiry.
  NodeId node = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  char name[NAME_MAX + 1] = {};
};

struct PageCompletion {
  uint64_t id = 0;
  uint64_t has_expired_entry = 0;
};

// Returns when `socket` has been closed.
void serve_page_commands(int socket, int device);

}  // namespace tandemfs
