#pragma once

// What a ShardTable provides to its parts.

#include <bitset>
#include <functional>

#include "lock/lock_protocol.h"

namespace tandemfs {

using NodeSet = std::bitset<kMaxNodeCount>;

// Returns the holders of a resource, or nullopt while the shard is being rebuilt.
using HolderFunction = std::function<std::optional<NodeSet>(ResourceId)>;
// Sends a frame to a slot, unless that node is detached.
using SendFunction = std::function<void(uint32_t slot, LockFrameType, LockMessage, ByteSpan)>;

}  // namespace tandemfs
