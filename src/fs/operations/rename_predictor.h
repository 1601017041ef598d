#pragma once

// A maildir delivery usually keeps its temporary name when it is renamed. Where renames out of a
// directory have done so, a new file's bucket in the target directory is fetched when the file is
// created. That takes a round trip out of the kernel's serial section of the rename.
// See journal/delivery-cost.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "format/directory_page.h"
#include "fs/types.h"

namespace tandemfs {

struct DirectoryContext;

class RenamePredictor {
 public:
  explicit RenamePredictor(DirectoryContext& session) : session_(session) {}

  // For a rename that has kept its name.
  void record_rename(InodeId source_directory, InodeId target_directory);
  void record_creation(InodeId directory, HashedName name);

 private:
  struct Prediction {
    InodeId target_directory;
    uint32_t credit = 0;  // The number of fetches that may follow.
  };

  DirectoryContext& session_;
  boost::unordered_flat_map<uint64_t, Prediction> predictions_;  // By the source's inode number.
};

}  // namespace tandemfs
