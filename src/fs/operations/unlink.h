#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

// unlink, or rmdir if `is_directory`.
Status remove_name(Transaction& transaction, const Credentials& caller, InodeId directory_id,
                   std::string_view name, bool is_directory,
                   std::optional<InodeId> expected_inode = {});

}  // namespace tandemfs
