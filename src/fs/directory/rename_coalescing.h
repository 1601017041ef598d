#pragma once

// Renames onto one name take its bucket in turn, and each turn lasts a flush. But a rename that is
// followed at once by another onto the same name leaves no trace there: all it does is remove its
// source. So a rename that waits for the bucket holds its source's name and inode meanwhile. If
// another node's rename onto that name is granted the bucket and becomes durable during the wait,
// the waiting one is *coalesced*. It is ordered just before that one, and commits the removal in
// its own journal, in parallel with all other coalesced renames. See journal/one-name.md.
//
// - Nobody sees the source between that point in the order and the commit, because of its locks.
// - If the node fails before the commit, the rename has not happened, and nobody can tell.
// - Both results are those of the serial order. Both sources and the replaced inode are not
//   directories, the directory is not sticky, and the coalesced source has no other link.
// - The wait is against the lock order. It becomes an ordinary restart as soon as anyone else needs
//   one of the higher locks, so it is part of no deadlock.

#include "fs/directory/directory.h"

namespace tandemfs {

// While Transaction::coalescable_name points to one, a wait for a bucket can fail with kCoalesced.
class OverwrittenName final : public CoalescableName {
 public:
  OverwrittenName(InodeId directory, HashedName name) : directory_(directory), name_(name) {}

  std::string prepare_wait(LockClient& locks, ResourceId bucket) const override;

 private:
  InodeId directory_;
  HashedName name_;
};

// For the lookup of a rename's target, which has found `file`. If other nodes compete for the
// bucket, keeps it until the rename asks for it, so that the other node's turn can coalesce the
// rename.
Status hold_bucket_for_rename(const Directory& directory, HashedName name, ResourceId file);

// Lets the transaction, which replaces the file `name` with another, coalesce the waiting renames.
Status announce_overwrite(const Directory& directory, HashedName name);

}  // namespace tandemfs
