#pragma once

#include <cstdint>

namespace tandemfs {

// What a commit of the block server does. Measured in journal/block-server-engine.md.
enum class DurabilityMode : uint8_t {
  // One sequential write to a log (log_location.h). The default.
  kIntentLog,
  // Writes every dirty block in place, and flushes once. Needs no log and writes each byte once,
  // but costs a disk request for each range. The default for an image on tmpfs, and for a raw
  // device without a log area.
  kGroupSync,
};

}  // namespace tandemfs
