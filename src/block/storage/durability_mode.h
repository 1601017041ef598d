#pragma once

#include <cstdint>

namespace tandemfs {

// What a commit of the block server does. Measured in journal/block-server-engine.md.
enum class DurabilityMode : uint8_t {
  // One sequential write to a sidecar log. The default for an image on a disk.
  kIntentLog,
  // Writes every dirty block in place, and flushes once. Needs no log and writes each byte once,
  // but costs a disk request for each range. The default for a raw device, whose array has its own
  // write cache, and for an image on tmpfs.
  kGroupSync,
};

}  // namespace tandemfs
