#pragma once

// Visits a directory tree of a LiveVolume, in large batches that are sorted by address. It finds
// every name that stays in its directory, and every directory at most once.

#include <string>

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fsck/online/live_volume.h"

namespace tandemfs {

struct WalkedDirectory {
  uint64_t address = 0;
  uint64_t root_address = 0;
  uint32_t generation = 0;
  uint32_t parent_index = 0;
  std::string name;
};

class TreeVisitor {
 public:
  virtual ~TreeVisitor() = default;

  // For each name of another type than a directory. Returns whether to read its inode.
  virtual bool visit_name(uint32_t directory_index, const DirectoryEntry& entry) = 0;
  // `directory_index` is that of the inode itself if it is a directory.
  virtual void visit_inode(uint32_t directory_index, uint64_t address,
                           const InodeFields& inode) = 0;
  virtual void report_damage(std::string path, std::string description) = 0;
  // Whether a name whose inode is intact but freed needs a read under locks, which tells a removal
  // from a lost write.
  virtual bool verifies_removals() const = 0;

  // Starts with "/", from the top of the walk.
  std::string get_path(uint32_t directory_index, std::string_view name = {}) const;

  // The top of the walk has index 0, and each directory follows its parent.
  std::vector<WalkedDirectory> directories;
};

// Fails with ENOENT if `top` has been removed.
Task<Status> walk_tree(LiveVolume& volume, InodeId top, TreeVisitor& visitor);

}  // namespace tandemfs
