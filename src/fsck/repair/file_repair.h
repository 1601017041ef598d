#pragma once

// The blocks of one inode: its extents, its extent nodes and its extended attributes.

#include "fsck/repair/data_verifier.h"
#include "fsck/repair/page_index.h"

namespace tandemfs {

// An inode that must be written anew. `inode.block_count` counts only its xattr pages.
struct DamagedFile {
  uint64_t address = 0;
  InodePage inode;
  ExtentList extents;         // Claimed.
  ExtentList shared_extents;  // Single blocks that another file has or may claim.
  bool has_lost_data = false;
  // At least the number of data blocks whose extents are lost.
  uint64_t lost_block_count = 0;
};

class FileRepairer {
 public:
  FileRepairer(RepairContext& context, SpaceRebuilder& space, const PageIndex& pages,
               DataVerifier& verifier)
      : context_(context), space_(space), pages_(pages), verifier_(verifier) {}

  // Claims the blocks that the inode keeps. Returns nullopt if it needs no change, unless
  // `needs_rewrite` is set. It also keeps its pages that are newer than `version` and that it
  // does not refer to, because a later write of the inode was lost.
  Task<Result<std::optional<DamagedFile>>> claim_blocks(uint64_t address, InodePage inode,
                                                        uint64_t version, bool needs_rewrite);

  // Copies the shared blocks, and writes a new extent tree and the inode.
  Task<Status> rewrite_file(DamagedFile& file);

  // The data blocks that claim_blocks has found claimed.
  const std::set<uint64_t>& get_shared_addresses() const { return shared_addresses_; }

 private:
  struct ExtentTree {
    ExtentList extents;
    std::vector<uint64_t> node_addresses;
  };

  // These return whether the structure is intact.
  Task<Result<bool>> claim_xattrs(DamagedFile& file);
  Task<Result<bool>> read_subtree(uint64_t owner_address, std::span<const Extent> entries,
                                  uint64_t depth, ExtentTree& tree);
  bool claim_extents(DamagedFile& file, std::span<const Extent> extents,
                     const std::set<uint64_t>& foreign_addresses);

  // Adds to RepairContext::page_like_data_addresses.
  Task<> find_page_like_data(std::span<const Extent> extents);
  // Returns those of RepairContext::shared_addresses that do not hold the data of `extents`.
  Task<std::set<uint64_t>> find_foreign_blocks(const InodePage& inode,
                                               std::span<const Extent> extents);
  // Whether the volume has `block_count` free blocks besides those for the repair's metadata.
  bool can_allocate_data(uint64_t block_count) const;
  void replace_lost_blocks(DamagedFile& file);

  // Returns the address of the newest one above `version`, or 0.
  uint64_t find_newer_detached_page(uint64_t owner_address, uint64_t version, PageType type) const;
  Task<Result<ExtentList>> read_surviving_extents(uint64_t owner_address);

  RepairContext& context_;
  SpaceRebuilder& space_;
  const PageIndex& pages_;
  DataVerifier& verifier_;
  std::set<uint64_t> shared_addresses_;
};

}  // namespace tandemfs
