#pragma once

// The names of the filesystem's locks. The reasons for the order are in journal/lock-order.md.

#include "base/bytes.h"
#include "fs/types.h"
#include "lock/lock_types.h"

namespace tandemfs {

// In lock order.
enum class ResourceClass : uint8_t {
  kPageCache,
  kSlotAllocator,
  kSpace,
  kListing,
  kDirectory,
  kRoot,
  kIndex,
  kBucket,
  kFile,
  kRegion,
  kMerge,  // Outside the order: it is taken before any other lock, and by no transaction.
  kMove,   // Outside the order; see move_watcher.h.
  kWatch,  // Outside the order; see name_event_protocol.h.
};

inline constexpr int kResourceClassShift = 56;

constexpr ResourceId make_resource(ResourceClass resource_class, uint64_t address) {
  return uint64_t{static_cast<uint8_t>(resource_class)} << kResourceClassShift |
         address / kSectorBytes;
}

constexpr ResourceClass get_resource_class(ResourceId resource) {
  return static_cast<ResourceClass>(resource >> kResourceClassShift);
}

// The address of the page that is the resource's value block.
constexpr uint64_t get_resource_address(ResourceId resource) {
  return resource % (uint64_t{1} << kResourceClassShift) * kSectorBytes;
}

constexpr uint64_t get_inode_address(InodeId inode) { return inode.number * kSectorBytes; }

constexpr ResourceId get_inode_resource(InodeId inode) {
  return make_resource(inode.is_directory ? ResourceClass::kDirectory : ResourceClass::kFile,
                       get_inode_address(inode));
}

constexpr ResourceId get_listing_resource(InodeId directory) {
  return make_resource(ResourceClass::kListing, get_inode_address(directory));
}

}  // namespace tandemfs
