#pragma once

// Replay and repair tell pages from a user's bytes by their content wherever no chunk header does,
// also after the file's removal. So those bytes are never a valid page at their own address.

#include "fs/inode/inode.h"

namespace tandemfs {

// Fails with EPERM if `block`, which `inode` would store at `address`, contains such a page.
Status reject_page_content(Transaction& transaction, const Inode& inode, uint64_t address,
                           ByteSpan block);

}  // namespace tandemfs
