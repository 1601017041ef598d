#include "fs/operations/read.h"

#include "fs/inode/inode_loader.h"
#include "fs/operations/context.h"

namespace tandemfs {

Result<Bytes> read_inode(Transaction& transaction, InodeId id, uint64_t offset, uint64_t length) {
  const Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  if (!S_ISLNK(inode.mode)) {
    TRY(require_regular_file(inode));
  }
  if (const SharedBytes content =
          transaction.get_session<OperationContext>().prefetcher.find_content(inode, offset)) {
    const ByteSpan rest = ByteSpan(*content).subspan(offset);
    return Bytes(rest.data(), rest.data() + std::min(length, rest.size()));
  }
  return transaction.get_session<OperationContext>().read_ahead.read_data(transaction, inode,
                                                                          offset, length);
}

}  // namespace tandemfs
