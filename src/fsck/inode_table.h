#pragma once

// Checks every allocated inode, and keeps what the checks of names need: an InodeMap, and
// a DirectoryState for each directory.

#include "format/inode_pages.h"
#include "format/name_hash.h"
#include "fsck/inode_map.h"
#include "fsck/space_map.h"

namespace tandemfs {

struct DirectoryState {
  uint64_t address = 0;
  uint64_t root_address = 0;
  uint64_t parent_address = 0;
  uint32_t generation = 0;
  NameHashVersion name_hash_version = NameHashVersion::kPlain;
};

class InodeTable : public InodeMap {
 public:
  InodeTable(CheckContext& context, SpaceMap& space)
      : InodeMap(context.superblock), context_(context), space_(space) {}

  // Reads and claims the allocated inode sectors that have no other owner so far.
  Task<Status> load();

  // Sorted by address.
  const std::vector<DirectoryState>& get_directories() const { return directories_; }

  const SliceSchedule& get_slice_schedule(uint64_t directory_address) const;

  // The sum of the link counts that the inodes state.
  uint64_t get_link_count() const { return link_count_; }

  Task<Status> mark_orphans(std::span<const Orphan> orphans);
  // Called when all names have been counted. Also sets the report's inode counts.
  void check_link_counts();

 private:
  Task<Status> load_chunk(uint64_t chunk);
  // Reads the ascending `addresses` with one request.
  Task<Status> load_inodes(std::span<const uint64_t> addresses, ChunkKind chunk_kind);
  bool check_fields(uint64_t address, const InodePage& inode);
  void check_link_count(uint64_t address, const InodeState& inode);

  CheckContext& context_;
  SpaceMap& space_;
  std::vector<DirectoryState> directories_;
  std::map<uint64_t, SliceSchedule> slice_schedules_;  // By address, of the few that have one.
  uint64_t link_count_ = 0;
};

}  // namespace tandemfs
