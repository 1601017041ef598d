#include "fs/allocation/features.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "fs/buffer/block_io.h"

namespace tandemfs {
namespace {

Counter superblock_update_count("fs.feature_updates");

// Other nodes, and grow, change the superblock concurrently.
Task<Status> update_superblock(TransactionContext& session, uint64_t added_features) {
  for (;;) {
    superblock_update_count.add();
    const Bytes sector = CO_TRY(co_await read_blocks(session, 0, kSectorBytes));
    // The device may have grown since this connection was made.
    Superblock superblock = CO_TRY(decode_superblock(sector, kMaxVolumeBytes));
    superblock.format_version = kFormatVersion;
    superblock.required_features |= added_features;
    const Result<bool> is_written = co_await session.device->compare_and_write(
        0, sector, encode_superblock(superblock), Durability::kDurable);
    if (!is_written) {
      co_await wait_for_cancellation();
    } else if (*is_written) {
      session.node.superblock.format_version = superblock.format_version;
      session.node.superblock.required_features = superblock.required_features;
      co_return {};
    }
  }
}

}  // namespace

void require_feature(Transaction& transaction, uint64_t feature) {
  TransactionContext& session = transaction.get_session();
  if ((session.superblock.required_features & feature) == 0) {
    transaction.run_before_commit(update_superblock(session, feature));
  }
}

Task<Status> require_current_format(TransactionContext& session) {
  if (session.superblock.format_version != kFormatVersion) {
    spdlog::info("upgrading the volume from format version {} to {}",
                 session.superblock.format_version, kFormatVersion);
    CO_TRY(co_await update_superblock(session, 0));
  }
  co_return {};
}

}  // namespace tandemfs
