#pragma once

#include <dirent.h>
#include <sys/stat.h>

#include <map>

#include "format/page_address.h"

namespace tandemfs {

// What the checks of names need of every inode. Its size decides the memory of fsck.
struct InodeState {
  uint16_t link_count = 0;
  uint16_t name_count = 0;  // Directory entries found so far. Saturates.
  uint8_t type : 4 = 0;     // The DT_ value. 0: the sector holds no valid inode.
  bool is_orphan : 1 = false;
  bool needs_truncation_entry : 1 = false;
  bool has_lost_data : 1 = false;  // A repair has unmapped or copied blocks, or dropped xattrs.
  bool is_unverified : 1 = false;  // A repair has inferred the fields.
};

inline bool is_valid_mode(uint32_t mode) {
  return (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) || S_ISBLK(mode) ||
          S_ISFIFO(mode) || S_ISSOCK(mode)) &&
         (mode & ~uint32_t{S_IFMT | ALLPERMS}) == 0;
}

// An InodeState for each sector of every chunk of inodes, and of the blocks of inodes elsewhere.
class InodeMap {
 public:
  explicit InodeMap(const Superblock& superblock)
      : superblock_(superblock), chunks_(superblock.chunk_count) {}

  // Requires the address of an inode unit. `chunk_kind`, the default kind of its chunk, affects
  // only the memory and the speed.
  void add_inode(uint64_t address, InodeState state, ChunkKind chunk_kind) {
    auto& chunk = chunks_[superblock_.get_chunk_index(address)];
    if (!chunk) {
      chunk = std::make_unique<Chunk>();
      if (chunk_kind == ChunkKind::kInodes) {
        chunk->sectors.resize(superblock_.chunk_bytes / kSectorBytes);
      }
    }
    if (chunk->sectors.empty()) {
      chunk->blocks.try_emplace(round_down(address, kBlockBytes));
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
    const auto visit_states = [&](uint64_t first_address, std::span<InodeState> states) {
      for (size_t sector = 0; sector < states.size(); ++sector) {
        if (states[sector].type != 0) {
          visit(first_address + sector * kSectorBytes, states[sector]);
        }
      }
    };
    for (uint64_t index = 0; index < chunks_.size(); ++index) {
      if (chunks_[index]) {
        visit_states(superblock_.get_chunk_address(index), chunks_[index]->sectors);
        for (auto& [address, states] : chunks_[index]->blocks) {
          visit_states(address, states);
        }
      }
    }
  }

 private:
  // One of the two is empty.
  struct Chunk {
    std::vector<InodeState> sectors;
    std::map<uint64_t, std::array<InodeState, kInodesPerBlock>> blocks;  // By address.
  };

  InodeState* find_state(uint64_t address) {
    if (!is_unit_address(superblock_, ChunkKind::kInodes, address)) {
      return nullptr;
    }
    const uint64_t index = superblock_.get_chunk_index(address);
    Chunk* chunk = chunks_[index].get();
    if (chunk == nullptr) {
      return nullptr;
    }
    if (!chunk->sectors.empty()) {
      return &chunk->sectors[(address - superblock_.get_chunk_address(index)) / kSectorBytes];
    }
    const auto block = chunk->blocks.find(round_down(address, kBlockBytes));
    return block == chunk->blocks.end() ? nullptr
                                        : &block->second[address % kBlockBytes / kSectorBytes];
  }

  const Superblock& superblock_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace tandemfs
