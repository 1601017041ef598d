#include "fs/features.h"

#include "base/counter.h"
#include "fs/block_io.h"

namespace tandemfs {
namespace {

Counter superblock_update_count("fs.feature_updates");

}  // namespace

Task<Status> require_feature(Session& session, uint64_t feature) {
  while ((session.superblock.required_features & feature) == 0) {
    superblock_update_count.add();
    const Bytes sector = CO_TRY(co_await read_blocks(session, 0, kSectorBytes));
    // The device may have grown since this connection was made.
    Superblock superblock = CO_TRY(decode_superblock(sector, kMaxVolumeBytes));
    superblock.required_features |= feature;
    const Result<bool> is_written = co_await session.device->compare_and_write(
        0, sector, encode_superblock(superblock), Durability::kDurable);
    if (!is_written) {
      co_await wait_for_cancellation();
    } else if (*is_written) {
      session.node.superblock.required_features = superblock.required_features;
    }
  }
  co_return {};
}

}  // namespace tandemfs
