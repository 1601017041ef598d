#pragma once

// Checks every allocated inode, and keeps what the checks of names need: 12 bytes for each sector
// of an inode chunk, and a DirectoryState for each directory.

#include <boost/unordered/unordered_flat_map.hpp>

#include "format/inode_pages.h"
#include "fsck/space_map.h"

namespace tandemfs {

struct InodeState {
  uint32_t generation = 0;
  uint32_t name_count = 0;  // Directory entries found so far.
  uint16_t link_count = 0;
  uint8_t type = 0;        // The DT_ value. 0: the sector holds no valid inode.
  bool is_orphan = false;  // Found in an orphan table.
};

struct DirectoryState {
  uint64_t address = 0;
  uint64_t root_address = 0;
  uint64_t parent_address = 0;
};

class InodeTable {
 public:
  InodeTable(CheckContext& context, SpaceMap& space) : context_(context), space_(space) {}

  // Reads and claims the allocated inode sectors that have no other owner so far.
  Task<Status> load();

  // Returns null unless `address` holds a valid inode.
  InodeState* find_inode(uint64_t address);
  // Starts the cache miss of a later find_inode. A bucket's inodes are scattered over the table.
  void prefetch_inode(uint64_t address) { __builtin_prefetch(find_state(address)); }
  // Sorted by address.
  const std::vector<DirectoryState>& get_directories() const { return directories_; }

  void mark_orphans(std::span<const Orphan> orphans);
  // Called when all names have been counted. Also sets the report's inode counts.
  void check_link_counts();

 private:
  InodeState* find_state(uint64_t address);
  Task<Status> load_chunk(uint64_t chunk);
  bool check_fields(uint64_t address, const InodePage& inode);
  void check_link_count(uint64_t address, const InodeState& inode);

  CheckContext& context_;
  SpaceMap& space_;
  boost::unordered_flat_map<uint64_t, std::vector<InodeState>> chunks_;  // By index, then unit.
  std::vector<DirectoryState> directories_;
};

}  // namespace tandemfs
