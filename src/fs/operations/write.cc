#include "fs/operations/write.h"

#include "fs/data/file_data.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {

Result<uint64_t> write_to_inode(Transaction& transaction, const Credentials& caller, Inode& inode,
                                uint64_t offset, ByteSpan data) {
  inode.mode &= ~get_bits_cleared_by_write(caller, inode);
  if (inode.xattr_address != 0) {
    TRY(remove_capabilities(transaction, inode));
  }
  return write_file_data(transaction, inode, offset, data);
}

Result<WriteResult> write_inode(Transaction& transaction, const Credentials& caller, InodeId id,
                                std::optional<uint64_t> offset, ByteSpan data) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  TRY(require_regular_file(inode));
  const uint64_t start_offset = offset.value_or(inode.size);
  const uint64_t byte_count = TRY(write_to_inode(transaction, caller, inode, start_offset, data));
  return WriteResult{byte_count, start_offset + byte_count};
}

}  // namespace tandemfs
