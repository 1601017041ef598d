#pragma once

// A volume that a cluster is changing. Reading it without locks is fast and delays no node, but a
// reference may be out of date, and its target may not be at home yet. So whatever looks wrong is
// read again together with its reference, under their locks, and only that read counts. Under its
// lock a valid page is in use, because freeing it writes a tombstone. See journal/scrub.md.

#include "block/block_device.h"
#include "format/page.h"
#include "format/superblock.h"
#include "fs/locked_range.h"

namespace tandemfs {

class LiveVolume {
 public:
  virtual ~LiveVolume() = default;

  // Its reads fill unreadable blocks with kUnreadableByte.
  virtual BlockDevice& get_device() = 0;
  virtual const Superblock& get_superblock() const = 0;

  // These two block the thread. See VolumeInspector.
  virtual Status write_all_changes_home() = 0;
  // Takes up to three ranges, and returns the content of each.
  virtual Result<std::vector<Bytes>> read_under_locks(std::vector<LockedRange> ranges) = 0;

  std::optional<ByteSpan> find_image(ByteSpan page, uint64_t address) const {
    return extract_image(page, address, get_superblock().volume_id);
  }
  template <typename PageT>
  std::optional<PageT> decode_page(ByteSpan page, uint64_t address) const {
    const auto image = find_image(page, address);
    return image ? PageT::decode(*image) : std::nullopt;
  }
};

}  // namespace tandemfs
