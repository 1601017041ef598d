#include "fs/operations/write.h"

#include "fs/data/file_data.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {

Task<Result<WriteResult>> write_inode(Transaction& transaction, const Credentials& caller,
                                      InodeId id, std::optional<uint64_t> offset, ByteSpan data) {
  Inode inode = CO_TRY(co_await load_inode(transaction, id, LockMode::kExclusive));
  CO_TRY(require_regular_file(inode));
  const uint64_t start_offset = offset.value_or(inode.size);
  inode.mode &= ~get_bits_cleared_by_write(caller, inode);
  if (inode.xattr_address != 0) {
    CO_TRY(co_await remove_capabilities(transaction, inode));
  }
  const uint64_t byte_count =
      CO_TRY(co_await write_file_data(transaction, inode, start_offset, data));
  co_return WriteResult{byte_count, start_offset + byte_count};
}

}  // namespace tandemfs
