#include "fs/inode/page_content.h"

#include <spdlog/spdlog.h>

#include "format/page_address.h"

namespace tandemfs {

Status reject_page_content(Transaction& transaction, const Inode& inode, uint64_t address,
                           ByteSpan block) {
  if (contains_valid_page(transaction.get_session().superblock, address, block)) {
    spdlog::warn(
        "a change of inode {} is refused: its data at {:#x} would be a valid metadata page",
        inode.id.number, address);
    return make_error(EPERM);
  }
  return {};
}

}  // namespace tandemfs
