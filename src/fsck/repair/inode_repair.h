#pragma once

// Decides which inodes exist. A valid inode that has not been freed exists, whatever the bitmap
// says. So does one whose sector is corrupt, if its pages or the rest of the sector describe it.

#include "fsck/inode_map.h"
#include "fsck/repair/file_repair.h"

namespace tandemfs {

struct DirectoryRecord {
  uint64_t address = 0;
  uint32_t generation = 0;
  uint64_t root_address = 0;
  uint64_t parent_address = 0;
  NameHashVersion name_hash_version = NameHashVersion::kHostGroups;
  SliceSchedule slice_schedule;
};

class InodeRepairer {
 public:
  InodeRepairer(RepairContext& context, SpaceRebuilder& space, const PageIndex& pages)
      : context_(context),
        space_(space),
        pages_(pages),
        verifier_(context),
        files_(context, space, pages, verifier_),
        inodes_(context.superblock) {}

  // Claims the inodes and the blocks of their files. The root directory exists afterwards.
  Task<Status> claim_inodes();
  Task<Status> rewrite_damaged_inodes();

  // Creates the inode of a private directory. It has no root page yet.
  Result<DirectoryRecord> create_directory();

  const std::set<uint64_t>& get_shared_addresses() const { return files_.get_shared_addresses(); }
  InodeMap& get_inodes() { return inodes_; }
  const std::vector<DirectoryRecord>& get_directories() const { return directories_; }

 private:
  // Whether `inode` is an earlier use of `address` than a directory whose root page exists.
  bool has_newer_directory(uint64_t address, const InodePage& inode, uint64_t version) const;
  Task<Status> add_valid_inode(uint64_t address, InodePage inode, uint64_t version);
  Task<Status> add_unverified_inode(uint64_t address, InodePage inode);
  Task<Status> add_inode(uint64_t address, InodePage inode, uint64_t version, bool needs_rewrite);
  Task<Status> recreate_owner(const PageSummary& page);

  RepairContext& context_;
  SpaceRebuilder& space_;
  const PageIndex& pages_;
  DataVerifier verifier_;
  FileRepairer files_;
  InodeMap inodes_;
  std::vector<DirectoryRecord> directories_;
  std::vector<DamagedFile> damaged_files_;
};

}  // namespace tandemfs
