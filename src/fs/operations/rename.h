#pragma once

// Rename resolves both names under their bucket locks and takes no global lock. A directory move
// locks the moved directory exclusively and the destination's ancestors shared, so of two moves
// that would together form a cycle, the second sees the first.

#include "fs/transaction/transaction.h"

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

Result<bool> is_ancestor_directory(Transaction& transaction, InodeId ancestor_id,
                                   InodeId directory_id);

}  // namespace tandemfs
