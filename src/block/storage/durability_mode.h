#pragma once

#include <cstdint>

namespace tandemfs {

// How the block server makes writes durable. Measured in journal/block-server-durability.md.
enum class DurabilityMode : uint8_t {
  // One sequential write to a sidecar log for each group. The default for an image on a disk.
  kIntentLog,
  // One fdatasync of the image for each group. Needs no log and writes each byte once, but a
  // durable write waits for all plain writes. The default for a raw device, whose array has its
  // own write cache, and for an image on tmpfs.
  kGroupSync,
  // One sync of its own range for each durable write. It needs no log and does not wait for
  // plain writes, but costs a cache flush and a thread handoff for each write. Off because it
  // reached 2,500 writes a second; select it only for a light load on a disk with free flushes.
  kWriteThrough,
};

}  // namespace tandemfs
