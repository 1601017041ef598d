#pragma once

#include <sys/types.h>

#include <array>

#include "fuse/nodes/node_table.h"

namespace tandemfs {

// A reply to a LOOKUP that has an entry timeout, which its thread may not have started yet.
struct PendingLookup {
  pid_t thread_id = 0;  // 0 if the slot is free.
  NodeId node = 0;
};

// The index of a thread's slot is its ID modulo the size.
using PendingLookups = std::array<PendingLookup, 1024>;

}  // namespace tandemfs
