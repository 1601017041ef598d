#pragma once

#include <dirent.h>
#include <sys/stat.h>

#include "format/page_address.h"

namespace tandemfs {

// What the checks of names need of every inode. Its size decides the memory of fsck.
struct InodeState {
  uint16_t link_count = 0;
  uint16_t name_count = 0;  // Directory entries found so far. Saturates.
  uint8_t type : 4 = 0;     // The DT_ value. 0: the sector holds no valid inode.
  bool is_orphan : 1 = false;
  bool has_lost_data : 1 = false;  // A repair has unmapped or copied blocks, or dropped xattrs.
  bool is_unverified : 1 = false;  // A repair has inferred the fields.
};

inline bool is_valid_mode(uint32_t mode) {
  return (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) || S_ISBLK(mode) ||
          S_ISFIFO(mode) || S_ISSOCK(mode)) &&
         (mode & ~uint32_t{S_IFMT | ALLPERMS}) == 0;
}

// An InodeState for each sector of every chunk that has an inode.
class InodeMap {
 public:
  explicit InodeMap(const Superblock& superblock)
      : superblock_(superblock), chunks_(superblock.chunk_count) {}

  // Requires the address of an inode unit.
  void add_inode(uint64_t address, InodeState state) {
    auto& states = chunks_[superblock_.get_chunk_index(address)];
    if (!states) {
      states = std::make_unique<States>(superblock_.chunk_bytes / kSectorBytes);
    }
    *find_state(address) = state;
  }

  // Returns null unless `address` holds an inode.
  InodeState* find_inode(uint64_t address) {
    InodeState* state = find_state(address);
    return state != nullptr && state->type != 0 ? state : nullptr;
  }

  // Starts the cache miss of a later find_inode. A bucket's inodes are scattered over the map.
  void prefetch_inode(uint64_t address) { __builtin_prefetch(find_state(address)); }

  // Calls `visit(address, state)` in the order of addresses.
  template <typename Visitor>
  void visit_inodes(Visitor visit) {
    for (uint64_t chunk = 0; chunk < chunks_.size(); ++chunk) {
      for (size_t sector = 0; chunks_[chunk] && sector < chunks_[chunk]->size(); ++sector) {
        if (InodeState& state = (*chunks_[chunk])[sector]; state.type != 0) {
          visit(superblock_.get_chunk_address(chunk) + sector * kSectorBytes, state);
        }
      }
    }
  }

 private:
  using States = std::vector<InodeState>;

  InodeState* find_state(uint64_t address) {
    if (!is_unit_address(superblock_, ChunkKind::kInodes, address)) {
      return nullptr;
    }
    const uint64_t chunk = superblock_.get_chunk_index(address);
    const uint64_t sector = (address - superblock_.get_chunk_address(chunk)) / kSectorBytes;
    return chunks_[chunk] ? &(*chunks_[chunk])[sector] : nullptr;
  }

  const Superblock& superblock_;
  std::vector<std::unique_ptr<States>> chunks_;
};

}  // namespace tandemfs
