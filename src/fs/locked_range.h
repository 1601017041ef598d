#pragma once

#include "fs/resource.h"

namespace tandemfs {

// Stands for the content of a block that the disk cannot read. No valid page consists of it.
inline constexpr uint8_t kUnreadableByte = 0xdb;

// A page or a block of file data, and the lock that covers it.
struct LockedRange {
  static constexpr ResourceId kNoLock = 0;

  ResourceId lock = kNoLock;
  uint64_t address = 0;
  uint64_t length = 0;  // kSectorBytes or kBlockBytes.
};

// For a page that is the value block of its lock.
constexpr LockedRange make_locked_page(ResourceClass lock_class, uint64_t address,
                                       uint64_t length) {
  return {make_resource(lock_class, address), address, length};
}

}  // namespace tandemfs
