#pragma once

// Rename resolves both names under their bucket locks and takes no global lock. A directory move
// locks the moved directory exclusively and the destination's ancestors shared, so of two moves
// that would together form a cycle, the second sees the first.

#include "fs/directory/directory.h"

namespace tandemfs {

struct RenameRequest {
  InodeId source_directory;
  std::string_view source_name;
  InodeId target_directory;
  std::string_view target_name;
  RenameMode mode = RenameMode::kReplace;
  std::optional<InodeId> expected_target;
};

Result<RenameResult> rename_entry(Transaction& transaction, const Credentials& caller,
                                  const RenameRequest& request);

// Returns the lock of a file that this node has just written, if another is likely to read it next.
void hand_over_to_consumer(Transaction& transaction, const Inode& inode);
// Whether a replacement of a file in `directory` may be coalesced (rename_coalescing.h).
bool permits_coalescing(const Directory& directory);
// Removes the link of `target`, whose `name` the caller gives to `source`.
Status remove_overwritten_file(const Directory& directory, HashedName name, Inode& target,
                               const Inode& source);

Result<bool> is_ancestor_directory(Transaction& transaction, InodeId ancestor_id,
                                   InodeId directory_id);

}  // namespace tandemfs
