#pragma once

#include "format/inode_pages.h"
#include "fs/transaction/executor.h"

namespace tandemfs {

// An inode that a transaction has locked and read.
struct Inode : InodePage {
  InodeId id;
  Acl access_acl;
  Acl default_acl;

  uint64_t get_address() const { return get_inode_address(id); }
  ResourceId get_resource() const { return get_inode_resource(id); }

  void set_flag(uint16_t flag, bool is_set) { flags = is_set ? flags | flag : flags & ~flag; }
  void set_slice_schedule(const SliceSchedule& schedule) {
    slice_schedule = schedule;
    set_flag(kInodeFlagTimeSlices, !schedule.periods.empty());
  }

  // Sets the ctime to the clock's time, but never lowers that of a directory.
  void advance_change_time();

  // For a directory, omits what is stored in its root page.
  Attributes get_attributes() const;
  void store_page(Transaction& transaction) const;
};

// Whether `entries`, of an extent tree node at `depth`, are sorted and lie within the chunks. A
// checksum does not show that, and a wrong extent would direct writes to other structures.
bool are_valid_extents(const Superblock& superblock, std::span<const Extent> entries,
                       uint64_t depth);
bool is_valid_inode(const Superblock& superblock, const InodePage& inode);

// Removes one link and stores the inode. An inode with no link becomes an orphan.
void remove_link(Transaction& transaction, Inode& inode);

// Fails with EISDIR or EINVAL.
Status require_regular_file(const Inode& inode);
// Fails with EIO if the inode has kInodeFlagDataLost.
Status require_complete_data(const Inode& inode);

}  // namespace tandemfs
